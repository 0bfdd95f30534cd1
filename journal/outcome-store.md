# The outcome store: a general LSM library or a layout for immutable records

## Problem

Every new intent needs the answer "never seen" from a history that is never pruned, on the voting path. The executor
has 10 us of CPU per intent beside signing, an intent is worthless after 300 ms, and an old intent may take 128 bytes of
disk, of which the outcome is 104. Peers also need the outcomes in insertion order, to catch up.

## Options built

1. **fjall 3.1.14**, key to outcome. Tuned for the job: 13-bit filters and block indexes pinned in memory, no
   compression, a 256 MiB cache, a journal that is synced once per second from another thread. It has no insertion
   order; that would need a second keyspace, so the comparison favors it.
2. **Segments and index runs.** Outcomes are appended once. Only 8-byte index entries are merged. See
   `docs/internals/storage.md`.

```sh
cargo build --release -p quorate-storage --examples --features compare-fjall   # at commit fdfd5ff
target/release/examples/store_load --directory DIR --count 6000000 insert   # or insert-fjall
```

One thread offers 200,000 look-ups and inserts of new keys per second. Another reads random old keys and checks them.
Compactions and merges run throughout. Idle 32-vCPU guest, six alternating runs each.

| | fjall | Segments and runs |
| --- | --- | --- |
| Rate reached | 166,000-194,000/s | 200,000/s, as offered |
| Look-up of a new key, mean | 3.0-3.8 us | 0.34-0.42 us |
| The same, p99 | 6.9-9.3 us | 0.75-0.88 us |
| The same, maximum | 145-171 ms | 0.3-1.2 ms |
| Insert, maximum | 159-250 ms | 0.1-0.5 ms |
| Look-ups and inserts over 10 ms, per run | 52-61 | 0 |
| Read of an old key, p99 / maximum | 68-92 us / 159-199 ms | 43-72 us / 0.2-4 ms |
| CPU per intent, whole process | 6.0-7.5 us | 1.4-1.6 us |
| Bytes written per intent | 396 | 168 |
| Disk per intent, at the end | 138 | 118.5 |
| Peak resident memory | 412-421 MiB | 151-154 MiB |

The cause of fjall's stalls was not profiled, and other settings may shorten them. Its CPU and disk figures miss the
targets without the stalls. It was not run at 100 million.

## Choice

Segments and runs. At 100 million outcomes and 200,000/s, on a machine busy with builds, they took 479 MiB, 118 bytes
of disk per outcome, and 105 ms to open after a crash. Four of 200 million calls took over 10 ms (17 ms at most). Those
calls do no I/O, so descheduling is the likely cause; no idle run had one.

## Designs rejected on paper

- **The whole index in memory**, 8 bytes per key: fits 100 million, but needs 28 GB after a day.
- **One Bloom filter for all keys**: one cache miss instead of about four, but it must be rebuilt to grow and rewritten
  to persist. A filter per run is immutable, and loads with one sequential read.
- **Whole keys in the index**: 21 bytes per entry, 129 with the record. A 40-bit hash and a check of the record fit in
  8 bytes and answer exactly.
- **Folding a filter** to half its size when memory runs out: eight bits set per key in 3.3 bits of space give about
  47% false positives. Keeping two of the eight words of each block takes the same space and measured 21%.

No filter avoids reads after a day at peak with the default budget: 768 MiB is 1.8 bits per key, for which the
information-theoretic minimum is 28% false positives. Memory stays bounded and the reads rise.

## Changes measured one at a time

Both were measured on a busy machine.

| Change | Before | After |
| --- | --- | --- |
| An import reads 128 neighboring records after two duplicates in one block (10 million outcomes, three threads a third apart, one run each) | 343,000 new outcomes/s, 8.6 us of CPU each | 781,000/s, 3.3 us |
| A probe starts the cache misses of all tables and filters before its first branch (p50, three alternating runs) | 0.31-0.39 us | 0.31-0.35 us |

**Wrong guesses.** Two cached reads per duplicate were expected to cost 2 us and meet the refill target of 500,000/s;
they cost nearly 4 us and missed it. Overlapping the probe's cache misses was expected to halve it; the gain is inside
the noise at 4 million outcomes. Probe plus insert is 0.43-0.52 us at 6 million outcomes on an idle machine, and
0.79 us at 100 million on a busy one, against a goal of 0.6 us.

## Measurements of format version 1

Commit fdfd5ff holds the fjall comparison.

KVM guest with 32 AMD EPYC vCPUs and ext4 on a virtio disk. The disk is virtual: a power loss of the host was not tested.
Times of single calls include the timer.

```sh
cargo build --release -p quorate-storage --examples
target/release/examples/log_latency --directory DIR
target/release/examples/store_load --directory DIR/store --count 100000000 insert   # also: import, preload
```

Five logs on one disk, each with 180 bytes for 40,000 intents/s; idle machine, range of six runs:

| Append to sync, ms | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| Logs alone | 0.44-0.53 | 0.84-1.07 | 1.1-1.7 |
| Beside five stores at 40,000/s | 0.49-0.59 | 1.05-1.80 | 1.7-3.6 |

The store, with a probe and an insert for 200,000 new keys per second:

| | 6 million, idle machine, six runs | 100 million, busy machine, one run |
| --- | --- | --- |
| Probe of a new key, mean / p99 | 0.34-0.42 / 0.75-0.88 us | 0.67 / 1.4 us |
| Insert, mean / p99 | 0.09-0.10 / 0.22-0.24 us | 0.12 / 0.33 us |
| Slowest probe or insert | 0.3-1.2 ms | 17 ms; 4 calls over 10 ms |
| Read of an old key, p50 / p99 | 18-21 / 43-72 us | 31 / 369 us; 0.7 / 6.1 ms with a cold page cache |
| CPU per outcome, with background threads and the benchmark | 1.4-1.6 us | 2.3 us |
| Bytes written per outcome | 168 | 217 |
| Disk per outcome, final / sampled peak | 118.5 / 118.4 | 118.0 / 125.8 |
| Peak resident memory | 151-154 MiB | 479 MiB |
| Start after a crash | 93 ms (5 million, busy machine) | 105 ms; 178 ms with a cold page cache |
| Start that rebuilds the whole index | | 21 s |
| Import by three threads, two thirds duplicates | 0.86-1.24 million new outcomes/s | |

False positives of one run of 20 million outcomes, with 8, 4, 2 and 1 of each filter block's words in memory: 0.33%, 4.8%,
21% and 45%. The rates of several large runs add up.

## Fewer cache misses per probe

`store_load` used to insert a key right after probing it, which hid the insert's cache misses: 0.10 us became 0.35 us once the
probe ran 200,000 keys ahead, as in an executor. Three alternating runs on a busy machine, means in us:

| Change | Probe | Insert | Verdict |
| --- | --- | --- | --- |
| None | 0.35-0.37 | 0.34-0.36 | |
| A probe skips the indexed tables unless a filter matches | 0.28-0.33 | 0.31-0.38 | kept |
| That, and an insert loads its buckets before it takes the lock | 0.28-0.32 | 0.33-0.38 | no gain |

The background threads take about 0.9 us per outcome, two thirds of it in the writer, mostly in the kernel.

## Slot-bound landings that are known only from a block

An executor that was cut from its peers and the ledger learns the landings of that time from blocks, and keeps them past
the retention: 300,000 outcomes against 37,856 on a peer in one run. That costs 146 bytes each and no wrong answer. It
remains, because a key is a hash and no option is both small and safe:

| Option | Why not |
| --- | --- |
| Drop what a peer no longer has | A peer also lacks a plain id's outcome if its disk was rolled back or it is behind. Dropping that outcome would let the id land again or be refused. |
| Copy the flag from a peer's outcome | The peers may have dropped it by then. The store is append-only, and retention visits a segment once, so it needs an update record and a second visit. |
| Mark the intent address of a slot-bound id | It is sound, since a block would then show the kind. It changes the transaction's bytes, every look-up by address and both ledgers' block formats, and needs the bound slot too. |

Emptying that executor's data directory frees the space, because it then copies the peers' stores.
