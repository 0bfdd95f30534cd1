# `submit` exited with 1 for an intent that landed

Report: submit_exits_1_after_landing. An independent tester (a model) found it.

With a full standard output, the write error took precedence over the outcome, and exit code 1 reads as "no effect". `submit`,
`settle`, `stop`, `resume` and `clear-alarms` now write their result to standard error in that case, and keep its exit code.
Test: `commands::emergency_stop_survives_a_restart_and_consumes_no_id`.
