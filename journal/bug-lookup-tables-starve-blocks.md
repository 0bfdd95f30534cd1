# lookup_tables_starve_blocks and deactivated_table_refuses_intent

**Found by** an independent tester (a model). At ten new tables per second, 15 to 20% of the intents were refused. An intent through a table that had just been
deactivated was refused if only its ingress had read the table before.

**Cause.** The polls had a fixed share of the rate, a table took two requests, and most reads waited one after another behind the blocks. A first
read of a deactivated table kept no entries.

**Fix.** A read takes one request, because the recent blockhashes in the same call show the chain. Reads are concurrent, precede the blocks, and have
their own share of the rate, beyond which they share calls. The polls halve while other calls wait. A deactivated table keeps its entries for earlier pins.

**Tests.** `new_tables_are_read_ahead_of_waiting_blocks_with_one_request_each`, `table_of_another_chain_is_not_stored` and
`table_that_is_first_read_after_its_deactivation_serves_earlier_pins`.
