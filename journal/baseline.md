# The baseline for speed work

`v0.1.0` is commit `b67e188b5e622c50682e006ce54940312e6912e8`, the first on which `peak.toml` ran at 40,000/s without a
miss. Three runs of 10 s on 32 vCPUs:

| Run | p50, ms | p99, ms | Missed | Bytes between regions | Copies | Executor CPU, us |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 45.0 / 45.0 / 80.4 | 48.8 / 49.3 / 86.3 | 0 | 1,079 | 1.08 | 63 |
| 2 | 44.0 / 43.9 / 79.1 | 48.7 / 48.2 / 83.6 | 0 | 1,084 | 1.02 | 66 |
| 3 | 44.2 / 44.1 / 79.3 | 46.9 / 47.2 / 86.6 | 0 | 1,084 | 1.03 | 66 |

The one run of `scripts/test` at the tag, on a loaded machine, stopped at a gateway test whose fixture lost its port to
another connection. That race was fixed later; the tests after it were not run at the tag.

## Against the tag

A first alternating comparison ran on a host that withheld 6 to 10 of the vCPUs. Neither version sustained the rate: the
tag missed 79%, 38% and 23%, and commit `4db84b8` missed 71%, an unrecorded share, and 14%. On that host
`one-executor-fails.toml` missed 52% and reported 26 violations, whose kind the output did not keep. Four attempts
to reproduce them gave no violation: three on 10 to 12 cores, and one with real-time threads taking a third of each CPU.
`stalled-threads.md` has the likely cause.

The second, against `ec7aaab`, ran on a host that withheld 1 to 2 vCPUs. Runs of 10 s, alternating, none with a miss:

| Seed | p99 of the tag, ms | p99 of `ec7aaab`, ms | Generator lag p99, ms | Bytes between regions |
| --- | --- | --- | --- | --- |
| 910 | 47.7 / 47.7 / 83.6 | 52.4 / 52.4 / 89.0 | 1.4, 3.5 | 1,011, 555 |
| 911 | 50.9 / 51.0 / 88.0 | 52.3 / 52.6 / 89.8 | 2.1, 4.1 | 1,005, 538 |
| 912 | 50.6 / 50.6 / 87.2 | 50.3 / 50.3 / 86.2 | 1.5, 4.5 | 1,103, 719 |

**The later commit is not faster.** Its median p99 is 1.7 ms higher, and the generator's own lag, which counts toward
latency, is 2 to 3 ms higher at p99. The likely cause is that pacing threads now share their bots' CPUs. That change
stopped the generator from falling behind, and is the first thing to revisit for the p99. The gains since the tag are
the traffic between regions, and the behaviour under faults (`overload.md`).

## Other gains

- HTTP at 10,000/s had a p99 of 154 to 192 ms. Growing the descriptor table before any thread starts, together with
  pacing each bot from its own CPU, gave 45 to 81 ms (one run each).
- `redundant-bots.toml` missed 43,339 triggers in one run because the generator fell 350 ms behind. With each pacing
  thread on its bots' CPU it missed none (one run).
- The preferred pair against excluding only the suspected, at 40,000/s without collisions (one run each): p50 in us-east
  44.95 against 43.97 ms, equal elsewhere; 1,678 against 658 bytes per intent. The p99 differed by less than the noise.
  `collision-policy.md` has the misses.

## After polling and the generator's fix

`c423a78` against the tag: whole runs of `peak.toml`, alternating, none with a miss or a violation. Steal is in vCPUs.

| Seed | The tag: steal, p50 and p99 in ms | `c423a78`: steal, p50 and p99 in ms |
| --- | --- | --- |
| 4100 | 0.21; 44.0 / 44.0 / 79.2; 47.6 / 47.6 / 83.6 | 0.40; 43.0 / 43.0 / 78.1; 46.0 / 46.0 / 82.1 |
| 4101 | 0.04; 44.0 / 43.9 / 79.1; 53.8 / 53.8 / 89.3 | 0.04; 42.7 / 42.7 / 77.8; 43.6 / 43.6 / 79.1 |
| 4102 | 0.07; 43.9 / 43.9 / 79.1; 52.5 / 52.4 / 87.9 | 0.16; 42.8 / 42.8 / 77.9; 44.5 / 44.5 / 80.3 |
| 4103 | 0.45; 44.1 / 44.1 / 79.3; 47.9 / 47.7 / 83.7 | 1.25; 43.8 / 43.8 / 79.2; 48.6 / 48.5 / 85.1 |

The median p99 in us-east fell from 50.2 to 45.3 ms. Most of that is the harness: the generator's lag at p99 was 2.5 to
10 ms and is 0.2 to 0.7 ms. The p50 fell by 1.1 ms. The machine used 15% more CPU time, for polling.

## The second baseline

`7abde16` is the baseline of the speed work after the release fdfd5ff: the first commit with the fixes to wrong answers. The links'
congestion control and the shard's rewrite were already in it, so it understates that work, and it was not benchmarked by itself.
The comparison is therefore with fdfd5ff.

fdfd5ff and `224655b` with crypto_mb ran alternately, three times each, on a host with other tenants. Each figure is followed by the
mean number of stolen vCPUs. No run had a violation.

| Workload | fdfd5ff | `224655b` |
| --- | --- | --- |
| `peak.toml` for 15 s: p99 in us-east, ms | 188.1 with 3,760 missed (3.7), 50.7 (0.4), 67.9 (2.4) | 69.4 (3.2), 49.4 (0.5), 67.1 (2.5) |
| Its bytes between regions per intent | 727, 599, 609 | 519, 539, 533 |
| `cascade.toml`: missed | 42% (1.7), 29% (0.1), 37% (1.7) | 18% (2.5), 0.05% (0.6), 5.9% (0.7) |
| Its bytes between regions per intent | 5,604, 4,244, 5,054 | 545, 582, 686 |
| `capacity.toml` for 8 s: landed per second | 61,000 (3.0), 74,000 (0.2), 71,000 (1.5) | 73,000 (2.0), 86,000 (0.8), 94,000 (0.3) |

At equal stolen time the peak's p99 did not change, although no thread polls any more. The gain is under overload. With two or more
vCPUs stolen, single runs of the new commit had 1 to 17 late landings but no late send.

`93d7642` on a host that stole 5 to 6 vCPUs missed 117,338 of `gray-failures.toml`, also between its faults, with 243 late landings,
and 268 of `bad-links.toml`. The other single runs in `docs/performance.md` are from these two commits and the next.

`3d0e05d` then ran alone on a quieter host. Its four runs of `peak.toml` had a p99 of 43.8, 44.1, 45.4 and 49.0 ms in us-east, with 0.0,
0.0, 0.4 and 1.2 vCPUs stolen. Three workloads still missed with at most 0.3 stolen, so the host is not their cause:

| Workload | Missed | Where |
| --- | --- | --- |
| `gray-failures.toml` | 17,614 | 17,071 in seconds 16 to 20, the 190 ms delay of ap-northeast, whose floor is then 266 ms; 543 at the start of the first cap |
| `bad-links.toml` | 256, and 3 late landings | Seconds 8 to 14; 210 were refused as `ledger_timeout` |
| `cascade.toml` | 44,276 and 6,439 | The phase of 100,000/s. 18,750 and 6,435 were refused as `ledger_timeout`, and the ledger got 1.8 copies per intent. |

The cascade's plan gives the emulator one CPU, which was 99% busy in an earlier run, and the ledger three. Whether they or the executors
delay those copies was not measured.

## Against the first baseline

`b67e188` and `2d92a77` with crypto_mb ran `peak.toml` alternately, three times each for 15 s, with at most 0.11 vCPUs stolen.
No run had a miss or a violation.

| | `b67e188` | `2d92a77` |
| --- | --- | --- |
| p99 in us-east, ms | 57.6, 95.8, 68.8 | 43.8, 43.7, 44.2 |
| p99 in eu-central, ms | 57.8, 96.3, 69.0 | 43.7, 43.6, 44.2 |
| p99 in ap-northeast, ms | 93.3, 134.5, 104.8 | 79.3, 79.1, 80.0 |
| p50 in us-east, ms | 43.9, 43.7, 43.9 | 43.1, 43.0, 43.1 |
| p99 of the generator's lag, ms | 14.1, 51.7, 25.3 | 0.2, 0.2, 0.2 |
| Bytes between regions per intent | 1,018, 1,020, 1,019 | 538, 539, 539 |
| Executor CPU per intent, us | 65, 62, 65 | 90, 89, 89 |

Nearly all of the gain in the p99 is the old generator's lag, not the executors. At this rate the executors now use more CPU time
than they did, which was not profiled.
