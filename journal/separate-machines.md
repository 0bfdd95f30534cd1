# Runs on separate machines

[docs/separate-machines.md](../docs/separate-machines.md) has the method and the current figures. The emulator's links
have no bandwidth limit by default. These carry about 1.1 Gbit/s per machine, which showed three bugs.

## Bugs

| Symptom | Cause | Change | Result |
| --- | --- | --- | --- |
| After a healed partition, a fifth of the triggers still missed 12 s later (run 7) | The backlog overflowed the transmit queue, and the loss turned duplicates on. Each link probed alone for one round trip, which never emptied a queue that four links and the ledger's traffic share. With duplicates off, the cluster recovered in 2 s (run 8). | Loss that takes both copies suspends duplicates at once (57f7775) | Recovery in 2.5 s (run 16). Duplicates still repair 1% random loss (17, 36). |
| Alarms for a landing without votes, after a pause and under congestion (6, 7) | The period in which such a landing counts began at the slot known before the pause, and ignored lost datagrams | It begins 1 s later, and heavy loss ends it (3df5ad0) | No alarm in runs 16, 17 and 34 |
| With `mtu_bytes = 9000`, 40% missed at 60,000/s on links without drops (12, 13, 15) | The link advertised payloads of 8,949 bytes and discarded those above 8,192 | It advertises at most 8,192 (3df64a4) | 9% missed at 70,000/s, at the ledger's link (28) |

The first guess for the third was that the tunnel starved pinned threads. An unpinned run failed in the same way.

## Late sends

The checker subtracts the topology's 1 ms from each arrival, so it reports network queueing as a late send. Run 28 had
688,115 reports. A capture on all five executors' interfaces had 8,629,143 copies and dropped none: 22 left after their
deadline, 4 of them by more than 2 ms, the latest by 3.9 ms. Preemption inside the system call would explain those, but
was not traced. Other runs have only indirect evidence, such as a longest ping to the ledger above the largest listed
lateness: 598 against 569 ms in run 8, and 487 against 343 ms in run 19. The capture of run 15 is no evidence, because
a third of its copies could not be matched to a history.

## Not fixed

- **Copies to the ledger have no budget.** When its link saturates, receipts are late, and every executor sends and
  repeats: 6.8 copies per intent in run 28, of which 2.5 arrived. A budget must still repair a lossy ledger link.
- **Congestion without loss of both copies** was not tested, and overload still inflates peer traffic (31).
- **A slow executor costs its own region's bots.** With 3.5 of its 8 cores stolen by the host, ap-northeast-1 stayed
  in use, and up to a quarter of that region's triggers missed although four executors were healthy (32, 33, 35).
  The SDK now avoids such an executor ([hedging.md](hedging.md)); that was tested on one machine only.

## Every run

`+` marks a commit plus changes that landed later: 57f7775 and 3df5ad0 on 8685df0, and 3df64a4 on 08c7755. "Pinned" is
`--cpus 0-7`. "Steal" means that the host took 2.6 to 3.7 cores from ap-northeast-1. Misses include the triggers of bots
without a quorum. No run had a violation other than `late_send`.

| run | commit | intents/s; conditions | intents | missed | p99 in ms: us / eu / ap | `late_send` |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | d9b71d9 | 10,000; pinned | 100,043 | 0 | 54 / 54 / 98 | 0 |
| 2 | d9b71d9 | 40,000; pinned | 600,965 | 0 | 80 / 73 / 129 | 0 |
| 3 | d9b71d9 | 40,000 | 600,965 | 0 | 85 / 73 / 132 | 181 |
| 4 | d9b71d9 | 80,000 | 799,244 | 595,795 | ∞ / ∞ / ∞ | 89,526 |
| 5 | d9b71d9 | 80,000; pinned | 799,244 | 649,134 | ∞ / ∞ / ∞ | 65,130 |
| 6 | d9b71d9 | 40,000; pinned; the four single faults (no miss), then power loss of all | 2,999,114 | 476,968 | ∞ / ∞ / ∞ | 6,179 |
| 7 | 7119027 | 40,000; pinned; three partitions, power loss of all | 2,999,114 | 862,028 | ∞ / ∞ / ∞ | 157,371 |
| 8 | 7119027 | 40,000; pinned; `redundancy = "never"`; eu-central partitioned for 4 s | 800,368 | 48,260 | 149 / ∞ / 190 | 53,293 |
| 9 | 7119027 | 40,000; pinned | 1,198,900 | 0 | 73 / 78 / 132 | 48 |
| 10 | 7119027 | 50,000; pinned | 749,462 | 0 | 82 / 111 / 156 | 429 |
| 11 | 7119027 | 60,000; pinned | 899,261 | 387,210 | ∞ / ∞ / ∞ | 132,143 |
| 12 | 7119027 | 60,000; pinned; `mtu_bytes = 9000` | 899,261 | 355,449 | ∞ / ∞ / ∞ | 31,696 |
| 13 | 7119027 | 80,000; pinned; `mtu_bytes = 9000` | 1,198,861 | 800,146 | ∞ / ∞ / ∞ | 25,604 |
| 14 | 8685df0+ | 60,000 | 599,335 | 279 | 131 / 135 / 170 | 2,534 |
| 15 | 8685df0+ | 80,000; `mtu_bytes = 9000` | 799,244 | 460,149 | ∞ / ∞ / ∞ | 26,520 |
| 16 | 8685df0+ | 40,000; two partitions, power loss of all | 1,998,359 | 371,401 | ∞ / ∞ / ∞ | 20,818 |
| 17 | ea1bee5 | 40,000; the four single faults, 1% loss | 2,398,717 | 0 | 72 / 64 / 129 | 1 |
| 18 | ea1bee5 | 40,000; a machine replaced | 3,198,721 | 0 | 109 / 81 / 125 | 12 |
| 19 | 08c7755+ | 40,000 | 800,368 | 0 | 107 / 168 / 207 | 22,237 |
| 20 | 08c7755+ | 50,000 | 749,462 | 0 | 88 / 81 / 156 | 0 |
| 21 | 08c7755+ | 60,000 | 899,261 | 3,936 | 256 / 257 / 274 | 414,148 |
| 22 | 08c7755+ | 40,000; 4 cores | 599,051 | 6 | 96 / 84 / 145 | 0 |
| 23 | 08c7755+ | 30,000; 4 cores | 449,773 | 0 | 66 / 63 / 110 | 0 |
| 24 | 08c7755+ | 20,000; 2 cores | 299,967 | 2 | 69 / 64 / 117 | 0 |
| 25 | 08c7755+ | 15,000; 2 cores | 224,840 | 0 | 57 / 57 / 97 | 0 |
| 26 | 08c7755+ | 12,000; 1 core | 180,293 | 17,914 | ∞ / ∞ / ∞ | 0 |
| 27 | 08c7755+ | 8,000; 1 core | 120,344 | 0 | 61 / 59 / 135 | 0 |
| 28 | 08c7755+ | 70,000; `mtu_bytes = 9000`; captured | 1,049,424 | 95,569 | ∞ / ∞ / ∞ | 688,115 |
| 29 | 3df64a4 | 40,000; MTU 1,500; captured | 600,965 | 0 | 72 / 69 / 108 | 0 |
| 30 | 3df64a4 | 50,000; MTU 1,500; steal | 750,483 | 158 | 103 / 74 / 214 | 4,283 |
| 31 | 3df64a4 | 60,000; MTU 1,500; steal | 901,899 | 244,970 | ∞ / ∞ / ∞ | 448,327 |
| 32 | 3df64a4 | 40,000; MTU 1,500; 1% loss; steal | 600,965 | 29,491 | 85 / 71 / ∞ | 43,841 |
| 33 | 3df64a4 | 50,000; MTU 1,500; 1% loss; steal | 750,483 | 33,789 | 131 / 94 / ∞ | 32,393 |
| 34 | 3df64a4 | 40,000; MTU 1,500; two partitions, power loss of all; between runs with steal | 1,798,772 | 453,799 | ∞ / ∞ / ∞ | 56,300 |
| 35 | 3df64a4 | 30,000; MTU 1,500; 1% loss; steal | 451,304 | 3,746 | 72 / 66 / ∞ | 36,152 |
| 36 | 3df64a4 | 40,000; MTU 1,500; 1% loss; the machine with steal replaced | 600,965 | 0 | 104 / 87 / 136 | 1,299 |

Two more runs gave no report, through errors in the test scripts. One at 100,000/s was still draining when the next
began, so it may have disturbed run 14. In the other, freshly formatted executors met running ones of the same cluster
id, and never left recovery.
