# A refilled disk lacked an outcome that was damaged at its supplier

**Found by** an independent tester (a model): an older outcome with the same 40-bit hash ended the inherited hash, later refills copied the absence, and the id landed twice.
`bug-repair-forgets-outcome.md` has the cause, the fix and its cost.

**Tests:** `refilled_disk_gets_the_outcome_that_is_damaged_at_its_supplier`, `refilled_disk_gets_the_outcomes_that_its_supplier_lacks`.
