# A one-way cut kept a recovery from ending

**Found by:** an independent tester (a model), as `one_way_cut_blocks_restart`. A restarts, and every packet into B and C is then lost. Nothing landed, although A, D and E were intact and connected.

**Cause:** B's and C's heartbeats still arrived, so four peers counted as active, and the cold start waited for a third reply.

**Fix:** a peer no longer counts once its copies have failed for 3 s and its heartbeats have called this executor silent for as long. The recovery then knows no less than across a cut in both directions,
where it already starts with two replies. It knows more, because those heartbeats still prove a rolled-back disk old. A peer whose copies fail for another reason counts as before.

**Test:** `recovery_ends_beside_two_active_peers_that_hear_nobody`. `stalled_source_does_not_lower_the_number_of_replies` guards the other case.

**Found in the fix,** by an independent tester (a model): with 95% loss, one packet restarted the 3 s, although no copy could finish (`lossy_peers_block_restart`). The recovery now scores the age of the echoes
in a peer's heartbeats, so a loss of about two thirds or more counts as a cut, whatever the suspicion timeout. The tester's suggestion to discount any source that keeps failing was rejected: a stalled disk would then lower the number of replies.
Between the loss at which TCP stalls and that share, a recovery can still wait. **Test:** `failing_sources_count_as_active_unless_they_lose_most_heartbeats`.
