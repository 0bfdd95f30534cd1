# Epochs on the ledger

## Problem

A start guessed whether its disk was stale, from inodes, a file in `/dev/shm` and the peers' memories. A block-level rollback after a reboot
defeated every sign and lost refusals. A clone across a partition landed an id twice. Each further sign also blocked starts that were safe.

## Decision

No rule asks whether a disk is stale. A start without every peer lands a record that names its incarnation, a fence makes every voter read that record, and
refusals and final stops are stored on every member. `docs/internals/protocol.md` has the arguments.

| Choice | Alternative | Reason |
| --- | --- | --- |
| The record payer's signature authenticates a record. | A MAC in the memo | Every holder of the MAC's key would hold the payer's too. |
| A record is self-contained. | A hash chain | An empty disk needs only the newest record, and a node may have purged the older ones. |
| Three heartbeats with equal knowledge decide a record. | The verified slot | A start needs the record before its store can be compared. |
| The content breaks a tie within a slot. | The index in the block | An omitting node shifts the indexes. |
| A start asks for a record once a peer is silent, or after 1.5 s. | Always | A restart with every peer up needs no ledger write. |
| Active peers repeat a start's record after 1 s. | Only the starting executor sends it | Its own submissions may be lost. |
| A final stop needs one command id on every member. | Any stop on every member | A resume that is unknown here may have revoked an older one. |
| The override is a flag in heartbeats that lasts 10 s per call. | A flag in the record | An interrupted command leaves no override behind. |

An empty disk may now be a source, which lets a cluster start after it has lost three. The price is that three volumes which were not mounted, and which return
later, are three stale disks.

## Numbers

In the simulator, with 400 ms slots, a start takes under 0.5 s with every peer, under 1 s with three, and 6.4 to 7.6 s with two.

| Model | States |
| --- | --- |
| Stop, one disk fault and two records | 1,414,494 |
| Stop, two disk faults and one record | 1,399,875 |
| Override, two lost disks and two records | 2,787,202 |
| Two competing records, two omitting nodes | 2,514,102 |

## What failed

- Three competing records, and the override with arbitrary set changes, exceed the memory. Their bounds are lower.
- The model lands an id after a final stop if a join ignores the stop (`join_ignores_stop`): the removed executors never stored it. The design had that rule only for starts.
- Independent random faults are too short for a removal or a two-peer start, so one seed in seven now draws long phases.

## A cold start of three that never ended

CI killed five executors on Solana, restarted three, and waited 120 s in vain. The suspect was the guard on block timestamps. That was wrong: records never
passed that guard, and the clocks' offsets were under 1 ms. The three were not all members.

1. An earlier test left the members {0, 1, 2}. `status` said `serving`.
2. The next one stopped the cluster and restarted executor 1. The stop was final, but its command counted as waiting for 3 s more, and from its first call. So executor 1 was overdue
   at once. The policy added executor 3, and removed executor 1 if that join won the race with the restart.
3. The cold start of all five restarted the 10 s of probation, and the next test killed them within that time. Executors 0, 1 and 2 then had two synced disks, and rightly waited.

A final stop now waits for nobody, a member's wait counts from when it began to lack the stop, and a non-member is the problem `not_member`, for whose end the test already waited.

**Probation.** Any suspicion restarted it, so a jittery host kept three members for minutes. Now only a fault of 2 s does, which is what removes a member. Its maximum fell from
10 minutes to 1. An executor that stalls for good then delays the refusals by 3 s in each minute, which costs less than a cold start that needs three particular machines.

## Denials beside a clone

A quorum without the ledger answered "unknown" for an id that a clone's side had landed. The fence stops votes by their pin, but a read has none. A denial now uses the slot that the ledger should have reached
by the monotonic clock. Alternatives: the replies of all five, which ends denials with one executor down; or a record per read. The cost is `pending` for unknown ids while an executor and the ledger are both down.

## A partial resume

A resume at one executor revoked the stop for every later start, so a lost disk left a stopped majority with two members (seed 8201730), and the checker had been taught to excuse it. A revocation now lists
the executors that have resumed, and binds only those until they are a majority. The excuse is gone.

## The two-peer wait

It was one slot too long: a voter that lacks the record has followed at most the slot *before* it. The simulator's cold start is under 7 s again, and `early-expiry` shows that no further slot can go.

## Removals and joins in an overload

An independent tester (a model) left starved executors with 45,000 unfinished intents, which five minutes later were at epoch 122 and had finished none. A slow member made the policy add the others, their joins took 12 to 19 s, and they were
removed after 2 s. Each change also restarted every refusal. The timeout of a reachable member now doubles with each change after the fourth, so some set lasts long enough. An unreachable member still gets 2 s.
