# The default pin on Solana

**Problem.** The default pin was the newest block that a quorum reports, which trails a node by a poll and a heartbeat. An independent tester (a model) found two wrong answers.
A strategy that was fired on a confirmed change was declined in 60 of 60 cases. A bot that awaited `submitted` and fired the same top-up again paid twice in 2 of 382 pairs, and in 38 of 272 under load.

| option | why not |
| --- | --- |
| The ingress's last polled block | It is up to 48 ms old, and a bot is faster. |
| The last polled block plus one | It always waits for a block, 100 ms on average, and is still too old after a slow poll. |
| Hold each `submitted` until every executor has the block | One executor that is down delays every answer by a timeout. It does nothing for triggers. |
| Hold it until a quorum has the block, and let the ingress ask a quorum | Strict, but a round trip between regions on both sides. |
| **A poll after the arrival, the peers' newest block, and the SDK's last landing** | Chosen |

A requested poll takes the turn of the next periodic one, so the request rate stays. A peer that gets a pin which it lacks requests a poll too.

**Strategies wait for the quorum's pin, and `instructions` do not.** A poll can miss a block, and then cannot vote on an action that reads its accounts. The quorum's pin avoids such blocks,
and a refusal costs more than a heartbeat's delay. `instructions` read no account, so they take the new block at once and are never rejected for their pin.

**One peer's report counts only up to 4 blocks ahead of the quorum.** Otherwise one wrong feed would make every strategy wait and fail.

**What remains without an SDK.** The ingress's node trails, and no executor that has the block is heard within 25 ms, or all of them are over 4 blocks ahead of the quorum.
Each needs two faults. An SDK sends its last landing with the request, which closes both, and any bot can pass `min_solana_slot`.

**The wait is acknowledged.** SDKs take an executor for stalled after about 50 ms without an acknowledgement, and would have sent every strategy's intent to all executors.

**Result.** In one run of each of the tester's scripts, 30 of 30 triggered strategies landed, and none of 384 top-ups was paid twice.

**Tests.** `default_pin.rs` in `quorate-node`, `tests/solana/test_default_pins.py`, and the routing scenario `default_pin_never_precedes_a_landing_on_solana`.
