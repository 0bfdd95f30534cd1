# How the log writes and syncs

## Problem

A vote counts only after its sync, and the far executor's sync is the last step before a submission. The latency target
is 3 ms above the network floor at p99, and in the testbed five executors share one disk.

## Options

All variants overwrite prewritten segments, in frames padded to 4 KiB, so that a sync changes no metadata. The
measurement is `log_latency --duration-s 4 --variants ...`: five logs, 180 bytes for each of 40,000 intents/s, open
loop, time from append to the sync callback. Idle 32-vCPU guest, ext4 without a journal on a virtio disk without forced
unit access; six rounds that each ran all variants.

| Method | Overlapping syncs | p50, us | p99, us | Median p99 | Syncs/s per log |
| --- | --- | --- | --- | --- | --- |
| `O_DIRECT` + `fdatasync` | 1 | 456-616 | 852-1,194 | 924 | 2,400-3,300 |
| `O_DIRECT` + `O_DSYNC` | 1 | 438-590 | 873-1,143 | 939 | 2,500-3,300 |
| Page cache + `fdatasync` | 1 | 475-655 | 922-1,313 | 970 | 2,300-3,200 |
| `O_DIRECT` + `fdatasync` | 2 | 474-634 | 917-1,257 | 1,065 | 3,400-4,500 |
| `O_DIRECT` + `O_DSYNC` | 2 | 483-616 | 933-1,194 | 1,018 | 3,500-4,500 |
| `O_DIRECT` + `fdatasync` | 4 | 443-718 | 913-1,376 | 979 | 4,200-5,500 |

**Wrong guess:** overlapping syncs. With one writer a record waits for half of the sync in progress and then for its
own, so overlap should save up to a third. It saved nothing and made up to 75% more syncs, each of them slower. The
likely cause is that this device serves flushes one after another. A disk with slow, parallel syncs was not measured.

The rounds differ more than the methods do.

## Choice

`O_DIRECT`, `fdatasync`, one writer: nothing measured faster, it makes the fewest syncs, and it keeps the log out of
the page cache. Commit fdfd5ff holds the other variants.

## Interference from the outcome store

Five stores at 40,000/s on the same disk raise the p99 from 0.84-1.07 ms to 1.05-1.80 ms (six runs). Slowing index
writes from one 64 KiB piece per 4 ms to one per 16 ms gave 1.10-1.21 ms against 1.03-1.30 ms (four alternating runs
each). That is inside the noise, so the pace stayed. Unpaced writes were not measured.

## Torn tail or corruption

Stopping at the first bad checksum would turn a flipped bit into silently forgotten votes. Calling every bad frame
corruption would make a cluster-wide power loss unrecoverable, because a corrupt disk needs three active peers. Each
header therefore states how far the log was synced, and a bad frame is corruption only if a later header covers it.

**A bug that a test found.** The test that copies a live log file by file failed in four of four runs on two cores,
after passing on 32. The copy paired a new control file with older segments. Its records were consecutive, but they
started at the new truncation mark and ended before the records that replaced the truncated ones. The control file now
stores the position that was synced at the truncation, and a shorter log is corrupt.

## Do the crash tests detect missing syncs?

Each of these changes was applied alone and failed at least one test: no log sync; no segment sync; no sync before a
rename; no directory sync; frames after a torn one left in place; truncation before its replacement is synced; a store
sync permitted after a failed one.

## At most one sync per 600 us

The writer used a sixth of a core at any rate, because it synced back to back. Two alternating rounds of `log_latency` at
40,000/s, with the disk shared by other processes (so the p99 is noisy):

| Least interval | Syncs/s | Writer's CPU per intent, us | p50, us | p99, us |
| --- | --- | --- | --- | --- |
| None | 2,257; 2,563 | 4.1; 4.2 | 647; 577 | 2,579; 1,726 |
| None, with `O_DSYNC` in place of `fdatasync` | 2,562; 2,546 | 4.2; 4.3 | 565; 557 | 1,151; 13,462 |
| **600 us** | 1,384; 1,406 | 3.6; 3.4 | 686; 641 | 1,826; 1,326 |
| 1,000 us | 883; 890 | 2.4; 2.3 | 865; 835 | 15,192; 23,454 |

600 us was chosen. It saves less CPU than syncs, since the sleep costs a wake-up of its own, but every sync also wakes the
shards. The p99 at 1,000 us was not explained.

The fixed interval (commit de11ba3) has since given way to the pacing rule that all threads share; see `scheduling.md`.
