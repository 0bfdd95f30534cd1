# A step of the bot's clock extended a deadline

**Found by** independent testers (models). A trigger from before a backward step of the bot's clock landed 1.7 s after its deadline. After a
suspension of the bot's machine, fresh triggers were refused for up to 6 s.

**Causes.** The correction for the present reading of the wall clock was applied to an earlier one. The offset to the cluster's time was
kept against a clock that does not count a suspension.

**Fix.** Each SDK records the steps of its wall clock at every message, and gives a caller's stamp the earliest time at which the clock may have
shown it, within the last 60 s. Rust and Python use `CLOCK_BOOTTIME`. Node has no such clock, so TypeScript reads the uptime after a jump of the
wall clock.

**Cost.** After a backward step of up to 60 s, fresh stamps are ambiguous and count as old, for the length of the step.

**Tests.** `stamp_gets_the_earliest_time_at_which_the_clock_showed_it` in each SDK, and the tests of a suspension in Python and TypeScript.
