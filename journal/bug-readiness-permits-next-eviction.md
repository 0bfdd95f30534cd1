# The manifest let a node rotation destroy every copy of the history

**Found by** an independent tester (a model). An emptied executor passed `/readyz` after 2 to 3 s, so the disruption budget permitted the next eviction until no intact disk was left.

**Cause.** `/readyz` only asks whether an intent would land.

**Fix.** The probe is `/readyz?intact=true`. It also requires a synced member with the whole history, no damaged outcome and no landing that awaits its request. A budget covers one Kubernetes cluster, and three regions
would permit three evictions, so it also requires a quorum of other intact disks. The rolling restart waits for the same probe. It is a parameter because a new path would keep every pod unready after a rollback to 0.5.0.

**Rejected.** Requiring all five would block every eviction and update beside one dead machine.

**A removal under way.** Another tester saw five synced members just after a partition had healed, and three of them then did not start after a power loss. The simulator shows a cause: the record that removes two
members had been sent, and came into force after the status. An executor now reports such members as `not_member` until the record is decided or has expired.

**Remaining.** Evictions in three Kubernetes clusters within one probe period do not see each other. No Kubernetes has run this.

**Tests.** `readiness_probe_fails_while_a_further_eviction_would_leave_no_quorum_of_disks`, `disk_is_spare_only_if_it_and_a_quorum_of_others_are_intact` and
`member_whose_removal_is_under_way_is_a_problem_after_its_partition_has_healed`.
