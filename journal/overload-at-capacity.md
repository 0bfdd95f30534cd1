# An overload should land the capacity

**Problem.** Above the capacity fewer intents landed than at it: 80,000 to 94,000/s in `surge.toml` against a steady 130,000, and almost nothing on a starved host.

**Method.** Each executor ran with one shard on two vCPUs of a busy machine with AVX-512, where about 45,000/s land. Temporary counters in the shards gave the messages, splits, builds and
time per second. Single runs there differ by 15%, so the counters chose the changes.

## What the trace showed

| Cause | Evidence | Change |
| --- | --- | --- |
| **Executors suspected each other for their backlogs.** That starts the machinery for gray failures: relays, exclusions with a second round in full records, and rival claims. | At 35,000 landings/s an executor got 5,000 to 14,000 relayed requests and 2,000 to 7,000 single records per second. Each record splits a batch. | With backlogs at two executors, suspicion needs 100 ms more. |
| A retry's timeout followed the fastest quorum, which includes executors that defer their builds. | 1% of the intents repeated their exchange, member by member. | It follows the longest backlog. |
| Batches shrank with the admitted rate. | 9 members at five times the capacity, behind a queue of 50 ms. | Requests are held for a third of the queue, up to 10 ms: 25 to 29 members. |
| A backup whose ingress was only slow was promoted. | Half of New York's admissions were promotions, and each duplicate has a second claim. | An overload rejects backups while every peer responds. |
| **Expired triggers were never rejected.** When bots or gateways lag, each costs five closes and a proposal. | With bots 400 ms late, the shards spent 230% of a CPU, and the builds 60%. This is the collapse on a starved host. | An overload rejects them. |
| **Rejections ran in the shards,** after the decoding. | A flood of seven times the capacity left the builds 5 to 16% of the worker, and 53% of the `high` intents missed. | The shard publishes its recent rejections, and the gateway repeats them on the header alone. |
| Others repeated a delayed executor's builds, which it did too. | 20% of all builds; 4.2 signatures per landing. | The ingress chooses builders around it. |

The first five together raised the landings of `surge.toml`'s mix at 70,000/s from 34,000 and 34,000 to 46,000 and 44,500, in alternating runs.
With the sixth, a flood of 200,000/s landed 38,000 to 49,000/s and missed no `high` intent.

## On 32 vCPUs without AVX-512

62e651d8 and the build with these changes ran alternately for three rounds, with caps. The new build had the counters, and the other commits of that half hour.
The host withheld 3 to 11 vCPUs from the first three runs, so the old build has one quiet run, and the new one two. The figures are thousands of landings per second.

| Workload | Before | After | Before, starved | After, starved |
| --- | --- | --- | --- | --- |
| The mix of `surge.toml` at a steady 200,000/s | 118 | 138, 146 | 58, 77 | 58 |
| The same at 130,000/s | | | 53 | 81 |
| `surge.toml` before its fault | 117 | 123, 129 | 29, 65 | 59 |
| `surge.toml` from its fault on | 88 | 107, 98 | 42, 63 | 47 |
| The flood of `priority.toml` | 114 | 120, 115 | 5, 22 | 5 |

No quiet run of `priority.toml` missed a `high` intent, or any intent from a second after the flood. On the starved host its bots were 1.2 to 3.8 s late, and nothing helps against that.
A steady 150,000/s of the mix landed 139,000, so an overload of it now lands its capacity.

`surge.toml` lands less than the same mix even before its fault; its CPU plan differs, and it loads the shim. For three seconds after the fault, batches were split three times as often.
The flood of `priority.toml` still has four signatures per landing, a quarter of them overdue backups.

## Light tokens

The start of a flood is admitted, so a token with few intents waited behind it. An ingress now gives such tokens batches of their own under a backlog, and every executor builds those first.

## Wrong guesses

- **Admission watches only the builds, and misses a busy shard.** A worker serves the shards first and builds with what is left, so every shortage of a worker's time shows in the build queue.
- **Ignoring a backlog altogether under load.** The simulator's overload test then lost 6% of what was admitted, because votes still excluded the spare executor that had to take over. A *delayed* peer
  therefore still counts for the choice of builders and against that exclusion.
- **Backups that wait for twice the longest backlog, and have no last chance.** In the simulator that saved 8% of the signatures in one run, landed no more, and refused more of what was admitted. It was dropped.
- **An overload needs a backlog in every quorum.** Once nobody repeated a delayed executor's builds, the others stayed idle, and that condition failed. At a scale of 0.15 the simulator then stayed in a state
  in which a third of the admitted intents missed: 54,000 landed in its run, against 58,800 before all changes. Backlogs at two executors now suffice, and 61,900 land. Up to a seventh still miss in some seconds.
  The figures on real processes precede this change.
