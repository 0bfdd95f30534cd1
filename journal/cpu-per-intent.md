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

With four shards at 100,000/s, 3.40 executors signed, and the time was 69 to 70% of b289f67's. That baseline runs one of the four
shards at 25,000/s, so its working set is a quarter as large.

**Wrong guess: the hold of 500 ms expires between bursts.** A hold of 2 s after a recurring backlog left the 3.40 unchanged. In
simulated bursts at the threshold of a backlog it saved up to 0.4 signers and about 1 ms, and was not kept.

One shard at 100,000/s gave 3.00, which pointed to the cause. Each shard decided alone, but they share their workers, so once some had
deferred, the others had no backlog. The shards now share the end of the deferral: 3.00 signers, 2.72 allocations, and 63.6, 64.1 and
64.1% of b289f67's time.

| Stage, ns | b289f67 | Now |
| --- | --- | --- |
| Build, signature and digest | 15,968 | 8,973 |
| Shard | 7,408 | 5,697 |
| Peer packets | 2,320 | 1,626 |
| Validation and tasks | 728 | 500 |
| Total | 26,424 | 16,795 |

**The target of 55% is missed.** crypto_mb takes about 35% of the user time, and two thirds of that is its one-lane SHA-512
([signing-library.md](signing-library.md)). Copies take 8%, with no caller above 1%, and the digest 5%. A digest of the signature alone would
save most of the last, but a vote would no longer name the bytes themselves.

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

Four of 15 runs on the second machine reported violations, whose kind was not recorded. Each had over 7 vCPUs stolen.

**Seconds with a p99 about 43 ms too high.** In ap-northeast the floor needs that region's own vote. Without it the third vote comes
from eu-central, 40 ms later. Runs on separate machines showed one way to lose it: a forward that is over 4 ms late promotes the bot's backup in us-east,
whose votes then exclude ap-northeast. b289f67 had such seconds without backups, and those were not traced.

## The tuned build is not shipped

A build with `-C target-cpu=native` and profile-guided optimization took 484 to 488% of the plain build's time in the replay benchmark, in
three runs on the Xeon. The cause was not profiled. A guess is the mix of AVX with the legacy encoding of the SHA instructions, so try
the profile without `target-cpu=native` next.

It was trained on `cascade.toml` at 20,000/s and on the replay benchmark. With `%c` in `LLVM_PROFILE_FILE`, a killed process leaves its
profile. That mode needs the LLVM arguments `-runtime-counter-relocation` and `-disable-vp`; without the second, every profile was truncated.
