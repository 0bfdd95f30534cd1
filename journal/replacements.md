# Replacing a machine, and bots that follow

## The problem

`quorate replace` only wrote files. The operator then stopped the old machine, ran `apply`, and gave every bot a new `client.toml` and a restart. Until
then a bot gave the old machine its token. Nothing kept an operator from replacing a third disk while two still copied the history, and a repeated command issued
new keys under a machine that already ran.

## The command

| Question | Options | Choice |
| --- | --- | --- |
| Who says that three other disks are intact? | One executor, from its heartbeats; each executor for itself | Each for itself. A heartbeat calls a disk with a gap synced, and its health lags. The mutation `replacement-beside-gaps` replaces all five in 4 s and loses the history. |
| Does it wait for the old machine's report? | No, it is replaced anyway; yes, like `apply` | Yes. An old machine without the document is an active synced source for two restored disks. The wait ends with the new machine's start or the old one's removal. |
| When is a repetition a resumption? | Whenever the address is equal; while a marker file exists | The marker. A machine that is rebuilt at its address needs new keys, so an equal address alone must not keep them. |
| What does `--region` do to the name? | A new name, as in `eu-central-3`; it stays | It stays. Names give the indexes, which every record and stored outcome has. The topology lists the moves. |
| How do peers get the new delays? | At their next restart; at once | At once. A peer that is 70 ms further than the topology says is suspected for good. `Node` keeps a chain of versions, so no reader needs a guard. |

The interval at which a link sends partial packets keeps its first delay until a restart. That is under 0.6 ms.

**Not closed.** An old machine that the command has not reached, and two peers whose disks are restored to before the replacement, are three stale disks. The
document's version in the epoch record would let those peers wait instead. The docs count such a machine as a lost disk.

## The SDKs

| Question | Options | Choice |
| --- | --- | --- |
| When may the token go out? | After a majority of the seeds; after all; after all or 1 s past a majority | The last. Old machines can be a majority of an old file's seeds, and a dead seed would cost its whole timeout. |
| Does the stream reuse the query's connection? | Yes, which saves two round trips of `connect`; no | No. The machine is known only after all replies, and the libraries reconnect a channel without that check. |
| A seed's URL differs from the document's | The document wins; the seed wins; the seed wins while the present machine replies there | The last. The first breaks proxies, translated addresses and the emulator's regional files. The second never follows. A new key in `client.toml` would break the SDKs of 0.4.0. |
| How does a bot learn of a version? | It polls; the stream's state has the version | The state, which costs nothing while the version stands. |
| The old machine has the new one's address | A new `ca.pem`; a check of `machine_name` | The check. It applies only to a certificate of the cluster's authority, so an operator's own still works. |

An outcome subscription changes its executor at the last checkpoint's time, and skips the keys that it has passed since. Delivering only up to a checkpoint would give
each outcome exactly once from any cursor. But it adds 1 to 2 s, stands still behind one undecided close, and must buffer a whole history, because a stream reports no
checkpoint before it has caught up.

## Figures

| Run | Result |
| --- | --- |
| Real processes, `replacements.toml` shortened to 22 s (five replacements, one kill), 10,000/s, one run | 0 of 220,575 missed. A new machine is ready after 0.8 to 2.5 s. |
| Simulator, the whole file at scale 0.2 | 0 of 480,537 missed. |
| Real processes, the whole file at 4,000/s, load average 377 | Failed: a backlog of 189,000 intents, starts of 10 to 38 s, and the overflow below. |
| `random-workload` 3801 to 3803, real processes, 60 s at 4,000/s | No violation. 3803 missed 7 of 240,609. The others ran at load averages near 300, and missed 13,835 to 151,094. |
| The same seeds in the simulator | No violation. The worst seed misses about 0.05% beside a bare quorum, above the target of 0.01%. |

The query adds one connection to `connect`, which was not timed.

## What failed

- Each endpoint's task started without a target and got it a moment later. On a runtime with threads it could run first, and ended for good. The tests on one thread passed.
- The subscriptions named no group, and got every row twice once the gateway merged the groups. In Python, a `return` inside an open stream waited for its end for good.
  An independent tester (a model) found both.
- The mutation passed its test at first. A simulated stream has no flow control, so the whole history had left a source before that was replaced.
- "No member has an intact data directory" appeared whenever the copies were merely from an earlier epoch: in 30 of 120 seeds, once the simulator looked for it.
- A peer's new key reset its link's count of expired payloads, and the report's subtraction overflowed. Three executors with overflow checks aborted. It takes a payload
  that expired earlier, which only the starved run had. The simulator has no `PeerSocket`.
