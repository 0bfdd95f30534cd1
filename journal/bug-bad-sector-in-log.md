# Harmless damage to the log failed a start, discarded the log, or counted a landing twice

Covers `bad_sector_in_log` and `cap_counts_twice`. An independent tester (a model) found each.

**How it showed.** One unreadable sector in an unused segment, in `identity` or in `outcomes/epochs` failed every start, and one in `log/control` discarded the log. One
flipped bit in records that a checkpoint had discarded doubled a cap's count, on all five executors after their restarts.

**Cause.** Files were read in one call, so one sector lost all of a file. The replay demanded an unbroken chain from the start of the first segment, and the salvage then
returned the discarded records, among them a vote without its charge.

**Fix.** After an `EIO` a file is read by blocks, with zeros for the bad ones; that also covers `names` and `spending`. The replay needs a chain only from the truncation's
position through the proven sync, by positions and not by adjacency, so such damage needs no salvage and causes no gap. An unreadable block where the next frame would be
is a gap. A salvage splits a frame at the truncation, and uses only the newest progress from before it.

**Tests.** `tests/bad_sectors.rs` and `discarded_records_neither_return_nor_make_a_gap` of `quorate-storage`.
