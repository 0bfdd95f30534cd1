# Simulating and model-checking the real protocol code

## Problem

The protocol core was written in one piece and had never run. Its dangerous states need three or four faults in a
particular order, which a cluster of real processes reaches a few times an hour at best.

## Design

**The simulation drives the real `Shard` and `Coordinator` through the real codecs.** The driver around them is a second
implementation of `quorate-executor`'s, because that one is threads and sockets. Bugs in the real driver are therefore
out of reach; the testbed covers those.

- Heartbeats stay at their real 10 ms, and make up most of the events. Short slots (20 to 200 ms) and small topologies
  keep a seed at about 6 simulated seconds and 15 ms of one core.
- Each seed enables a random subset of the fault kinds. Faults start near triggers and near restarts.
- Three fault kinds that no real testbed has were the most useful for scripts: losing or holding only the messages
  about intents, so that nobody is suspected, and delaying only the blocks.

**The model check runs the real `Tally`, `UnsyncedRecord` and `Incarnations`, with no network.** A tally per executor
would multiply the states by every subset of the records. The rules are monotonic (a property test checks that), so the
model hands each step the most that could be known. A restart breaks monotonicity once, which gives two views. Symmetry
between executors does the rest. Five executors, two rounds and a wipe did not finish within the time given (a few
minutes on three cores); that bound is not in the list.

The sync rule was one line in the shard, out of the model's reach. It moved into `rules/`, so that one patch mutates
it for both tools.

## Bugs found

None of them made an intent land twice. Seeds are those of the generator of that moment; it has changed since, so bugs
1 to 3 are kept as scripts. Each script in `tests/simulation/regressions.rs` was run against the code with its fix reverted,
and fails there.

| | Found by | Schedule | Effect | Fix |
| --- | --- | --- | --- | --- |
| 1 | Seed 1103 | D holds a certificate of A, B and C but has not built yet. A restarts, and its vote is discarded. D's build ends. | Panic: the plan of the send indexed the third of two votes | Send at once |
| 2 | Seed 793 | A cold start meets a landing that its sources did not know, while one peer is rebuilding | Deadlock: recovery waited for every peer, and the rebuilding one for an active quorum | A rebuilding peer is not awaited |
| 3 | Seed 38581 | A progress record is appended between the end of recovery and activation. A heartbeat reports its sequence. The executor crashes before the next sync. | An intact disk counted as provably old. With other disks lost, no executor recovered. | Every record from the end of recovery holds its own position |
| 4 | Reading, and probably seed 15894 | An executor restarts while queues delay its peers' packets more than its own | Sends 4 ms late: the midpoint of the clock bounds ran behind | Use the upper bound, narrowed by the topology's delay |
| 5 | Seed 15275 | A process starts on another monotonic clock. Peers still echo its predecessor's. | Sends 27 ms late: one wrong bound stayed in the intersection | Count echoes only from a peer that knows the incarnation |
| 6 | Reading, then a script | In a cold start, the follower passes over a landing that an import has stored but not synced. Progress is synced. Power fails. | The landing is lost behind the followed slot, so a refusal proof or a re-pin could be wrong | The followed slot becomes durable only after activation |
| 7 | Reading, then a script | A query's denials are delayed. The intent finishes elsewhere, and a second query joins the first. | "Unknown" after a final answer | A denial names its query |
| 8 | Reading, then a unit test | An older backup is restored, then a newer one | A peer's copy position pointed into another history, and skipped outcomes | A position of an unknown start resolves to zero |

`collision-policy.md` has the bugs that cost only latency.

## What failed, and wrong guesses

- **Random seeds missed bugs 6 to 8.** Bugs 6 and 7 survived 190,000 runs, of which 60,000 had the checker for follower gaps.
  Bug 6 needs a cold start, an import, a progress record and a power loss in one order. A million clean seeds is weak evidence about recovery; reading found
  what they did not.
- **Four of the first five regression scripts passed on the unfixed code.** One healed the network too early, one never
  let an executor hear enough peers to start. Reverting each fix was the only way to notice.
- I took bug 5 for bug 4, fixed 4, and the seed failed with the same lateness to the microsecond.
- I expected "no sync before a vote" to land something twice in the simulation. The first violation is a send without a
  quorum of durable votes; since every start is a recovery, a lost vote is usually covered by the peers. The model,
  which omits the cold start's wait, does reach two certificates.
- The first probe of the healthy period fired before a lagging feed had caught up, and reported `stale_pin` as a
  liveness bug. The probe now waits for one slot.
- Under the "no incarnations" mutation the model panicked instead of reporting, because it read an executor's own record
  from the mutated tally. The mutation script counts only a violated property, which exposed that.

## Seed 691354: a copied disk that recovers twice

In a cluster of three, A and a copy A' of its disk each reach one peer, B and C, and B and C cannot reach each other. A and
C refuse an intent. A' restarts, recovers from B alone, and lands a re-pin with B. That is the stated limit of two
processes with one identity on both sides of a partition, but here it was avoidable: B had heard of A's newer incarnation.
Only a log position seen from the executor itself counted as proof of an old disk.

An incarnation is synced before it is announced, so a known incarnation above the disk's last start is proof too. Such a
disk now needs the normal rule. The change only makes recovery stricter, and the model check does not cover it. The limit
remains if the peer has not heard of the other process.

## A real chain

Every fifth seed numbers blocks by height, with gaps of up to four intervals, abandoned blocks whose transactions land
later or never, queues at the leaders, delayed finality, failures and no receipts. The chain has a generator of its own,
so the other seeds' choices are unchanged. `TrueAnswers` now also compares the execution result, and rejects an answer
before finality. The first 8,000 seeds, 1,600 of them on a chain, found no fault in the core, and 600 pass in the tests after the shard's
rewrite. All six mutations then showed by seed 46; the refusal one block early showed at seed 25, on a chain.

To the core an abandoned block is only a lost or late copy, because the connection passes on final blocks alone, and the
simulator does not run the Solana connection. The mutation "outcome from a block that is not final" is therefore a
setting of the simulated connection. It shows that the checkers notice such a connection, not that ours is right; the
tests against a validator cover that.

The first release passed seeds 0 to 1,019,999 at commit `912abce`: 23 million intents in 73 simulated days. Its large
model bounds had 198,528 to 22,973,116 states, and each of its five mutations showed within 2,000 seeds.

The single core passed seeds 0 to 999,999 at commit `247d311`.
