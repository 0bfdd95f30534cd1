# Thread scheduling

## Problem

The first runs at 40,000/s missed most triggers, although signing needs only 3 of the 32 cores.
`scripts/report_thread_usage.py` showed threads waiting in the run queue about as long as they ran while a fifth of the
CPUs were idle, and `perf` put 40% of the samples in context switches. A microbenchmark on the same virtual machine:

| Operation | Cost |
| --- | --- |
| A system call | 0.2 us |
| Waking a sleeping thread, for the waker | 9 to 14 us |
| The same for the sleeper; with a short timeout armed | 14 to 17 us; 24 to 26 us |
| From the wake call to the sleeper's first instruction, p50 / p99 | 38 to 46 / 150 to 220 us |

One hand-over between threads costs twice a signature, and a trigger passes twelve of them before the ledger. The kernel
also packs waking threads onto few CPUs.

## Options

`peak.toml`, 6 to 8 s, one run each on an otherwise idle 32-core machine whose host has other tenants. The figures are
for us-east (floor 41.25 ms) and serve to rank the options, no more.

| Threads | Pacing | Missed | p50 / p99, ms |
| --- | --- | --- | --- |
| `SCHED_FIFO`, three levels | no | 42% | 192 / inf |
| `SCHED_FIFO`, one level | no | 28% | 82 / inf |
| `SCHED_FIFO`, one level, mailboxes spin for 300 us | no | 46% | 253 / inf |
| Ordinary, mailboxes spin | no | 11%, all in the first 2 s | 47 / inf |
| `SCHED_FIFO` for I/O threads only | yes | 14% | 94 / inf |
| The same, two shards pinned | yes | 0 | 45.1 / 55.9 |
| Ordinary | yes | 0 | 45.4 / 55.6 |
| Ordinary, shards spin | yes | 0 | 48.7 / 68.4 |
| **Ordinary, every thread of the path pinned** | yes | 0 | 44.4 / 47.8 |

Pacing means that a busy network thread makes one pass per 200 us and sleeps in between, so that nobody has to wake it,
and that the load generator fires every 150 to 200 us. The paced rows also have the changes of `memory.md`, so pacing's gain
was not measured by itself.

## Wrong guesses

- **Real-time priority.** It had helped the emulator and the generator alone, so it went everywhere (commit "Limit
  retries and give the request path real-time priority"). It made everything worse. The log writer's wake-ups fell from
  4,000/s to 600 to 1,200/s, which suggests that the kernel workers that complete direct writes starved behind real-time
  threads; and real-time wake-ups preempted shards instead of taking idle CPUs.
- **Spinning.** It saves the wake-ups, but the harness needs the cores, and the tail got longer.
- **Prefetching** the intents of a batch before handling them: the shards used 156 to 161% of a core with it and 159 to
  161% without (three runs each, alternating). Batches are too small at this rate. It was not kept.

## First choice

Ordinary priority, pacing, and pinning for a process that gets `--cpus`. `bench` divides the machine among its processes
when the machine is idle and the rate leaves room for that. Pinning is off otherwise: in one run beside a second pinned
benchmark and a build, the generator fell 21 s behind its schedule and every trigger missed.

## Tracing the stages

The p99 was still 9 ms above the floor, and whole-run figures could not say why. A temporary patch dumped the shards'
event rings and the checker's arrivals, and a script joined them by intent key. Microseconds above the links' delays, at
40,000/s:

| Stage | p50 | p99 |
| --- | --- | --- |
| The generator's lag | 137 | 7,243 |
| From the SDK call to the ingress shard | 291 | 2,400 |
| One hop between executors, of two | 440 | 1,000 to 1,250 |
| Build and sync | 634 to 704 | 1,730 |
| From the send to the ledger | 12 | 173 |

The tail was the generator's ([load-generator.md](load-generator.md)). That had also hidden the executors' share, so the
verdicts on spinning and prefetching above were wrong: they had been judged by a figure that the generator dominated.

## Polling

From the ingress shard to the submitter's certificate, one run of 4 s each:

| Network thread | Shards | p50, us | p99, us | Bytes between regions |
| --- | --- | --- | --- | --- |
| Sleeps, a pass per 200 us | Sleep | 1,751 | 3,178 | 704 |
| Sleeps, a pass per 100 us | Sleep | 1,543 | 3,399 | 794 |
| Polls, sends every 100 us | Sleep | 1,163 | 2,398 | 819 |
| Polls, sends every 100 us | Poll, four builds per pass | 1,025 | 2,123 | 824 |

The last row was chosen, with two changes. A thread polls only while its mean wait is under 100 us, so a quiet executor
sleeps. And a frame's wait depends on whether a certificate needs it (`flush_schedule.rs`), which brought the bytes back
to 660 in runs this short. Giving the links off the fastest path a wait of 600 us saved 10 bytes; its effect on latency
was below the noise.

The price is that polling threads use their CPUs in full: 80 to 107 us of executor CPU per intent at 40,000/s instead of
54. They would also starve idle-priority threads, so polling needs `--background-cpus`.

A host that takes 3 to 4 of the vCPUs raises the p99 to floor + 8 to 16 ms with or without polling. The trace then shows
the time in the stages that sleep, above all the sync. Idle-priority threads that kept the I/O CPUs from halting gained
nothing on a quiet host (44.5 and 45.2 ms against 43.8) and could not be judged on a busy one.

## Prefetching, again

Signing is a fixed amount of work, so the ratio of a shard's other samples to its signing samples measures the rest
whatever the CPU's speed. At 55,000/s, prefetching the intents of each batch of messages, syncs and timers lowered it
from 0.98 to 0.78 (one run each), a tenth of the shard's time. What remains is flat: the digest and the account lookups
take about 1.2 us each, and the allocator 1.1 us.

## One pacing rule instead of polling

The sections above describe commit fdfd5ff, which has the polling design. It had five mechanisms: a poll policy, three flush
tiers, and pass intervals in the network thread, the emulator and the generator. Its best figures needed two flags that the
shipped unit lacked.

All runs below last 6 s on 32 virtual CPUs. Latencies are p50 / p99 in milliseconds above the floor of us-east, on `peak.toml`
with three shards per executor. "Stolen" is the number of CPUs that the host withheld; it moves the p99 more than most variants
do, so only rows with similar values compare. Each row is one run.

| Waiting | Interval at utilization u | Stolen | Latency | Executor, us per intent |
| --- | --- | --- | --- | --- |
| Every thread spins | 600 us x u^3 | 0.0 | 2.1 / 3.5 | 117 |
| Executors sleep | 600 us x u^3 | 0.1 | 2.5 / 3.4 | 80 |
| Every thread spins | 600 us x u^3 | 2.6 | 4.2 / 10.5 | 112 |
| Every thread sleeps, in the run before | 600 us x u^3 | 1.3 | 3.2 / 5.8 | 79 |
| Sleeps | 800 us x u^5 | 0.1 | 2.6 / 3.9 | 85 |
| Sleeps | 100 us x u^5 | 0.0 | 1.9 / 2.8 | 94 |
| Sleeps | 800 us x u^12 | 0.5 | 2.2 / 4.3 | 91 |
| Sleeps | none | 0.2 | 1.9 / 3.2 | 90 |

- **Wrong guess: the wake-ups are the latency.** It was the intervals. A trigger passes about fourteen threads, and each adds half
  of its interval. Without intervals, sleeping threads are as fast as spinning ones were with them.
- **Spinning invites stealing.** A machine that spins on every CPU asked the host for twice as much and lost twice as many CPUs.
- **Intervals still pay near saturation.** At 100,000/s, 800 us x u^12 and 800 us x u^5 missed nothing, and the run without
  intervals missed 5.8%, with 1.4 copies per intent at the ledger instead of 1.1.
- **Wrong guess: charge each sleep 40 us of utilization.** That kept the bots and the emulator above 0.9 at 40,000/s, where they
  have time to spare. The runs above have this charge; the shipped rule does not.

**Choice.** No thread polls. After a pass, a thread sleeps until 800 us x u^12 have passed since its start: nothing below 70%,
and 430 us at 95%. The log writer follows the same rule in place of a fixed 600 us.

**Packets.** A link sends one partial packet per 0.5% of its delay, and a frame on a quiet link leaves at once. That costs 610
bytes per intent between regions. A quarter of the interval cost 92 bytes more and gained 0.1 ms at p50.

**Short time slices.** Without pinning, a woken thread waited for milliseconds behind a verifier or a shard. Since Linux 6.12 a
thread can ask for a shorter slice, which preempts longer ones and needs no privilege. With 200 us, `--no-pinning` went from
2.5 / 31.3 to 2.3 / 7.9, with nothing stolen in either run. Pinned runs did not change. Giving the shards
that slice too undid most of the gain (2.9 / 22.1, with 0.5 stolen), since a slice preempts only a longer one. In ap-northeast the
p99 stayed at 42 ms above the floor even in the best run, for a reason that was not found.
