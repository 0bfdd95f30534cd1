# tip_endpoint_hides_lost_route and node_without_get_health

**Found by** an independent tester (a model). With unreachable leaders and one endpoint for tips, `status` said `serving` and 30 of 30 intents were
refused. Nodes without `getHealth` kept a cluster in `recovering` without a cause, and an endpoint that forbade the method counted as down.

**Cause.** Every endpoint counted as a route for every transaction. The error of `getHealth` was dropped.

**Fix.** `accepts_submissions` describes the targets of transactions without a tip. The ingress checks the route of each `instructions` action, and a
tip whose endpoints are down is a ledger error. The error of `getHealth` is one while the start waits for it; the start still waits, because a cold start
relies on a node that has caught up. An endpoint that forbids `getHealth` is probed with a `sendTransaction` without parameters.

**Limit.** A custom strategy's tip shows only in its build, so its intents are admitted by the default route.

**Tests.** `endpoint_is_a_route_only_for_the_transactions_that_it_gets`, `endpoint_that_forbids_get_health_is_up`,
`start_that_waits_for_get_health_names_the_method` and `test_tipped_intent_keeps_its_id_while_its_only_endpoint_is_down`.

**endpoint_probe_hides_failure.** Another independent tester (a model) found that an answer to `getHealth` ended the outage of an endpoint that forbade every
transaction. After a 401, 403 or 501 the probe is now the empty `sendTransaction`
(`endpoint_that_forbids_transactions_is_down_although_it_answers_get_health`). A lasting 429 or other 5xx is still hidden
(`known_issue_get_health_hides_an_endpoint_that_throttles_every_transaction`).
