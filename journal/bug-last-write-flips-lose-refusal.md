# A flipped bit in the last log write was taken for a torn write

An independent tester (a model) found `last_write_flips_lose_refusal`: with such a bit on two disks and three machines down, a refused id landed.

**Cause.** Only a later frame proves that a frame was synced, so the replay dropped a last frame that did not verify.

**Fix.** A device writes a sector whole or not at all. A frame now ends with a hash of each quarter of its sectors: a torn sector differs in all four, and flipped bits in
few. A header that fails its CRC counts as written if two of its three predictable fields match. A frame that was completely written and does not verify is a gap, after
which a cold start waits for every executor.

**Cost.** The directory's format is 4, and the log grows by at most 1.6%, mostly within the padding. In a frame of format 3, only damage to the header or to a
one-sector frame is recognized.

**Rejected.** Correcting one bit by trial is quadratic with XXH3, and a frame may have 8 MiB. Counting every bad last frame as a gap would make an ordinary power loss
need all five disks.

**Tests.** `flipped_bits_in_the_last_frame_are_not_a_torn_write`; the crash-point tests show that torn writes are still no gap.

## An overwritten sector

A whole sector that reads back as other bytes cannot be told from one that was never written, so the same refusal could still be lost.

**Fix.** A frame with a close, a refusal or a progress record is written twice, in one write and one sync. The replay takes either copy. The blocks make up for a lost vote or landing.

**Cost.** Those frames take twice the bytes, and one sync then covers at most 4 MiB of records instead of 8. An idle log grows by one more block per checkpoint. 7eb1caa erases the copy as an orphan,
so the format version stays.

**Rejected.** A second sync before the acknowledgement delays the votes in the same frame too, since tickets are synced in order. With 60 ms per sync those would miss, and their closes would delay
the next frames. It also protects no better: the marker is one more block that can be overwritten.

**Tests.** `overwritten_sector_of_the_last_mirrored_frame_loses_nothing`, `cold_start_keeps_a_refusal_after_a_chmod_and_an_overwritten_sector_of_the_last_log_write`.

That cluster test overwrote the second copy, which no replay needs, so it passed with a replay that ignores second copies. It now overwrites the first, and fails with that mutation.

If sectors of both copies are overwritten, [`location` shows the loss](bug-refusal-precedes-renewal.md).
