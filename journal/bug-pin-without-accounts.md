# Strategies were refused just after a start

**Found by** an independent tester (a model): in three of six runs, none of 30 strategies landed that were fired as soon as `quorate dev` served on Solana. The run that printed them had `pin_unavailable`.

**Causes.** The first two are from reading; the third showed in a repeat of the script on a starved machine.

1. A recovering executor polls only every 600 ms, so it has the accounts of every third block, and each has other ones. If none of the last three blocks had a quorum, the pin fell back to the newest. The same
   fallback refused every reader of streamed accounts while no quorum had a stream.
2. At the end of its wait, a strategy took the block after the quorum's pin, even if the heartbeats showed that the quorum had missed it, or the quorum had been silent for a second.
3. The wait was acknowledged, which tells an SDK that the peers have the intent. After the 503 that the docs promise, the SDK was in doubt, resent the request past its window, and got `window_passed`: 17 of 30 ids in one run.

**Fix.** Heartbeats have one mask for missed polls and one for missing streams, and the pin names what no quorum has. A strategy waits for a pin with its accounts, and otherwise gets `stale_feed`. It takes the next block only if that can still have a quorum,
and after a wait of at most 300 ms. The wait goes into `waiting_tags`, which count as a response and as nothing else.

**That was not enough.** All 30 then got 503 in two of the tester's four runs, because the polls stayed slow for about 4 s after the executor was ready, until it had read the earlier blocks. They now yield only while it is not ready or is fenced.
Afterwards the script passed three runs, and failed in its setup in the next three, at a load average of over 150. In six further runs on that machine no id was refused, and 55 of the 126 printed calls got 503; the two traced runs had a validator that did not reply within 1 s.

| option | why not |
| --- | --- |
| Become ready only after three polled blocks | It covers starts, but not slow nodes or streams, and delays `instructions`, which need no account. |
| One mask | Without streams, strategies that read only polled accounts would get 503. The ingress now builds the request once without the stream to tell. |
| Never take the next block | With the default window, the wait is 150 ms, about as long as a distant quorum takes to report. |
| SDKs forget their doubt when the acknowledging executor gives an error | A call and its backup share a tag, so an SDK cannot tell which was acknowledged. The SDKs of 0.4.0 would keep the bug. |

An SDK of 0.4.0 ignores `waiting_tags`, so after a long wait it sends the intent to further executors. A request that names its pin is still refused if no quorum has that block's accounts.

**Tests.** `action_gets_no_pin_whose_accounts_it_reads_and_no_quorum_has`, `pin_names_the_accounts_that_no_quorum_has`, the routing scenario `wait_for_the_pin_is_no_stall_and_its_rejection_leaves_no_doubt`, and `test_streams.py`.
