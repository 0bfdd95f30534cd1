# A restored backup never signed with a newer fee payer

**Found by:** An independent tester (a model).

**Cause:** the backup said that a peer does not watch the key, and only that peer, which was down, could correct it.

**Fix:** a disk that is proven old forgets the reports of the peers that it has not heard, and keeps every watched address. That is the state of an empty disk.

**Test:** `backup_from_before_a_new_fee_payer_signs_with_it_while_a_peer_is_down`.
