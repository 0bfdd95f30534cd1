# After `period_s` was shortened and restored, no peer adopted the earlier sum

**Found by** a model, by reading. After a change from a day to an hour and back, a replaced disk lacked what the day had spent before the change.

**Cause.** A sum that [carries over](bug-cap-counts-too-much.md) into a shorter period is marked as unconfirmed, and nothing removed that mark.

**Fix.** The meter remembers the longest period from which it has carried a sum, and confirms its sums once `period_s` is a multiple of that. A checkpoint writes both lengths with the existing record, so the format is unchanged.

**Cost.** That also confirms the landings which were open at the start of the long period, and which count in both periods anyway at the executors that had reserved them.

**What remains.** A landing in a later short period replaces the carried sum, so the restored period counts only from that short period's start. Keeping both would need a second set of counters in the log.

**Test.** `peers_adopt_a_sum_again_once_its_period_is_restored` in the protocol's `spending.rs`.
