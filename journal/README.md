# Journal

One file per design decision: the problem, each option with its numbers, and what failed. An entry describes the code of its time, so a later one can
replace it. The [docs](../README.md#documentation) describe the present.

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
- [Bounded work per intent](bounded-work.md)
- [Refusals by a quorum, and a final stop](refusals-by-quorum.md)
- [Wrong answers after the retention, a slewed clock or another ledger](wrong-answers.md)
- [The edge of the retention](retention-edge.md)
- [Caps across documents, lost disks and changes of the period](cap-changes.md)
- [Cluster time without the ledger's timestamps](clocks-without-the-ledger.md)

## Recovery and operation

- [One state transfer](one-state-transfer.md)
- [The transaction of an epoch record](epoch-record-transaction.md)
- [A quick return after a restart](quick-return.md)
- [The last misses after a restart without margin](restart-without-margin.md)
- [The cluster document](cluster-document.md)
- [The version gate](version-gate.md)
- [The migration to format 7](migration.md)
- [Converting the cluster directory](directory-migration.md)
- [Tying a cluster to one ledger](ledger-identity.md)
- [Rotating the default fee payer](fee-payer-rotation.md)
- [One judgement of health](health-judgement.md)
- [Voting before the history arrives](voting-before-the-history.md)
- [The backlog after an outage](backlog-after-an-outage.md)
- [Replacing a machine, and bots that follow](replacements.md)
- [The first start without a prepared directory](first-start-in-containers.md)
- [Static groups](static-groups.md)
- [The handover](handover.md)

## Speed

- [The baseline for speed work](baseline.md)
- [What epochs, exact caps and agreed outcomes cost](cost-of-the-new-rules.md)
- [An executor's CPU time per intent](cpu-per-intent.md)
- [Dividing one machine's CPUs](cpu-plan.md)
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
- [An overload should land the capacity](overload-at-capacity.md)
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

- [The fault workloads at 82b23fe](fault-workloads.md)
- [Avoidable misses](avoidable-misses.md)
- [The 30-minute run with random faults](soak.md)
- [Why the 30-minute run missed](soak-causes.md)
- [Violations on a host that withholds virtual CPUs](stalled-threads.md)
- [Runs on separate machines](separate-machines.md)
- [The figures of 0269627](release-figures.md)

## Bug notes

Each file `bug-NAME.md` has the cause of one bug, its fix and its test. Most of the rules that they patched have since been replaced by
[epochs](epochs.md), [agreed refusals](agreed-refusals.md) and [ranges](caps-as-ranges.md).
