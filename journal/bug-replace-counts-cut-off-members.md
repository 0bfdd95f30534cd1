# `replace` counted cut-off executors, and ended the quorum

**Found by** an independent tester (a model). Beside two executors that were cut off or awaited their restarts after a move, `replace` of a third ended the service. Release 0.5.0 has it too.

**Cause.** The check trusted `is_intact_member`, which a cut-off executor keeps reporting.

**Fix.** A member counts only if it also runs at its present addresses and is ready. If no other member is ready, as with a fee payer that a compromised machine has drained, readiness is not
required, because the replacement then ends no service.

**Cost.** A replacement beside two executors that are not ready needs `--offline`.

**Test.** `apply_moves_only_a_minority_until_those_have_restarted` covers the move. No test covers the partition.
