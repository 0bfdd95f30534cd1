# Replacing disks lost the tokens of landings

**Found by:** the audit, which a model wrote. In one run 240 of 21,449 landings lost their token.

**Cause:** a recovery or a repair copied each outcome from one peer, which may know the landing from its block alone.

**Fix:** before it stores a landing without its token or action hash, the copy asks the other peers, nearest first, and merges their outcomes and
unfinished requests. The audit demands exit code 0 of the final export again.

**Cost:** a round trip per affected page and peer. An incomplete disk stores such a landing only after three active peers were asked. The first
fix skipped a paused peer, which a tester (a model) showed as `paused_source_loses_details`. A repair or a complete disk does not wait.

**Tests:** `replacing_every_voter_keeps_the_details_of_a_landing`, `repair_keeps_the_details_of_a_landing`,
`refill_waits_for_the_details_that_only_a_paused_source_has`.

## An overlooked landing was missing from the outcome stream

A landing that an executor's node omitted, or whose fee payer it did not watch, reached its store only when a client asked for the id.

**Fix** (`catch_up/overlooked.rs`): every 5 s an executor compares the sum of the keys that its scanner saw with two peers' sums. Only a difference costs a comparison of keys.
The start of the next range is stored, so it outlasts a restart.

**Cost:** two short connections per executor every 5 s.

The first comparison of a process follows a whole interval of service. That delay was chosen because `short_window_does_not_congest_links_that_carry_the_load` missed 35 intents with an earlier one, but the
comparison was not the cause: no key was copied, and only the random draws had shifted. The test's links did not carry its load, and it was [replaced](bug-narrow-links-use-up-ids.md).

**Tests:** `omitted_landing_reaches_the_outcome_stream`, `landing_that_two_connected_executors_overlook_reaches_their_outcome_streams`,
`landing_of_a_fee_payer_that_was_added_during_a_partition_reaches_the_outcome_stream`.

### A restart within 10 s of the omission

**Found by:** the comparison's author (a model). The range's start was stored only after a failed comparison, because a new process has no digest of earlier blocks.

**Fix:** the start is always stored. For a range that began before its scan, an executor computes the digest from the end of its store (`catch_up/recent_landings.rs`), on either side of the comparison.

**Rejected, by reading:** comparing keys after every restart needs a look-up for each landing of the downtime, at two peers, and most of those read the disk.

**Cost:** one sequential read of the outcomes since about 10 s before the crash. A peer that has restarted too reads for at most 2 s; keys are compared if that does not suffice.

**Test:** `restart_directly_after_an_omission_compares_its_range`.

## A landing from the block alone passed every token filter and outlasted the retention

It has no token and no pin. Asking the peers first would put a round trip before the followed slot, on which refusals wait, and a cut-off executor has nobody to ask.

**Fix** (`catch_up/completion.rs`, `store/completion.rs`): the scanner records the part of the store that has such landings. Once two peers are active, a task takes their details and
rewrites the affected segments. The retention postpones a segment with many such landings until the floor has passed them.

**Cost:** after a partition, 148 bytes from a peer per missed landing, at up to 20,000 per second, and one rewrite of each affected segment. The store's sync waits for a rewrite of the last segment,
which takes up to 2 s and happens at most once a minute.

**What remains:** a reader that passes the outcome before its completion gets it under every token's filter. The transaction's bytes do not depend on the token, so a cut-off executor sees the same
run whichever token sent the request. Its stream must have the outcome within 1 s, so it either gives it to a filter that it does not match, or withholds it from the one that it does. It does the first, and shows that the token is unknown.
Letting a filtered stream wait at such an outcome until its completion was built and not kept. On real processes, after each of three partitions of 2.5 s, it delayed a later outcome of the reader's own token
by 2.7, 62 and 62 s, against 0.2 s: completions rewrite segments, and so run once a minute. A reader could instead ask the peers for each such outcome, which was not built, and does not help a cut-off executor.
**Expected failure:** `known_issue_cut_off_executor_lists_a_landing_without_its_token`.

After a partition that outlasts the retention, no peer has the details any more, and the landing is kept. That costs 146 bytes each, and changes no answer. Three active peers without it would prove it slot-bound, as in a repair.
That was not built: the retention has then finished with those segments, the record has no pin to drop it by, and a wrong deletion would let an id land twice.
**Expected failure:** `known_issue_landing_is_kept_after_a_partition_that_outlasts_the_retention`.

**Tests:** `landing_from_a_block_alone_gets_its_token_and_leaves_with_the_retention`, and `tests/completion.rs` in `quorate-storage`.

### A crash before the range was logged

**Found by:** a model, by reading, and shown in the simulator. The scanner stores a landing, and a progress record has its range up to 100 ms later. After a crash in between the landing
was known, so nothing noted it again, and it never got its token.

**Fix:** a start reads the landings after the logged followed slot, and notes those without details. A recovery also notes the landings that it has to copy without them.

**Test:** `landing_that_is_stored_directly_before_a_crash_gets_its_token`.

## A voter that inherited a damaged landing lost its details

**Found by:** seed 34009700. The voters restarted, and their sources knew the landing only from the block, in damaged records. The voters then stored it from the block or a repair, past
the requests in their logs. That import now takes those requests' details. **Test:** `voter_that_inherits_a_damaged_landing_keeps_its_details`.
