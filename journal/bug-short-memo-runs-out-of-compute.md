# short_memo_runs_out_of_compute (and row 55)

**Found by** an independent tester (a model). A payment with a memo of 20 Korean characters landed and failed.

**Cause.** The Memo program formats its text for the log, and searches a table for each character. The default allowed 1,000 units per byte.

**Fix.** 6,000 units per byte of a character from U+0800 on. About 490 sampled code points, 20 of each, cost at most these units per byte on agave 4.2.2,
including the program's fixed 1,532: 1,078 for one byte (975 in a memo of 900), 841 for two, 5,242 for three and 4,974 for four.

**Cost.** Such transactions have other bytes and a higher priority fee. Executors of peer protocol 3 and 4 do not connect, so no quorum mixes the two defaults.

**Limit.** A transaction has at most 1,400,000 units. 90 Korean characters took 1,192,169, and 110 failed with that limit. A dry run shows it.

**Test.** The Korean memo in `tests/transaction/layout.rs` of `quorate-transaction`.

## signed_memo_runs_out_of_compute

Another tester (a model) showed that 11 Korean characters with four signers failed too. The program takes about 13,400 units to log each signer, so the default now adds 15,000 for each.
That changes the bytes of signed memos above 200,000 units, so it came with peer protocol 6. The same test covers it. The limit also holds for 133 Japanese or Chinese characters, 100 emoji or 300 Thai ones.

## A memo that no limit covers landed and failed

It cost a fee and the id. On Solana the ingress now computes a lower bound on the memos' units, and gives 400 `invalid_action` if that exceeds the transaction's limit, whether it is the default or the bot's.
A build has no such check, so no bytes change and an upgrade splits no quorum. The simulated ledger runs no Memo program, and takes these memos as before.

The bound comes from simulations on agave 4.2.2 of every code point below U+20000, and of every 97th above. The costs are irregular: combining marks end the program's search early, and an ideograph from U+20000 on takes 320 units.
So 22 ranges without such characters have a value of their own, and any other character counts 200. In 4,174 further memos of each range's cheapest characters, the bound was at most 99.4% of the real cost.

| character | the most that succeed | rejected from |
| --- | --- | --- |
| Korean | 105 | 107 |
| Chinese | 126 | 128 |
| Hiragana | 131 | 134 |
| Emoji | 80 | 82 |
| Thai | 282 | 286 |

**Not chosen.** A simulation at the ingress would be exact, but adds a round trip, and lets one node decide an error that the SDKs take for a property of the bytes.

**What remains.** A memo between the two columns still lands and fails (`known_issue_memo_just_above_the_compute_unit_limit_is_rejected`), as can one whose excess comes from signers, other instructions or other characters.
A chain that replaced the program at this address by a cheaper one would make the bound too high.

**Test.** `memo_that_is_certain_to_exceed_the_compute_unit_limit_is_rejected_on_solana_only`.
