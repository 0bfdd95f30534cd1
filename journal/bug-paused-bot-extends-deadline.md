# A pause of the bot extended a deadline

**Found by** an independent tester (a model), in the fix of [clock_step_extends_deadline](bug-clock-step-extends-deadline.md).

| Symptom | Cause | Fix, in all three SDKs |
| --- | --- | --- |
| After a pause that none of the bot's clocks counted, an earlier trigger landed 9.7 s after its deadline. | The new offset to the cluster's time was applied to stamps from before it. | A stamp gets the lowest correction of all bounds since it was taken. |
| The wall clock was set right after such a pause, and fresh triggers were refused for 3 s. | The old bounds held until the next pings. | A step of the wall clock repeats a stream's first pings. |
| A trigger of 45 s that was submitted 62 s after a backward step of 30 s landed. | A step was forgotten after 60 s. | A step of up to 60 s is kept. |

**What remains.** After a backward step of over 60 s, a stamp that is older than 60 s and within its window of the step's length equals a fresh one.
Refusing both would stop the bot for as long as the step was. Triggers in the round trip after a step still get the old bounds.

**Tests.** `stamp_from_before_an_uncounted_pause_is_not_corrected_by_it` and a case of `stamp_gets_the_earliest_time_at_which_the_clock_showed_it`,
and `pings_restart_at_once_after_a_step`, in each SDK. The correction's second argument is now the stamp's time, so the test of drift
stamps after its second round, with the same expected value.
