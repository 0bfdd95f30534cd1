# Behind a narrow link, a refill copied the history four times

**Found by:** an independent tester (a model), as a regression of 8295c6f. A refill at 6 Mbit/s took 57 s in place of 18.

**Cause:** a bulk expired if no page arrived for 500 ms. Its copy went on beside its replacement, so each got less of the link, and expired too.

**Fix:** each expiry doubles the timeout, and a replaced bulk ends after its next large page. Counting bytes as progress was rejected, because a
source with a capped uplink would then never be replaced.

One run of the script then took 31 s and sent 2.0 times the history, so a part of the regression remains.

**Test:** `bulk_that_is_slow_from_every_source_is_replaced_only_a_few_times`. Only the tester's script covers the end of the replaced bulk.
