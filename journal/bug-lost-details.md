# Replacing disks lost the tokens of landings (row 20)

**Found by:** the audit, which a model wrote. In one run 240 of 21,449 landings lost their token.

**Cause:** a recovery or a repair copied each outcome from one peer, which may know the landing from its block alone.

**Fix:** before it stores a landing without its token or action hash, the copy asks the other peers, nearest first, and merges their outcomes and
unfinished requests. The audit demands exit code 0 of the final export again.

**Cost:** a round trip per affected page and peer. An incomplete disk stores such a landing only after three active peers were asked. The first
fix skipped a paused peer, which a tester (a model) showed as `paused_source_loses_details`. A repair or a complete disk does not wait.

**Tests:** `replacing_every_voter_keeps_the_details_of_a_landing`, `repair_keeps_the_details_of_a_landing`,
`refill_waits_for_the_details_that_only_a_paused_source_has`.

## An overlooked landing was missing from the outcome stream (rows 23 and 66)

A landing that an executor's node omitted, or whose fee payer it did not watch, reached its store only when a client asked for the id.

**Fix** (`catch_up/overlooked.rs`): every 5 s an executor compares the sum of the keys that its scanner saw with two peers' sums. Only a difference costs a comparison of keys.
A range that too few peers have answered is stored, so it outlasts a restart.

**Cost:** two short connections per executor every 5 s. A restart within 10 s of the omission, before any comparison has failed, still skips that range.

**Tests:** `omitted_landing_reaches_the_outcome_stream`, `landing_that_two_connected_executors_overlook_reaches_their_outcome_streams`,
`landing_of_a_fee_payer_that_was_added_during_a_partition_reaches_the_outcome_stream`.

## Still open: a landing from the block alone (rows 23 and 53)

- A landing that it learns of from the block alone has no token and no pin, so it passes every token filter and outlasts the retention. Asking the peers
  first would put a round trip before the followed slot, on which refusals wait, and a cut-off executor has nobody to ask.
  **Expected failure:** `known_issue_landing_from_a_block_alone_outlasts_the_retention`.
