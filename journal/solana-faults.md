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

The only complete 10-minute run misses the target of no refusal: 11 intents got `stale_pin`. The machine was overloaded
sixfold, and executors reported each other as unreachable, so CPU starvation is the likely cause. That is not proved, and a
run on a quiet machine is still needed. A pin lasts four blocks, which is only 800 ms with these slots. In two other attempts
the validator died while the disk was full.

The median time to a signature in ms, of 20 intents each, in two runs:

| delay of each node | no table | first use | cached |
| --- | --- | --- | --- |
| 0 ms | 84.0, 83.8 | 89.6, 89.9 | 84.3, 83.8 |
| 20 ms | 83.1, 83.9 | 128.3, 130.5 | 83.8, 84.8 |

The ingress reads the table before it forwards the request, and its peers read it afterwards.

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
