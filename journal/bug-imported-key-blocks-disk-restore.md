# An imported fee payer keeps an empty disk from starting

**Found by** an independent tester (a model), on 0.5.0. `fee-payer add --key-file` accepted an earlier cluster's key, and the next executor with an empty disk exited on every start.

**Cause.** The check for an earlier cluster ran on every directory without a ledger identity, and never at the import.

**Fix.** Only a formatted directory runs it, because an empty one starts from disks that have passed. The import runs it too, for intents at any height, and `--forget-ids` skips it.

**Test.** `test_used_key_is_imported_only_with_forget_ids_and_blocks_no_empty_disk` in `tests/solana`.

**Cost.** The import needs the first executor's nodes from the operator's machine, or `--forget-ids`.
