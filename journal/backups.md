# Silent backups

A request had one path to the cluster, and the SDKs guessed from scores when to change it ([routing-by-score.md](routing-by-score.md),
[hedging.md](hedging.md)). Every guess takes time that the window does not have. On separate machines, killing Tokyo's executor cost
120 to 1,500 triggers, and `gray-failures.toml` missed about 20,000. In 300 simulated scenarios, 8,342 of 27,592 avoidable misses
were requests that never reached a usable ingress.

Now every intent goes to two executors at once. The second holds its copy, and drops it without a reply once a peer has forwarded the
intent. The copy is a sealed UDP datagram. [docs/bots/sdks.md](../docs/bots/sdks.md#routing) has the rules.

## The prototype

These are uncontested avoidable misses in 400 simulated scenarios at up to 2,000/s, with 2.3 million intents. E stands for the
prototype's changes to admission, exclusions and ledger copies ([avoidable-misses.md](avoidable-misses.md)).

| Option | One executor fails | All faults | Cost |
| --- | --- | --- | --- |
| b289f67 | 32 | 2,930 | |
| Two plain ingresses | 0 | 4,324 | In a cascade, 1,057 bytes between regions instead of 604, and 1.96 ledger copies |
| One ingress and a silent backup | 0 | 1,624 | Twice the calls |
| E | 29 | 2,037 | |
| E and five plain ingresses | 0 | 433 | 2.2 times the bytes |
| E and a backup | 0 | 375 | |
| The same, with one health bit instead of scores | 0 | 23 | |

We expected two plain ingresses to suffice. They made it worse, because both forward the request.

On real processes, with one run each, the prototype took `gray-failures.toml` from 20,955 misses to 0, and `gray-regions.toml` from
17,604 to 325. At the peak, an executor's CPU time per intent rose from 83.8 to 89.7 µs, and the generator's from 43.8 to 45.1.

- **Prompt acknowledgements failed.** With backups and an acknowledgement for every call, `bursts.toml` missed 215,995. A 10 ms timer
  instead of the local backup missed 165,398. An acknowledgement now waits up to 40 ms for the next answer, which pays for the backup.
- **Backups cost capacity.** `cascade.toml` missed 79,999 with them and 65,905 without. The gateway now reads only a backup's id and
  deadline until it is promoted.
- **The worst second after a kill** was no better: a p99 of 59 / 68 / 131 ms against 55 / 51 / 127.

## Datagram against stream

The emulator and the simulator have no congestion window, so this showed only on [separate machines](separate-machines.md). Tokyo's
executor was killed for 3 s at the peak. Each figure counts the missed triggers of one run.

| Bots' TCP | Loss on the Pacific link | b289f67 | The prototype's backup over gRPC |
| --- | --- | --- | --- |
| BBR | none | 121; 1,509; 177; 929; 1,104 | 462; 779; 606 |
| CUBIC | none | 151; 287; 126 | 0; 0; 0 |
| CUBIC | 0.1% | 1,103 | 212; 4,396; with two backups 8,986 |

A standby connection had a window of 4 to 60 segments at the failover. BBR cuts its window to 4 segments about every 10 s. With loss,
one segment holds the stream for a round trip, and CUBIC's window falls below the rate.

So both were built (2b50f58, 87dc0c5). A datagram needs no reply, window or call state. It is sealed with AES-256-GCM under a key that
the executor gives out on the authenticated stream. At 1acfeed, a kill and a pause of Tokyo's executor with CUBIC and 0.1% loss gave:

| Backups | Missed |
| --- | --- |
| As datagrams | 0 |
| On the stream | 45,218 |
| None (b289f67) | 10,596 |

Datagrams are the default. The stream remains for a blocked port, which probes detect, and for an intent that exceeds one datagram.
Under loss it is worse than no backup, so a blocked port should be opened.

## What separate machines then showed

| Symptom | Cause | Change |
| --- | --- | --- |
| Tokyo's p99 rose from 102 to 137 ms without any fault | 15 to 50% of the forwards came over 4 ms after the backup, and the second ingress excluded Tokyo's vote | A client's backups are held for 16 ms until one is needed, and then for 4 ms (788221a) |
| Misses at the end of a bandwidth cap | Calls waited behind TCP's retransmissions, so one lost backup was a miss | For 1 s after its recovery, a region's only executor gets a datagram beside each call (12e89c5, ebe7be6) |
| With both executors of a region paused, the first triggers reached another region too late | The stall timeout | 60 ms beyond two round trips (6d2112b) |
| No backup left when every other executor was slow (in the simulator) | Only healthy executors were candidates | Slow ones take the copies that remain (e6f65a6) |
| At 1% loss, 24 of 6.1 million requests arrived only after their deadline, all from Tokyo while its executor was out | A distant stream is too slow under loss, which left two datagrams. Both are lost for 1 intent in 10,000, and about 160,000 depended on them. At 0.1% loss that predicts a miss in one run of five, and one of two runs had one | Such an intent gets three datagrams |
