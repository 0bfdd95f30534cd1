# A new fee payer that no disk has recorded

**Found by** 10,000 fresh simulator seeds from 91000000 on, at 73deae6. Two failed, and both fail in the same way on a build from just before 6ec0838. Neither was shown on real processes.

**Seed 91006175: a landed id is refused.** A fee payer is added to all five, and pays for a transaction 8 ms later. All five lose power 16 ms after that, two of them with their disks. The fee payer is retired while they are down.
The three intact logs lack it, so the scanners skip its landing, and all five store a refusal.

**Cause.** The table of fee payers reached the log only with the next periodic progress record, up to 100 ms later. Until then an executor reported the new address as watched, and voted with it. A scripted schedule confirmed that.

**Fix.** A table that watches more than the last appended one is appended at once, and so precedes any vote in the log. The executor sends no report until that record is synced. Adding a retired key again counts too, because the
log would otherwise keep its old last slot. A recovery discards the stored last slot of an address that a peer still watches, because the disk may be from before that.

**Cost.** A new fee payer becomes usable one or two syncs later, and a stalled disk delays it as a dead executor does.

**The same kind.** A model went through every field of the heartbeat and the packet header. One more was relied on before its sync: an executor on an empty or copied directory confirmed a stop once three peers *knew* its incarnation.
Two of them could forget that in a power loss, and then start with the real disk, which has no stop. It now counts only the peers that have begun to send their state, which they do after the sync. Such a confirmation takes up to a second
longer, and fails while two of the four peers have stalled disks; the stop is applied even then. The other fields are synced first (the phase, the log's sequence, the outcome count), are true whatever the disk holds (the seen position, an unvoted landing),
or only make a peer do less (a stop, the retention floor).

**Tests.** `fee_payer_changes.rs` in the simulator, `recovery_discards_the_last_slot_of_a_key_that_a_peer_still_watches`, and `stop_on_an_empty_directory_is_confirmed_only_after_three_peers_have_synced_its_start`.
`executor_that_is_refilling_its_disk_confirms_a_stop` prolonged its refill with two stalled disks, which is that unsafe case. It now stalls only the source of the bulk.

Seed 91002331 had [another cause](bug-presumed-landing-is-refunded.md).
