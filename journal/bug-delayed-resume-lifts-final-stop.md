# A delayed resume lifted a later, final stop

**Found by** an independent tester (a model), as `delayed_resume_lifts_final_stop`. A `POST /v1/resume` waited in a stalled link while `quorate stop` exited with 0. It then resumed all five executors, and an intent landed.

**Cause.** A resume named no stop, so it lifted whichever it found.

**Fix.** A resume echoes a `resume_nonce` that it has read from the same executor. The nonce changes with every stop call, with every stop id that a peer reports, and with the process. A lock orders the check, the marker's removal and the stops.
The SDKs and `quorate resume` read it once and never again, because a second read would turn an earlier resume into a later one.

| Option | Why not |
| --- | --- |
| Echo the stop's id | Concurrent commands leave an executor's id unchanged, and so does a repeated call of one command. |
| A deadline in the request | It needs clocks, and a stop can be shorter than any usable deadline. |
| Accept a bare resume on a connection that is younger than the stop | Only TLS proves that freshness, and a proxy that ends TLS hides it. An SDK's connection is older than its own stop. |
| The nonce in `/v1/status` | A token with only `admin` cannot read that, and the rate limit applies to it. |

**Cost.** One more round trip. A bare resume gets 400 from cluster version 9 on, so until `upgrade finalize` the old clients work and the bug remains for them. A resume fails at some executors while a stop command is still calling.

**Tests.** `stop_commands::delayed_resume_does_not_lift_a_later_stop` in the simulator, where every resume of every seed now arrives four more times; the mutation `resume-ignores-nonce`; and `resume_ends_only_the_stops_that_preceded_its_nonce` on processes.

**Same kind, open.** `POST /v1/alarms/clear` names no alarm, so a delayed one clears a later theft's.
