# What the executors wait for under random faults at the peak

Ordinary faults at 40,000/s cost whole seconds of triggers while the checker saw a quorum, and starts took up to 28 s. This is the trace. **No fix is in the product yet.**

## Method

All runs are of 009eef94 with temporary counters, on 32 vCPUs without AVX-512. Every 100 ms each executor logged its open intents, votes, certificates, refusals, rejections,
CPU time, longest shard pass, and its workers' time by step. It also logged each stage of its start and each copy. The checker printed each miss with its answer.

A *cut* keeps the faults that begin in a part of the 120 s. "Missed" means uncontested and unexcused. No run had a violation.
**The host withheld up to 8.4 vCPUs from many cuts;** that figure follows a count in parentheses, and comparisons across different figures are weak.

| One whole run each | Missed | Contested | Slowest start | `pending` |
| --- | --- | --- | --- | --- |
| 9001 | 12,275 (0.01) | 3,217 | 8.6 s | 0 |
| 9101 with caps | 185,015 (0.02) | 7,971 | 19.4 s | 0 |
| 9103 with caps | 165,964 (0.21) | 8,196 | 6.8 s | 0 |
| `restart-without-margin.toml` | 18,133 (0.02) | 0 | 2.7 to 3.6 s in later runs | 0 |

## The incidents

| Seed, seconds | Missed | Faults | What the executors waited for | Cause |
| --- | --- | --- | --- | --- |
| 9101, 108.0 to 112.0 | 148,071 | A ledger delay of 3.2 s, two full disks and two kills leave one active executor and 220,000 to 330,000 open intents. | Four starts, each copying that backlog from four sources | A |
| 9103, 41.6 to 44.1 | 99,094 | Two executors lose power, and a third is killed. | A cold start beside two active executors | B |
| 9103, 104.2 to 108.0 | 57,203 | A ledger delay of 2.8 s ends. us-east is down, and one of its executors starts. | The bare quorum's shards listed 170,000 open intents, and then refused them. | C, D |
| 9101, 113.0 to 120.0 | 23,674 | The backlog of the first row, beside two more starts | Mostly rejections. By its faults it is the row above; it had no trace of its own. | C, D |
| `restart-without-margin`, 11.6 to 16.3 | 18,121 | The third executor returns beside 180,000 open intents. | Builds waited up to 250 ms, beside 13,000 to 27,000 refusals per second. | D |
| 9001, 10.5 to 12.2 | 7,490 | The ledger loses 83% of the receipts. | Nothing. The link counted as congested, and 96% were rejected. | E |
| 9101, 32.2 to 32.6 | 6,733 | A cold start ends, and the only quorum has a disk with 154 ms. | A reported queue of 250 to 290 ms; 88% were rejected. | E, half of it |
| 9103, 30.0 to 30.4 | 6,293 | A feed lag ends, and two other disks take 318 ms. | Builds waited 130 to 190 ms; 70% were rejected. | E |
| 9101, 71.6 to 72.4 | 6,280 | A one-way partition ends, and the only quorum includes Tokyo. | Builds waited under 30 ms; 99% were rejected. | E |
| 9001, 23.4 to 24.0 | 4,228 | Wrong prices end beside two starts, and the only quorum includes Tokyo. | Passes of 40 to 110 ms; 92% were rejected. | E, C |
| 9103, 22.43 to 22.55 | 2,509 | A pause of two ends, and two feeds lag. | A pin that was 6 slots old, rejected as `stale_feed` for 120 ms | Known: the first triggers after a pause |
| 9103, 86.9; 9001, 89.2; 9001, 13.3 | 643; 309; 125 | A ledger delay ends; two starts; the ledger loses copies. | Not traced. The first did not repeat in its cut. | |

## The causes, by the misses that a fix would end

### A. A start copies the whole backlog from every source (148,000)

Beside 230,000 to 300,000 open intents, opening the directory takes 0.9 to 2.4 s, and a round of copies 3 to 5 s. A start that takes 1.5 s asks for a record, and that
record begins a second round, which competes with the first round's last copy. Starting executors are also each other's sources: one spent 0.96 CPUs on listing and 0.89 on restoring, in passes of up to 0.75 s.
The one start of 19.4 s had its copies after 4.3 s. It then waited for a record, which one active executor cannot send, and for the others' restarts.

Skipping an intent that equals a restored one (*rule 2*) skipped about 45% of them, because sources differ. With the epoch wait and limit 8 of D below, it took the cut from
123,883 (1.6) to 90,691 (1.5), and the starts from 7.7 to 8.4 s to 6.7 to 7.3 s. That is one run each.

**Proposed.** Send keys first, and each intent's details only on demand, as the outcomes already go; that needs a new frame. Do not repeat a copy for a record while a start with every peer is under way.
And keep the backlog small, by rejecting triggers while the ledger is known to be further away than the window.

### B. The checker takes a cold start for an ordinary one (99,000)

**No quorum could serve in these seconds.** Only eu-central-1 and us-east-1 were active, and both reported no quorum. eu-central-2 was dead from 36.6 to 42.6 s.
The other two restarted at 39.05 s, so they needed a record and the expiry of the old transactions. The first was ready after 4.7 to 5.2 s in three runs.

The checker documents 7 s for that. But `limit_recovery` counts every peer as running unless its *restart* overlaps the first 2 s, so it counted the dead one, and allowed the 2.5 s of an ordinary start.
The misses begin at 41.55 s in every run, which is 39.05 s plus 2.5 s. The checker is unchanged. A replacement should subtract the peers that a fault disables, and needs a second reader.

The start is still slower than it must be. A removal that the starting executors did not know aborted their first copies 1.5 to 3 s after the restart, and the record's scan waits for those copies.

### C. Listing the backlog blocks a source's shards (with D, 81,000)

In the cut with the cleanest trace, the bare quorum certified 39,000 per second beside 170,000 open intents, and missed nothing until the first copy began. `list_unfinished_intents` then took 0.9 CPUs, in single passes of up to 329 ms,
which is longer than a window. Clearing new pages was the profile's top entry. The listing ran twice, because the starting executor's own removal aborted the first copies.
That quorum has almost no spare CPU time, and in several other cuts it rejected triggers before the start began.

### D. Refusals take the CPU time of live triggers (18,000, and part of the above)

After an outage each executor refused up to 61,000 intents per second, while its builds waited. The small budget under a backlog applies only at moments when a build has waited 1 ms, and allows 2,000 per second for each shard of each executor.
In all four unchanged runs of `restart-without-margin.toml`, the members then removed the overloaded us-east-1; with a limit they never did.

The prototypes are: *limit N*, which holds the small budget for 100 ms and divides it by N; *slices*, which lists 32 intents per shard and pass and sends them at once; *late wake*, which passes expired intents through the termination queue
after a change of the view; and *epoch wait*, which requests no copy from a peer with a newer epoch. [The patch](random-faults-at-peak.patch) has them and the counters, and applies to 009eef94.

| Prototype | 9103 from 94 or 95 s | `restart-without-margin.toml` |
| --- | --- | --- |
| None | 47,160 (0.03); 117,648 (0.01, under `perf`); 75,798 (0.55); 166,612 (6.7) | 18,133 (0.02); 93,624 (1.6); 136,628 (1.8); 89,615 (5.7) |
| Limit 3 | 62,651 (5.1) | **7,224 (5.2); 0 (4.8)** |
| Limit 8 | 107,107 (4.6), with late wake | 7,375 (6.7); 493 (3.8), with rule 2 and epoch wait |
| Slices | 114,078 (8.4) | |
| Late wake | 67,937 (3.9) | |
| Slices and limit 3 | 61,632 (3.0) | 101,886 (6.5), with epoch wait |
| All four, with limit 3 | **2,765 (1.8); 22,170 (0.06); 29,369 (0.20)** | |
| No admission by time | 61,885 (0.13); 58,263 (0.38) with all four | |

**Proposed.** The limit first: it is a few lines of policy. It costs refusals, which fall to 7,000 per second, so 200,000 answers take half a minute while the load lasts. A limit that follows the build delay would cost less.
Slices cut the longest pass to about 50 ms, but made starts slower (4.3 s instead of about 3 s in `restart-without-margin.toml`, and up to 8.1 s in 9103), so they are not ready. With all four, nearly every remaining miss is a rejection.

### E. Admission rejects for a second after a short queue (about 28,000)

These cuts ran with and without the rejections by time, one run each without.

| Incident | With | Without |
| --- | --- | --- |
| 9103, 30.0 s | 9,653 (0.02) | 0 (0.06) |
| 9101, 71.6 s | 5,981 (0.12) | at most 4 (0.09) |
| 9001, 23.4 s | 1,754 (3.8); 20,915 (1.3) | 332 (0.09) |
| 9101, 32.2 s | 9,118 (0.01) | 4,596 (0.02) |
| 9001, 10.5 s | 0 (3.8); 21,509 (2.2) | 411 (0.09) |

So the rejected triggers would have landed. In 9101 at 71.6 s, the rejections went on for 0.8 s beside reported queues of under 40 ms. By reading, the misses that the *fault* has caused make the overload severe, which holds for 1 s,
and a quorum with Tokyo leaves so little slack that 20 ms count as a standing queue. In 9001 at 10.5 s the ledger's link showed a queue of 14 to 40 ms, while each executor sent about 50,000 copies per second.

**Proposed.** Count no miss of a request that was admitted without a quorum or before its slot, and end a severe overload when the queue is gone. Admission itself must stay: without it, 9103 at 104 s used up 61,885 ids.

## Wrong guesses

- **That the aborted copies are the main cost.** They are systematic: nearly every start after a removal lost its first copies. But in `restart-without-margin.toml` a copy that survived
  ended only 0.2 to 0.4 s before the repeated ones, and the epoch wait, which ended all aborts there, left the start at 2.7 s. One copy of 190,000 intents takes 2.2 s. Keeping a copy valid across the requester's own removal was not built; it would save a listing in C and some of B.
- **That waking every intent at a change of the view is the stall.** Handling the change took 0.03 to 0.17 CPUs for a second, against up to 0.96 for the listing.
- **That the four sources send equal intents.** Under half are equal.
- **That rejecting triggers during a ledger delay is one condition.** A rejection whenever the own round trip exceeded 600 ms took a start of 9101 from 18.8 to 2.9 s. But the later outage built the backlog again (132,791 missed),
  and 9103 kept its 156,000 open intents, for a reason that was not traced.

## Open

- The cut of 9103 from 94 to 112 s left 8,824 intents `pending` 30 s after the load, in the one run that waited so long. Not traced.
- The contested misses were not traced.
