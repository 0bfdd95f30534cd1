# A dead group delayed a revocation

**Found by** an independent tester (a model). With one of two groups down, a revoked token landed intents at the other for the whole `--timeout-s` of `apply`, 20 s. Release 0.5.0 did not wait.

**Cause.** The comparison with the running cluster, new since 0.5.0, waited for a quorum of every group, and for the slowest lookup or call.

**Fix.** `apply` asks each executor independently. A change that only needs a new document waits 500 ms after the replies of one group's quorum. `--supersede`, a move, and a run without a change
still wait for every group, because they depend on each machine's files or URL.

**Cost.** An executor that replies later than that counts as absent. If only a slow group holds another copy's document, `apply` signs a conflicting one, as it did beside a dead group.

**Test.** `revocation_waits_for_no_dead_group_and_no_slow_host`.
