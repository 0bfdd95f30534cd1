# One stalled disk blocked the recovery of two executors

**Found by:** An independent tester (a model).

**Cause:** a peer counted as active by its heartbeats, which need no disk. Asking every active peer had already fixed a single restart. With two, the
stalled peer was one of only three active ones.

**Fix:** once a needed source's copies have failed for 3 s, a cold start begins, which also asks recovering peers. The failing peer still counts as
active, so three replies are needed. A source whose log is 5 s behind fails a request at once, and a thread that cannot start costs only its connection.

With one disk stalled and one machine down, a third executor that restarts has only two sources. The stalled executor therefore exits if a recovery
asks for it once its log is 30 s behind, which makes it an ordinary crash. **Cost:** that recovery takes about 35 s.

**Tests:** `two_executors_recover_although_an_active_peer_has_a_stalled_disk`, `stalled_source_does_not_lower_the_number_of_replies`,
`executor_whose_stalled_disk_blocks_a_recovery_exits`.
