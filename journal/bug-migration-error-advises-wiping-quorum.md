# A migration's advice destroyed the only disks with the outcomes

**Found by** an independent tester (a model). One machine crashed before its commit, and the operator tried to go back. The first executor then advised emptying the four migrated directories, three of which had served.

**Cause.** One message covered every voided preparation. `--undo` looked for migrated data only on the operator's machine, and a further `migrate` deleted `undone-0.5.0`.

**Fix.**

- The first executor collects every reply. Only the release that has a quorum of the directories can have served since the preparation. Beside a migrated quorum it starts and names the old directories;
  otherwise it names the migrated ones. The advice is to move data, never to delete it.
- `--undo` fails if an executor answers under the new authority, or if the old files lack a key or permit a bot more. A further migration would otherwise restore a revoked token.
- `undone-0.5.0` is renamed instead of deleted.

**Not changed.** The first executor still waits for a participant that is down, because only it can complete that commit. After `replace` of that machine it needs a restart. The other three serve meanwhile.

**Tests.** `minority_at_which_the_earlier_release_has_run_does_not_commit_and_the_quorum_starts` and `quorum_at_which_the_earlier_release_has_run_does_not_commit_and_the_advice_keeps_its_data` replace a test that expected
the old advice. `undoing_reverts_no_key_or_revocation_and_a_further_migration_deletes_no_file` and `migration_is_not_undone_while_an_executor_runs_with_its_files` cover the command.
