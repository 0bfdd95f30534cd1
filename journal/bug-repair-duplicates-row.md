# A repair stored an outcome twice

**Found by** an independent tester (a model): after one flipped bit, an export with exit code 0 had a row twice. The repair had written an intact outcome with the same 40-bit hash over the damaged record.
`bug-repair-forgets-outcome.md` has the cause, the fix and its cost.

**Tests:** `intact_record_is_readable_beside_a_damaged_one_and_replaces_nothing`, `key_that_release_0_5_0_has_stored_twice_keeps_its_later_record`.
