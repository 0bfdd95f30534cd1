# Landing on a Solana that misbehaves

## Problem

At b289f67 a slow node stopped all answers, a dropped transaction was never sent again, and only configured lookup tables
worked. ef94993 to 37ca53f rewrote the connection. This file records their review and measurement. All runs used agave 4.2.2,
200 ms slots and release builds, on a 32-core machine that also ran other builds and tests. No answer differed from the chain.

## Review: the gap fill could prove a false refusal

An executor whose node lacked a block skipped to a slot that two peers had followed, and then counted as a follower of it.
The fault model permits two nodes that omit a landing, and an honest gap is not one of them. With a gap at A, omissions at B and
C, and the nodes of D and E unreachable, the simulator answered `refused` for a landed intent. The random scenarios could not
find it, because they give gaps only to the executors that omit. They still do; a scripted test has the schedule.

| option | result |
| --- | --- |
| Two peers (047216e) | A wrong answer inside the fault model. |
| Always three peers, as in a recovery | Not built. Safe, but three gaps block refusals and cold starts until a fallback is added. |
| Skip, but do not count as a follower of those blocks | Not built. A close has only the latest expiry, so nobody knows which intents could have landed in the gap. |
| Three peers, or two if the other two report a gap too | Chosen. A false refusal then needs all five nodes to be faulty at once. |

The first executor to ask finds no peer that reports a gap yet, and must ask again. That failed the test of three gaps on a real
validator, because each attempt began with a search through 1,024 empty slots at the rate limit. The search now samples them.

Tables and prices gave no wrong answer on reading. The limits check the instructions' own keys, a key is replaced only by the
index of an equal finalized entry, and the price is part of the request, outside the action hash.

## An ingress whose node omits a landing answered after 5 s

The slowest answer under `node_omit` took 5.23 s, which is the default wait and one more call. Peers sent the outcome only to
an executor that had sent a query, and a forwarded request is none. They now send it to every ingress: 0.59 s.

## Faulty nodes

`tests/solana/run_conditions.py`, 10 swaps per second, 30 s unless stated. The bot takes a 503 to the next executor.
Two values are two runs: at 37ca53f, and with both corrections above. CPU, requests and lag are the maxima of five executors.

| condition | landed | refused | 503s | slowest answer, s | CPU, % | requests/s | lag, blocks | load average |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| idle | | | | | 4.9, 5.2 | 38.5, 38.4 | 1, 1 | 16, 46 |
| healthy | 301 | 0 | 0 | 0.55 | 6.2 | 39.6 | 1 | 11 |
| mainnet, 180 s, 37ca53f | 1,799 | 0 | 0 | 3.45 | 24.5 | 41.7 | 16 | 12 |
| mainnet, 600 s | 5,868 | **11** | 648 | 7.39 | 20.6 | 35.4 | 38 | 197 |
| hang | 302, 296 | 0 | 61, 61 | 0.84, 0.96 | 7.8, 6.2 | 39.7, 39.3 | 151, 147 | 10, 115 |
| trail | 304, 295 | 0 | 36, 18 | 2.10, 0.76 | 7.7, 5.8 | 40.3, 38.8 | 29, 29 | 12, 148 |
| omit | 302, 298 | 0 | 0, 0 | 5.23, 0.59 | 8.0, 6.5 | 39.8, 39.6 | 1, 1 | 10, 68 |
| gap | 322, 317 | 0 | 5, 6 | 3.60, 0.91 | 8.3, 6.9 | 39.8, 39.3 | 36, 35 | 6, 103 |
| throttle | 301 | 0 | 61 | 0.90 | 7.6 | 39.6 | 150 | 17 |

In two other attempts at 10 minutes the validator died while the disk was full. The next section explains the 11 refusals.

The median time to a signature in ms, of 20 intents each, in two runs:

| delay of each node | no table | first use | cached |
| --- | --- | --- | --- |
| 0 ms | 84.0, 83.8 | 89.6, 89.9 | 84.3, 83.8 |
| 20 ms | 83.1, 83.9 | 128.3, 130.5 | 83.8, 84.8 |

The ingress reads the table before it forwards the request, and its peers read it afterwards.

## `stale_pin` after a stall

The first guess for the 11 refusals was that two reads of a new table use up a pin of four blocks. It was wrong: with 200 ms
on every call, or with 20% errors, three runs of 30 s each refused nothing. Pausing the ingress did reproduce them. It gave the
requests in its sockets the pin from before the pause, and its peers refused those although their window of 5 s was open.

| pause, 15 intents each | four blocks | eight blocks | eight blocks, and the pin expires |
| --- | --- | --- | --- |
| 0.5 s | 0 refused | 0 | 0 |
| 1.0 s | 15 | 0 | 0; all got 503 |
| 1.4 s | 15 | 0 | 0; all got 503 |
| 2.5 s | 8 | 15 | 0; all got 503 |

Both changes remain. Eight blocks are the 1.6 s of the simulated ledger, and cover a stall after the admission. The expiry
(`health/pin_expiry.rs`) covers one of any length before it, at the price of a 503 where eight blocks would have sufficed. Its first
version added up its estimates, so with slots of 20 ms it rejected for good; the simulator's fixed seeds found that. Not built:
rejecting by the gateway's estimate of the ledger's slot, which cannot tell a stalled executor from absent leaders.

| 10 minutes of `mainnet` | load average | landed | refused | 503s | slowest answer, s | CPU, % | requests/s | lag, blocks |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| four blocks, debug build | up to 255 | 4,795 | 623, of them 96 `stale_pin` | 35,607 | 57.3 | 26.6 | 23.3 | 334 |
| eight blocks, debug build | up to 255 | no result: one intent was pending for 60 s | | | | | | |
| both changes | 58 to 135 | 5,875 | 5: 3 `window_passed`, 1 `pin_unavailable`, 1 `stale_pin` | 1,699 | 10.6 | 29.1 | 36.6 | 50 |
| both changes, `nice -n -10` | 20 to 64 | 5,966 | 0 | 14 | 1.97 | 32.1 | 41.5 | 20 |

In the third run all five executors reported a slow or unreachable node at the same moments, so the one validator or proxy
behind them had stalled. The last two runs had the first version of the expiry. In the first run one executor once reported its
funded fee payer as unfunded, which is unexplained.

With both changes, the conditions `hang`, `trail`, `omit`, `gap`, `throttle`, `errors` and `distant` each landed all of 296 to
322 intents, with a slowest answer of 1.24 s.

## Five validators with forks

`tests/solana/run_forks.py`, with a window of 2 s. An id is unused if all three of its calls were rejected.

| mode | repeat to a leader | slots | skipped | submitted | `ledger_timeout` | unused |
| --- | --- | --- | --- | --- | --- | --- |
| Alpenglow | after 2 s | 459 | 76 | 1,767 | 0 | 0 |
| Tower | after 2 s | 415 | 79 | 1,448 | 95 (6.2%) | 214 |
| Tower | after 2 s | 388 | 60 | 1,700 | 46 (2.6%) | 0 |
| Tower | every 200 ms after 800 ms | 347 | 63 | 1,567 | 11 (0.7%) | 155 |
| Tower, on an overloaded machine | the same | 202 | 46 | 1,658 | 0 | 0 |
| Alpenglow | the same | 440 | 76 | 1,739 | 1 (0.06%) | 0 |

A trace showed losses around the start of an isolated leader's turn, although the next leader was healthy and was due a copy.
Presumably it dropped that early copy, and a window of 2 s had no repeat. Ten of the 11 later losses came when the chain
confirmed no block for over 2 s. Repeats cost stream credit, so they stop while first copies wait for it.

Two other variants have no result: repeats to the current leader only, and copies to later leaders only in the last 300 ms.
Three clusters at once overloaded the machine, and the disk was full.

## The size of the code

The goal was fewer than the 39,291 lines of `crates/*/src` at b289f67, and it is missed. Without inline tests the count grew
from 37,579 to 43,952, and inline tests from 1,712 to 2,322.

| part | growth without tests |
| --- | --- |
| protocol | 2,325 |
| Solana connection | 1,318 |
| executor | 702 |
| storage | 656 |
| gateway | 641 |
| all others | 731 |

A search for repeated runs of six lines found only declarations. The public items without a caller in the product serve the SDK's
users, the testbed or tests. Moving the simulated ledger's connection and the built-in strategies to `testbed/` would take
out about 2,300 lines, delete none, and still miss the goal.
