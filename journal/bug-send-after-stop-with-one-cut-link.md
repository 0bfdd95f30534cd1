# An executor with one cut link sent after a confirmed stop

**Found by:** An independent tester (a model).

**Cause:** an executor took each peer's stop only from that peer.

**Fix:** the stops that peers report count toward the majority, for the executors that this one does not hear active. They are neither passed on nor
adopted, so they cannot echo after a resume. A stop also
takes effect before it waits for the lock of an earlier change, and before it is logged.

**Tests:** `executor_with_cut_links_learns_of_the_stop_from_its_other_peers`, `stop_takes_effect_while_an_earlier_change_waits_for_the_disk`.

## An executor that was cut off or paused sent too

It held a certificate and heard nobody, which looks the same whether the others have stopped or crashed.

**Fix:** a lease (`coordinator/send_lease.rs`). An active peer without a stop grants it for 1.7 s from the heartbeat that it echoes, and a send needs two grants. A stop is
confirmed once each peer has acknowledged it, which revokes the grant, or 2 s after the last grant to that peer. The end of the lease is a part of the
send's deadline, so the check before the system call and Solana's retransmissions obey it. The simulator's checker no longer excuses a send in a run with faults.

**Rejected:** confirming only after the deadlines of the executor's own votes. Equal bytes can have a later deadline at the holder, and a stop could take 60 s.

**Cost:** the confirmation takes up to 2 s, where it took 1 s, if a peer has just become unreachable. Nothing is sent if the round trip to the nearest quorum exceeds 1.7 s, or later than
1.7 s after the loss of the quorum. No window of 300 ms is affected.

**What remains:** a pause that the machine's monotonic clock does not count extends the lease, [as it extends a deadline](bug-paused-virtual-machine.md).

**Tests:** `cut_off_executor_sends_nothing_after_the_stop`, `paused_executor_sends_nothing_after_the_stop`,
`stop_does_not_wait_for_an_executor_that_has_been_down_for_a_lease`, `intent_lands_although_its_other_voters_fail_after_the_certificate`.
