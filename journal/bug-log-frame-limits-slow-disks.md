# With slow syncs the log fell behind the peak rate

A model's random workload showed it; [soak-causes.md](soak-causes.md) has the search, and [fault-workloads.md](fault-workloads.md) the figures.

**How it showed.** With syncs 60 ms slower, 414,000 to 505,000 of 600,000 triggers missed (`workloads/all-disks-slow.toml`).

**Cause.** One sync wrote at most 256 KiB.

**Fix.** A frame may fill a segment. A larger frame has more ways to tear, but its checksum covers all of it, and no block is written twice.

**Tests.** `backlog_takes_one_sync_per_segment`; `any_unwritten_sector_of_a_frame_that_fills_a_segment_is_a_torn_write`; the upgrade test of 2571404 reads the earlier frames.
