# Damage to one disk's newest records stops every checkpoint while an executor is down: open

**Found by** an independent tester (a model). It is a regression of [the repair's fix](bug-repair-forgets-outcome.md), and 0.5.0 passes. One executor was down, the others crashed, and one disk had damage in its last 25 records.
All four then reported damaged outcomes, their checkpoints stood still, and exports exited with 3 until the fifth returned. Intents landed meanwhile, and no outcome was lost.

**Cause,** by reading. The checkpoint has not passed such a record, so its replica is appended and the damaged record stays. The starting peers inherit its hash although they have the outcome, which holds their checkpoints
and makes them no witnesses. Each [rule that ends a quarantine](repair-evidence.md) then needs every peer, or a source without damage.

**Why it is open.** No fix has been tried yet. A weaker rule must still tell a replica from another outcome with its hash, and the earlier behavior let an id land twice.

**Expected failure:** `known_issue_damaged_newest_records_of_one_disk_stop_the_checkpoints_while_an_executor_is_down`.
