# One lost disk undid a confirmed stop

**Found by** an independent tester (a model), as `lost_disk_undoes_confirmed_stop`. A, B and C confirmed a stop while D and E were cut off. A lost its disk and started beside D and E. Intents landed, also 20 s after B and C had returned.

**Cause.** A start decided once, and took two silent peers for running ones. The simulator's check of sends was off for the whole of such a run, and for every run with a clone or a replacement.

**Fix.** A start that ends without three running peers applies its rule to each other peer when it first hears that. A start with three running peers does so once one of those three has adopted the same stop, which covers a second lost disk.
Comparing ids keeps two separate stops of single executors from spreading. A resume ends the rule.

**That fix had a regression,** which an independent tester (a model) found as `resumed_stop_returns_to_all`. A backup held a stop whose id a second command had replaced, so no resume had revoked it. Four executors that had restarted without its owner adopted it,
days later if need be. Two changes end that. A resume also revokes the last eight ids that its process has seen replaced. And three running peers rule a stop out whenever they appear, unless the own disk was empty or damaged: with one rolled-back disk, two holders remain.
The tests are `backup_of_a_replaced_stop_does_not_stop_a_running_quorum` and `resume_revokes_the_stops_that_a_later_one_has_replaced`. A cold start beside such a backup still stops all if every executor has restarted between the two stops and the resume, as in 0.5.0.

**The check** now excuses an executor only from its uninformed start until 2 s after it has heard a holder, and a cloned or replaced one only from its own confirmation.

**A second bug, by reading for that check.** A clone's heartbeat acknowledged a stop for the original process, which still had a certificate and a lease. A confirmation now also waits for the leases of superseded processes.
It costs up to 2 s, and only within 2 s after the start of any executor. `executor_that_is_refilling_its_disk_confirms_a_stop` needs a start that outlasts that wait.

**What no rule can fix.** While B and C are silent, A, D and E see exactly a run without a stop in which B and C have crashed and A has lost its disk. That run is within the fault model, and its intents must land. So they land in both.
Making an empty disk beside two peers wait would break that promise, and would not help against a rollback. The ledger could carry the stop, but here A, B and C did not reach it. `quorate stop` exits with 3 in this case, never with 0.
The expected failure is `known_issue_lost_disk_suspends_a_stop_while_its_other_holders_are_silent`.

With two lost disks, a restart of the first before a holder returns still loses the stop: it then counts the second as running, and a holder looks like an executor that was stopped alone.

**Tests.** `lost_disk_adopts_the_stop_when_another_holder_returns`, `second_lost_disk_adopts_the_stop_after_the_first`, `separate_stops_of_two_executors_do_not_spread_after_a_restart` and
`clone_does_not_acknowledge_a_stop_for_the_process_that_holds_the_lease`, with the mutations `missed-stop-not-adopted` and `superseded-lease-ignored`.

**Open: `old_backup_stops_running_quorum`.** A third tester (a model) showed two further ways in which a backup from during a resumed stop halts running executors, which 0.5.0 did only in a cold start. The 16 stored revocations can have dropped its id,
while only three executors run. Or a restart has lost a replaced id, and another executor starts on an empty disk. Nothing lands wrongly, and `quorate resume` ends it, so the fix stays: the old bug let intents land after a confirmed stop.
A complete fix needs ordered stops with a stored watermark of the last resume, which is a format of version 9. The expected failure is `known_issue_backup_of_a_forgotten_stop_stops_a_bare_quorum`.
