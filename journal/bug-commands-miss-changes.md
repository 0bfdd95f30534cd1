# Changes that a command dropped, blocked or repeated

**Found by** independent testers (models).

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After `token revoke` of the last token, `apply` failed, so the token still worked. | A file without `[[token]]` stood for the default tokens. | Not once the document has none. | `revocation_of_the_last_token_leaves_no_pending_change` |
| After `replace`, every `apply` failed if a region was an inline table. | The edit moved the region behind its siblings. | It stays inline. | `replacement_keeps_the_order_of_regions_that_are_inline_tables` |
| A repeated `token rotate` advised removing the secret in use. | The message omitted the steps before that. | It names them. | `secret_that_the_other_copy_has_revoked_is_an_increase` |
| `apply` printed "no changes" while it put a revocation in force. | It compared only with the directory's document. | It also lists the changes against the executors'. | `commands_reach_executors_that_still_run_at_their_previous_urls` |
| `apply_ignores_region_of_later_group`: exit code 0, and nothing signed. | Only the first group's regions were compared. | Each executor's is listed, and the contents decide whether to sign. | `region_of_a_machine_in_a_later_group_is_listed_and_signed` |
| `replace_wait_repeat_issues_new_keys`: the advised repetition ended the new machine. | An `apply` in between removed the replacement's marker. | Only `replace` removes it. | `replaced_machine_catches_up_and_the_old_one_is_refused` |
| `replace_keeps_old_machines_node`: the old machine's second Solana node could decide a landing. | A move kept `own_fallback_rpc_url`. | It is removed, unless another executor uses it or an option names a new one. | `moved_executor_keeps_no_second_solana_node_of_the_old_machine` |
| A first start that was killed while it formatted its volume never formatted it. | The identity existed already. | A marker file shows an incomplete formatting, until anything else opens the directory. | `interrupted_formatting_resumes_unless_the_directory_was_opened` |
| If the executors' limits differed, a reduction of `[limits]` after `migrate` missed every token with a table. | The merge copied the inherited values into those tables. | Only keys that an executor had written stay. | The test of differing limits in `migrate_command.rs`, which had expected the copy |
