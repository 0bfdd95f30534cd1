# A subscription from "latest" skips the refusals of a ledger outage (open)

**Found by** an independent tester (a model) on 2d07d7c9, as `latest_skips_outage_refusals`. No fix has been tried, and there is no test.

**Promise.** P95, and sdks.md: "`latest` starts at the checkpoint before the call", "No outcome is skipped".

**Steps.** During a ledger outage the bot calls `subscribe_outcomes("latest")`, settles five ids, and first reads 3 s after the outage. 5 of 5 refusals never pass, and the checkpoint passes them
without an error (3 of 3 runs). Without the outage all pass, and so they do for a bot whose first page arrives during the outage.

**Cause.** `try_start_latest` starts at the first page's checkpoint less the elapsed time less 1 s, which assumes that the checkpoint advances like a clock. It stands still in an outage and then jumps,
and the refusals have the time of the last block before it (6.5 s before the call in one run). Shown in Python; Rust and TypeScript have the same formula.
