# The figures of 0269627

The runs behind `docs/performance.md`, which has further medians from the same reports. Machine A is a 32-vCPU EPYC with crypto_mb, and machine B one without AVX-512. No run had a
violation. Each cell lists its runs in their order.

## Old against new, machine A

The four commits alternated, each with its own testbed. b67e188 is version 0.1.0. The host took 1.1 to 4.0 vCPUs from the second
round's peaks of the three newer commits, and 0.7 to 1.6 from its cascades. Otherwise it took under 0.6; b67e188's first peak has no figure.

| Commit | `peak.toml`, 15 s: p99 of us-east; of ap-northeast, ms | us per intent | `cascade.toml`: missed of 1.04 million | 120,000/s for 10 s: missed of 1.2 million |
| --- | --- | --- | --- | --- |
| b67e188 | 49.0, 58.3, 85.7; 84.8, 93.5, 121.5 | 62, 63, 61 | 410,341; 533,279; 412,565 | 620,937; 658,112; 598,990 |
| fdfd5ff | 46.0, 54.3, 48.1; 81.8, 93.4, 84.8 | 87, 85, 87 | 233,132; 400,753; 292,450 | 382,732; 504,974; 315,193 |
| b289f67 | 48.0, 60.2, 46.1; 84.2, 97.7, 82.6 | 82, 67, 83 | 0; 62,711; 2,843 | 215,897; 266,333; 25,818 |
| 0269627 | 44.4, 55.0, 45.0; 79.9, 91.8, 80.9 | 48, 57, 52 | 0, 0, 0 | 0, 0, 0 |

No peak had a miss. These runs have only 0269627:

| Workload | Stolen vCPUs | Missed | p99 of us-east; of ap-northeast, ms |
| --- | --- | --- | --- |
| 150,000/s for 10 s, at 27, 30 and 32 us | 0.01, 0.01, 0.03 | 0; 110,944; 0 | 45.0, ∞, 53.1; 80.4, ∞, 99.2 |
| `bursts.toml` | 0.00, 0.01, 1.56 | 0, 0, 0 | 44.3, 46.0, 57.9; 79.5, 81.1, 101.6 |
| `executor-killed.toml`, worst second | 0.01, 0.01, 3.70 | 0, 0, 0 | 44, 48, 76; 123, 124, 131 |

## Machine B

b289f67 and 0269627 alternated. The host took under 0.2 vCPUs from the runs of 0269627.

| Workload | b289f67 | 0269627 |
| --- | --- | --- |
| Peak: p99 above the floor in us-east; in ap-northeast, ms | 4.3, 3.2, 6.3; 5.0, 3.8, 7.2 | 3.2, 3.4, 3.4; 3.6, 3.9, 3.9 |
| Peak: us per intent | 89, 90, 88 | 60, 61, 62 |
| `--no-pinning`: the same p99 | 13.4, 20.1, 14.5; 28.4, 58.9, 63.6 | 9.6, 10.2, 6.3; 10.7, 10.7, 7.5 |
| 16 CPUs: missed | 92,056; 2,588; 243,994 | 0, 0, 0, with us-east 12.4, 8.7 and 15.3 ms above its floor |
| `bursts.toml`: missed | 345, 210, 649 | 0, 0, 0, at most 12.9 ms above a floor |
| `cascade.toml`: missed | 41,125; 79,939; 64,256 | 0, 0, 0; worst second 103, 127, 123 ms |

The fault workloads ran three times each, on 0269627 or on 6716c77, which has the same code. Only two had misses with a quorum.
`gray-regions.toml` had 0, 0 and 13, the last with 0.51 stolen vCPUs, and 25, 25 and 22 contested ones. `two-executors-fail.toml` had
413, 1,495 and 5,530, and 251, 249 and 257 contested ones. Neither was traced.

## The sweep on fresh seeds

| Scenarios | Uncontested misses | Contested misses | Contested under one fault |
| --- | --- | --- | --- |
| 1,000 from 700000, up to 2,000/s | 209 | 93 | 9 |
| 300 from 710000, up to 40,000/s | 1,189 | 78 | 16 |

Every uncontested miss had two faults. The 1,189 are seed 710216: of three executors, one is cut off in one direction, a vote excludes
it, and another has a slow disk. That is the first kind in [avoidable-misses.md](avoidable-misses.md#what-remains). It lasts as long as both faults.

## Thirty minutes of random faults

`quorate random-workload --seed 20270109` on machine A had 434 faults. The host took 1.47 vCPUs on average, and the generator and the
emulator were reported as saturated. Of 71,989,841 intents none stayed pending, none landed late, and none had a violation.

20,116,358 missed, of which 125,783 were contested and **4,295,090 had no excuse**. That is 6.0%, against 1.3% in the
[previous run](soak.md#the-second-run). The seed and the checker differ, so the two do not compare the code.

Of those misses, 96% are in 131 seconds that each have over 10,000. The two longest periods are 1,657 to 1,688 s (1.11 million) and 1,603 to
1,624 s (0.84 million). The first follows a power loss of all, after which three executors took 41 s to become ready. The second ends as two
recoveries of 80 and 33 s end. The checker excuses a recovery for 2 s, or 5 s in a cold start. One wiped executor took 55 s with 16 million
outcomes, beside lighter faults. Slow recovery with a long history is therefore the first suspect, but the causes were not traced.

## Audits

| Audit | Size | Violations |
| --- | --- | --- |
| `run_audit.py`, seed 4107; seed 4108 with `--failed-percent 20` | 3,150 and 4,262 landings | 0 |
| `run_sdk_audit.py` | 677,712 landings | 0 |
| `run_upgrade_audit.py` from fdfd5ff and from b289f67, each also with `--crash` | 5,617 to 6,139 ids | 0 |

Four upgrade audits were first started at once, and three got a 401 before their upgrade, presumably from the fourth's cluster. They passed one at a time.

## Findings of the last review

These were read and not run. None is a double landing or a false refusal.

- A route between peers that grows by over 25 ms in small steps, on a link that loses a datagram in every 300 ms, counts as a queue until
  the loss pauses. Duplicates stop and catch-up slows.
- The test of an overloaded link lost its bounds on delay together with the limit on live traffic ([link-controller.md](link-controller.md)).
  Its bound on the delivered share of repair traffic no longer holds either: 4.2 and 23% were measured, against 5 to 20%.
- The simulator's check of refunds sums all periods, so with short periods it can miss a lost refund.
- A stop directly after a resume might be confirmed from the earlier stop's view, if the control thread stalls between the two. No schedule was reproduced.
- The bound on a backup's deadline (501c8af) has no test.

Counting a recovering peer's feed for the pin ([restart-without-margin.md](restart-without-margin.md)) was considered and not built. During the
recovery it would turn rejections, which leave an id unused, into refusals.

# The figures of a217100

It differs from 82b23fe only by a removed relay. [fault-workloads.md](fault-workloads.md) has the workloads with faults.

| Machine B, alternating | 2571404 | New |
| --- | --- | --- |
| `peak.toml` in full at 82b23fe: p99 above the floor of us-east | 3.9, 3.2, 10.5, 9.8, 8.6 | 3.0, 3.0, 13.5, 6.7, 32.4 |
| Of eu-central | 3.9, 3.1, 10.9, 10.0, 8.6 | 2.9, 2.9, 13.9, 6.9, 31.4 |
| Of ap-northeast | 4.5, 3.5, 11.0, 10.9, 9.6 | 3.1, 3.1, 14.1, 7.3, 44.3 |
| Stolen vCPUs | 0.15, 0.01, 1.78, 3.08, 1.79 | 0.01, 0.01, 5.83, 0.94, 2.26 |
| `executor-killed.toml`: worst second of us-east; of ap-northeast | 47, 45, 49; 124, 123, 124 | 47, 48, 48; 123, 123, 124 |
| `gray-failures.toml`, first 22 s: bytes between regions | 919, 922, 918 | 846, 845, 845 |

None of these runs had a miss or a violation. The last peak had a second with a p99 of 221 ms, which was not traced. The runs with faults had
at most 0.36 stolen vCPUs, and none of the slow seconds that a busier host showed at 82b23fe.

| Sweep | Commit | Uncontested misses | Contested under one fault |
| --- | --- | --- | --- |
| 1,000 from 900000, up to 2,000/s | 82b23fe | 145 | 9 |
| 300 from 910000, up to 40,000/s | 82b23fe | 0 | 0 |
| 1,000 from 920000, up to 2,000/s | a217100 | 36 (920028, 920263, 920270, 920853) | 3 |
| 300 from 930000, up to 40,000/s | a217100 | 0 | 6 |

Every uncontested miss had two faulty executors. The safety simulation passed 20,000 new seeds at 82b23fe and 10,000 at a217100. One round of
every scenario of `run_audit.py`, the SDK audit (585,449 landings) and the four upgrade audits had no violation.
