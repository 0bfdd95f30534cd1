# After disks are replaced in quick succession, a quorum of the present disks never starts

**Found by** an independent tester (a model), as a regression of [the disk markers](start-consults-ledger.md). Four disks were replaced one at a time, all executors were killed, and three waited for good as superseded.

**Cause.** The first marker named the earlier disks of the other three. Any marker with another disk held up a start, and no later marker ended that.

**Fix.** The newest incarnation that the markers name decides. Comparing with the disk's own incarnation would not do, because each restart of a returned volume raises that.

**Test.** `disks_that_were_replaced_in_quick_succession_start_as_a_quorum`, and the mutation `older-disk-marker-supersedes`.

**What remains.** If the crash precedes the landing of every marker with the present disk, an earlier one still holds up that executor until a peer is active. No test shows that.
