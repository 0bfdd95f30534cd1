# After a change of `period_s`, a live quorum refused every capped intent

It has the cause and the fix of [`bug-longer-period-forgets-landings.md`](bug-longer-period-forgets-landings.md). The test is
`quorum_with_one_holder_of_the_units_fills_the_cap_after_a_change_of_the_period`.
