# Dividing one machine's CPUs

**Problem.** On 32 cores, a third shard per executor leaves seven CPUs for the emulator, the ledger and the bots, and the
emulator alone has 1.9 cores of work at 40,000/s.

The runs lasted 3 to 5 s, on a 32-core virtual machine whose host has other tenants. Runs in which the host withheld so much
CPU time that every variant missed a third or more are left out. A plan is written as CPUs per executor / emulator /
ledger / bots, and latencies are for us-east (floor 41.25 ms). No run had a violation.

| rate | plan | missed | p99 of each run, ms |
| --- | --- | --- | --- |
| 40,000/s | **4/4/4/3, CPU 31 free** | 0 | 43.4, 44.2, 46.1, 47.6, 48.1, 49.4 |
| | 5/3/2/2 | 0 | 44.7, 44.9, 45.1, 46.5, 48.0, 49.0 |
| | 5/2/3/2 | 0 | 45.2, 46.4, 50.0 |
| 60,000/s | 4/4/4/3 | 10,695 and 18,662 | |
| | not pinned | 5,978 and 4,030 | |
| 70,000/s | 5/3/2/2 | 27,992 to 58,366 | |
| | 5/2/3/2 | 0 | 47.8, 47.8, 47.9 |
| | **5/2/3/2, spare verifiers** | 0 | 50.8, 54.3, 55.9 (on a busier host) |
| 80,000/s | 5/2/3/2, spare verifiers | 0, 5,593, 13,360, 15,625, 24,043 | |
| | not pinned | 2,636 and 21,544; 8 and 12,068 with three relay threads instead of four | |
| 90,000/s | 5/2/3/2 | 74,346 and 77,171 | |
| | 5/2/3/2, spare verifiers | 35,533 and 57,164 | |
| | not pinned | 28,291 and 41,769 | |
| `bursts.toml` | not pinned | 1,091 and 978; 2,835 and 4,420 with six relay threads | |

- **The disk's interrupts** and the kernel worker that completes writes are on CPU 31. With a verifier there the executors'
  sync p99 was 1.7 to 1.9 ms in quiet runs; with the CPU free it was 0.8 ms.
- **Two CPUs limit the ledger** at 70,000/s. Receipts come late, the backups send their copies, and the backlog grows.
  Spare verifiers run at idle priority on the executors' I/O CPUs, and take a batch only when the others are busy.
- **Two CPUs limit the emulator** from about 80,000/s, where it is 2 to 5 ms late at p99.

**Choice.** 4/4/4/3 up to 44,000/s, 5/2/3/2 with spare verifiers up to 81,000/s, and no pinning above. 120,000/s does not
fit: without pinning, one intent at 90,000/s cost about 300 us in all processes, which would be 36 cores.

## A cost model instead of two plans

The two plans above (commit fdfd5ff) needed 32 CPUs and ended at 81,000/s, where pinning matters most. `CpuCounts::choose` now
takes any CPU count, executor count, rate and number of bots. It reserves what the generator needs for the offered rate, and
then searches all divisions for the one whose busiest role is least busy.

The costs come from each thread's run time at 90,000 and 100,000/s without crypto_mb, in microseconds per intent:

| Role | Cost | Note |
| --- | --- | --- |
| Shards | 36 | A signature takes 13.4 us alone and 16.7 on the loaded machine. |
| An executor's network thread, gateway and log | 9.5 at 100,000/s | They fill most of one CPU at any high rate, so the model has a fixed part. |
| Ledger | 25 to 30 | 18 to 22 is verification. A faster zstd level left the bodies at 2.4. |
| Emulator | 9 | It is mostly a fixed cost per packet. |
| Bots | 17 with 12 bots, 77 with 900 | The profile with 900 is flat: three messages per trigger, on connections that have left the cache. |

The sum is 290 us, so 32 CPUs end near 108,000/s. 120,000/s would need shards at about 30 us.

A plan is written as shards per executor / I/O CPUs of all executors / emulator / bots / ledger. Each row is one run of 6 s
(`bursts.toml`: 9 or 12 s) with less than one CPU stolen. Latency is p99 above the floor of us-east.

| Workload | Plan | Result |
| --- | --- | --- |
| 40,000/s | **3/10/2/2/3** | 3.2 to 4.3 ms |
| | 4/5/2/2/3 | 4.8 and 5.9 ms: the network thread waits for the gateway |
| | 2/15/2/2/3 | 3.7 ms: a CPU for the log alone gains nothing |
| 90,000/s | 3/10/2/2/3, spinning | 13% missed; three shards end near 80,000/s |
| | 4/5/1/2/4 | 0 missed, 9.7 ms |
| 100,000/s | 4/5/1/2/4 | 0 missed, 9.4 and 9.0 ms |
| `bursts.toml` | 3/10/1/4/2 | 7% missed: one CPU is too few for the emulator |
| | 3/5/2/7/3 | 2% missed: the gateway fills the one I/O CPU |
| | 2/10/2/7/3 | 0 missed, 62 ms: two shards queue in each burst |
| | **3/10/2/3/2** | 0 missed, 40 ms, of which the generator's lag is 14 |

Background work at idle priority starved on saturated ledger CPUs: the store's threads ran for 5% of the time and waited for
227%. Under a heavy plan they may therefore use the bots' CPUs too.

**Pinning by default.** An executor pins itself if no peer has its address or a loopback address and no CPU quota applies. Five
executors on one machine would otherwise all put their first shard on the same CPU.

### With the new admission

One run each, with at most 0.5 CPUs stolen. `cascade.toml` and `bursts.toml` ran for their first 12 s.

| Workload | Plan | Variant | Result |
| --- | --- | --- | --- |
| `capacity.toml` | **4/5/1/3/3** | | 90,000/s of 120,000 landed |
| | 4/5/1/2/4 | | 94,000/s; 95,000/s with crypto_mb |
| | 4/5/1/2/4 | The gateway may use the shards' CPUs | 89,000/s |
| The same on 12 CPUs | **1/2/1/3/1** | | 27,000/s |
| | | The gateway may use the shard's CPU | 26,000/s |
| `cascade.toml` | **4/5/1/3/3** | | 2.2% missed |
| | 4/5/1/2/4 | The gateway may use the shards' CPUs; crypto_mb | 11% missed |
| `bursts.toml` | **3/10/2/3/2** | | 4 missed; 54 ms, with a generator lag of 25 |
| | 3/10/2/3/2 | Two gateway threads on all of the executor's CPUs | 0 missed; 59 ms, with a lag of 37 |
| | 3/5/2/6/4 | The same | 0 missed; 48 ms, with a lag of 1 |

Letting the gateway move was expected to pool the slack, and gained nothing. With two CPUs for the bots, 12 CPUs landed nothing,
because the generator fell 300 ms behind. In the heavy plans the emulator's one CPU is 98% busy; a second one in place of the
bots' third was not measured with this admission.

## A load for each process

The search above gave every executor the same CPUs and the testbed no reserve. `CpuPlan::choose` replaces it: each process has
a load, and each CPU goes to the process that is busiest without it. An executor's load follows the share of the intents for
which it is in the nearest quorum. The constants are estimates from the threads' run times, not a fit.

A plan is now written as executors / emulator / bots / ledger. Latency is p99 above the floor of us-east. "EPYC" is a quiet
32-vCPU machine without AVX-512, and "Xeon" a shared one with crypto_mb. No run had a violation.

### The gateway in `bursts.toml`

The first guess for a p99 of +96 ms was the generator. Samples of `perf`, grouped by thread and by the time within the slot,
showed the bots at 4.9 of 7 CPUs and the workers at 2.2 of 3. The CPU that a us-east gateway shared with the log was full for
160 ms after each burst began. That run competed with other jobs; on a quiet host the same limit costs much less.

| EPYC, first 11 s, seeds 1, 3 and 5, alternating | Missed | Latency, ms |
| --- | --- | --- |
| 4+4+4+4+4 / 3 / 7 / 2, one gateway thread | 0 | 18.2; 17.6; 15.1 |
| **5+5+4+4+4 / 2 / 6 / 2, two gateway threads in us-east** | 0 | 12.3; 10.7; 16.4 |

The second thread costs that executor about 6 us per intent. The whole workload, at a later commit, missed none in three runs,
with 22.0, 23.6 and 19.9 ms (eu-central: 22.6, 25.1 and 20.7). The generator's lag was 0.4 ms. Only 3.3 to 3.4 executors signed
an intent, which points to the workers as the remaining queue.

**Not kept:** a second gateway thread on the last worker's CPU. On the Xeon without crypto_mb it gave 12, 24 and 36 ms, against
7 ms in the only quiet run without it. Other jobs disturbed these runs, so the evidence is weak.

### Threads of the testbed

The bots and the emulator start a thread per CPU, and a thread's wake-ups cost the same at any high rate.

| `peak.toml`, Xeon, one run each | Generator + emulator + ledger, us | Latency, ms |
| --- | --- | --- |
| Three threads each, while `perf` ran | 39 + 31 + 12 | 2.5 |
| **Two threads each** | 30 + 24 + 7 | 2.5 |

On the EPYC two threads each cost 42 + 34 + 12 us (three runs). In `bad-links.toml` the emulator then used 1.82 of 2 CPUs and was
1.2 ms late at p99, against 0.6 ms with three. A workload with faults therefore keeps the larger reserve.

### Overloads and small machines

| EPYC | Result |
| --- | --- |
| `cascade.toml`, first 10 s, 5+5+5+5+4 / 2 / 4 / 2, one run | 7.9% missed. The workers used 3.5 of 4 CPUs; the generator and the emulator were 1 ms late. |
| `capacity.toml`, 6+5+5+5+4 / 2 / 3 / 2, one run with 2.4 vCPUs stolen | 90,000/s landed. The bots used 2.8 of 3 CPUs and were 5 ms late. |
| `peak.toml` on 16 CPUs, unpinned, one shard, one run | 5.9% missed |
| **The same with two shards**, four runs | 0 missed; 9.7, 12.9, 16.6 and 17.5 ms |

[The testbed's cost](testbed-cost.md#the-cpu-plan) has the later constants.

A plan needs 20 CPUs to give each process enough for the peak, so smaller machines run unpinned.
