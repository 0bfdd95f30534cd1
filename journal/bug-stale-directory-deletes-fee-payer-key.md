# An older copy of the cluster directory deleted the fee payer's key

**Found by** an independent tester (a model). After a rotation, a restored backup of the directory passed `apply --supersede` and `replace` with exit code 0, and the guide's `rsync --delete` removed the
last copies of the default fee payer's key.

**Cause.** Key commands sign no document, so no command could see that the directory was behind.

**Fix.** Two checks, because a rolling restart copies without any command:

- The reply to `POST /v1/cluster` lists the keys in force. `apply` and `replace` fail if the directory neither lists nor has retired one of them, or lacks its default slot.
- `copy_configuration` reads the machine's `executor.toml` first, and fails for the same reason. This also covers a machine that is down or runs 0.5.0, which reports no keys.

The remedy is to fetch each machine's files. The list of retired fee payers in those files is merged, and no longer overwritten.

**Rejected.** `rsync --backup` would leave retired keys on the machines. A check in the executor comes after the deletion.

**Cost.** A revocation from an outdated directory waits until the files are fetched.

**Tests.** `directory_that_lacks_a_key_in_use_signs_nothing_until_the_files_are_fetched`, and `copy_configuration_removes_only_retired_keys_from_a_machine`, which runs the guide's text with stubs for `ssh` and `rsync`.
