# The record payer's key had no rotation

**Found by** a reviewer (a model). A compromised machine could forge epoch records or drain the payer after its replacement.

**Fix.** `quorate authority rotate-record-payer` writes a new key for every executor, and keeps the old one in `authority/`. The procedure is offline: a final stop with every executor up, and a restart of all.
A start with every peer needs no record and takes the epoch from the disks, and the handshake rejects a process with the old address.

**Not done.** An online rotation needs three documents and a list of payers. `decode_entry` got no further validation: none stops a holder of the key, who can also write a record that looks valid.

**Cost.** The cluster is stopped for one restart.

**Test.** `record_payer_is_rotated_offline`: answers hold, and a refusal beside a dead member and the start of an empty disk succeed with the new key.
