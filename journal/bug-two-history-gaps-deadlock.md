# Two gaps in the history wait for each other

## Symptom

Seeds 2027127775 and 3900041 never became quiescent. Both have seven executors; `lose_checkpoint_of_two_gaps` in the simulator's `history_gap.rs` shows the same with five, two lost disks and one outdated disk, which is within the fault model.

## Cause

Two executors had [gaps](voting-before-the-history.md) that ended at one peer's checkpoint (slot 320 in the first seed). That peer lost its disk while every other checkpoint was earlier (319). A gap then needs a copy from every peer, and `check_selection` made each of the two reject the other's request.

No checkpoint rose either. In the first seed the other executors had restarted, and needed the two as sources. In the second all were active, but the two got no reply to their look-ups, so refusals waited for their closes.

I first assumed that this takes three lost disks. An outdated disk opens a gap too.

## Open

A restart of the two executors ends the deadlock, because a gap exists only in memory.

It is not enough to let an executor with a gap serve that copy. `run_gap_transfer` accumulates its sources over time: it could count C while C lacks a refusal, C could then copy it from H, and H could count after it has lost its disk.

Commit bed002e0 has a fix that also requires the same processes to reply in two consecutive passes. Both seeds and 500 others pass with it. It is reverted, because only an argument supports its safety: it needs
a test of that race and of the followed block in the reply, each with a mutation. Three gaps among five executors would still wait.
