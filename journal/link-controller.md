# Which of the link's mechanisms are needed

## Problem

The transport had its own congestion threshold of 15 ms, and catch-up a second controller with 5 ms. On separate machines
an idle link has 5 to 10 ms of jitter. That held a copy at 256 kB/s, and Tokyo's executor was ready after up to 14.9 s.

## Each mechanism removed in turn

One simulated run per figure, which counts missed triggers. The sweep has 100 scenarios at up to 2,000/s. The caps apply to
all four uplinks of us-east and eu-central for 4 s at 40,000/s; the first at a scale of 0.5, the others at 0.3.

| Variant | `bad-links` | `gray-regions` | Sweep | 30 Mbit/s, 100 ms buffer | 30, 500 ms | 12, 100 ms | 12, 500 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 15 ms | 0 | 2 | 26 | 34,992 | | | |
| **20 ms** | 0 | 2 | 26 | 27,367 | 27,497 | 32,792 | 36,869 |
| No limit on live traffic | 0 | 2 | 25 | 302 | 28,253 | 10,535 | 31,760 |
| No allowance for repair | 0 | 2 | 27 | 20,543 | 21,802 | 29,964 | 37,577 |
| No congestion control | 0 | 2 | 25 | 240 | | | |
| No duplicates | 0 | 2 | 26 | | | | |

The shared threshold of 20 ms costs nothing. Duplicates stay: at 10% loss the worst p99 is 87 ms with them and 130 ms without.

## The limit on live traffic is gone

Commit d630c13 still has it. One simulated run per figure, at a scale of 0.3 and 40,000/s, with caps for 4 s. Each cell has
the triggers of 72,000 that landed with the limit, and without it.

| Capped uplinks | 30 Mbit/s | 20 | 12 |
| --- | --- | --- | --- |
| Four, 100 ms buffer | 52,936; 71,686 | 48,506; 69,703 | 46,690; 60,808 |
| All five, 100 ms buffer | 51,552; 67,701 | 43,292; 66,197 | 37,308; 57,983 |
| Four, 500 ms buffer | 45,970; 37,911 | 39,027; 35,343 | 39,602; 34,517 |

This is a trade-off. Behind a deep buffer the limit landed 4,000 to 8,000 more, kept heartbeats timely, and rejected a third of
its misses, which left their ids unused. Behind the shorter one it lost 14,000 to 23,000. Why it lost so much was not traced.
Removing it changed no miss in 300 scenarios of the sweep (from seed 70000, up to 4,000/s: 0 uncontested and 29 contested).

Two things had relied on it:

- **The delay estimator** took a constant delay for a longer route, because a sender with a queue always slowed down. A full
  queue is constant too. It became the baseline after 0.6 s, and the link then sent duplicates into it: 25,440 in the unit test.
  A constant delay above 25 ms now stays a queue while datagrams are lost.
- **`is_slow`** read the send queue. We first deleted that signal, because the sweep did not need it. One of the sweep's fixed
  seeds then missed a trigger, 96 ms after a region's cap began. The send queue had never been the early signal, as the limit
  began only after 250 ms. The receiver's report is: 16 runs with both uplinks of a region capped missed 2,135 with the limit,
  2,114 without any signal, and 161 with a reported queue above 20 ms.

Admission does not use that report. With it, the runs above rejected up to 1,361 triggers, and landed between 2,158 fewer and
1,271 more. The allowance for repair stays: a receiver whose CPU is behind also reports a queue, and answers would then starve.

## Catch-up

The link's test shares 50 Mbit/s between live traffic and a stream, and permits live traffic 40 ms of delay.

| The stream yields at | Longest live delay |
| --- | --- |
| 20 ms, the link's own threshold | 92 ms |
| 20 ms for the first time, then 5 ms | 92 ms |
| 10 ms | 50 ms |
| **5 ms, by the square of the queue, with fast growth until it has met 20 ms** | 28 ms |

A slow start doubles the queue within a round trip, so the stream must react below the link's threshold. It therefore keeps
its own pacer, whose thresholds derive from the shared one. Under jitter of up to 12 ms, the pacer now schedules 20 MB in
3.2 s. The aim was 2 s.

## What remains of the 18 groups

The review of b289f67 counted 18 groups of mechanisms against overload, and proposed six. Peer links, CPUs and the ledger's link now share
one threshold, `CONGESTION_DELAY_US`. The count is not six.

| Proposed | Present | Left over |
| --- | --- | --- |
| One deadline-ordered queue, with a lower class for expired work | Build order | Deferred input and the pacing of terminations are two lower classes, each with a 1 ms threshold. Deferred builds have one of 5 ms. |
| Admission by real backlog and token share | Admission | It begins at a measured queue of 150 ms. |
| One retry bucket | The shard's bucket | The link limits repair traffic again, and ledger copies have their own rule. |
| One link controller that includes catch-up | One limit, for repair and duplicates | The stream's pacer, whose threshold is a quarter of the shared one. |
| One failure detector | Suspicion | The ledger's delay estimator, the stall discard and the stale feed. |
| The SDK's rules | Backups and one budget | |

Capacity limits, quotas, Solana's senders, block pacing and batching are plain bounds or pacing. Of the left-over mechanisms, only those of the
link were measured without each one.
