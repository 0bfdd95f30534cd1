# The collision policy and the order of submitters

## Problem

Two requests for one intent can split the first round two against two. If the fifth executor has just failed, both
sides stay viable, and the intent misses its window. Exclusions prevent that, at a cost in latency when nothing
collides. The goal: no miss with any one fault, none for an uncontested intent with two, latency near the floor, and
about one copy per intent at the ledger.

## Method

`quorate-simulator study` runs the real protocol code with the default settings and syncs of 0.3 to 1.2 ms. It models no
load. Each run fires 300 intents in 3 s. Each faulty executor gets one of 17 fault kinds for 30 to 1,200 ms, so most
intents see no fault in force. A miss is no landing within 300 ms. Intents whose bot is cut off by a partition are left
out. Latency is the time above the floor of the executors that had no fault at the trigger.

| Traffic | Meaning |
| --- | --- |
| Uncontested | One request per intent |
| Redundant | Every intent is fired twice within 5 ms, in two regions, with different pins |
| First redundant | The same for only three intents per run, from 80 ms before to 120 ms after the fault's start |
| Repinned | Every intent is fired again within 100 ms with another pin |

## Result

`global`, 3,000 runs per cell, commit `6e752ef`: about 710,000 intents per cell, and 8,849 for "first redundant".

| Misses | `adaptive` | `preferred_pair` | `suspected_only` |
| --- | --- | --- | --- |
| Any traffic, no fault | 0 | 0 | 0 |
| Uncontested, one fault | 0 (also in 7.1 million) | 0 | 0 |
| Redundant, one fault | 0 | 0 | 3,596 |
| First redundant, one fault | **56** | 0 | 350 |
| Repinned, one fault | **6** | **3** | 1,494 |
| Uncontested, two faults | **1** | **6** | 0 |
| Redundant, two faults | 13,066 | 13,128 | not measured |

| p50 / p99 above the floor in ms, copies | `adaptive` | `preferred_pair` | `suspected_only` |
| --- | --- | --- | --- |
| Uncontested, no fault | 1.2 / 2.1, 1.09 | 1.5 / 3.0, 1.01 | 1.2 / 2.1, 1.09 |
| Uncontested, one fault | 1.3 / 41.9, 1.13 | 1.6 / 58.0, 1.07 | 1.3 / 42.1, 1.13 |
| Redundant, no fault | 2.1 / 63.2, 1.33 | 2.1 / 63.2, 1.33 | 1.4 / 123.6, 1.33 |
| Redundant, one fault | 2.2 / 73.8, 1.33 | 2.2 / 73.8, 1.33 | 1.4 / 124.0, 1.37 |

`adaptive` stays the default. It has the uncontested latency of `suspected_only`, and once bots collide the misses of
`preferred_pair`. Choose `preferred_pair` if collisions are rare and none may miss.

The bold figures miss the goal:

- **A first collision during an undetected fault** (0.6% of those close to the fault's start). In the two traces that I
  read, the client's hedge reached the remote executor first. That then took itself for the ingress, and voted without
  waiting for the pair. The complete fix is to require the pair in every certificate, which is `preferred_pair`.
- **A re-pin during a partial link partition.** The two members of the pair cannot reach each other and exclude each
  other, and the third round ends after the deadline.
- **Two faults, one of them a capped uplink.** In the traces that I read (with `preferred_pair`), the ingress had
  acknowledged but could not forward in time, and the client hedged only when the answer was overdue.

On `atlantic` (1,000 runs, `adaptive`) only first collisions miss with one fault, 17 of 2,945, and no uncontested intent
with two. On `global-single-ledger`, a delay or a bandwidth cap on one executor costs 321 of 237,990 uncontested intents.
I did not trace those. The simulated client hedges on a fixed timeout and, unlike the SDK, not when its executor reports
no quorum.

## The first collisions, traced

The table above has a client that hedges to *all* executors at once. The SDKs hedge to the nearest, so under one fault
they never send a New York bot's request to Tokyo. The study's client now does the same (`--hedging nearest`).

| Misses with `adaptive`, 3,000 runs | Hedging to all | To the nearest | To the nearest, with the fix below | At `cce762e`: to all | At `cce762e`: to the nearest |
| --- | --- | --- | --- | --- | --- |
| First redundant, one fault | 56 | 5 | 0 | 54 | **1** |
| Repinned, one fault | 6 | 3 | 3 | 12 | **11** |
| Uncontested, one fault | 0 | 0 | 0 | | 0 |
| Uncontested, two faults | 1 | 349 | 176 | 12 | **211** |

The third column's client also follows an unacknowledged hedge with a second, which is the gain under two faults; its
builds had a variant of the rule for re-pins that is described below. `cce762e` has the fix, that client, and the margins
before the deadline. In the three new misses that I traced, the certificate formed 1 to 7 ms before the deadline and no
copy was sent, so those are the price of the margins.

- **Most first collisions missed because of the simulated client,** not the policy. A client that does send to every
  executor still has those misses.
- **The other five were a slow disk in the pair.** The remote executor suspected it, therefore lifted its restriction,
  and voted without an exclusion. It now excludes a member of the pair that is its only suspect. Uncontested intents keep
  their latency: p50 / p99 / p99.9 under one fault are 1.3 / 41.9 / 173.5 ms above the floor before and after.
- **Two faults cost the nearest-first client more,** mostly with a capped, delayed or partly cut link. The model reacts
  only to timeouts, while the SDKs also leave an executor that closes its stream or reports no quorum, so this
  overstates their misses by an unknown amount.
- **Re-pins under a partial link partition still miss.** When the members of the pair exclude each other, the others
  follow whichever vote came first. I had them all exclude the member that hears the fewest peers. With only link
  partitions (480,220 intents) the misses went from 17 to 13, but the uncontested p99 under one fault rose from 41.9 to
  44.0 ms. Used only after round 0 it cost nothing and gave 15. That is within the noise, so it is not in the code.
- Rejected on paper: having the pair exclude the remote executor when the ingress is in its region. It would protect a
  client that hedges to all, but the loss of Frankfurt would cost New York a second round until it is detected.

## Changes, and what each gained

| Change | Before | After |
| --- | --- | --- |
| Submitters treated arrivals within 5 ms as a tie. At a true difference of 5 ms each could yield to the other. The two tolerances now differ. | `atlantic` p99 19.3 ms above the floor, 1.15 copies | 2.1 ms, 1.00 |
| A backup sent "just in case" before the deadline even behind a quorum of earlier submitters | `global-single-ledger` 2.00 copies | 1.00 |
| `adaptive` restricts the remote executor in round 0: it waits for the pair, and an ingress region outside the pair excludes it | 108 of 2,945 first collisions missed | 16, with the same uncontested latency |
| That restriction is lifted for 2 s after a mismatch | With a wrong price in `us-east`, 249 ms from `eu-central` | Under 135 ms |
| A peer whose round trip exceeds the configured one by the suspicion timeout is suspected | 1 miss in 141,851 redundant intents with one fault | 0, which is too few to prove a gain |

The first three were measured in one step, each on a case that the other two should not affect.

## Wrong guesses

- I thought that restricting the remote executor was free. The study agreed, because it drew the two faults
  independently and so almost never gave one region one wrong price. A testbed run of that fault made me look. The study
  now repeats the first fault's kind in 40% of the runs.
- I expected suspicion by round trip to cut the p99.9 of 173 ms under one fault. It did not move. That figure equals
  the client's timeout for an answer from Tokyo, which no executor's policy can shorten.
- Rejected on paper: making the ingress region outside the pair always require the pair. It would protect every first
  collision, but an undetected crash in the pair would cost that region's uncontested intents a second round.

## One policy

The three policies and the 60 s switch between them are in commit `fdfd5ff`. Four split votes made every intent use full
votes for a minute, and the pair excluded a slow ingress. `cascade.toml` sent 3,616 bytes per intent between regions.

The replacement rests on one observation. If all first votes exclude the same executor, the quorums are the triples of
the other four, and any two of those share two members. One more silent executor then leaves one version viable, and no
vote has to wait for another. The figures are from `study` on `global`, with 150 to 400 runs per cell.

| Step | Redundant, one fault, hedging to all | p99 above the floor, ms | Uncontested, two faults |
| --- | --- | --- | --- |
| `preferred_pair` of `fdfd5ff` (3,000 runs, above) | 0 | 73.8 | 6 of 710,000 |
| The first mode of `adaptive`, never switching | 17 of 35,607 | 121.0 | 1 of 35,497 |
| No timeout once no awaited vote can help | 17 | 121.1 | 0 |
| Every ingress region excludes the remote executor, which no longer waits | 0 | 110.8 | 0 |
| Rounds wait for the path of the awaited vote | not measured | | 15 of 95,206 |
| No exclusion of a peer that has voted, nor in a later round without a rival; ties do not wait | 3 of 94,845 | 76.2 | 0 |
| A slow ingress does not lift the remote executor's exclusion | 0 | 69.2 | 0 |
| The standby vote (below) | 0 of 47,459 | 79.7 | 0 of 47,410 |

With only a quorum left, a contested round no longer waits for the preferred set. That cut the misses of redundant bots
under two faults from 843 to 254 of 46,877; `fdfd5ff` missed 1.8%.

**The cost.** A re-pin 35 to 115 ms after a request that entered in Tokyo can still tie while New York has an undetected
fault: 24 of 95,140 intents that were all re-pinned within 100 ms, against 3 of 710,000 with `preferred_pair`. Only a rule
that puts both New York executors in every certificate closes that. It costs 0.9 ms at p99, a second round whenever one of
them fails, and every build on those two under a backlog. Real re-pins follow a timeout and are rarely that early.

**The remote executor's vote** is in no first certificate, yet it was half of that executor's uplink traffic. The misses
below are from `load` at a fifth of the rate.

| Its vote | Cap of 8 Mbit/s on Tokyo | Frankfurt killed | p99 then, ms |
| --- | --- | --- | --- |
| Round 0, to all | 115 | 0 | 276 |
| Held until it is needed | 6 | 118 | 262 |
| Round 0, to the ingress | 2 | 4 | 279 |
| Round 1 at once, to the ingress | 13 | 6 | 208 |
| The same, but to all unless the ingress's region has voted (chosen) | 7 | 0 | 208 |

Wrong guesses:

- Later rounds without the preferred set looked simpler and were faster (p99 63.6 ms). With a slow disk, each region saw
  only its own version as viable and kept starting rounds: 20 misses of 47,459.
- Sending the excluded vote at repair priority changed nothing (1,730 misses against 1,762). The queue forms in the
  network before congestion control can see it.
- I kept exclusions in every round for uniformity. Under two gray faults the executors excluded each other round after
  round, with three matching votes in hand.
