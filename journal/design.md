# The design: voting on outputs, without a leader

## Problem

A bot's trigger must become exactly one transaction on the ledger within 300 ms, with a p99 under 150 ms from New York,
Frankfurt and Tokyo. Machines crash, and they also compute wrong bytes from a bad feed or a bad build. A transaction
that has been sent cannot be withdrawn. [docs/internals/protocol.md](../docs/internals/protocol.md) has the resulting rules. This entry says
why they have that shape, and which known ideas they reuse.

## Options

Floors are computed from the round trips of `topologies/global.toml`, from the trigger to the ledger, for a bot in
us-east / eu-central / ap-northeast.

| Option | Floor, ms | One crash | One machine computes wrong bytes |
| --- | --- | --- | --- |
| Every replica sends its own transaction | About 1 | No effect | They land, and differing versions all land |
| Claim the intent in a Raft log; the leader in us-east sends | 81 / 121 / 156 | An election, longer than the window | They land |
| Leaderless vote, 4 of 5 (Fast Paxos's quorum) | 41 / 41 / 116 | 151 from us-east without us-east-1; two crashes need a coordinator | Outvoted |
| **Leaderless vote on the signed bytes, 3 of 5** | **41 / 41 / 76** | 41 / 41 / 116 without us-east-1 | Outvoted |

Only the second and the last were built. The second is the [etcd baseline](../benchmarks/README.md): it misses the
150 ms from Tokyo at any rate, and a leader's crash costs thousands of claims.

## Relation to earlier work

### State machine replication and output voting

Schneider [1] runs a deterministic machine on 2t + 1 replicas and takes the majority's output, which masks t replicas
with arbitrary results. Five executors and three equal digests are that scheme with t = 2. Four points of the tutorial
map onto the design:

- **Determinism.** His example of what is not a state machine is a command that reads a changing sensor itself; the
  reading has to arrive in the request. Prices are our sensor. A request carries a slot number in place of the reading,
  and each executor resolves it on its own feed. Copying the prices into the request would be just as deterministic, but
  then the vote would confirm one bad feed.
- **Order** can be dropped for requests that commute (section 3). Different intents share no state in an executor, so
  there is no common log and no leader. Only requests for one id conflict.
- **The voter.** A single voter is a single point of failure, so for output that leaves the system he replicates the
  voter and leaves the last combination to whatever reads the output (section 4.1). Here every executor is a voter, but
  the ledger takes no majority: it only drops a duplicate signature. Deterministic signatures turn that into "lands
  once". It also means that one malicious executor can send what it likes, so we mask wrong computation and do not
  tolerate his Byzantine failures.
- **Replicated clients** send requests that differ, because each reads its sensor at another moment (section 5.1). He
  suggests merging them, by the median for example. Redundant bots have the same problem; we choose one request.

### Eve

Eve [2] reverses the usual order: replicas execute a batch first, and then verify that their state and output match. If
too many diverge, they roll back and run the batch sequentially. quorate also executes first and agrees afterwards, and
it too is fast only if divergence is rare: Eve groups requests that are unlikely to interfere, and we pin the inputs.

The motives differ. Eve's divergence comes from thread interleaving on correct replicas, so repeating the work in a fixed
order cures it. For us, two digests for one request mean a fault, and building again from the same input gives the same
bytes. There is no state to roll back, and without a certificate the intent is refused as `digest_mismatch`.

### Fast Paxos

Per intent, the vote is close to a run of Fast Paxos [3] with only fast rounds and uncoordinated recovery: acceptors vote
for the first proposal that they see, send the vote to each other, and start the next round themselves after a collision.
Our *viable* is his condition that a value has been or might yet be chosen in an earlier round (section 3.1).

Lamport requires that any two fast quorums and a third quorum intersect, so that at most one value meets that condition.
With five acceptors, a fast quorum has four members (section 3.4.1). We use three, which violates the requirement on
purpose. The consequence is the case that he rules out: two against two with the fifth silent, and both values viable.
Safety survives, because nobody votes in that state. Progress does not. Two things make that acceptable:

- An intent may be refused. Consensus has to choose a value eventually, while our bytes expire a few slots after the
  pin, and the ledger's blocks then decide every open vote.
- Exclusions shrink the set of quorums until the survivors intersect enough. With the preferred pair in every
  certificate, one silent executor leaves at most one value viable. Lamport has a related device, in which the
  coordinator names the recovery quorum in advance (section 3.4.2), though for another purpose: to make all acceptors
  pick the same value.

The gain is 40 ms from Tokyo, and no second protocol for two crashes. The price is that a collision together with a
fault can miss the window; [collision-policy.md](collision-policy.md) has the counts.

### N-version programming

Voting helps only against faults that are independent. Knight and Leveson [4] had 27 versions of one program written
separately from one specification, and ran a million tests. Each version was very reliable, yet several failed on the
same input far more often than independence predicts. Their later analysis [5] traces this to parts of the problem that
are hard for everyone, and expects little from using different languages.

quorate has one version, so a bug in a strategy gets five equal votes. What the vote masks is local to a machine or a
region: a feed, a bit flip, a bad build on a minority. It does not mask a feed provider that three executors share. We did
not write several builders: they would have to agree byte for byte, which leaves little room for diversity, and [4]
says not to expect independence from them anyway. The defenses against a common fault are of another kind: spending
limits, golden vectors, and tests in which other implementations parse and execute the transactions.

## Simplifications that failed

These came from models of the protocol, before the implementation. [simulation.md](simulation.md) has what the real code
added.

- **Excluding only silent executors** loses the collisions between a crash and its detection. Hence the preferred pair.
- **Sending a later round's vote alone.** Its receiver often lacked the records that permitted it, and could not join:
  about 1 in 8,000 late collisions during a crash missed. The vote now carries them.
- **Trusting a disk after a restart.** A restored backup looks intact and can vote a second time, so every start is a
  recovery.

## Sources

1. F. B. Schneider, "Implementing Fault-Tolerant Services Using the State Machine Approach: A Tutorial", ACM Computing
   Surveys 22(4), 1990. Read in a third party's transcription of the full text: the end of section 1, sections 2 to 3.1,
   4 and 5.1.
2. M. Kapritsos, Y. Wang, V. Quema, A. Clement, L. Alvisi and M. Dahlin, "All about Eve: Execute-Verify Replication for
   Multi-Core Servers", OSDI 2012. Only the [abstract](https://usenix.org/node/170851), an excerpt of the introduction,
   and a [secondary summary](http://james0zan.github.io/tag/replica.html) were available.
3. L. Lamport, "Fast Paxos", MSR-TR-2005-112; Distributed Computing 19, 2006. Read in a third party's transcription of
   the technical report: sections 2.4.2 and 3.
4. J. C. Knight and N. G. Leveson, "An Experimental Evaluation of the Assumption of Independence in Multiversion
   Programming", IEEE Transactions on Software Engineering 12(1), 1986. Only the
   [abstract](http://www.computer.org/csdl/trans/ts/1986/01/06312924-abs.html) was available.
5. S. S. Brilliant, J. C. Knight and N. G. Leveson, "Analysis of Faults in an N-Version Software Experiment", IEEE
   Transactions on Software Engineering 16(2), 1990. Only the abstract was available.
