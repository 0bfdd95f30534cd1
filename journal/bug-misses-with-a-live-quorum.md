# Triggers that a live quorum still misses (open)

**Found by** the simulator's sweep and by benchmarks. [avoidable-misses.md](avoidable-misses.md) has the traces, the failed attempts and the arguments. The tests are in the
simulator's `known_issues.rs`.

| Case | Expected failure |
| --- | --- |
| Two requests tie before a crash is detected. No protocol at the latency floor avoids it. | `known_issue_tie_directly_after_a_crash_is_refused` |
| A vote excludes a silent peer, and the only other one has an undetected fault. | `known_issue_exclusion_that_meets_a_second_fault_misses` |
| A request is lost between regions over 100 ms apart. Relaying every request overloaded narrow links. | `known_issue_request_that_is_lost_between_distant_regions_misses` |
| Both executors that have the request fail before the bot can know. | `known_issue_failure_of_both_executors_with_the_request_misses` |
| Links are too narrow for the load, and the admission [does not reject](bug-narrow-links-use-up-ids.md) every miss. | `known_issue_start_of_a_link_overload_uses_up_ids`, `known_issue_overloaded_links_with_shallow_buffers_use_up_the_ids_of_short_windows` |
| In an overload, more than 3.8 executors sign each admitted intent. 6fe0289 had removed this bound. | `known_issue_backups_do_not_stay_deferred_in_an_overload` |

The misses that separate machines showed around one power loss ([separate-machines.md](separate-machines.md)) were not traced, and have no test of their own.

**One executor dead and one cut.** A tester (a model) once saw 6 of 20 collisions miss, against none on 2571404. With the second executor partitioned in either or both directions, the
simulator missed none, for every pair on `global`. Real processes missed 1 of 320 on 7eb1caa, and 27 on 2571404. With one cut link instead, 176 of 2,160 simulated collisions missed at
windows of 300 and 400 ms, because no vote excluded the dead executor. After [that fix](bug-collisions-refused.md) 57 do, which were not traced.

**`two-executors-fail.toml`.** Its 4 to 9 misses on real processes were not traced. In the simulator at a tenth of the rate, every miss falls into or within one window of
a partition or an outage, and none follows the cold start.
