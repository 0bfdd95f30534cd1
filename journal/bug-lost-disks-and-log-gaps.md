# Three lost disks, and a log gap beside a dead machine (open)

**Rows 3 and 4,** and `known_cold_start_limits --case log-gap`. **Found by:** a review by a model, and shown by an independent tester (a model).

**Three lost disks.** A refusal or a stop needs three disks, and leaves no trace on the ledger. The two intact disks are the same whether or not
the lost ones held one. Starting would let a refused id land, so the cluster does not start. The false cases are fixed:
[an unmounted volume](bug-unmounted-volume.md) and [the start of a log](bug-log-start-damage.md).
**Expected failure:** `known_issue_three_lost_disks_end_the_cluster`.

**A log gap.** A, B and E hold a refusal that only their logs have yet. Gaps erase it at A and B, and E is dead. Accepting the replies of three peers
in any phase would let A, B, C and D land the id. With one gap, the three intact disks start, and the fourth follows by the normal rule.
Only a mirrored log would help. The recovery names the peer that it waits for.
**Expected failure:** `known_issue_two_log_gaps_wait_for_a_dead_machine`.
