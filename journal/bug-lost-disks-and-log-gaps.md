# Cold starts that wait after three disks were lost, damaged or down (open)

**Found by:** a review by a model, and shown by an independent tester (a model).
The false cases are fixed: [an unmounted volume](bug-unmounted-volume.md), [the start of a log](bug-log-start-damage.md) and [a `chown`](bug-chown-counts-as-move.md).

**Claim.** Let each of A, B and C be down, or have a disk whose bytes are the same whether or not it once held a refusal. Then no rule both starts the cluster and keeps promise 4.

**Proof.** D and E are cut off from time t on. In run 1, A, B and C refuse the id x after t, and a client is told so. In run 2, nobody asks for x. The faults then happen in both runs, and the partition heals.
A refusal leaves no trace on the ledger, so every running executor has the same disk, messages and blocks in both runs. A rule that serves in run 2 lands x there, and so also in run 1. ∎

Waiting breaks promise 1 in run 2 instead. The executors wait, because a false "refused" costs money. Each case below meets the condition, and none has three intact disks.

| A, B and C | Why a damaged disk is the same in both runs | Expected failure |
| --- | --- | --- |
| Three lost disks | It is empty. | `known_issue_three_lost_disks_end_the_cluster` |
| Two log gaps and a dead machine | Until the store's next sync only the log has the refusal. The gap covers both of its copies in run 1, and as many bytes of votes in run 2. | `known_issue_two_log_gaps_wait_for_a_dead_machine` |
| One log gap and two lost disks | The same. | `known_issue_one_gap_or_move_beside_two_lost_disks_ends_the_cluster` |
| One stale disk and two lost ones | It is a copy from before t. | The same |
| One moved directory and two lost disks | A stops before t, and its directory is copied. In run 1 the original runs again and is lost, and in run 2 it does not. | The same |
| Two moved directories and a dead machine | The same. | `known_issue_intact_disks_that_look_moved_wait_for_a_dead_machine` |
| A disk whose [progress 2571404 has reset](bug-log-start-damage.md), and two others that are down or alike | In run 1 it is lost and partly refilled, which leaves the same progress record. | `known_issue_whole_store_whose_progress_2571404_has_reset_is_complete` |

Only the operator knows that a directory was moved and not restored, and says so by deleting its `location`. With one gap and one dead machine, the three intact disks start, and the fourth follows by the normal rule.

**Considered.** Later records could count the refusals before them, so that a gap which holds only votes is recognized. But a lost vote and two nodes that omit its landing let the id land twice, so such a gap needs the same replies.
Serving only slot-bound ids newer than the start would be safe for refusals, but not for a forgotten stop.
