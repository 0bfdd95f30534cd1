# An ingress with wrong bytes rejected its triggers

## Problem

In `restart-without-margin.toml` both executors of eu-central build wrong bytes, and a third restarts. After its return,
9,000 to 13,000 triggers per second still missed: 78,736 and 71,893 with a quorum in two runs on a busy machine. The
lasting misses were all eu-central's, and one run had them before the kill, so the restart was not the cause.

## Cause

Admission measures the time from a request to its certificate. A vote travels as a check that only equal bytes match, so a
divergent ingress sees no certificate, and each request seemed to wait until its block. Any burst that congested a quorum
for a moment then began an overload with a queue that no rejection could shorten.

## Why the simulator did not show it

`load` runs at a scale of 0.2. The workload rejected nothing at scales of 0.2 and 0.5, nor with 15% or 30% higher costs.
Four seconds of sharper bursts (70% in 60 ms) rejected nothing at 0.25, and 15,506 of 159,649 at the full scale. The likely
reason, which was not isolated, is that the retry budget's capacity and timed refill do not scale. At a low rate the
ingress can therefore request the full votes. **Repeat a run with `--scale 1` before trusting it about repairs.**

## Options

| Option | Rejected in the short scenario |
| --- | --- |
| Admission that prolongs an overload only during congestion | 20,437 |
| With that, **a request completes when a quorum's unreadable votes have one check** | **0** |

Not built: reporting a divergent executor as slow, so that bots leave it. That would move its gateway's work to the three
executors that must already sign everything, and one bot can cause a mismatch. Counting the landing's report would not work
on a ledger without receipts.

## Real processes

Three alternating runs of each commit on 32 cores without AVX-512, with 0.1 to 2.6 stolen CPUs. The second commit also has
other changes, among them the first option above.

| | 7a7e3c8 | e3a8898 |
| --- | --- | --- |
| Missed with a quorum | 63,103; 116,251; 80,900 | 2,344; 2,054; 1,670 |
| Missed from 2 s after the restart | 49,785; 66,915; 71,764 | 0; 0; 0 |
| Ready after, s | 0.78; 1.02; 0.90 | 1.15; 1.13; 1.20 |

[restart-without-margin.md](restart-without-margin.md) traces the remaining misses, and replaces the rule of equal checks.
