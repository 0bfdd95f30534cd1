# Journal

One file per design decision: the problem, each option with its numbers, and what failed. An entry describes the code of its time, so a later one can
replace it. The [docs](../README.md#documentation) describe the present. A few measurements name a working commit that was rebased before it reached `main`.

## Start here

- [The design: voting on outputs, without a leader](design.md)
- [One core for the executor and the simulator](node-core.md)
- [Epochs on the ledger](epochs.md)
- [One value per refusal](agreed-refusals.md)
- [Caps as ranges of units](caps-as-ranges.md)
- [The batch path](batch-path.md)
- [Where the time goes](where-the-time-goes.md)
- [Open work](open-work.md)

## Voting

- [Who sends the first copy](first-submitter.md)
- [The collision policy and the order of submitters](collision-policy.md)
- [What a vote logs: the token, the action and the charge](logged-votes.md)
- [One token per landing, and no needless signature](tokens-and-signatures.md)
- [Answering without a quorum](no-quorum.md)
- [Intents whose window outlasts their bytes](long-windows.md)
- [An ingress with wrong bytes rejected its triggers](divergent-ingress.md)
- [What no protocol can promise](impossibilities.md)
- [Bounded work per intent](bounded-work.md)
- [Refusals by a quorum, and a final stop](refusals-by-quorum.md)
- [Wrong answers after the retention, a slewed clock or another ledger](wrong-answers.md)
- [The edge of the retention](retention-edge.md)
- [Caps across documents, lost disks and changes of the period](cap-changes.md)
- [Rebasing a cap on its sum](cap-rebase.md)
- [Cluster time without the ledger's timestamps](clocks-without-the-ledger.md)

## Recovery and operation

- [One state transfer](one-state-transfer.md)
- [The transaction of an epoch record](epoch-record-transaction.md)
- [A quick return after a restart](quick-return.md)
- [The last misses after a restart without margin](restart-without-margin.md)
- [The cluster document](cluster-document.md)
- [A start consults the ledger](start-consults-ledger.md)
- [When may a quarantine end?](repair-evidence.md)
- [The version gate](version-gate.md)
- [The migration to format 7](migration.md)
- [Converting the cluster directory](directory-migration.md)
- [Tying a cluster to one ledger](ledger-identity.md)
- [Rotating the default fee payer](fee-payer-rotation.md)
- [One judgement of health](health-judgement.md)
- [Voting before the history arrives](voting-before-the-history.md)
- [What the executors wait for under random faults at the peak](random-faults-at-peak.md)
- [The backlog after an outage](backlog-after-an-outage.md)
- [Replacing a machine, and bots that follow](replacements.md)
- [The first start without a prepared directory](first-start-in-containers.md)
- [Static groups](static-groups.md)
- [The handover, which was not built](handover.md)

## Speed

- [The baseline for speed work](baseline.md)
- [What epochs, exact caps and agreed outcomes cost](cost-of-the-new-rules.md)
- [An executor's CPU time per intent](cpu-per-intent.md)
- [Dividing one machine's CPUs](cpu-plan.md)
- [Overflow checks in release builds](overflow-checks.md)
- [Thread scheduling](scheduling.md)
- [Huge pages and page faults](memory.md)
- [The signing library](signing-library.md)
- [Compiling messages without solana-message](message-compiler.md)
- [The last 3 ms at the peak](peak-latency.md)
- [Overload that sustains itself](overload.md)
- [The gateway's threads and the cost of a request](gateway.md)
- [Traffic between regions: an acknowledged address dictionary, and one check per intent](inter-region-traffic.md)
- [Admission by priority, and the first moments of a flood](admission.md)
- [Batches from the Rust SDK through the gateway](gateway-batches.md)
- [Caps under load](caps-under-load.md)
- [What the outcomes cost](outcome-costs.md)
- [The testbed's cost in a cascade](testbed-cost.md)
- [The whole machine's profile, and the interfaces' times](machine-profile-and-interfaces.md)
- [An overload should land the capacity](overload-at-capacity.md)
- [Overload on separate machines](overload-on-machines.md)
- [Intervals at a high rate](batching-intervals.md)

## Storage

- [The outcome store: a general LSM library or a layout for immutable records](outcome-store.md)
- [Outcomes with their ids, labels and block times](outcome-format.md)
- [How the log writes and syncs](log-write-method.md)
- [Does a long history cost latency?](long-history.md)

## Network

- [Peer transport: datagrams with their own congestion control, not TCP or QUIC](peer-transport.md)
- [Which of the link's mechanisms are needed](link-controller.md)
- [The link to the ledger: TCP with TLS, or datagrams](ledger-link.md)

## Bots and limits

- [Silent backups](backups.md)
- [Hedging without a storm](hedging.md)
- [Routing by one score](routing-by-score.md)
- [Retries in the SDKs while there is no quorum](sdk-retries.md)
- [A bot's clock and its default pin](client-clock-and-pin.md)
- [The Python and TypeScript SDKs](python-and-typescript-sdks.md)
- [Isolation between tokens](token-isolation.md)
- [What the limits inspect](spending-limits.md)

## Solana

- [The connection to Solana](solana-connection.md)
- [Landing on a Solana that misbehaves](solana-faults.md)
- [Leaders, providers and sending services that differ from a test validator](solana-front-ends.md)
- [The default pin on Solana](default-pin-on-solana.md)
- [Streaming accounts and landings from Solana](solana-streams.md)
- [Version 1 transactions, and a request's lifetime](version-1-and-lifetimes.md)
- [Keeping the state of five slots](pinned-state.md)
- [The intent address](intent-address.md)

## Testbed and checks

- [Simulating and model-checking the real protocol code](simulation.md)
- [The history checker](history-checker.md)
- [The independent check](independent-check.md)
- [The load generator](load-generator.md)
- [The network emulator](network-emulator.md)
- [What the ledger syncs, and what it writes behind](ledger-storage.md)
- [Signature verification in the ledger](ledger-verification.md)
- [Disk and clock faults](disk-faults.md)
- [A clone on real processes](clone-fault.md)
- [The time of CI](ci-time.md)

## Measurements with faults

- [The fault workloads](fault-workloads.md)
- [Avoidable misses](avoidable-misses.md)
- [The 30-minute run with random faults](soak.md)
- [Why the 30-minute run missed](soak-causes.md)
- [Violations on a host that withholds virtual CPUs](stalled-threads.md)
- [Runs on separate machines](separate-machines.md)
- [The figures before 0.3.0](release-figures.md)

## Bug notes

Each note has the cause of a bug, its fix and its test. Many of the rules that they patched have since been replaced by
[epochs](epochs.md), [agreed refusals](agreed-refusals.md) and [ranges](caps-as-ranges.md). [Known issues](../docs/known-issues.md) lists what is open today.

### Found in 0.5.0 and after it

- [Lost markers hold up a cold start of current disks (open)](bug-lost-marker-blocks-cold-start.md)
- [One wrong height from a shared fallback stopped three block scanners until a restart](bug-fallback-height-hangs-cold-start.md)
- [A slow shared fallback held three block scanners after their own nodes worked again](bug-slow-fallback-blocks-scanner.md)
- [A slow first node made an ingress reject strategies beside a healthy second own node](bug-slow-first-node-defeats-second.md)
- [`quorate apply` took a healthy cluster down](bug-apply-removes-quorum.md)
- [Three backups pass a document's marker beside peers that were paused](bug-backups-skip-marker-beside-paused-peers.md)
- [Three backups vote on unread blocks beside active peers that are behind](bug-backups-trust-lagging-active-peer.md)
- [Open: a cap stays unchecked if a bare quorum starts first after an outage past the retention](bug-cap-stays-unchecked.md)
- [Changes that a command dropped, blocked or repeated](bug-commands-miss-changes.md)
- [Concurrent stop commands kept each other from becoming final](bug-concurrent-stops-never-final.md)
- [A copy from an older directory overwrote peer keys and undid a rotation](bug-copy-overwrites-peer-keys.md)
- [A copy from an older directory restored the retired default](bug-copy-restores-retired-default.md)
- [After a crash under load, an intact quorum gave 503 under an unused cap](bug-crash-under-load-blocks-cap.md)
- [Damage to one disk's newest records stops every checkpoint while an executor is down: open](bug-damaged-tail-blocks-all-exports.md)
- [A dead group delayed a revocation](bug-dead-group-delays-revocation.md)
- [A delayed resume lifted a later, final stop](bug-delayed-resume-lifts-final-stop.md)
- [A dry run's default pin preceded the block of its ingress's node](bug-dry-run-pins-an-old-block.md)
- [An executor that started on an empty disk accepted revoked tokens](bug-empty-disk-accepts-revoked-token.md)
- [A period that was ended early returned](bug-ended-period-returns.md)
- [An export selected an executor that was copying its history](bug-export-selects-copying-executor.md)
- [`outcomes --ids` called landed ids from its own CSV export unused](bug-exported-ids-have-no-outcome.md)
- [A shared fallback's wrong heights ended executors at their first start](bug-fallback-height-ends-first-start.md)
- [A shared fallback let a new cluster land an earlier id again](bug-fallback-hides-earlier-cluster.md)
- [A shared fallback's block gave an outcome for a transaction that never landed](bug-fallback-invents-landing.md)
- [A shared fallback's lookup table made all five executors pay another address](bug-fallback-table-redirects-payment.md)
- [A request that broke a limit got `pending`, and then never an outcome](bug-forbidden-request-gets-pending.md)
- [`recover --force` from an older cluster directory brings back a revoked token](bug-forced-recovery-ignores-document-marker.md)
- [Each forwarded call kept its whole message, outside every quota](bug-forwarded-calls-exhaust-memory.md)
- [An imported fee payer keeps an empty disk from starting](bug-imported-key-blocks-disk-restore.md)
- [A subscription from "latest" skips the refusals of a ledger outage (open)](bug-latest-skips-outage-refusals.md)
- [A subscription from `latest` skipped the outcomes of its first seconds](bug-latest-subscription-skips-outcomes.md)
- [The limits missed two instructions](bug-limits-miss-two-instructions.md)
- [A change of both `period_s` and the maximum passes or blocks a cap: open](bug-longer-period-drops-earlier-counts.md)
- [A change of `period_s` admitted a spent cap again, or split a quorum](bug-longer-period-forgets-landings.md)
- [A backup of the cluster directory could not take over after an upgrade or a replacement](bug-lost-directory-after-finalize-blocks-changes.md)
- [One lost disk undid a confirmed stop](bug-lost-disk-undoes-confirmed-stop.md)
- [A landed id got 403 after its token's `max_priority` was lowered](bug-lowered-priority-hides-landing.md)
- [Each configured cap delayed a bare quorum's start by 8 ms](bug-many-caps-block-bare-quorum.md)
- [The emergency stop reached no executor after `quorate migrate`](bug-migrate-disables-emergency-stop.md)
- [An exact export lacked migrated refusals](bug-migrated-refusals-leave-exact-export.md)
- [A migration's advice destroyed the only disks with the outcomes](bug-migration-error-advises-wiping-quorum.md)
- [After a start without three volumes, a refused id lands](bug-missing-volumes-forget-refusal.md)
- [A new or lowered cap ignored earlier spending of its period](bug-new-or-lowered-cap.md)
- [After one HTTP 429, default pins preceded the own node's block for 10 s](bug-one-429-makes-default-pins-stale.md)
- [One group's price became the other group's market price](bug-other-groups-price-counts-as-market.md)
- [After a change of `period_s`, a live quorum refused every capped intent](bug-period-change-splits-quorum.md)
- [The guide's crash recovery called a landed price ladder refused](bug-price-ladder-settlement.md)
- [Three backups from before a rotation refuse every intent](bug-quorum-of-backups-keeps-fee-payer-pending.md)
- [The manifest let a node rotation destroy every copy of the history](bug-readiness-permits-next-eviction.md)
- [The record payer's key had no rotation](bug-record-payer-has-no-rotation.md)
- [`recover --force` cannot start a cluster that has lost every disk](bug-recover-force-fails-on-empty-disks.md)
- [After a restore, the ids of a retired fee payer land again](bug-recovery-lands-ids-of-retired-fee-payer-again.md)
- [The recovery procedure brings back revoked tokens and old limits](bug-recovery-restores-revoked-token.md)
- [A refilled disk lacked an outcome that was damaged at its supplier](bug-refilled-disk-skips-damaged-outcome.md)
- [A repair stored an outcome twice](bug-repair-duplicates-row.md)
- [A repair took a 40-bit hash for a key](bug-repair-forgets-outcome.md)
- [A repaired bit moved the edge of the retention](bug-repair-moves-retention-edge.md)
- [`replace` counted cut-off executors, and ended the quorum](bug-replace-counts-cut-off-members.md)
- [`quorate replace` trusted the machine that it locks out](bug-replace-leaks-new-apply-token.md)
- [A replaced machine kept its open catch-up streams](bug-replaced-machine-keeps-catch-up-stream.md)
- [13 MB of requests without a token took over 2.5 GB](bug-requests-without-token-exhaust-memory.md)
- [A backup from before a rotation keeps a live quorum from serving](bug-restored-backup-keeps-fee-payer-pending.md)
- [Three volumes that went missing in turn serve again, and a refused id lands (open)](bug-returned-volumes-miss-marker.md)
- [A new cluster from an unchanged cluster file lands the earlier ids again](bug-reused-cluster-file-pays-again.md)
- [A revoked secret kept its streams, its calls and its token's quota](bug-revoked-secret-keeps-quota.md)
- [A revoked token's accepted intents landed without its limits](bug-revoked-token-escapes-its-cap.md)
- [`settle` after `submit` still refuses the intent with a default client (open)](bug-sdk-settlement-overtakes-submission.md)
- [`rpc_headers` did not apply to `send_rpc_urls`](bug-send-urls-lack-headers.md)
- [A settlement overtook an earlier submission on the same stream](bug-settlement-overtakes-submission.md)
- [Two ids with one key prefix discarded each other's votes](bug-shared-key-prefix-drops-votes.md)
- [Pruned nodes let a new cluster land an earlier id again](bug-short-history-hides-earlier-cluster.md)
- [Silent connections to the catch-up port kept peers out](bug-silent-connections-block-catch-up.md)
- [A slow name server kept a revocation from coming into force](bug-slow-lookup-blocks-apply.md)
- [A slow name server hid a final stop](bug-slow-lookup-hides-final-stop.md)
- [An older copy of the cluster directory deleted the fee payer's key](bug-stale-directory-deletes-fee-payer-key.md)
- [The emergency stop reached no executor after a change of the API's address or authority](bug-stop-fails-after-api-change.md)
- [A group that was down missed the stop](bug-stop-misses-absent-group.md)
- [A stopped executor forwarded new intents to another group, where they landed](bug-stopped-executor-forwards-intents.md)
- [The TypeScript client ignored the documented filter and abort signal](bug-subscription-ignores-documented-filter.md)
- [A subscription waited without end at an executor whose disk hung](bug-subscription-waits-at-hung-disk.md)
- [A takeover kept the outdated keys of a dead machine](bug-takeover-keeps-dead-machines-keys.md)
- [The manual permits two restored disks also with three executors](bug-three-executors-restore-two-disks.md)
- [A change of `ledger.watch` was reported as complete one block early](bug-watch-change-reported-early.md)
- [After disks are replaced in quick succession, a quorum of the present disks never starts](bug-wipes-in-turn-block-cold-start.md)

### Voting and answers

- [Callers stayed `pending` on a healthy cluster](bug-callers-without-an-answer.md)
- [Colliding requests were all refused](bug-collisions-refused.md)
- [An equal action conflicted with an old outcome](bug-conflict-with-old-outcomes.md)
- [A dry run exceeded its wait, or lacked its simulation](bug-dry-run-exceeds-wait.md)
- [A lagging or isolated ingress refused dry runs](bug-dry-run-refused.md)
- [A dry run with a short wait stayed `pending`](bug-dry-run-stays-pending.md)
- [An error for an intent that landed](bug-errors-after-acceptance.md)
- [A forwarded call got `pending` during a stop, or `window_passed`](bug-forwarded-copies.md)
- [A frozen default pin used up ids](bug-frozen-default-pin.md)
- [Naming the default fee payer gave a conflict](bug-named-default-fee-payer-conflicts.md)
- [The retention dropped intents that had no outcome yet](bug-retention-drops-accepted-intents.md)
- [`settle` denied a conflict](bug-settle-denies-conflict.md)
- [A request that waited for a quorum was refused as `stale_pin`](bug-stale-pin-after-quorum-returns.md)
- [A rebalance stopped early, or was too large](bug-rebalance-stops-early.md)
- [A panic on a strategy's own thread ended the executors](bug-strategy-thread-panic-aborts.md)
- [A new fee payer that no disk has recorded](bug-unsynced-fee-payer-refuses-landing.md)

### Deadlines, clocks and the emergency stop

- [A clock at 1970 blocked a recovery](bug-clock-at-epoch.md)
- [Sends and landings after the deadline (open)](bug-late-sends-and-landings.md)
- [A paused virtual machine sent late](bug-paused-virtual-machine.md)
- [A wrong clock at a start made peers send late](bug-wrong-clock-at-start-sends-late.md)
- [A lifted emergency stop came back](bug-resume-during-recovery.md)
- [A transport retransmitted after the emergency stop](bug-retransmission-after-stop.md)
- [An executor with one cut link sent after a confirmed stop](bug-send-after-stop-with-one-cut-link.md)
- [A stop that an executor confirmed without its data volume was lost](bug-stop-confirmed-without-volume.md)
- [`quorate stop` got 401 during a rotation of the operator's token](bug-stop-during-token-rotation.md)

### Recovery

- [A `chown` counted as a restore, and a restore under a running executor did not](bug-chown-counts-as-move.md)
- [A copied data directory counted as the original](bug-cloned-executor.md)
- [A landing at the retention floor blocked a cold start](bug-cold-start-at-retention-floor.md)
- [Damaged records that no peer retains blocked recoveries and repairs](bug-expired-record-blocks-recovery.md)
- [An interrupted start lost an accepted refusal value](bug-interrupted-start-loses-accepted-refusal.md)
- [A stale disk beside two empty peers forgot a refusal](bug-log-gap-beside-empty-peers.md)
- [A waiting recovery filled its disk](bug-log-grows-during-recovery.md)
- [Cold starts that wait after three disks were lost, damaged or down (open)](bug-lost-disks-and-log-gaps.md)
- [A one-way cut kept a recovery from ending](bug-one-way-cut-blocks-restart.md)
- [A refusal could be lost without a trace just after its answer](bug-refusal-precedes-renewal.md)
- [A restored backup never signed with a newer fee payer](bug-restored-backup-rejects-fee-payer.md)
- [One retention deleted the outcomes of every executor](bug-retention-floor-spreads-on-restart.md)
- [A rollback that leaves no trace on the disk forgot a refusal](bug-rollback-without-a-trace.md)
- [Behind a narrow link, a refill copied the history four times](bug-slow-bulk-is-copied-four-times.md)
- [A slow disk stopped the comparison of refusals](bug-slow-disk-stops-refusal-copies.md)
- [One stalled disk blocked the recovery of two executors](bug-stalled-source-blocks-recovery.md)
- [Two gaps in the history wait for each other](bug-two-history-gaps-deadlock.md)
- [A start without the data volume ended the cluster](bug-unmounted-volume.md)
- [The upgrade of a log without a digest kept the cluster down for minutes](bug-upgrade-copies-whole-history.md)
- [A start against another ledger blocked a later cold start](bug-wrong-ledger-blocks-cold-start.md)

### Disks

- [Harmless damage to the log failed a start, discarded the log, or counted a landing twice](bug-bad-sector-in-log.md)
- [An expired outcome that is damaged on three disks stays quarantined (open)](bug-expired-outcome-on-three-damaged-disks.md)
- [Another history's file, copied over a running executor, made a landing read as absent](bug-foreign-file-over-running-store.md)
- [A flipped bit in the last log write was taken for a torn write](bug-last-write-flips-lose-refusal.md)
- [With slow syncs the log fell behind the peak rate](bug-log-frame-limits-slow-disks.md)
- [Damage to the start of three logs ended the cluster](bug-log-start-damage.md)
- [A power loss shortly after a copy destroyed the copied outcomes](bug-power-loss-after-copy.md)
- [A record that had lost its index entry too made the disk incomplete](bug-record-and-index-entry-lost.md)
- [A restore that combined the files of two histories landed ids twice](bug-restore-mixes-histories.md)
- [One flipped bit in a sparse segment's bitmap zeroed all its records](bug-sparse-segment-header-damage.md)

### Exports and alarms

- [An alarm that was raised on a full disk was lost at the next exit](bug-alarm-lost-on-full-disk.md)
- [Completing a landing changed its token](bug-completion-moves-token.md)
- [After a repair, exports said that the retention may have dropped outcomes](bug-damage-taken-for-retention.md)
- [The stolen-key alarm was raised for the cluster's own transactions, and not for some foreign ones](bug-false-and-missing-alarms.md)
- [An incomplete export exited with 0](bug-incomplete-exports.md)
- [Replacing disks lost the tokens of landings](bug-lost-details.md)
- [A repair from a replica without the request raises a false alarm](bug-repair-loses-request.md)
- [A replaced disk lost its alarms and the names of revoked tokens](bug-replaced-disk-loses-alarms.md)
- [One replaced disk made the exports of earlier periods exit with 3](bug-replaced-disk-spoils-exports.md)
- [A landing that an earlier release knew only from its block never got its token](bug-upgraded-landing-stays-incomplete.md)

### Limits and caps

- [A cap counted too much](bug-cap-counts-too-much.md)
- [A cap was exceeded without a fault](bug-cap-exceeded-without-fault.md)
- [Losing claims blocked a cap without a fault](bug-losing-claims-block-a-cap.md)
- [Up to 5/3 of a cap landed](bug-cap-under-concurrency.md)
- [A landing early in a period stayed with its voters after their restart](bug-early-landing-is-not-adopted.md)
- [A liquidation that the token may never run used up its id](bug-forbidden-strategy-uses-up-id.md)
- [A landing that was counted before the clocks agreed vanished from its cap](bug-landing-counted-in-old-period.md)
- [Losing claims blocked a cap without a fault](bug-losing-claims-block-a-cap.md)
- [A landing was refunded after its other voters had lost their disks](bug-presumed-landing-is-refunded.md)
- [After `period_s` was shortened and restored, no peer adopted the earlier sum](bug-restored-period-is-not-adopted.md)
- [A settlement that raced a landing hid its amount from the peers](bug-settlement-hides-landing-from-cap.md)
- [The spending counters overflowed a log record](bug-spending-record-overflow.md)
- [Token instructions that limits did not see](bug-token-batch-evades-limits.md)
- [Two tokens' fee limits gave different bytes](bug-token-fee-limits-split-bytes.md)
- [A token inherited the cluster's handovers of control](bug-token-table-keeps-handovers.md)

### Load and links

- [The admission leaked memory with every intent](bug-admission-memory-leak.md)
- [Each restart warned of malformed or unauthenticated datagrams](bug-false-warning-after-restart.md)
- [Background threads could stall for over a second while they held a lock](bug-idle-priority-stalls.md)
- [The socket to the simulated ledger survived neither an ICMP error nor a late route](bug-ledger-icmp-error.md)
- [A longer route to the simulated ledger counted as a queue](bug-longer-route-counts-as-queue.md)
- [Triggers that a live quorum still misses (open)](bug-misses-with-a-live-quorum.md)
- [A path that dropped full-size datagrams refused a part of each burst](bug-mtu-black-hole.md)
- [Narrow links with deep buffers used up ids](bug-narrow-links-use-up-ids.md)
- [Limits of the links and the store that stay open](bug-open-link-and-store-limits.md)
- [The misses of the random workloads](bug-random-workload-misses.md)
- [Queues of a shard without a bound](bug-unbounded-shard-queues.md)

### Solana nodes and endpoints

- [A dead fallback node blocked the fill of a gap](bug-dead-fallback-blocks-gap-fill.md)
- [An endpoint's rate limit used up ids](bug-endpoint-limit-uses-up-ids.md)
- [A failing or slow Solana endpoint used up ids](bug-endpoint-trials-use-up-ids.md)
- [A shared fallback's claim of finality was accepted alone](bug-fallback-claims-finality.md)
- [A shared fallback's wrong heights refused landed intents](bug-fallback-heights-refuse-landing.md)
- [A fallback list with the peers' own nodes held up the gap fill](bug-fallback-lists-peer-nodes.md)
- [A reply from another chain stopped the block scanner](bug-foreign-node-stops-scanner.md)
- [Forks of Solana refuse intents (open)](bug-forks-refuse-intents.md)
- [New and deactivated lookup tables caused refusals](bug-lookup-tables-starve-blocks.md)
- [The Solana market price escalated, fell short or froze](bug-market-price.md)
- [A failing Solana node kept its calls, and a dead fallback took them](bug-node-order.md)
- [One Solana node's outage rejected every intent](bug-one-node-outage-rejects-all.md)
- [A shared fallback node refused landed intents](bug-shared-fallback-refuses-landing.md)
- [Strategies were refused just after a start](bug-pin-without-accounts.md)
- [A version 1 transaction had a wrong provisional signature](bug-version-1-provisional-signature.md)
- [A short memo ran out of compute units](bug-short-memo-runs-out-of-compute.md)
- [A cold start on Solana read every block of the downtime](bug-solana-downtime.md)
- [Smaller bugs of the Solana connection](bug-solana-leads.md)
- [A throttled fallback node stopped the answers](bug-throttled-fallback-stops-answers.md)
- [An endpoint for tips hid the loss of all other routes](bug-tip-endpoint-hides-lost-route.md)

### SDKs and examples

- [A step of the bot's clock extended a deadline](bug-clock-step-extends-deadline.md)
- [A delayed backup landed after a rejection](bug-delayed-backup-lands-after-rejection.md)
- [An invalid window left a call in doubt](bug-invalid-window-in-doubt.md)
- [One executor's 401 ended all open calls](bug-one-401-abandons-calls.md)
- [A pause of the bot extended a deadline](bug-paused-bot-extends-deadline.md)
- [The Python SDK never reconnected](bug-python-never-reconnects.md)
- [A lagging redundant bot starved the healthy one](bug-redundant-bot-starved.md)
- [Landed intents were reported as rejected after a revocation](bug-rejected-after-revocation.md)
- [The SDKs stalled at the end of an outage](bug-sdk-stall-after-outage.md)
- [A slewed clock shifted a bot's deadlines](bug-slewed-clock-shifts-deadline.md)
- [A slow name server blocked the SDKs](bug-slow-name-lookup.md)
- [The treasury bot needed the first executor](bug-treasury-bot-needs-first-executor.md)

### Commands, configuration and secrets

- [Metrics without a token, ids that are dot segments, and replaced certificates](bug-api-access.md)
- [A provider's API key reached the log](bug-api-key-in-log.md)
- [An `executor.toml` that was cut short lifted a cap](bug-cut-configuration.md)
- [gRPC errors without a code](bug-grpc-errors-lack-code.md)
- [Administration commands did not converge](bug-interrupted-commands.md)
- [A closed, full or blocked log output ended or hung an executor](bug-log-write-failure.md)
- [Replacing the API's certificate stopped every later start](bug-own-api-certificate.md)
- [`resume` succeeded through a client file with too few endpoints](bug-partial-client-file.md)
- [`submit` exited with 1 for an intent that landed](bug-submit-exits-1-after-landing.md)
- [A token in `token_file` appeared in an error](bug-token-in-path-error.md)
- [Tokens in force](bug-tokens-in-force.md)
- [`status` was untrue](bug-untrue-status.md)

### Tests and reviews

- [Clusters that started together on one host reached each other's executors](bug-concurrent-clusters-share-ports.md)
- [The checks after the last fix](bug-final-checks.md)
- [What the fixes after 2571404 cost](bug-fix-costs.md)
- [After an upgrade the simulated ledger returned none of its earlier transactions](bug-ledger-bodies-lost-in-upgrade.md)
- [A check of the arguments that a bug cannot be fixed](bug-proof-review.md)
- [A test's intact copy counted as lost, once in about 1,200 runs](bug-test-drops-outcomes-above-logged-floor.md)
