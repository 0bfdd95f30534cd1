# The fault workloads at 82b23fe

These are all 31 completed runs on one virtual machine with 32 AMD EPYC vCPUs and crypto_mb. **No run had a violation.** Time allowed only two rounds of
most workloads. The host has other tenants, so speeds vary between runs. [release-figures.md](release-figures.md) has the runs at 0269627.

```sh
quorate bench --workload workloads/NAME.toml --warmup-s 3 --reread-s 1 --report report.json
python3 scripts/summarize_report.py --seconds report.json
```

Each cell lists its runs in their order. *Saturated* names the testbed's components that the report flags, with their late fraction.

| Workload | Commit | Intents | Missed with a quorum | Contested misses | Stolen vCPUs | Saturated |
| --- | --- | --- | --- | --- | --- | --- |
| `slow-disks` | 2571404 | 640,177 | 229,013; 264,784; 222,715 | 0; 0; 0 | 0.54; 2.63; 0.03 | ledger 2%; ledger 3%; ledger 3% |
| `slow-disks` | 82b23fe | 640,177 | 0; 0; 0 | 0; 0; 0 | 0.08; 0.28; 0.28 | none; none; none |
| `two-executors-fail` | 82b23fe | 2,401,517 | 3; 1; 1 | 233; 233; 233 | 1.36; 0.18; 0.21 | emulator 6%; emulator 5%; emulator 3% |
| `gray-regions` | 82b23fe | 990,331 | 3; 0; 0 | 13; 13; 13 | 0.17; 0.35; 0.08 | none; none; none |
| `gray-failures` | 2571404 | 1,681,336 | 0; 0 | 0; 1 | 0.62; 1.73 | none; none |
| `gray-failures` | 82b23fe | 1,681,336 | 1,383; 447; 0 | 0; 0; 0 | 0.69; 1.09; 1.35 | emulator 2%; none; none |
| `bad-links` | 82b23fe | 1,037,696 | 0; 0 | 0; 0 | 1.04; 0.53 | none; none |
| `ledger-outage` | 82b23fe | 800,462 | 0; 0 | 0; 0 | 2.96; 1.39 | emulator 4%; emulator 10% |
| `one-executor-fails` | 82b23fe | 2,000,870 | 0; 0 | 0; 0 | 4.38; 0.46 | emulator 4%; none |
| `restart-without-margin` | 82b23fe | 800,313 | 0; 0 | 0; 0 | 1.01; 4.48 | emulator 8%; emulator 6% |
| `executor-killed` | 82b23fe | 479,801 | 0; 0 | 0; 0 | 0.73; 0.38 | none; none |
| `cascade` | 82b23fe | 1,038,138 | 0; 0 | 0; 0 | 1.37; 1.20 | emulator 1%; emulator 1% |
| `bursts` | 82b23fe | 801,163 | 0; 0 | 0; 0 | 0.59; 1.09 | none; none |

Latencies below are in ms, for us-east / eu-central / ap-northeast.

- **`slow-disks`** alternated the two commits. At 82b23fe its p99 was 117 / 138 / 172, 114 / 141 / 175 and 116 / 139 / 173, and at most 246 in any second.
- **`two-executors-fail`** missed 404,003, 403,498 and 403,181 in all. Those with a quorum were eu-central's, in the second in which its executors were killed.
- **`gray-regions`**' three misses were eu-central's, in the second in which its executors were paused.
- **`restart-without-margin`** missed 214,031 and 233,998, all excused.
- **`executor-killed`**'s worst second had a p99 of 96 / 96 / 169 and 81 / 85 / 154. That was second 10 both times, 5 s after the kill. Until then, the worst was
  47 / 47 / 124 and 46 / 46 / 123.
- **`cascade`**'s worst second had 54 / 52 / 90 and 54 / 55 / 88, and that of **`bursts`** 53 / 59 / 88 and 53 / 52 / 89.

## Restarts

| Workload | Restart | Ready after, s |
| --- | --- | --- |
| `one-executor-fails` | eu-central-1 | 0.8; 0.8 |
| | ap-northeast-1 | 1.2; 1.1 |
| `executor-killed` | us-east-1, after the load | 0.9; 0.8 |
| `restart-without-margin` | eu-west-2 | 1.5; 2.0 |
| `two-executors-fail` | the later of eu-central's two | 1.6; 1.3; 1.2 |
| | the last of five, after a power loss of all | 4.3; 4.2; 4.0 |
| | eu-central-2, wiped | 7.9; 7.7; 7.3 |

## Open: the misses of `gray-failures`

This workload had no miss at 0269627, on another machine. Here, every miss with a quorum was a trigger from Tokyo while its links had 190 ms of
added delay, which leaves 34 ms of the window. Four seconds lost 421 to 488 each. In three of them, the p99 of both other regions rose by 30 to 60 ms too,
and in the fourth that of us-east by 10 ms. The third run had such a second just after that fault, without a miss. The worst second of `executor-killed` looks the same.

The cause was not found:

- The emulator was up to 55 ms late in the first run, which could explain that run. It was at most 14 ms late in the second, and 16 and 6 ms in `executor-killed`.
- The disk's counters were sampled every 5 ms in the third run and in the second of `executor-killed`. Neither the disk nor the sampler stalled for 25 ms under load.
- The two runs of 2571404 came last, and did not alternate with 82b23fe. They had no such second during that fault, but one of them had one 2 s after it.
  Five runs cannot tell a regression from the host.
