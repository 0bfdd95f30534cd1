# Caps under load

**Problem.** With caps, 100,000 offered intents/s landed 20,000, with the workers asleep for half of the time. The batch path alone raised that only to 32,000 of 130,000.
Caps also cost 8 to 13 us and 400 bytes between regions per intent.

## The collapse

The simulator does not show it: the old code lands 94% as much with caps as without. It models neither locks nor the audit's CPU time. A profile on the shared machine was useless, because
that was starved. The causes below come from reading the code, and from the threads' states.

| Cause | Fix |
| --- | --- |
| An executor that had deferred a build lacked the charge, so each such landing was provisional and needed a state transfer. | It takes the charge from the claim. |
| It also kept a gap in its spent set for each, until three peers' reports closed it. | It spends the only known claim. |
| The health check built the union of the spent and the reserved units every 20 ms, under the lock. | It reads a published copy, whose count walks only the reservations. |
| The sums, the checkpoint and the status took the lock on threads that wait for a CPU half of the time. | Their steps run on the router's thread. |
| A shard held the lock for a whole pass. | It holds it for one batch. |
| A peer issued a rival claim 4 ms after its own build. That dissolves a batch at all five executors. | The ingress builds its own requests first, and gets 40 ms more. |
| An ingress that asked for a fifth of the rest within 0.5 s went through the central executor, even with an empty cap. | Under half of the cap it claims from its own share. |

One benchmark ran on 32 vCPUs without AVX-512, of which the host withheld 6 to 9 throughout. Each figure is one run of 7 s.

| Landed per second | b63d9504, before the third and fourth fix | 10353f53 | The same without caps |
| --- | --- | --- | --- |
| 100,000 offered | 24,000 and 2,000 | 37,000 | 68,000 |
| 200,000 offered | did not end in 55 s | 77,000 with less withheld; another run did not end | did not end |

No intent was refused as `period_limit_exceeded`. **On a starved host, caps still cost almost half of the landings.**

On a quiet host, single runs of 6 s on 1c4a6344 offered 150,000/s. With caps 131,000 landed, and without them 0 to 11% missed in five runs. A shard of us-east took 10 us
per intent instead of 6.5, of an executor's 35. That is 10%, but over twice the 1.5 us that the cascade's budget has for caps. Another quiet run with caps missed none of
100,000/s, and its sums took 0.31 us per intent.

## The cost per intent

| Step | Result |
| --- | --- |
| One allocation and one reservation per batch, and settlements that merge as they arrive | `quorate-replay --has-caps` with batches of 17: 11% above the run without caps, which is 1.8 to 2.5 us on a loaded machine |
| One claim number per batch, and ranges as runs | A member's claim takes 31 bytes with two caps, and its vote none. Under overload the simulator has 177 more bytes between regions per intent than without caps, against 371. |

The replay shows no gain from the second step: it has 12%, now with batches of 11. Its profile is flat, with no function of the caps above 0.7% of the total. It does not reach the
sums, whose reads are therefore not in these figures.

## What did not help

In the simulator, at 200,000 offered and a capacity of 100,000 without caps, and in bursts at 60,000/s:

| The ingress's builds are earlier by | Landed per second | Claims per intent | p99 of the bursts in New York |
| --- | --- | --- | --- |
| 0 | 96,000 | 1.08 | 142 ms |
| 30 ms | 95,000 | 1.07 | 125 ms |
| 75 ms (chosen) | 89,000 | 1.01 | 116 ms |
| 75 ms, in the heap of the other builds | 82,000 | 1.00 | |

We chose 75 ms although it lands less there: the simulator's batches are small, so it underrates a dissolved one. That choice was not compared on real processes. In one heap, the ingress's new builds hid the backlog,
so the executors stopped deferring. Waiting 80 ms for a silent ingress under a backlog changed nothing with random stalls (1.04 against 1.05 claims), and was removed.

Counting without claims would cost nothing: an executor that votes for at most three fifths of the rest cannot exceed a cap. We found no safe way to combine that with claims near the end of the
cap, when executors lag or lose disks, short of a second protocol.

## Holes

With `surge.toml`'s mix, the functions of the caps took about 2.3 of a worker's 22 us per landing on a busy machine, and tree searches 0.85 of those. Each superseded claim of a redundant bot leaves a hole
in the spent sets for two seconds, and a report searched a tree a dozen times for each. Reports and refreshes now compare sorted ranges in one pass. The gain was not measured alone.

A tester (a model) had seen refusals wait 10 s after a power loss near a spent cap. The longest wait was 4.7 s in 18 simulated runs with one or two such losses, and under 3.5 s after six on `dev`.

## Caps, the mix and redundant bots

The busiest executor took 39 to 40 us per intent with caps and the mix of `surge.toml`, against 29 without both. We guessed that the mix explained much of that. It explains almost none.
These are alternating runs of 15af346f at 60,000/s for 5 s, at high priority on a busy machine with AVX-512. Each figure is the busiest executor's CPU time in us per intent.

| Load | Without caps | With caps | Medians |
| --- | --- | --- | --- |
| Liquidations | 28.6, 28.3, and a run that missed 177,612 | 30.1, 30.4, 30.0 | +6% |
| The mix | 28.4, 28.5, 29.7 | 31.3, 31.1, 31.8 | +10% |
| The mix, with 3% redundant triggers | 28.6, 30.7, 29.2 | 32.7, 31.3, 35.1 | +12% |

The other runs had no miss; that one's cause was not traced. With caps an intent had 0.03 to 0.2 fewer signers and 115 to 190 more bytes between regions. The
[holes](#holes) grow with the rate, so this rate understates the cascade's cost. Only the liquidations are clearly under the target of 10%.

## The lock and the range sets

Timers in a temporary build put the caps at 21 of the five executors' 125 us of worker time per intent, with the mix of `surge.toml` at 120,000/s on a busy Zen 5 without the batch signer. Without its redundant bots they took 7. The holes
make a set 2,000 ranges long at the median, and up to 9,500. A third of the time was waiting for the accounts' lock, although that is free for most of the time: a waiter yielded its CPU, and got it back late.

Three changes ran in this order, for three rounds of 5 s on 32 vCPUs without AVX-512. Each row includes those above it. The figures are us per intent in the five executors, for claims, settlements and the peers' pages
with their waits. The vCPUs that the host withheld are in parentheses.

| Change | 110,000/s | Of that, waits | Missed, % | 160,000/s | Missed, % |
| --- | --- | --- | --- | --- | --- |
| None | 17.2 (1.3), 21.4 (5.0), 21.0 (4.6) | 7.8, 13.0, 12.2 | 5.4, 7.5, 7.0 | 12.6 (0), 20.3 (4.9), 15.1 (1.5) | 15, 36, 24 |
| A waiter spins for 100 us | 11.4 (0.3), 19.2 (8.0), 15.1 (4.6) | 2.6, 8.8, 4.7 | 0, 23.9, 4.8 | 10.1 (0), 12.9 (3.9), 11.7 (1.7) | 15, 32, 26 |
| A peer's claim enters one set instead of two | 10.8 (0.1), 18.6 (7.5), 13.3 (4.0) | 2.4, 8.4, 3.8 | 0, 20.1, 0 | 11.1 (1.7), 11.5 (3.2), 10.6 (0.9) | 25, 30, 20 |
| Sorted chunks of 64 ranges instead of a B-tree | **8.3 (0), 11.2 (4.8), 10.2 (2.1)** | 1.4, 2.9, 1.9 | 0, 0, 0 | **10.8 (4.9), 10.1 (3.2), 9.4 (1.0)** | 31, 29, 22 |

The waits include the few outside those three parts. Together the changes save a third to a half of the caps' time, which is 3 to 6% of the workers'. The withheld vCPUs change the misses by more, so **no gain in capacity is shown.**

**Wrong guess:** that the tree's searches, 2.5 us in a profile, were the main cost. A profile does not show a sleeping waiter. On the busy machine the chunks alone gained only in the pages (2.6 to 2.0 us).

## What remains

- A claim follows the ingress's signature, so its queue is in series with the link. In the simulator's bursts Tokyo's p99 is 179 ms instead of 138. A claim needs only the
  compiled message, a sixth of a build. It would have to name the request instead of the version.
- A batch has one claim, so a rival, a lost claim or a contended cap dissolves it. The last two seconds of a cap at full rate run without batches.
- The sums read every outcome back from the store.
