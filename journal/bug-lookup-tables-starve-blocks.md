# lookup_tables_starve_blocks and deactivated_table_refuses_intent

**Found by** an independent tester (a model). At ten new tables per second, 15 to 20% of the intents were refused. An intent through a table that had just been
deactivated was refused if only its ingress had read the table before.

**Cause.** The polls had a fixed share of the rate, a table took two requests, and most reads waited one after another behind the blocks. A first
read of a deactivated table kept no entries.

**Fix.** A read takes one request, because the recent blockhashes in the same call show the chain. Reads are concurrent, precede the blocks, and have
their own share of the rate, beyond which they share calls. The polls halve while other calls wait. A deactivated table keeps its entries for earlier pins.

**Tests.** `new_tables_are_read_ahead_of_waiting_blocks_with_one_request_each`, `table_of_another_chain_is_not_stored` and
`table_that_is_first_read_after_its_deactivation_serves_earlier_pins`.

**tables_refused_at_lowest_rate.** Another independent tester (a model) had 57 and 65 of 200 such intents refused with `max_requests_per_s = 30`. That limit leaves six table reads per second, and the ingress's read and the peers' reads wait one after the other.
The ingress now answers 503 if its own read took over half of the remaining window (`read_of_tables_may_take_half_of_the_remaining_window`). In the same run none was refused, 121 landed and 79 kept their ids. The limit itself allows no more reads.
