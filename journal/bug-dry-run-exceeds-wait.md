# A dry run exceeded its wait, or lacked its simulation

**Found by** an independent tester (a model). A dry run with `wait_ms=1000` took 30 s while the node hung, and one that named its temporary signer had no simulation.

**Cause.** Four threads held the replies until six rounds of the call had failed. They built the message without a temporary signer.

**Fix.** Each simulation is a task with the call's deadline, which also covers its wait for one of four permits. The message is built as for a vote, and the
signer that the bot named replaces the dry run's own, so derived addresses and instruction data match. The signatures stay zeros.

**Tests.** `simulation_ends_at_its_deadline_also_behind_others_that_hang` and `temporary_signer_signs_only_for_its_intent_and_its_dry_run`.
