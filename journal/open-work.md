# Open work

What is unfinished on the way to 0.5.0, worst first. [Known issues](../docs/known-issues.md) has the rows that users see.

## Failing seeds

**No run of 10,000 fresh seeds has passed on the present core.** Each of three runs (from 2027120000, 2027130000 and 2027140000) had two failures, so further causes are likely.
The last run, on the present core, had only the deadlock.

| Seed | What | Next step |
| --- | --- | --- |
| 2027132905 | **A wrong answer, open:** [a repair loses a landing's request](bug-repair-loses-request.md), which raises a false alarm and loses its token and id. | Choose among the entry's four options. |
| 2027127775, 2027147281, 2027148751, 3900041 | **Open:** [two gaps in the history deadlock](bug-two-history-gaps-deadlock.md) until both executors restart. | The reverted commit bed002e0 passes all four. It needs tests and mutations for its two safety rules. |
| 2027137250 | Fixed: [an interrupted start lost an accepted refusal](bug-interrupted-start-loses-accepted-refusal.md). | It has a unit test, but no scripted scenario or mutation. |
| 2027122162 | Fixed: [reservations without a vote](cap-changes.md#reservations-without-a-vote) blocked a cap. | A variant with synced reservations remains, by reading, and has no test. |

## Doubtful answers

- **Equal bytes on two pins** ([`lifetime_slots`](version-1-and-lifetimes.md)) gave differing exports. The fix has a unit test and passes the tester's script, but no seed or mutation, because the simulator gives short lifetimes another price. By reading, such a pair can still overcount a cap.
- An export's check for groups that its discovery missed has no test.
- **The fault model is narrower than in 0.4.0.** A replaced disk counts as lost until it has the history and the requests of its landings; [the proof](retention-edge.md) shows why. An old machine that `replace` never reached counts as a lost disk.
- Row 11's expiry is tested only in the simulator. Seed 9300259 (an outcome stayed `Damaged`) failed once on an intermediate build.
- A repair that dropped a twice-damaged record has no test that fails without its fix. A refusal near a full cap had the reason `ledger_timeout` in 3 of 1,067 cases; its partial fix is untested.
- A theft that is older than the retention can go unreported after a late start. Two forgotten refusals make all exports between them exit with 3.
- No model has the caps' rules for changes and lost disks, the cluster document, the gap's copy from every peer, or closes in batches.
- One run on separate machines had four `late_send` violations, which the ledger declined. They are not traced.

## The cascade

[Where the time goes](where-the-time-goes.md#050-cf0d7f7f) has the runs against 0.4.0, which lack the last changes to admission. **Nothing was measured with AVX-512 on a quiet machine.**

| Measure | Now | Target |
| --- | --- | --- |
| Highest rate without a miss | 160,000/s for 7 s without caps; 0.4.0 reaches 100,000. With caps and the actions of `surge.toml`, an earlier commit held 100,000 and missed 8.5 to 16% of 130,000. | 200,000/s with caps, for 30 s |
| The busiest executor | 29 us without caps; 39 to 40 with caps and that mix | 24 |
| **`surge.toml`** | **36 and 37% missed, and 63% on a starved host**; 0.4.0 misses 45 to 50% | No miss |
| `many-bots.toml` | 22% missed; the bots take 105 us | No miss |
| `priority.toml` | No `high` miss in quiet runs; 2,000 misses in the second after the flood. It collapses on a starved host. | Met on a quiet host, apart from that second |
| `peak.toml` | p99 of 44.8 / 44.8 / 80.1 ms, against 44.4 / 44.3 / 79.7; 8% more CPU time and 9% more bytes | No worse |
| **Five separate machines** | **125,000/s; beyond that it collapses** to 48,000 to 148,000, and uses up ids | 250,000/s |
| Memory beside 100 million outcomes | 827 MB at 100,000/s, in one run | Met |
| Shard and codec; gateway; store | 7, 3.1 and 2.1 us | 3.5, 1.5 and 1.3 |
| Caps | About 10% of a worker's profile, but a small rig lands 46,000/s with them and 69,000 without | 10% |
| The testbed | 20 us | 17 |
| Export | 1.9 to 2.5 s per million before its last change; 0.9 s after it, on a faster CPU with shorter rows | 1 s |
| Python | All of 16,000/s, and 29% of 20,000/s; all of it on a faster CPU | 20,000/s |

Changes that are on by default **without a measured gain**, and need an alternating run:

- [Dividing the builds](batch-path.md) among equally fast quorums. Its unweighted form missed more than the nearest quorum did, and the weighted one was not timed alone. Tokyo's p99 of 118 ms at 120,000/s may come from it.
- The [intervals](batching-intervals.md) of passes and the larger build batches. Their cost to `bursts.toml` is unknown.

Steps that were not tried:

- Finding the delay that admission does not count on separate machines.
- A lock and a socket per link. The network job is 13% of the workers' time, and by an estimate 19% with AVX-512.
- Batches with two claims, for redundant bots. Batches of restored intents. Splits after a power loss, which cost `surge.toml` a fifth.
- Gateway threads for many connections. TLS, and the fill of the signer's eight lanes, are not timed.
- The fault workloads without a miss in 0.4.0 were not run on the present code.

## Return to service

| Measure | Now | Target |
| --- | --- | --- |
| An empty disk beside 100 million outcomes | It votes after 0.6 s, in one run. `empty-disk.toml` itself was not run. | 3 s, and no miss |
| The history's copy | 0.87 million outcomes/s at that size | 2 million |
| `outages.toml` | 5,611 to 9,942 of 2.4 million missed with a quorum. Power returns in 1.5 to 2.4 s. | None later than 2 s after the power, or 0.5 s after other faults |
| `random-workload` | 7 of 240,609 at 4,000/s; up to 0.05% in the simulator. Runs on an overloaded machine missed up to 151,094. | 0.01% at 40,000/s |
| `replacements.toml` | No miss in 2.4 million, in one run | Three runs |
| `quorate-simulator sweep` | 17 uncontested misses in 180 scenarios with two faults | None |

An executor that loses its disk after all its peers were replaced needs `quorate apply`. The other rows of the known issues are unchanged. No container engine has built the image or run a pod.

## Groups

| Measure | Now | Target |
| --- | --- | --- |
| Four groups on separate machines | 500,000/s missed 0.03, 5.8 and 15%; 400,000/s missed 0, 0 and 2.2% | No miss at 500,000/s |
| CPU time per intent with 1, 2 and 4 groups on one machine | 157, 149 and 114 us | Within 10% |
| An executor's CPU time with 20 groups | 27% more | 20% |
| **The handover** | **Not built.** [Its entry](handover.md) has a model of the source's rules, and ten remaining steps. | |

Forwarding's CPU time is not measured. A group that is down during `quorate stop` returns without it.

## Solana

- Under Tower with forks, 11 to 23% of transfers got only 503s beside streams and keepers, against 4% without; not traced, and not run again after the last fix.
- `ledger.watch` subscribes to all account writes, whose cost at a provider is unknown. `watched_accounts` still needs a restart. The keeper's figures are from a debug build on a busy machine.
- A takeover after a failed ingress waits for the cluster's lifetime, not the request's.
- The certificate for leaders was not tried against Frankendancer. No test in CI migrates a Solana cluster, or an executor with a DNS name.

## Checks that are weaker than they were

- The operators' procedures run with a window of 3 s instead of 1 s in CI, and the `dev` tests repeat after `stale_feed` and `no_quorum`. `scripts/check-long procedures` keeps 1 s, and has not been run.
- The API tests' window of 1.5 s can fail under a stall of that length, and the Solana tests fail on a starved machine.
- After a cap changes in a seed, the export check ignores charges that no export shows, and the sums' check is weaker.
- The bound on signers per intent in an overload is 4.0; it was an expected failure at 3.8. Two deterministic overload tests pass narrowly, so run them after each change of policy.
- Two Solana tests excuse a transient refusal beside a measured stall. The checker excuses a send whose system call began in time and then stalled, unless many did.
- `TestCluster::submit` repeats after `no_quorum` without a count. The cold start of 7 s is not tested on `global`.
- `scripts/check-long` and `models/check-models` were never run whole. The tests were not run on two cores.
- All 114 mutations were detected on 5b014e36, in 627 s. The fixes of seeds 2027122162 and 2027137250 came later, and one edited `hidden-intent-released`.

## Independent checks

One independent tester (a model) checked five recorded histories of 47,000 to 137,000 intents, the last on 5b014e36. They had clones, rollbacks, wipes, caps, replacements and groups, and no double landing,
changed answer or exceeded cap. It also migrated a loaded cluster of 0.4.0, and ran the Python and TypeScript programs of its docs. A second one reviewed the changes, and found the differing pins.

Of the 14 report scripts, ten pass as they are, and the three on held intents once they resend after `no_quorum`. `default_pin_hides_trigger` passed three runs of six. The others failed in its setup, because
strategies that fire just after `dev` has started on Solana can get `pin_unavailable`.

Two small finds are open: during a stop, a forwarded call can get `pending` instead of `stopped`, and a forwarded call's refusal can have the reason `window_passed`.
No tester has tried high rates, separate machines, Tower, groups or replacements on Solana, price ladders, three or seven executors, or the fixes of seeds 2027122162 and 2027137250.
