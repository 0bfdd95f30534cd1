# The load generator

## Problem

Latency counts from a trigger's scheduled time, and the budget above the floor is 3 ms. Whatever the generator loses
before the SDK call is charged to the cluster. Tokio's timers err by about 1 ms, so the schedule needs a timer of its own.
All figures are from a 32-core VM that other builds and clusters were using.

## How to wait

One thread, Poisson arrivals at 40,000/s, no other work; three runs each at load average 14.

| method | lag p50, us | lag p99, us | cores |
| --- | --- | --- | --- |
| sleep, default timer slack | 57-60 | 139-257 | 0.26 |
| sleep, timer slack of 1 ns (chosen) | 23-26 | 76-333 | 0.50 |
| spin | 0 | 26-30 | 1.01 |

Spinning is the most exact, but it takes a whole core per thread from the cluster under test, even at 100/s, and one of
two cores on a small machine. It would gain under 1% of the budget at the median.

## Priority

The real-time priority chosen here was later replaced by CPU pinning; see [scheduling.md](scheduling.md).

The first guess for a large lag was lock contention in the SDK, or a history file that blocked. `schedstat` showed
neither: at 400,000/s the generator's threads ran on 4.0 cores and waited in run queues for 9.5. Lag with a real
cluster at 2,000/s, two runs each at load average 70:

| `SCHED_FIFO` for | lag p50, ms | lag p99, ms |
| --- | --- | --- |
| no thread | 0.12-0.16 | 6.0-13.1 |
| pacing threads | 0.04 | 0.31-1.33 |
| pacing and network threads (chosen) | 0.03-0.04 | 0.55-0.67 |

The network threads matter because they hold the SDK's lock, and because their wait delays the request without showing
in the lag. Real-time threads could starve a small machine, so they are used only when they number at most two thirds
of the cores.

At 400,000/s, against an executor that refused everything at once (two runs each at load average 29), the generator
spent 9 to 14 us per intent but fell behind: by 4.6 to 7.1 s over 5 s without priority, and by 1.0 s with real-time pacing
threads only. That rate has not been measured with the chosen setting.

## One thread for the schedule and its bots

A pacing thread and a bots' thread shared each CPU, and the kernel let either wait out the other's time slice. Now the
pacer is a task on the bots' runtime. When no other task is runnable it blocks the thread for 100 to 300 us, so replies
wake nobody, and then it fires what is due. `peak.toml`, pinned, 4 to 8 s, one run each:

| threads | lag p50 / p99, ms | us-east p99, ms | CPU per intent, us |
| --- | --- | --- | --- |
| three pacing threads and three bots' threads | 0.14 / 5.2 | 50.0 | 44 |
| three combined threads (three runs) | 0.07 / 0.73 to 0.81 | 45.6 to 46.9 | 35 to 38 |
| the same, spinning instead of sleeping | 0.04 / 0.30 | 44.7 | 70 |
| **two combined threads, none on the CPU of the disk's interrupt** | 0.06 / 0.19 | 44.8 | 28 |
| the same, spinning | 0.03 / 0.10 | 44.6 | 50 |
| one thread, spinning | 0.05 / 0.22 | 45.5 | 25 |

The first guess for the remaining 0.8 ms was a periodic scan in the SDK. Timing each pass by thread showed a p99 of 0.2 ms
on two CPUs and 1.7 ms on the third, which also completes every disk write. Spinning gains 0.1 ms for twice the CPU time,
and was not kept.

Threads first took whole streams of the schedule. On `bursts.toml` seven streams on six threads gave one thread twice the
load, and a lag p99 of 17 and 83 ms. Now every thread draws all streams and fires the intents whose number it owns. With
that and twelve threads, the lag p99 is 2.2 ms, and 1.1 to 1.3 ms after the changes of [hedging.md](hedging.md).

At 120,000/s on shared CPUs an intent costs 15.5 to 16.6 us: 27% for the write to the socket, 26% for drawing and encoding
the trigger (6% is the schedule), 14% for replies and 8% for the SDK's sweeps. With 900 bots it costs 93 us, because no
message holds two intents and the 4,500 connections do not fit the caches. No function passes 4% of that.

## Smaller choices

- **One Poisson stream per 15,000/s.** Their number depends on the workload alone, so a seed gives the same schedule on
  any machine. Every stream covers all regions: a generator for one region skips the others' triggers but still fires
  its redundant copies of them, with no message between generators.
- **No table of finished intents.** The drain reads the history file back to find what is unresolved and what to
  reread, so the generator's memory does not grow with the run.
- **Resend instead of query in the drain.** A query for a request that was lost answers 404 forever. The unchanged
  request joins the intent if it exists, and is refused otherwise.
- **Answers after the first.** The SDK reports only the first answer of a hedged call. The generator records the later
  ones too, since two executors that disagree are a violation.

## A check of the harness itself

A throwaway executor that signed and sent at once, without votes or storage, ran `one-executor-fails.toml` at 2,000/s for
15 s. The checker reported 32,171 minority submissions, 353 second landings, 645 changed answers, 27,757 forgotten
answers and 296 refused intents that had landed.
