# Completing a landing changed its token

**Found by** an independent tester (a model), in the [completion of landings](bug-lost-details.md) that an executor knows only from a block.

**completion_moves_token.** Two tokens sent equal requests during a partition. Exports before and after the completion both held the landings, under different tokens and with exit code 0.
A completion adds a peer's token, and the export had not counted a copy without one as undecided. It now does, so the first export exits with 3.
The test is the case `abb--` of `row_has_the_token_of_most_copies_in_any_order`.

**rewrite_delays_stream.** The rewrite of the last segment held the appender's lock, and delayed the outcome stream by 2.5 and 3.1 s instead of at most 1 s.
It now writes the synced records first, and takes the lock only for the rest and the rename. The segment may have become full by then, in which case the next start may verify it.
The test is `store_syncs_while_its_last_segment_is_rewritten`.
