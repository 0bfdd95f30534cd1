# Does a long history cost latency?

## Problem

`long-history.toml` had a p99 of floor + 5.2 and 7.6 ms in two runs, against floor + 3 ms for `peak.toml`. The suspects were the
reads after false positives of the filter, the filter's cache misses, and 14 GB of page cache.

## Measurement

Six alternating runs of 20 s at commit d9869e9, on a 32-vCPU machine with no other work. The host reported how long the vCPUs
waited for its CPUs. Rows are sorted by that wait; no run had a miss.

| Workload | vCPU wait, s | p99 over the floor, ms: us-east | eu-central | ap-northeast | Executor CPU per intent, us |
| --- | --- | --- | --- | --- | --- |
| peak | 10.7 | 3.8 | 3.8 | 4.7 | 89.2 |
| long-history | 11.9 | 4.5 | 4.7 | 6.1 | 90.4 |
| peak | 39.9 | 7.0 | 7.1 | 10.2 | 87.7 |
| long-history | 41.1 | 7.3 | 7.3 | 9.4 | 89.5 |
| peak | 47.1 | 7.4 | 6.8 | 9.1 | 87.6 |
| long-history | 52.7 | 8.3 | 8.1 | 9.7 | 88.3 |

## Conclusion

The p99 follows the host, not the history. Between neighbors in the table, 100 million outcomes cost 0.3 to 0.9 ms in us-east and
-0.8 to 1.4 ms in ap-northeast, and about 1 us of CPU. The earlier comparison set a run of 120 s against shorter ones, so it
probably caught more of the host's pauses. The full 120 s were not repeated, and the store was not changed.

The same runs give 146.4 bytes of disk per outcome, and 549 to 570 bytes between regions per intent.
