# Executors give different reasons for one refusal (open under faults)

**Found by** an independent tester (a model), for about 0.7% of refused ids. The outcome is the same everywhere; only `reason` differs.

**Cause.** Two executors can prove a refusal at once from different quorums of closes. Each chose the reason from its closes and from the votes that it happened to have.

**Fix.** The reason follows from the closes alone, and a close now names a mismatch or a collision too. A reason that a quorum of closes has is the only such one, and
decides at once. An executor that knows no cause repeats a peer's, so that is the usual case. Otherwise a prover waits for the closes of all healthy peers, which are
the same for every prover. Among those, `stopped` counts only without another cause, because a minority's stop refuses nothing by itself.

**Cost.** A refusal with mixed reasons waits for the most remote healthy executor, for at most its round trip and the suspicion timeout, or twice that at an executor that did not ask.

**What remains.** Two provers that cannot reach each other share one close, but neither knows which, and neither may wait for all five. So no function of their closes
gives both the same reason, unless it ignores them. Agreeing on one is another consensus. It is possible with ballots, but would delay a proven
refusal by a round trip, and was not built. Replacing a stored reason would change an answer that a client may have got.

Two tokens that send equal requests can likewise each be stored as the landing's token, by different executors.

**Tests.** The simulator's `refusal_reasons.rs`, with `known_issue_provers_that_cannot_reach_each_other_give_different_reasons`.
