# The last 3 ms at the peak

**Problem.** At 40,000/s the p99 is 2.3 to 2.7 ms above the floor on a Xeon, but Tokyo's is 3.2 to 4.1 ms above it on several EPYC
machines. Its certificate needs the votes of both executors in us-east, so it waits for the slower of two syncs and for a hop between them.

## Where the time goes

The timelines of about 380 of Tokyo's intents per run, from `/v1/explanations`, on an EPYC without AVX-512. The figures are the medians of six runs.

| Step | p50, ms | p90, ms |
| --- | --- | --- |
| Tokyo's shard to the shard in us-east, beyond the 75 ms | 0.47 | 0.69 |
| Build, sign and sync there | 1.05 | 1.47 |
| The vote to the other executor in us-east, with its 0.25 ms | 0.57 | 0.75 |
| First certificate to the first copy | 0.01 | 0.49 |

The sync is the largest part. The five executors share one virtual disk, which takes about 25,000 requests per second in this run.

## Wrong guess: the placement of threads

The affinities of a running cluster were changed every second, in six runs for each table. The figures are the median of each run's
median p99 of Tokyo above its floor.

| Change | ms |
| --- | --- |
| None | 4.1 |
| The log's writer may use all of its executor's CPUs | 4.6 |
| The gateway and the receipts too | 4.6 |
| No thread on the CPU of the disk's interrupts | 4.8 |

| Change, on a second machine and in random order | ms |
| --- | --- |
| None | 4.0 |
| The state feed and other periodic threads on another CPU | 3.8 |
| The receipts and the log's segments off the gateway's CPU | 3.8 |
| The store's background threads on one CPU; on the workers' CPUs | 3.9; 3.9 |
| The log's writer at a real-time priority | 3.8 |

In that machine's three runs without stolen time, no row was more than 0.1 ms below the first, so nothing was changed. A disk for each
executor, or one write that needs no separate flush, is the next thing to try.
