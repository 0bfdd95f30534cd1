# A slow shared fallback held three block scanners after their own nodes worked again

**Found by** an independent tester (a model), as a regression of [this fix](bug-fallback-invents-landing.md). Three own nodes failed `getBlock` for 15 s. The fallback took 3 s per call and lacked 60 slots. The scanners stood for 96 to 133 s more.

**Cause.** The gap fill tested its 10 s deadline only between a fallback's blocks. One read had no timeout, and its search could walk 1,024 slots on the scanner's thread.

**Fix.** A read of a fallback yields `Poll::Pending` after 5 s. That ends the attempt, and the scanner tries its own nodes. The next attempt resumes the same read, because a cancelled one could lose a block.

**Tests.** `search_through_the_gap_of_a_slow_fallback_times_out` and `read_of_a_fallback_block_that_is_not_final_times_out_and_omits_no_block`. The simulator's fallback never yields `Poll::Pending`.

**Cost.** Each fallback can still hold one attempt for 15 s. A read of over 5 s costs another attempt, which copies the peers' landings again.
