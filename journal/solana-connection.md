# The connection to Solana

## Problem

The ledger trait was the simulated ledger's protocol: dense slots, final receipts, pings, and a feed of every account. On
Solana the first two give wrong answers. An earlier measurement on agave 4.2.2, with a lifetime of 8, found these latest landings:

| numbering, age limit | no skipped slots | one of five validators stopped |
| --- | --- | --- |
| slots, 150 | pin + 9 | pin + 30 slots |
| heights, 150 | pin + 9 | pin + 9 blocks |
| heights, 151 | pin + 8 | pin + 8 blocks |

So the protocol's slot is the block height, the limit is 151, and only finalized blocks give outcomes. No voting rule changed.

## Decisions

Only the chosen option of each row was built.

| question | rejected | chosen |
| --- | --- | --- |
| When is the genesis hash checked? | At each connection. An HTTP pool reconnects without telling its caller. | In every request, as one more call of a JSON-RPC batch. |
| Where do state and blockhashes come from? | `accountSubscribe` does not mark the end of a block. 151 `getBlock` calls fail on a node that has just loaded a snapshot. | One `getMultipleAccounts` reads the watched accounts and the `RecentBlockhashes` sysvar from one bank. The position of the last known hash in the sysvar is the chain check. The sysvar is deprecated; without it an executor reports an error and serves nothing. |
| How is a height found, when RPC takes slots? | Storing the slot beside the followed height changes a stored format and the catch-up reply. A binary search reads blocks that may be purged. | Step back from the tip as far as the height would be without skipped slots. No step goes below the result. |
| Where does a new cluster start following? | At the tip of its first start. A rolled-back disk would then skip its own landings. | At `first_block_height`, and only for a follower without a position. |
| Which QUIC client? | `solana-tpu-client-next` queues and retries with no deadline per transaction, and `solana-tls-utils` brings a second rustls provider. | quinn, with a write that fails instead of waiting, and a reset at the deadline. |
| Where do provisional results live? | In the shard, as a new kind of answer. | In a table of the driver. It decides nothing, and the simulated ledger's path never touches it. |

## What the real validator showed

- **A refused id seemed to have landed.** After the validator was killed under Tower, `getSignaturesForAddress` listed refused
  intents as finalized. In a run with three kills it listed 11. None was in its block, `getTransaction` was null for each, and
  the recipient had exactly 130 transfers for 130 `submitted` answers. The leader had indexed the transactions of the slot that it
  died in, and then produced that slot anew without them. The tests now count an entry only if its block has the signature. A
  connection that looked for landings by address instead of reading blocks would have answered `submitted` falsely.
- The first block after `--warp-slot` is `null`, because the node lacks its parent. `dev` starts one block later.
- Requiring `getHealth` in every poll was wrong. Five local validators reported "behind by 1 slots" every few seconds, and each
  report discarded the window of pinned states. Health now gates only the first height, which a cold start relies on.
- The block scanner ran at idle priority and waited for peers' outcomes, because blocks were the exception. At a load average of 200
  a cold start had not finished after 17 s, where 7 s was usual. Without receipts it does neither.

## Five validators with forks

`tests/solana/run_forks.py` fires each id at three executors, isolates a validator eight times for 5 s, and then stops one.

| mode | slots | skipped | abandoned blocks seen | submitted | `ledger_timeout` | wrong answers |
| --- | --- | --- | --- | --- | --- | --- |
| Tower | 189 | 29 | 13 | 1,550 | 150 | 0 |
| Alpenglow | 233 | 40 | 0 | 1,624 | 65 | 0 |
| Tower, with health gating only the first height | 169 | 30 | 12 | 1,446 | 222 | 0 |

The refusals were not traced one by one. Each executor sends once, to two leaders, so a copy is lost when the first is cut off and
the second does not take it. Sending to more leaders would trade the senders' quota for fewer refusals, and `solana-faults.md` tries it.

## Latency beside a direct bot

The first measurement ran the two senders one after the other, at a load average of up to 80. The differences of the means were
177, 37 and 56 ms: the validator's own slots varied more than the quantity to be measured. With both senders in the same blocks
and at the same trigger times, they were 36, 46 and 47 ms. The last three rows are single runs of 10 s.

| offered rate | direct: landed; p50, p99 in ms | quorate: landed; p50, p99 in ms |
| --- | --- | --- |
| 20/s, three paired runs | all; 259–324, 480–681 | all; 290–381, 523–681 |
| 200/s without stake | all; 242, 463 | 84%; 2,790, 3,178 |
| 2,000/s with stake | 99.2%; 293, 528 | 99.9%; 458, 890 |
| 4,000/s with stake | 91%; 2,078, 2,965 | all; 477, 893 |

Without stake, 100/s landed in full at a p50 of 374 ms, and 200/s did not. The leader acknowledges streams and then reads them slowly,
so the reset at the deadline does not apply, and copies landed up to 3.2 s after their trigger. At 400/s, 2,173 of 4,000 landed.
