# Administration commands did not converge

Reports: interrupted_token_rotation, interrupted_key_addition, commands_drop_settings. An independent tester (a model) found them.

**Symptom.** After an interrupted `token rotate`, `revoke --previous` succeeded and left the old secret valid at three executors. A
repeated `fee-payer add` left a key that no command could remove. `replace` with the old address and `token rotate` dropped
`listen_address`, `api_host` and a bot's `region`.

**Cause.** Each command edited every executor's file relative to that file's own content, and rewrote whole files from defaults.

**Fix.** A command derives one result from the first executor's file and writes it everywhere, that file last. A token command
touches only the records of its token. `revoke --previous` removes every other hash of the name, and refuses during an interrupted
rotation. A key command assigns the whole list, and moves key files that no entry names to `authority/`. `create-signer-secret`
reuses a secret that some executors have. `replace` writes the replaced executor's own file last, and at the old address changes
only keys. A rotation writes only the file `token`.

**Cost.** A fee payer or authority that was added by hand to some executors but not the first is retired by the next key command.

**Tests.** `crates/quorate-config/tests/interruptions.rs`, and `renewing_keys_and_rotating_a_secret_change_no_setting`.

**Found in the fix** by another tester (a model). interrupted_import_leaves_key: a signal during a write left the temporary file, with a
plaintext key, which was copied to the machine and outlived the key's retirement. Every command now removes such files under its lock.
Test: `next_command_removes_the_temporary_file_of_an_interrupted_write`.
