# Concurrent stop commands kept each other from becoming final

**Found by** an independent tester (a model), as `concurrent_stops_never_final`. Of three commands within 1.4 s, two or three exited with 3 after 60 s.

**Cause.** A stop is final once all members have one id, and each call replaced the id.

**Fix.** Commands take turns. An executor keeps the id of a waiting command against calls with a lower one, until that stop is final or its command has been silent for 3 s. It remembers a final id for 3 s, so that the command learns of it
although the next one has replaced it. The command's id begins with its time, so a later command never waits for an earlier one, and a wrong clock only changes the order.

The suggested fix was to report the highest id's finality to every waiting command. A review showed a stale report by an executor that had missed a resume, and proposed to count only fresh heartbeats. That leaves a second hole: a command could
become final without having reached every member, and so without changing their resume nonces. With turns, each command gets finality only for its own id, and the safety argument is the old one.

**A revoked id.** A command that was still waiting when a resume came applied its revoked id again. It could never become final where the resume had been, and could where it had not, although a start may ignore a revoked stop.
An executor now stops under an id of its own instead, and replies `is_revoked`; the command then takes a new id.

**A marker that cannot be written.** An executor that adopted a stop ignored a failed write of the marker, and still counted toward a final stop. It now withholds its report until a stop call has stored the marker.

**Tests.** `concurrent_commands_all_become_final` and `revoked_id_stops_an_executor_but_never_becomes_final` in the simulator, with the mutations `stop-commands-compete` and `revoked-stop-id-accepted`. On processes:
`concurrent_stop_commands_all_become_final` and `stop_that_a_resume_interrupts_becomes_final_under_a_new_id`. The failed marker has no test.
