# A check of the arguments that a bug cannot be fixed

A reviewer (a model) that had written none of them read the arguments at f39338f. Nothing was run. A fix in the last column was not built unless its entry says so.

| Argument | Verdict | The assumption, and the fix that it leaves open |
| --- | --- | --- |
| [A paused virtual machine](bug-paused-virtual-machine.md); [a queue, a stall or a slew after the deadline check](bug-late-sends-and-landings.md) | Holds | |
| [An exclusion and a second fault; a lost request](bug-misses-with-a-live-quorum.md) | Holds | The first needs three executors, and the second unbounded loss. |
| Three Solana nodes lack a block | Holds for intents that could be in the gap | Intents that are pinned after it could be refused. |
| [A clone's first window](bug-cloned-executor.md) | Assumption | The ledger says nothing before its next block. The simulated one rejects a duplicate signature at once, so a bare quorum could first send a claim. That breaks promise 1 if the receipt is lost, and always on Solana. |
| [A theft suspends three](bug-cloned-executor.md) | Assumption | The thief has every secret. A MAC under another secret in each transaction would tell a stolen fee payer from a clone. It changes the bytes of every transaction, which breaks promise 1 in a rolling upgrade. |
| [A rollback](bug-rollback-without-a-trace.md); [lost disks](bug-lost-disks-and-log-gaps.md) | Assumption | Three executors must answer "refused". With four, a refusal survives one rollback, but stays `pending` while two are down, which breaks promise 3. |
| [Token filters](bug-lost-details.md) | Assumption | A filtered stream must not wait. Waiting at an outcome without details was then built, and delayed a stream by up to 62 s. |
| [A mixed restore](bug-restore-mixes-histories.md) | Assumption | No old blocks are readable. An unverified store that starts with only two peers now rescans them. |
| [Two wrong clocks](bug-late-sends-and-landings.md) | Assumption | No other time source exists. The ledger's slots could outvote a large error. |
| A request without `triggered_at_ms` | Holds for a wait in the network | A wait in a paused executor's socket has a kernel timestamp. |
| [A cut configuration](bug-cut-configuration.md) | Assumption | The format cannot change. New files could demand a last line. |
| [Differing reasons](agreed-refusals.md); [a second signed version](tokens-and-signatures.md) | Wrong as argued | Both are costs and not impossibilities. The entries are corrected. |
