# A closed, full or blocked log output ended or hung an executor

Covers `log_write_failure` and `blocked_log`. An independent tester (a model) found each.

**How it showed.** With the readers of four executors' standard error gone, one restart aborted all four. With the pipes full, all four hung, `quorate stop`
failed, and `/readyz` stayed 200.

**Cause.** Every thread wrote its log lines itself, under the lock of standard error, and a failed write panicked. The published health had no age.

**Fix.** Lines, the final error and panic messages go through a queue of 4,096 lines to one thread. An exit waits at most 500 ms for it. The health expires after
1 s: `/readyz` and `/healthz` give 503, the SDKs are told that there is no quorum, Solana's admission rejects, and a status request times out. A failed
`statvfs` or write of an alarm is logged and repeated.

**Cost.** Lines are lost while the output is blocked, and at a SIGKILL those of the last microseconds.

**Rejected.** `tracing-appender` has such a queue, but only its guard's drop flushes it. A panic hook and an exit on any thread need a repeatable flush.

**Tests.** `executor_serves_and_exits_while_its_log_is_full_closed_or_blocked`, `expired_status_is_not_healthy_and_has_no_quorum`.
