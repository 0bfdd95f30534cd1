# Lost markers hold up a cold start of current disks (open)

**Found by** an independent tester (a model) on 047c8bf2, as `lost_marker_blocks_cold_start`. Four disks were wiped in turn while the record payer's transactions were lost for about 2 s, so only the first marker landed. After a crash of all,
the last three waited with "the cluster has served without this data directory" until a fourth executor started: 2 of 2 runs. 0.5.0 starts in 7 s, and so does a run with one lost marker.

**Cause.** The newest landed marker names their previous disks, and the crash loses the pending ones.

No fix has been tried, and there is no test. The tester suggests ignoring a marked incarnation that precedes the disk's first one.
