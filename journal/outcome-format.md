# Bookkeeping fields in 160 bytes, and cursors that detect another disk

## Problem

A desk needs each outcome's time, token, fee payer, fee and execution result. Written out they take over 100 bytes (a token's
name up to 48, an address 32), and 28 were free: the limit is 160 per intent, and the record, the index and a merge took 128 to 130.

## The record

| Field | Options | Chosen |
| --- | --- | --- |
| Token, fee payer | An index into the configuration; a replicated dictionary; a hash | A 32-bit hash. Executors' files differ during a reload, so an index would name the wrong token. Each store keeps the names that it has seen. After a wipe, the name of a token that was revoked earlier is lost there. |
| Execution error | Text; Solana's own encoding (up to 8 bytes); kind, index and code | The last, in 6 bytes. The variants' numbers and names come from Solana's crate, not from a table of ours. |
| Solana slot | 6 bytes; its lead over the block height | The lead, in 4 bytes. |
| Time | The trigger's; the deadline; when it was recorded | When it was recorded. A landing that is known only from a block has no trigger, and a stale trigger's time lies in a closed period. The price is that executors differ by a one-way delay. |

Version 2 is version 1 followed by fields in which zero means empty, so one decoder reads both. Full segments are never
migrated: rewriting a day's 400 GB would take longer than any upgrade may. Only the last, partial segment is rewritten.

Between regions, a request carries its token only when it differs from that of the packet's previous request. Compact
outcomes did not grow, because the receiver has the fee and the payer from its own build.

A binary search over times was rejected, since a recovery appends its peers' older outcomes. Each full segment's earliest and
latest time is stored instead, in 20 bytes.

## Cursors

A cursor named a sequence number and the key before it. After a wipe the peers' order is nearly the same, so that key often
matched although other outcomes had moved across the cursor. A running hash of all keys would be exact, but costs 8 bytes per
record or a scan. A store now records a random id and its length at every start, and a cursor is valid if each start since
its own found at least that many outcomes. That also covers a restored backup.

## Two ways in which the first export was silently incomplete

It read the first ready executor, and an isolated one is ready. It now prefers one that reaches a quorum and has followed the
ledger. And an executor that was cut off from its peers stores their landings from blocks, without a token, so a token filter
dropped them for good. Records are immutable, and a second record per key would repeat keys in the stream. Such outcomes
therefore pass the filter, and the command completes them from the peers.

## Speed of the export

`quorate dev` with 600,020 outcomes, on a busy machine, one run each. Most of the first version's time went into the general base58
encoder, which `five8` replaced.

| `quorate outcomes` | With `bs58`, s | With `five8`, s |
| --- | --- | --- |
| All, as JSON lines; as CSV | 5.7; 6.1 | 1.4; 1.5 |
| `--token`, 20 matches | 0.14 | 0.18 |
| `--since`, the last 12,000 or so | 0.15 | 0.11 |
| `--ids` with 100,000 ids; with one | 1.7; 0.07 | 1.0; 0.03 |
