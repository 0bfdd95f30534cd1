# One stalled disk blocked the recovery of two executors

**Found by:** An independent tester (a model).

**Cause:** a peer counted as active by its heartbeats, which need no disk. Asking every active peer had already fixed a single restart. With two, the
stalled peer was one of only three active ones.

**Fix:** once a needed source's copies have failed for 3 s, a cold start begins, which also asks recovering peers. The failing peer still counts as
active, so three replies are needed. A source whose log is 5 s behind fails a request at once, and a thread that cannot start costs only its connection.

With one disk stalled and one machine down, a third executor that restarts has only two sources. The stalled executor therefore exits once recoveries
have asked for it for 30 s without a sync in under 4 s, which makes it an ordinary crash. **Cost:** that recovery takes about 35 s.

**Tests:** `two_executors_recover_although_an_active_peer_has_a_stalled_disk`, `stalled_source_does_not_lower_the_number_of_replies`,
`executor_whose_stalled_disk_blocks_a_recovery_exits`.

**Found in the fix** by an independent tester (a model): the first rule took one sample of the log's backlog. A disk with syncs of 6 s never served and never exited
(`slow_disk_blocks_recovery`), and a pause of over 30 s ended a healthy executor (`pause_ends_healthy_executor`). An interval of 10 s between requests now restarts the count.
**Tests:** the last one above, and `long_pause_of_a_source_is_no_stall_of_its_log`.

That rule ended all four sources at once if all their disks were slow (`slow_disks_end_every_source`, same finder). An executor now exits only if two other peers are active
without a stalled disk. **Test:** `stalled_disks_of_all_sources_end_no_executor`.

That condition counted only one recovering peer, so two stalled disks blocked two restarts for good (`stalled_disks_block_two_restarts`, found by an independent tester (a model)). It now asks for three peers with complete,
working disks, active or recovering. **Test:** `two_stalled_disks_do_not_block_two_recoveries`.
