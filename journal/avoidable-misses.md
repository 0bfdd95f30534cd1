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
quorum suspects. Excluding any sole suspect gave 24, but caused uncontested misses (seed 40494). A slow peer is now excluded only if
it is the sole suspect and a quorum agrees.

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

Uncontested misses remain in about one scenario of 300. These kinds were traced and left:

- **An exclusion meets a second fault** (100867, 40095, 80219; three executors). A vote excludes a peer that is silent or slow, and the
  only other peer then builds wrong bytes or pauses. The voter cannot tell that run from one with a dead peer and a rival request, which
  needs the exclusion. The targets for contested and uncontested intents conflict here.
- **The request is lost between regions over 100 ms apart** (40037, 80391). The remote executors ask for it, which takes three crossings.
  The bot's extra copy would be in time, but there every answer takes over half the window, so useless copies drain its budget.
  The ingress's neighbor could relay after a first query. That is one more mechanism, and was not built.
- **A paused region resumes inside the window** (40743), and holds a certificate without sending it. The likely cause is that the
  pause counts as a queue to the ledger.
- **The measured round trip falls for 1 ms** when a delayed peer is first heard again (100142), which restores the long hold.
