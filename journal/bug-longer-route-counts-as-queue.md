# A longer route to the simulated ledger counted as a queue

**Found by** a benchmark on separate machines, which refused two intents that would have landed.

**Cause.** The round trip with empty queues was the minimum of the last 2 to 4 s. All of a queue's delay counts toward the send margin, but only half of a route's.

**Fix.** A round trip that has risen in one step, and then neither falls nor loses a ping for 300 ms, becomes the new minimum. A queue that drains or overflows does not qualify.

**Limit.** Until then a longer route looks like a stall of the link, in which a copy would be late. A route that loses pings or grows gradually takes as long as before.

**Tests.** `longer_route_stops_counting_as_a_queue_within_a_second` and `queue_that_fills_at_once_and_drains_slowly_is_no_longer_route`.
