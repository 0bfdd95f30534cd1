# A group that was down missed the stop

**Found by** the authors; it was a known issue of 0.5.0. `quorate stop` exited with 1 at once, and the group sent again when it returned.

**Fix.** The command keeps calling for `--timeout-s` until a majority of each group has confirmed, and finds the groups anew each time. It prints `NOT STOPPED` at once, and gives up at once only if the token is rejected.
The test is `stop_keeps_calling_a_group_that_is_down`.

**What remains.** A group that returns after the timeout runs, and one that returns earlier can send for up to 400 ms and a connection. Exit code 1 and `NOT STOPPED` are true in both cases. Its expected failure is `known_issue_group_that_is_down_until_the_timeout_misses_the_stop`.

| Complete fix | Why not |
| --- | --- |
| A start asks the other groups | They can be down by then. A start that waits for them makes every group's outage the cluster's, and one that does not wait sees exactly a run without a stop. |
| A stop record on the ledger | It works unless the stopped groups cannot reach the ledger, which is a common reason for a stop. It needs a new kind of record, its revocation, and a scan before every cold start, so it is a feature. Not attempted. |
