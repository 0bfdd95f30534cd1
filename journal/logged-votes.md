# What a vote logs: the token, the action and the charge

**Problem.** Two groups of wrong results had one cause. A vote's log record held only hashes, so whatever else an
executor knew of a request was in memory or in a side file.

- A rolling restart during the wait for finality left outcomes without a token and an action: 195 of 3,082 rows appeared in
  every token's export, and another action under such an id was no conflict. A partitioned executor filled in the token of
  the first request that it had seen.
- The caps were counted by the builder, which sees no outcome. Nothing was ever refunded, so three simultaneous transfers
  of 600 under a cap of 1,000 moved nothing and used it up. The counters had their own file, which a shard thread synced:
  at 10 ms per sync, 2 of 15 large transfers landed. The simulator ran none of it.

**Design.** Each record of an intent carries a summary of its requests. The vote reserves the charge in one meter in the
core, and the outcome replaces the reservation by what landed. No message between shards changed, so the healthy path sends
the same bytes. A log record grows by about 26 bytes. Without a cap the charge is an empty vector, and no lock is taken.

| Question | Options | Choice |
| --- | --- | --- |
| How do counters outlive the log's truncation? | Deltas and snapshots need one order between all shards' appends. Totals of charges and refunds let one shard log another's refund before its outcome, so a crash refunds twice. | Reservations live only in the records of unfinished intents. The spent sum only grows within a period, so each record holds its value and the replay takes the greatest. |
| Which period has a reservation? | With the period of its vote, twice the bound can land in the next one. | None. It counts until the outcome, so the bound holds for the period of landing too. The cost is that it can count in two periods. |
| Does an executor count what it did not vote for? | A remote executor often has the certificate before it votes, so its count would stay low without any fault. | Yes, if it built the bytes. Consecutive intents then stop at the cap, and only concurrent ones reach 5/3. |
| A lost disk | Starting from zero lets a rolling replacement reset a cap. | Recovery takes the maximum of the peers' sums, after it has counted its own logged votes. In the other order each restart would add the intents in flight, and the next executor would adopt the excess. |
| Token rotation | Aliases in the limits, or a budget's name in each token, need one more thing to be spelled right. | The token keeps its name and has two secrets for a while. |
| Two tokens with equal bytes | The token in the request's hash would make equal requests collide, and cost a second round. | An executor stores its request's token only if it knows of a quorum for those bytes, and otherwise none. Connected executors can still store different ones of the two. |
| The action's hash | A new hash with a flag in the outcome would turn true conflicts of stored outcomes into unknown ones. | It is the hash of the body without its price and limit, which for most requests is the stored one. An answer also compares the whole body's hash. |
| Rent of a Token-2022 account | Its size depends on the mint, which is not in the pinned state. | The largest size that a mint can require, 195 bytes. |

**What the simulator found in the new code.** With a cap in every seed, 2,000 seeds gave six failures of two kinds. A log
that ended between a counter and its outcome counted the landing again after the restart, so the counter's record now names
its intent. A reservation stayed forever if the retention dropped its outcome during the recovery. Of 6,000 more runs, four
failed, and these are limits now. In three, a gap in a damaged log lost a landing's record but kept a later counter, which
counts it twice. In one, the only executor with a certificate lost its disk, so no outcome had the token.

**A wrong guess.** Leaving the price out of the action's hash looked local. But an executor judged itself outvoted if it had
built the pin and the action that landed, which is now also true of a rival at another price. It uses the landing report's
request tag instead.

**Mutations.** Seven patches put a defect back, and seeds 0 to 599 catch each. A third of them have tokens and a cap.
`charge-forgotten` first survived 5,000 seeds, because the peers' sums hid it from the check of the cap. The checker now
also compares each voter's final count with its landed votes. The other rows are from before that.

| Patch | Failing seeds |
| --- | --- |
| `price-conflict` | 170 |
| `request-forgotten` | 18 |
| `guessed-token` | 15 |
| `reservation-ignored`, `no-refund` | 6 each |
| `counters-forgotten` | 1 |
| `charge-forgotten` | 4 |

**Size.** This did not leave less code. The spending file, its thread and the builder's meter went, but the old design had
no refunds, no recovery from peers and no display.
