# Open work

What is unfinished, worst first. [Known issues](../docs/known-issues.md) has the rows that users see. The sections from "The cascade" on describe 0.5.0, and were not measured again.

## Repeated landings, stops and limits

| What | Figure | Next step |
| --- | --- | --- |
| [`longer_period_drops_earlier_counts`](bug-longer-period-drops-earlier-counts.md) | 4,500 land where the files permit 3,000 and 2,500. | Bound a continued period by the earlier maximum. Not tried. |
| [`returned_volumes_miss_marker`](bug-returned-volumes-miss-marker.md) | A refused id lands in 3 of 3 runs, with either of two triggers. | A superseded disk must be no synced source. Not tried. |
| [A new cap ignores its period's earlier spending](bug-new-or-lowered-cap.md) | | Designs only. |
| Five backups beside a transaction in flight; an outcome that every disk has lost beside a colliding hash | Both are beyond the fault model, and land an id twice. | [The first](start-consults-ledger.md) and [the second](repair-evidence.md) have their arguments. |
| An acknowledgement names 64 bits of a key; fee payers' 32-bit ids are not compared | By reading | A longer message in version 9 |
| An own node's incomplete address index hides an earlier cluster | By reading | [Its entry](bug-fallback-hides-earlier-cluster.md) |
| A delayed `clear-alarms` clears a later alarm | | The [resume's nonce and age](bug-delayed-resume-lifts-final-stop.md) |
| A lost disk or an absent group suspends a stop that is not final | | [No rule](bug-lost-disk-undoes-confirmed-stop.md) fixes the first; [the second](bug-stop-misses-absent-group.md) needs a record on the ledger. |

## Regressions of the fixes

| What | Next step |
| --- | --- |
| [`damaged_tail_blocks_all_exports`](bug-damaged-tail-blocks-all-exports.md): exports wait for an executor that is down. | Three synced sources without damage should make a start inherit nothing. Not tried. |
| [`old_backup_stops_running_quorum`](bug-lost-disk-undoes-confirmed-stop.md) | Ordered stops, in version 9 |
| [`slow_first_node_defeats_second`](bug-slow-first-node-defeats-second.md), in part: short windows get `stale_feed`. It has no expected failure. | Ignoring that node would let a default pin precede its block. |
| [`lost_marker_blocks_cold_start`](bug-lost-marker-blocks-cold-start.md): three current disks wait for a fourth executor. It has no expected failure. | Ignore a marked incarnation that precedes the disk's first one. Not tried. |
| `peak.toml` has a [higher p99](bug-fix-costs.md), by 1.7 ms in the one quiet pair. | Trace it. The gateway now copies each backup. |

## Open reports

Most have an expected failure; those marked * have none.

| Kind | Reports | Next step |
| --- | --- | --- |
| False refusals under caps | `restart_blocks_losing_claims`, `fragmented_cap_refuses_fitting_transfer` | Build [the modelled rule](cap-rebase.md). First make a landing's charge name every cap of its claims, because a low sum would then exceed the cap. |
| An unchecked cap | `cap_stays_unchecked` | [Its entry](bug-cap-stays-unchecked.md). The simulator still excuses it. A bare quorum after a crash can also block 1% of a token's cap. |
| Exports and streams | `export_ends_at_stale_slot`, `subscription_hides_dropped_outcomes`, `subscription_skips_dropped_outcomes`, `cursor_without_document_skips_outcomes`, `filtered_subscription_stays_at_cut_off_executor`, `merged_stream_loses_group_with_one_executor`, `token_stream_stalls_after_partition`*, `latest_skips_outage_refusals`* | |
| Lost tokens and ids | `token_streams_skip_landing`, `one_crash_stalls_token_streams`, `one_lost_disk_fails_exports`, `read_strips_refusal`, `restart_strips_pending_settlements`, `outage_leaves_intent_without_outcome`, `migration_forgets_pending_intents` | |
| Alarms | `restored_backups_lose_alarm`, `outage_hides_foreign_landing`, `contradiction_alarm_not_stored`* | |
| A live quorum lands nothing | `finality_stall_stops_landings`, `missing_block_stops_landings`, `cut_route_drains_record_payer`, `landed_copies_mark_service_down`, `final_dot_is_dropped`, `short_epochs_stop_sending`* | |
| Clients | `running_bot_ignores_address_change`, `bot_keeps_old_address`, `error_page_disables_discovery`, `dead_group_stops_live_groups`, `other_groups_pin_refuses_intents`, `cold_relay_misses_trigger`*, `silent_seed_delays_connect_twice`*, `sdk_settlement_overtakes_submission`* | |
| Status | `fee_payer_drains_unreported`*, `status_serves_without_sending`*, the status page* | |
| Examples and pages | `csv_cell_splits_into_formula`, `keeper_abandons_due_account`*, `rotation_stops_sweeps`*, `watch_change_needs_five_streams`* | |
| Admission and memory | `settlement_flood_rejects_other_tokens`, `send_limit_ignores_priority`*, `unknown_tables_starve_other_bots`*, `cut_off_executor_exceeds_memory`*; a saturated gateway [uses up to 19% of the ids](overload-on-machines.md#what-failed) | |
| Random faults at the peak* | Seeds 9001, 9101 and 9103 missed 12,275, 185,015 and 165,964. | [Traced](random-faults-at-peak.md), with prototypes. Limit the terminations first. 99,000 of the last are an error of the checker, whose correction needs a second reader. |

**Seeds.** Of 10,000 fresh seeds from 2027900000 on 302793f7, none violates safety, and 2027904736 fails the last probe. Of 10,000 from 2027800000 on 5f08bb83, two fail:
2027804410's probe gets `cap_unchecked` for 0.5 s after a restart and then `stale_pin`, and in 2027807857 five executors keep `has_lost_request` although two have the request. None of the three is fixed or has an expected failure,
and whether 0.5.0 has their causes is unknown.

**Not tried by an independent tester:** the overflow checks of a release build, the second round of fixes for the commands (b2d51b4e) and for Solana's fallbacks, a resume's age at an executor that the stop did not call, the sums of 9d985a29 under crashes,
and mixed releases on Solana with groups. Of the mutations, only the new and the affected ones were run. `add_omissions` now gives half of its seeds to the fallback's scenario, and the export checker accepts a checkpoint that never advances.

Leads that were not followed:

- **The fault model is narrower than in 0.4.0.** A replaced disk counts as lost until it has the history and the requests of its landings; [the proof](retention-edge.md) shows why. An old machine that `replace` never reached counts as a lost disk.
  A landing can get a rival's token if every voter loses its disk before it is final, and one is rolled back between two of its votes.
- A theft raises no alarm if a damaged record leaves a quorum [without a witness](bug-repair-loses-request.md); exports then exit with 3. One that is older than the retention can go unreported after a late start. An alarm after the audit's timeout of 30 s can be false.
- Two forgotten refusals make all exports between them exit with 3.
- In one history, 8 intents were refused under half of a cap during stalls of the host. Open reservations are the likely cause, which was not shown.
- With groups, a wiped executor served the other group's rows for 1 to 2 s before its 410. One executor once counted two alarms for one theft.
- A client's own late resend, or a forwarded call whose token lacks `read`, can get the reason `window_passed`. The API shows a recovering executor's cap with a period in 1970.
- By reading: the scanner reads the whole log once per inherited landing (`block_scanner.rs`), and a guard in `claims/settlement.rs` relies on no batch being near a cap.
- No model has the caps' rules for changes, lost disks and replaced units, the cluster document, or closes in batches. The model of spent claims with a disk fault at any time did not end in 500 s.
- No test covers the audit's second round, or a provisional token that releases a granted reservation.

## The cascade

[Where the time goes](where-the-time-goes.md#050-1143c3ad-with-ee9cfc8a) has the runs against 0.4.0 without AVX-512. They lack the last fix for caps, which cost 1 to 2% of the CPU time in a debug build.

| Measure | Now | Target |
| --- | --- | --- |
| Highest rate without a miss, without AVX-512 | For 6 s: 160,000/s with caps and 180,000 without; 0.4.0 reaches 100,000. **For 30 s, 160,000 with caps missed 0.4 to 1.4%** (not traced), and no lower rate was run. | 200,000/s with caps, for 30 s |
| [The same with AVX-512](where-the-time-goes.md#with-avx-512-7b7d74a6) | 220,000/s with caps for 30 s: no miss twice, and 0.3% once, at 18 to 19 us. 0.4.0 held 140,000/s without caps three times, so that is at most 1.6 times its rate. `surge.toml` missed 1 to 10%, against 26 to 32%. | 300,000/s, at 15 us |
| The busiest executor | 29 us without caps, 31 to 32 with them | 24 |
| **`surge.toml`** | **33 to 36% missed**; 0.4.0 misses 44 to 51% | No miss |
| `many-bots.toml` | 19 to 21% missed; bots and gateways take 60% of the machine | No miss |
| `priority.toml` | 2, 0 and 0 of 109,001 `high` intents missed. It collapses on a starved host. | None |
| `peak.toml` | p99 of 44.8 / 44.8 / 80.1 ms, against 44.4 / 44.3 / 79.6, with 13% more CPU time | No worse |
| Five separate machines | No miss at 180,000/s; 239,000 and 248,000 of 250,000 land, with an MTU of 9,000. On starved hosts, as few as 28,000. | 250,000/s |
| Memory beside 100 million outcomes | 827 MB at 100,000/s, in one earlier run | Met |
| Caps | 6 to 10% of the CPU time, and 12% beside redundant bots before their last change | 10% |
| Export | 2.0 to 2.3 s per million as JSON, 1.1 to 2.2 as CSV | 1 s |
| Python | All of 20,000/s in two runs of three, and 91.6% in the third | 20,000/s |

[The machine's profile](machine-profile-and-interfaces.md) has each part's share, and the other interfaces. Not tried, or not traced:

- A thread that only builds, on the gateway's CPUs. By an estimate it adds up to 6% of worker time in `surge.toml`, and 30% in `many-bots.toml`.
- A lock and a socket per link; batches with two claims, and of restored intents; a deeper pipeline for exports.
- `surge.toml` admits its whole first 0.5 s, and its restart takes 4.6 to 4.9 s, against 2.3 to 4.3 in 0.4.0.
- Tokyo's p99 was 118 ms or more in 8 of 15 runs with [divided builds](batch-path.md), and in none of five without. They stay, because 8% more landed in an overload.
- The earlier admission was not run on the starved separate machines, so the present one may be worse there.

## Return to service

| Measure | Now | Target |
| --- | --- | --- |
| **`restart-without-margin.toml`, worse than 0.4.0** | 8,957 and 16,904 missed with a quorum, and the executor was ready after 2.3 and 7.1 s. [Two causes](restart-without-margin.md) are fixed; the rest is not traced. | None, as in 0.4.0, which was ready in 1.1 to 2.8 s |
| `empty-disk.toml` | 130 and 126 of 879,219 missed, which is not traced. The slowest of its three restarts took 9.2 s. | 3 s, and no miss |
| `outages.toml` | 7,001 of 2.4 million missed with a quorum. Power returns in 1.5 s, and one run missed 3,132 in the third second. | None later than 2 s after the power, or 0.5 s after other faults |
| `replacements.toml` | No miss in two runs on two commits | Three runs |
| `gray-failures.toml`, `all-disks-slow.toml` | No miss in one run each; 27 and 22 missed on an earlier commit, while the host withheld 2.5 vCPUs | None |
| The history's copy | 0.87 million outcomes/s beside 100 million | 2 million |
| `random-workload` | 7 of 240,609 at 4,000/s on an earlier commit; not run at 40,000/s on a quiet machine | 0.01% at 40,000/s |
| Separate machines | A restart takes 2.8 to 7.5 s, and up to 8.6 s after a power loss of all. Copies between regions take 1 to 7.7 s, which is not traced. | 2 s |
| `quorate-simulator sweep` | 17 uncontested misses in 180 scenarios with two faults, on an earlier commit | None |

An executor that loses its disk after all its peers were replaced needs `quorate apply`. No container engine has built the image or run a pod.

## Groups

| Measure | Now | Target |
| --- | --- | --- |
| Four groups on separate machines | 500,000/s missed 7 intents, 0.3, 14, 20 and 34%, following the CPU time that the hosts withheld | No miss |
| CPU time per intent with 1, 2 and 4 groups on one machine | 157, 149 and 114 us | Within 10% |
| An executor's CPU time with 20 groups | 27% more | 20% |
| **The handover** | **Not built.** [Its entry](handover.md) has a model of the source's rules, and ten remaining steps. | |

## Solana

- Under Tower with forks and streams, 0.1, 18 and 16% of the transfers got only 503s at load averages of 90, 160 and 230, against none without streams. The plugin's share of that is not isolated.
- `ledger.watch` subscribes to all account writes, whose cost at a provider is unknown. `watched_accounts` needs a restart.
- Strategies that fire just after `dev` has started can get 503 for a few seconds.
- The certificate for leaders was not tried against Frankendancer. No test in CI migrates a Solana cluster, or an executor with a DNS name.

## Checks that are weaker than they were

- The simulator's last probe excuses a cap that stays unchecked after an outage past the retention. Its export check skips rows with `has_lost_request`, and is inexact while the executors' caps differ.
- The API, SDK and interoperability tests have windows of 10 s, and the operators' procedures 3 s instead of 1 s, so they bound no latency. An API test's pin still goes stale under a stall of 1.6 s.
- The Solana tests do not count a transient refusal beside a measured stall of the validator. The checker excuses a send whose system call began in time and then stalled, unless many did.
- The bound on signers per intent in an overload is 4.0; it was an expected failure at 3.8. `short_window_does_not_congest…` passes by one byte, so run it after each change of the wire format.
- The new admission rule and the wait for starts have tests, but no mutation. The cold start of 7 s is not tested on `global`.
- No test fails without the rule `has_backlog` in `build_plan.rs`, and the simulator lands no less without it. The probe's excuse counts one executor's downtime, not a quorum's.
- On two cores the suites passed in separate runs, partly before the last fixes, and the interoperability and unit suites only after a fix each. The Solana and upgrade suites were not run there.
- `scripts/check-long` was never run whole. Of the 149 cases of `models/check-models`, the first 36 to finish passed in 11 minutes on 8 busy cores, and the rest were not run. Its audits and its procedures with a window of 1 s were not run.
- All 133 mutations are detected on the final core.

## Independent checks

On the final core, an independent tester (a model) checked 16 recorded histories with 221,591 intents and 3, 5 and 7 executors. They had clones, rollbacks, wipes, caps, replacements and groups, and no double landing, changed answer,
false alarm or exceeded cap. It also migrated a loaded cluster of 0.4.0, and ran the Python, TypeScript and Rust programs of that release's docs. The `outcomes` command of 0.4.0 prints every row of the result, but exits with 3.

Of the 14 report scripts, 11 pass as they are. The three on held intents pass once they resend after `no_quorum`. The simulator's `default_pin_leaves_the_id_unused_until_a_retry_after_the_outage_lands_it` replaces two of them, and
`intent_with_a_pending_answer_survives_a_power_loss_of_its_isolated_ingress` the third.

Only earlier commits of that day got floods (6.7 million intents), thefts, price ladders, groups and replacements on Solana, and a review of the changes. No independent tester has tried separate machines, rolling upgrades, containers, or a retention that drops segments.
