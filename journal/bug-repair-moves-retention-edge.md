# A repaired bit moved the edge of the retention

**Found by** an independent tester (a model): after one repair, that executor's exports of all earlier periods exited with 3.

**Cause.** Damage seals the last segment by dropping its unused indexes. Once the retention had passed the segment, `find_last_dropped_time_ms` took those for its work.

**Fix.** A segment counts only if its retained digest differs from its digest. A repair that drops a record changes that digest too, so it sets a spare byte of the manifest entry, which the retention clears. It costs nothing.

**Test:** `repair_of_the_last_segment_does_not_move_the_edge_of_the_retention`.
