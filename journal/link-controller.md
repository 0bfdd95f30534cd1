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

**The limit on live traffic is the next thing to delete**, with the allowance. It is still there because its send queue is
what lets admission reject under a cap, and because it keeps heartbeats timely behind a deep buffer. Without it almost all
misses are timeouts that use up their ids. Its removal has not run on real processes.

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
