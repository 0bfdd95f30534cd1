# Overflow checks in release builds

## Problem

Tests, the simulator and the fuzzers ran with overflow checks, and the release build without. A slot, a time or an amount that overflowed
would have wrapped only in production. The checks were to cover the fast path too, unless they cost over 2% of the rate.

## Cost

009eef94 ran `capacity.toml` with caps at 80,000/s for 14 s, on 32 vCPUs without AVX-512. The two builds alternated, and no run missed a trigger.
The figures are microseconds of CPU time per intent.

| Pair | Stolen vCPUs, without and with | Busiest executor without | With | Change | All five without | With | Change |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.77, 1.08 | 42.60 | 43.53 | +2.2% | 188.0 | 192.3 | +2.3% |
| 2 | 2.28, 0.44 | 42.74 | 43.19 | +1.1% | 187.3 | 189.9 | +1.4% |
| 3 | 0.14, 0.09 | 42.24 | 42.58 | +0.8% | 189.0 | 184.3 | -2.5% |
| 4 | 0.02, 0.02 | 41.36 | 42.17 | +2.0% | 178.3 | 182.9 | +2.6% |
| Median | | 42.42 | 42.89 | +1.1% | 187.6 | 187.4 | -0.1% |

**The checks are on for all crates of the workspace.** The busiest executor limits the rate, and it pays 1.1% by the medians and 1.5% by the pairs' mean.
That is near the limit: the quietest pair paid 2.0%. The highest rate itself was not measured, nor a machine with AVX-512, where signing is a smaller share.
Dependencies stay unchecked, because their releases are tested that way. A program with a custom strategy has its own profile.

## What could now panic

A panic ends the executor. Clippy's `arithmetic_side_effects` listed about 1,700 lines in `crates/`, and a search added the calls of `sum`. In the core's crates, whose arithmetic
the simulator has always checked, only the lines with slots, times and amounts were read.

| Input | Result |
| --- | --- |
| A client's cursor of several groups | **Fixed.** The page's position is a sum over the groups, and an unavailable group's part is the client's own. One large number overflowed it. The sum now saturates. |
| A Solana node's JSON-RPC replies | **Fixed.** Slots and heights of any size reached additions, also a shared fallback's. A block, a position or a context above 2^48 is now a failed call, and a reported lag is cut to that. |
| Trigger times, windows, pins, compute budgets and amounts | They are bounded before their first use, or the arithmetic is checked or has 128 bits. |
| Peers, the simulated ledger, and an own node's Geyser stream | Unchanged. They are trusted not to invent slots near 2^64. |
| Stored data | Unchanged. Sizes are read from 32-bit fields, and counts from records with checksums. |
| The sum of fees in `export`'s summary | Unchanged. It overflows only beyond Solana's supply. |

The tests are `cursors_of_unavailable_groups_cannot_overflow_the_position` and `slots_and_heights_that_would_overflow_are_rejected`.
The 41 fault runs of [random-faults-at-peak.md](random-faults-at-peak.md) that had the checks had no unexpected exit.
