# The cluster document

## The problem

Limits were in five `executor.toml` files and tokens in five `tokens.toml` files, which the operator copied by hand. A copy that was cut at
a line's end was valid TOML and had fewer limits. A restored machine brought a revoked token back. `truncation.rs` guessed from an end
marker whether a file was whole, and could not tell for files without one.

## The decision

One JSON document, signed with the key of the certificate authority. A prefix of it has no valid signature. A prefix of `cluster.toml`
can still be valid, so `apply` compares the limits, and needs `--allow-increase` for anything that they newly permit.

| Question | Options | Choice |
| --- | --- | --- |
| Which document wins? | The highest version; the highest version and hash; one that descends from the present one | Descent. With two operators' directories, or a restored one, a higher number can lack a revocation that was already reported as applied. Each document names up to 256 ancestors, at 8 bytes of hash each. |
| Two documents of one version? | The higher hash wins; neither wins | Neither. Each would silently undo the other's changes. Health reports the mismatch, and `apply --supersede` shows the differences and signs a successor of both. |
| When does `apply` exit with 0? | A majority has it; all five have it; all members have it | All members. After a majority, one rollback leaves a quorum without it (`document-of-a-majority`). All five would block a revocation while a machine is dead. A silent member is removed by an epoch record, as for a refusal. |
| What does a start wait for? | Nothing; the document inside the catch-up stream; a reply that counts once its document is covered | The last. The gossip already downloads documents, so the reply needs only an id. |
| Does a missing `[[token]]` revoke? | Yes; it is an error | An error that names `token revoke`. A cut file would otherwise lock bots out. |
| Which settings are signed? | All; those that must agree | Those that must agree, and the tokens. Ledger URLs have API keys, and thread counts and listen addresses differ by machine. |
| Can `apply` change every key? | Yes; not those that the bytes or the disks depend on | `apply` rejects a change of a key that only `init` sets, because no rule makes executors switch it at one moment. |

## Executors with different limits

A document spreads in about one report interval and two round trips. Meanwhile each executor applies its own limits, so a transaction
needs three executors that permit it: it obeys the old limits or the new ones. Switching at a pinned slot was rejected, because a revocation
or a lower limit would wait for that slot, and a request can name an older pin.

The cost is that two executors can bound a market price by different `max_fee_lamports`, and build different bytes. That is a collision.

## The evidence

The simulator signs documents during faults in a seventh of its seeds, some without knowledge of the previous one. Its checker requires
that every start and join after an applied document ends with that document or a successor, and that no two applied documents are unrelated.
Four mutations named `document-*` each remove one rule. The rules have no exhaustive model of their own; they rest on the model of epochs,
with the report of a document in the role of an accepted refusal.

## Wrong guesses

- The first checker counted a document as applied once its *successor* was on all members, and so found two unrelated applied documents.
  `apply` itself fails in that case, and the checker now agrees with it.
- The frame tag 0x7e seemed free, and was not.
- A generated authority seemed to have a P-256 key. The library's default is P-384.

## DNS names

The document keeps a machine's name, and each executor resolves it. Resolving in `apply` would need a new document whenever a container
restarts, and the operator's resolver may not see the cluster's names. One thread repeats the lookups every second with the system's
resolver, which reports no TTL. A failed lookup keeps the last address, unless another peer's name has taken it.

With a private hosts file, an executor was restarted at another address, and its peer reported `serving` 1.1 s after it had resolved that.
The automated tests use only `localhost` and a unit test of the table. Nothing has run in Kubernetes.
