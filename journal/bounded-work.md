# Bounded work per intent

## Problem

At `fdfd5ff`, trouble multiplied the work. Every executor closed a late intent, sent its full record to all, and
announced the refusal in full. Retries had three separate budgets, and the build queue was first in, first out. The goal
is at most 1,000 bytes between regions per intent in any fault, and less work for an intent that cannot land.

## Design

| Change | Reason |
| --- | --- |
| Votes are compact in every round, and their check omits the deadline | Redundant bots differ in their deadlines, which made equal votes fail to match. |
| A close carries no ballots, only their number | A receiver that lacks some counts them as unknown, which only delays the proof until the expiry. |
| Only the ingress settles an expired intent | It takes 12 short messages instead of 20 records and up to 20 outcomes. |
| A compact outcome also names the request | An executor can skip its build, and still store the details when the block gives the signature. |
| Builds are ordered by their last useful time, with backups later | A backlog then costs three signatures per intent instead of five. |
| One token bucket, refilled by intents | Repair traffic is a fixed share of the load. |
| Queues hold an intent's index, and intents lie in chunks | One allocation and several hash lookups less per intent. |

## Measurements

All are from the simulator's `load` command at a fifth of the rate, because the machine was too busy for real runs. The
rewrite landed as one commit, `7abde16`, so its parts have no figures of their own.

The first 10 s of `cascade.toml`, with the admission of `fdfd5ff`, 127,590 intents:

| | Accepted but missed | Bytes per intent | Later votes | Closes | Full outcomes |
| --- | --- | --- | --- | --- | --- |
| The rewrite | 14,705 | 1,267 | 173,916 | 371,221 | 524,134 |
| Timeouts allow for queues, and suspicion is relative | 1,527 | 809 | 264 | 46,855 | 116,136 |

So most of the remaining waste was timeouts that took lateness for loss. Under a common backlog every peer crossed the
suspicion threshold at a different moment, and the inconsistent exclusions spoiled first rounds.

Holding a slow peer's peak delay cut the misses with two disks of 120 ms from 10,927 to 1,362 of 59,678. Nearly all of
them were rejections.

Whole workloads at `9a971da`, with the new admission, transport and routing:

| Workload | Missed | Worst p99 of a second, ms | Bytes per intent |
| --- | --- | --- | --- |
| `cascade.toml` | 0 | 101 | 607 |
| `bad-links.toml` | 0 | 67 | 993 |
| `redundant-bots.toml` | 0 | 136 | 709 |
| `gray-failures.toml` | 132 | 296 | 712 |

[collision-policy.md](collision-policy.md#one-policy) has what then reduced the last row to 6 misses and 693 bytes at
`224655b`. Those 6 are in the second in which Tokyo's uplink is capped.

Real processes ran only on a machine with a load average above 50, where the generator lagged by 300 to 570 ms at p99.
`redundant-bots.toml`, `gray-failures.toml` and `bad-links.toml` missed 21%, 49% and 74% there, mostly as rejections,
so they say nothing about latency. They had no violation, and sent 744, 538 and 747 bytes per offered intent.

**Above the budget.** With a wrong price on both New York executors, the simulator at the full 40,000/s misses nothing
but sends 1,327 bytes per intent, with a p99 of 241 ms in Frankfurt. I did not trace it. Later rounds take no tokens and
forward the divergent executors' records, which is the first thing to check.

**Restarts.** A restart after 4 s at 40,000/s copied 177,000 outcomes, or 23 MB, from each of three peers in 2.8 to 3.5 s
on the busy machine. The stream's pacer starts at 4 MB/s and grows by a factor of e in 0.75 s, so it alone needs 1.6 s for
that. The comparison of refusals starts only after the recovery, and took 24 ms.

## Mistakes

- The remote executor started a second round for every intent from New York, because its vote was excluded and the
  timeout ignored that Frankfurt's votes were still on their way. Nothing failed, so only the byte count showed it.
- A hedged executor took itself for the ingress, and dropped a build that would have completed a certificate.
- Two steps shared the retry timer, so a settlement that had found no peer was never repeated. One seed in 40,000 found it.
