# The recovery procedure brings back revoked tokens and old limits

**Found by** an independent tester (a model), on 0.5.0. A revoked token and a transfer above the lowered limit both landed, with `recover --force` and with three backups alone.

**Cause.** The executors started with the document of the backup or of their files, which `apply` never updates.

**Fix.** `recover` gives them the cluster directory's document before it forces anything. An applied document also gets a marker on the ledger, and a start that reads it waits for that document. [The design](start-consults-ledger.md) has the options.

**Test.** `backups_wait_for_a_document_that_was_applied_since` and `forced_recovery_without_any_disk_keeps_landings_and_revocations`.

**Cost.** `recover` needs the cluster directory, or `--without-cluster-dir`. Each `apply` costs up to one fee of the record payer for each executor.
