# Admission by priority, and the first moments of a flood

## Problem

In a cascade, 86 to 100% of the misses were rejections ([where-the-time-goes.md](where-the-time-goes.md)), so we first suspected that admission rejects too early.
In the simulator it did not. Blocks of 26,000 and 34,000 triggers from idle, at a capacity of about 100,000/s, had no rejection, and a steady overload landed
89,000 to 93,000/s. The rejections of the real runs were those of executors at their limit.

It rejected too late instead. An overload began once the *oldest* build had waited 194 ms. At 2.2 times the capacity, a *new* request then has over 400 ms of
work ahead of it. So the first second admitted 37,000 intents that were then refused, and a token with a fortieth of the traffic missed 159 of its 540.

## Options for the start of a flood

All figures are simulated, and count the admitted intents that missed in the flood's first second. The first table is at a scale of 0.1, before the batch path, with
220,000/s and one run each. Its prediction is Little's law over the shard's own requests until their build, and at most a multiple of their measured wait.

| Rule | Missed | Of the light token | Landed |
| --- | --- | --- | --- |
| None | 3,711 | 159 | 8,217 |
| Reject a request whose predicted wait exceeds its budget; at most 3 times the measured wait | 1,215 | 38 | 9,921 |
| That also begins the overload | 394 | 13 | 10,568 |
| At most 5 times | 103 | 1 | 10,611 |
| At most 4 times, from 80% of the budget | 4 | 1 | 10,195 |

With caps an ingress builds its own requests first, so those show no queue. The rule that was kept divides the length of the whole build queue by the rate at
which builds left it during 40 ms of backlog. Three seeds each, at a scale of 0.25, with 300,000/s:

| An overload begins at | Missed | Landed |
| --- | --- | --- |
| No prediction | 12,522 to 13,777 | 14,281 to 14,937 |
| 87% of the budget | 1,737 to 2,402 | 18,639 to 19,968 |
| **77%, which is 150 ms** | 1,666 to 2,042 | 19,240 to 20,007 |
| 65% | 1,117 to 1,997 | 19,850 to 20,389 |

No threshold rejected any of a block of 34,000 in 150 ms, whose p99 is 279 ms. We kept 150 ms, the threshold that the measured wait already had, because a rejection is a certain miss.

- **It is not the extrapolation that failed in [overload.md](overload.md).** That multiplied a measured wait, which keeps growing after a burst has ended. A queue's length does not.
- **A block needs its whole window.** With a prediction after 40 ms, a model lost 8% of a block whose last request would have waited 250 ms. The backlog must now have
  lasted 60 ms, and the tables are from before that. We tried 100 ms, because the peers' reports of congestion took as long in the traces. That also delays the prediction
  in the heartbeats: the 2,042 of the table became 5,474, with other changes in between. A longer block can lose its end if its wait exceeds 150 ms.
- **A stall is no throughput.** An interval of over 5 ms between two passes counts as 5 ms. Otherwise one stall of the host would begin an overload.
- **Heartbeats carry the prediction,** because a distant executor defers its builds and has no queue. We expected that to remove the remaining loss. Alone it changed 1,751 to 2,562
  without caps, and 4,526 to 2,762 with them (one run each), so only the case with caps gained.
- **The loss does not reach zero.** The requests that are still on their way between regions are in no queue yet. A light token shares that loss for about 0.2 s. Building its
  intents first would end it, but a batch has members of several tokens.

## Priorities

Each priority has an admission of its own, which measures only its own requests. Two rules connect them:

- The heartbeats' backlogs are those of the lowest priority. They do not apply to a priority while over a fifth of the recent or waiting builds are below it.
  With a half-life of 25 ms, those counts would have forgotten the flood while it was being rejected, and its stale reports would have applied to `high`. It is 100 ms.
- While a priority has a standing queue, all lower ones are rejected. They would never be built, and a refusal uses up the id.

A priority above the token's `max_priority` gets a 403. Lowering it silently would hide the mistake until the first cascade.

With one trigger in twenty `high`, floods of 220,000/s and of 300,000/s with caps missed none of them. After their first second they landed 98,000 and 91,000/s.
