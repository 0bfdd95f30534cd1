# `recover --force` cannot start a cluster that has lost every disk

**Found by** an independent tester (a model), on 0.5.0. The command timed out, although the manual and its own message advised it.

**Cause.** The override and the block scan both needed one source with data.

**Fix.** Under the override the scan begins at the cluster's first block, with every retired key. Failing at once was the alternative, but would leave the desk only a new cluster that knows no id.

**Test.** `override_without_any_disk_reads_every_block` and `forced_recovery_without_any_disk_keeps_landings_and_revocations`.

**Cost.** Such a recovery needs nodes with the whole history, and every earlier landing raises an alarm.
