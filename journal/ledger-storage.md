# What the ledger syncs, and what it writes behind

**Problem.** A receipt must survive a power loss. In a local run the ledger shares one virtual disk with five executors,
whose log syncs are on the path of the headline latency, and bodies arrive at 48 MB/s at peak.

**Design.** Only a compact record of each arrival is synced before the receipt: 122 bytes, a tenth of the body. The same
log marks the end of each slot, so a block is a range of it, and a receipt and a block cannot disagree. Indexes are
derived from it. Bodies are written behind, and are the one thing that a crash or an overload may lose.

The duplicate table is grouped by blockhash and dropped when that expires, because the age rule then rejects every
duplicate. With a lifetime of 8 slots it holds 3 s of transactions instead of 60 s. Look-ups by signature scan a file of
4-byte fingerprints, which needs no memory and no compaction.

## Measurement

Five probe threads each write 8 KiB with `O_DIRECT` and sync, every millisecond, as an executor does
(`ledger_load --probe-count 5 --duplicate-fraction 0.2 --duration-s 6`, 40,000/s). The machine had 10 to 20 cores busy
with other jobs, which also used the disk.

**First attempt: separate runs.** It could not rank the variants. Over six rounds the probes' p99 without any ledger load
ranged from 0.6 to 5.8 ms. In the quietest round it was 0.65 ms without load and 0.73 ms with the chosen design (p50 0.19
and 0.24 ms).

**Second attempt: paired.** The load is switched on and off every 250 ms within a run, and the table gives the
difference between the phases, in microseconds: the median of five interleaved runs, and their range. Without load, the
probes' p50 was about 300 and their p99 about 2,500.

| variant | added p50 | added p99 | added p99.9 | receipt p50 |
| --- | --- | --- | --- | --- |
| **chosen:** compressed bodies with `O_DIRECT`, 256 KiB of prewritten log, 1 ms between syncs | 44 (-177 to 113) | 567 (-676 to 760) | 304 (-5,480 to 2,122) | 1,876 |
| no bodies | 74 (10 to 224) | 512 (-423 to 720) | 1,284 (-4,256 to 6,704) | 2,185 |
| uncompressed bodies | 72 (51 to 109) | 1,172 (262 to 2,180) | 8,456 (320 to 38,744) | 2,255 |
| uncompressed, buffered, one sync per 32 MiB | 58 (29 to 88) | 502 (183 to 1,400) | 7,264 (5,172 to 8,536) | 2,135 |
| log not prewritten | 86 (43 to 138) | 1,278 (862 to 2,648) | 2,552 (824 to 4,160) | 5,415 |
| log prewritten in steps of 4 MiB | 61 (35 to 116) | 587 (348 to 1,096) | 1,344 (444 to 2,360) | 1,996 |
| no interval between syncs | 61 (41 to 84) | 628 (56 to 1,668) | -1,820 (-2,896 to 4,576) | 1,622 |
| 2 ms between syncs | 29 (-102 to 126) | 504 (188 to 896) | 1,284 (556 to 2,852) | 2,991 |

The differences include the CPU that the load itself takes. The body and prewrite variants were temporary edits of
constants and flags; the interval and the body limit are settings.

- Compressed, direct body writes cannot be told from writing no bodies. Account keys recur, so Zstandard at level 1 turns
  1,200 bytes into 297, for 0.18 cores with the writes. Level -1 saved a sixth of that CPU and wrote 7% more.
- Buffered bodies look harmless at p99 and add 5 to 9 ms at p99.9 in every run: the burst of each segment's sync.
- Without prewriting, every sync commits the file system's journal. That doubles the added p99 and slows receipts.
- **Wrong guess:** that the number of syncs matters most. Pacing them changes the probes by less than the noise, and
  2 ms costs receipts a millisecond. 1 ms stays as a bound on the ledger's share of the disk's flushes.

## What is left

The committer extends the log itself, about 20 times per second at peak. Such a sync took 1.1 ms instead of 0.4 ms at
p50, and up to 13 ms. Prewriting separate files on another thread would remove that; it delays only receipts, not
arrivals, so it was not built. One thread compresses and writes bodies, and it falls behind near 300,000 landings/s.

## Interference in a full run

On `peak.toml`, an executor's sync took 415 us at p50 and 791 us at p99 with bodies, and 426 and 737 us without (the
quietest of three runs each). In three earlier pairs the p99 was 837 to 1,406 us with bodies and 1,019 to 1,140 us without,
and a sync interval of 10 ms did not lower it. The ledger's writes are thus not the interference. Its CPU use was: see
[cpu-plan.md](cpu-plan.md).
