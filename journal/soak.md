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
