# A replaced disk lost its alarms and the names of revoked tokens

Row 54 of the known bugs; the documents admitted it, and a model's review listed it.

**Cause.** A recovery copies only the protocol's state.

**Fix.** After each start an executor asks every peer once for its names and its alarms. It adds the names. It takes the alarms only into a refilled directory that has had
none, so a peer that missed `clear-alarms` does not spread its alarm to the others.

**Test.** `plain_transfer_of_the_fee_payer_raises_an_alarm_that_survives_a_restart_and_a_wipe`.
