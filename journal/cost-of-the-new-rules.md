# What epochs, exact caps and agreed outcomes cost

0.4.0 and 757b0030 ran alternately, three times each, on one 32-vCPU machine without AVX-512. Runs of `peak.toml` and `capacity.toml` lasted 8 s.
In the first round the host took 6 to 9 vCPUs from both, and in the others at most 0.5. No run had a violation.

| Workload | Binary | Missed, by round | p99 above the floor in us-east, ms | CPU per intent, us | Bytes between regions |
| --- | --- | --- | --- | --- | --- |
| `peak.toml` | 0.4.0 | 0, 0, 0 | 21.1, 5.4, 3.3 | 61, 68, 63 | 546 to 629 |
| | new | 0, 0, 0 | 18.7, 3.2, 3.4 | 65, 64, 65 | 554 to 661 |
| | new, with caps | **27%**, 0, 0 | ∞, 4.0, 11.2 | 69, 72, 78 | 1,034 to 1,090 |
| `one-executor-fails.toml` | new | not run, 0, not run | 6.0 | 66 | 745 |
| | new, with caps | **64%**, not run, 0 | ∞, 36.6 | 56, 80 | 799, 1,125 |
| 100,000/s | 0.4.0 | 23%, 0, 0 | ∞, 96, 38 | 39, 48, 47 | 486 to 602 |
| | new | 37%, **6.8%, 13.8%** | ∞ | 37, 48, 48 | 452 to 683 |

One earlier round compared 0.4.0 with f02e2a1d, which has epochs and caps but not the state transfer or the agreement on tokens:

| Workload | 0.4.0 | f02e2a1d | With caps |
| --- | --- | --- | --- |
| `peak.toml`, 15 s | no miss, 66 us | no miss, 70 us | no miss, 76 us |
| `one-executor-fails.toml` | no miss, 64 us, 695 bytes | no miss, 66 us, 738 bytes | no miss, 74 us, 1,075 bytes |
| `redundant-bots.toml` | no miss, 68 us | no miss, 74 us; none with a token per bot either | |
| `quorate demo` | no miss | no miss | |

## Conclusions

- At the peak and without caps, the new rules cost 5% more bytes and no measurable latency.
- **The capacity fell.** 0.4.0 lands 100,000/s on this machine when it is quiet, and the new code 86,000 to 93,000. The cause is not traced, and the
  changes were not measured one by one. Outcomes are 38% larger, and requests now carry their id.
- **Caps cost 8 to 13 us and 400 bytes per intent, and are fragile.** With a quarter of the machine gone, the same load misses nothing without caps and 27 to 64% with
  them. [The profile](where-the-time-goes.md) shows sleeping workers, so the suspect is the one lock of the accounts. It was not profiled further.
