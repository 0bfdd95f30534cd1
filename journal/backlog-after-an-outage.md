# The backlog after an outage

## Problem

After an outage of 3 s at 60,000 intents/s, 180,000 intents need a refusal. In the simulator's `outages.toml`, triggers then missed until the end of the run.

A count of the messages showed the cause. Executors sent about 50,000 questions for closes per second and got 7,000 replies, for a backlog of about 3,000 intents (at a scale of 0.03).

- The ingress needs seconds for its queue, and each of its four peers took every intent over two to six slots after the expiry.
- The queue yielded only to the shard's own builds. Most of a termination's work is on the peers' shards and routers.

## Changes

1. A takeover waits while first questions about old intents arrive, and for a second after the blocks have resumed. The first executor in line does not wait if the ingress is gone. An intent with a waiting client is never a takeover.
2. The queue also yields while the quorum's replies are over 5 ms late.

One simulated run per cell, with the load of `outages.toml` at a scale of 0.03. Each has the misses among about 12,400 triggers from 1 s after the fault's end, and the bytes between regions per intent.

| Fault of 3 s | Neither | Only 1 | Only 2 | Both |
| --- | --- | --- | --- | --- |
| Pause of all | 1,718; 4,074 | 0; 2,384 | 61; 3,820 | 0; 2,388 |
| Ledger outage | 1,194; 4,045 | 280; 3,479 | 247; 3,769 | 0; 2,010 |
| Power loss | 658; 3,149 | 201; 1,910 | 198; 2,967 | 195; 1,697 |

The power loss's 195 are in its second second, in which the start ends. The first second after the ledger outage still misses 852 of 1,812, nearly all rejected with their ids unused. I did not trace those.

[An earlier attempt](bug-random-workload-misses.md#after-bandwidth-caps) tried the second change alone, and dropped it because it did not end the misses. It lacked the first.

## On processes the target is missed

Three runs of the first 38 s of `outages.toml` on 9ca1a269, with 32 vCPUs and no AVX-512. None had a violation, and the bots and the emulator were saturated in all.

| Missed with a quorum, of 2,278,288 | Pending 2 s after the end | vCPUs that the host withheld |
| --- | --- | --- |
| 778,660 | 1,046,603 | 3.2 |
| 487,911 | 836,678 | 0.3 |
| 764,582 | 957,824 | 2.7 |

0.4.0 missed 7,000 to 80,000 in earlier runs. I ran neither it nor the parent commit beside these, so the changes above have no measured gain on processes, and a loss is not ruled out.

The executors were ready 2.3 to 3.0 s after the power returned, and second 10 had no miss. Misses began again at second 11 and grew. About as many intents were pending at the end as the three outages had
offered, so their refusals hardly progress under load. Not traced. The suspects are the bots' resends of every pending id, each of which makes another executor an initiator, and refusals that run without batches.

## Limits

The scale multiplies the costs but not the queue's rates, so a smaller scale throttles less. With even regions at a scale of 0.02, 7% still missed after the pause. The only quorum of three still misses while it finishes an outage's intents.
