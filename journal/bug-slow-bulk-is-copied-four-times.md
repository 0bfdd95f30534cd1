# Behind a narrow link, a refill copied the history four times

**Found by:** an independent tester (a model), as a regression of 8295c6f. A refill at 6 Mbit/s took 57 s in place of 18.

**Cause:** a bulk expired if no page arrived for 500 ms. Its copy went on beside its replacement, so each got less of the link, and expired too.

**Fix:** each expiry doubles the timeout, and a replaced bulk ends after its next large page. Counting bytes as progress was rejected, because a
source with a capped uplink would then never be replaced.

One run of the script then took 31 s and sent 2.0 times the history.

**Second fix:** the lists of keys share the link, so they show whether it is this executor's own that is narrow. A bulk now expires only once they have stopped
arriving, and after 16 times the fastest list's mean time per page. Before the first page of keys it has 3 s.

A refill of 80,000 outcomes through a shaped link, on a loaded machine:

| Link | 2571404 | 7eb1caa | This fix (a debug build) |
| --- | --- | --- | --- |
| 6 Mbit/s, two runs | 21.1 s, 21.2 s | 30.1 s, 29.1 s | 22.7 s, 22.5 s |
| 4 Mbit/s, one run | 29.1 s | 42.7 s | 34.7 s |

**A path that is slower than new outcomes arise** was said to keep a recovery from ending. A source sends its store in two passes, each to an end that is fixed at its start, so a
copy is finite at any rate. At 1.5 Mbit/s under 2,000 intents per second, which need 2.1 Mbit/s, one refill ended after 43 s. Packet loss under CUBIC was not run, because this kernel lacks `netem`.

**Tests:** `bulk_that_is_slow_from_every_source_is_replaced_only_a_few_times`, `bulk_is_replaced_unless_every_list_of_keys_is_slow_too`.
