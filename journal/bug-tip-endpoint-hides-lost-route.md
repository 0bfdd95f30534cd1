# An endpoint for tips hid the loss of all other routes

**Found by** an independent tester (a model). With unreachable leaders and one endpoint for tips, `status` said `serving` and 30 of 30 intents were
refused. Nodes without `getHealth` kept a cluster in `recovering` without a cause, and an endpoint that forbade the method counted as down.

**Cause.** Every endpoint counted as a route for every transaction. The error of `getHealth` was dropped.

**Fix.** `accepts_submissions` describes the targets of transactions without a tip. The ingress checks the route of each `instructions` action, and a
tip whose endpoints are down is a ledger error. The error of `getHealth` is one while the start waits for it; the start still waits, because a cold start
relies on a node that has caught up. An endpoint that forbids `getHealth` is probed with a `sendTransaction` without parameters.

A custom strategy's tip shows only in its build. While the routes with and without a tip differ, the ingress therefore builds such an intent once, without signatures.

**Tests.** `endpoint_is_a_route_only_for_the_transactions_that_it_gets`, `endpoint_that_forbids_get_health_is_up`,
`start_that_waits_for_get_health_names_the_method` and `test_tipped_intent_keeps_its_id_while_its_only_endpoint_is_down`.

**endpoint_probe_hides_failure.** Another independent tester (a model) found that an answer to `getHealth` ended the outage of an endpoint that forbade every
transaction. After a 401, 403 or 501 the probe is now the empty `sendTransaction`
(`endpoint_that_forbids_transactions_is_down_although_it_answers_get_health`).

**failed_endpoint_uses_up_ids.** Another independent tester (a model) found three more endpoints that counted as a route: one that hangs, one that answers 404, and one that
forbids only real transactions. A lasting 429 or 5xx beside a working `getHealth` was known. An answered probe ended any outage, a request that the deadline ended counted for nothing, and
only a few statuses counted as failures.

Every status that does not describe the transaction now counts, as does a 500 without a message. A failed or abandoned transaction makes the next probe an empty `sendTransaction`. After a failed transaction, an answered
probe only starts a trial, which the next failure ends at once. Each failed trial delays the next, by up to 30 s. Tests: `endpoint_that_throttles_or_fails_every_transaction_is_down_although_it_answers_get_health` and those of `endpoint_status.rs`.

**Reconnects.** A request that is abandoned at its deadline resets its connection. By reading, if the handshakes take longer than a copy's window, no copy ever opens another, and only the idle probe does.
A `getHealth` now replaces each such connection, within the endpoint's rate limit (`endpoint_that_never_answers_a_transaction_gets_new_connections_and_is_down`).

With `max_requests_per_s = 1`, an idle probe blocks an executor's copies for 750 ms, and by reading all executors probed together. The idle time is now random. That has no test.

**readonly_tip_goes_to_leaders.** Another independent tester (a model) named a tip account as a read-only entry of a table, and the transaction went to the leaders. The sender resolved only writable entries
(`tip_account_counts_also_as_a_read_only_entry_of_a_table`).

[A later fix](bug-endpoint-trials-use-up-ids.md) changed the trials and the timeouts.
