# The handover

**Problem.** [Groups](static-groups.md) are fixed at `init`. Adding, removing or resizing one must move partitions with their outcomes, while ids are retried under new pins.

**State: only the source's rules are model-checked. No product code exists.** `apply` and the executors reject a document that changes the map.

## The rules

A *handover* moves a set of partitions from a source group to a target group, one plan at a time.

1. The target copies their outcomes and follows their landings.
2. The source lands an epoch record with the *plan*. From `fence_slots` later, new pins go to the target, which writes nothing for a key until three source executors have *released* it.
3. After `lifetime_slots` more, source executors *seal*: they stop voting, closing and accepting on those partitions, and reply with their remaining state. Three replies make a target executor an *owner*.
4. The map changes once every member of the target is an owner. Only then may the source delete the outcomes.

A source executor releases only a key that it could start as new, and then never votes on it or closes it. It releases or seals only after three current incarnations have stored the plan. A start that finds the
plan is sealed, so a release needs no log write.

## What the model shows

An earlier model had both groups, but no epochs, rollbacks or clones. `models/handover.rs` adds the source to the model of epochs, where the target only counts messages.

| Property | Bounds | States |
| --- | --- | --- |
| A released id does not land in the source | Two disk faults, and only the plan's record | 485,107 |
| | One disk fault, two records, two omitting nodes | 1,227,075 |
| The source does not refuse a released id | One disk fault, one record, no votes before the refusal | 276,862 |
| | No disk fault, two records | 4,430,279 |
| Three sealed replies have a refusal's value | One disk fault, one record | 1,503,213 |
| | No disk fault, two records | 1,274,510 |

Nine mutations each give a counterexample. **Two disk faults with a second record, the case that the fault model needs, did not finish** in 150 s on a busy machine. Neither did
the refusal with two disk faults, or with one and a second record. None had a violation through 4 to 21 million states. Within those bounds:

- **The target needs no rule for the source's incarnations.** A superseded process cannot make the plan durable, so a release or a sealed reply counts whenever it arrives.
- **A release needs no fence,** although it has no pin. A process that knows the plan knows every earlier record, and every later start is sealed.
- **The acknowledgements of the plan must carry incarnations.** Otherwise a clone's original releases a key on which the clone, which started with all peers and so without a record, has voted.
- Any three sealed replies have the accepted value of a final refusal, also without a synced member among them. That member is still needed for the history, which this model lacks.

Not modeled: a target with rollbacks or clones, a second plan, a partition that returns, caps, the stop, alarms, the retention, and progress.

## Remaining work

Each step builds on the earlier ones, and none is of use to an operator before the last.

| Step | Where | What exists |
| --- | --- | --- |
| The plan in `EpochRecord` and in its transaction, proposed when the document has one | `quorate-rules`, `-transaction`, `-membership` | Sources already sync an epoch and reply with their incarnations. |
| Released keys and the seal, also for batches | `quorate-voting`, `-recovery` | A shard already withholds votes and closes for an id in a history gap. |
| An authenticated exchange between groups | `quorate-transport`, `-executor` | The document has every machine's certificate hash, but the catch-up port accepts only its own group, and messages name executors by their index in it. |
| The copy by partition, and the wait for releases | `quorate-recovery`, `-node` | The state transfer selects partitions. `gap_lookups.rs` holds an id until a peer has replied. |
| Ownership that changes while a process runs | `Cluster::ownership`, the ledger subscription, the caps' shares | All three are fixed at the start. The map has an ownership number, and the SDKs follow a new map. |
| A forwarder in a cluster that started with one group | `quorate-gateway` | Such a gateway has none, and keeps no caller's token. |
| The moved share of each cap in the present period | `quorate-spending` | Nothing |
| Exports and streams while two groups hold an outcome; deletion | `quorate-gateway`, `-storage`, `reports` | Nothing |
| Two groups in one simulated world | `quorate-simulator` | Each group runs in a world of its own. |
| `group add`, `group remove`, `rebalance` | `quorate-config`, the commands | The cluster file, the document and the status page require group numbers without a gap, which a removal breaks. |
