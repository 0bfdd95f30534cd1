# An error for an intent that landed

Reports: error_410_after_landing, resend_rejected_after_limit_change, and the server's side of rejected_after_revocation. An
independent tester (a model) found them.

**Symptom.** The only call for a slot-bound id got 410 after it had landed. After a limit was lowered, a resend of a landed intent
got 403. A bot that takes an error for an unused id pays twice.

**Cause.** The gateway chose an error without knowing what the cluster had accepted. It passed the shard's `OutsideRetention` on to
every waiter, and checked limits and keys before anything looked at the id. executor.proto also promised that calls without a reply
had no effect if their stream ended with an error code, although a client can lose the last replies.

**Fix.** A request or settlement that the engine took gets `pending` when its slot leaves the retention. One that arrives later is
only a read. Before an error that depends on the configuration, the gateway reads the id from a quorum, gives a known id its answer,
and compares the action hash itself. It does the same before `stopped`, and before `stale_feed` and `ledger_unavailable` if its store
may have the outcome.

**Cost.** A request that a limit forbids takes one round trip to the quorum, and is `pending` without a quorum. The read may take 1 s
even if `wait_ms` is shorter, because otherwise such a caller would never see the error.

**Failed.** A quorum read before every `stopped`: an SDK tries the five stopped executors in turn, the reads outlasted its 300 ms
window, and the last copy was refused and used up the id. With under 3 s of window left, a stopped executor therefore reads only
if its store may have the outcome.

**Tests.** `crates/quorate-gateway/tests/api/known_ids.rs`.

**Found later** by the models' own review. A stopped executor without a quorum skipped the read, and gave 503 for an id that it had stored. It
now reads if its store may have the outcome, and answers that or `pending`. Cost: an unused id that the store's filters cannot rule out gets
`pending` there too. Test: `stopped_executor_without_a_quorum_gives_no_error_for_an_id_that_landed`.
