# Wrong answers after the retention, a slewed clock or another ledger

The simulator had no retention, one ledger, and clocks that only stepped. Each was added before its fix, with checkers for
the stored outcomes. The counts are of seeds 0 to 1,999 with the protocol of `fdfd5ff` and the simulator of `5be7722`.

| Added | Failed seeds | First | Fix |
| --- | --- | --- | --- |
| Retention, in 30% of the seeds, behind the gateway's 410 | 41 stored a refusal of a landing | 27, 47, 56 | Records name their bound slot, and an executor takes no part in an intent below its floor. |
| Another ledger, without the identity check | 5 stored a refusal of a landing | 90, 995, 1107 | [ledger-identity.md](ledger-identity.md) |
| A slew of 10 or 60 ms at chrony's highest rate | 41 stayed behind, by up to 30 ms | 41, 48, 124 | The bounds keep the width of a round trip, and move with the samples. |
| No outcome of a read or a dry run | 1,232 | 0, 1, 2 | A read derives its answer, and a dry run has no outcome. |

After the fixes, 40,000 new seeds had no safety violation. The simulator only models the identity check; the real one is
in the executor and has its own tests.

## Choices

**The floor.** A shard must know a floor before the store applies it, or a lookup could race the removal. The checkpoint
therefore waits for every shard in between. A start also raises the floor from the newest slot, because a rolled-back log
has a lower floor than its store has applied. A record of log format 1 names no bound slot and counts as ordinary. Such an
intent can still put a false refusal into the outcome stream if it is past the retention at the upgrade; clients get 410.

**Slewing.** A window over the last seconds of samples would forget the good bounds during a long queue, and an executor
behind one would then close every intent early. `CLOCK_MONOTONIC_RAW` is not slewed, but stops during a suspend.

**Missed refusals.** A queue of unacknowledged refusals per peer is cheaper, but is lost when its holders restart. The
stores are durable, so executors compare those. Comparing with all peers at once would cost about 256 bytes per refusal
between regions, so a reply also passes on the positions that its sender has covered.

**Left open.** A block does not show that an id is slot-bound. An executor that never heard a request for a landing
therefore keeps that outcome forever. The store would need a way to amend a record.
