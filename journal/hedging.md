# Hedging without a storm

This entry describes the router of commit fdfd5ff. [routing-by-score.md](routing-by-score.md) has its replacement.

## Problem

A stalled ingress may cost 3 ms and no intent. The simple rule, a copy to every other executor when an acknowledgement is
3 ms late, multiplies the traffic by five exactly when all executors are late because they are overloaded.

## Choice

The SDK's router is a state machine without I/O, and its tests run on virtual time with the round trips of `global`.
`docs/bots/rust-sdk.md` has the rules. The reasons:

- **One copy at a time, to the nearest.** With a second executor in the region, its failure shows after 3.5 ms more.
- **Two copies if they go far.** From Tokyo, learning that the first alternative is down too takes 153 ms, and the landing
  would come at about 270 ms of a 300 ms window.
- **A brief stall does not divert traffic.** Avoiding Tokyo's only executor after 3 ms would move new intents from a floor
  of 76 ms to one of 116 ms at every scheduling delay. For the first 20 ms they still go there, and each is hedged.
- **Two limits on one budget.** With a single limit, frequent brief stalls would use up the copies that a real failure
  needs. Lateness may owe 0.1 s of traffic and a failure 0.75 s. A lost connection costs nothing: that copy is gone.
- **Overload rejections have their own budget, with refunds.** Marking an endpoint as overloaded would move all traffic
  to the far executors, whose rejections take a round trip to arrive. With refunds, one overloaded executor loses no
  intent, because the resends succeed, and a general overload drains the budget.
- **An intent in doubt is sent again, not read.** A read of an intent that never arrived gives 404, which is not final.

On virtual time at 1,000 intents/s for 5 s, the tests require:

| situation | copies per intent |
| --- | --- |
| healthy | exactly 1 |
| one of two near executors paused for 1 s | 2 extra copies in all |
| all acknowledge 5, 30 or 500 ms late | under 1.28, the initial burst included |
| all reject as overloaded | under 1.17 |

## Failures

- The budget's size first followed the call count of the last full second. In a client's first second it was too small to
  cover one round trip of resends, and 8 of 3,000 intents were rejected although four executors were healthy. The estimate
  now uses periods of 250 ms.
- A dropped client left its connections open, because HTTP/2 runs the sending half of a stream in a task of its own.
- On a real cluster at 2,000/s (a loaded machine, one run), pausing us-east-1, pausing and killing Tokyo's executor, and
  partitioning eu-central-1 caused no miss, and the worst second's p99 was 143 ms. A *one-way* partition of us-east-1
  caused 556 misses in 2 s: that executor heard its peers, so it kept acknowledging and reporting a quorum. The hedge for
  an overdue answer fires only after about 150 ms, and its budget runs out. The SDK depends on `has_quorum` meaning that a
  quorum hears the executor.

## A fixed delay and many clients

The tests above have one busy client. `bursts.toml` has 900 slow ones, and each had the budget of a client at 500/s and ten
more copies a second. When a burst delayed every acknowledgement by tens of milliseconds, they hedged most intents, and each
hedge is forwarded to all peers again. Five seconds of the burst phase, unpinned, one run per row:

| hedge delay | hedges per intent | bytes between regions | missed | p99 in ms: us / eu / ap |
| --- | --- | --- | --- | --- |
| 3 ms; the generator was 17 ms late at p99 | not counted | 1,084 | 11 | 137 / 132 / 173 |
| 1.5 times the recent maximum, at most 20 ms | 0.53 | 1,144 | 58 | 153 / 162 / 188 |
| the same, with five gateway threads instead of two | 0.70 | 1,448 | 400 | 195 / 212 / 228 |
| **twice the maximum, at most 100 ms; two copies a second** | 0.04 | 658 | 2 | 130 / 95 / 140 |
| the same, with one gateway thread | 0.03 | 649 | 0 | 99 / 94 / 134 |

The whole burst phase (20 s, 800,674 intents) then missed none, with a p99 of 143 / 116 / 158 ms. That run also had the
executors' and the emulator's later changes.

The cap of 20 ms failed because a slow client cannot tell a busy executor from a stalled one: its only intent is overdue, so
it declares a failure and spends the larger budget. The cost of the choice is that for 1 to 2 s after a delay of d, a stall
of the same executor costs 2d instead of 3 ms.

## A slow executor

Confining Tokyo's whole executor to one CPU, or half of one, caused no miss even before these changes: it stalls or rejects,
and the SDK knew both. The misses of [separate-machines.md](separate-machines.md) appeared only with *one shard* starved, here
for 300 of every 450 ms during 5 s at 40,000/s. The other shard keeps acknowledging, so the link never stalls, and half of
the intents need a hedge from a budget of a tenth.

| rule, one run each | missed |
| --- | --- |
| none | 4,458 |
| avoid an executor whose consecutive acknowledgements are all late | 2,761 |
| **avoid it while more than one in ten is late** | 468, all in the first 2 s |

One stall must not count, because leaving Tokyo costs 40 ms per intent for 2 s. So the rule waits until an intent that was
sent 250 ms after the first late acknowledgement is late too, and the first stall's misses remain.

## After an outage

During a partition the SDK kept writing every intent to an unresponsive executor, so at the heal 80,000 expired intents were
ahead of the new ones. After a cold start it scanned and sorted all waiting calls at each connect and change of health. Now
an outage's intents mostly stay in the client, and those past their window go to a queue that each sweep visits in part.
With us-east partitioned for 4 s and then a power loss of all, at 40,000/s (one run each; the changes were not measured
apart):

| | generator lag p99 / p99.9, ms | missed with a quorum |
| --- | --- | --- |
| before | 46 / 499 | 4,392 |
| after, while the host withheld about 1.5 CPUs | 2.1 / 36 | 1,274 |

About 780 of the rest are `overloaded` rejections in the second after the heal. The backlog's rate is a tenth of its size
per second and not a constant, because a constant per client is no limit with 900 clients. An intent that was never sent
and reaches its timeout is `Rejected`, where it used to be in doubt.

## A drained budget at a paused executor

Twenty random topologies with one slow or failed executor each, in the simulator at a scale of 0.25, missed nothing but in
one case: 13 of 19,880 triggers, from bots that fire 8 per second. The failure had made the answers slower, their useless
hedges had drained the budget, and the next call to the paused executor got no hedge. The budget follows the calls of the last
0.6 s, so a short gap in a slow bot's traffic shrinks it below its debt. The last copy of a call whose executor has failed or
is silent is now outside the limit. Exempting only failed executors did not help: the last useful hedge is due after about
90 ms, and a failure is declared after 100.
