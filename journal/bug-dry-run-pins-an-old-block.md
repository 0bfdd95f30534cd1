# A dry run's default pin preceded the block of its ingress's node

**Found by** an independent tester (a model). Without any fault, 70 of 70 dry runs that followed a new block were pinned before it, so a strategy in shadow mode missed its trigger.

**Cause.** A dry run's key covers its pin, so that only equal dry runs share a result. The gateway therefore exempted it from the wait that raises the pin.

**Fix.** A dry run waits like any request. If the ingress may raise its pin, its key covers a random number instead, so it shares no other call's result.
Deriving the key after the wait would also need a new temporary signer in the body, and a new key in the gateway's table of calls.

**Tests.** `dry_run_without_a_pin_waits_for_the_default_pin_and_shares_no_key`, and `test_dry_run_sees_the_confirmed_change_that_triggered_it` on a validator.

**Cost.** A dry run on Solana takes as long as a request for its pin, and can get the same 503s.
