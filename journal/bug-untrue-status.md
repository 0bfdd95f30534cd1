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
