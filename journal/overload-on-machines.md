# Overload on separate machines

**Questions.** [The runs for groups](static-groups.md#separate-machines) left four that one machine cannot answer, because its links and its CPUs are not separate.

1. Did an executor send the four late copies late, or did they wait in the network?
2. What limits one group to 125,000/s, and why does it land less beyond that? This takes ten machines.
3. Do four groups land 500,000/s? This takes 33.
4. What do a power loss, a partition and a pause cost at 40,000/s? This takes nine.

**Method.** `scripts/run_on_machines.py` ran `capacity.toml` for 10 s on [the earlier machines](separate-machines.md#method-and-hardware), with an MTU of 60,000 and clocks set to about 1 ms. Executors had
8 vCPUs with AVX-512 and `--cpus=0-6`. Every machine sampled its threads and drops each second, and a temporary patch logged the admission's inputs every 100 ms. Except for the runs at 180,000/s in the first table,
the builds had no link-time optimization. Each set of machines was new, and its hosts withheld different amounts of CPU time, so only runs of one set compare.

## The late sends waited in the network

The checker infers a send from its arrival at the ledger. A temporary patch also passed on the time at which the receiver on the executor's own machine got each copy.
In the first eight runs with late arrivals, 1,561 copies reached the ledger late, by up to 84 ms. **All had reached that receiver at least 9 ms before their deadline.**
The four earlier ones cannot be traced any more, nor can 618 of a run without the patch. The four fit: they were one executor's and arrived together, as one delayed datagram would.
The checker still reports such copies, because a copy that a queue delays can land late.

## What limits a group

The tunnel, alone on idle machines, carries these loads from one machine to another:

| Datagram | Without a delay | Between regions |
| --- | --- | --- |
| 1,300 bytes | At least 160,000/s | 134,000/s, or 1.4 Gbit/s |
| 8,000 bytes | 2.0 Gbit/s | 1.2 Gbit/s |

An executor at 180,000/s receives 650 Mbit/s and sends 500, in 100,000 packets/s, and its tunnel is 75% busy. The tunnel has a higher priority than the workers and runs on their CPUs. So packets cost
twice, and the executors' machines run out of CPU time: their workers' CPUs are under 10% idle. The ledger's machine is 75% idle.

| Set 1, before the fixes | Offered | Landed per second | Rejected | Admitted, and missed |
| --- | --- | --- | --- | --- |
| `transport.mtu_bytes = 1400` | 180,000 | 156,000 | 212,212 | 27,612 |
| | 250,000 | **52,000** | 1,185,383 | 502,895, and 293,928 `window_passed` |
| `transport.mtu_bytes = 9000` | 180,000 | all, at 20.2 us each | 0 | 0 |
| | 250,000 | 225,000 | 250,459 | 4,253 |

## The collapse had two causes

**The log waited for its segments.** A new segment is prewritten with zeros, by a thread that shares the last CPU with the gateway. It reached 30 to 45 MB/s. After an idle time no segment can be
recycled, so a cascade's writer overtook it, and then synced four times per second. One executor's log was 12 s behind, three others' up to 2.5 s, and two lost their membership. Admission ignores a slow disk, on purpose.
A segment now stays a hole from the point at which the writer is short of space. The longest backlog in the next six runs was 70 ms.

**Admission alternated between everything and nothing,** with a period of 1.1 s.

1. The flood entered for 0.4 s. Round trips rose from 80 to 260 ms, in the tunnel and in the sockets, and admission took that for a longer route. **This is the delay that it did not count.**
2. Those requests could not complete, so the predicted wait was unbounded, and everything was rejected until they had expired.
3. The cluster was then idle for over 200 ms, which ended the overload. A window without a completion could also count as an outage, in which everything is admitted.

An overload is now *severe* once a twentieth of the admitted requests miss. It then lasts 1 s beyond its last queue, is no outage, and measures against round trips that rise by only 10 ms per second.

| Set 2, with the log's fix | Offered | Landed per second | Rejected | Admitted, and missed | `window_passed` |
| --- | --- | --- | --- | --- | --- |
| 1,400, the old admission | 250,000 | 102,000 | 961,594 | 103,092 | 414,110 |
| 1,400, severe overloads | 250,000 | 142,000 | 902,225 | 1,307 | 178,591 |
| The same, but outages count | 250,000 | 112,000 | 1,010,363 | 11,004 | 363,127 |
| 9,000, severe overloads | 400,000 | 191,000 | 1,663,998 | 827 | 430,705 |
| The same on all 8 CPUs | 250,000 | 185,000 | 356,386 | 77,342 | 218,592 |
| The same, unpinned with 6 shards | 250,000 | 141,000 | 863,829 | 7,819 | 218,941 |

Tokyo's generator was starved in the first, third and fifth of these, and up to 1.4 s late, which inflates their `window_passed`. In the fourth those came after the load had ended: a gateway rejects about 200,000 calls/s,
the bots' queues held the rest for seconds, and an expired trigger outside an overload gets its refusal. In these runs the queue counted as standing for the whole second; the final rule holds that for 200 ms.

The simulator shows the same cycle. These are seconds 1 to 4 at a scale of 0.1, with one run each:

| Case | Before: landed; admitted and missed | After |
| --- | --- | --- |
| 140,000/s on uplinks of 70 Mbit/s with 500 ms buffers | 5,391; 26,127 | 11,620; 1,908 |
| 250,000/s with 10% loss | 35,023; 5,663 | 40,300; 1,381 |
| `surge.toml`, whole and at a scale of 0.05 | 10,378; 4,962 | 12,636; 2,369 |

## What failed

- **Misses behind any link with a queue.** With 100 ms buffers that cut the refusals from 11,358 to 416, but the landings from 44,688 to 17,555: a lossy link carries more intents than a lossless one. So only a backlog at the CPUs, at the ledger or of 150 ms on the links begins a severe overload.
- **Half the target queue** landed less in every case.
- **A standing queue for the whole second** rejected 24 of 9,788 triggers a second after a flood.
- **No outage during any overload.** An outage's first expiries begin an overload themselves, so it rejected 99% of the outage's triggers.
- **Open: a saturated gateway.** Triggers then expire before a shard sees them, and no executor has a backlog. With two slow disks and 330,000/s, the simulator lands 2% and refuses 90%, with either rule.
  The new rule gets there sooner, because bots repeat rejected calls: at 250,000/s it landed 2,049 to 3,024, against 6,131 to 7,445. At 170,000/s it landed 4 to 9% more, and at 100,000/s 9 to 14% less.

## The final rule

Sets 3 to 5 have `--mtu-bytes=9000` at the receivers wherever the transport has 9,000. *Steal* is the most vCPUs of 8 that the host took from one executor, and then from the ledger.
Set 3 ran the first version of the rule, set 4 the final one, and set 5 is 4370c7b9 with switches. *Measured* marks runs that used the measured round trip in a severe overload, instead of the base. These are all runs.

| Set | Groups | MTU | Offered | Landed per second | Rejected | Admitted, and missed | `window_passed` | CPU per intent, us | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 4 | 9,000 | 500,000 | 399,000 | 931,690 | 63,067 | 18,828 | | 3.2; 1.0 |
| 3 | 4 | 9,000 | 500,000 | 499,000 | 7,171 | 4,969 | 2,717 | 31.4, 23.3, 27.1, 31.7 | 3.5; 0.2 |
| 4 | 1 | 9,000 | 125,000 | 116,000 | 72,544 | 13,928 | 3,455 | | 3.9; 1.0 |
| 4 | 1 | 9,000 | 180,000 | 115,000 | 628,425 | 17,942 | 5,126 | | 3.2; 2.9 |
| 4 | 1 | 9,000 | 180,000 | 68,000 | 1,093,314 | 19,928 | 4,426 | | 4.3; 3.5 |
| 4 | 1 | 9,000 | 180,000 | **32,000** | 1,201,231 | 21,367 | 257,054 | | 4.5; 0.0 |
| 4 | 1 | 9,000 | 250,000 | 178,000 | 719,191 | 1,407 | 156 | | 3.0; 2.2 |
| 4 | 1 | 9,000 | 250,000 | **28,000** | 2,006,688 | 5,516 | 214,254 | | 4.8; 3.4 |
| 4 | 1 | 9,000 | 250,000 | 176,000 | 664,271 | 11,369 | 65,166 | | 4.5; 0.1 |
| 4 | 1 | 1,400 | 250,000 | 109,000 | 930,782 | 13,953 | 464,627 | | 4.0; 1.8 |
| 5, measured | 4 | 9,000 | 500,000 | 331,000 | 1,220,453 | 469,448 | 328 | | 2.1; 2.6 |
| 5, measured | 4 | 9,000 | 500,000 | 433,000 | 614,915 | 60,989 | 0 | | 4.3; 1.3 |
| 5, measured | 4 | 9,000 | 500,000 | all but 7 | 0 | 7 | 0 | 26.1, 33.0, 27.0, 22.7 | 2.5; 0.3 |
| 5, measured | 1 | 9,000 | 125,000 | all | 0 | 0 | 0 | 26.7 | 4.6; 0.8 |
| 5, old admission | 1 | 1,400 | 250,000 | 89,000 | 838,704 | 131,025 | 637,321 | | 3.2; 0.3 |
| 5, measured | 1 | 1,400 | 250,000 | 184,000 | 589,050 | 14,946 | 61,506 | | 1.9; 0.8 |
| 5 | 1 | 1,400 | 250,000 | 207,000 | 423,690 | 4,675 | 2,883 | | 0.8; 0.3 |
| 5 | 1 | 9,000 | 180,000 | all | 0 | 0 | 0 | 23.5 | 1.5; 0.1 |
| 5 | 1 | 9,000 | 250,000 | 239,000 | 111,731 | 234 | 348 | 18.7 | 1.0; 0.5 |
| 5 | 1 | 9,000 | 250,000 | 248,000 | 14,966 | 2,829 | 0 | 18.9 | 0.7; 0.6 |

- **Steal differs between consecutive runs by more than any variant does,** so the three runs at 1,400 in set 5 favor the final rule but do not prove it: the old admission had the most steal.
- **Set 4's two worst runs** had three or four executors that each lost a third to 60% of their CPUs, and rejections took much of the rest. We suspected the base round trip, because a stall is no queue that rejections shorten.
  With simulated pauses of 20 and 50 ms, dropping it landed up to 14% more, and on narrow links 8% less. It stayed, because set 5 did not confirm a harm. The old admission was not run on set 4.
- **Four groups are limited by the hosts.** In set 3's second run, the groups whose worst executor lost 1.7, 2.6, 3.1 and 3.5 vCPUs missed 3, 320, 4,400 and 10,201. In set 5 all groups missed alike, and in the order of
  the ledger's steal: its one committing thread is 50 to 70% busy at this rate. The ledger's tunnel is now 48% busy, against 87% with small packets.
- **CPU time per intent** on the machines of `g0` was 26.7 us alone and 26.1 among four groups. The other groups' machines were not run alone.
- **Late arrivals** now total 20,295 in 22 runs, and every one had reached its executor's receiver at least 9 ms before its deadline. Up to 159 of a run landed late.

## Faults

Four runs of `peak.toml` for 50 s on set 4, with the default MTU and 2,002,678 intents each. The checker had the faults' times, and found no violation, late arrival or pending intent.
The hosts took up to 3 vCPUs from an executor, so even before the first fault the worst second's p99 was 75 to 178 / 73 to 132 / 145 to 203 ms.

| Fault | Missed in each run | Worst second's p99 in any run and region | Ready again after |
| --- | --- | --- | --- |
| us-east-1 loses power for 3 s | 0, 0, 4, 0 | 255 ms | 6.5, 5.5, 7.5 and 2.8 s |
| us-east-2 is paused for 3 s | 0, 0, 0, 0 | 283 ms | |
| eu-central's executors are cut from the others for 3 s | 86, 330, 75, 32 | Over the window, in Tokyo | |
| All lose power, for 3 to 7 s; three runs | Nearly all, until the load ended 6 s after the power's return | | 2.6 to 8.6 s, of three executors |

**Open: starts are slower than on one machine,** where they take 1.5 to 2.4 s. A copy between regions took 1 to 7.7 s, even with a few thousand entries, and a change of the in-sync set ended copies after up to 4 s.
Whether the tunnel, the pacing or a starved background thread slows the copies was not traced.

## A test that was one sample

`executors_with_a_backlog_do_not_replace_each_other_in_an_overload` expected one seed to land over 62%, and got 61.1% after an unrelated byte was added to outcomes. The new admission was the first suspect.
But seeds 41 to 46 landed 61.0 to 70.5% before it (mean 65.7), and 61.1 to 71.2% after it (mean 66.5). The test now expects a mean of over 63% in four seeds, the failing one among them, and bounds the signers in each.
An independent tester (a model) then removed the two rules that the test was named for, and 66.7 to 68.5% landed. So it checks the throughput and the signers, and is now named for those.
