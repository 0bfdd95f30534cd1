# A landing that was counted before the clocks agreed vanished from its cap

**Found by** the simulator's seed 47001325, which fails on 7eb1caa too. After a cold start with one wrong clock of three, a voter counted 0 where 5 had landed.

**Cause.** The meter's time moves only while a quorum's clocks agree. After a start it is that of the last logged landing, or zero. The recovery's landings went into that old period.

**Fix.** While the clocks do not agree, a landing advances the meter's time to the earliest start of its window. A landing in the first 60 s of a period can still count for the one before.

**Test.** `landing_that_is_counted_before_the_clocks_agree_belongs_to_the_period_of_its_window`.
