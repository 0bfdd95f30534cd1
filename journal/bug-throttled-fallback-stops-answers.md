# A throttled fallback node stopped the answers

**Found by** an independent tester (a model). A fallback that answered 429 to everything stopped all five scanners after one error of each own node.

**Cause.** A call waited for the rate limiter without a bound. Each probe was admitted before it, and renewed the pause.

**Fix.** A call fails instead of waiting more than 100 ms for a pause. Waiting calls are admitted in order, and bulk calls get at least a
quarter of the rate. The first round of a call leaves out demoted nodes, so one that hangs does not delay the retry on a working one.

**Test.** `throttled_fallback_delays_no_block`.
