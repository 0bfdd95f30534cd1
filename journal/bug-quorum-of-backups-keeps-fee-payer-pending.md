# Three backups from before a rotation refuse every intent

**Found by** an independent tester (a model). With the other two machines lost, each new id was refused as `fee_payer_pending`.

**Cause.** No disk had the lost peers' confirmations of the new key, and [only a forced start](bug-restored-backup-keeps-fee-payer-pending.md) did without them.

**Fix.** The key's marker is sent once all have confirmed it, so a start that reads it counts the unheard peers as confirmed. No refusal rests on a confirmation.
If the record payer could not pay for the marker, the key stays pending until the lost machines are replaced.

**Test.** `quorum_of_backups_from_before_a_new_fee_payer_signs_with_it`, and the mutation `fee-payer-marker-confirms-nothing`.

**Cost.** None.
