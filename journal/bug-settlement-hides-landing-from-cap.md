# A settlement that raced a landing hid its amount from the peers

**Found by** an independent tester (a model), as sums that differed by 4 lamports after 18 healthy seconds. Another one (`settlement_hides_landing_from_cap`) then replaced two disks one at a time, and 1,350 of a cap of 900 landed.

**Cause.** A settlement gives an unknown intent the deadline 0, the deadline only falls, and a close or a record passes it on. The meter took that deadline as evidence that the landing may be from an earlier period, and no peer adopts
such an amount. Once each executor had one, none reported the whole sum. An expired copy with a trigger time from the previous period did the same.

**Fix.** A vote dates its landing, because the window was open then. Without a vote, the deadline of the first request that was built or announced does. The notice of a counted landing carries a deadline within its period.

**Checked** with a temporary assertion that all sums are equal at the end of a random seed with a period of a day: 3 of 1,200 seeds with a cap failed it before, and none of 1,500 after.
It is no permanent checker, because the documented limits allow unequal sums.

**Cost.** Eight bytes per unfinished intent. A vote in a period's first moments counts in that period at every executor, also if equal bytes had landed just before it began.

**Test.** `landing_that_races_a_settlement_counts_on_a_replaced_disk` in the simulator's `missed_charges.rs`.
