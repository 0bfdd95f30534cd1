# What the fixes cost

## The fixes after 0.5.0

A virtual machine with 32 AMD EPYC vCPUs ran b04cc8c7 and 4737d368 alternately. The host withheld vCPUs in the first two pairs, which makes batches larger, so only the third compares well. No run had a violation.

| `peak.toml` | Missed of 1,202,386 | p99 above the floor in us-east, ms | Executor CPU per intent, us | Withheld vCPUs |
| --- | --- | --- | --- | --- |
| b04cc8c7 | 0; 0; 0 | 21.7; 13.8; 4.4 | 54.9; 64.1; 66.3 | 6.5; 3.1; 0.0 |
| 4737d368 | 0; 0; 0 | 24.7; 17.6; 6.1 | 54.3; 60.9; 67.4 | 7.9; 4.5; 0.0 |

The p99 is higher in all three pairs, by 1.7 ms in the quiet one, in which the signers per intent also fell from 4.80 to 4.08. That is not traced. [Overflow checks](overflow-checks.md) cost about 1.1% of the CPU time. The highest rate was not measured.

| One run each | Commit | Missed |
| --- | --- | --- |
| `quorate demo` | 4737d368 | 0 |
| `one-executor-fails.toml` | 4737d368 | 0 of 2,000,780 |
| The same with caps | 38bd72e7 | 0 of 2,000,780 |
| `outages.toml`, with a quorum | b04cc8c7; 4737d368 | 49,126; 7,469 |

The changelog lists the new waits, and each bug's file has its own cost. A restart of all five takes about 0.4 s longer on the simulated ledger, and 7 s in all under Tower. The wait of three or four executors that restart together was not timed.

## The fixes after 2571404

A quiet virtual machine with 32 AMD EPYC vCPUs ran each workload three times. The host took at most 0.05 vCPUs, and no run had a violation.
Each cell lists its runs in their order.

### The peak, alternating with 2571404

| Commit | Missed of 1,202,440 | p99 above the floor in us-east, ms | In Tokyo | Executor CPU per intent, us | Bytes between regions per intent |
| --- | --- | --- | --- | --- | --- |
| 2571404 | 0; 0; 0 | 3.5; 3.3; 3.3 | 3.9; 3.7; 3.7 | 63; 61; 60 | 603; 605; 606 |
| c163010 | 0; 0; 0 | 3.3; 3.5; 3.1 | 3.6; 3.9; 3.4 | 63; 63; 61 | 611; 610; 612 |

The fixes cost about 6 bytes per intent. The other differences are within the runs' range. `peak.toml` sets no cap, so the messages that count
a landing against one are not measured. Each bug's file has its other costs.

### Fault workloads

| Workload | Commit | Intents | Missed without an excuse | Contested |
| --- | --- | --- | --- | --- |
| `all-disks-slow.toml` | e0b1401 | 600,785 | 0; 0; 0 | 0; 0; 0 |
| `quorum-returns.toml` | e0b1401 | 558,915 | 0; 0; 0 | 1,154; 1,153; 1,150 |
| `gray-failures.toml` | c163010 | 1,681,336 | 0; 0; 0 | 0; 0; 0 |
| `bad-links.toml` | c163010 | 1,037,696 | 0; 0; 0 | 0; 0; 0 |
| `two-executors-fail.toml` | c163010 | 2,401,517 | 4; 9; 4 | 234; 233; 234 |

The contested counts include the periods without a quorum. The 4 to 9 misses were not traced. The 30-minute run was not repeated.

### The simulator

Seed 2300896 failed the check of the spending caps on 5f7c0b0. [bug-cap-counts-too-much.md](bug-cap-counts-too-much.md) has that kind and its fix.

### The fixes after 7eb1caa

Each figure is one run on the same kind of machine, without a violation. The send lease, the mirrored log frames and the comparison of landings are in both commits.

| Workload | Missed without an excuse at 0ed86a0 | At 1450f7e |
| --- | --- | --- |
| `peak.toml` | 0, while the host took 4.9 vCPUs | 0; p99 3.5 ms above the floor in us-east, 65 us of CPU and 610 bytes per intent |
| `all-disks-slow.toml`, `quorum-returns.toml` | 0 | 0 |
| `one-executor-fails.toml` | not run | 0 |
| `two-executors-fail.toml` | 1, and 240 contested | 2, and 240 contested |
| `gray-regions.toml` | 2, and 10 contested | not run |
| `ledger-outage.toml`, `restart-without-margin.toml`, `bad-links.toml` | 0 | not run |

No workload has a cap or a custom strategy, so the costs of the order near a cap and of a strategy's thread are not in these figures.

On a28e038, 10,000 fresh seeds from 48000000 passed. The 10,000 before them had found [one failure](bug-landing-counted-in-old-period.md). All 27 mutations were caught at 84067ac.

### With peer protocol 6

One run each at b47fb7c, on a quiet machine with 32 vCPUs. The shared times of outcomes and the last changes to the order near a cap came later. No run had a violation.

| Workload | Missed with a quorum | Other figures |
| --- | --- | --- |
| `peak.toml` | 0 of 1,202,440 | Worst p99 of a second 87.8 ms; 66 µs of executor CPU and 609 bytes between regions per intent |
| `all-disks-slow.toml`, `ledger-outage.toml` | 0 | |
| `two-executors-fail.toml`, `quorum-returns.toml`, `gray-regions.toml` | 0 | 241, 1,156 and 11 contested misses |
| Seconds 122 to 153 of the random workload 20270111 | 84,522 | Earlier runs missed 26,811 to 76,356 |

At 73deae6, all 27 mutations were caught, and [2 of 10,000 fresh seeds](bug-unsynced-fee-payer-refuses-landing.md) failed. The only later change to the core withdrew [a fix](bug-one-way-cut-blocks-restart.md).

### With peer protocol 7

`peak.toml` on a quiet machine with 32 vCPUs, alternately on 2571404 and on c780f06. No run had a violation.

| Run | Commit | Missed of 1,202,440 | p99 above the floor, ms | Executor CPU per intent, µs | Bytes between regions per intent |
| --- | --- | --- | --- | --- | --- |
| 1 | 2571404 | 0 | 4.3, 4.3, 4.9 | 64 | 603 |
| 2 | c780f06 | 0 | 3.4, 3.3, 3.7 | 64 | 616 |
| 3 | 2571404 | 0 | 3.3, 3.2, 3.7 | 62 | 604 |
| 4 | c780f06 | **7,580** | 122, 172, 172 | 62 | 620 |
| 5 | 2571404 | **15,359** | unbounded, 51, unbounded | 61 | 605 |
| 6 | c780f06 | 0 | 3.5, 3.4, 3.8 | 65 | 615 |

Runs 4 and 5 followed each other, and each missed for a few seconds, mostly by rejections. No CPU time was stolen, so a stall of the shared disk is the guess; it was not traced.
Otherwise the fixes cost 2% more traffic, and no latency or CPU time that these runs can show.

The other workloads, on c780f06, had no violation either:

| Workload | Missed with a quorum | Contested misses |
| --- | --- | --- |
| `all-disks-slow.toml` | 0; 0; 0 | |
| `quorum-returns.toml` | 0; 0; 0 | 1,154; 1,152; 1,155 |
| `two-executors-fail.toml` | 2; 12; 4 | 241; 240; 240 |
| `gray-regions.toml`, one run | 1 | 15 |
| `ledger-outage.toml`, `restart-without-margin.toml`, `bad-links.toml` and `restarts.toml`, one run each | 0 | |

At cdb504a, 10,000 fresh seeds from 95000000 passed. All 27 mutations were caught, 18 there and 9 at 263a764. The only later change to the protocol crate raised the peer protocol's version.
At 2fce437, `quorate demo` had no miss and no violation, and `tests/audit/run_upgrade_audit.py` upgraded a loaded cluster of 2571404 with every answer intact.

### Directory format 6

The files `pending-landings`, `own-prices` and `idle-balances` are new, and `parity` groups a sparse segment differently. The first start raises the version of the control files in place, which is no move. 0a8c98f then rejects the directory.
