# Sends and landings after the deadline (open)

**Found by** the benchmarks' history checker and by reading. In each case the executor has the same input as in a run in which it must send.

| Case | Why no check can see it | Worst effect |
| --- | --- | --- |
| A link's queue grows after the send ([ledger-link.md](ledger-link.md)) | The newest measurement is one round trip old. A margin for every possible growth is the whole window. | Up to 1.2% of an overload's landings were late. |
| The thread or its vCPU stalls inside the send call ([stalled-threads.md](stalled-threads.md)) | Every check precedes the send. | 43 sends were up to 252 ms late under injected stalls. |
| Two of three reachable executors have had the same wrong clock since the sender's start | The mirror image is one wrong clock, which must be outvoted. | Late by the clocks' error. |
| A slew, or a request without `triggered_at_ms` that waited for a paused executor | The slew shows only with the next heartbeat. A request without a time has no age that any receiver could know: it may have waited in the network too. | 10 ms, or the length of the pause. |

Only the ledger can end these, and its one limit is the blockhash's age, which counts whole slots. `lifetime_slots` therefore bounds how late bytes can land after their pin.

**Fixed: two clocks that step back.** Heartbeats carry each wall clock's distance from its monotonic clock, so a step does show. It is now undone until a quorum of clocks
agrees on its result (`backward_step_of_two_clocks_among_three_executors_extends_no_deadline`). The cost: if all clocks were ahead and only two of three reachable ones are
corrected, cluster time stays ahead until the third is. A slew moves the monotonic clock too, so it leaves no such trace.

**The queue that grows after the send.** A ping is a round trip old, but a shard knows at once how many copies it has in flight. On a congested link, a copy now also needs twice the time in which
the recent rate of receipts drains those. In the simulator, with a link of 60,000 copies/s at a scale of 0.25 and two seeds, these landings were late among about 60,000:

| surge | before | while congested (kept) | also above a queue of 5 ms |
| --- | --- | --- | --- |
| 200,000/s | 674 and 1,314 | 0 and 0 | 0 and 0 |
| 400,000/s | 1,304 and 5,602 | 1,041 and 2,982 | 764 and 526 |

Eight seeds of the first surge had at most 15 late landings. The last variant was dropped: by calculation, jitter would then hold the start of a burst on a long, idle link. Separate machines were not measured.
The test is `surge_of_over_three_times_the_ledger_links_rate_lands_almost_nothing_late`.

**The stall inside the send call.** `SO_TXTIME` would move the check to the device's queue, but needs the `etf` queueing discipline, which the test machine's kernel lacks. It would still
leave a stall between that queue and the device. A deadline in the datagram would let the simulated ledger drop late copies, but no real ledger does, and the checker would no longer see them.

**The untraced violations.** Those runs kept no kind, intent or history, so they cannot be traced. [The later experiments](stalled-threads.md) produced violations only with stalls inside the send call, all of them `late_send`.

**Tests.** `known_issue_copy_that_is_delayed_after_the_deadline_check_lands_late` and `known_issue_two_clocks_that_are_wrong_from_the_start_extend_a_deadline`.
