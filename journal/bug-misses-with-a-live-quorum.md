# Triggers that a live quorum still misses (open)

**Found by** the simulator's sweep and by benchmarks. [avoidable-misses.md](avoidable-misses.md) has the traces, the failed attempts and the arguments. The tests are in the
simulator's `known_issues.rs`.

| Case | Expected failure |
| --- | --- |
| Two requests tie before a crash is detected. No protocol at the latency floor avoids it. | `known_issue_tie_directly_after_a_crash_is_refused` |
| A vote excludes a silent peer, and the only other one has an undetected fault. | `known_issue_exclusion_that_meets_a_second_fault_misses` |
| A request is lost between regions over 100 ms apart. Relaying every request overloaded narrow links. | `known_issue_request_that_is_lost_between_distant_regions_misses` |
| Both executors that have the request fail before the bot can know. | `known_issue_failure_of_both_executors_with_the_request_misses` |
| Links are too narrow for the load, and the admission [does not reject](bug-narrow-links-use-up-ids.md) every miss. | `known_issue_overloaded_links_with_shallow_buffers_use_up_the_ids_of_short_windows` |
| The ingress is cut off for 2 s, and accepts a request with a long window before it has noticed that. | `known_issue_long_window_does_not_outlast_a_partition_of_its_ingress` in `long_windows.rs` |
| In an overload, more than 3.8 executors sign each admitted intent. 6fe0289 had removed this bound. | `known_issue_backups_do_not_stay_deferred_in_an_overload` |

## Schedules that no protocol avoids

[avoidable-misses.md](avoidable-misses.md) has the one for a tie directly after a crash.

**An exclusion and a second fault.** With five executors this takes three faults, so it concerns clusters of three. Let A and B be near each other, and C so distant that only a message
which leaves with a request reaches it in time. C is silent.

1. C can still receive, B has just failed, and A gets x. A and C are a quorum, so C must send x on A's first message alone.
2. The same holds for B and y, if A has just failed.
3. Now C is dead, and A gets x while B gets y. Each sends the same first message as above. They cannot tell this run from those in which C got only one of the two and sent it. So neither may land before the other expires.

A protocol misses in run 1, 2 or 3. This one misses in the first two, because they take two faults and the third only one.

**A lost request.** Between regions 110 ms apart, a sender learns of a loss after 220 ms, and its repeat arrives after 330 ms. Only copies that are sent without that knowledge can arrive within
300 ms, and a loss can take any fixed number of them. The same holds if the executors that have the request pause or fail before they forward it, and for a holder of a certificate that resumes further
from the ledger than its window has left.

## Not fixed

**A long window across a partition.** An ingress that has not noticed the cut yet pins and signs at once, and its peers refuse that pin after the heal. A newer pin would sign new bytes while
the old ones might land.

The misses that separate machines showed around one power loss ([separate-machines.md](separate-machines.md)) were not traced, and have no test of their own.

**One executor dead and one cut.** A tester (a model) once saw 6 of 20 collisions miss, against none on 2571404. With the second executor partitioned in either or both directions, the
simulator missed none, for every pair on `global`. Real processes missed 1 of 320 on 7eb1caa, and 27 on 2571404. With one cut link instead, 176 of 2,160 simulated collisions missed at
windows of 300 and 400 ms, because no vote excluded the dead executor. After [that fix](bug-collisions-refused.md) 57 do, which were not traced.

A later matrix had two and three requests per id at all sets of ingresses on `global`, under 138 steady faults: every cut link, every pair of dead executors, and a stop, a lost ledger, wrong bytes, a lagging feed,
a wrong clock or a slow disk, each alone and beside a dead executor. With windows of 600 and 2,500 ms none missed. With 300 ms, 24 did, all under two faults or with us-east cut from eu-central. In the two that were
traced, the second round ended too late for the ledger.

**`two-executors-fail.toml`.** Its 4 to 9 misses on real processes were not traced. In the simulator at a tenth of the rate, every miss falls into or within one window of
a partition or an outage, and none follows the cold start.
