# What the outcomes cost

## Problem

At 300,000 intents/s, an executor has 0.7 us per intent for its log's threads and 1.3 us for the store, the scanner and the rest, and five share a disk of 1 GB/s. They took about 1.1 and 2.2 us
and 550 bytes. An export should take 1 s per million rows, and an empty disk should get 2 million outcomes/s.

## Changes

They were measured only together, so the column on the right is the thread that each one acts on.

| Change | Thread |
| --- | --- |
| One lock for all inserts of a pass. The memory table is an append-only array, so its readers take no lock. Before, an insert could wait for a preempted writer thread. | workers |
| XXH3 instead of CRC-32 for records and key hashes. The CRC library has no fast path below 128 bytes. | store-writer |
| One write for all that has arrived in 10 ms, up to 1 MiB, instead of pieces of 64 KiB | store-writer |
| The indexer reads only keys. Runs merge at a size ratio of 1 instead of 3: by simulation, 5.3 writes per entry instead of 9.4, for 4.2 filters instead of 2.8. | store-indexer, merges |
| The scanner compares keys and signatures in the tables, with staged prefetches, and decodes nothing. | block-scanner |
| A log record is stored as the words that differ from the previous one of its pass. | bytes |
| One source supplies a long history without offers. Before, all four read it, and the requester looked each key up six times. | copy |
| Both ends of an export format rows on several threads. | export |

The first guess for the log was LZ4. At an estimated 400 MB/s on half-random bytes it would cost more than the log's whole budget. Logging a landing as a reference to its vote would save only 45 bytes, because a third of the executors have no vote.

## Results

`scripts/run-isolated scripts/measure_history.py BINARY --rate 70000 --duration-s 7 --preloaded-count 3000000`, on 32 vCPUs without AVX-512, alternating. The figures are those of us-east-1, per offered intent.
The host withheld about two vCPUs in every run but the last. The candidate also has the batch path, and ran three different loads, once each.

| | fadac2bf, three runs | 839164d2 | 839164d2, 100,000/s with caps |
| --- | --- | --- | --- |
| log-writer and log-segments, us | 0.96 to 1.23 | 1.30 | 1.56 |
| block-scanner | 0.77 to 0.89 | 0.47 | 0.40 |
| store-writer | 0.60 to 0.72 | 0.47 | 0.36 |
| store-indexer | 0.30 to 0.41 | 0.13 | 0.14 |
| store-scrubber | 0.24 to 0.29 | 0.27 | 0.16 |
| Ended threads, mostly merges | 0.02 to 0.05 | 0.16 | 0.16 |
| spending-sums | 0 | 0.03 | 0.31 |
| receipts | 0.53 to 0.60 | 0.65 | 0.43 |
| Bytes | 481 to 553 | 501 | 605 |
| Peak memory, MB | 682 to 724 | 613 | 717 |
| JSON export, s per million | 2.82 to 4.66 | 3.24 | 3.29 |
| CSV export | 2.27 to 5.13 | 2.60 | 2.72 |
| 3.6 to 4 million outcomes on an empty disk after, s | 9.0 to 15.9 | 3.4 | 3.5 |

The third load was 130,000/s beside 20 million outcomes. It collapsed into refusals on the starved host, with a peak of 1.24 GB. Its empty disk had 20.4 million outcomes after 17.5 s.
The lookup threads took another 0.9 to 2.1 us in all runs, probably for the preloaded ids that the benchmark sends again.

## What is missed

- **The log.** Its writer did not get cheaper. It makes a write and a sync about every millisecond, which takes 9 to 16% of a CPU at these rates. If that stays constant, it is 0.5 us at 300,000/s; no run has reached that rate.
- **Bytes.** 500 to 600 are 750 to 900 MB/s for five executors at 300,000/s. The packing was expected to save 80 bytes without caps. It shows no clear gain, perhaps because each sync pads its frame to 4 KiB and small passes have nothing to share.
- **The export** shows no gain either. The script reads it through a pipe, which alone took 1.3 s per million on a busy machine. In a profile there, base58 signatures are half of the executor's time, behind a limit of two reads per token.
  The command's main thread has 58% of its time, mostly in copies and allocations of the rows' strings. The next step is to send signatures as bytes, and to decode the pages on the formatting threads.
- **The copy** runs at 1.25 million/s. Each end decodes and encodes every outcome on one thread, and that is the suspect. Sending the stored bytes would avoid it.
- **Memory** was not measured beside 100 million outcomes.

## Beside 100 million outcomes

The same script with `--rate 100000 --duration-s 12 --preloaded-count 100000000`, without caps, once, on the same kind of machine:

| | |
| --- | --- |
| Peak memory of us-east-1 | 827 MB |
| Refused | 1 of 1.5 million |
| Log threads, with [the intervals](batching-intervals.md) | 0.60 us per intent |
| Store, scanner and merges; look-ups; receipts | 2.07; 0.76; 0.39 |
| Bytes per intent | 461 |
| An empty disk | It votes after 0.6 s, and has 101.5 million outcomes after 116 s: **0.87 million/s** |

A profile of a copy of 6 million has three threads at about 0.5 us per outcome each: the source, the importer and the store's writer. So even a perfect overlap would stay below 2 million/s, and sending
the stored bytes would not be enough. The import no longer stops at the start of each segment for the next table; that change was not timed by itself.

## The export, again

**Wrong guess: base58 is half of the executor's time.** That profile came from an incremental build without LTO, in which `five8::encode_64` takes 3,500 ns. With the release profile it takes 164.

| Step | JSON, s per million | CSV |
| --- | --- | --- |
| Before | 3.24 and 3.29 | 2.60 and 2.72 |
| Both ends convert a page beside the connection's thread | 2.49 | 1.93 |

The command then got a thread for its output and a pipe of 1 MiB, and the executor encodes each row at once. With these, 3 million preloaded rows went through `wc` in 0.86 to 0.93 s per million, in three runs of each
format on a loaded Zen 5. Those rows have no time, token or fee, so the figure does not compare with the table.
