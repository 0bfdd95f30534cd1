# Routing by one score

## Problem

The router of fdfd5ff judged an executor by its acknowledgements. An ingress with a capped uplink still acknowledges at
once, so `gray-failures.toml` missed 60,744 triggers, nearly all of Tokyo's. Killing that executor missed none. The router
had three budgets, two lateness detectors and a periodic sweep, and Rust did not run the shared scenarios.

## Choice

`docs/bots/sdks.md` has the rules. The Rust router has 21 named constants instead of 36, and is not shorter: about 1,250 lines
instead of 1,070, now with the clock offset, settling and provisional results.

- **The executor reports its time to a quorum.** A bot with one intent per second cannot measure it. The report rides on
  replies and pins; only a rise by half is sent to all streams, because each such send costs one write per bot.
- **Half the round trip counts**, because the intent lands without the way back. With the whole, Tokyo's bots would stay
  until their executor took 191 ms, past the promise of 150 ms.
- **A late answer alone is not charged to an executor.** In a general burst a bot has samples only of its own region, and
  would move to a farther one that is just as late. The proof is a hedge that started later, did the whole work, and won.
- **The hedge time comes from the deadline.** From Tokyo an answer takes about 160 ms and the detour 117 ms, which leaves
  23 ms to decide. Such a hedge is cheap if it is useless, because the intent has landed by then.

## Results

The simulator's load mode with `--scale 0.25 --cost-factor 0.5`, one run each. The executors' admission and links changed in
the same period, and the router's own share was not separated. Calls per intent include the workload's own retries.

| workload | missed | calls per intent |
| --- | --- | --- |
| `gray-failures.toml` | 0 of 420,693 | 1.04 |
| the same with 1,200 bots and another seed | 0 | 1.05 |
| the same on `atlantic`, another seed | 0 | 1.03 |
| the same on `global-single-ledger` | **199** | 1.04 |
| `bad-links.toml` | 0 | 1.23, of which the workload's are 0.23 |
| `cascade.toml` with 1,200 bots | 0 | 1.05 |
| `bursts.toml` | 0 | 1.00 |
| `cascade.toml` with 1,200 bots, at three times the CPU cost | 62,010 rejected and 178 others, of 179,214 | 1.38 |

## What failed on the way

| first version | how it failed | change and its effect |
| --- | --- | --- |
| The expected answer time was the present moving average. | A growing queue raised it, and so cancelled the hedges: 97 misses at the start of Tokyo's cap, at scale 0.3. | It is fixed at the send: 2 misses. |
| Any hedge that brought the answer was refunded. | In a collapsed cluster, refusals were refunded too, and 22% of the intents were hedged. | Only a landing is refunded. |
| The budget's size was the number of live calls. | A denied retry ends its call, which shrinks the budget. With Tokyo's feed 900 ms late, 2,050 intents were rejected. | It follows the call rate, and retries have a reserve: 0, together with changes to the executors. |
| A reply of any kind ended a stall. | Answers to earlier intents hid that new ones were not acknowledged. | Only acknowledgements and immediate replies count. |
| A hedge whenever another executor had a better score. | Every intent that had been diverted was hedged back when Tokyo recovered. | The score must also have risen since the send. |

Two wrong guesses about the misses at the start of a cap: doubling the budget changed 34 to 24, and hedging after a quarter
of the slack instead of half made no consistent difference.

## Open

- On `global-single-ledger`, Tokyo's normal answer takes 232 ms, and its last useful hedge is at 183 ms. Only the executor's
  report can then trigger a hedge, and it rises about 230 ms after the cap starts.
- On separate machines, a spike of us-east's reported delay after a partition moved its bots to Tokyo for 0.8 s. Those TCP
  connections had carried no load and were in slow start, so 14,900 intents arrived late. The score has no term for that.
- When Tokyo's links gain 190 ms, 2 intents that were fired 1 ms before that moment miss, although they are hedged in time.
  Their request has probably reached the peers without Tokyo's vote. The cause in the executors was not found.
- With 1,200 slow bots, an overload adds a third to the calls, not a tenth. Each bot has a bucket of its own to drain, and
  retries that land are refunded.
