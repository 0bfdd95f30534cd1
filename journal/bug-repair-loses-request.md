# A repair from a replica without the request raises a false alarm

**Open.** Simulator seed 2027132905, with three executors, violates `NoFalseAlarm` on 00bedcca. The states below were printed from the three stores at each disk fault.

| Time | Event | Executors with the action hash |
| --- | --- | --- |
| 1,703 ms | 0 and 1 certify key 59e19706. 2 does not vote. | 0, 1 |
| 2,084 ms | The log of 1 is rolled back. Its start copies the request from 0. | 0, 1 |
| 2,752 ms | The disk of 0 is rolled back. Its start copies the request from 1. | 0, 1 |
| 2,801 to 2,923 ms | All three store the landing as provisional. 2 has only the block's fields. | 0, 1 |
| 3,200 ms | The disk of 0 is rolled back again, to before its copy. | 1 |
| 3,235 ms | The record of 1 is damaged. | None |
| By 4,194 ms | 1 has a repaired record without the request. All three later report a foreign landing. | None |

**Cause.** A replica that comes from the block alone repairs a record, but cannot restore its request. The audit assumes that a voter's outcome has the action hash, and so counts the repaired
record as evidence that its executor has not voted. `forget_votes` notes the repair, but only the attribution reads that, and not the alarm's rule.

**Wrong guess.** The two rollbacks of the voters looked like the limit "every voter of a landing loses its disk". But each start copied the request, and only one disk counted as lost at a time.
The wipes that reached a disk came after the loss.

**It is within the fault model as written,** which asks for one intact copy of each damaged outcome: 2 had one. The simulator's `has_synced_copy` already refuses a provisional replica as the copy of a final
outcome, but accepts one without an action hash as the copy of a provisional outcome with it.

**Test.** `known_issue_repair_from_a_replica_without_the_request_raises_an_alarm` has five executors. Two voters lose their disks, and the third one's record is damaged. Without that damage there is no alarm.

**Options, none built.**

| Option | Drawback |
| --- | --- |
| The fault model and `has_synced_copy` require an intact copy *with the request*. | It narrows a promise, and changes no behaviour. |
| No alarm if an executor has repaired the record from a provisional replica. | A damaged record then hides a real theft, and the mark would have to survive a restart. |
| The repair reads the outcome from the executor's own log, as it does after a start. | It helps only while the log still has the record. |
| The audit copies the action hash to every replica sooner. | It shortens the window without closing it. |
