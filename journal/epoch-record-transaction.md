# The transaction of an epoch record

**Problem.** Every executor must read every record from the blocks, in live blocks, gaps and cold starts. The design called for a memo.
Executors read Solana's blocks with `transactionDetails: "accounts"`, which has no instruction data.

| option | cost |
| --- | --- |
| Memo program, and `getBlock` with full details | Every block grows by all instruction data and logs, for a few records a day. |
| Memo program, and `getTransaction` for each transaction that names the record address | A second call that can fail, reach another backend or come back null, inside the rule that no record is missed. Any stranger can cause such calls. |
| **The bytes in read-only account keys** | None. The block's key list has the record. |

The Memo program has further costs. It needs UTF-8, so base64 adds a third. It takes about 400 compute units per byte, which lowers a record's rank in a
congested block or raises its fee. And it can fail, so "valid record" would need a rule about failed transactions.

**Chosen.** Account keys. The price is that explorers show no text. A key that does not exist loads nothing and takes no write lock.

The compute budget is constant, so that all executors build the same bytes without agreeing on a price. The loaded-data limit is set because
its default of 64 MiB would be most of the cost by which a leader ranks the transaction.

**A route that was nearly missed.** A cluster may have only sending services that require a tip, and a record has none. So a record also goes to the executor's own node.

## Block times

`blockTime` is `bank.clock().unix_timestamp`, stored when the bank is frozen (`transaction_status_service.rs` in solana-rpc 4.2.2). It is part of the
state that validators agree on. The column can lack it, and the reply then has null; such a block counts as a failed call, because a guessed time would differ between executors.
`test_chain_facts.py` compares it with the Clock sysvar under both consensus modes.

A pinned block's time comes from the Clock sysvar in the poll, because `getBlock` can take a second. A poll can miss a block, and an executor still votes on it if the action reads no account.
Times never decrease, so a missed block lies between its neighbours, and the state carries that range. It matters only if a period ends inside it.

The poll now has three sysvars, and one call takes 100 accounts. Lowering the limit of 99 watched accounts would have broken configurations, so over 97 take two concurrent calls, which must show the same slot.
