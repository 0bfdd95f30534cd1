# `status` was untrue

Reports: status_with_spent_cap, nondeterministic_intent_ends_serving, margin_ignores_cut_link. Independent testers (models) found them.

**Symptom.** `status` exited with 0 while a spent fee cap refused every intent. One nondeterministic intent made all executors report
`not_serving` for 15 s while every other intent landed. A recovery did not say what it waited for.

**Cause.** No condition covered a cap, and the verdict needed a quorum without any mismatch in the last 15 s.

**Fix.** The condition `cap_spent` takes an executor's vote while the cluster's fee cap has less than one signature's fee left.
`/readyz` ignores it, and `QuorateMissedTriggers` includes `period_limit_exceeded`. A landing outweighs mismatches for 15 s, unless an
executor has lost its vote since, or for 2 s after a later `digest_mismatch` refusal. `builds_differ` stays a problem. The status has
`recovery_wait`.

With the link between two regions cut, the executor that heard both reported margin 2 and no problem, although its own loss ended the
service. The margin now also counts how many may fail before no executor hears a quorum, and `status` lists every peer that a serving
executor cannot reach (`margin_counts_the_loss_of_the_executor_that_bridges_a_cut_link`).

**Cost.** If all builds start to differ, `not_serving` comes 2 s after the first refusal. A mismatch on an otherwise idle cluster still
ends `serving` until the next landing, or for 15 s, because nothing then shows that any intent would land.

**Tests.** `landing_outweighs_mismatches_but_no_other_condition`, the unit test in `health/landing_evidence.rs`, and the end of
`spending::refused_and_failed_transfers_leave_the_cap_unused`.

## Found later

An independent tester (a model) found the first three, and the models' own review the last.

| Report | Cause | Fix | Test |
| --- | --- | --- | --- |
| status_with_spent_token_caps: exit code 0 while every token's fee cap refused every intent | Only the cluster's cap counted. | `cap_spent` also holds if no token with the scope `submit` can pay the smallest fee, by its cap or its `max_fee_lamports`. | The end of `refused_and_failed_transfers_leave_the_cap_unused` |
| status_during_limit_change: `not_serving` while all landed, with a changed limit at two of four executors | A landing outweighed mismatches, but not differing configuration hashes. | It outweighs both, until a voter's hash changes again. | `only_executors_with_one_configuration_form_a_quorum`, `landing_counts_until_a_configuration_changes` |
| disk_low_after_refill: `disk_low` for an hour after a refill | The copied history counted as growth. | No sample from a recovery is compared with a later one. | `history_that_a_recovery_copies_raises_no_warning` |
| An executor without the ledger judged an earlier default fee payer | Its own ledger slot was frozen. | It takes the default pin if that is newer. | `executor_without_the_ledger_judges_the_default_fee_payer_of_the_present_pin` |

A cap whose rest pays the smallest fee, but not a bot's priority fee, is no problem in `status`: an intent without that fee would land.

## The status page

An independent tester (a model) saw seven untrue or unhelpful statements in a browser. Most had one cause: the page presented one executor's
view as the cluster's.

| The page said | Fix |
| --- | --- |
| Three healthy peers are overloaded, at an executor whose own links are slow. | The health monitor attributes the slowness of several links to their common end. |
| "No vote has differed", beside a banner about a divergent executor | A health report carries the differing field, so every executor can show it. |
| The cluster refused 0/s and then 116/s, across a partition at 10/s. | A sample from a time at which the executor was not current is a gap in the chart. |
| "Another executor may still serve" after a confirmed stop; "Sent 0" | The texts follow the cause, and counts say whose they are. |
| "Failed to fetch", "signal timed out" | Each error names its cause, and a rate limit slows the polling. |

`tests/interop/test_status_page.py` has these cases, and loads the page over HTTPS with `ca.pem`.
