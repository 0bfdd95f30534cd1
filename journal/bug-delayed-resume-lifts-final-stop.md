# A delayed resume lifted a later, final stop

**Found by** an independent tester (a model), as `delayed_resume_lifts_final_stop`. A `POST /v1/resume` waited in a stalled link while `quorate stop` exited with 0. It then resumed all five executors, and an intent landed.

**Cause.** A resume named no stop, so it lifted whichever it found.

**Fix.** A resume echoes a `resume_nonce` that it has read from the same executor. The nonce changes with every stop call, with every stop id that a peer reports, and with the process. A lock orders the check, the marker's removal and the stops.

| Option | Why not |
| --- | --- |
| Echo the stop's id | Concurrent commands leave an executor's id unchanged, and so does a repeated call of one command. |
| A deadline in the request | It needs clocks, and a stop can be shorter than any usable deadline. |
| Accept a bare resume on a connection that is younger than the stop | Only TLS proves that freshness, and a proxy that ends TLS hides it. An SDK's connection is older than its own stop. |
| The nonce in `/v1/status` | A token with only `admin` cannot read that, and the rate limit applies to it. |

**The first fix was incomplete.** Another independent tester (a model) delayed the query instead, by a silent name server or by packet loss (`earlier_resume_lifts_final_stop`, `slow_lookup_delays_resume_past_stop`). The query then read the later stop's nonce.
The reply now also says for how long no stop has begun, and the client resumes only if its own command is younger than that. Both are durations on monotonic clocks. A slow reply errs toward the stop, so the client asks up to three times.
The test is `resume_whose_query_is_delayed_ends_no_later_stop`.

A third tester (a model) found that a stop which had not called an executor did not count as new there (`earlier_resume_lifts_adopted_stop`). It now counts once a majority reports its id:
`stop_of_a_majority_counts_as_new_at_an_executor_that_it_has_not_called`. A client that is suspended between its command's start and the query may still underestimate its own age.

**Cost.** One more round trip. A bare resume gets 400 from cluster version 9 on, so until `upgrade finalize` the old clients work and the bug remains for them. A resume fails at some executors while a stop command is still calling.

**Tests.** `stop_commands::delayed_resume_does_not_lift_a_later_stop` in the simulator, where every resume of every seed now arrives four more times; the mutation `resume-ignores-nonce`; and `resume_ends_only_the_stops_that_preceded_its_nonce` on processes.

**Same kind, open.** `POST /v1/alarms/clear` names no alarm, so a delayed one clears a later theft's.
