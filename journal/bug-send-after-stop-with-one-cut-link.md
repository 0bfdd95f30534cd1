# An executor with one cut link sent after a confirmed stop

**Found by:** An independent tester (a model).

**Cause:** an executor took each peer's stop only from that peer.

**Fix:** the stops that peers report count toward the majority, for the executors that this one does not hear active. They are neither passed on nor
adopted, so they cannot echo after a resume. An executor that knows of a peer with only indirect contact confirms after the full second. A stop also
takes effect before it waits for the lock of an earlier change, and before it is logged.

**Cost:** with a cut link, `stop` and `resume` take 1 s.

**Tests:** `executor_with_cut_links_learns_of_the_stop_from_its_other_peers`, `stop_takes_effect_while_an_earlier_change_waits_for_the_disk`.

## Still open: an executor that is cut off or paused (row 18)

It holds a certificate, and hears nobody. That looks the same whether the others have stopped or crashed. A lease would let it tell: it would send
only within some time of a quorum's heartbeat, and the stop would wait that long. But then an intent that is certified just before its voters
fail would no longer land, and a pause between the check and the send would remain. This is a choice of design, and no proof that nothing can be done.
The window is at most the intent's deadline.
**Expected failure:** `known_issue_cut_off_executor_sends_after_the_stop`.
