# The independent check

## Problem

The history checker shares the SDK and the transaction builder with the product, and the simulator does not run the
executor's threads. A model that had written none of the code listed the promises (`docs/guarantees.md`), wrote
`tests/audit`, and read `quorate-executor` against the protocol and against the storage, transport and ledger crates.

## Design

- **Evidence.** The ledger's arrival record has exact times, but reading it means sharing its code. JSON-RPC dates a
  landing only to its slot. The audit therefore makes lateness a yes-or-no question: it fires triggers that expired 3 to
  60 ms earlier, and triggers whose whole window lies inside a partition, a pause or a ledger outage. None may land.
- **One rule for causes.** Each landing needs a request with its pin and action that was not rejected, did not go to a
  minority, and was in time. The test that excludes the last candidate names the broken promise.
- **Liveness** is asserted for probes with a window of 2 s, so that a slow machine does not fail the run. Misses of the
  300 ms window are the benchmark's job.

## Can it fail?

`test_promises.py` has 23 falsified histories, and lands a second version on a real ledger. Three defective builds each
went through the short run once:

| Build | Violations |
| --- | --- |
| `quorum-of-two.patch` | 2,418, including 3 `at_most_once`, 132 `refused_never_lands` and 1 `silent_minority` |
| `refusal-on-timeout.patch` | 296, including 290 `refused_never_lands` |
| The gateway adds 200 ms to each deadline | 46, including 40 `deadline` |

## Runs

Each long run has every scenario twice, in shuffled order, on a debug build beside other load tests.

| Seed | Code | Ids | Calls | Landings | Violations |
| --- | --- | --- | --- | --- | --- |
| 2 | Before the fixes | 7,102 | 116,066 | 3,069 | 4, from a mistake in the check; the 178 wrong `conflict` values went unchecked |
| 2 | With the first five fixes | 7,497 | 122,560 | 3,233 | 0 |
| 3 | With all fixes and the address dictionary | 5,833 | 94,744 | 2,636 | 0 |
| 4 | `d6cfba7` | 5,837 | 95,150 | 2,757 | 0 |

Over half of the ids are refused: a ninth expire on purpose, and many go to an executor that is down.

No run of the real build had a second landing, a refused id that landed, a changed answer, a late send or a minority
submission.

## Defects

| Defect | Found by | Fix |
| --- | --- | --- |
| `conflict` was false for a changed action: 178 answers in the first long run. | The history | An executor that has only the block asks its active peers first. If none knows the action, HTTP answers null. |
| A 401, 403 or 429 closed a keep-alive connection unannounced, so the next intent was in doubt. | A broken pipe in an unrelated test | The gateway reads the body of an authenticated caller, and otherwise sends `Connection: close`. |
| The error table gave `invalid_field` for an address that is not base58. | The interface test | The table; the code is `malformed_request`. |
| A panic aborted only in the release profile. In a binary with custom strategies it ended one shard, and heartbeats went on. | Review | A panic hook aborts. |
| A concurrent stop and resume could leave the flag and its marker file different. | Review | One lock orders them. |
| A checkpoint advanced recovery in the middle of a batch of inputs, ahead of an unknown landing that suggests an old disk. | Review | A checkpoint no longer advances the coordinator. No test forces that interleaving; `restore_old_store` covers what the checkpoint still records. |

## Mistakes of the audit

- Its first version skipped `conflict` whenever `pinned_slot` was null, because the API page excuses the null. That hid
  the first defect, which showed only when the skipped answers were counted.
- The first long run reported 4 `minority_is_pending`. The executor was cut off in one direction only, the id had been
  sent to all five, and it heard peers say that they had synced the outcome. That is a quorum, so the check was wrong. It
  now permits a final answer only from an executor that still hears its peers, and only if a peer got a request too.
- It expected a 404 to name the id. The message names the intent key, and no document promises more.

## Review of three test changes

A model that had written none of them reviewed each. The first two changed before their first commit, so the earlier
versions are known only from this file and from a comment.

| Change | Verdict |
| --- | --- |
| `check_minority_answers` permits a final answer from an executor that is cut off in one direction | The exemption is right: that executor hears a quorum. It was wider than its reason, because a request that a peer had rejected counted too, and no test covered it. Both are fixed; six cases now test its limits. |
| The SDKs' ingress test accepts a hedge or a resend | The assertions that every intent is submitted and lands once are unchanged. For a kill, the new form alone would pass without any resend, since an overdue answer is hedged too. It is as strict together with `disconnect_count` and the routing scenario `acknowledged_intents_move_at_once_when_the_stream_ends`. For a pause there was no reason to accept a resend, so a hedge is required again. |
| The gateway's fixture reserves its port | As strict. No assertion changed. The reservation never listens, so a connection to a stopped gateway is still refused, and a listener that a stop leaked would still fail the next bind. |

## Not fixed

- About 3% of the landed ids in a long run lose their action hash for good, when all voters restart between the send and
  the outcome. Keeping it needs the action hash, the pin and part of the signature in every vote's log record. gRPC's
  `conflict` is still a plain boolean, and is false in that case.
- About 0.7% of the refused ids had different reasons at different executors, such as `quorum_timeout` and
  `window_passed`. Agreeing on one would cost a round.
- With `--cpus`, the follower and the store's threads run under `SCHED_IDLE` and take locks that shards need. A
  preempted holder could stall a shard on saturated CPUs. This was read, not measured.
