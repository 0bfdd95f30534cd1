# Static groups

**Problem.** Every executor handles and stores every intent, so more machines add nothing. Intents are independent, so the key space can be divided.
The difficulty is everything that looks at the whole cluster: bots that know one URL, the signing keys, the caps, the streams and the commands.

**Chosen.** A group is an unchanged cluster that owns some of 4,096 partitions. The core has three new rules: it rejects another group's key, stores only its own
landings, and has its share of each cap. A cluster of one group has no forwarder, and its calls compute no partition.

## Forwarding

| option | cost |
| --- | --- |
| A redirect | Every existing bot and plain HTTP client breaks, and all three SDKs need the routing. |
| Peer links between groups | Heartbeats, sessions and keys grow with the number of groups, and the owner must trust another group's check of the token. |
| The API, with a machine's credential and the token's name | One stream per group, but a machine could act as any token, and rates and quotas would need a second path. |
| **The API, with the caller's own token** | One stream per token and group, opened on demand and closed after a minute. The forwarder keeps the secret in memory. |

So the owner validates, limits and answers each call as if the bot had called it, and the forwarder decides nothing. It stamps a missing trigger time, because a
resend to a second executor must not restart the window.

The design says that the owner's silence means `pending`. That holds for every copy that may have arrived. A call that has reached no executor gets 503 `no_quorum`
instead: it had no effect, and calls that wait for a dead group would fill an SDK's `max_in_flight_count` and so stop the live groups' keys too.

## What the shared keys touch

| concern | decision |
| --- | --- |
| Thefts | The owner audits a transaction with an intent address, and every group one without. Giving the latter to one group would lose them while it is down. |
| Epoch records | A record's address has its group's number. To the other groups it is a transaction of the record payer, which they do not audit. |
| Caps | A share by partitions, rounded down, needs no message. Borrowing would need a protocol between groups. |
| Token rates | They stay per executor. A share would throttle a bot whose few ids happen to have one owner. |
| Default pins on Solana | Heartbeats carry landings only within a group, and a wait for all groups would let a dead one stop the others. The SDKs and the forwarder therefore raise the pin to the landings that they have seen. |
| A used fee payer | The first start's check counts only intents below the cluster's `first_block_height`, so a group that starts late does not take the others' landings for an earlier cluster's. |
| The market price | Groups do not exchange their own prices. A price that a group adopts becomes its own, so it does not sustain itself. |
| A data directory or a link of another group | The group's number is part of the key that they check. |

## The simulator

Groups send each other nothing, so one world with 500 executors would only be slow. The simulator runs each group alone, and again with all the others' landings and records
in its blocks, and requires equal traces. That is stronger than the absence of a violation: any effect of one group on another fails it.

## Costs on one machine

`quorate bench --group-count N --no-pinning --shard-count 1` ran for 6 s on 32 vCPUs, three times each. CPU time is the mean of all executors. No run had a miss or a violation.

| Groups | Rate per group | CPU per intent, us | Packets per intent | Feed bytes per intent | Memory, MiB | p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 8,000/s | 156, 157, 157 | 10.4 to 10.7 | 560 | 412 to 416 | 79 |
| 2 | 8,000/s | 146, 150, 149 | 9.3 to 9.9 | 560 | 415 | 81 to 119 |
| 4 | 8,000/s | 102, 114, 117 | 5.4 to 6.6 | 561 | 416 | 87 to 98 |
| 1 | 50/s | 2,832, 2,582, 2,500 | 139 | 1,559 | 413 | 78 |
| 20 | 50/s | 3,279, 3,215, 3,284 | 143 to 174 | 1,499 | 413 to 419 | 95 to 113 |
| 1, HTTP/2 | 4,000/s | 273, 275, 270 | 16.6 to 16.9 | 661 | 413 to 424 | 79 |
| 2, HTTP/2, half forwarded | 4,000/s | 245, 252, 243 | 14.8 to 15.7 | 659 | 415 to 418 | 100 to 131 |

The target was equal costs within 10%, and at most 20% more with 20 groups. Feed bytes and memory meet it. **CPU time does not:** it is 27% lower with four groups, and
27% higher per intent with 20, where an executor uses 0.166 cores instead of 0.124. The testbed was saturated in every run with several groups. That probably explains the fall, since a late
thread handles a larger batch, and 100 processes on 32 vCPUs may explain the rise; neither was traced. For the same reason the last rows do not show what forwarding costs in CPU time.

In three runs of `groups.toml` at 20,000/s, `g0` missed nothing while `g1` lost a disk and then all power. `g1` missed 51,000 intents, at most 3 of them with a quorum.

## Separate machines

**Question.** One machine cannot run two groups near their capacity. What does one group of five 8-core executors land, and do four groups land four times that, at an equal CPU time per intent?

`scripts/run_on_machines.py` ran `capacity.toml` for 10 s, without caps, on a release build of 26391ec4. Executors had 8 AMD EPYC vCPUs with AVX-512 and `--cpus=0-6`, and the machines were
[those of the earlier runs](separate-machines.md#method-and-hardware), with an MTU of 60,000. Speeds vary between runs, and processors by up to a factor of 2 between machines. Clocks were not set and differed by up to
25 ms, so the checker had a tolerance of 50 ms, which hides slightly late sends. These are all 14 runs. CPU time is that of each group's busiest executor, and steal is the most vCPUs that the host took from one executor.

| Groups | Offered per second | Landed per second | Missed | p99 in ms: us / eu / ap | CPU per intent, us | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| 1, on the machines of `g0` | 125,000 | all | 0 | 98 / 103 / 182 | 26.8 | 4.1 |
| | 160,000 | 48,000 | 70% | | | 3.1 |
| | 160,000, unpinned | 97,000 | 39% | | | 3.4 |
| | 180,000 | 52,000 | 71% | | | 2.8 |
| | 250,000 | 92,000 | 63% | | | 1.3 |
| 1, on the machines of `g3` | 125,000 | all | 0 | 80 / 67 / 115 | 22.3 | 1.4 |
| | 180,000 | 148,000 | 18% | | | 1.4 |
| | 250,000 | 90,000 | 64% | | | 2.1 |
| 4 | 400,000 | all | 0 | 91 / 83 / 169 | 26.5, 24.8, 24.8, 29.4 | 5.2 |
| | 400,000 | all | 0 | 95 / 97 / 160 | 27.6, 25.2, 24.9, 27.1 | 3.9 |
| | 400,000 | 392,000 | 2.2% | | 32.0, 31.9, 33.6, 27.4 | 3.9 |
| | 500,000 | 500,000 | 1,541 | 190 / 121 / 207 | 25.9, 23.7, 23.2, 25.3 | 4.3 |
| | 500,000 | 472,000 | 5.8% | | 27.6, 28.9, 32.6, 27.9 | 2.9 |
| | 500,000, unpinned | 428,000 | 15% | | 38.7, 26.8, 40.4, 40.6 | 2.4 |

No intent stayed pending or landed late. The third run at 400,000/s had four violations of the kind `late_send`, all from one executor within 1 ms, and the ledger declined them. The checker infers a send from its
arrival, and there was no capture, so a [queue on the way](separate-machines.md#late-sends) may explain them. No other run had a violation.

**Both targets are missed.** One group lands 125,000/s, not 250,000. Four groups land close to four times that, but no run at 500,000/s was without a miss. In the two pinned runs at that rate, `g0` took the CPU time per
intent that its machines took alone, within 4%, and `g3` took 13% and 25% more.

**The limit** was sampled, not traced.

- At 500,000/s the workers of two executors were 35 to 47% busy, so their CPU was not the limit. The hosts withheld 16 to 30 of the executors' 160 vCPUs in the runs with four groups, and the tunnel took about one more on each machine.
  The ledger received 1.2 Gbit/s, and its single-threaded tunnel was 87% busy. Dedicated cores and a real network would remove all three.
- **One group collapses past its capacity:** offered 250,000/s, it lands less than at 125,000/s. On one machine an overload keeps its throughput. Here the workers were only 60 to 75% busy, and in each overload
  85,000 to 331,000 intents had a certificate and were then refused as `ledger_timeout`. At 160,000/s the tunnel's interface and the UDP sockets dropped packets. Admission seems to take more than this network delivers in time; the next step is to find which delay it does not count.

## More groups, on paper

The table is computed from 100,000/s per group and the sizes of one group. A month has 30 days without a retention.

| Groups | Machines | Capacity at 100,000/s each | A month at 40,000/s: disk and filter memory per executor | The same at 500,000/s |
| --- | --- | --- | --- | --- |
| 1 | 5 | 100,000/s | 21 TB, 170 GB | |
| 4 | 20 | 400,000/s | 5.3 TB, 43 GB | |
| 20 | 100 | 2 million/s | 1.1 TB, 8.5 GB | 13 TB, 106 GB |
| 100 | 500 | 10 million/s | 210 GB, 1.7 GB | 2.6 TB, 21 GB |

Solana's blocks hold about 250,000 transactions per second, so beyond three groups you add room for history and shrink the share of ids that one outage affects.
With slot-bound ids and a retention, the history needs no further groups.

Only these grow with the number of groups: the cluster document, the Rust SDK's connections, and a forwarding executor's streams. It has one for each
token and group that it has forwarded to in the last minute.

## Wrong guesses

- A merged outcome stream seemed a harmless default. The SDKs already read one executor of each group, and so got every row once per group, until they named the group.
- The Rust SDK took the newest pin of all groups, and its router then replaced that with its own group's at the first send.
- Python and TypeScript clients had streams to one group, which forwards. So that group's death cost them every key.
- Groups seemed to share a market price safely. But a node reports the price that follows from the fee in whole lamports, which is slightly higher, and another group rounded that up by a whole step.
- The executor verified the operator's copy of the cluster document every second, a cost that grows with the number of groups.

## Not built

The [handover](handover.md), which adds, removes and resizes groups. The map has an ownership number per partition, and the feed's subscription a set of partitions, so it needs no new format for them.
`apply` and the executors reject a document that changes the map.
