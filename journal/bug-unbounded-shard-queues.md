# Queues of a shard without a bound

**Found by** a reviewer (a model) who read the code; none was seen in a run.

- The lists of intents that wait for a slot or a block kept the entries of finished intents while the feed or the scanner stalled. A checkpoint now compacts them once they
  are mostly stale. `waiters_of_finished_intents_do_not_accumulate_while_no_slot_or_block_arrives` tests it.
- Only peers' requests were dropped past the limit of unfinished intents, although records and closes create intents too. Those are now dropped as well, unless the intent is
  known. A close that asks for a reply has a higher limit, because it ends an intent. No test reaches the 800,000 intents that this takes.
