# A replaced disk lost its alarms and the names of revoked tokens

The documents admitted it, and a model's review listed it.

**Cause.** A recovery copies only the protocol's state.

**Fix.** After each start an executor asks every peer once for its names and its alarms. It adds the names. It takes the alarms only into a refilled directory that has had
none, so a peer that missed `clear-alarms` does not spread its alarm to the others.

**Test.** `plain_transfer_of_the_fee_payer_raises_an_alarm_that_survives_a_restart_and_a_wipe`.

**Found in the fix** by an independent tester (a model). restored_backup_keeps_old_alarms: a restored backup is not empty, so it took no alarm.
A directory that has moved or proven old now takes a peer's alarms, unless it has cleared those or later ones. Test:
`restored_directory_adopts_the_alarms_that_it_has_not_cleared`.
