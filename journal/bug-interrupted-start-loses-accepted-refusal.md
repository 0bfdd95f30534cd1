# An interrupted start lost an accepted refusal value

**Found by** simulator seed 2027137250, as a violation of `AgreedRefusal`.

**How it showed.** The members 1, 3 and 4 accepted a refusal with slot 501 and pin 496, and it became final. Executor 4 was killed 8 ms later, before it had synced the outcome, and the disks of 1 and 3 were rolled back.
Executor 4 then started, was killed at once, and started again. All three members sent drafts, and agreed on slot 721 and pin 422.

**It is within the fault model.** Only two disks were rolled back. The trace also shows rollbacks of 2 and 4, but the simulator reduces those to kills while two disks are damaged.

**Cause.** `Voting::restore` appends two log records for an intent that the executor's own log has closed. `write_recovery_close` appends the first, with a new `RefusalState` that has no accepted value and a new `earliest_block`.
`restore_refusal` appends the second, with the earlier state. `replay_log` took only an intent's last record, so a crash that kept the first and lost the second discarded the synced accepted value.

**The id cannot land.** Both records have the close, with the same `max_expiry_slot` as before. So the executor never votes, and every start copies the close. Only the refusal's value could change.

**Wrong guess.** The seed enables history gaps, but the refusal was newer than every checkpoint, and no transfer omitted it.

**Fix.** `replay_log` merges the refusal states of an intent's records with `RefusalState::merge`, which keeps the value of the latest view and the earliest block. Within one process each state includes the earlier ones, so the result
differs only after an interrupted start. With the fix, the seed's faults are unchanged, and every refusal has slot 501.

**Not chosen.** Restoring the state before the close is appended would also work, but every later change to `Voting::restore` would have to keep that order.

**Tests:** `close_of_an_interrupted_start_keeps_the_earlier_refusal_state`, and the scenario `interrupted_start_keeps_the_accepted_value_of_a_refusal` with the mutation `accepted-value-not-replayed`.
