# One judgement of health

## Problem

At fdfd5ff an executor counted as healthy if its heartbeats arrived. `status` said "serving" with the ledger killed, with
all feeds 2 s late, with the peers stopped, and with limits under which every intent was refused. The command, the page
and the alerts each derived a verdict of their own from a few flags, and disagreed.

## Options

| option | result |
| --- | --- |
| A canary intent every second. | Rejected on paper. It pays fees on a real ledger, needs 13 s of finality there, and names no cause. |
| The command combines all executors' statuses. | Rejected. The page, `/readyz` and the metrics have only one executor to ask. |
| Each executor reports its conditions in heartbeats, and every executor judges all reports. | Chosen. It adds 6 bytes to a heartbeat: about 10 kB/s between regions on the `global` topology, or 0.24 bytes per intent at 40,000/s (computed). |

The judgement searches all subsets of the voters (at most 128) for the largest whose members have one configuration hash
and no recent mismatch. Counting healthy executors is not enough: two groups of two can each be healthy and form no quorum.

## Pitfalls

- Pings say nothing about submissions. With every submission dropped, an idle cluster has no evidence at all, and a
  verdict from failed intents alone either expires into a false "serving" or, behind a load balancer, never clears. The
  ledger connection now sends a full-size probe along the submissions' path.
- With `/readyz` equal to the verdict, a rolling restart would never finish during an emergency stop,
  and one bot with a non-deterministic strategy would take all five executors out of a load balancer. It ignores what an
  operator or a single bot can cause.
- The most remote executor did not notice that it was outvoted, because the outcome overtook the full votes with which it
  compared its own. It now compares the landed signature with its own build of the same request.
- A pin's age was measured against the feed, so a late feed looked fresh. It is now also measured against the slot in the
  ledger's pongs. A refusal would consume the id, so the ingress gives a 503 first.
- `status` directly after `resume` saw the peers' old heartbeats. It asks again after 250 ms if the executors' own stop
  flags contradict the judgement.

## Measurements

One run on an idle `quorate dev` (`global` topology, optimized debug build, a shared 32-core machine), polling one executor's status.

| fault | until `not_serving` | from `heal` until serving |
| --- | --- | --- |
| three executors killed | 0.11 s | 4.04 s |
| all partitioned from the ledger | 0.59 s | 0.04 s |
| submissions delayed by 1 s | 1.57 s | 0.08 s |
| all feeds delayed by 2 s | 1.68 s | 0.87 s |
| every submission dropped | 2.08 s | 0.07 s |

Medians from a Python client on a new connection: `/readyz` 1.6 ms, `/v1/status` 7.0 ms, `/metrics` 7.1 ms, and
`quorate status` 27 ms. A new authority key was in force on all five executors after 1.03 s.

## What remains

A corrupt feed shows only when an intent reads the corrupt value, and for 15 s afterwards. A hash of each slot's state in
the heartbeat would show it on an idle cluster.
