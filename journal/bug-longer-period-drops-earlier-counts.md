# A change of both `period_s` and the maximum passes or blocks a cap: open

**Found by** an independent tester (a model), without a fault. 0.5.0 has it too. Under 1,000 per 10 s, three periods were filled, and the third got a document with 2,500 per 60 s.
4,500 landed in 30 s, where the old document permits 3,000 and the new one 2,500. In the other direction, from 6,000 per 60 s to 1,000 per 10 s with 1,000 spent, nothing landed for the rest of the minute.

**Cause,** by reading. `Periods::find_period` continues only the newest period with spending, and the new maximum applies to that count at once. The earlier periods within the new one are not added.
The simulator's `find_max_common_sum` compares with the largest maximum, and sums only landings that both lengths place in one period, so no seed shows it.

**Why it is open.** No fix has been tried yet. One candidate is to bound a continued period by the earlier document's maximum. That changes which units a quorum may grant, so it needs a stricter checker first.

**Expected failures:** `known_issue_longer_period_with_a_higher_maximum_drops_the_counts_of_earlier_periods`, in which 54 land where the documents permit 36 and 30, and
`known_issue_shorter_period_with_a_lower_maximum_blocks_the_rest_of_the_longer_one`.
