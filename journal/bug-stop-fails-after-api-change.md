# The emergency stop reached no executor after a change of the API's address or authority

**Found by** independent testers (models): `stop_fails_after_api_change` and `migrate_disables_emergency_stop`.

**Cause.** `apply` and `migrate` rewrite the clients' files at once, and executors keep their port and certificate until a restart.

**Fix.** `apply` keeps each replaced URL in `previous-endpoints.toml`, until a later `apply` has reached the executor at the new one. Commands add those to their seeds, and discovery already prefers
a seed at which the present machine replies. After `migrate`, commands also trust the authority in `before-0.5.0`.

**Rejected.** The [limit to a minority](bug-apply-removes-quorum.md) alone leaves two reachable executors once a third fails, while four vote. Keeping the old URL in `client.toml` until the restart fails once all
have restarted, and 0.5.0 rejects a further key in that file.

**Cost.** An earlier URL that drops packets delays a command's discovery by about 2 s until it is removed. The first stop requests do not wait for that.

**Tests.** `commands_reach_executors_that_still_run_at_their_previous_urls` and `command_trusts_the_authority_from_before_a_migration_while_the_old_files_are_kept`.
