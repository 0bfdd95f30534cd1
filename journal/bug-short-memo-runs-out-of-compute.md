# A short memo ran out of compute units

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

It cost a fee and the id. A first fix rejected a memo whose lower bound on the compute units exceeded the limit, from a table of 22 ranges of code points. A memo just below that bound still landed and failed.
The ingress now uses the upper bound that sets the default limit; see `bug-token-batch-evades-limits.md`.

**Not chosen.** A simulation at the ingress would be exact, but adds a round trip, and lets one node decide an error that the SDKs take for a property of the bytes.
