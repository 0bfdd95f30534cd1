# The 30-minute run with random faults

One run at commit `428d759`: `quorate random-workload --seed 20270108`, 387 overlapping faults, 40,000/s offered,
unpinned, on a machine that was also compiling and running other clusters. **It does not meet the goal of zero violations
at peak, and must be repeated on an idle machine** with 60 GB of free disk.

| Figure | Value |
| --- | --- |
| Intents | 72,010,738: 25,289,714 submitted, 46,721,024 refused, none pending |
| Violations | 302 of `late_send`; none of another kind |
| Generator lag | 225 ms at p50 and 43 s at p99, so most triggers had expired when they were sent |
| Executor memory | 510 to 560 MB at the start, 600 to 730 MB at the end, 2.1 GB at most |

## The late sends

The report keeps 100 of the 302. All 100 arrived within the same tenth of a second, from three senders, 2,196 to
2,425 ms late, at the moment when a `ledger_delay` of 2,426 ms released its last submissions. That pointed to the checker:
`classify_send` subtracted an injected delay only if the arrival lay within 2 ms of the fault's end plus that delay, and
applied the emulator's measured stall afterwards. A stall at that edge lost the whole injected delay.

A reproduction confirmed it: six `ledger_delay` faults of 1,200 ms at 3,000/s, with 132 stalls of 20 to 100 ms of the
emulator's ledger relay, gave 3,868 `late_send`. The checker now subtracts the stall first, and counts all 3,868 of the
same evidence as stalled sends. A copy that is late without both, or whose stall does not reach back to the fault's
last release, is still a violation. The run's other 202 reports were not kept, so their cause is inferred.

The generator's lag had a cause of its own, fixed since (`baseline.md`).

## The second run

At `c423a78`, with the same seed, pinned, on an otherwise idle machine whose host took 0.5 vCPUs on average:

| Figure | Value |
| --- | --- |
| Intents | 71,998,165: 61,780,932 submitted, 10,217,233 refused, none pending |
| Violations | 0. The emulator's measured stalls held 1,355 sends past their deadline. |
| Missed | 13,699,557, of which 84,969 were contested and 931,439 had three executors that the checker counts as healthy |
| Executor memory by five minutes, median (largest), MiB | 754 (1,010), 620 (1,069), 571 (779), 846 (1,149), 987 (1,268), 650 (1,143) |
| Restarts | 164; the slowest took 21 s |

The 931,439 fall in 187 of the 1,800 seconds and were not traced. Three of the largest follow the end of a `feed_lag`
beside two other faults, when the target may still be behind. The checker of this run excused a send that preceded a
`ledger_delay` by up to 1 ms; that was tightened afterwards. 93 requests were reported as invalid, for an unknown reason.

## The third run

[release-figures.md](release-figures.md#thirty-minutes-of-random-faults) has the run at 0269627.
