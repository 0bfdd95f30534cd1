# One Solana node's outage rejected every intent

**Found by** an independent tester (a model). With slow providers or an empty default fee payer, the outage of one node made all five executors answer 503.
One reply with a height that was 10 too high did the same until that executor was killed.

**Cause.** The admission rejected while the cluster was not ready for any reason and any executor had a ledger failure. A slow read counted as a slow send. The
health took the highest slot of any peer for the ledger's, and the connection counted all heights from one reply.

**Fix.** The admission tests whether the ledger's failures and absent executors alone leave no quorum. A slow Solana node is `slow`, and an empty default fee
payer leaves `/readyz` up while another is funded. The highest peer's slot is ignored while a quorum remains without it. The first height needs two replies that agree.

**Tests.** `ledger_is_unavailable_only_if_its_failures_are_the_cause`, `empty_default_fee_payer_leaves_an_executor_ready_while_another_is_funded`,
`one_peer_that_is_ahead_makes_no_feed_stale_unless_the_quorum_needs_it` and `one_reply_with_a_wrong_height_is_never_published`.
