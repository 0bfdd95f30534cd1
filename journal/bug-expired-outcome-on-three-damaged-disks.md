# An expired outcome that is damaged on three disks stays quarantined (open)

**Found by** simulator seed 83000599, in a run that let damage leave only one intact copy of an outcome that can expire. Later changes have shifted the seeds. With that change, 5 of 3,100 other seeds failed liveness, and all five have a retention.
A scripted schedule shows the cause below. The five were not traced event by event.

**Cause.** The retention drops the last intact copies before a repair has read them. A damaged record is dropped only if a quorum of peers has neither that outcome nor a damaged record of it. With three damaged records, only two such peers exist.

**Effect.** The id gets 503 `damaged` instead of 410, and `status` reports the damage for good. In one of the five seeds a cold start's block scan did not end, as it would not if it waited for that repair. No answer is wrong.

**Why it stays.** A damaged record is known only by its key's hash. Let A, B and C refuse an ordinary id while D and E are cut off, and let all three records be damaged. Every disk and every reply is then the same as above, and dropping the records lets
the refused id land, against promise 4. Only a second copy of each record's pin and kind could tell the two apart, which the format lacks.

**Tests.** `known_issue_expired_outcome_that_is_damaged_on_three_disks_stays_quarantined`, and `expired_outcome_that_is_damaged_on_two_disks_is_dropped` as its control.
