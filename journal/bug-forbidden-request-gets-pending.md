# A request that broke a limit got `pending`, and then never an outcome

- **Found by** an independent tester (a model), in 0.5.0.
- **It showed** at a cut-off executor as 202 for a transfer over `max_transfer_lamports`, and as 404 after the partition had healed.
- **Cause.** The gateway reads the id before such an error, and passed on that read's `pending`. A read logs nothing, and its `pending` was the same for a known id and an undecided one.
- **Fix.** The shard gives `PendingReason::Unrecorded` to a read that it has no record for. A plain read shows the same reasons as before. A rejected request gets 503 instead: its own
  error if that is transient, and else `no_quorum`, because an SDK takes a lasting error for proof that no copy has started. A known id is still `pending`.
- **Tests.** `rejected_request_is_never_pending_without_a_record` in `crates/quorate-gateway/tests/api/known_ids.rs`, and `read_that_no_peer_answers_promises_no_outcome` in the simulator's `reads.rs`
- **Cost.** None. No rule of the votes changes.
