# One state transfer

## Problem

Nine procedures moved outcomes between executors: the bulk copy, the lists of keys, the copy of refusals, gaps, overlooked landings, details, repairs, the comparison of digestless stores and the audit. They had
three digest schemes and their own rules for merging, and the audit ran outside the simulator. Most bugs in recovery were an interaction of two of them.

## Decision

One exchange (`quorate-recovery/src/transfer`) takes a selection, and one function merges what it brings. Each caller only applies its quorum rule to the replies.

- **No bulk source.** The tracker used to choose one source for all outcomes, time it and replace it. Now every source offers keys, and a table of claims gives each missing key to one of them.
- **Two watermarks replace the positions in the peers' stores.** The verified block covers the landings, and the checkpoint all outcomes. Both are facts about the ledger, so they stay valid when a peer's disk is replaced,
  which a position did not.
- **The comparison is continuous.** It ran every 5 s. Caps and exports now wait for it, so it runs for each block, on one open stream per peer.
- **`is_provisional` is the audit's only state.** It replaces the file of pending landings, which a restore or an empty disk could separate from the store.

## The audit's verdict

The first version raised the alarm once a quorum lacked the action's hash. After rollbacks, those three can be the two non-voters and one stale voter, which gave false alarms. It now waits for all five, or for 30 s.

A restarted voter's log names the request that it voted for, but another token's request can have equal bytes, and a start beside two peers need not have copied a voter. So logs decide only once every executor has replied. If they name
several requests, the token was at first left null. Redundant bots under a rotating partition reach that without any disk fault, and every `--token` export of the period then failed for good, so the least request now wins. The cost is that a landing stays provisional, and an export exits with 3, if all its voters restart while another executor is down.

Under a retention, a voter that overlooks its own landing forgets the vote in the end. Suppressing the alarm for landings near the retention would hide a theft during a long outage, so that false alarm remains.

## The checkpoint and joins

A non-member's checkpoint could pass a block, and the members could then refuse at an earlier slot without its close. So only a synced member raises its checkpoint, and for one that does not know of its removal yet, a peer stores its followed block before it
replies to a comparison, and names no earlier one in a refusal. `models/transfer.rs` checks the rules with stale disks, and the simulator's `ExactExports` checks every checkpoint of every executor.
