# Runs on separate machines

[docs/internals/benchmarking.md](../docs/internals/benchmarking.md#separate-machines) has the commands. The emulator's links have no bandwidth
limit by default. These carry 1 to 2 Gbit/s per machine, which showed three bugs in runs 1 to 36.
[Runs 37 to 98](#the-last-send-time-the-budget-and-the-cold-start) address what those left open.

## Method and hardware

Five executors, the simulated ledger and one load generator per region each have a virtual machine.

| | |
| --- | --- |
| machines | 8 AMD EPYC vCPUs and 32 GiB each (generators: 4 or 8 vCPUs), Linux 7.3, shared hosts. Speeds differ between machines by up to a factor of 2. Steal was usually under 1 core, and up to 3 for a second. |
| network | A single-threaded user-space tunnel, which takes about one of an executor's cores and saturates at 1.5 to 2 Gbit/s on the ledger. It is slower than a real network, and stalls at times. In runs 1 to 98 the MTU is 60,000 unless stated; later it is 1,500. |
| round trips | 80, 150 and 230 ms between regions, added by the network. 2 to 3 ms inside a region and to the ledger, against the topology's 0.5 and 2 ms. |
| installation | The deployment guide's files and `sysctl.conf`, with TLS. The machines have no systemd, so the units were not tested, and files were copied without `rsync`. |
| load | `quorate load` and `quorate check --exclusive`, on a new cluster for each run. |
| clocks | Set before each run: by chrony in runs 1 to 98, later from the fastest of 150 round trips to the ledger's machine. The checker's uncertainty was 0.9 to 2.5 ms. |

Latencies are p99 in ms for us-east / eu-central / ap-northeast, whose floors are 41 / 41 / 76.

## The runs for groups

[Static groups](static-groups.md#separate-machines) has the results. The questions were whether five 8-core executors reach 250,000/s, and four groups 500,000/s at the CPU time per intent of one group at 125,000/s.
`scripts/run_on_machines.py` does a whole run.

A link of the test network carries 1.5 to 2 Gbit/s. By arithmetic, with 1.2 copies per intent:

| Gbit/s at the ledger | 250,000/s, one group | 500,000/s, four groups |
| --- | --- | --- |
| Submissions | 3.0 | 6.0 |
| The same through receivers | 0.45 | 0.9 |
| Feed | 0.9 | 1.8 |
| The same through relays | 0.2 | 0.35 |

So each executor gets a receiver on its own machine, which verifies nothing, and each group a relay. The checker verifies every signature. A receiver's CPU time is printed, and is not in its executor's figure.
The bots send about 600 bytes per intent, so a generator takes 70,000/s with room to spare.

Put the executors and generators into three sites with round trips of 80, 150 and 230 ms, and the ledger and relays into a fourth without a delay. Build with `cargo build --release --package quorate`, copy the binary and this
repository to every machine, and run this on all of them at once. `HOST` is each machine's own name, and a machine may have several roles.

```sh
sysctl -q -p deploy/sysctl.conf
run() {
  scripts/run_on_machines.py --host "$HOST" --binary bin/quorate --data-dir /var/tmp/run --output-dir results \
    --topology topologies/global.toml --workload workloads/capacity.toml --duration-s 10 --ledger ledger "$@"
}
# One group on 11 machines, at 125,000/s and at 250,000/s.
run --rate 250000 --executors us1 us2 eu1 eu2 ap1 --relays relay1 \
  --generators us-east=usbot1,usbot2 eu-central=eubot1 ap-northeast=apbot1
# Four groups on 33 machines.
run --rate 500000 --executors us1 us2 eu1 eu2 ap1 us3 us4 eu3 eu4 ap2 us5 us6 eu5 eu6 ap3 us7 us8 eu7 eu8 ap4 \
  --relays relay1 relay2 relay3 relay4 \
  --generators us-east=usbot1,usbot2,usbot3,usbot4 eu-central=eubot1,eubot2 ap-northeast=apbot1,apbot2
```

Executors and the ledger need 8 cores, generators 4 and relays 2. A run takes about 45 s, and the ledger's machine prints it and writes `results/report.json`. Start with `--rate 20000`.
For caps, use a copy of the workload with `has_caps = true` under `[load]`. The script does not set clocks: the checker bounds each generator's offset, but not the executors'.
If theirs may be behind, pass that as `--clock-tolerance-ms`. `--executor-argument=--cpus=0-6` leaves a CPU to the receiver and the tunnel.
Late arrivals behind a congested link also count as `late_send`, as [below](#late-sends).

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

## Left open after run 36

- **Copies to the ledger have no budget.** When its link saturates, receipts are late, and every executor sends and
  repeats: 6.8 copies per intent in run 28, of which 2.5 arrived. A budget must still repair a lossy ledger link.
- **Congestion without loss of both copies** was not tested, and overload still inflates peer traffic (31).
- **A slow executor costs its own region's bots.** With 3.5 of its 8 cores stolen by the host, ap-northeast-1 stayed
  in use, and up to a quarter of that region's triggers missed although four executors were healthy (32, 33, 35).
  The SDK now avoids such an executor ([hedging.md](hedging.md)); that was tested on one machine only.

## Runs 1 to 36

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

## The last send time, the budget and the cold start

[docs/internals/ledger.md](../docs/internals/ledger.md#the-last-send-time) has the resulting rules. Most comparisons are of single, noisy runs.

| Problem | Change | Result |
| --- | --- | --- |
| Copies went out until 1 ms before the deadline, whatever the queue, and repeats had no limit | Pings every 4 ms set a margin and postpone backups; repeats have a budget while pings show a queue; the send buffer is fixed (0d9fb63) | 159 late copies to 0 at 40,000/s (37, 38). At 70,000/s, 1.6 copies per intent (41) against 6.8 (28), but still 28,684 late. The parts were not measured separately. |
| By calculation, a stall of 0.5 s took the copies of its first 160 ms, because the margin grows only with the stall | All copies are held while a ping is 25 ms overdue and no pong arrives (59bf7b0) | Not measured by itself; 45 also has pinning and pacing |
| Each slot's block, 1.8 MB for each of five subscribers, delayed receipts | The ledger paces a new block (c98e6ed) | 1.50 to 1.40 copies per intent, and no gain in latency (47, 46) |
| Pings do not wait for the ledger's verifiers | 32 slow receipts in a row also count as congestion (9e80ba8) | 2.0 copies per intent with one verifier at 70,000/s (56); no run without the change |
| Nearly all late copies were duplicates, presumably last resends and the most remote backup | The margin grows with the number of earlier copies, times the peak delay (0b53870) | 192 to 0 late at 80,000/s (52, 54); 5, 0 and 31 in later runs |
| After a power loss of all, an executor that was just behind the first three fell back to the normal rule, and copied three peers again under load | A cold start goes on after a quorum is active (e8dbf30), and TCP buffers may reach 32 MiB | The last executor is ready after 21 s (39), then after 7.2, 5.6 and 7.1 s (40, 50, 73) |
| The outage's backlog and live triggers together saturated every link at 1 Gbit/s for 6 s (40) | The SDK paces the backlog (a539799) | 76,826 to 2,840 misses with a quorum (40, 50); 563 with later changes of pinning and admission (73) |
| Six unpinned shards waited for a CPU 240% of the time beside the tunnel | `--cpus` | 88%, and 478 misses to 0 at 70,000/s (43, 45) |

On one machine, 20% loss of copies with 50% loss of receipts, a ledger delay of 25 ms and a kill caused no miss before or
after 0d9fb63, on `global` and `global-single-ledger` at 20,000/s.

**Two errors that a review found afterwards.** Both are fixed and have unit tests, but no run on separate machines.

- e8dbf30 let two replies suffice once a cold start had begun, and a stall of 50 ms, in which all peers look silent, begins
  one. An executor with an old disk could then forget a refusal while four peers were reachable. While a quorum is
  active, it now needs three replies, of any phase.
- The round trip with empty queues was the minimum of 30 to 60 s. A route that became 90 ms longer each way counted as a
  queue for that long, and every intent would have been refused. The period is now 2 to 4 s. In return, a queue that
  never drains in that time is taken for distance, of which only half is charged to the way there.

**Rejected.**

- Margins from receipts: a lost receipt or a `ledger_delay` would withhold copies that arrive in time. Not built.
- A budget at all times: under 50% loss, two copies miss a quarter of the intents. Not built.
- Scaling the time after which a vote is overdue with the stagger (V below): 1.56, 1.50 and 1.63 copies against 1.65,
  1.48 and 1.32, with a higher p99 in ap-northeast each time. Scaling the tolerances for yielding too (Y) gained nothing.
- `mtu_bytes = 9000` between peers: 90,000/s still missed (55), at the ledger's link.
- Several copies in one large datagram to the ledger: not built. It needs a new format and a setting, helps only on a
  network with a large MTU, and the executors' CPU would be the next limit, far below the target.

**Still open.** Copies that are in flight when a link stalls arrive late. Jitter costs 0.3 to 1 copy per intent before
the budget applies. When receipts come after the deadline, peer traffic more than triples (56). A cold start copies the last
seconds' outcomes from every peer, which takes up to 5 s over these paths.

### Runs 37 to 98

P is `--cpus 0-7`, and P6 `--cpus 0-6`. F is a partition of eu-central both ways, one one way, and a power loss of all. S is a
power loss, a pause, clock steps, a disk cap and 1% loss. Misses with a quorum are in parentheses. Commits before run 70 can
differ from main by a rebase. No run had a violation other than `late_send`.

| run | commit | intents/s; conditions | intents | missed | p99 in ms: us / eu / ap | copies | `late_send` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 37 | bd7131d | 40,000 | 601,189 | 0 | 108 / 117 / 148 | 1.37 | 159 |
| 38 | margins and budget | 40,000 | 601,189 | 0 | 62 / 60 / 98 | 1.24 | 0 |
| 39 | the same | 40,000; F | 2,602,557 | 370,002 (7,203) | ∞ | 1.11 | 412 |
| 40 | 0d9fb63, cold start | 40,000; F | 2,202,687 | 505,869 (76,826) | ∞ | 1.26 | 911 |
| 41 | the same | 70,000 | 839,729 | 8,697 | 167 / ∞ / ∞ | 1.61 | 28,684 |
| 42 | the same | 90,000; `mtu_bytes = 9000`; steal | 1,080,036 | 122,014 | ∞ | 1.58 | 16,062 |
| 43 | the same | 70,000; profiled | 839,729 | 478 | 91 / 83 / 175 | 1.51 | 14 |
| 44 | the same, hold, pacing | 40,000 | 601,189 | 0 | 61 / 64 / 144 | 1.29 | 0 |
| 45 | the same | 70,000; P6 | 839,729 | 0 | 87 / 83 / 151 | 1.36 | 2 |
| 46 | the same on dfe5662 | 40,000; P6 | 480,928 | 0 | 66 / 59 / 101 | 1.40 | 0 |
| 47 | the same | 40,000; P6; the ledger of bd7131d | 480,928 | 0 | 63 / 60 / 98 | 1.50 | 0 |
| 48 | the same | 40,000; P6; `local_rtt_ms = 2` | 480,928 | 0 | 57 / 61 / 110 | 1.34 | 0 |
| 49 | the same | 90,000; P6 | 1,080,036 | 37,926 | ∞ | 1.96 | 2,343 |
| 50 | e8dbf30 | 40,000; P6; F | 2,202,687 | 367,554 (2,840) | ∞ | 1.36 | 362 |
| 51 | 9e80ba8 | 80,000; P6 | 959,771 | 612 | 166 / 148 / 182 | 1.76 | 418 |
| 52 | 9e80ba8 | 80,000; P | 959,771 | 0 | 91 / 142 / 169 | 1.71 | 192 |
| 54 | 0b53870 | 80,000; P | 959,771 | 0 | 81 / 81 / 129 | 1.63 | 0 |
| 55 | 0b53870 | 90,000; P; `mtu_bytes = 9000` | 1,080,036 | 9,637 | 290 / 231 / ∞ | 1.84 | 16,300 |
| 56 | 0b53870 | 70,000; P; one verifier | 560,028 | 121,223 | ∞ | 1.97 | 17,480 |
| 57 | 0b53870 | 90,000; P | 899,447 | 5,252 | 240 / 219 / 250 | 2.05 | 4,740 |
| 58 | 0b53870, V | 90,000; P | 899,447 | 63 | 141 / 152 / 175 | 1.88 | 311 |
| 59 | 0b53870, V, Y | 90,000; P | 899,447 | 9,684 | 255 / ∞ / ∞ | 1.85 | 9,886 |
| 60 | 0b53870 | 40,000; P; S | 2,803,099 | 0 | 65 / 64 / 124 | 1.41 | 0 |
| 61 | 0b53870 | 50,000; 4 cores | 500,395 | 0 | 109 / not kept / 147 | 1.58 | 205 |
| 62 | 0b53870 | 25,000; 2 cores | 250,819 | 389 | 110 / not kept / 163 | 2.02 | 0 |
| 63 | 0b53870 | 12,000; 1 core | 120,330 | 9,075 | ∞ / not kept / 168 | 2.30 | 0 |
| 64 | 0b53870 | 80,000; P | 799,299 | 0 | 75 / 81 / 127 | 1.56 | 5 |
| 65 | 0b53870, V | 80,000; P | 799,299 | 0 | 83 / 94 / 145 | 1.65 | 0 |
| 66 | 0b53870 | 80,000; P | 799,299 | 0 | 73 / 70 / 115 | 1.50 | 0 |
| 67 | 0b53870, V | 80,000; P | 799,299 | 0 | 85 / 86 / 132 | 1.48 | 0 |
| 68 | 0b53870 | 80,000; P | 799,299 | 26 | 94 / 103 / 136 | 1.63 | 31 |
| 69 | 0b53870, V | 80,000; P | 799,299 | 0 | 95 / 90 / 146 | 1.32 | 0 |
| 70 | c423a78 | 600; P; power loss of one, partition, power loss of all | 27,076 | 4,600 (0) | ∞ | 1.07 | 0 |
| 71 | c423a78 | 40,000; P | 1,202,440 | 0 | 61 / 63 / 108 | 1.44 | 0 |
| 72 | c423a78 | 40,000; P; S | 2,803,099 | 0 | 63 / 60 / 128 | 1.26 | 75 |
| 73 | c423a78 | 40,000; P; F | 2,202,687 | 361,831 (563) | ∞ | 1.23 | 274 |
| 74 | c423a78 | 40,000; P; a machine replaced | 4,401,708 | 0 | 67 / 66 / 132 | 1.34 | 0 |
| 75 | c423a78 | 70,000; P | 1,049,248 | 0 | 86 / 87 / 135 | 1.59 | 70 |
| 76 | c423a78 | 80,000; P | 1,199,843 | 2,330 | 195 / 194 / 212 | 1.90 | 10,453 |
| 77 | c423a78 | 90,000; P | 1,349,562 | 9,298 | 252 / 228 / 290 | 2.00 | 18,258 |
| 78 | c423a78 | 50,000; 4 cores | 750,301 | 3,349 | 132 / 152 / 173 | 2.18 | 0 |
| 79 | c423a78 | 60,000; 4 cores | 899,199 | 40,495 | ∞ | 2.03 | 0 |
| 80 | c423a78 | 20,000; 2 cores | 300,671 | 0 | 72 / 60 / 125 | 1.57 | 0 |
| 81 | c423a78 | 25,000; 2 cores | 375,304 | 0 | 88 / 87 / 135 | 1.92 | 0 |
| 82 | c423a78 | 8,000; 1 core | 120,344 | 0 | 56 / 55 / 124 | 1.34 | 0 |
| 83 | c423a78 | 10,000; 1 core | 150,192 | 0 | 62 / 62 / 115 | 1.49 | 0 |
| 84 | c423a78 | 70,000; P | 1,049,248 | 0 | 73 / 72 / 117 | 1.43 | 14 |
| 85 | c423a78 | 80,000; P | 1,199,843 | 1,199 | 95 / 184 / 185 | 1.57 | 4,479 |
| 86 | c423a78 | 70,000; P; steal on the ledger | 1,049,248 | 2,264 | 132 / 175 / 196 | 1.66 | 1,545 |
| 87 | c423a78 | 80,000; P | 1,199,843 | 0 | 108 / 120 / 150 | 1.66 | 320 |
| 88 | c423a78 | 40,000; 4 cores | 599,759 | 0 | 65 / 63 / 112 | 1.53 | 0 |
| 89 | c423a78 | 30,000; 2 cores | 449,511 | 29,456 | ∞ | 2.12 | 0 |
| 90 | c423a78 | 12,000; 1 core | 180,293 | 2,332 | ∞ / ∞ / 210 | 1.73 | 0 |
| 91 | c423a78 | 40,000; P; MTU 1,500 | 801,599 | 0 | 71 / 64 / 113 | 1.42 | 0 |
| 92 | c423a78 | 50,000; P; MTU 1,500 | 1,001,187 | 0 | 74 / 80 / 130 | 1.46 | 0 |
| 93 | c423a78 | 60,000; P; MTU 1,500 | 1,200,903 | 0 | 126 / 76 / 114 | 1.54 | 0 |
| 94 | c423a78 | 70,000; P; MTU 1,500 | 1,401,099 | 5 | 143 / 101 / 151 | 1.50 | 2,842 |
| 95 | c423a78 | 40,000; P; MTU 1,500; 1% loss | 801,599 | 0 | 59 / 58 / 101 | 1.41 | 0 |
| 96 | c423a78 | 50,000; P; MTU 1,500; 1% loss | 1,001,187 | 0 | 64 / 65 / 110 | 1.43 | 0 |
| 97 | c423a78 | 60,000; P; MTU 1,500; 1% loss | 1,200,903 | 69 | 144 / 99 / 147 | 1.64 | 607 |
| 98 | c423a78 | 70,000; P; MTU 1,500; 1% loss | 1,401,099 | 0 | 110 / 85 / 127 | 1.51 | 12 |

Run 53 (80,000/s, `mtu_bytes = 9000`) and the first attempts at 46 and 47 gave no report, through races in the test scripts.

Runs 70 to 98 gave these figures for commit c423a78. The highest rate without a miss in most runs was 70,000/s with 8 cores
(busiest executor 4.0 cores, ledger 2.0), 40,000/s with 4, 25,000/s with 2 and 10,000/s with 1. An executor was ready 4.3 s after a
power loss, and 9.8 s after a replacement with 2.8 million outcomes to copy. In run 73, 56 of the 100 listed late copies landed,
at most 26 ms late.

## Congestion control and the ledger's link

All these runs have an MTU of 1,500 and `--cpus 0-7`. *Surge N* is 40,000/s, then N for 10 s, then 40,000/s for 13 s. *Step N* is
40,000/s for 5 s, then N for 7 s. Runs 99 to 105 and 106 to 120 used different machines. No run had a violation other than
`late_send`. The checker of fdfd5ff did not count late landings.

### The peer links alone

cef592e has the links' congestion control, but not yet the bounded repair work or the admission.

| run | commit | load | intents | missed | p99 in ms | copies | late sends | late landings |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 99 | cef592e | surge 80,000 | 1,399,569 | 1,833 | 196 / 128 / 157 | 1.56 | 8,392 | 262 |
| 100 | fdfd5ff | surge 80,000 | 1,399,569 | 8,128 | ∞ / 178 / 199 | 1.55 | 17,471 | |
| 101 | cef592e | surge 160,000 | 2,198,359 | 1,541,993 | ∞ | 0.54 | 25,077 | 2,637 |
| 102 | fdfd5ff | surge 160,000 | 2,198,359 | 1,569,185 | ∞ | 0.56 | 29,392 | |
| 103 | cef592e | `cascade.toml` | 1,040,213 | 649,212 | ∞ | 0.82 | 10,299 | 1,258 |
| 104 | cef592e | 80,000; one executor profiled | 799,299 | 89,053 | ∞ | 1.89 | 98,340 | 11,064 |
| 105 | cef592e | 60,000; one executor profiled | 600,060 | 0 | 81 / 72 / 112 | 1.40 | 0 | 0 |

These machines were fast enough that fdfd5ff did not collapse at 80,000/s. At 160,000/s both commits landed almost nothing, and
needed 7 s afterwards to land everything again. The links alone cannot cure that: every message was still live traffic, and an
executor received 700 to 900 Mbit/s of it.

### Duplicates to the ledger

The ledger's link is the first to fill here, and it carried 1.4 to 1.9 copies per intent. Counters showed that most extra copies
were not backups. Both executors of a region had sent a *first* copy, because one's vote was more than 5 ms late. Four policies
were compared, on the shard of 7abde16 shortly before it landed:

- **A:** the fixed tolerances.
- **B:** a backup waits for the mean plus four deviations of the outcomes' measured lateness, as TCP's timeout does.
- **C:** B, and the tolerances between submitters grow by the same time.
- **D:** the tolerances and the wait grow by the recent peak of the ping's queue delay.

| run | policy | load | missed | landed per second at 40,000/s; in the step | copies | late sends | late landings |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 106, 107, 108 | A, C, D | step 90,000; one machine was very slow, and then replaced | 149,958; 142,237; 141,861 | | 1.38; 1.50; 1.46 | 63,673; 61,545; 45,866 | 14,907; 5,288; 5,898 |
| 109 | A | step 70,000 | 0 | | 1.50 | 606 | 0 |
| 110 | C | step 70,000 | 1,940 | | 1.49 | 6,107 | 301 |
| 111 | B | step 70,000 | 67 | | 1.47 | 3,795 | 44 |
| 112 | D | step 70,000 | 9 | | 1.35 | 0 | 0 |
| 113 | A | step 70,000; the ledger capped at 480 Mbit/s, or about 47,000 copies/s | 229,909 | 36,000; 40,000 | 0.82 | 1,130 | 670 |
| 114 | D | the same | 221,208 | 37,000; 41,000 | 0.82 | 8,726 | 4,752 |
| 115 | C and D | the same | 211,035 | 37,000; 42,000 | 0.82 | 5,371 | 3,466 |
| 116 | D, E | the same | 196,850 | 38,000; 44,000 | 0.82 | 2,473 | 2,069 |
| 117 | A | the same | 235,637 | 36,000; 39,000 | 0.82 | 5,055 | 2,792 |
| 119 | D, E, F | the same | 190,576 | 37,000; 44,000 | 0.82 | 33 | 17 |
| 120 | D, E, F | the same | 170,711 | 40,000; 45,000 | 0.81 | 0 | 0 |

B and C were the expected winners, and lost. They removed the double first copies only in C, and then the most distant executor,
which never measures a first backup, sent more. In the simulator they raised the worst p99 of `bad-links.toml` from 67 ms to 100
and 121. D changes nothing on an idle link, so it stays. The capped runs then showed two more faults:

- **E:** a queue that stayed full for 4 s became the baseline, which lifted the limit on repeats and halved the send margin. A
  period in which pings are lost now keeps the earlier baseline, for up to 32 s.
- **F:** the budget for repeats, about 15,000 copies/s in the cluster by calculation, was enough to keep the queue full. No repeat
  is now sent while the present queue exceeds 20 ms.

At 85% of the cap the link still has two stable states, as runs 119 and 120 show: once its queue is full, the remaining double
first copies can keep it so.

### Catch-up during bursts

Run 118 is `bursts.toml` on the code of run 116, with a power loss of us-east-1 for 4 s. It missed 2,180 of 801,168 triggers, all
from us-east in the second of the loss, and none during the catch-up; fdfd5ff had missed 1.3 to 2.5%. It had 410 late sends and no
late landing. The executor was ready after 7.7 s, because every burst formed a queue and slowed the streams. By calculation a queue
for more than 9% of the time would have lowered their rate without end, so between queues a stream now gets at least half of the
links' own rate.

## With admission and pacing

From here on the executors run as the deployment guide says, without options, so they pin their threads themselves. They sign
with crypto_mb. *Rejected* counts the triggers that an executor turned away. No run had a violation other than `late_send`, and no
intent was left pending.

Runs 121 to 129 used a noisy set of machines, with up to 8 ms of jitter on an idle local link. Their commit is 033575f with the pacing
of 47f4dea, so they have the first admission, that of 77561ca.

| run | load | intents | missed | rejected | p99 in ms, or landed per second in the overload | late sends | late landings |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 121 | peak | 801,599 | 0 | 0 | 64 / 62 / 111 | 0 | 0 |
| 122 | surge 80,000 | 1,399,569 | 28,141 | 16,870 | 77,000/s | 3,953 | 297 |
| 123 | surge 160,000 | 2,198,359 | 1,121,414 | 823,674 | 49,000/s | 21,213 | 5,577 |
| 124 | 110,000 | 1,099,800 | 463,673 | 385,954 | 64,000/s | 12,452 | 1,741 |
| 125 | 110,000; `--cpus 1-7` | 1,099,800 | 404,234 | 343,057 | 70,000/s | 16,528 | 1,237 |
| 126 | peak; two caps, a partition, 1% loss | 1,803,058 | 186,144 | 64,977 | ∞ | 2,681 | 59 |
| 127 | bursts; a power loss | 801,168 | 196,623 | 166,420 | ∞ | 3,286 | 249 |
| 128 | bursts, on fdfd5ff | 363,321 | 1,972 | 0 | 275 / 275 / 255 | 947 | |
| 129 | bursts | 357,333 | 18,206 | 17,234 | ∞ / 147 / ∞ | 22 | 0 |

That admission rejected bursts that fdfd5ff landed. Runs 130 to 133 varied its extrapolation, its divisor and its threshold on new
machines, at 07cef23, and found nothing but noise: of about 280,000 triggers of `bursts.toml`, the defaults missed 7 and the variants
11,969, 0 and 18, with 0, 99, 0 and 209 late sends and 0, 86, 0 and 0 late landings. The next runs are 07cef23 on those machines.

| run | load | intents | missed | rejected | p99 in ms, or landed per second in the overload | late sends | late landings |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 134 | peak; two caps, a partition | 1,443,229 | 79,530 | 15,402 | ∞ | 0 | 0 |
| 135 | bursts; a power loss | 801,168 | 29,338 | 29,054 | ∞ | 206 | 0 |
| 136 | peak | 801,599 | 0 | 0 | 69 / 64 / 103 | 0 | 0 |
| 137 | surge 80,000 | 1,399,569 | 20,021 | 17,548 | 78,000/s | 235 | 37 |
| 138 | surge 160,000 | 2,198,359 | 841,135 | 802,662 | 76,000/s | 5,321 | 683 |
| 139 | 70,000 | 699,654 | 259 | 154 | 138 / 103 / 181 | 1 | 0 |
| 140 | 90,000 | 899,447 | 150,234 | 135,798 | 75,000/s | 5,265 | 170 |
| 141 | 120,000 | 1,200,087 | 440,824 | 432,237 | 76,000/s | 7,241 | 109 |
| 142 | 200,000 | 2,001,512 | 1,258,707 | 1,229,681 | 74,000/s | 5,650 | 522 |

The collapse is gone. Twice the capacity lands 76,000/s, where runs 101 and 102 landed almost nothing, and everything lands again
from the second second after it.

**Capacity is about 78,000/s, and the tunnel sets it.** In runs 124 and 125 its one thread used 82 to 91% of a core on the executors
and the ledger that were sampled, while the shards used 58 to 70% of theirs (73 to 81% with four). The five executors used 2.8 to 2.9 cores
at 40,000/s, 3.6 to 3.8 at 70,000/s, and 4.0 to 4.3 while they landed 74,000/s of 200,000. 200,000/s needs 2 Gbit/s into the ledger, which
this network cannot carry, so the target is neither met nor refuted here.

Run 134 capped ap-northeast-1 at 8 Mbit/s and then us-east-1 at 30 Mbit/s, both ways and including the ledger's feed, and then
partitioned eu-central with its bots, each for 4 s. Apart from eu-central's own 51,570, it missed:

| when | missed | cause |
| --- | --- | --- |
| the first second of the first cap | 2,572 in ap-northeast | Refused. Its bots took that long to move to us-east. |
| the second cap, and 1.4 s after it | 8,400 in ap-northeast | Mostly rejected, although the way through eu-central fits the window. Admission probably still counted us-east-1, whose feed was stale, as a voter. |
| the first second of the partition | 14,950 in us-east | Its bots moved to ap-northeast-1, and most requests arrived there after their deadline. Slow start on the unused TCP connection would explain that, and the simulator, which has no TCP, shows only a p99 of 232 ms. |
| 0.4 s after the heal | 2,045 in ap-northeast | Rejected. |

### The last runs

Runs 143 to 150 used the same machines, and a4bceb4 with the admission of 8a80d53 as it was a few minutes before that commit.
It rejects nothing in a burst that can still land, and the SDK hedges sooner.

| run | load | intents | missed | rejected | p99 in ms, or landed per second in the overload | late sends | late landings |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 143 | peak; two caps, a partition | 1,443,229 | 52,896 | 2,779 | 93 / ∞ / 215 | 0 | 0 |
| 144 | bursts; a power loss | 801,168 | 220 | 25 | 189 / 152 / 182 | 17 | 0 |
| 145 | peak | 801,599 | 0 | 0 | 58 / 58 / 97 | 0 | 0 |
| 146 | surge 80,000 | 1,399,569 | 47,829 | 34,245 | 75,000/s | 2,467 | 117 |
| 147 | surge 160,000 | 2,198,359 | 775,504 | 701,843 | 82,000/s | 4,754 | 829 |
| 148 | 70,000 | 699,654 | 29,287 | 17,832 | 67,000/s | 5,784 | 316 |
| 149 | 200,000 | 2,001,512 | 1,343,699 | 1,336,768 | 66,000/s | 3,934 | 224 |
| 150 | `cascade.toml` | 1,046,562 | 164,693 | 148,696 | 74,000/s of 100,000 | 6,149 | 346 |

- In run 143, 48,713 misses were those of eu-central's own bots in the partition. The first cap cost 628, the second 79, and the
  start of the partition 3,476 in us-east.
- In run 144, 188 of the misses were in ap-northeast around the power loss. The executor was ready 6.9 s after its start.
- Run 147 missed 1,782 in the first second after the surge, and then had the peak's p99 again.
- The executors used 2.9 to 3.0 cores at 40,000/s, and 3.8 to 4.3 in runs 148 and 149, except that ap-northeast-1 used 3.6 in run 148.
- Run 148 was much worse than run 139, mostly in its first 3 s. One run each cannot tell the code from the hosts.

**Still open.** No fault run was free of misses. Under overload 0.01 to 0.06% of the landings are late. No run had a fault timeline, so
the checker did not test a minority's submissions against the partition.

Where a copy arrived late, no capture was taken this time. Some executors logged sends that stalled in their own kernel, by 11 ms in
one case, so not all late sends can be blamed on the network.

## After b289f67

The machines are as before, with an MTU of 1,500 and 4 cores per generator. The tunnel's thread used 70 to 90% of a core on every executor,
even at the peak. No run had a violation other than `late_send`, and none left an intent pending. A *capture* is a packet socket on every
executor that times each copy as it leaves; it is joined with the intent's deadline.

### At 1acfeed

Only the summaries of these runs were kept. Twenty faults with BBR and no loss missed 16 of 5.4 million intents, at the end of us-east-2's
cap. An executor was ready 1.7 to 3.0 s after its restart, and Tokyo's after 4.1 to 5.9 s; once it took 14.9 s, before the pacer was fixed. The
capacity was 72,000 to 102,000/s, and the peak had 1.30 to 1.34 copies. At 90,000/s, 69,520 intents landed late, and a surge to 200,000/s landed
16,512 late with 1.7 copies. [ledger-link.md](ledger-link.md#a-full-link) has that regression, and [backups.md](backups.md) the comparison of
datagrams with the stream.

### Twenty faults

Each run is 152 s of `peak.toml`, or 6,082,785 intents. Each executor in turn is killed for 2 s, then each is paused for 2.5 s, then each loses
power for about 2 s, and then each is capped for 3 s at 30 Mbit/s (Tokyo's at 8). Loss applies between regions, in both directions. The guide's
`sysctl.conf` selects BBR. No intent landed late.

| commit | TCP | loss | missed | copies | ready in s: us and eu; ap | late sends | left late, by capture |
| --- | --- | --- | --- | --- | --- | --- | --- |
| d46857d | BBR | none | 0 | 1.19 | 1.7 to 2.6; 3.6, 4.4 | 0 | 0 |
| d46857d | BBR | 0.1% | 1 | 1.22 | 1.8 to 3.0; 3.8, 4.7 | 1 | 0 |
| d46857d | CUBIC on the bots | 0.1% | 18 | 1.20 | 2.1 to 2.9; 4.4, 4.6 | 2,093 | no capture |
| d46857d | CUBIC on the bots | 1% | 27 | 1.23 | 2.4 to 3.3; 4.3, 5.0 | 22 | 0 |
| 3b053da with an earlier send margin | CUBIC everywhere | none | 0 | 1.31 | 1.9 to 2.6; 3.6, 4.0 | 11 | no capture |
| 3b053da | CUBIC on the bots | 0.1% | 0 | 1.25 | 2.1 to 3.0; 3.4, 4.0 | 0 | 0 |
| 3b053da | BBR | 0.1% | 0 | 1.20 | 1.8 to 2.8; 3.8, 4.6 | 2 | 0 |

- **The 18 misses were a second fault that we had not injected.** After its own cap, us-east-1 got no state for another 10 s, and did not vote.
  No read timed out, so bytes must have kept arriving. When us-east-2 was capped, the only quorum included Tokyo. The timeout now applies to a
  whole update (955523c). The 16 misses at 1acfeed were at the same fault.
- **24 of the 27 misses** were requests from Tokyo that reached no executor in time while the local one was out. Their number matches the loss of
  both datagrams, so there are now three (e19d1fd). The other three were during Tokyo's cap, and were not traced.
- **The single miss** was such a request too, 1 s after Tokyo's cap. Its call arrived after 340 ms, and neither datagram was promoted.
- **Tokyo's return** is mostly its copy of 200,000 to 260,000 outcomes, which takes 2.5 to 3.2 s on a 150 ms path. After a power loss its process also
  needs 0.7 s to begin.
- **Copies** stay above the target of 1.1. In one run at 1.40, half of the duplicates came from the first sender's neighbour, mostly within 10 ms,
  and most others from the next region. The 2 ms turn and the 5 ms wait for a receipt are within this network's jitter.

### Capacity and overload

*Surge N* is 2 s at 40,000/s, 10 s at N, and the peak again. *Relay* runs carry the copies over one compressed TCP stream per executor,
because the tunnel into the ledger is full at about 160,000 copies/s. The relay is a measuring aid, and can itself delay a copy.

| commit | load | missed | rejected | landed per second | copies | late sends | late landings |
| --- | --- | --- | --- | --- | --- | --- | --- |
| d46857d | peak | 0 | 0 | 40,000 | 1.22 | 0 | 0 |
| d46857d | surge 200,000 | 1,166,907 | 703,416 | 84,000 | | 234,713; none by capture | 57,674 |
| b289f67 | surge 200,000 | 1,164,229 | 1,024,975 | 84,000 | | 14,447 | 6,033 |
| b289f67 | 90,000 | 78,047 | 59,720 | 80,000 | 1.53 | 12,372 | 980 |
| *Other machines:* b289f67 | surge 200,000 | 984,354 | 917,407 | 102,000 | | 3,546 | 1,347 |
| 3b053da | surge 200,000 | 941,995 | 894,625 | 106,000 | | 6,206; none by capture | 2,017 |
| 3b053da | 90,000 | 3,778 | 3,690 | 89,500 | 1.43 | 10,168 | 3 |
| 3b053da | `cascade.toml` | 79,389 | 74,344 | 88,000 of 100,000 | 1.34 | 20,223 | 2,765 |
| 3b053da | 120,000; relay | 19,935 | 19,049 | 117,500 | 1.47 | 35 | 0 |
| 3b053da | 140,000; relay | 256,496 | 246,047 | 108,000 | 1.24 | 547 | 0 |
| 3b053da | surge 240,000; relay | 1,320,022 | 1,054,930 | 108,500 | | 1,398 | 85 |

Most late landings of a surge are in its first second, before any pong has shown the queue. The runs with variants of the admission rule are in
[ledger-link.md](ledger-link.md#a-full-link).

## At 0269627

These are all 27 runs of the release candidate, on one set of machines as above, with an MTU of 1,500. No run had a violation other than
`late_send`, and none left an intent pending. Speeds vary between runs, and processors by up to a factor of 2 between machines.

The installation differed from the guide in four ways. The executors ran the build that includes the testbed. There was no systemd, and the limit of
open files was 20,000. Clocks were set once before each run, and not by chrony; at its end they were up to 2.3 ms from the ledger's, and up to 5.6 ms
after a twenty-fault run.

*Late sends* is the checker's count, which is based on arrivals and includes the warm-up. *Left late* counts the copies that the capture saw leave an
executor after their deadline. No capture dropped a packet, and in the runs with a figure in that column, every late arrival was in the capture.

### Peak and single faults

| load and fault | intents | missed | p99 in ms | copies | late sends | left late | late landings |
| --- | --- | --- | --- | --- | --- | --- | --- |
| peak | 1,202,386 | 0 | 56 / 54 / 95 | 1.13 | 0 | 0 | 0 |
| peak | 1,202,386 | 0 | 54 / 53 / 91 | 1.12 | 0 | 0 | 0 |
| peak | 1,202,386 | 0 | 53 / 53 / 86 | 1.13 | 0 | 0 | 0 |
| bursts; us-east-1 loses power for 3 s | 801,168 | 108 | 193 / 187 / 216 | 1.32 | 196 | 0 | 0 |
| the same | 801,168 | 0 | 104 / 87 / 146 | 1.29 | 0 | 0 | 0 |
| peak; ap-northeast-1 at 8 Mbit/s, then us-east-1 at 30 Mbit/s, for 4 s each | 1,202,386 | 0 | 84 / 76 / 148 | 1.16 | 0 | 0 | 0 |
| peak; two partitions | 1,202,386 | 46,911 | 103 / ∞ / 107 | 1.17 | 9 | [see below](#the-capture) | 0 |
| the same | 1,202,386 | 46,451 | 97 / ∞ / 103 | 1.18 | 156 | 0 | 31 |

- **The 108 misses** were refused with `ledger_timeout` while us-east-1 was down or recovering, with a healthy quorum. The host took 1.3 cores from
  ap-northeast-1 in that run, against 0.04 in the second. The cause was not traced further. us-east-1 was ready after 2.4 and 1.5 s.
- **The partitions** last 4 s each, and both sides reach the ledger. The first cuts off eu-central with its bots, and the second only its executors.
  All misses were in eu-central, and the checker excuses them. The second partition cost 8 and 9, at its start. The late sends came at the first heal.

### Twenty faults

The faults are those of [the earlier runs](#twenty-faults). Each run has 6,082,326 intents. No copy left late, and no intent landed late.

| TCP | loss | missed | p99 in ms | copies | ready in s: us and eu; ap | late sends |
| --- | --- | --- | --- | --- | --- | --- |
| BBR | none | 0 | 88 / 85 / 148 | 1.32 | 1.6 to 2.4; 3.7, 3.8 | 367 |
| CUBIC everywhere | none | 0 | 64 / 66 / 132 | 1.21 | 1.6 to 1.8; 3.3, 3.1 | 0 |
| BBR | 0.1% | 2 | 69 / 68 / 137 | 1.19 | 1.7 to 2.2; 3.7, 3.9 | 0 |
| CUBIC on the bots | 0.1% | 0 | 69 / 70 / 137 | 1.20 | 1.3 to 2.2; 5.5, 4.0 | 0 |
| BBR | 1% | 2 | 76 / 79 / 146 | 1.24 | 1.9 to 2.3; 5.6, 4.9 | 0 |
| CUBIC on the bots | 1% | 4 | 64 / 63 / 135 | 1.18 | 1.8 to 2.2; 4.2, 4.9 | 0 |

All eight misses were triggers from Tokyo, and no fault excuses them. One was in its executor's pause, three in its cap, and four 1.5 s after the cap.
Four of the latter seven were examined. Three reached their first executor between 62 ms before and 3 ms after the deadline, and one 10.8 s after it.
Why they were delayed was not traced. The 367 late sends arrived within one second, as eu-central-1 restarted, in a run in which the hosts took one
core each from us-east-1 and the ledger. CUBIC on the executors was not run with loss.

### Capacity and overload

A constant rate lasts 10 s. With the relay, the capture is at the relay's input.

| load | missed | rejected | landed per second | copies | late sends | left late | late landings |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 70,000 | 0 | 0 | 70,000 | 1.18 | 136 | 0 | 0 |
| 80,000 | 4 | 0 | 80,000 | 1.30 | 154 | 0 | 0 |
| 90,000 | 148,085 | 146,315 | 75,000 | 1.12 | 28,824 | 0 | 856 |
| 90,000 | 140,776 | 138,934 | 76,000 | 1.09 | 16,146 | no capture | 8 |
| 90,000 | 4,330 | 3,263 | 89,500 | 1.33 | 12,184 | 0 | 633 |
| 110,000 | 293,308 | 289,880 | 80,500 | 0.99 | 13,459 | 0 | 378 |
| 100,000; relay | 0 | 0 | 100,000 | 1.53 | 0 | 0 | 0 |
| 120,000; relay | 48,858 | 44,259 | 115,000 | 1.95 | 935 | 0 | 23 |
| 140,000; relay | 234,894 | 218,963 | 116,500 | 1.51 | 9,393 | 0 | 7 |
| `cascade.toml` | 31,330 | 27,848 | 95,000 of 100,000 | 1.40 | 5,687 | 0 | 25 |
| surge 160,000 | 736,352 | 631,323 | 86,500 | | 12,751 | [see below](#the-capture) | 3,415 |
| surge 160,000 | 819,387 | 432,065 | 78,500 | | 22,627 | not evaluated | 9,657 |
| surge 160,000 | 810,312 | 633,350 | 79,000 | | 27,864 | 0 | 5,672 |

Capacity is about 80,000/s, and about 115,000/s with the relay. The run without a capture shows that the capture does not explain the bad runs at
90,000/s. After the three surges, the first second missed 561, 4,773 and 1,651 intents, the next 0, 5 and 4, and the remaining 11 s none.
Up to 1.2% of a surge's landings were late.

### The capture

The first version of the join took a signature's deadline from any request that was answered with it. That is wrong for an id that was sent again with
a new pin: both requests get the same answer, but their deadlines differ. It reported that 131 copies left late in the first partition run and 285
in the first surge, by 13 ms to 4.8 s. The checker, which rebuilds the bytes, found only 9 late arrivals in that partition run, none by more than 5 ms.

The corrected join selects the request by the transaction's blockhash. The histories of those two runs were already deleted, so both were repeated.
No copy left late in the repeats, while the first version would have reported 135 and 404. The second surge was joined with a wrong slot offset, and
matched nothing. The other runs with the first version had no new pins or no late sends.

A copy can be joined only if its intent landed. That left out 4 copies of the first bursts, 152 at 90,000/s, 602 of the cascade and 817 of the last
surge, none of which reached the ledger. Among the others, the latest left 4.8 ms before its deadline.

The warning `discarded malformed or unauthenticated datagrams` appeared four times per restart, although the transport means to omit
it for datagrams of the previous session. No run without a restart logged it. The transport now waits one report for the handshake
before it warns.

## At a217100

These are all 17 runs. Two sets of machines, A and B, ran at the same time, installed as [at 0269627](#at-0269627). No run had a violation other than
`late_send`, and none left an intent pending. There was no capture, so the late sends are arrivals, and it is unknown whether a copy left late.

**The hosts were heavily contended, so these runs do not compare the two commits.** *Stolen* is the highest mean among the five executors, in cores of 8.
For seconds at a time it reached 5.5. Two executors of B got other machines after the peak, which did not help. The sets may have competed for hosts,
but the run without B had as much stolen.

| load and fault | set | intents | missed | p99 in ms, or landed per second in the surge | copies | late sends | late landings | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| peak | A | 1,202,386 | 0 | 59 / 63 / 92 | 1.13 | 0 | 0 | 1.1 |
| | B | 1,202,386 | 0 | 90 / 86 / 137 | 1.21 | 0 | 0 | 2.6 |
| bursts; us-east-1 loses power for 3 s | A | 801,168 | 5 | 95 / 118 / 158 | 1.22 | 0 | 0 | 1.9 |
| | B | 801,168 | 0 | 127 / 105 / 194 | 1.28 | 0 | 0 | 3.1 |
| peak; two partitions | A | 1,202,386 | 47,502 | 113 / ∞ / 106 | 1.09 | 106 | 16 | 2.2 |
| | B | 1,202,386 | 46,616 | 98 / ∞ / 97 | 1.13 | 0 | 0 | 2.0 |
| surge 160,000 | A | 2,200,248 | 490,807 | 111,000 | 0.98 | 11,173 | 3,687 | 0.9 |
| | B | 2,200,248 | 484,042 | 112,000 | 1.07 | 3,357 | 1,129 | 3.4 |

- **The five misses** in the bursts were eu-central's, before the power loss. us-east-1 was ready after 1.5 and 1.8 s.
- **The partitions'** misses were all in eu-central, and the checker excuses them. The second partition cost 12 and 13.
- **The surge** was twice the earlier capacity, but only 1.4 times what landed here. The first second after it missed 318 and 2,916, the next 0 and 62, and
  the rest none.

### Twenty faults

Each run has 6,082,326 intents. All but at most nine of a run's misses had a quorum. Consecutive rows of A and B ran together, and the last row ran alone.

| TCP | loss | set | missed | p99 in ms | copies | ready in s: us and eu; ap | late sends | late landings | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| BBR | none | A | 0 | 70 / 73 / 139 | 1.17 | 1.2 to 1.9; 2.8, 3.2 | 0 | 0 | 1.0 |
| CUBIC everywhere | none | B | 26 | 128 / 122 / 180 | 1.21 | 1.8 to 2.9; 2.8, 3.3 | 30 | 0 | 2.2 |
| CUBIC on the bots | 0.1% | A | 23 | 179 / 143 / 161 | 1.22 | 1.4 to 4.7, once never; 3.1, 3.6 | 607 | 0 | 2.6 |
| BBR | 0.1% | B | 9,490 | 227 / 211 / 215 | 1.26 | 1.4 to 3.6, once 11.9; 3.7, 6.6 | 1,464 | 0 | 2.9 |
| BBR | 1% | A | 1,240 | 87 / 89 / 153 | 1.18 | 1.9 to 2.9; 4.1, 4.3 | 47 | 0 | 1.3 |
| CUBIC on the bots | 1% | B | 1,078 | 209 / 208 / 208 | 1.29 | 1.6 to 4.5; 5.8, 5.7 | 2,830 | 95 | 3.2 |
| BBR | 0.1% | A | 15,483 | 196 / 95 / 146 | 1.19 | 1.3 to 2.1; 3.5, 3.9 | 80 | 0 | 1.5 |
| CUBIC on the bots | 0.1% | B | 118 | 175 / 164 / 170 | 1.26 | 1.4 to 5.5; 4.2, 5.1 | 286 | 0 | 2.0 |
| BBR | 0.1% | A | 1, contested | 98 / 102 / 155 | 1.17 | 1.4 to 2.4; 3.8, 3.6 | 30 | 0 | 1.5 |

Most misses coincided with a starved machine, which is a second fault. Only the first cause below is established; the others are coincidences in time.

- **15,483:** all but eight came while the host took 3 of the 4 cores of us-east's generator. The sampled calls were made 95 to 301 ms after their trigger.
- **9,490:** 8,602 came in the second in which us-east-2 was killed. us-east-1 was still recovering, and eu-central-1 lost 5 cores.
- **1,240:** 1,212, mostly rejections, came around us-east-1's kill, while the ledger lost 3 to 4 cores. The others followed the caps of eu-central-1 and Tokyo.
- **1,078:** all came in the first 65 s, throughout which one or two executors lost 4 to 5 cores.
- **118:** 114 came at the start of us-east-1's cap, while eu-central-1 lost 3.5 cores.
- **26:** 25 were Tokyo's, refused with `window_passed` 2.4 s after its executor's pause. In that 100 ms, a probe on the same path took 178 ms instead of 100, and
  the generator then retransmitted 228 segments.
- **23:** 17 came during the caps of us-east's executors, while eu-central-1 lost 3.5 cores, and six in us-east-2's pause, with us-east-1 still recovering.

**Open: a starved executor may not finish its recovery.** With 4 of its cores stolen, us-east-1 was still recovering when it lost power, 71 s after its restart.
Its workers were only 2 to 4% busy. Each peer's kill ended a copy, five more ended with `the bulk lacked ... of its outcomes`, and only Tokyo's completed, with
1.1 million outcomes in 13 s. The recovery of 11.9 s logged that error three times.
