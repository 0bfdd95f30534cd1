# Signature verification in the ledger

**Problem.** The ledger verifies every signature and must never be what limits a run: 300,000 arrivals/s on 8 cores
leaves 26 us per arrival for everything. One verification costs 32 to 64 us. All figures are from a shared 32-core AMD
EPYC virtual machine with 10 to 30 cores busy with other jobs.

## Library

Microseconds per signature of 1,150 bytes under one key, fastest of 40 batches:

| batch size | 1 | 2 | 4 | 8 | 16 | 64 | 256 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| aws-lc-rs, one by one | 31.6 | | | | | | |
| ed25519-dalek 3.0 batch | 43.8 | 29.0 | 22.0 | 18.3 | 17.4 | 19.0 | 14.2 |
| ed25519-zebra 5.0 batch | 53.6 | 33.3 | 19.0 | 14.3 | 12.0 | 10.7 | 9.6 |

**Choice: ed25519-zebra, in batches of at most 64.** It merges the terms of equal public keys, and nearly all
transactions have one fee payer. Its rules (ZIP 215) also make batch and single verification agree, so a verdict cannot
depend on the other members of a batch; that is why single signatures do not go to the faster aws-lc-rs. ZIP 215 accepts
keys of small order, for which one signature fits every message. That would break duplicate detection by signature, so
such keys are rejected first. With parsing and the digest, a verifier spends 17 us per arrival at 300,000/s.

An exact duplicate is recognized by its digest in a fixed-size cache that only verifiers share. The duplicate table
proper then belongs to one thread and needs no lock. At 300,000 arrivals/s the verifiers took 5.3 cores when all were
distinct, and 3.9 when a third were duplicates.

## Latency

| change | effect at 40,000/s |
| --- | --- |
| The receiver sleeps 200 us after the first datagram instead of waking for each one. Arrival times are the kernel's, so they lose nothing. | receiver 0.30 to 0.21 cores |
| Standard library channels instead of crossbeam's, whose `recv` calls `sched_yield` four times before it blocks or times out; and the first idle verifier instead of any | Not measured separately. Receipt p50 was 2.4 to 8.2 ms in four runs before and 1.7 to 2.2 ms in four after, but the machine was also less busy. |
| `SO_RCVBUFFORCE` to 32 MiB, together with the previous change | at 300,000/s on contended cores, 7% and 38% of the datagrams were lost before, and none in five runs after |

**Wrong guess.** Receipts had a p99 of 230 to 350 ms in short runs, and the ext4 journal was the suspect. A trace showed
no sync above 14 ms; the long waits were before the committer, in the first commits of a run. On this machine the first
access to a transparent huge page takes 8 to 10 ms in more than a tenth of the faults, and the allocator asks for such
pages, which fits. The benchmark now has a warm-up of one second.

## Larger batches

Microseconds per signature with ed25519-zebra, fastest of 20 batches on an idle machine:

| batch size | 1 | 8 | 16 | 32 | 64 | 128 | 256 | 512 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| AVX2 (the default) | 46.6 | 13.9 | 11.3 | 10.2 | 10.0 | 10.5 | 8.4 | 8.0 |
| `--cfg curve25519_dalek_backend="avx512"` | 29.3 | 10.3 | 8.9 | 8.4 | 8.8 | 8.9 | 7.0 | 7.0 |

The receiver now passes on one batch per millisecond, which grows to 256 while all verifiers are busy. On `peak.toml` the
ledger's CPU went from 37 or 38 to 31 us per intent (three runs each, four CPUs). The effect on a receipt's delay was not
measured by itself.

The AVX-512 backend was not kept. In full runs the ledger took 34 to 35 us with it and 32 to 36 without: point
decompression and SHA-512, two fifths of a verifier's time, do not use it. It also needs a compiler flag.

A single verifier on the CPU of the disk's interrupts fell behind at 40,000/s, and the backups' copies then collapsed the
run. Every CPU of the ledger now has a verifier.

## The whole ledger under load

Measured on a 32-core AMD EPYC virtual machine with a virtio disk, while other jobs kept 10 to 20 of its cores and its disk
busy. Receipt latency follows that load: its p50 was 1.5 ms in the quietest runs and 6 to 9 ms at a load average of 50.
The runs used verification batches of at most 64 signatures; the limit is now 256.
The command is `cargo run --release -p quorate-simulated-ledger --example ledger_load --`.

| arguments | result |
| --- | --- |
| `--probe-count 5 --duplicate-fraction 0.2 --duration-s 6` (40,000/s) | receipts p50 1.9 ms, p99 13 ms; another log's sync takes 0.04 ms longer at p50 and 0.6 ms at p99 (medians of 5 runs) |
| `--duration-s 541 --body-limit-bytes 134217728` (40,000/s; load average up to 50) | 21.6 million landings, none lost; 1.4 cores; memory 287 to 329 MB with the load generator, without a trend; receipts p50 3.6 ms, p99 26 ms; from the end of a slot, p50: state update 1.7 ms, block 5.6 ms; restart 0.7 s |
| `--rate 300000 --core-count 8 --sender-count 10` | all distinct, no datagram lost, 6.7 to 6.8 cores, receipts p50 11 to 46 ms (3 runs) |

## A benchmark verifies after its load

Verification was over half of the ledger's CPU time, and competed with the executors for one machine. The checker already
rebuilds each submitted transaction, so it now verifies the signature too, with aws-lc-rs, and reports an invalid one as
`wrong_bytes`. A benchmark's ledger runs with `--verify-signatures=false`; every other ledger verifies by default.

| `peak.toml`, 4 s, 32 EPYC vCPUs, three alternating runs | Ledger, us per intent | us-east p99 above the floor, ms | Copies |
| --- | --- | --- | --- |
| The ledger verifies | 31; 30; 31 | 3.5; 3.4; 3.5 | 1.11 |
| **Only the checker verifies** | 13; 12; 12 | 3.4; 3.4; 3.2 | 1.10 to 1.11 |

The work is moved, not saved. `history-checker.md` has the batches that the checker has used since.
