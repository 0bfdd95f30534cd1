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

The scale multiplies the costs but not the queue's rates, so a smaller scale throttles less.

## On processes that was not enough

Three runs of the first 38 s of `outages.toml` on 9ca1a269, with 32 vCPUs and no AVX-512, missed 487,911 to 778,660 of 2,278,288 triggers with a quorum, and ended with about a million intents pending.
0.4.0 had missed 7,000 to 80,000.

A trace of each executor's metrics by second, on a busy machine, showed a collapse and not a slow drain:

| Seconds after the executors were ready | 1 | 3 | 5 | 7 | 9 | 12 to 24 |
| --- | --- | --- | --- | --- | --- | --- |
| Unfinished in us-east-2, thousands | 37 | 96 | 167 | 265 | 348 | 435 to 478 |
| Refusals per second, thousands | 0 | 10 | 11 | 12 | 2 | 0 to 1 |
| Landings per second, thousands | 52 | 46 | 26 | 0 | 0 | 0 |

Refusals never passed 12,000/s, while the bots resent 40,000/s, and they stayed at zero after the load had ended. The profile had page faults for 6 kB per intent (2.9 GB in all), the splitting of batches, and the renewal of
every log record in every second. I did not isolate why nothing finished at the end.

## Refusals in batches

| Change | Why |
| --- | --- |
| A batch stays one through closes, proposals and the refusal. Its members differ only in the request that the refusal names, and a message that names another splits them. | A close dissolved every batch, at the moment when the cluster had the most to do. |
| Expired requests form batches whatever their pins, and wait up to 20 ms for each other. | After a power loss nearly all of the backlog arrives that way, as resends. |
| A peer makes a batch of the unknown intents in a question for closes. It has no requests for them. | Forwarding the requests first would cost up to 1.2 kB each. |
| Equal steps of single intents share a message. | One peer that holds the members apart would split the batch everywhere. |
| A resend joins its member's batch as a client. | Each resend split one member off, and made it an initiator of its own. |
| A checkpoint renews 1,024 records and a sixteenth of what its epoch has appended, and truncates only before the oldest one that it still needs. | Renewing all stalled the shard every second, and one append of the whole backlog could exceed the log's queue, which ends the process. |
| Terminations, deferred input and restored intents wait while 65,536 records await their sync. | A start closed its whole backlog in one append too. |

They landed together, so only their sum was measured on processes. `quorate-replay --drops-transactions` gives the CPU time of the shard and the codec, in us per intent and executor, in one run each on a busy machine:

| Batch size | Landed | Voted on, and then refused |
| --- | --- | --- |
| 1.6 | 8.9 | 19.1 |
| 5.1 | 7.1 | |
| 15.1 | | 9.7 |

So the refusal's own steps cost about as much as a landing. A batch keeps the size that it had, which is small below 60,000/s.

On the quiet machine, one run of the whole `outages.toml` then missed 5,611 of 2,397,863 triggers with a quorum, and left none pending. Refusals reached 62,000/s, and the largest executor took 1.1 GB.
After the pause and the ledger's outage, only the first second had misses: 2 and 8% of its triggers. After the power loss the slowest executor was ready in 2.43 s, and the third second missed 10%, so the target of 2 s is missed.
The sources' threads then waited for the shared background CPUs for two thirds of the time. They now use all of an executor's CPUs until its own start has ended, which was not timed.

## Wrong guesses

- With a budget by cost, a backlog let six times as many intents start their terminations, and a flood in the simulator landed 19,600 instead of over 21,000. Under a backlog the budget counts intents again.
- A new batch had its deadline before its first request, so that request counted as a resend and was not stored. Seven tests found it.
- Three scripted tests passed with their mutations. The first member of a group gets its own message, so a missing comparison shows only when the deviating member shares a message with an earlier one.

## Not done

- Restored intents and settlements run alone. A power loss leaves only the intents that were under way, so the first are few unless it meets a backlog.
- A resend at another executor still makes that a second initiator, after one reply timeout.
- The model of batches has no closes. The simulator's seeds and two mutations check them.
- The simulator charges a member of a batch as much as a single intent, so its only quorum of three still misses while it finishes an outage's intents.
