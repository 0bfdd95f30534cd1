# Three volumes that went missing in turn serve again, and a refused id lands (open)

**Found by** an independent tester (a model). It is beyond the fault model, and has two triggers: one of the three is down during the third's start, or an empty disk starts beside the three waiting ones.

**Cause.** A marker omits the peers that are not active, and an empty disk is never superseded. Either way one executor starts from superseded sources, and an active source ends their wait.

**Status.** No fix has been tried. A superseded disk should not count as a synced source.

**Test.** `known_issue_empty_disks_start_from_superseded_volumes_and_end_their_wait` shows the second trigger.
