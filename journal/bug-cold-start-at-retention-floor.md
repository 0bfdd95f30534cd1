# A landing at the retention floor blocked a cold start

**Found by:** An independent tester (a model).

**Cause:** the retention drops an outcome by its pin, but the sign of a stale disk was excused by the landing's slot.

**Fix:** a landing is excused until `lifetime_slots` above the floor. A flag that an earlier version has stored stays, and needs every peer or three active ones.

**Test:** `landing_whose_pin_may_be_below_the_retention_floor_is_no_sign_of_a_stale_disk`.
