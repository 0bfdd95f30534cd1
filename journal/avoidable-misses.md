# Avoidable misses

`quorate-simulator sweep` draws a topology, a load and one or two faults. A miss is *avoidable* if the floor under those faults, plus
15 ms, fits the window. It is *contested* if two different requests had its id. All figures here are simulated.

## The prototype

It took 400 scenarios at up to 2,000/s from 2,930 uncontested misses to 0. Alone, its admission rule left 2,721, ungated ledger copies
2,488, its exclusions 2,540, two plain ingresses 4,324, and a silent backup 1,624. It never ran above 2,000/s. Its first submitter
failed on real processes ([first-submitter.md](first-submitter.md)), and [backups.md](backups.md) has the bots' side.

## Each step

| Code | Seeds, highest rate | Uncontested | Contested | Copies |
| --- | --- | --- | --- | --- |
| b289f67 | 400 from 10000, 2,000/s | 2,902 | 65 | 1.26 |
| Notices, admission by backlog, exclusions by quorum | the same | 2,118 | 22 | 1.18 |
| And silent backups | the same | 2 | 10 | 1.15 |
| The same code | 1,000 from 40000, 2,000/s | 2,063 | 35 | |
| Link congestion makes an ingress slow; early votes are kept | 1,000 from 50000, 2,000/s | 225 | 85 | 1.15 |
| The same, and deferred builds | 300 from 60000, 40,000/s | 108 | 758 | 1.13 |
| The causes below, up to the tie | 1,000 from 80000, 2,000/s | 57 | 102 | 1.16 |
| The same code | 300 from 90000, 40,000/s | 6 | 172 | 1.14 |
| d46857d | 1,000 from 100000, 2,000/s | 107 | 85 | 1.15 |
| Short holds and an immediate second round | the same | 9 | 88 | 1.16 |
| And the extra backup | 300 from 110000, 40,000/s | 0 | 424 | 1.14 |

The step from 2 to 2,063 shows why each round needs new seeds. Each of these causes came from a trace (`--seeds N --trace 50`):

- **A region's uplinks are capped.** Its bots stayed, because three peers had to suspect an executor first. The third was in Tokyo, which
  took 350 ms. The extra copy at half the window did not help, probably because slow answers had drained its budget. An executor now
  reports `is_slow` from its own send queues and round trips. A rule on the nearest peers' suspicion came first, and made healthy
  executors slow whenever a delayed peer suspected them.
- **A step of the delay** made the local executor report no quorum, while the distant ones looked stalled. Calls then waited in the bot.
  A backup without a call fixed it, but broke the bound on traffic in an outage. An executor that hears a quorum is now only slow.
- **When a delay ends,** votes overtake their requests by more than the 50 ms for which they were kept.
- **No backup at all** left when every other executor was slow.
- **A tie timed out just before its last vote,** so each side had to vote for its own version again.
- **The only timely copy was a backup,** and waited 16 ms for a forward that could not come. The hold is now short without slack.
- **Two equal votes excluded each other's alternative,** and then waited for a timeout. The next round now starts at once.
- **The extra copy was withheld** unless a round trip fitted, although the votes for it were already at its destination.

## Admission

Rejection now needs a backlog at a CPU or in a send queue of every quorum. A region without its ledger went from 12,202 rejections to 0.

The old rule rejected everything within a quarter of its limit. The queue responds one delay between regions later, so it oscillated.
The rejected share now grows from a quarter to two thirds of a request's slack. At twice the capacity, 80,000 to 90,000/s land in every
second. The start of an overload is still admitted and missed: about 28,000 intents at twice the capacity.

- A range that began at an eighth kept an overload alive through harmless bursts.
- Ending the overload on the measured queue alone ended it while the prediction was still rejecting, and admitted the next flood.
- The backlog was a count times a constant cost, which was too low. It is now a measured wait.

## Exclusions

With 30% of the intents fired twice and one fault, 164 scenarios had 43 contested misses if a vote excluded only silent peers that a
quorum suspects. Excluding any sole suspect gave 24, but caused uncontested misses (seed 40494). The next rule excluded a sole suspect
if a quorum agreed. With a second fault, it and the spare executor caused most of the 209 and 1,189 uncontested misses of 2571404.

- **A slow peer that can still land the intent needs no exclusion,** because it breaks a tie itself. It is now excluded only if its
  measured delay exceeds the remaining time (700247, 40095).
- **A request that is as old as that delay** may come from a bot beside the slow peer, whose vote is about to arrive (80219, 813424).
- **An exclusion needs a healthy quorum.** Suspicion is relative to the fastest quorum, so the last active peer was never suspected,
  however slow its disk (710216, 1,189 misses).
- **Three executors have no spare.** Excluding it left one quorum, so a second round followed any undetected failure (700027, 89 misses).
  The price was 10 more ties in the 661 scenarios below.

## More causes

A scenario at 300/s takes a third of the CPU time of one at 2,000/s. After the first corrections, the 14,000 seeds from 800000 at that rate had uncontested
misses in 34 of the 5,663 scenarios with two faults or a region's fault.

| Cause | Change | Seeds and misses |
| --- | --- | --- |
| The only executor with the request suspected its ingress, and so did not relay it | It relays inside its region | 811167: 19 to 0 |
| After a silence, a packet preceded the heartbeat with the new round trip | The peer stays inactive until that heartbeat, for 20 ms at most. Without that limit, a capped peer stayed inactive (870133: 286). | 100142, 700082: 5 to 0 |
| A peer that hears nothing keeps echoing an old, fast heartbeat, so a capped region seemed healthy | Such a peer is not in the measured quorum | 801687: 94 to 8 |
| The peers of a capped region reported themselves slow, so bots had nowhere to go | Only the outbound delay makes an executor slow | 801245, 801459, 802550: 24 to 0, with the row above |
| Every holder expected a quorum of others to send first | That prediction counts only while its notices are plausible | 807022: 2 to 0 |
| After a region paused, the next ingress was too far from the ledger | A stall sends backups to all executors | 40743, 802221: 60 to 1 |
| The hold of that backup took the last 4 ms | No hold if the path only just fits | 830128, 830941: 6 to 0 |

**Not kept:** a neighbor of the ingress relayed every request that could not be fetched in time if it were lost (2f88137). That took
seeds 40037 and 80391 from 72 misses to 0. But with a window of 140 ms it doubled the requests between regions, and links of 27 Mbit/s
then missed 18,906 of 59,634 intents instead of none. Yielding to a queue of 5 ms still missed 9,559.

We had blamed 40743 on the estimate of the ledger's delay after the pause. The trace showed that the resumed holder was simply 40 ms from the ledger.

Two of these changes first cost goodput in `overload.toml`: 122,381 landed instead of 127,093, with 0.87 copies per trigger instead
of 0.78. A backlog makes every executor look impaired, so nobody excluded the spare one. Both rules now ignore those signs
under a backlog, and four seeds land 125,505 to 128,362, against 125,828 to 126,808.

## Contested misses under one fault

The command is `sweep --class one --max-rate 500 --redundant-fraction 0.5 --first-seed 820000 --seed-count 1200`, with 661 scenarios.

| Code | Contested misses |
| --- | --- |
| 2571404 | 68 |
| Fewer exclusions, and none of a slow spare executor | 92 |
| The spare is excluded again; a silence counts before a quorum reports it; a holder doubts the order | 48 |
| A vote that completes a quorum neither waits nor excludes, and a dissenting preferred executor is excluded | 44 |
| A tie waits for a vote that a peer gets first; a neighbor's silence needs no remote witness | 39 |

- Waiting for a quorum's report of a silence about doubled the time in which a tie was fatal. The earlier exclusion was neutral for
  uncontested intents in 2,543 scenarios with two faults (389 misses against 391), but raised those of seed 100867 from 4 to 16.
- In 830350 one side started every round just before the last vote arrived, and the tie repeated for five rounds. Always waiting
  for that vote failed: it missed 2 of 82,000 intents with a capped executor on `global`, where the vote is Tokyo's.
- An executor joined a round with its own version although the leading one lacked only its request. It now waits for the vote timeout.
  With a delayed executor on `global` and 80% of the intents fired twice, that and the fourth row took 5 misses of 328,000 to 0.

The sweep names a miss `tie_before_suspicion` if the first votes leave two versions that each need the faulty executor, and every
such vote was synced before the fault's start, plus the link's delay, plus the suspicion timeout. All 39 have that name, and still count as
misses. The name is no proof. The following schedule applies only if the floors of both ingresses need the faulty executor. In seed 820271
neither does, and the earlier exclusion of the spare avoided its four misses.

## A contested miss that no protocol at the floor avoids

Seed 50495 has five regions. Executor 0 is in the nearest quorum of both ingresses, 1 and 2, and is cut off shortly before two bots fire
different requests x and y for one id.

1. At the floor, a request is certified by the first votes of its nearest quorum. So {1, 4, 0} can certify x, and {2, 3, 0} can certify y.
2. Executors 1 and 4 vote for x, and 2 and 3 for y. They have not heard of the other request, and executor 0's silence has not
   reached them.
3. The four cannot tell this run from one in which 0 voted for x and sent it, nor from one in which it voted for y and sent that.
   In both, the copy may still be on its way to the ledger.
4. Either choice can therefore land the id twice, until 0 returns or the bytes expire. Both are later than the window.

Only forbidding one of the two quorums in advance avoids this, which puts every uncontested trigger of that ingress above its floor. On the
built-in topologies one executor is outside the nearest quorums of the others, so excluding it costs nothing.

## What remains

| Fresh seeds, highest rate | Uncontested | Contested under one fault | Of those, `tie_before_suspicion` |
| --- | --- | --- | --- |
| 1,000 from 870000, 2,000/s, before the correction of 870133 | 298, of which 12 remain | 6 | 6 |
| 1,000 from 890000, 2,000/s | 0 | 10 | 3 |
| 300 from 880000, 40,000/s | 0 | 14 | 14 |

The zeros depend on the range. Uncontested misses remain in one or two scenarios of 1,000, and all of them need faults of two executors.

- **Both executors that have the request fail** before the bot can know (700452, 806076, 807690, 847280). The usual cases are a region
  whose uplinks are capped, and a capped Tokyo whose backups go to a partitioned executor. They are not physically impossible: with a
  backup at every executor, 14 of the 18 remaining scenarios from seed 800000 had no uncontested miss. That doubles a bot's copies
  (5.27 instead of 2.71 there) and sends them between regions, so it was not adopted.
- **The request is lost between regions over 100 ms apart** (40037, 80391), and fetching it takes three crossings.
- **Of three executors, one is down and one can only receive** (811888, 843160, 849054; up to 327 misses each). The third could send its
  vote to the one that receives, which could land the intent. But no executor that the bot hears has a quorum, so the run looks like an
  outage, in which the SDKs keep most intents back. Landing them means sending every intent into every outage, and leaving it in doubt.
- **A silent peer is excluded, and the other peer has an undetected fault** (100867). Here the two targets seem to conflict. Take executors A, B
  and C, with C silent.
  1. If C is dead and A and B get different requests x and y, one must land. So one first vote, say A's for x, must not count with C's,
     and y lands.
  2. If C is only delayed, B builds wrong bytes, and only A gets a request, then A has the same input when it votes.
  3. Until the deadline, C cannot tell that run from the first with a delay instead of its death. So it may not send x, and the intent misses.

  This is no complete proof. It assumes that neither B's vote nor A's second one reaches C in time, and only one of A and B must exclude C.
- **A retry with a later deadline** reaches a second region first, and hides the request's age (700239, one miss).
- **A stale pin** is rejected just after a partition ends, while a second executor lacks the ledger (870916, 811294). The source of
  that pin was not traced.

The other seven contested misses are on four or five regions, most of them 50 to 105 ms apart (890145, 890681, 890779). The first round
ends after 150 to 220 ms, and the second does not fit. No schedule proves them impossible. In 890681 a vote that waits for the preferred
set costs a third round.

A few intents land after their deadline, mostly while an executor is partitioned. The 56 of seed 880094 are ids that were fired
again with a new deadline. Every copy left at least 5.9 ms before that one; the sweep measures from the first call.

A review found two costs that remain:

- The age of a request is estimated from the default window. With a window of 200 ms and a delayed Tokyo, copies to the ledger rose from
  1.22 to 1.59 without a miss. That cause was not isolated. The ingress could forward the age instead.
- An acknowledged backup also triggers the backups after a stall, outside the retry budget. A stuttering executor raised a bot's copies
  from 2.34 to 2.55.

## A link of 165 kbit/s (sweep seed 808647)

Two of 979 triggers missed. **Wrong guess:** a larger heartbeat. The heartbeats of any version exceed that link. Its full queue dropped nearly all of them while other packets passed, so the peers
were not silent, and the round trip kept its last value of 139 ms while the echo grew 600 ms old. The ingress was slow only in the moments when three peers suspected it at once. The age of the echo now counts as outbound delay.

## Two faults, after the refusals' batches

180 scenarios with faults of two executors, among the 700 seeds from 940000 at 1,500/s at most, missed 17 uncontested and 11 contested triggers of 729,696, in five scenarios. None was fixed.

- **The stale pin** (940693, all 17) has three executors. While one was cut off, the only quorum included one whose feed lagged by 2 s. The bot beside that one still had the old default pin for 80 ms after the
  partition, and the executor that had just returned accepted the request and closed it as `stale_pin`. Why its gateway did not reject the pin was not traced.
- **940464** has a restarting executor, one with a wrong price, and two requests, so all three others must agree across 115 ms. Its second round split again.
