# Executors give different reasons for one refusal (open)

**Found by** an independent tester (a model), for about 0.7% of refused ids. The outcome is the same everywhere; only `reason` differs.

**Why it stays.** Two executors can prove a refusal at once from different quorums of closes, and neither may wait for all five, since two may be dead. The quorums share one
close, but neither prover knows which. So no function of a quorum's closes gives both the same reason, unless it ignores them. Choosing one reason is another consensus: more
synced rounds for every refusal, when an overload already makes refusals the main work, and a tie that one silent executor can keep open would withhold a proven refusal.

Two tokens that send equal requests can likewise each be stored as the landing's token, by different executors.

**Test.** `known_issue_two_provers_give_one_refusal_different_reasons`.
