# The default pin on Solana

**Problem.** The default pin was the newest block that a quorum reports, which trails a node by a poll and a heartbeat. An independent tester (a model) found two wrong answers.
A strategy that was fired on a confirmed change was declined in 60 of 60 cases. A bot that awaited `submitted` and fired the same top-up again paid twice in 2 of 382 pairs, and in 38 of 272 under load.

## The trigger

| option | why not |
| --- | --- |
| The ingress's last polled block | It is up to 48 ms old, and a bot is faster. |
| The last polled block plus one | It always waits for a block, 100 ms on average, and is still too old after a slow poll. |
| **A poll after the arrival** | Chosen. In one run of the tester's script, 30 of 30 triggered strategies landed. |

A requested poll takes the turn of the next periodic one, so the request rate stays. A peer that gets a pin which it lacks requests a poll too.

**Strategies wait for the quorum's pin, and `instructions` do not.** A poll can miss a block, and then cannot vote on an action that reads its accounts. The quorum's pin avoids such blocks,
and a refusal costs more than a heartbeat's delay. `instructions` read no account, so they take the new block at once.

**The wait is reported.** SDKs take an executor for stalled after about 50 ms without a response, and would have sent every strategy's intent to all executors. The first report was an acknowledgement, which [used up ids](bug-pin-without-accounts.md).

## The answered landing

An answer in one region can be followed at once by a request in another. So the answer's delay and the request's wait must add up to a round trip to a quorum; the choice is where to spend it.
The times are computed for the `global` topology.

| option | request's wait | answer's delay | why not |
| --- | --- | --- | --- |
| Wait 25 ms for heartbeats, and take the newest block of a peer within 4 of the quorum's | 25 ms | 0 | Built first. It guesses: a trailing node and a slow link at the ingress gave an old pin. |
| The SDK sends its last landing | 0 | 0 | Kept, but it does nothing for HTTP or a restarted bot. |
| Hold each answer until every executor has the block | 0 | 230 ms | One executor that is down delays every answer by a timeout. |
| The ingress asks a quorum | 80 ms; 150 in Tokyo | 0 | It doubles the time to the send, and exceeds Tokyo's half of the default window. |
| Voters reject a pin before their last landing | 0 | 0 | A landing after the request's arrival would use up its id. |
| **Heartbeats report the last stored slot, and each report is valid for the answer's delay** | 0 | 210 ms | Chosen. An answer already takes finality and a block's download, and no deadline applies to it. |

A landing is answered only after a quorum has stored it, so any quorum of valid reports has one that covers it. The ingress takes the third lowest slot, so two nodes with wrong heights stall nothing.
The delay is 1.2 times the sum of the longest round trip to a nearest quorum and 25 ms. The factor covers two clocks that are slewed in opposite directions. Each report names its sender's delay,
because the topology changes with a rolling restart. With slower links the reports are too old, and the request waits for newer ones instead of guessing.

The first version failed 2 of 1,500 seeds: a clone completed a two-peer start, and the earlier process and the other two peers, all without the ledger, still formed a quorum of reports.
An executor now reports only while it cannot have missed an epoch, as for the answer "unknown".

Not built: announcing a block when the scanner gets it, which would hide most of the delay behind the scanner's wait and the quorum's sync. An announcement is in no store, so it needs its own argument for restarts.

**What it assumes.** The ingress's monotonic clock counts a pause, as the send lease does. After an uncounted one, the poll still covers the landing unless the node trails too.
The outcome stream and exports are not answers, and have no delay.

A report also covers the slots before the retention watermark. Seed 35000865 showed why: once the retention had dropped the last landing and the stores were reopened, every report was 0.

**Tests.** The simulator's `FreshPins` compares every executor's minimum pin with the answers at each step of every seed without receipts. The mutations `undelayed-landing` and `lowest-pin-report` break the rule.
`tests/solana/test_default_pins.py` has the two faults on a validator.
