# What the limits inspect

**Problem.** A list of allowed programs and a maximum fee look complete, but a bot's own instructions can get around
both. These are the routes that we found by reading Solana's fee and System Program rules; each has a test.

| route | rule |
| --- | --- |
| A `SetComputeUnitPrice` among the bot's instructions | The fee is computed from the list's own values, with the runtime's default limit. LiteSVM charges the same. |
| Signature verification programs charge 5,000 lamports per signature in their data | Counted in the fee. |
| `Assign`, `SetAuthority`, `Approve`, or an instruction that a program gains later (`Batch`, `UnwrapLamports`) | The rules list what keeps control; every other tag is forbidden. |
| `CreateAccount`, `CreateAccountWithSeed`, `TransferWithSeed`, or a transfer with trailing bytes | Parsed as the System program does, and counted. |
| Creating a token account and leaving it for anybody to initialize, or initializing it twice | A later instruction must initialize it, and every initialization must appoint our key. |
| `CreateAccount` on an authority that holds no lamports, which signs and thereby gets a new owner | Forbidden for every configured key. |
| Closing an account to the temporary signer, where no later intent can reach the funds | The temporary signer is not one of our keys. |
| Creating associated token accounts for one's own wallet, and closing them for the rent | The rent counts as a transfer. |
| Naming `CloseAccount` in an allow list, and thereby losing the check of its recipient | Restricting and permitting are two keys. |
| Several transfers, or a sum that overflows | Summed in 128 bits. |
| A forwarded request that skipped the ingress | Every build repeats every check. |

**Refuse or clamp.** When the fee estimate exceeds the limit, capping the price would keep the action alive. It would
also make a limit affect the bytes, so changing one on a running cluster would split the vote. Limits only refuse.

**Cost.** About 1% of a build without its signature. Without a cap, no lock, clock or disk is touched.

**Caps per period, first design.** `logged-votes.md` has its failures and its replacement. The options were reasoned
through, and only the last was built.

| option | why not |
| --- | --- |
| Count landed outcomes | They arrive a round trip later, so a burst overshoots by its rate times that delay, without a bound. |
| Agree on a reservation among executors | It adds a round between regions to every capped intent. |
| Give each executor a fifth of the cap | Every executor signs every intent, so the usual case would stop at a fifth. |
| Each executor counts what it signs | Exact when all sign the same, and at most n/q otherwise, with no message. |

A fee cap of 0.2 SOL was reached after 4 s of `peak.toml` at 3,000/s on a local cluster: the fees that landed summed to
99.86% of it. At 20,000/s on a machine that compilers overloaded, 64% of a cap landed, because intents that were signed
and then timed out count too. Under a backlog, executors skip builds that others have certified, so their counters
diverge and the n/q bound is the one that holds.

Redundant bots build one intent in several versions, of which at most one lands, so an intent counts with its largest.
A cap refuses in the build and never at the ingress: a 403 says "no effect", which would be false for the retry of an
intent that has landed.

Writing the counters into the vote's log record would be exact, but ties them to the log's checkpoints and to recovery.
Reserving ahead in a file would lose the unused reservation at every restart. Instead a thread saves the exact counters
every 100 ms, and a build waits for the disk only if more than 1/16 of a cap is unsaved: about 16 waits per period for
each cap.

**Which clock.** The first version read each executor's wall clock. A clock that was stepped four hours ahead opened a
new period at that executor, and after the correction its counter stayed in the future period, on the disk too. It then
refused every capped intent for four hours once it had signed one cap. Periods now follow cluster time, and do not
advance while that is unbounded. The audit's `exhaust_spending_cap` has the schedule.

**Not covered.** Calls that an allowed program makes with the fee payer's signature. Seeing them needs a simulation of
the transaction, which takes about 100 µs in LiteSVM and needs all of the ledger's state.

**Token amounts.** At first only lamports counted, so an allowed `Transfer` of the whole inventory passed. Limits are now
set by mint. A limit by source account would cover the plain `Transfer`, but it misses every token account that the
operator did not list or that a bot creates later. Reading the source's mint from the ledger needs that account in the
pinned state of every executor. The checked instructions name the mint and the token programs verify it, so the bytes
suffice, and the two instructions without a mint are forbidden once any mint has limits. Each cap now has a counter of
its own, which is version 2 of the stored counters. Without such a limit, a build tests one map for emptiness.
