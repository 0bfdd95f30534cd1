# A slow name server hid a final stop

**Found by** an independent tester (a model), as `slow_lookup_hides_final_stop`. With lookups of 5 s, `quorate stop` exited with 3 after 75 s although the stop was final.

**Cause.** Each poll looked the host up inside its timeout of 5 s, and its error was discarded. `recover --force` polls through the same function.

**Fix.** Each executor's loop resolves its host outside the timeout, and again only after a failed call. `NOT FINAL` now lists each executor's last error.
