# A slow name server kept a revocation from coming into force

**Found by** an independent tester (a model). With one silent name server, each `apply` exited with 3, and the revoked token kept landing.

**Cause.** The 2 s timeout of each call included a lookup of 5 s.

**Fix.** Each target looks its host up outside the timeout, and again after a failure. `replace` and `upgrade finalize` use the same calls.

**Test.** `lookup_that_outlasts_the_timeout_of_a_call_does_not_fail_it`.
