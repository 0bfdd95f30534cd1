# A revoked token's accepted intents landed without its limits

**Found by** an independent tester (a model). After `token revoke` and the removal of the token's table, 50 queued transfers landed: 51,000 under a cap of 1,000.

**Cause.** The builder gave any token without a table the cluster's limits. So did an executor that lacked the document with a new token.
A transaction that was already built also got any units, because a removed cap had no maximum.

**Fix.** The builder refuses a revoked token as `action_not_allowed`, since 0.5.0 cannot read a new reason. It abstains on any other unlisted token, which
`--supersede` may have dropped or a newer document may add. A removed cap keeps its last maximum for the builds that name it.
Before cluster version 9 a voter may run 0.5.0, so the removal of a revoked token's table needs `--allow-increase` until then.

**Cost.** Accepted intents of a revoked token no longer land, also within its limits. Executors without a new token's document do not vote for its intents.

**Tests.** `default_limits_stand_in_for_no_token_that_the_document_lacks`, `removed_table_of_a_revoked_token_is_an_increase_while_an_executor_may_build_its_requests`, and
`removed_cap_bounds_the_builds_that_wait_for_its_units` with the mutation `removed-cap-is-unlimited`. The simulator has its own builder, so it does not run the check of the token.
