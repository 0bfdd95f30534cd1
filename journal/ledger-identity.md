# Tying a cluster to one ledger

## Problem

A refusal says: "I have followed every block through the expiry, and the transaction is in none." At fdfd5ff nothing
checked that those were the blocks of the ledger to which it was sent, or that the ledger's age limit was the executor's.
After the ledger's directory was deleted, the followed slot stayed ahead of the new ledger, and a landed intent whose
receipt was lost was answered `refused`.

## Decisions

| question | options | choice |
| --- | --- | --- |
| What identifies a simulated ledger? | The seed is the same for every `dev`. A random id needs a new `genesis.json` and a migration. | A hash of the seed, the account count and the end time of slot 0, which every existing log already holds. |
| What does an executor do on a difference? | Stay up and gate requests, sends, receipts and readiness on a flag: designed, then dropped, because each gate is a way to get it wrong. | It exits with an error that names both hashes. `dev` quotes that error. |
| What about a directory of fdfd5ff, or one rebuilt from the peers? | Trusting the first ledger would repeat the bug exactly at the upgrade. | The ledger must have reached the followed slot, and its block must hold the store's newest landing. Until then the executor sends nothing. |
| Is the age limit a setting or the connection's? | Overwriting the setting at the start would let a later reload of the file bring 150 back on Solana. | The connection states it, and the executor exits unless the setting is equal. `init` writes 151 for Solana. |

## What the first version missed

A model's review found that executors never compared their hashes. In a new cluster no store has a landing, so a region
with a wrong but running ledger adopted it, and could prove refusals from its blocks. The peer handshake could not carry
the hash, because a new directory learns it after the socket is bound. Every recovery passes through catch-up streams
after the ledger has answered, so those now begin with the hash.

The test of a replaced ledger passed, but took 84 s. An executor without a stored hash had chosen its incarnation from the
wrong ledger's slot before it rejected that ledger, and the next cold start waited until the right ledger got there. A
directory that holds a landing is now verified before the state feed starts. An empty directory on a wrong simulated
ledger can still record too high a slot, which delays only its own later cold starts.

The submission port and the feed are two addresses, and can belong to two ledgers with one seed, hence equal blockhashes.
The reply to a probe carries the identity too.

## The loop of subscription timeouts

A feed that was 2.5 s late never delivered a first frame within the 2.2 s timeout, and each new subscription started the
wait again. Doubling the timeout would also slow the recovery from every partition. An established connection now gets
30 s for its first frame, and the time that this took is added to the timeout of later frames.

## UDP segmentation

Turning `UDP_SEGMENT` off is not enough below an MTU of 1,281 (1,301 with IPv6): the socket library sets "don't fragment",
so a single 1,253-byte datagram fails as well. The fallback clears both.
