# The independent check

## Problem

The history checker shares the SDK and the transaction builder with the product, and the simulator does not run the
executor's threads. A model that had written none of the code listed the promises (`docs/concepts/guarantees.md`), wrote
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

Each long run has every scenario twice, in shuffled order, beside other tests. Seeds 2 to 4 had a debug build, and the
others a release build.

| Seed | Code | Ids | Calls | Landings | Violations |
| --- | --- | --- | --- | --- | --- |
| 2 | Before the fixes | 7,102 | 116,066 | 3,069 | 4, from a mistake in the check; the 178 wrong `conflict` values went unchecked |
| 2 | With the first five fixes | 7,497 | 122,560 | 3,233 | 0 |
| 3 | With all fixes and the address dictionary | 5,833 | 94,744 | 2,636 | 0 |
| 4 | `d6cfba7` | 5,837 | 95,150 | 2,757 | 0 |
| 5 | `c423a78` | 7,465 | 121,908 | 3,240 | 0 |
| 6 | `2e3be47` | 7,210 | 117,972 | 3,182 | 0 |
| 7 | `63b8770` | 7,116 | 115,931 | 3,146 | 0 |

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

## Review of `bd7131d..63b8770`

A model that had written none of these changes read them against the design and the promises. Seed 5 above passed with all
three defects below in place: the audit has no schedule for the first, no fault that delays pings, and no SDK.

| Defect | Schedule | Evidence | Fix |
| --- | --- | --- | --- |
| A recovery could end on two replies while a quorum was active, so an old disk could forget a refusal. | D and E are cut off, and A, B and C refuse x. A crashes, and its disk loses less than the 100 ms between two progress records, so no peer proves it old. After the heal, one stall of 50 ms in A's recovery makes all peers look silent, which begins a cold start. D's and E's copies end, and B's outlasts the wait. A re-pin lands x with A, D and E. | Read, not run | `2e3be47` requires three replies once a quorum is active. |
| A longer route to the ledger counted as a queue for 30 to 60 s, at three times its one-way delay. | A relay before the ledger steps from 1 to 110 ms each way. Every copy would still arrive in time. | One intent per second: 52 refused as `ledger_timeout`, and 2 after the fix | `2e3be47` shortens that time to at most 4 s. |
| The SDKs kept nine in ten slot-bound intents from a minority, which can answer those alone. | 500 slot-bound intents at 100/s through the Python SDK, to two partitioned executors | `bd7131d`: 500 refused within 3.5 s. `c423a78`: 171 refused, and 329 `Rejected` after 30 s. After the fix: as at `bd7131d`. | `63b8770` exempts them. The Rust SDK has a unit test, and the TypeScript change was only read. |

Nothing was found in the exclusions, the retention of early votes, the flush schedule, the mailbox, admission, or the
ledger's sync before a receipt. No SDK reports `Rejected` after a copy that an executor may have taken. No stored or wire
format changed. The source of `quinn-udp` 0.6.3 confirms that the submission socket is non-blocking and has kernel
timestamps, which the smaller send buffer and the measured round trip assume.

| Test change | Verdict |
| --- | --- |
| The checker subtracts an emulator stall before it looks for an injected delay | Right, and tested on both sides of each limit. It also excused a `ledger_delay` that began up to one link delay after the send; `c0fb98d` removed that. A pause's excuse now reaches back by the measured stall, like every other. |
| The study's client hedges to the nearest executor | Less strict, because fewer requests collide, so the study's figures need `--hedging all` to compare with earlier ones. Every seed and test still hedges to all, and no assertion changed. |
| `check_minority_answers` ignores rejected requests | Stricter. |
| The SDKs' pause test requires a hedge | Stricter; the case of a kill is unchanged. |
| The workload errors read `key = value` | As strict: each still names the key and the value. |
| At most 400 copies in the 100 ms after an outage | New, and it can fail: the earlier cap of 128 old calls per sweep permits about 900. It counts copies and does not identify them, so it does not show that the new intents went first. The Python and TypeScript form has only an upper bound. |
| The simulator's driver sends until the last send time; `overload.toml` has 160,000/s; the moved router tests; the quorum mutation | As strict or stricter. The `Deadline` checker is unchanged. |

### Promises without a check in the audit

`promises.py` covers promises 1, 2, 4 and 5 and the deadline of promise 3, within the limits that `docs/concepts/guarantees.md` states.

| Promise | Checked instead by |
| --- | --- |
| p99 under 150 ms; no second version is even sent | The benchmark, and `check_recorded_run.py` |
| An SDK's `Rejected` had no effect | The same. The recorded run below has no such call. |
| A dry run is never sent; the emergency stop; rolling upgrades; key and token rotation | `crates/quorate/tests` |

## A run on separate machines

`check_recorded_run.py` reads the generators' histories, the ledger's arrival log and the timeline with its own decoders.
It does not rebuild bytes: it compares the pin, and the arrival with the earliest possible certificate. It assumes a
constant clock offset, and allows for no injected delay or pause.

```sh
.venv/bin/python tests/audit/check_recorded_run.py *.history --ledger-dir ledger --timeline timeline.json
```

The run had `c423a78` on nine machines at 600 intents/s for 48 s, with a power loss of one executor, a partition of
eu-central for 5 s, and a power loss of all five. It has 28,883 intents, 58,596 calls, 30,958 arrivals and 24,291 landings.

| Promise | Result |
| --- | --- |
| 1 | No second landing or version. The 4,600 misses equal the history checker's count in each region. All are eu-central's triggers during its partition, or triggers between the power loss of all and a ready quorum. |
| 2 | Every arrival has a request's pin, and none precedes the earliest certificate. |
| 3 | Every copy arrived at least 5 ms before its deadline. Outside those two periods, p99 was 89, 53 and 124 ms for us-east, eu-central and ap-northeast. Every intent has a final answer. |
| 4 | No answer changed or contradicts the ledger. All 19,521 ids with an answer before the power loss of all had it again afterwards. |
| 5 | The minority sent nothing, and gave no final answer for a new id. |

The check can fail on these files: a partition that is declared 5 s early gives 1,870 `silent_minority` and 849
`minority_is_pending`, and an omitted history gives 9,028 `requested_bytes`. No run on separate machines has the three fixes.

## Not fixed

- The simulator excuses a lost refusal whenever a rolled-back disk recovered from fewer than three intact sources,
  whoever was reachable. It therefore cannot find the first defect above, which only a unit test guards.
- A stall that coincides with the end of a cold start's wait still lets two replies suffice, as at `bd7131d`. The limit's
  "unreachable" means silent for 50 ms at the recovering executor.
- Pings pass `ledger_delay` and `ledger_loss`, and the simulator never sets a ledger delay. Only unit tests and real
  networks exercise the margins for a queue.
- A queue that stands for 4 s now counts as the route, and half of it as the way to the ledger. If all of it is on that
  way, a copy that is sent in time can arrive late. This was read, not measured.
- About 3% of the landed ids in a long run lose their action hash for good, when all voters restart between the send and
  the outcome. Keeping it needs the action hash, the pin and part of the signature in every vote's log record. gRPC's
  `conflict` is still a plain boolean, and is false in that case.
- About 0.7% of the refused ids had different reasons at different executors, such as `quorum_timeout` and
  `window_passed`. Agreeing on one would cost a round.
- With `--cpus`, the follower and the store's threads run under `SCHED_IDLE` and take locks that shards need. A
  preempted holder could stall a shard on saturated CPUs. This was read, not measured.

## Review of `fdfd5ff..611a073`

A model that had written none of these changes read the rules, the shard, the coordinator, the node core, the log and the
store with their migrations, the limits, the gateway's calls and outcome stream, the Rust router's replies and the Solana
connection. It did not read the transport, the simulated ledger or the Python and TypeScript SDKs.

### Promises that the audit lacked

| Promise | Check |
| --- | --- |
| A settlement gives the id's one final answer, never a 404, and starts nothing. | The load settles ids before, during and after their requests, and half of the closing calls are settlements. The earlier checks apply to them. |
| Only a slot-bound id past the retention gets a 410, and no other answer changes. | `retention`, with the scenario `outlast_retention` |
| At most 5/3 of a cap lands in a period, and a third more per lost disk. Without faults the cap is exact. | `spending_cap`, with the scenario `exhaust_spending_cap` |
| Each executor's stream has every outcome once, and agrees with the ledger. | `stream_is_complete`, `stream_is_true` |
| A cursor lasts until its disk loses data. | `stream_cursor` |

Each has falsified histories in `test_promises.py`. The audit's rate fills no segment and causes no 429. A separate run
covers the first, below. That an overload's rejection leaves the id unused was only read.

### Defects

| Defect | Evidence | Fix |
| --- | --- | --- |
| The caps' periods followed each executor's wall clock. After a step ahead and its correction, that executor refused capped intents for as long as the step. | `exhaust_spending_cap` at `6313338`: three false `period_limit_exceeded` while three executors were healthy | Periods follow cluster time. |
| A recovery imported outcomes that its own retention had dropped, which gave them a second position in its stream. | The run below: after a cold start, two stores held 33,000 more outcomes than the rebuilt one. A scripted schedule reproduces it. | A recovery skips the slot-bound outcomes below its floor. |
| The long audit waited for `/readyz`, which now fails while the ledger is slow, so it could not finish. | A timeout in `hold_submissions_until_expiry` | It waits for `is_ready`, which is what `/readyz` meant before. |

No schedule was found within the fault model for a second landing, a changed answer or a late send. One was found for a
false `refused`, the first of these, which were read and not run:

- **A fee payer that is added again.** Executor E hears that everyone has retired a key, is cut off from its peers, and
  stops watching the key. The others add it again before their own entries expire, and still count E as a watcher. E then
  follows blocks without those landings, and can refuse a slot-bound id that landed. A fix needs E to acknowledge each
  configuration of a key. Watching every key forever is no fix, because a leaked key could then forge landings.
- **A landing that a peer knows from a block alone** does not show that its id is slot-bound, so a recovery can still
  import it after the retention has dropped it. Skipping every landing up to the followed slot would prevent that, and
  would also remove a store's only repair of a missing landing.
- **An intent in a version 1 log has no kind.** An executor that is upgraded after the retention can store a refusal of a
  dropped landing. Clients get a 410, so only its stream is wrong. The upgrade steps avoid it.

### Runs

All ran beside compilers and other tests, and none had a violation.

| Run | Code | Size |
| --- | --- | --- |
| Long audit, seed 8, one round, debug build | `e625a8d` with the first fix | 6,432 ids, 100,006 calls, 3,059 landings |
| Long audit, seed 9, two rounds, release build | `611a073` | 10,513 ids, 166,347 calls, 4,619 landings |
| Long audit, seed 10, one round, release build | `611a073` | 5,788 ids, 90,161 calls, 2,767 landings |
| Simulator, seeds 77,000,000 to 77,005,999 | `611a073` | 134,843 intents |
| `scripts/test-solana`, which is not independent | `611a073` | 28 tests, under Tower and Alpenglow |
| Retention with full segments | `611a073` | 360,000 ids at 10,000/s |

In the last run nine in ten ids were slot-bound, with a retention of 12 slots. One executor lost power for 29 s and another
was partitioned for 10 s. A wipe and a power loss of all followed. The ledger held exactly the 359,975 submitted signatures.
Every stream had every plain id and agreed with the answers, and a reader that followed one throughout got no key twice.

One of the 14 cold starts of five in the long audits took 5.25 s, above the target of 5 s.

### Test changes

| Change | Verdict |
| --- | --- |
| `certificate_outlives_the_vote_of_a_restarted_voter` without `preferred_pair` | **Weaker.** With compact votes, D had no certificate before its own build. With the out-of-range index restored, all 52 simulation tests passed. D now loses A's messages and fetches the votes in full, and the test fails on that defect. |
| `slewed_us` in `check_deadline` | No weaker: it is zero without a slew, which is a new fault that random schedules apply to one executor only. It is looser than the documented 10 ms, because it sums that executor's slews and never ends. |
| `needs_quorum` in `check_durable_answers` | Stricter. All calls for one key have the same flags, so the quorum is required of the same intents, and a 404 after a final answer now also counts for slot-bound ids. Dry runs are exempt, and `NoSpuriousOutcome` requires that they store nothing. |
| `list_landings` ignores an index entry whose block lacks the signature | As strict. A confirmed block decides what landed, the filter removes no entry that is in one, and the recipient's balance is compared separately. |

## The check after b289f67

A model that had written none of `b289f67..d46857d` read the recovery, the replay, the catch-up and its repair, the block scanner,
the spending meter, the retention, the upgrade and the export. It did not read the voting rules, the transport or the SDKs' routers.

### Promises that the audit lacked

| Promise | Check | On the binary of b289f67 |
| --- | --- | --- |
| A confirmed emergency stop is final. | `stop_and_lose_disks` | 10 landings under the stop |
| An export with exit code 0 is complete and true. | An export every 2 s, through all faults | 156 violations in one scenario |
| A cap's count survives a power loss of all, and three wipes in turn. | `restart_with_exhausted_cap` | A transfer passed the cap after the wipes. |
| Any number of disks may have damaged outcomes. | `damage_outcomes`, and full segments in `run_sdk_audit.py` | Not run |
| A failed transaction is shown, and spends only its fee. | `--failed-percent 20`, which also turns receipts off | Not run |
| A dry run sends nothing and leaves its id unused; a new fee payer changes no answer; an alarm has a cause. | The load, `submit_after_dry_runs`, `change_fee_payer` | Not run |
| The SDK extends no deadline, its rejection has no effect, and the retention drops only slot-bound outcomes. | `run_sdk_audit.py` | Not run |
| The same promises hold on Solana, apart from the time of a landing. | `--validator-binary` | Not run |
| An upgrade keeps every answer, token and cursor. | `run_upgrade_audit.py` | |

### Defects

| Defect | Evidence | Fix |
| --- | --- | --- |
| A power loss of all, with a flipped bit in the open segment of three disks, stopped the cluster for good. The copy of the key hashes was never synced, so the damaged records could not be named. The first form of `damage_outcomes` passed, because SIGKILL keeps the page cache. | `run_sdk_audit.py` | The key hashes are synced. |
| A pause of 3 s at 6,000 intents/s raised 159 alarms for a stolen key. The monitor judged the first blocks after the pause before it had noticed the pause. | The log of the same run; no check read the alarms then | The monitor reads the clock for each event. Only the audit's check of the alarms guards it. |
| An executor with a directory of 0.1.0 exited and called the ledger replaced, if it started within the slot of its newest landing. A second start would have succeeded. | `run_upgrade_audit.py --crash` from fdfd5ff | It expects only the slot before that landing. |
| The long audit had failed since the redesign of the repair, on a reworded log message. | Its first run | The expected text |
| `docs/reference/transactions.md` said that a lost disk forgets only its open reservations. It also forgets landings that none of its sources counted. | Read | The page. The bound of a third per lost disk holds. |

**Not fixed.** A recovery takes each outcome from one peer, even if another peer's copy has more details. In one run, two executors
knew the token of one landing among 2,468, and both were wiped in turn. Every later export of that period exits with 3 and says
so. The audit first demanded exit code 0 there, which no page promises. It now accepts that one message after a lost disk, and
still checks the rows.
