# Wrong answers after the retention, a slewed clock or another ledger

The simulator had no retention, one ledger, and clocks that only stepped. Each was added before its fix, with checkers for
the stored outcomes. The counts are of seeds 0 to 1,999 with the protocol of `fdfd5ff` and the simulator of `5be7722`.

| Added | Failed seeds | First | Fix |
| --- | --- | --- | --- |
| Retention, in 30% of the seeds, behind the gateway's 410 | 41 stored a refusal of a landing | 27, 47, 56 | Records name their bound slot, and an executor takes no part in an intent below its floor. |
| Another ledger, without the identity check | 5 stored a refusal of a landing | 90, 995, 1107 | [ledger-identity.md](ledger-identity.md) |
| A slew of 10 or 60 ms at chrony's highest rate | 41 stayed behind, by up to 30 ms | 41, 48, 124 | The bounds keep the width of a round trip, and move with the samples. |
| No outcome of a read or a dry run | 1,232 | 0, 1, 2 | A read derives its answer, and a dry run has no outcome. |

After the fixes, 40,000 new seeds had no safety violation. The simulator only models the identity check; the real one is
in the executor and has its own tests.

## Choices

**The floor.** A shard must know a floor before the store applies it, or a lookup could race the removal. The checkpoint
therefore waits for every shard in between. A start also raises the floor from the newest slot, because a rolled-back log
has a lower floor than its store has applied. A record of log format 1 names no bound slot and counts as ordinary. Such an
intent can still put a false refusal into the outcome stream if it is past the retention at the upgrade; clients get 410.

**Slewing.** A window over the last seconds of samples would forget the good bounds during a long queue, and an executor
behind one would then close every intent early. `CLOCK_MONOTONIC_RAW` is not slewed, but stops during a suspend.

**Missed refusals.** A queue of unacknowledged refusals per peer is cheaper, but is lost when its holders restart. The
stores are durable, so executors compare those. Comparing with all peers at once would cost about 256 bytes per refusal
between regions, so a reply also passes on the positions that its sender has covered.

**Left open.** A block does not show that an id is slot-bound. An executor that never heard a request for a landing
therefore keeps that outcome forever. The store would need a way to amend a record.

## Review of the fixes after b289f67

A model that wrote none of the fixes repeated each defect's steps on `quorate dev` at 1acfeed, with variations. A test is named
by the start of its name.

| Defect and steps | Observed | Test |
| --- | --- | --- |
| Triggers 330 to 400 ms old; one executor restarted behind 350 ms, also with its clock 250 ms ahead | `window_passed` for 140 of 140 in Python and in TypeScript, and 40 of 40 in Rust (310 ms and a process start) | `minority_of_executors_changes_no_deadline`, `sdk_does_not_follow_one_executor` |
| A fee payer is added again during a partition | `pending` to a read, a settlement and a request; `submitted` afterwards | `fee_payer_that_is_added_again` |
| The same after three replaced disks | The same | `fee_payer_that_is_added_after_three`, `executor_that_overlooks_a_landing` |
| Two Solana nodes omit the landings; one is also cut off | `submitted` 5 of 5; `pending` while cut off | `two_nodes_that_omit_a_landing` |
| One bit on each of three disks: different outcomes, the same outcome, every small file, two log frames | 0 of 75 answers changed in each case, and a new intent landed | `three_flipped_bits_are_repaired` |
| A stop, then 1, 2 or 5 wipes, a rollback, a cold start or a power loss | 0 of 30 new intents landed | `wiped_executor_adopts_the_stop`, `lost_disk_does_not_undo_the_stop` |
| Six stops under 800 intents/s | 0 sends after the confirmation | `nothing_is_sent_under_load`, `vote_that_is_synced_after_the_stop` |
| A rolling restart and a power loss before finality | `conflict` at all five, exit code 5; 665 and 666 landings by token, as on the ledger | `outcome_that_awaited_finality_through_restarts` |
| Two tokens, one at a partitioned executor | One export has the landing | `partitioned_executor_does_not_give` |
| Equal actions at two prices; an unknown conflict | False for both; null over HTTP after the upgrade from fdfd5ff | `action_hash_ignores_the_price`, `test_unknown_conflict_stays_unknown` |
| An export without the ledger; after a restart of all | Exit code 3; 150,896 of 150,896 lamports | `executor_without_the_ledger_or_the_requests` |
| An export past the retention; of an unknown token | Exit code 3, or the row if it is still stored; exit code 1 | `retention_starts_at_the_final_block`, `outcomes_are_exported_by_period` |
| An export from a replaced executor | The fee payer's address. The stream still has `#826978dc`. | `peer_supplies_the_name_behind_an_id` |
| Every transaction fails | Exit code 6, "landed and FAILED", the metric is 1 | `failed_transaction_is_shown`, `test_page_shows_a_failed`, `test_bot_fires_the_next_id` |
| Four misspellings of a cap; a token's rotation; another period | 3 SOL refused under a cap of 0.012; the count carries over; `status` shows it | `cap_is_shown_and_outlives_a_typo` |
| A whole cap in a period's last 200 ms, then again | The second is refused | `vote_in_the_last_second_of_a_period` |
| Rent of associated token accounts | By reading only: 2,248,080 for Token-2022, whoever owns it | `associated_token_account_counts` |
| 3 × 600 under 1,000; a stale pin; 5 × 600 that fail | 0 spent and 0 reserved | `refused_and_failed_transfers` |
| Three intents under a cap of two | Two landed; the stated bound is 5/3 | `simultaneous_intents_that_do_not_fit` |
| 10 ms per sync | 15 of 15 landed, and the unrelated intent | `cap_is_exact_for_consecutive_intents` |
| A retention of 10 slots and a finality of 32 | `submitted` at 13.2 s, 410 from 18.0 s | `retention_starts_at_the_final_block` |
| Python on another event loop | `wrong_event_loop`, and no landing | `test_call_on_another_event_loop` |
| One executor down, two corrupt | `builds_differ` for four, none `divergent` | `only_a_quorum_names_a_divergent` |
| Open intents of format 1 under a retention | The start fails, and its advice works | `only_an_unfinished_intent_of_version_1` |
| `set-default` on Solana without lamports | Exit code 1, and 0 once funded | `new_default_must_be_confirmed` |
| Six malformed lines with an API key; a failing node | One leak, see below | `no_error_quotes_a_url` |
| 16 × 256 unfinished messages | 3,836 rejected, 260 timed out, no growth of the resident set | `unfinished_messages_count_against` |
| 4,096 files and 8,090 connections | 2,102 descriptors, and the executor runs | `connections_leave_descriptors` |
| Disks 98% full | `disk_low` for all five | `warning_comes_hours_before` |
| Upgrades from fdfd5ff and b289f67, drained or killed under load | Each of about 690 landings is answered; the stop and a cap's count carry over | `cluster_that_commit_fdfd5ff`, `cluster_that_commit_b289f67` |

The variations found six more defects.

| Defect | Fix | Test |
| --- | --- | --- |
| One bit in the last log frame of three executors stopped the cluster for good. The peers had seen that progress record, so the disks looked stale. The existing test chose the tenth frame. | A disk that is one progress record behind has a gap. Announcing an older position instead would hide rollbacks. | `cold_start_completes_after_a_flipped_bit` |
| An executor that had overlooked a landing exported 2 of 3 with exit code 0, and `--ids` called the id unused. | An export compares the keys of a quorum. It reads three times the data; the earlier 400,000 rows/s was not measured again. | `executor_that_overlooks_a_landing` |
| After the upgrade from fdfd5ff, `--since` exported 0 of 701 landings with exit code 0. | Exit code 3 | `cluster_that_commit_fdfd5ff` |
| A fast clock behind a delay extended windows without a trigger time: 10 of 10 landed. | They start at the lower bound of cluster time. An executor that started behind a delay shortens them by that delay. | `window_without_a_trigger_time` |
| A URL without a scheme under `ledger.kind` was quoted. | A word with a query is hidden too. | `no_error_quotes_a_url` |
| Seed 61 failed without any patch, and `check-mutations` reported it as the catch of 8 of 15 patches. | The seed must pass without the patch. | The script |

**Left open.** A log whose damage precedes its first progress record does not count as a complete disk. That is safe, but three
such disks at once stop the cluster.

**Seed 61 was a defect of the product, not of its checker.** Since b629853 the shards read the spending meter without updating its
time, so a period ended only when somebody read the status or the metrics. `cap_opens_in_each_period` holds the right value.

## Fresh seeds, and the checkers that were relaxed

Seed 391 is one of the fixed seeds. Of the fresh ones, 3 of 8,000 failed at first, then 2 of 40,000, 1 of 30,000 and 1 of 75,000 as
the fixes arrived, and none of 36,000 at e9e2bfd. That count cannot exclude a defect as rare as the last one. A seed holds only for the
code of its moment, so the tests are scripts.

| Seed | Defect | Fix | Test |
| --- | --- | --- | --- |
| 391 | A request that exceeded a cap is logged with its charge. A restart reserved that, and the end of the retention spent it. | The replay keeps a charge only with a vote. | `request_that_exceeded_the_cap` |
| 700837 | A gap hid the reset of the progress, and the disk took back its earlier followed slot. | Any incomplete progress after the gap counts as a reset. | `gap_that_hides_a_reset` |
| 700919, 703065, 704589 | A source had a damaged outcome that its active peers no longer retained. It needed three active peers to drop it, and the recovering ones needed it as a source. | Recovering peers count once every peer has replied. | `two_executors_recover_although` |
| 1005343 | A checkpoint during a recovery discarded the vote of a copied outcome before its charge was counted. | No truncation before the activation | `charge_outlasts_two_restarts` |
| 1014370 | A voter had overlooked a landing. It got that in its peers' counters, but not among their outcomes, and counted it twice. | The request names its reservations. | `voter_that_overlooks_a_landing_and_restarts` |
| 3029935 | A recovery copied a refusal, and the retention dropped it before the activation, so its reservation was spent. | The store applies the retention only after the activation. | `refusal_that_leaves_the_retention` |
| 2015926 | After a stop, a resume and a stop within one round trip, the first stop's acknowledgements confirmed the second. | An acknowledgement must echo a later heartbeat. | `acknowledgement_of_an_earlier_stop` |
| Reading | The start deleted a corrupt log while the store was still opening. A crash or an error then lost its intact records. No answer was wrong, but three such disks stopped the cluster. | The log stays as `log.corrupt` until its records are synced. | `crash_before_the_end_of_a_replacement` |
| Reading, after one `InDoubt` in the test of the stop | A call is in doubt if its executor exits or its backup gets no reply. A stopped cluster rejected every resend until the SDK's timeout. | A stopped executor takes an expired request. | `stopped_cluster_answers_a_resent_request` |
| Reading | The admission multiplied a backup's unvalidated deadline, which overflows. | The deadline is clamped. | None |

Counting any recovering peer toward the drop of a damaged outcome would be simpler. One unnoticed rollback and one unreachable peer
could then delete the last trace of a refusal, so the rule waits for every peer. With one peer down for good, the others' recovery
still waits.

For the double count, subtracting the open reservations from the peers' counters needs no message. It counts too little whenever a
vote reached nobody before the crash, which is the common case.

**The check of refunds was too lax.** For each intent that any voter lacked at the end of the retention, it allowed the largest amount
at every executor, on top of the landing and for any token. It now allows the intent's own amount in place of the landing's, at that
voter or at an executor that has restarted and so adopted its counters.

**The check of details was relaxed correctly.** With the strict form, 1 of 30,000 seeds fails (2028153). All voters there drop the
slot-bound intent at the end of the retention, and learn of the landing afterwards. The gateway answers 410 for that id.

**Mutations.** Random seeds did not catch `no-incarnations` in 19,000 runs, so it now names the schedule that does; the model check
catches it too. A failed send costs only liveness, so its mutation also names a test. All 26 mutations were caught, in
three runs on different commits; those without a test by a seed below 1,400.
