# Open work

What is unfinished on the way to 0.5.0, worst first. [Known issues](../docs/known-issues.md) has the rows that users see.

## Regressions against 0.4.0

| What | Evidence | Next step |
| --- | --- | --- |
| **Refusals do not drain under load** | `outages.toml` misses 21 to 34% with a live quorum; 0.4.0 missed 0.3 to 3.5%. Some overloads end the same way. | [Not traced on processes](backlog-after-an-outage.md). From reading: a loaded shard takes one deferred input per pass, each checkpoint logs and wakes the whole backlog, and refusals have no batches. By an estimate, 1.3 million unfinished intents exceed the log's limit and end the process. |
| **An overload collapses with AVX-512** | One run each, on a host that withheld 6 vCPUs. With caps, 200,000/s landed **12,117 of 1.6 million**. At 120,000/s, 17% missed with caps, and 24% in 0.4.0 without them. | Not traced. Admission may watch only the builds, which are no longer the limit there. |
| Caps on a starved host | Of 100,000/s, 37,000 land with caps and 68,000 without, when the host withholds 6 to 9 vCPUs. | Measure the batches' size and the claims per intent there. |
| A gap that cannot be filled | Seed 35000011: two more disks are lost while an executor has a gap, and the starts wait until it restarts. | `run_gap_copy` needs three followers with data. |

## Wrong answers

None is known within the fault model. The 15 rows of 0.4.0 have acceptance tests on real processes, except that row 11's expiry is tested only in the simulator. Of the 14 report scripts, 11 pass.
The three on held intents expect `pending` where the design gives `no_quorum`; `api/failover.rs` and the SDKs' routing scenarios replace them. These remain doubtful:

- **The fault model is narrower.** A replaced disk counts as lost until it has the history and the requests of its landings. Seed 2027013672 passes only through that; [the proof](retention-edge.md) shows that it equals a theft.
- Seed 9300259 (an outcome stayed `Damaged` under a retention) failed once on an intermediate build, and was not reproduced.
- Seed 880 raised a false alarm, because an import into a gap dropped a logged request. Its fix has only that seed as a test, which a change of the generator renumbers. It and seed 35000865 (a stale pin after the retention) were found outside a passing run of 10,000 seeds, so further ones are likely.
- Two fixes lack a test that fails without them: a repair that dropped a twice-damaged record (seed 8800362 of its build), and, apart from a unit test, the sum at slot 0.
- A theft that is older than the retention can go unreported after a late start. Two forgotten refusals make all exports between them exit with 3.
- The caps' rules for changes, lost disks and reported reservations have no model, and random seeds change no cap or period. The cluster document and the gap's copy from every peer have no model either.

## Checks that are weaker than they were

Independent testers (models) have reviewed the first three.

- On Solana, `test_swaps_land_while_nodes_misbehave` and the test of a paused ingress excuse a transient refusal beside a stall of 1 s that their own probe has measured. The product refuses an accepted pin that such a stall has aged.
- The checker excuses a send whose system call began in time and then stalled, unless many did.
- `TestCluster::submit` repeats after `no_quorum` without a count.
- The cold start of 7 s is tested on links of 10 ms, and not on `global`.
- The scripted tests of the mutations `no-incarnations` and `vote-left-with-the-retention` passed with their patches. A seed and another test now detect those, but the two tests need repair.

## The cascade

[Where the time goes](where-the-time-goes.md) has the last runs against 0.4.0. All quiet figures are without AVX-512; **nothing was measured with it on a quiet machine**, where a signature now costs half.

| Measure | Now | Target |
| --- | --- | --- |
| Highest rate without a miss, with caps, for 10 s | 130,000/s in three runs of three; 0.4.0 reaches 100,000/s without caps. 160,000/s misses 7 to 15% without caps. | 200,000/s for 30 s |
| The busiest executor at 130,000/s | 37 to 39 us | 24 |
| **`surge.toml`** | **44 to 50% missed, as with 0.4.0.** It lands 80,000 to 94,000/s, less than the steady rate; not traced. | No miss |
| `many-bots.toml` | 96% missed, with saturated bots | No miss |
| `priority.toml` | 46% of the `high` intents missed, with bots that were 1.3 s late | None |
| `peak.toml` with caps | No miss; p99 of 46 to 47, 46 to 48 and 81 to 82 ms, with no run of 0.4.0 beside it | 44, 44 and 80 |
| [Shard and codec](batch-path.md), in the replay | 4.1 us, and 6.5 under load | 3.5 |
| [Caps](caps-under-load.md) in a shard under load | 3.5 us | 10% of the CPU time |
| [The busiest gateway](gateway-batches.md) | 5.4 us | 1.5 |
| [Log threads; store and other threads](outcome-costs.md) | 1.3 to 1.6 us; 2.2 | 0.7; 1.3 |
| [The testbed](testbed-cost.md) | 40 us at 100,000/s, and 23 at 200,000/s | 17 |
| Export | 2.4 to 3.3 s per million | 1 s |
| Python | All of 10,000/s, and 30 to 81% of 20,000/s | 20,000/s |
| HTTP/1.1 at 20,000/s | No miss, in one run of 3 s | Met |
| Memory beside 100 million outcomes; TLS; `instructions`; separate machines | Not measured | |

Steps that were not tried:

- A lock and a socket per link. The network's lock costs 2.6 us per intent, and is 40 to 53% busy at 150,000/s.
- Spreading the signatures. A build takes 24 us on busy SMT siblings, and New York builds 85%.
- Claims from the unsigned message, and batches with two claims.
- Batches at an executor whose look-ups are deferred. It forms none, and splits those of its peers.
- Rejections at the gateway, before the decoding. Fewer than 4.2 messages per intent for many bots.
- The ledger's large datagrams and remote receivers are tested on loopback, but not timed.

## Return to service

| Measure | Now | Target |
| --- | --- | --- |
| An empty disk beside 20 million outcomes | It votes after 1.1 to 2.5 s. 1, 16,101 and 76,389 of 639,228 missed, on a host that withheld 3 to 4 vCPUs. | 3 s beside 100 million, and no miss |
| The history's copy | 1.25 million outcomes/s | 2 million |
| `random-workload` | Not run | 0.01% |

A start can still log "no member has an intact data directory" without cause. Near a spent cap, refusals waited 10 s after one power loss, against the documented 3.
With two gaps, one intact peer, throttled links and slow disks, most calls for old landed ids got no final answer in 6 s.

## Structure and CI

- `Node` still has shared fields, `progress` is not renamed, and `copy` only in `quorate-voting`.
- `.ci/run` runs eight jobs at once. It passed on 4c814cfe in 719 s beside other load. Three passes in a row, a cold cache and two cores were not tried.
- 10,000 fresh seeds pass (from 2027050000). A whole run of the mutations took 697 s and detected 97 of 102. The other five and one new one were then detected alone: two after their patches were extended, two by other checks, and one with more seeds.
- `scripts/check-long` and `models/check-models` were never run whole. The model of batches does not finish at four members and two peers. Most new cluster tests ran fewer than ten times under load.
- The new certificate for leaders was compared with agave's, but not tried against Frankendancer. No test in CI migrates a Solana cluster, or an executor with a DNS name.

## Not on main

- Yellowstone streams pass their tests on a branch. They need a review, runs with forks and Tower, a change of `watch` without a restart, the example keeper and the porting guide.
- Not started: replacements without a restart (G5), SDKs that follow the document, container files and a first start without a prepared directory.
- Groups have a plan, and untested types and configuration on a branch. So have three changes to the backlog of refusals. The handover is not started.
- Not started on Solana: version 1 transactions, `lifetime_slots` and the price ladder, and an outcome subscription that survives its executor.
- The docs lack the small desk's deployment and the figures of 0.5.0, and the README is over its 600 words.

## Independent checks

Two independent testers (models) checked about 370,000 intents in recorded histories, with three and five executors, batches, caps, clones, rollbacks and gaps. About 130,000 ran on 026b100b, 1,153 of them on a validator.
None had a double landing, a false refusal or an exceeded cap. Their three finds of medium or high weight are fixed and checked again. One of them approved the eight-lane SHA-512.
The fixes of seeds 880 and 35000865 came later, and no tester has tried them. Nobody tried separate machines or high rates.
