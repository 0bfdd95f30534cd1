# A paused virtual machine sent late

**Found by** an independent tester (a model). After a pause that its clocks did not count, an executor sent transactions 700 ms past their deadline, and they landed.

**Cause.** The waiting heartbeats echoed one from before the pause, so their round trip was negative and the samples were dropped. The old offset stayed in force
until a new round trip.

**Fix.** A heartbeat whose send time contradicts a peer's bounds by more than 10 ms discards the bounds of all peers, and echoes of earlier heartbeats no longer count.
The control publishes that before the shards get a frame of its pass, and a shard reads it again before each send. Moving one peer's bounds would not do,
because the stale ones would remain the median.

The first version needed a negative round trip, and another tester (a model) showed that it missed every pause shorter than the nearest one. A round trip that is
10 ms below the topology's now suffices. A link that really is faster looks like a pause once, and its first sample afterwards becomes the reference.

**Cost.** An executor cannot tell its own pause from a jump of one peer's monotonic clock. After either it sends nothing for one round trip to a quorum, and still votes.

**What remains impossible.** Until a packet arrives, an executor whose clocks did not count a pause has the same state and the same input as one that was not
paused, and that one must send. So a copy that is due between the resumption and the first such heartbeat can be late, by up to its expiry. Asking a peer before each send would only move the
gap to after the reply. A pause of under about 20 ms, or one that a queue on every link hides, is not detected, and a copy can be late by its length.

**Tests.** `pause_that_is_shorter_than_a_round_trip_shows_in_the_heartbeats_that_have_waited` in `clock.rs`. In the simulator's `clocks.rs`: `executor_sends_nothing_late_after_a_pause_that_its_clocks_have_not_counted`, and for the rest
`known_issue_executor_that_hears_no_peer_after_such_a_pause_sends_late`.
