# Streaming accounts and landings from Solana

**Problem.** A poll reads 99 accounts. In a trial by an independent tester (a model), 490 of 500 sampled positions of a book of 5,000 were refused, and changing one
address needed a restart of all executors. Each executor also made five `getBlock` calls per second, of several megabytes each on a public cluster.

## The stream adds content, and decides nothing

| option | why not |
| --- | --- |
| The stream replaces the polls, with finality from its slot statuses | The polls hold every rule on heights, shared nodes and finality, and each would need a second version. Yellowstone describes its order as behavior, not as a contract. |
| **The polls stay, and a streamed block is looked up by their blockhash** | Chosen. A fork, another cluster or a lagging stream is then a failed look-up. The requests stay at 38 per second, because `getSignatureStatuses` takes the place of `getBlock`. |

The stream and the poll race. A window is published when the poll shows a block, and again when the stream completes it. The heartbeat's mask of incomplete blocks already made the default pin wait for a
quorum that has the accounts, so the core did not change. A state that has its accounts never gets others.

## Accounts that leave a filter

A server sends an update only if its *new* value matches. An account that stops matching would keep its last value on all five executors, which is a wrong answer that no vote catches.

| option | what it misses, or costs |
| --- | --- |
| The owner's filter alone | Every closure. A prototype had 123 wrong snapshots of 126. |
| Also `lamports == 0` | The design's choice, and right in 126 of 126. It misses a change of the filtered data, and an account that is closed and funded again in one block, which any user can do. |
| The owner without filters, and all accounts without data | It misses an account that another program takes over. For the Token program it is most of the chain anyway. |
| Also subscribe to each known address | Each new account resends the whole list, 450 KB for 10,000, and can leave before the server applies it. |
| **A second subscription to every write, with an empty data slice** | Chosen. It is complete for any number of accounts, and each subscription checks the other. It needs `any: true`, and about 200 bytes per written account and block. |

The two are matched by the transaction's signature, because `write_version` differs between the validators behind one URL. The cost on a public cluster was not measured.

An absent account is `account_not_watched`. `account_not_found` would be a guess, and the example `top_up` would pay its whole target on it.
The first test of a departure used `Revoke`, and failed: the Token program clears the delegate's tag and leaves its key, so the account still matched.

## Landings

Block meta does not count the transactions that pass a filter, and all executors run the same server software, so one late transaction could be missing on a quorum.

- **Absence.** Each landing changes its fee payer's balance. The pre- and post-balances of a block's transactions must lead from the last known balance to the streamed account. The first version accepted any
  starting balance for a key that it had not seen, and its own test then lost the first of three landings. Such a block is now fetched.
- **Presence.** Agave 4.2.2 does not number its banks, so a server can mix two versions of a slot, with consistent balances. `getSignatureStatuses` confirms each signature, and supplies the error in the JSON form that `getBlock` has.
- **New keys.** A block keeps the keys of its subscription, and is fetched if the executor needs another by the time that it is final.

A stream counts as an own node in `init` and in `shared_ledger_node`, which gave the heartbeat a third hash.

## Changing the rules

`ledger.watch` is in the cluster document, and not among the values that a handshake compares. Executors with different rules only abstain differently.
A new follower takes over when its snapshot is complete, so the accounts that both rules select stay readable.

## The keeper's id

| id | fault |
| --- | --- |
| A hash of the account | A balance returns to an earlier value, and two deposits in a row give two sweeps of the same tokens. |
| The slot of the change | The same two sweeps, and a restarted bot does not know it. |
| **The delegate's allowance** | Chosen. The tester then restored an allowance with `Approve`, and the keeper took the old landing for its own. It now compares the landing's slot with that of its change. |

## Measurements

[Solana](../docs/operating/solana.md#measurements) has the keeper's figures. The mean sweep landed 1.16, 1.23 and 1.54 blocks after its change, and the direct bot's 1.00 to 1.03. With the nearest executor killed and one stream cut, it was 2.01 to 2.21.
An executor held 427 to 439 MiB. With 5,000 changes per second the keeper's WebSocket was closed, so that run has no figures.

### Forks

`run_forks.py --geyser-plugin` gives each of five validators the plugin, and adds two keepers over 400 accounts. The load average was 60 to 250. No run had a wrong answer or a second sweep.

| consensus | slots; skipped; abandoned blocks seen | transfers: landed; refused; only 503s | sweeps |
| --- | --- | --- | --- |
| Alpenglow | 436; 86; 1 | 1,680; 0; 0 | 724 landed, none refused |
| Tower, three runs | 313 to 361; 48 to 64; 21 to 33 | 1,307 to 1,429; 4 to 20; 252 to 395 | The check failed, as described below |
| Tower, with the corrected keeper, on a starved machine | 139; 43; 11 | 1,112; 81; 147 | 327 landed, and 28 attempts were refused |
| Tower without streams and keepers | 241; 31; 8 | 1,504; 12; 64 | |
| Tower, after the last fixes, at a load average of about 90, 160 and 230 | 246, 206, 179; 36, 62, 41; 8, 19, 12 | 1,507, 1,148, 1,120; 7, 38, 10; 2, 252, 209 | 541, 387 and 466 landed; 0, 29 and 27 attempts were refused |
| The same without streams and keepers, at about 180 | 300; 65; 15 | 1,649; 0; 0 | |

Under Tower, 11 to 23% of the transfers got only 503s, against 4% in the one run without streams and keepers. The codes of one run were `overloaded`, `ledger_unavailable`, `stale_feed` and `no_quorum`. The later runs had 0.1, 18 and 16%.

**The 503s came while the chain or the host stood still.** In the run with 18%, most of them fell into three periods that hit all five executors at once. The longest lasted 20 s, and began when all five streams reported no block for 5 s and every executor `ledger_stalled`, so `ledger_unavailable` was right.
Executors on loopback also lost each other's heartbeats, which no fork explains. The stream of the validator that is never isolated fell silent twice in that run, four times in the run with 16%, and never in the run with 0.1%.
All processes of a run share one part of a busy machine, and the keepers and their 110 transactions per second add to its work. Whether the plugin itself slows a validator was not separated from that, and no run had a quiet machine.

In those three runs the vault had sweeps whose signatures no keeper had printed. One run was traced: the SDK had kept resending to the executor whose validator had exited, until its timeout of 60 s, and the keeper
then dropped the id. That executor had told its clients that it was healthy. It now reports `is_slow` while its node trails the quorum's pin by over three blocks, and the keeper settles an id in doubt.

`tests/solana/test_streams.py` also passed with Yellowstone's own plugin 15.2.1 in the validator, once under Alpenglow and once under Tower, with no change.
That covers the three subscriptions, cut streams and a restart of the validator. CI does not repeat it.

Not run: a provider, and a public cluster's volume.
