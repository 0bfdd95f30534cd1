# `resume` succeeded through a client file with too few endpoints

Report: partial_client_file. An independent tester (a model) found it.

**Symptom.** With three of five endpoints in `client.toml`, `resume` exited with 0 and left two executors stopped. `stop`,
`clear-alarms` and the checks of `fee-payer` likewise took the listed executors for all.

**Fix.** Each command derives the cluster's size from the answers, and counts the executors that it cannot reach as failures.

**Test.** `commands::emergency_stop_survives_a_restart_and_consumes_no_id`.
