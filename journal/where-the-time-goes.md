# Where the time goes

The main job is the cascade: `surge.toml`, with 200,000 triggers/s at its top. This entry gets a new section before any choice of
what to speed up, and after each large change. The method is the same each time:

```sh
scripts/run-isolated scripts/report_time_breakdown.py --start-s 1 --end-s 19 BINARY --workload workloads/capacity.toml \
  --rate 100000 --duration-s 20 --warmup-s 3
```

Everything runs on one quiet 32-vCPU AMD EPYC machine **without AVX-512**, where a signature takes 13.5 us alone. That is the size that
the cascade's targets name. The "machines" are the five executors, with three to five worker threads each.

## The limit

| | us of CPU per intent | How it is counted |
| --- | --- | --- |
| One executor | 19.7 | 13.2 for the signatures of 85% of the intents, 1.7 to build, 2.0 for the shard and 2.8 for I/O, the log and the store. These are measured primitives and estimates, not one run. |
| The machine | 115 | Five executors at that cost, and a budget of 17 for the bots, the emulator and the ledger |

So 32 cores could land **277,000/s**, and the top of the cascade needs 23 of them. A trigger needs at least one delay between regions:
41.25 ms from New York and Frankfurt, and 76.25 ms from Tokyo.

## 0.4.0

It has no caps here, because its workloads cannot set any.

| Workload | Runs | Missed | Landed per second under the top load | Against the limit |
| --- | --- | --- | --- | --- |
| `surge.toml` | 3 | 46.8, 47.1 and 52.5% of 1.7 million | 64,000 to 105,000 | 2.6 to 4.3 times below |
| 200,000/s for 12 s | 2 | 44.9 and 46.1% | 108,000 and 110,000 | 2.5 times below |
| 100,000/s for 20 s | 3 | 1.0, 4.1 and 9.0% | 91,000 to 99,000 | 2.8 to 3.0 times below |

Of the misses, 86 to 100% are requests that admission rejected.

### Phases

Milliseconds from a New York trigger at 100,000/s, in the median run, over 100 sampled intents that landed. With five executors,
"half" is the third, which completes a quorum, and 90% is the last. The slowest 1% is one sample, so its range over the three runs follows.

| Phase | First executor | Half | Last | Long tail | Slowest 1%, at half | Floor, at half |
| --- | --- | --- | --- | --- | --- | --- |
| The bot has made its call | 0.1 | | | | 1 to 7 | 0 |
| The request has arrived | 1.0 | 41.6 | 76.7 | 35, all of it distance | 65 to 119 | 40.25 |
| The vote is signed and synced | 29.9 | 47.7 | 52.4 | 5; only 3.3 executors sign | 144 to 190 | 40.25 |
| The transaction is sent | 80.0 | | | | 144 to 191 | 40.25 |
| The bot has its answer | 131.2 | | | | 240 to 312 | about 85 |

At 3,000/s the first vote takes 2.4 ms and the send 44. At 200,000/s they take 35 and 124, and the third vote 112.

### What the executors do

Percent of one CPU at 100,000/s, in the median run. The kernel's time is sending, receiving and writing.

| Threads of us-east-1 | Computing | In the kernel | Waiting for a CPU | Waiting for the disk | Idle |
| --- | --- | --- | --- | --- | --- |
| 4 workers | 359 | 23 | 4 | 0 | 14 |
| API server | 31 | 25 | 25 | 0 | 19 |
| Log writer | 3 | 16 | 18 | 62 | 1 |
| Store, scanner and others | 11 | 11 | 97 | 5 | |

The workers compute for 90% of the time in New York, 80% in Frankfurt and 70% in Tokyo. At 200,000/s it is 86 to 94% everywhere.
The whole machine spends 48 us per intent in the busiest executor, 33 in the bots, 14 in the emulator and 7 in the ledger.

### Why the last ones are last

- **More work.** New York's executors are the ingress of half the triggers and sign nearly all. Their first vote waits 30 ms for a worker, against
  3 ms in Frankfurt and Tokyo, so it arrives after the remote vote that it should have preceded. That doubles the median.
- **Not the network.** A request reaches the third executor within 1.4 ms of the floor, even at saturation.
- **Not the disk.** The log's writer always has a sync in flight, but the lightly loaded executors show that a vote with its sync takes 2 ms.
- **The fault is not the cause.** The seconds before the power loss of `surge.toml` miss 48 to 62%, and those after it 54 to 68%.
- **The testbed.** It takes 54 us per intent against a budget of 17, and its bots fall behind in `surge.toml`.

### What follows

The executors are busy, so each needs less to do: 48 us must become about 24. Spreading or repeating work cannot help while every worker
is above 70%. The per-intent costs of the shard, the codec and the gateway are the largest part above the limit, which makes an
ingress's batch the unit to build on. The testbed comes second, because it takes five of the cores.

The samples leave out rejected intents, and only 9 to 16 were taken per run of `surge.toml`, because explanations are slow under overload.
So the phases come from the steady runs.

## After epochs, exact caps and the state transfer (db5cd92e)

Three runs each, on another machine of the same kind, whose host took up to 4.9 vCPUs. [The cost against 0.4.0](cost-of-the-new-rules.md) has the
alternating runs. The limit is unchanged.

| Workload | Missed | Landed per second under the top load | Against the limit |
| --- | --- | --- | --- |
| `surge.toml`, with its caps | 81, 85 and 91% | At most 37,000 | 7 times below, or more |
| 100,000/s with caps | 78, 82 and 82% | 18,000 to 22,000 | 13 to 15 times below |
| 100,000/s without caps | 21, 25 and 29% | 71,000 to 79,000 | 3.5 to 3.9 times below |

Milliseconds from a New York trigger at 100,000/s, in the median run: 56 samples without caps, and 14 with them.

| Phase | Without caps: first / half / last | Slowest 1%, at half | With caps: first / half / last | Slowest 1%, at half |
| --- | --- | --- | --- | --- |
| The request has arrived | 1.2 / 42.1 / 77.5 | 69 | 6.4 / 50.8 / 93.2 | 77 |
| The vote is signed and synced | 45.7 / 74.8 / 86.7 | 125 | 103 / 155 / 191 | 221 |
| The transaction is sent | 99 | 156 | 179 | 247 |
| The bot has its answer | 180 | 251 | 271 | 378 |

| The 4 workers of us-east-1, % of one CPU | Computing | In the kernel | Waiting for a CPU | Waiting for the disk | Asleep |
| --- | --- | --- | --- | --- | --- |
| Without caps | 346 | 22 | 4 | 0 | 28 |
| With caps | 175 | 13 | 14 | 0 | 198 |

Without caps the picture is that of 0.4.0: the workers are busy. **With caps they sleep for half of the time while votes wait 100 ms**, so
the first thing to change is how they coordinate, and not how much they compute. It is a collapse and not a ceiling: 40,000/s with caps misses nothing.
