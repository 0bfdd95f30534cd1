# A backup of the cluster directory could not take over after an upgrade or a replacement

**Found by** an independent tester (a model), and the related cases by a reviewer (a model).

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a lost copy's `upgrade finalize`, every command failed, so no token could be revoked. | `--supersede` rejected a higher `cluster_version`. | It takes that version and its slot. An executor rejects a successor with a lower one. |
| `--supersede` restored replaced machines. With three it ended the quorum, and with five it never saw the document. | The successor had this directory's peer keys, and the tokens followed from those. | It keeps each machine that this directory has not itself replaced, and asks for its files. It also calls the machines whose fetched keys are in `executors/`. |
| A rejected `apply` could leave its document at an executor that lacked the other copy's change. | It found other documents by offering its own. | An empty body is a query. 0.5.0 answers it too, and logs it as a damaged document. |
| A document that the command could not parse was ignored. | | It is an error. |
| `--supersede` restored a rotated secret without `--allow-increase`. | Only names, scopes and rates counted. | A further secret is an increase. |

**Cost.** If no quorum answers, `apply` waits for `--timeout-s` before it signs.

**Tests.** `crates/quorate-config/tests/takeover.rs`, `takeover_keeps_the_machines_that_the_lost_directory_has_installed`, `rejected_apply_leaves_its_document_at_no_executor` and
`executor_rejects_a_successor_with_a_lower_cluster_version`.
