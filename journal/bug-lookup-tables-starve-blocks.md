# New and deactivated lookup tables caused refusals

**Found by** an independent tester (a model). At ten new tables per second, 15 to 20% of the intents were refused. An intent through a table that had just been
deactivated was refused if only its ingress had read the table before.

**Cause.** The polls had a fixed share of the rate, a table took two requests, and most reads waited one after another behind the blocks. A first
read of a deactivated table kept no entries.

**Fix.** A read takes one request, because the recent blockhashes in the same call show the chain. Reads are concurrent, precede the blocks, and have
their own share of the rate, beyond which they share calls. The polls halve while other calls wait. A deactivated table keeps its entries for earlier pins.

**Tests.** `new_tables_are_read_ahead_of_waiting_blocks_with_one_request_each`, `table_of_another_chain_is_not_stored` and
`table_that_is_first_read_after_its_deactivation_serves_earlier_pins`.

**tables_refused_at_lowest_rate.** Another independent tester (a model) had 57 and 65 of 200 such intents refused with `max_requests_per_s = 30`. That limit leaves six table reads per second, and the ingress's read and the peers' reads wait one after the other.
The ingress now answers 503 if its own read took over half of the remaining window (`read_of_tables_may_take_half_of_the_remaining_window`). In the same run none was refused, 121 landed and 79 kept their ids.

That was not the limit's doing: the polls and probes took the other requests. A read of tables also shows the finalized block, so below 43 requests per second it now replaces that poll. While tables are being read,
three of four probes are left out too, which leaves 13 reads per second. That alone landed 177 to 183 of 200, because each probe still built a queue. Probes now wait behind the reads, and the balances and fees wait up to 2 s:
200 and 196 of 200 landed on an overloaded machine, and one was refused. Meanwhile a trailing node is noticed up to 4 s later.
Test: `tables_take_the_requests_of_the_polls_at_the_lowest_rate_limit`.

**large_account_as_table_blocks_others.** Another independent tester (a model) named accounts of 10 MiB as tables, and up to 24 of 30 intents of another token got 503. A read now takes at most a full table's bytes
(`read_of_a_table_takes_only_the_bytes_of_a_full_one`).
