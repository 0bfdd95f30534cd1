# Replacing disks lost the tokens of landings (row 20)

**Found by:** the audit, which a model wrote. In one run 240 of 21,449 landings lost their token.

**Cause:** a recovery or a repair copied each outcome from one peer, which may know the landing from its block alone.

**Fix:** before it stores a landing without its token or action hash, the copy asks the other peers, nearest first, and merges their outcomes and
unfinished requests. The audit demands exit code 0 of the final export again.

**Cost:** a round trip per affected page and peer. An incomplete disk stores such a landing only after three active peers were asked. The first
fix skipped a paused peer, which a tester (a model) showed as `paused_source_loses_details`. A repair or a complete disk does not wait.

**Tests:** `replacing_every_voter_keeps_the_details_of_a_landing`, `repair_keeps_the_details_of_a_landing`,
`refill_waits_for_the_details_that_only_a_paused_source_has`.

## Still open: what a running executor stores (rows 23, 53 and 66)

No fix was built for these, and none was shown to be impossible.

- A landing that an executor's node omits, or whose fee payer it did not watch, reaches its store and stream only when a client asks for the id. Comparing
  every landing's key, as for refusals, would add 16 bytes per intent and executor. A digest per range of slots would be cheaper.
  **Expected failure:** `known_issue_omitted_landing_is_missing_from_the_outcome_stream`.
- A landing that it learns of from the block alone has no token and no pin, so it passes every token filter and outlasts the retention. Asking the peers
  first would put a round trip before the followed slot, on which refusals wait, and a cut-off executor has nobody to ask.
  **Expected failure:** `known_issue_landing_from_a_block_alone_outlasts_the_retention`.
