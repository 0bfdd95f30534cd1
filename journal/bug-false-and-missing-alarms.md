# The stolen-key alarm was raised for the cluster's own transactions, and not for some foreign ones

Covers `false_alarm_on_delayed_link`, `false_alarm_after_ledger_outage`, `false_alarm_after_network_outage`, `delayed_link_raises_false_alarm`, `no_alarm_after_restart`,
`alarm_during_downtime` and `alarm_for_second_signer`. An independent tester (a model) found each.

**How it showed.** A delay or an outage of one executor raised up to 142,354 alarms. A foreign transaction with an intent address raised none near a restart or during a downtime.

**Cause.** An executor took its own missing messages as evidence, within a "stable period" that guessed when it could not have missed any. Separately, the simulated ledger's
blocks named only the fee payer.

**Fix.** A landing without a known request waits in a bounded queue, and four times a second the executor asks its active peers for up to 8,192 such outcomes. One with the action's hash
dismisses it. The alarm needs a quorum that holds it without the hash, and the replies of all other active peers, for which it waits 30 s. The simulated ledger stores and sends
the other signers.

**Cost.** The alarm comes up to about a second later, and needs a quorum. An executor of 2571404 cannot read a new ledger's block that has a second signer.

**Tests.** `landing_is_foreign_only_if_a_quorum_holds_it_and_no_peer_knows_its_action`, `foreign_transactions_during_a_downtime_raise_alarms`,
`blocks_that_overtake_their_requests_raise_no_alarm`.

**The first fix kept the queue only in memory.** A tester (a model) restarted the two executors that had read a theft's block while the other three were down, and got no alarm
(`alarm_lost_without_quorum`). The first 16,384 entries are now stored within about 50 ms: `landings_without_a_verdict_survive_a_restart`.

**A crash within those 50 ms still lost one.** The landing's outcome and the followed slot could be durable before the queue's file. A block now counts as followed only after that write,
and a recovery audits each landing of its blocks whose stored outcome lacks the action. The followed slot lags by up to 50 ms after an unknown landing. Tests:
`block_counts_as_followed_only_once_its_landings_are_stored` and `theft_raises_an_alarm_although_its_only_readers_crash_before_they_store_their_suspicion`.
