# An executor that started on an empty disk accepted revoked tokens

- **Found by** an independent tester (a model), in 0.5.0.
- **It showed** as a stop by a revoked token in 34 of 60 starts, in the first 60 ms of each.
- **Cause.** The API opened with the machine's copy of the document, which `apply` does not update. A restored backup and an executor that had missed the revocation did the same.
- **Fix.** `DocumentGossip::update_check` ends a start's check once three peers have reported and none has a later document, or once the recovery is complete. Until then every
  request with a token waits, a stop too, and is then authenticated again. An unknown token gets 503 instead of 401, because it may be new. The token of `quorate apply` does not wait.
- **The timeouts.** A stop and `recover --force` must work without peers, so the check also ends after 2 s unless a peer has reported a later document. The operator needs the status to
  see why a document cannot be adopted, so it ends after 10 s in any case. A revoked secret thus still works at an executor that is cut off, as the manual says.
- **Rejected.** Waiting for the complete recovery alone would hide the status for as long as a quorum is missing.
- **Tests.** `testbed/quorate-simulator/tests/simulation/document_checks.rs` with the mutation `document-check-ignores-later-version`, and
  `start_uses_its_tokens_only_after_it_has_checked_its_document` in `crates/quorate-gateway/tests/api/revocations.rs`
- **Cost.** The status and the stop of a starting executor wait for its peers' reports, which come every 100 ms, or for 2 s if fewer than three peers run. It does not vote meanwhile.
