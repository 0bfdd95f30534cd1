# Voting before the history arrives

## Problem

An executor with an empty disk voted only after it had copied every outcome, which takes hours for a day at the peak. In `empty-disk.toml` the quorum needs it six seconds after its start, and 0.4.0 missed 46%.

## Decision

The start leaves a gap before a source's checkpoint. While that is open, every look-up in the store is *deferred*, as a read from the disk is, and a peer answers it. The voting did not change.

| Choice | Alternative | Reason |
| --- | --- | --- |
| The executor asks. | Peers tell it unasked, when they first see a key. | The alternative saves a round trip, but puts a rule into every path on which a shard learns a key, batches included. A peer in the region replies within a millisecond. |
| A reply names its keys and the gap's end. | Request ids | It is then true for good, from any process and after any delay. |
| Datagrams to two peers | The state transfer's stream | One loss or crash would stall every vote for a TCP timeout, just when the quorum needs them. |
| It is a synced member in memory, and incomplete on disk. | Unsynced until the history has arrived | Refusals would wait 3 s for its removal, and again after each probation, for hours. |
| A gap opens from a million outcomes on. | From 10 s of slots | An idle cluster's short history needs no look-ups. |
| A gap never grows. | Follow the newest checkpoint | Earlier replies would no longer cover it. |

The cost of the first choice: the only executor of a region votes a round trip later. It reports that as a disk's backlog, so peers suspect it and bots prefer others.

## On processes

Three runs of the first 16 s of `empty-disk.toml` on 9ca1a269, with 20 million outcomes instead of 100 million, on 32 vCPUs of which the host withheld 3 to 4. None had a violation, and the testbed was saturated in all.

| The empty disk was ready after, s | Missed of 639,228 |
| --- | --- |
| 1.74 | 1 |
| 2.46 | 76,389 |
| 1.06 | 16,101 |

Most misses were rejections while the quorum needed that executor or had lost another. The second run also missed before the wipe. I did not separate the host from the cost of the copy and the look-ups.

A later run of the whole workload, on a quiet machine, missed 130 of 879,219 as `quorum_timeout`, in the seconds in which the two killed executors return. I could not reproduce that, and **its cause is not traced.** The simulator
misses none, but has no preloaded history. Three runs with 10 million outcomes, the same faults within 12 s, and the admission changes that followed that run missed none of 480,000 each, on a busy machine without pinned threads.
The empty disk was ready after 0.98 to 1.16 s, and the two returning executors after 2.7 to 3.3 s.

## The model

`models/history.rs` has 18,808 states, and a counterexample for each of six rules. The least obvious is the disk: if the log counted the start as complete, three disks that were replaced in turn would be three synced sources without the history.

## What failed

The first version could break the default pins on a chain. An idle cluster's last landing is in the gap, so the store's highest slot is too low. The gap's end now bounds it.
I found that while I read seeds that had failed for another reason.

Seed 8900106 then stopped a cluster for good. The only disk whose checkpoint had reached the gap's end was rolled back, and the other members needed the executor with the gap as a source. The copies from every peer then filled such a gap.
Seed 35000011 showed that those must count empty disks among the three that have followed the gap's blocks: the empty ones could not start without the executor with the gap. [An exit has replaced that rule](bug-two-history-gaps-deadlock.md).

## Not covered

No mutation shows that a reply needs its retention watermark, because heartbeats nearly always bring it first. A supplier that is slow but alive keeps the gap's copy.
