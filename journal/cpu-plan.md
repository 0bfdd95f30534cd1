# Dividing one machine's CPUs

**Problem.** On 32 cores, a third shard per executor leaves seven CPUs for the emulator, the ledger and the bots, and the
emulator alone has 1.9 cores of work at 40,000/s.

The runs lasted 3 to 5 s, on a 32-core virtual machine whose host has other tenants. Runs in which the host withheld so much
CPU time that every variant missed a third or more are left out. A plan is written as CPUs per executor / emulator /
ledger / bots, and latencies are for us-east (floor 41.25 ms). No run had a violation.

| rate | plan | missed | p99 of each run, ms |
| --- | --- | --- | --- |
| 40,000/s | **4/4/4/3, CPU 31 free** | 0 | 43.4, 44.2, 46.1, 47.6, 48.1, 49.4 |
| | 5/3/2/2 | 0 | 44.7, 44.9, 45.1, 46.5, 48.0, 49.0 |
| | 5/2/3/2 | 0 | 45.2, 46.4, 50.0 |
| 60,000/s | 4/4/4/3 | 10,695 and 18,662 | |
| | not pinned | 5,978 and 4,030 | |
| 70,000/s | 5/3/2/2 | 27,992 to 58,366 | |
| | 5/2/3/2 | 0 | 47.8, 47.8, 47.9 |
| | **5/2/3/2, spare verifiers** | 0 | 50.8, 54.3, 55.9 (on a busier host) |
| 80,000/s | 5/2/3/2, spare verifiers | 0, 5,593, 13,360, 15,625, 24,043 | |
| | not pinned | 2,636 and 21,544; 8 and 12,068 with three relay threads instead of four | |
| 90,000/s | 5/2/3/2 | 74,346 and 77,171 | |
| | 5/2/3/2, spare verifiers | 35,533 and 57,164 | |
| | not pinned | 28,291 and 41,769 | |
| `bursts.toml` | not pinned | 1,091 and 978; 2,835 and 4,420 with six relay threads | |

- **The disk's interrupts** and the kernel worker that completes writes are on CPU 31. With a verifier there the executors'
  sync p99 was 1.7 to 1.9 ms in quiet runs; with the CPU free it was 0.8 ms.
- **Two CPUs limit the ledger** at 70,000/s. Receipts come late, the backups send their copies, and the backlog grows.
  Spare verifiers run at idle priority on the executors' I/O CPUs, and take a batch only when the others are busy.
- **Two CPUs limit the emulator** from about 80,000/s, where it is 2 to 5 ms late at p99.

**Choice.** 4/4/4/3 up to 44,000/s, 5/2/3/2 with spare verifiers up to 81,000/s, and no pinning above. 120,000/s does not
fit: without pinning, one intent at 90,000/s cost about 300 us in all processes, which would be 36 cores.
