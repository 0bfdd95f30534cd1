# Why the 30-minute run missed

**Problem.** At 0269627, 6.0% of the triggers of `random-workload --seed 20270109` [missed without an excuse](release-figures.md#thirty-minutes-of-random-faults).
That run's logs were not kept, so each cause below comes from a repetition of its faults, on a machine that also compiled.

## Separating the protocol from the processes

| Repetition | Result |
| --- | --- |
| The simulator, in 39 pieces at a twentieth of the rate | About 0.4% missed, mostly during the wait of a cold start |
| Seconds 1,515 to 1,705 on real processes, at 20,000/s on 40 million preloaded outcomes | The cold start took 4.1 s, and not 41 |
| The first 560 s at 40,000/s | Restarts of 16 s directly after a wiped executor's return |
| All of it at 8,000/s | 2.6% missed, most of them while other jobs ran |

**Wrong guess:** that a long history makes every recovery slow. It does so only after a refill.
**Wrong guess:** that the report's saturated generator showed only a noisy host. The SDK caused part of that lag.

## Causes and fixes

**The log wrote at most 256 KiB per sync** (6703e35). With syncs of 30 ms, it fell behind the peak rate without bound, so one
slow disk also delayed a peer's recovery by 5 s. The simulated disk has a delay but no limit on bytes, and no workload slowed a quorum's
disks, so nothing had shown it. A frame may now fill a segment. The format is unchanged.

**A health change reviewed every call of an outage** (564d7ba). When the executors returned, each of about a dozen changes went through
the calls of the last 8 s, although their resends were already scheduled. That took 73% of the bots' time in a profile, and stalled them
for 0.9 s. At 20,000/s, one run before the fix missed 24,354 triggers after a cold start, and one after it none.

**A refilled store had no known position** (dddd45b). Each peer began to compare its refusals from the first outcome, and any fault
discarded the progress. Until one finished, every restart read that store's whole history: 14 s for 12 million outcomes. The 41 and 80 s of
the original run would fit its 60 million, but that is an inference. Peers now compare a store while it is refilled, and a comparison
reports its position after 2 s.

- Passing a source's own copy positions to the recovering executor would be shorter. It is unsafe, because that source's ledger node may
  have omitted a landing.
- Recording from which peer each range was imported needs no comparison. It fails whenever a source restarts during the refill.

**A recovery waited for its three nearest peers** (dddd45b), and the lists of keys waited for a bulk whose source had stalled. It now asks
every active peer, and replaces a bulk that adds no outcome for 500 ms.

**A late source restarted the wait of a cold start** (e4e5b84). The wait ran from the newest slot of any reply, so two executors took 7.8 s
in place of 4.1. The first sufficient replies now fix that slot.

## Old against new

Seconds 510 to 535, 1,398 to 1,415, 1,644 to 1,668 and 1,724 to 1,751 were joined into one workload of 3.7 million intents. They are four of the
worst periods, and so no fresh test of the fixes. The commits alternated on an EPYC without AVX-512, with at most 0.06 stolen vCPUs.

| Commit | Missed without an excuse | Contested |
| --- | --- | --- |
| 2571404 | 453,824; 425,880; 424,055 | 7,678; 7,071; 7,092 |
| a217100 | 95; 3,309; 4,183 | 4,616; 4,570; 4,612 |

Nearly all of the difference is in the seconds with slow disks. In two new runs, 3,266 and 3,267 misses fell in the second in which both executors
of us-east fail while all disks are slow. They were not traced. That workload has no refill, so only the simulator's tests cover that fix.
[fault-workloads.md](fault-workloads.md) has `slow-disks.toml` and `two-executors-fail.toml`.

## The whole run at a217100

The host took 5.7 vCPUs on average, and the generator's p99 lag was 15 s. Of 72 million intents, 18.5 million missed without an excuse:
18.1 million in the first half, and 424,161 in the second. None stayed pending. The cold start at 1,652 s took 4.8 s, and the slowest restart 65 s.

There were **62 `late_send` violations**, up to 16 ms late, and none of another kind. For the two largest groups, which hold 41, the sender
logged at that moment that its send had stalled in the kernel. The others were not examined. The run must be repeated on a quiet host.

## What remains

- **The wait of a cold start** is about 4 s. It also applies when a restarted executor reaches only two active peers, where the checker
  excuses 2 s. It is what keeps an id from landing twice after an undetected rollback, so it stays.
- **After a ledger partition,** the state snapshot takes about 0.5 s to load.
- **A lossy route to the ledger that is also long** leaves no time for a repeat after the missing receipt. Blind duplicates would land more.
- **A recovery on a starved host** takes tens of seconds, and one had not ended after 71 s ([separate-machines.md](separate-machines.md#at-a217100)).
  The stream's pacer may take the host's stalls for queues, and the source serves at idle priority. Neither was confirmed.
- **The bots' resends after an outage** need CPU time. Two unpinned bot threads at 30,000/s fell up to 0.9 s behind.
