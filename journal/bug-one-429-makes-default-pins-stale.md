# After one HTTP 429, default pins preceded the own node's block for 10 s

**Found by** an independent tester (a model). The ingress's node answered one request in 8 s with 429, and a correct fallback trailed by 300 ms. 95 to 100 of 100 pins preceded the block that the bot had read.

**Cause.** One 429 or timeout sends the polls to the next node for 10 s, and the pin took any poll for the first node's.

**Fix.** A shared fallback [gets no poll](bug-fallback-table-redirects-payment.md). While the second own node gets them, a separate task also asks the first for its confirmed block, and the pin takes the later of the two.
It stops asking once the first node keeps failing. Keeping the polls on the first node instead would stall the state feed for three timeouts whenever that node hangs.

**Tests.** `tip_reading_has_the_block_of_the_first_node_while_the_second_gets_the_polls` and `shared_fallback_that_is_ahead_takes_no_call_from_an_own_node_that_has_throttled`.

**Cost.** During such a demotion, a default pin waits for one more round trip, and the first node still gets one request per poll. Until a first node that hangs has failed three calls, that ingress answers strategies with 503 `stale_feed`.
