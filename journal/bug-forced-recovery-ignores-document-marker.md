# `recover --force` from an older cluster directory brings back a revoked token

**Found by** an independent tester (a model). The executors reported that a newer document had been applied. The command exited with 0, and the revoked token landed an intent.

**Cause.** Every override waived the wait for a document that a marker names.

**Fix.** Only `--without-cluster-dir` waives it, through `SetStoppedRequest.accepts_older_document`. A check in the command alone would not do: empty disks read the marker only once they are forced.

**Test.** `override_waits_for_an_applied_document_unless_it_accepts_an_older_one`, and the mutation `override-waives-document-marker`.

**Cost.** With an outdated directory the command fails only at its timeout, and then names the document.
