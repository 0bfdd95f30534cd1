# An executor's CPU time per intent

## Problem

At b289f67 an intent cost an executor 86 us at 40,000/s and 46 us at saturation, against a roofline of about 12, and
`cascade.toml` missed triggers. Profiles showed three causes. Each shard had a thread, which woke for a few requests and signed
a mean batch of 2.6. All five executors signed everything, even in an overload. And the machine has no usable L3 cache.

## The prototype

| Mean executor | b289f67 | Prototype | Its tuned build |
| --- | --- | --- | --- |
| 40,000/s, us | 86 | 43 | |
| 100,000/s, us | 46 | 33 | 31 |
| Its own replay benchmark, us; allocations | 32.2; 12.7 | 20.1; 7.1 | 4% less |
| `cascade.toml`, thousands missed of 637 | 142, 94, 23 | 55, 45, 26 | 5, 14 |

It delayed work to fill batches, which added about 1 ms, and it always deferred backup builds, so 3.25 executors signed at the
peak. Neither was kept. A worker on the gateway's CPU landed 68,000/s of 100,000, because it held a shard while preempted.

## Each change's own gain

`quorate-replay` under a backlog, with one shard at 25,000/s, on a busy Xeon with crypto_mb. Each build alternates with the one
before it, three times. A build against itself gave 99.6 to 101.2%.

| Change | Commit | Time, % of the build before: median (range) | Allocations after |
| --- | --- | --- | --- |
| Other work since b289f67 | 701ae58 | 103.1 (101.8 to 104.3) | 12.22 |
| A table of the changed accounts before the trie | 4b3bdb5 | 97.8 (97.2 to 98.6) | 12.26 |
| Builds outside the shards, on a pool of workers | d172cc1 | 101.6 (100.2 to 101.8) | 13.18 |
| Deferred backups: 4.70 to 3.00 signers | 453ee20 | 79.6 (79.5 to 80.0) | 9.70 |
| Prefetching an intent's bucket and timer | 144d4df | 97.8 (97.1 to 98.4) | 9.71 |
| An arena for transactions and bodies | fa41147 | 97.8 (97.4 to 98.5) | 7.81 |
| No deadline timer after a landing's report | f664fc8 | 99.0 (98.4 to 99.4) | 7.81 |
| Prefetching the store's buckets | d05cd29 | 100.8 (98.1 to 101.0) | 7.82 |
| A pool of `Voting` | 64d2858 | 98.5 (97.9 to 98.7) | 6.42 |
| Reused instruction vectors | c9ea997 | 99.9 (99.1 to 100.1) | 3.16 |
| One effects buffer | b629853 | 101.5 (100.7 to 102.1) | 3.16 |
| All of these, against b289f67 | b629853 | 71.8 (71.2 to 72.5) | 3.16 |

The store's prefetch and the reused vectors show no gain in time. The pool and the network on the workers (52e36a4) save
wake-ups and fill batches across shards, and this configuration sees neither.

## Deferral belongs to the executor

With four shards at 100,000/s, 3.40 executors signed.

**Wrong guess: the hold of 500 ms expires between bursts.** A hold of 2 s after a recurring backlog left the 3.40 unchanged. In
simulated bursts at the threshold of a backlog it saved up to 0.4 signers and about 1 ms, and was not kept.

One shard at 100,000/s gave 3.00, which pointed to the cause. Each shard decided alone, but they share their workers, so once some had
deferred, the others had no backlog. The shards now share the end of the deferral: 3.00 signers and 2.72 allocations.

**A wrong figure.** That build was reported at 64% of b289f67's time. The benchmark passed only explicit arguments to its baseline, so four
shards at 100,000/s were compared with one at 25,000/s. It now passes every value, and its defaults are again those of the baseline's
definition. On an equal workload the build took 71.7 and 74.1% on the EPYC below.
The baseline is b289f67 built with `testbed/quorate-replay` of 736dec0, in a target directory of its own.

## From 72% to 56%

The default workload (one shard, 25,000/s, a backlog in every slot), on an EPYC of family 26 with crypto_mb and a load average of 25 to 270.
Each build alternates with the one before it, three times. Differences under 2% are within the noise.

| Change | Commit | Time, % of the build before: median (range) |
| --- | --- | --- |
| The digest hashes the signature and a checksum, not 1,150 bytes | 2322e2a | 98.3 (98.0 to 99.1) |
| A build waits up to 1 ms for a full batch | ea41c3f | 88.9 (88.0 to 89.8) |
| One partial packet per millisecond and link | 1aa0a7b | 95.5 (95.4 to 95.8) |
| No copy of an answer per step; frames of 88 bytes, not 160 | 7fcdab1 | 98.4 (95.1 to 98.8) |
| A vote does not advance a deferred intent | e5dd21a | 97.8 (97.7 to 98.7) |
| Prefetching the store's buckets for a block | ea2198a | 99.9 (99.4 to 100.4) |
| Prefetching two intents ahead, not 64 at once | abd89fc | 99.1 (97.9 to 99.2) |
| Timer entries added in batches | 891b54c | 98.9 (98.6 to 99.3) |
| The intent table a quarter full; the next timer by one subtraction each | 800aeb8 | 99.4 (96.8 to 99.9) |
| One code generation unit for five crates | f118ac2 | 98.8 (98.0 to 99.0) |
| One SHA-256 block per digest, measured with an XXH3 request hash that was not kept | d630c13 | 97.0 (96.3 to 97.9) |
| The wait for a batch is a hundredth of the slack, at most 2.5 ms | fc45713 | 97.7 (96.9 to 98.6) |
| Separate, reused arena chunks for bodies and transactions | c6d0182 | 98.5 (96.1 to 100.1) |
| No lingering after a block has finished an intent | 702dd56 | 98.5 (98.4 to 99.8) |
| The chunks are freed again; a block is scanned in batches | e22f116 | 100.0 (99.8 to 100.1) |
| Reused transaction buffers, inlined asset reads: 0.8 fewer allocations | 750c89f | 99.3 (99.2 to 99.7) |
| Prefetch instructions for a batch's accounts; varints without `memmove` | 547f720 | 97.4 (96.6 to 100.0) |

The gain of full batches was the surprise. Between bursts a pass had about two builds, so a quarter of the signatures went to aws-lc-rs and
many others had empty lanes. Both waits first applied during any deferral. One stall of a worker starts a deferral too, and 500 ms of longer waits
would show in the p99 at the peak. They now need a backlog that lasts or recurs for 100 ms (0fcd7ff). That harm was reasoned, not measured.

| Tried and not kept | Time, % of the build before |
| --- | --- |
| Compiling in one buffer, and signing from the arena | 101.3 (99.7 to 101.9) |
| Boxing answers, to halve the control's inputs (with the varints) | 99.9 (98.7 to 100.9) |
| Inlining the path of a compact message; prefetching for 32 inputs | 100.2 (99.5 to 100.3) |
| Prefetching only the first 176 of an entry's 520 bytes | 101.1 (99.7 to 102.4) |
| Fat LTO: before and after the single units | 95.1 (94.7 to 97.7); 100.0 (98.3 to 100.5) |

A ring of reused arena chunks grows behind every long-lived string, and removing it cost nothing. Filling the event ring at the start would
move its page faults, up to 3% of the time, out of the measured slots. That removes no work, so it was not done.

### The target of 55% is missed narrowly

| Against b289f67, with 2.2 allocations against 12.2 | Runs | Median (range), % |
| --- | --- | --- |
| **The default workload, 62695a9, load average 30 to 46** | 9 | **56.3 (54.8 to 58.7)** |
| The same with no other job on the machine | 1 | 56.3 |
| The same at 547f720, load average 75 to 100 | 9 | 54.4 (51.5 to 56.0) |
| 12 measured slots | 3 | 56.2 (54.4 to 57.6) |
| 50,000/s | 3 | 53.9 (53.4 to 54.4) |
| `--scenario steady`, in which all five sign | 3 | 86.0 (83.9 to 88.8) |

The ratio tends to be lowest in the slowest runs.

| Stage | b289f67, ns | Now, ns | Roofline with a warm cache, estimated |
| --- | --- | --- | --- |
| Build, signature and digest | 15,055 | 7,607 | 6,000 |
| Shard | 7,474 | 4,880 | 2,400 |
| Peer packets, without system calls | 2,318 | 1,774 | |
| Validation and tasks | 777 | 682 | |
| Total, in the run with the least contention | 25,624 | 14,943 | |

crypto_mb takes 40% of the time: 29% for its one-lane SHA-512 and 11% for the curve. Three signers are the minimum, and
OpenSSL's SHA-512 was about as slow here (480 MB/s), so only an eight-lane SHA-512 inside the library would lower that
([signing-library.md](signing-library.md)). The rest is flat: prefetches take 4%, copies 5%, and no other source line over 1.1%.

The largest step left is to send no votes or notices to an executor that defers its build, estimated at 3%. The sender would have to know
its peer's decision, and a backup that wakes would lack the first votes.

## Deferral in a sustained overload

In the simulator at 150,000/s, the busiest executors were suspected for their backlog, and backups replaced them. Seeds 41 and 7, 3 s, scale 0.25:

| Variant | Signers per admitted intent | Landed, thousands | Admitted and missed |
| --- | --- | --- | --- |
| No change | 4.8, 4.5 | 66.0, 62.3 | 163, 2,753 |
| The queue margin also postpones a backup's last chance | 4.7, 4.2 | 65.9, 60.5 | 75, 5,561 |
| The peers' suspicions are ignored | 4.1, 4.3 | 68.9, 68.0 | 969, 302 |
| The executor's own suspicion of a slow peer is ignored too | 3.6, 3.6 | 60.5, 69.3 | 4,706, 4,344 |
| Only a quorum's suspicion counts among the peers' | 4.3, 4.1 | 67.1, 65.3 | 257, 1,524 |

The first four rows include the hold of 2 s. None was kept: the fourth misses admitted intents, and the last failed
`overload_lands_most_of_the_capacity_rejects_the_rest_and_ends_with_its_load`. Admission assumes the fastest quorum, so the nearest one
cannot keep all the work.

**The number of signers was the wrong measure.** An executor with spare CPU that replaces a slow one costs nothing. The harm came from the
two in us-east, which replaced each other. An executor with a backlog now replaces only failed peers. Means of seeds 41, 7 and 9:

| An executor replaces no slow peer while | Landed, thousands of 112 | Admitted and missed |
| --- | --- | --- |
| (never) | 64.8 | 980 |
| Any peer suspects it | 74.1 | 2,875 |
| Its build queue is 5 ms long | 78.4 | 295 |
| 10 ms | 76.5 | 42 |
| **20 ms, the definition of congestion** | 73.3 | 0 |

Letting a suspected executor defer its own builds gave 65.6 and 3,149. With the chosen rule 4.5 executors sign an admitted intent, and no test bounds that.

Simulated bursts at 80,000/s (0.6 of each slot in 80 ms) had 3.24 signers and a p99 of 167 ms shortly after 9953607. After later changes to admission,
suspicion and routing they had 4.10 and 212 ms, and with this rule 3.85 and 206 ms. The rest was not bisected.

## Real processes

| Machine | Workload | Result |
| --- | --- | --- |
| Quiet EPYC without crypto_mb, 6b4f7f9 with the next CPU plan | `peak.toml` | Floor + 3.0, 3.0 and 3.4 ms by region; 59 us; 4.92 signers |
| | The same on 16 CPUs | 0 missed; floor + 9.7 ms |
| | `cascade.toml` | 7.9% rejected, with the workers 88% busy |
| EPYC with 6 to 13 vCPUs stolen, 6c7bc0f | `peak.toml`, three runs | 0, 0 and 9.8% missed; 60 to 78 us |
| | `cascade.toml`, three runs | 29, 41 and 51% missed |
| EPYC with crypto_mb and no other job, 6716c77 | `peak.toml`, three runs | 38 and 39 us with 4.9 signers and 0 missed; 48 us and 116 missed with 7 vCPUs stolen. b289f67: 56 to 76 us |
| | `cascade.toml`, three runs | 0 missed; 38, 38 and 44 us |
| | `capacity.toml`, one run | 32 us with 4.0 signers; 0.3% missed, all in the first second |

Those last rows include every other change up to that commit. Runs before and after the batching shared the machine with compilers, and
identical runs landed from 4 to 90% of 100,000/s, so its own gain on real processes is unknown.

Four of 15 runs on the second machine reported violations, whose kind was not recorded. Each had over 7 vCPUs stolen.

**Seconds with a p99 about 43 ms too high.** In ap-northeast the floor needs that region's own vote. Without it the third vote comes
from eu-central, 40 ms later. Runs on separate machines showed one way to lose it: a forward that is over 4 ms late promotes the bot's backup in us-east,
whose votes then exclude ap-northeast. b289f67 had such seconds without backups, and those were not traced.

## The tuned build

| Build | Machine | Replay benchmark, % of the plain build's time |
| --- | --- | --- |
| Profile-guided optimization and `-C target-cpu=native` | Xeon | 484 to 488 |
| **Profile-guided optimization alone: `scripts/build-tuned`** | EPYC | 92.6, 93.6, 95.0 |

The cause of the first figure was not profiled. A guess is the mix of AVX with the legacy encoding of the SHA instructions. The second is
optimistic, because the benchmark is part of the training.

It was trained on `cascade.toml` at 20,000/s and on the replay benchmark. With `%c` in `LLVM_PROFILE_FILE`, a killed process leaves its
profile. That mode needs the LLVM arguments `-runtime-counter-relocation` and `-disable-vp`; without the second, every profile was truncated.
