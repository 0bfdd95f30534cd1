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
