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

## With the batch path, cheaper caps and priorities (6eaeee8b)

0.4.0 and 6eaeee8b ran alternately for three rounds on one machine of the same kind. `capacity.toml` ran for 10 s and `peak.toml` for 8 s, both after a warm-up
of 2 s, and 6eaeee8b ran with `--drain-s 3`. The host took 1.9 vCPUs from one run (†), and at most 0.6 from the others. No report has a violation.

**The steady capacity rose by about 30%, and caps no longer collapse it. The main job did not improve:** `surge.toml` misses as much with its caps as 0.4.0 does without them.

### The limit

The first limit assumed an idle core. On this machine under load [a build takes 24 us](batch-path.md), probably because two vCPUs are SMT siblings; the guest does not show that.

| | us of CPU per intent | How it is counted |
| --- | --- | --- |
| The busiest executor | 25.2 | Builds of 24 us for 85% of the intents, and the earlier 4.8 for the shard, I/O, the log and the store |
| The machine | 113 | The three builds of a quorum, 4.8 in each of five executors, and the testbed's budget of 17 |

So 32 vCPUs could land **283,000/s**, which the table uses. Five executors at the busiest one's cost, as the first limit counted, would give 224,000/s.

### The runs

Each cell lists the three rounds. The top of `surge.toml` is seconds 5 to 12. CPU time is the busiest executor's, per offered intent, so rejections lower it.

| Workload | Binary | Missed, % | Landed per second at the top, thousands | Times below the limit | CPU, us |
| --- | --- | --- | --- | --- | --- |
| `surge.toml` | 0.4.0, without caps | 44.9, 48.7, 46.9 | 92, 83, 87 | 3.1 to 3.4 | 35, 35, 35 |
| | New, with caps | **44.9, 50.0, 44.1** | 93, 80, 94 | **3.0 to 3.5** | 34, 34, 33 |
| 100,000/s | 0.4.0 | 0, 6.1†, 0 | 100, 94†, 100 | 2.8 to 3.0 | 45, 48†, 45 |
| 130,000/s | 0.4.0 | 15.5, 17.5, 8.0 | 110, 107, 120 | 2.4 to 2.6 | 46, 45, 45 |
| | New, with caps | **0, 0, 0** | 130, 130, 130 | 2.2 | 39, 38, 37 |
| 160,000/s | New, without caps | 6.9, 15.5, 9.1 | 149, 135, 145 | 1.9 to 2.1 | 33, 33, 32 |
| `peak.toml` | New, with caps | 0, 0, 0 | 40, 40, 40 | | 75, 78, 74 |

| p99 in ms, by round; the floors are 41.25, 41.25 and 76.25 | New York | Frankfurt | Tokyo |
| --- | --- | --- | --- |
| 0.4.0 at 100,000/s | 54, ∞†, 65 | 51, 281†, 61 | 82, ∞†, 82 |
| New at 130,000/s with caps | 67, 65, 64 | 69, 66, 65 | 103, 109, 106 |
| New, `peak.toml` with caps | 45.8, 45.7, 47.0 | 47.1, 45.6, 47.8 | 80.8, 81.9, 80.5 |

In `surge.toml` every p99 is infinite. Neither binary misses a trigger before second 5, which includes the block of 12,000, or from second 13 on. Admission rejected 96 to 97% of the new binary's misses.

**0.4.0 has no result for `peak.toml`,** at 40,000 or 500/s: the measuring script's timeout for a round was too short, and ended those runs before their reports.

The following ran once, on the new binary only:

| Workload | Missed | Other figures |
| --- | --- | --- |
| `priority.toml` for 9 s | 83%, and **48,972 of 106,995 `high` intents** | The flood's seconds landed 83,000, 80,000, 55,000 and 46,000, and the next two 14,000 and 32,000 of 40,000. The bots were 1.3 s late at p99, so the run does not isolate admission. |
| `many-bots.toml` | **96%** | 6,200/s landed of the 100,000. The bots took 122 us per intent, and were 361 ms late at p99. 1.1 million intents had no final answer after the drain. |
| `one-executor-fails.toml` with caps for 16 s: the pause and the first kill | None | p99 of 50.5, 50.2 and 122 ms; 79 us |
| `peak.toml` at 500/s | None | p99 of 43.0, 43.0 and 78.2 ms |
| `quorate demo` | None | p99 of 44.1, 44.1 and 79.6 ms; 18 s in all |

### Phases

Milliseconds from a New York trigger, over intents that landed. `surge.toml` is the median run in seconds 5 to 8, before the fault, with 76 samples. Its slowest 1% is one sample per run,
so the range of the three runs follows; the worst run was sampled through second 12. 130,000/s with caps is the first round, with 208 samples.

| Phase | `surge.toml`: first / half / last | Long tail | Slowest 1%, at half | 130,000/s: first / half / last | Long tail | Slowest 1%, at half |
| --- | --- | --- | --- | --- | --- | --- |
| The bot has made its call | 0.4 | | 2.6 to 2.8 | 0.2 | | 1.0 |
| The request has arrived | 6.0 / 47.5 / 83.0 | 35, distance | 77 to 114 | 4.4 / 45.5 / 80.7 | 35, distance | 48 |
| The vote is signed and synced | 11.0 / **104** / 108 | 4 | 197 to 201 | 6.8 / 48.7 / 48.8 | 0; 3.1 executors sign | 68 |
| The transaction is sent | 110 | | 202 to 233 | 50.8 | | 68 |
| The bot has its answer | 176 | | 287 to 1,664 | 113 | | 154 |

The median batch has 21 to 24 members in `surge.toml`, and 27 at 130,000/s.

### What the executors do

Percent of one CPU. `surge.toml` is its worst run in seconds 5 to 12, because the other two have almost no samples of the disk. It shows us-east-2, because us-east-1 loses its counters
with its power. The disk's column comes from few samples in both.

| Threads | Computing | In the kernel | Waiting for a CPU | Waiting for the disk | Asleep |
| --- | --- | --- | --- | --- | --- |
| `surge.toml`: 4 workers | 347 | 19 | 8 | 0 | 26 |
| Gateway | 48 | 12 | 30 | 0 | 10 |
| Log writer | 4 | 13 | 27 | 56 | 0 |
| Others | 17 | 16 | 188 | 25 | |
| 130,000/s: 5 workers of us-east-1 | 414 | 22 | 3 | 0 | 61 |
| Gateway | 22 | 8 | 13 | 0 | 57 |
| Log writer | 3 | 12 | 21 | 60 | 4 |
| Others | 18 | 8 | 111 | 0 | |

At the top of `surge.toml` the workers run for 92 to 97% of the time in New York and Frankfurt, and 83 to 89% in Tokyo. At 130,000/s it is 87% in New York, 84% in Frankfurt and 72% in Tokyo.
They no longer sleep with caps.

### Why the last ones are last

- **More work.** In `surge.toml` the first vote follows its request by 5 to 9 ms, but the third by 57 to 68, against 3 at 130,000/s. The wait is at the remote executor that completes the quorum,
  whose workers are saturated. The samples do not show in which queue.
- **Not the network.** A request reaches the third executor 41 to 42 ms after the first.
- **Not the disk.** The first vote includes a sync.
- **The fault is the smaller part.** The three seconds before it land 85,000 to 117,000/s, and the four from it on 63,000 to 92,000.

### What stands in the way

- **The executors' work beside the builds.** At 130,000/s with caps the five take 151 to 162 us per intent together, against the limit's 96; 0.4.0 takes 185 at 100,000/s. The 3.1 builds explain 74 us
  at 24 each, so the rest takes 77 to 88 against 24. With the testbed's 25 to 27 us, 200,000/s would need 35 to 38 vCPUs.
- **Overload lowers the throughput.** In all three runs the first second of the top lands the most, 110,000 to 117,000, and none reaches the 130,000 of the steady runs. The cause is not traced. `surge.toml` also differs in its mix of
  actions, its retries and its redundant bots, and its CPU plan gives us-east-2 four workers instead of five. None of these was measured alone.
- **The testbed.** The reports mark the emulator and the ledger as saturated in every new run at 130,000 and 160,000/s, so those latencies include their delays. In `priority.toml` and `many-bots.toml` the bots
  fall behind by hundreds of milliseconds or more, so on one machine neither run separates the executors' limit from the testbed's.

## 0.5.0 (cf0d7f7f)

0.4.0 and cf0d7f7f ran alternately for three rounds, as release builds, on one machine of the same kind. The commit lacks the last changes to admission and to the caps' reports (9de03f86 to 71849971).
`capacity.toml` ran for 7 s and `peak.toml` for 8 s, both without caps and after a warm-up of 2 s. All runs had `--reread-s 1`, and 0.5.0 had `--drain-s 3`. The host took 5.9 to 8.7 vCPUs from three runs (†),
and at most 1.0 from the others. No report has a violation. The limit is still 283,000/s.

**The highest rate without a miss rose from 100,000/s to 160,000/s, which is 1.8 times below the limit. The main job is still 2.5 times below it, and misses 36 to 37% on a quiet host.**

### The runs

Each cell lists the three rounds. The top of `surge.toml` is seconds 5 to 12. CPU time is the busiest executor's, per offered intent.

| `surge.toml` | Missed, % | Landed per second at the top, thousands | Times below the limit | CPU, us |
| --- | --- | --- | --- | --- |
| 0.4.0, without caps | 50.4, 47.9, 44.9 | 79, 85, 92 | 3.6, 3.3, 3.1 | 33, 33, 34 |
| 0.5.0, with caps | **63.2†, 36.8, 36.3** | 49†, 112, 113 | 5.8†, **2.5, 2.5** | 28†, 32, 33 |

| Binary | Rate | Missed | p99 in ms: New York | Frankfurt | Tokyo | CPU, us | Testbed, us |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | `peak.toml` | 0, 0, 0 | 45.4, 44.4, 44.2 | 45.2, 44.3, 44.2 | 80.6, 79.7, 79.5 | 66, 62, 59 | 88, 87, 82 |
| | 80,000 | 0, 0, 0 | 48, 45, 45 | 48, 45, 45 | 83, 81, 81 | 54, 54, 52 | 55, 56, 55 |
| | 100,000 | 16.5%†, 0, 0 | ∞†, 114, 54 | ∞†, 112, 52 | ∞†, 120, 82 | 41†, 48, 46 | 39†, 54, 51 |
| | 120,000 | 29.4%†, 0, 6.9% | ∞†, 126, ∞ | ∞†, 119, ∞ | ∞†, 155, ∞ | 37†, 48, 49 | 28†, 41, 42 |
| 0.5.0 | `peak.toml` | 0, 0, 0 | 45.1, 44.8, 44.8 | 45.1, 44.6, 44.8 | 80.4, 80.0, 80.1 | 69, 65, 67 | 85, 80, 83 |
| | 100,000 | 0, 0, 0 | 58, 57, 57 | 58, 57, 56 | 117, 92, 91 | 35, 34, 32 | 29, 29, 28 |
| | 120,000 | 0, 0, 0 | 59, 59, 58 | 59, 59, 58 | 118, 118, 119 | 31, 32, 31 | 25, 25, 24 |
| | 140,000 | 0, 0, 0 | 62, 64, 65 | 63, 65, 64 | 94, 96, 94 | 29, 30, 29 | 22, 22, 22 |
| | **160,000** | **0, 0, 0** | 83, 82, 83 | 71, 69, 81 | 95, 95, 95 | 29, 28, 29 | 20, 20, 20 |
| | 180,000 | 4.7%, 9, 32 | 283, 223, 135 | ∞, 138, 133 | ∞, 268, 266 | 30, 30, 30 | 19, 19, 18 |

Three figures got worse. The peak takes 8% more CPU time and 9% more bytes between regions. At 100,000/s the median from New York is 52 ms, where 0.4.0 had 45 and 57 in its quiet runs. At 120,000/s Tokyo's p99 is 118 ms in
every run, although it is 94 at higher rates. That is close to the floor without one of its two nearest remote executors; the cause is not traced.

The following ran on 0.5.0 only:

| Workload | Missed | Other figures |
| --- | --- | --- |
| `priority.toml` for 10 s | 71%, and **none of 108,992 `high` intents** | The flood's seconds landed 123,000, 99,000, 114,000 and 110,000. The next missed 2,000, and later ones none. The bots were 24 ms late at p99. |
| `many-bots.toml` | 22% | 57,000/s landed of the 100,000, and nothing missed from second 11 on, which includes the kill. The bots took 105 us per intent, and were 17 ms late at p99. |
| `replacements.toml` | None of 2.4 million | p99 of 156, 120 and 126 ms. The replaced executors were ready after 0.8 to 3.3 s. |
| `outages.toml`, twice, with `--drain-s 1 --reread-s 0` | 29%; 9,942 and 5,914 of 2.4 million with a live quorum | Restarts took 1.5 to 1.7 s. In the first run 34 intents had no final answer after the drain. |
| `peak.toml` with caps | None | p99 of 45.4, 45.3 and 80.7 ms; 76 us and 1,022 bytes |

### Phases

Milliseconds from a New York trigger, over intents that landed. `surge.toml` is the second round in seconds 5 to 7.8, before the fault, with 74 samples. Its slowest 1% is one sample per run, so the range of the
three runs follows. 140,000/s is the second round, with 170 samples.

| Phase | `surge.toml`: first / half / last | Long tail | Slowest 1%, at half | 140,000/s: first / half / last | Long tail | Slowest 1%, at half |
| --- | --- | --- | --- | --- | --- | --- |
| The bot has made its call | 0.4 | | 0.8 to 15 | 0.2 | | 0.7 |
| The request has arrived | 6.2 / 48.1 / 83.5 | 35, distance | 77 to 104 | 4.6 / 46.3 / 81.7 | 35, distance | 51 |
| The vote is signed and synced | 11.9 / **82.0** / 88.6 | 7 | 213 to 239 | 9.0 / 51.0 / 51.0 | 0; 3.1 executors sign | 80 |
| The transaction is sent | 85.5 | | 239 to 277 | 53.2 | | 82 |
| The bot has its answer | 146 | | 342 to 424 | 111 | | 144 |

The median batch has 31 members in both.

### What the executors do

Percent of one CPU in us-east-1, in the same runs. The script took only one or two samples of the threads' states in each, so waiting for the disk is not separated from sleeping.

| Threads | Computing | In the kernel | Waiting for a CPU | Asleep or waiting for the disk |
| --- | --- | --- | --- | --- |
| `surge.toml`: 5 workers | 413 | 15 | 9 | 63 |
| Gateway | 39 | 14 | 25 | 22 |
| Log writer | 3 | 12 | 21 | 64 |
| Others | 15 | 20 | 88 | |
| 140,000/s: 5 workers | 333 | 23 | 4 | 140 |
| Gateway | 22 | 9 | 10 | 59 |
| Log writer | 2 | 3 | 7 | 88 |
| Others | 18 | 10 | 83 | |

At the top of `surge.toml` the workers run for 86 to 96% of the time in New York, 94 to 97% in Frankfurt and 87 to 89% in Tokyo. At 140,000/s it is 71%, 83% and 52%.

### Why the last ones are last

- **More work.** In `surge.toml` the first vote follows its request by 6 ms, and the third by 34, against 5 at 140,000/s. The third is Frankfurt's, whose executors have four workers and are the busiest.
- **Not the network.** A request reaches the third executor 42 ms after the first.
- **Not the disk.** The first vote includes a sync.
- **The fault** costs a fifth: the quiet runs land 125,000 and 130,000/s before it, and 103,000 and 101,000 from it on.
- **A slower machine.** In the run that lost 5.9 vCPUs, the third vote took 125 ms, and the rate fell from 70,000 to 26,000/s during the top.

### What stands in the way

- **The workers' CPU time.** The top of `surge.toml` needs 200,000/s from workers that are over 90% busy at 128,000. Its mix and caps, and the rejection of the rest, take the difference from the 160,000 to 180,000 of `capacity.toml`;
  they were not measured apart here. Nothing was measured with AVX-512 on a quiet machine.
- **Lost CPUs cost more than their share.** A fifth of the vCPUs took over half of the throughput, in one run.
- **The testbed** takes 20 us at 160,000/s against its budget of 17, and holds 6 or 7 of the 32 vCPUs. No report up to that rate marks a part of it as saturated. In the quiet runs of `surge.toml` the emulator is late for 4 to 6% of its
  deliveries, and the bots are late for 7% of the triggers of `priority.toml` and 26% of those of `many-bots.toml`.

## Why `surge.toml` lands less after its power loss

A temporary build counted messages, splits and builds, and timed the workers' jobs. This is one run on a busy Zen 5, with pinned threads, a high priority, a tmpfs and no batch signer. It shows us-east-2, which has
four workers, as the range of the three seconds before the power loss and the four from it on.

| | Before | From it on |
| --- | --- | --- |
| Landed in the cluster, thousands per second | 145 to 151 | 113 to 133 |
| Builds that it needed, thousands per second | 111 to 120 | 110 to 121 |
| Splits, thousands per second | 5 to 6 | 9, then 4 to 6 |
| Builds, % of one CPU | 171 to 178 | 159 to 179 |
| Shards | 145 to 163 | 161 to 173 |
| Network | 44 to 52 | 50 to 55 |
| Waits for the accounts' lock, within those two | 16 to 26 | 23 to 41 |

**The executor builds as many as before, but must now build over 90% of the intents instead of under 80%.** It is in every nearest quorum, and the ingress of half the triggers.

- **Wrong guess: four executors have more cores each.** Every executor is pinned to its own CPUs, as on separate machines, so those of us-east-1 stay idle. With 24 us per build and about 18 for the rest,
  20 workers could land 123,000/s, and the remaining 15 could land 104,000.
- **Wrong guess: splits cost the fifth.** They rise for the first second only. Most others come from redundant bots, before and after the fault.
- **The largest cost that could be removed was the caps'**, [beside redundant bots](caps-under-load.md#the-lock-and-the-range-sets). It is 3 to 6% of the workers' time, with or without the fault.
- **Not changed:** while one of four executors counts as delayed, the ingress names no builders, and Tokyo repeats that executor's builds. That gives 3.4 to 3.7 builds per intent instead of 3.1.
- **Not changed:** the first 0.5 s of the top are all admitted, until the queue is 136 ms long, and the next 0.2 s admit almost nothing. That run refused 1,100 intents for a timeout, and 7,200 that arrived expired.

## 0.5.0 (1143c3ad with ee9cfc8a)

0.4.0 and this code ran alternately for three rounds, as release builds, on 32 vCPUs without AVX-512. It lacks the later fixes, of which ed64cadb adds a wait for late claims outside batches.
`capacity.toml` and `peak.toml` ran for 6 s after a warm-up of 2 s. All runs had `--reread-s 1`, and 0.5.0 had `--drain-s 3`. The host took at most 0.7 vCPUs from the runs of 0.4.0, and under 0.05 from the others.
No report has a violation. The limit is still 283,000/s. The phases were not sampled again.

**For 6 s, 180,000/s has no miss, which is 1.6 times below the limit. With caps 160,000/s has none for 6 s, but misses 0.4 to 1.4% over 30 s. The main job is 2.3 to 2.5 times below the limit, and misses 33 to 36%.**

Each cell lists the three rounds. CPU time is the busiest executor's, per offered intent.

| Binary | Rate | Missed | New York's p50, ms | p99: New York | Frankfurt | Tokyo | CPU, us | Testbed, us |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | `peak.toml` | 0, 0, 0 | 43.7, 43.6, 43.4 | 44.7, 44.4, 44.2 | 44.7, 44.3, 44.2 | 80.0, 79.6, 79.5 | 63, 60, 59 | 90, 86, 82 |
| | 80,000 | 0, 0, 0 | 44, 44, 44 | 47, 45, 45 | 47, 45, 45 | 82, 80, 81 | 54, 51, 53 | 57, 56, 57 |
| | 100,000 | 0, 0, 0 | 46, 59, 46 | 67, 117, 84 | 65, 152, 84 | 82, 186, 93 | 46, 48, 46 | 52, 54, 53 |
| | 120,000 | 11.9, 6.3, 0.2% | 115, 127, 66 | ∞, ∞, 181 | ∞, ∞, 147 | ∞, ∞, ∞ | 48, 48, 46 | 41, 42, 42 |
| 0.5.0 | `peak.toml` | 0, 0, 0 | 43.8, 43.9, 43.7 | 44.9, 44.8, 44.6 | 44.8, 44.8, 44.6 | 80.2, 80.1, 80.0 | 68, 68, 65 | 84, 85, 80 |
| | 100,000 | 0, 0, 0 | 50, 50, 50 | 54, 54, 54 | 54, 55, 54 | 89, 89, 89 | 32, 33, 35 | 29, 30, 29 |
| | 140,000 | 0, 0, 0 | 51, 52, 52 | 80, 78, 81 | 60, 62, 62 | 92, 141, 91 | 29, 30, 29 | 22, 22, 22 |
| | **180,000** | **0, 0, 0** | 56, 64, 57 | 182, 205, 82 | 78, 133, 82 | 107, 112, 188 | 29, 30, 29 | 18, 19, 18 |
| 0.5.0 with caps | `peak.toml` | 0, 0, 0 | 44.3, 44.2, 44.2 | 45.4, 45.3, 45.3 | 45.3, 45.3, 45.2 | 80.7, 80.7, 80.9 | 78, 77, 74 | 84, 83, 81 |
| | 120,000 | 0, 0, 0 | 51, 51, 51 | 63, 64, 64 | 63, 68, 68 | 116, 119, 95 | 31, 32, 32 | 25, 25, 24 |
| | 140,000 | 0, 0, 0 | 52, 53, 53 | 69, 76, 71 | 69, 68, 67 | 94, 94, 143 | 32, 32, 32 | 21, 22, 22 |
| | **160,000** | **0, 0, 0** | 56, 54, 61 | 88, 79, 190 | 80, 76, 82 | 99, 100, 98 | 31, 30, 32 | 19, 19, 20 |
| | 160,000 for 30 s | **1.4, 0.4, 0.9%** | 61, 58, 58 | ∞, 227, 263 | ∞, 123, 146 | ∞, 211, ∞ | 33, 32, 32 | 20, 19, 20 |

The misses of the long runs are not traced. The peak is still worse than in 0.4.0: 0.4 ms more at p99, 13% more CPU time, and 690 bytes between regions instead of 633. With caps it has 1,030.
New York's p99 at 140,000/s without caps rose from the 62 to 65 ms of cf0d7f7f to 78 to 81, and that is not traced either.

| Workload | Binary | Missed, % | Landed per second at the top, thousands | Other figures |
| --- | --- | --- | --- | --- |
| `surge.toml` | 0.4.0, without caps | 50.7, 44.3, 46.5 | 78, 95, 88 | The restart took 3.5, 2.3 and 4.3 s. |
| | 0.5.0 | **35.1, 36.2, 32.6** | 116, 113, 121 | 132, 130 and 140 before the power loss, and 104, 100 and 108 from it on. The restart took 4.9, 4.6 and 4.6 s, and so ended after the top. |
| `priority.toml` for 10 s | 0.5.0 | 70.1, 69.7, 70.0 | 118, 121, 119 | **2**, 0 and 0 of 109,001 `high` intents missed. The second after the flood missed 2,504, 2,626 and 2,372, and later ones none. |
| `many-bots.toml` | 0.5.0 | 20.2, 19.5, 20.8 | 60, 61, 59 | Nothing missed from second 11 on, which includes the kill. The testbed took 126 us per intent. |

Only seconds 5 to 12 of `surge.toml` have misses. Admission rejected over 98% of the misses of each run of 0.5.0.

## With AVX-512: 7b7d74a6

Release builds on 32 otherwise idle Zen 5 vCPUs, with the eight-lane signer. 0.5.0 ran with caps, and 0.4.0 without. The host withheld under 1 vCPU, except for 1.8 in the probe at 220,000/s. No run had a violation.

Single probes of `capacity.toml` for 5 s chose the rates:

| | Rate | Missed | The busiest executor, us |
| --- | --- | --- | --- |
| 0.4.0 | 140,000; 180,000 | 0; 10.4% | 33; 32 |
| 0.5.0 | 220,000; 260,000; 300,000 | 0; 0.4%; 6.1% | 19; 15; 16 |

Three rounds then alternated between the releases:

| Workload | Missed | p99 above the floor in the worst run, ms | The busiest executor, us |
| --- | --- | --- | --- |
| 0.4.0, 140,000/s for 30 s | 0; 0; 0 | 22 / 21 / 26 | 33 |
| 0.5.0, 220,000/s for 30 s | 18,817 of 6.6 million; 0; 0 | 64 / 42 / 115 | 18 to 19 |
| 0.4.0, `surge.toml` | 26.5; 30.4; 31.8% | | 31 to 33 |
| 0.5.0, `surge.toml` | 10.0; 9.0; 1.0% | | 28 to 31 |

The 18,817 missed in seconds 17 and 18, and are not traced. 0.4.0 was not run between 140,000 and 180,000/s, so the gain in the rate is 1.2 to 1.6 times, against a target of 2.
