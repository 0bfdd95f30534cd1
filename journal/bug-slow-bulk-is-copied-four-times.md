# Behind a narrow link, a refill copied the history four times

**Found by:** an independent tester (a model), as a regression of 8295c6f. A refill at 6 Mbit/s took 57 s in place of 18.

**Cause:** a bulk expired if no page arrived for 500 ms. Its copy went on beside its replacement, so each got less of the link, and expired too.

**Fix:** each expiry doubles the timeout, and a replaced bulk ends after its next large page. Counting bytes as progress was rejected, because a
source with a capped uplink would then never be replaced.

One run of the script then took 31 s and sent 2.0 times the history.

**Second fix:** the lists of keys share the link, so they show whether it is this executor's own that is narrow. A bulk now expires only once they have stopped
arriving, and after 16 times the fastest list's mean time per page. Before the first page of keys it has 3 s.

**Tests:** `bulk_that_is_slow_from_every_source_is_replaced_only_a_few_times`, `bulk_is_replaced_unless_every_list_of_keys_is_slow_too`.
