# Two gaps in the history wait for each other

## Symptom

Seeds 2027127775 and 3900041 never became quiescent. Both have seven executors; `lose_checkpoint_of_two_gaps` in the simulator's `history_gap.rs` shows the same with five, two lost disks and one outdated disk, which is within the fault model.

## Cause

Two executors had [gaps](voting-before-the-history.md) that ended at one peer's checkpoint (slot 320 in the first seed). That peer lost its disk while every other checkpoint was earlier (319). A gap then needs a copy from every peer, and `check_selection` made each of the two reject the other's request.

No checkpoint rose either. In the first seed the other executors had restarted, and needed the two as sources. In the second all were active, but the two got no reply to their look-ups, so refusals waited for their closes.

I first assumed that this takes three lost disks. An outdated disk opens a gap too.

## Fix

An executor with a gap now serves the copy for another gap. Its reply claims only its own checkpoint, and no followed block, as after a restart with that disk.

That alone would be unsafe. `run_gap_transfer` accumulated its sources over time: it could count C while C lacks a refusal, C could then copy it from H, and H could count after it has lost its disk. A peer now counts only if the same incarnation replied in the previous pass. A process's store only grows, so the last pass has what all disks had between the two.

## Not covered

No model, test or mutation covers that race, or the followed block in the reply; both rest on the argument above.

By the rule, three gaps among five executors leave too few peers that have followed the blocks. A restart of the executors with a gap should end that wait, because a gap exists only in memory. It did for two gaps before the fix.
