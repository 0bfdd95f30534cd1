# The fault workloads

The [runs of 0.5.0](#050-7b7d74a6) are at the end. The first sections have all 31 completed runs at 82b23fe, on one virtual machine with 32 AMD EPYC vCPUs and crypto_mb. **No run had a violation.** Time allowed only two rounds of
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

## 0.5.0 (7b7d74a6)

A release build ran each workload once, and `restart-without-margin` twice, on one virtual machine with 32 AMD EPYC vCPUs without AVX-512. These are all 15 runs. **No run had a violation.**
No earlier release ran alternately with them.

```sh
scripts/run-isolated target/release/quorate bench --workload workloads/NAME.toml --report report.json
python3 scripts/summarize_report.py report.json
```

| Workload | Intents | Missed | Uncontested, without an excuse | Contested | Worst second's p99, ms | Slowest restart, s | Stolen vCPUs | Saturated |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `executor-killed` | 480,409 | 0 | 0 | 0 | 48.5 / 47.5 / 124.2 | 1.24 | 0.04 | none |
| `executor-paused` | 481,009 | 0 | 0 | 0 | 48.6 / 46.5 / 123.7 | | 0.01 | none |
| `one-executor-fails` | 2,000,780 | 0 | 0 | 0 | 87.1 / 84.8 / 134.6 | 2.22 | 0.23 | none |
| The same with `has_caps = true` | 2,000,780 | 0 | 0 | 0 | 69.9 / 74.2 / 137.7 | 2.24 | 0.01 | none |
| `redundant-bots` | 1,601,020 | 0 | 0 | 0 | 105.2 / 89.9 / 131.8 | 2.38 | 0.01 | none |
| The same with `--token-per-bot` | 1,601,020 | 0 | 0 | 0 | 105.1 / 86.5 / 130.6 | 2.45 | 0.01 | emulator 1% |
| `replacements` | 2,399,928 | 0 | 0 | 0 | 166.7 / 198.8 / 137.0 | 2.75 | 0.14 | emulator 3% |
| `ledger-outage` | 800,462 | 0 | 0 | 0 | 86.8, in eu-central | | 0.02 | none |
| `gray-failures` | 1,681,213 | 0 | 0 | 0 | 129.1 / 128.7 / 283.7 | | 0.01 | none |
| `all-disks-slow` | 600,785 | 0 | 0 | 0 | 275.1 / 237.5 / 285.1 | | 0.01 | none |
| `empty-disk` | 879,219 | 126 | **126** | 0 | 165.7, in ap-northeast | 9.23 | 0.29 | emulator 5% |
| `outages` | 2,397,863 | 692,422 | **7,001** | 808 | ∞ | 1.52 | 0.00 | none |
| `restart-without-margin` | 800,313 | 457,132 | **16,904** | 0 | ∞ | 7.09 | 1.30 | emulator 3% |
| The same again | 800,313 | 255,268 | **8,957** | 0 | ∞ | 2.33 | 0.04 | none |

The fifteenth run was `quorate demo`, which missed none of 80,229, with a p99 of 44.4 / 43.9 / 79.1 ms.

- **`restart-without-margin` is worse than in 0.4.0**, whose runs had no miss without an excuse. [restart-without-margin.md](restart-without-margin.md#at-7b7d74a6) has the seconds.
- **`empty-disk`**'s misses were all `quorum_timeout`: 21, 38, 53 and 14 in seconds 15 to 18. The two killed executors restart at 16 and 17 s. The cause was not traced.
- **`outages`** is within the 5,914 and 9,942 of [cf0d7f7f](where-the-time-goes.md#050-cf0d7f7f).

### Shortly before 0.5.0 (15af346f)

Each workload ran once, on the same kind of machine.

| Workload | Uncontested, without an excuse | Contested | Other figures |
| --- | --- | --- | --- |
| `gray-failures` | 27 | 2 | 2.45 stolen vCPUs |
| `all-disks-slow` | 22 | 0 | 2.6 stolen vCPUs |
| `empty-disk` | 130 | 0 | |
| `restart-without-margin` | 0 | | 537,078 missed, all excused |
| `ledger-outage`, `bad-links`, `slow-disks` | 0 | 0 | |
| `gray-regions` | 0 | 16 | |
| `quorum-returns` | 0 | 1,149 | |
| `two-executors-fail` | 5 | 197 | |

### Earlier releases

[bug-fix-costs.md](bug-fix-costs.md) has the runs of 0.4.0, [release-figures.md](release-figures.md) those of 0.3.0 with its 30 minutes of random faults, and
[bug-random-workload-misses.md](bug-random-workload-misses.md#on-0a8c98f) the six runs of 380 s. The manual last gave these medians for them, with the worst run in parentheses:

| Workload | Uncontested, without an excuse | Contested |
| --- | --- | --- |
| `executor-killed`, `executor-paused`, `one-executor-fails`, `gray-failures`, `bad-links`, `ledger-outage`, `restart-without-margin`, `all-disks-slow` | 0 | 0 |
| `gray-regions` | 0 (13) | 25 (25) |
| `quorum-returns` | 0 | 1,153 (1,154) |
| `two-executors-fail` | 4 (9) | 234 (234) |

With AVX-512, the worst second of `executor-killed` had a p99 of 48 / 46 / 124 ms (76 / 76 / 131).
