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

## Wrong guesses

- **Admission watches only the builds, and misses a busy shard.** A worker serves the shards first and builds with what is left, so every shortage of a worker's time shows in the build queue.
- **Ignoring a backlog altogether under load.** The simulator's overload test then lost 6% of what was admitted, because votes still excluded the spare executor that had to take over. A *delayed* peer
  therefore still counts for the choice of builders and against that exclusion.
