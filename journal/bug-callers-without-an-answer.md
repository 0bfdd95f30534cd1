# Callers stayed `pending` on a healthy cluster

**Found by** an independent tester (a model), all on a healthy cluster or with one restart. The tests are in the simulator's `reads.rs` and `long_windows.rs`.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Polls with a wait below one round trip got `pending` for good. | The acknowledgements were forgotten before the next poll. | A shard keeps the last 65,536 outcomes that a quorum acknowledged after a `pending`. Store positions were no option, because they differ per executor. | `second_read_without_a_wait_gets_the_outcome_only_if_a_quorum_has_acknowledged_it` |
| Frequent reads of one unknown id never got 404. | Each read discarded the denials of all earlier queries. | A denial counts for every read that preceded its query. | `denial_answers_the_reads_before_its_query_and_no_later_one` |
| After its only voter restarted, an intent stayed `pending` for a 60 s window. | Only a known version shortened the deadline, and a recovery's close has none. | Any expiry in a record does. | `intent_whose_only_voter_has_restarted_is_refused_after_the_expiry_of_that_vote` |
| An accepted intent got 404 after its ingress crashed. | Nobody had built it, and an executor without a record did not take over. | Every holder of a request takes over. | `intent_that_nobody_could_build_is_refused_although_its_ingress_has_crashed` |
| A collision's loser got `conflict: null`. | A bare acknowledgement counted as a peer's word on the action. | Only a full outcome does. | `landing_without_an_action_is_answered_once_a_peer_names_it_although_all_have_acknowledged` |
| An ingress crashed directly after an expired request, and no refusal was recorded. | Only its close told the peers, after a sync. | It forwards the request to its nearest quorum at once, unless 64 terminations are queued. Such a copy does not cut short an open intent. | `request_that_expired_on_arrival_is_refused_although_its_ingress_has_crashed` |
| Accepted intents with a future pin ended as 404. | Nothing was logged before a vote, so restarts of all holders forgot them. | A request that waits for its slot is logged, and a restart terminates it after its deadline. Closing it at once let a rolling restart refuse it (`rolling_restart_refuses_waiting_intent`). | `intent_that_waits_for_its_pinned_slot_is_refused_after_a_power_loss_of_all` |
| By reading: a kept outcome without an action gave `conflict: null` for good. | It was answered without asking the peers again. | It only replaces the acknowledgements, and gets the action that a peer sends. | `confirmed_outcome_without_an_action_gets_it_from_a_peer_later` |
| By reading: a settlement stayed `pending` at an executor with a longer retention than its peers'. | They neither close nor deny such an id. | Heartbeats carry the retention floor, and an executor adopts that of a majority, once it has copied its peers' refusals. Without that wait it lost those (`majority_floor_skips_kept_refusals`). | `executor_without_a_retention_ends_a_settlement_that_is_past_the_retention_of_a_majority` in `retention.rs` |
| Without receipts, an outcome below an adopted floor got 410 although all five stored it (`kept_outcome_gets_410_without_receipts`). | The peers acknowledge with the whole outcome there, which was discarded as too old to store. | An executor that has the outcome reads the message. | `retention_of_one_executor_deletes_nothing_at_the_others` in `retention.rs` |
| A dry run was refused if its slot or its sync took longer than a round trip (`dry_run_with_future_pin_refused`). | A peer dropped it before its vote was synced and sent. | The wait for late messages starts after the vote. | `dry_run_is_certified_although_its_votes_are_synced_long_after_its_arrival` |
| A settlement that was open at a restart lost its token and became `quorum_timeout` (`settlement_loses_token_in_restart`). | Only a request's token was logged, and a recovery's close had a fixed reason. | The log and a recovery carry the close's token and reason. | `settlement_keeps_its_token_and_its_reason_through_restarts` in `bookkeeping.rs` |

**Cost.** The kept outcomes take up to about 25 MB per shard, and only with such polls.

**What remains.** A read of an unknown id still needs a round trip, because only a denial from after the call counts. An ingress acknowledges a request when it forwards it, and before
any sync. If every holder loses power before then, the id stays unused, and a resend or a settlement decides it.
