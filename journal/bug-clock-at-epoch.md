# A clock at 1970 blocked a recovery

**Found by:** An independent tester (a model).

**Cause:** a catch-up verified certificates, which are valid from 1975, against the local clock.

**Fix:** that clock is clamped to the certificates' validity. Peers pin each other's hashes anyway.

**Test:** `handshake_succeeds_with_a_clock_at_the_epoch`.

## A lossy path without BBR

Only `deploy/sysctl.conf` selected BBR. A catch-up socket now selects it too, where the kernel permits that. A kernel without BBR keeps the limit.
Neither case was run with loss, and no test covers it.
