# A start without the data volume ended the cluster

**Found by:** An independent tester (a model). Three executors started once on empty directories. Their intact disks never started again.

**Cause:** the empty directory announced an incarnation, and a later incarnation made the real disk incomplete for good.

**Fix:** an incomplete disk takes an incarnation only once three peers are active, when it can finish. Heartbeats carry
`is_disk_incomplete`, so a peer with a log gap does not wait for it. A later incarnation alone now only makes a cold start need every
peer's reply, which keeps the fix of seed 691354. A disk that an earlier version declared old is treated the same way, so a cluster that
this bug has stopped starts again. A peer that has seen more of its log still makes it incomplete.

**Rejected:** taking the incarnation once three peers are recovering. Two such starts and one dead machine would still block four intact disks.

**Cost:** peer protocol 4. If three peers were active and the empty directory did announce an incarnation, the real disk needs three active
peers or every reply. Nobody can tell that the process never voted.

**Tests:** `start_without_the_data_volume_leaves_the_disk_intact`, `disk_that_was_declared_old_starts_with_the_reply_of_every_peer`.
