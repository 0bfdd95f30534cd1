# An exact export lacked migrated refusals

**Found by** an independent tester (a model): a refilled executor exported none of ten refusals that were 8 s newer than its `retained_since_ms`, with exit code 0.

**Cause.** A migrated refusal has slot 0, so its age counted from its pin alone, however late its time was.

**Fix.** The retention keeps migrated refusals. A better slot at the migration would not help the data that is already migrated. **Cost:** about 200 bytes for each, for good.

**Test:** `retention_keeps_a_migrated_refusal_whose_pin_it_has_passed`.
