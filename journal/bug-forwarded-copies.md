# A forwarded call got `pending` during a stop, or `window_passed`

**Found by** an independent tester (a model), on a busy machine: 79 forwarded calls got `pending` while every group was stopped and had a quorum, and 62 that had been acknowledged in time were refused as `window_passed`. A repeat had 21 of the first kind in 10,520 intents.

**Cause.** A relay takes a link for stalled after 40 ms, and sends its calls to the next executor. It forgot the first copy, and so ignored that executor's `stopped` when it came. And it sent a copy whenever a link became usable, also after
the window, where an executor that did not know the id refused it.

**Fix.** All copies of a call have one tag, and the relay keeps the links that owe a reply. An error ends the call once none does. After an error that no retry cures, it waits up to 2 s for a silent link before it gives `pending`.
After the window it reads the id first, and sends the copy only if that has an outcome, because only a copy's answer tells a conflict. For an unknown id the call gets `pending`, or 503 if it has reached no executor.

**Not chosen.** Sending nothing after the window would give `pending` for most landings on Solana whose owner stalls, because their answers come after the window. A token without the `read` scope still gets the late copy, and a client's own resend after the window can still be refused as `window_passed`.

**A group that is down during `quorate stop`** still returns without the stop. It could learn of it only from another group. If it waited for one, a dead group would block every other's start, and if it did not, the rule would promise nothing. The command exits with 1 and names the group.

**Tests.** `call_gets_the_error_that_each_of_its_copies_has_got_after_a_stall` and `copy_after_the_window_goes_only_to_an_executor_that_knows_the_id`.
