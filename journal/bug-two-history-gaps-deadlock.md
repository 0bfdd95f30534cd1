# Two gaps in the history waited for each other

## Symptom

Seeds 2027127775 and 3900041 never became quiescent. Both have seven executors; `lose_checkpoint_of_gaps` in the simulator's `history_gap.rs` shows the same with five, two lost disks and one outdated disk, which is within the fault model.

## Cause

Two executors had [gaps](voting-before-the-history.md) that ended at one peer's checkpoint (slot 320 in the first seed). That peer lost its disk while every other checkpoint was earlier (319). A gap then needed a copy from every peer, and `check_selection` made each of the two reject the other's request.

No checkpoint rose either. In the first seed the other executors had restarted, and needed the two as sources. In the second all were active, but the two got no reply to their look-ups, so refusals waited for their closes.

I first assumed that this takes three lost disks. An outdated disk opens a gap too.

## Options

| Option | Result |
| --- | --- |
| An executor with a gap serves the copy from every peer. | Unsafe. `run_gap_transfer` accumulated its sources over time: it could count C while C lacks a refusal, C could then copy it from H, and H could count after it has lost its disk. |
| The same, and the same processes must reply in two consecutive passes (bed002e0, reverted) | It passes the four seeds. It adds two safety rules that no model has, and three gaps among five still wait. |
| Three gaps count each other as followers of the blocks. | Unsafe. If two voters lose their disks, the third has an outdated one with a gap, and the other two nodes omit the landing, no disk has it. Someone must read the blocks again, which only a start does. |
| Only a peer with the checkpoint fills a gap. If every peer declines, the executor exits, and starts again. | Chosen. |

## Why the exit

A gap exists only in memory, and a crash is always safe. So the exit covers any number of gaps without a new safety rule, and `models/history.rs` now has every rule that the code has: it fills a gap only from a checkpoint, and
restarts any executor at any time.

It also deletes the copy from every peer. By reading, that had the race of the first row without any second gap, because an empty disk that was still starting counted as a source. No seed had shown that.

## Cost

- The executor needs a supervisor, as it does after a failed write. The systemd unit and the StatefulSet restart it.
- A single gap whose checkpoint is lost used to fill without a restart. It now costs 5 s and a start. The executor cannot vote meanwhile in either design, because no peer answers its look-ups.
- After the exit the disk counts as unsynced, as after any crash with a gap. If every other member has lost its disk by then, the cluster needs `quorate recover --force`.

A silent peer may have the checkpoint, so the executor keeps running until every peer has replied.

## Checks

`history_gap.rs` has scenarios with one, two and three gaps, and one with a silent peer. The mutations are `gap-filled-without-checkpoint` and `lost-checkpoint-awaited`. Seeds 2027127775, 2027147281, 2027148751 and 3900041 pass, and so do
8900106 and 35000011, for which the deleted rule was written.
