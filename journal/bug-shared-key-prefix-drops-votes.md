# Two ids with one key prefix discarded each other's votes

**Found by** an independent tester (a model): 57 of 140 simultaneous pairs had a `ledger_timeout` refusal, without any fault.

**Cause.** A compact vote goes to every intent with its 32-bit prefix, and `Exchange::add_message` found duplicates without the vote's check. The other id's vote then hid the real one, until a query a round trip later.

**Fix.** The check is compared. A vote for a build of one of the intents goes to that one alone. A new intent takes over the unmatched messages of those with its prefix, and a vote that matches no finished one is kept for 300 ms.
Intents that share a prefix ignore send notices, and mark no peer as divergent for an unmatched vote.

**Tests:** `intents_with_one_prefix_land_as_fast_as_others` and the mutation `prefix-drops-votes`. Three seeds in 29 have prefixes of 1 to 5 bits. **Cost:** such a pair can send a second copy of its transactions.

## The other short names

| Name | Bits | Result |
| --- | --- | --- |
| `TokenId` | 32 | A new token was compared with the present ones only, and could take over a revoked one's rows and spending. It is now rejected (`new_token_must_not_have_the_hash_of_another_revoked_name`). |
| `VoteCheck`, `RequestTag` | 64, 32 | Each counts only together with the prefix, and within the lifetime of one intent. |
| `KeyHead` | 64 | An acknowledgement of one id counts for a concurrent id with the same first 8 bytes, whose true `submitted` can then precede a quorum's sync. That takes a search of 2^32 ids by a token's holder. Not changed: a fix needs a longer message. |
| `FeePayerId` | 32 | A cluster's few fee payers are not compared with each other; a pair has a chance of 2^-32. Not changed. |
| The stores' digests | 64 | They detect mixed files. No answer rests on one key's term. |
