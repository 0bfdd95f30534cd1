# A stale disk beside two empty peers forgot a refusal

**Found by:** a model, by reading, and shown in the simulator. A, B and C refuse an id. A log gap erases it at A, and B and C start on empty disks. The id then landed.

**Cause:** a disk with a gap or an unknown landing waited for every peer except those with an incomplete disk, so two replies sufficed.

**Fix:** every sign of a stale disk needs three replies. Seed 31000626 showed the one case in which an intact disk has such a sign: its source was the stale one,
and later proved so. The sources at the time of an unknown landing have given what they had, so they are stored and count toward the three.

**Cost:** with one such disk and two lost ones, the cluster does not start, as with three lost disks. A theft with an intent address during the downtime is such a sign too.

**Tests:** `log_gap_beside_two_empty_disks_forgets_no_refusal`, `unknown_landing_beside_two_empty_disks_ends_a_cold_start_only_if_one_of_them_was_a_source`.

## A forgotten start went unnoticed

A start that the disk has not recorded is a sign of an old disk, but it was checked only until the new incarnation was chosen, after any two peers had been heard.
Empty peers know no earlier start, and now do not count. The check also runs on every packet until the recovery ends.

**Tests:** `peers_with_empty_disks_do_not_count_toward_the_choice_of_an_incarnation`, `forgotten_start_that_is_heard_of_after_the_choice_of_an_incarnation_needs_every_reply`.
