# A slewed clock shifted a bot's deadlines

**Found by** an independent tester (a model). A bot's clock was 10 s off and slewed at chrony's 83,333 ppm. Up to 113 of 200 expired triggers landed if it was behind, and about 40% of fresh ones were refused if it was ahead.

**Cause.** A slew also changes the monotonic clock, against which the SDKs keep their bounds. Pings came every 2 to 6 s, so the lower bound was wrong by up to 500 ms.

**Fix.** In all three SDKs, pings follow each other after 100 ms while the wall clock needs a correction. For 10 s after a sample has fallen below an executor's bounds, the lower bound also falls by 10% of its age.
Node has no clock that a slew leaves alone, so no SDK uses one.

**Cost.** A bot with a wrong clock sends up to ten pings per second to each executor.

**Limit.** A slew shows only once it has outgrown the round trip to the nearest executor. Until then a correction can be too high by half of that round trip and 10 ms.

**Test.** `slew_extends_no_deadline_and_costs_little_of_a_window` in each SDK.

**A regression of this fix: backward_slew_extends_deadline.** Another tester (a model) landed expired triggers with a window of 20 s. The SDKs kept an earlier bound only if one sample raised it by 10 ms, which
frequent samples never do. They now compare with the lowest bound since the last one that they kept, and keep 1,024. The test is `backward_slew_extends_no_deadline_of_an_old_stamp`.

## ended_slew_extends_deadline

**Found by** an independent tester (a model). Fifteen seconds after a forward slew had made a bot's clock exact, the SDKs still shifted it ahead by up to 104 ms, and triggers landed that had too little time left.

**Cause.** A lower bound fell only when a sample contradicted it. The last part of a slew leaves a distant executor's bound too high by less than its round trip, so none did.

**Fix.** While the wall clock seems behind, each sample lowers its executor's bound to what the fastest slew allows. A late pong then costs at most a tenth of the time since the last timely one.

**Test.** `ended_slew_leaves_no_correction` in each SDK.
