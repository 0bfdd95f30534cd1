# Metrics without a token, ids that are dot segments, and replaced certificates

These come from the project's own records.

**`/metrics` showed token names, caps and balances to anybody who reached the port.** Those series now need the `read` scope, unless the
API listens only on loopback. The path still needs no token. A Prometheus without one loses the alerts on caps and balances, so
`quorate_scrape_restricted` raises an alert of its own. Test: `restricted_scrape_has_no_token_name_cap_or_balance`.

**HTTP clients remove `.` and `..` from a path**, so those ids could not be read or settled. `@.` and `@..` are no valid ids, and now
stand for them. Test: `ids_that_are_dot_segments_are_read_and_settled`.

**A bot accepted a replaced machine's certificate at the old address**, and gave it its token, because it trusted every certificate of the
cluster's authority. `replace` now writes each bot a `ca.pem` in which that authority has a name constraint against the old host. A new
machine at that host gets its certificate from a new authority, which the file holds too and which the cluster's authority cross-signs,
so earlier files still work. No SDK changed. A list of revoked hashes was rejected, because curl, browsers and Prometheus would ignore it.

Python, curl, Node.js and Go were run against clusters that 2571404, 7eb1caa and this version had created. All reject the old certificate with the new file.
Cost: Go counts the cross-signed certificate against the path length of 0 in the two earlier releases' authorities, so with such an earlier
file it rejects a new machine at the same host. A host that several executors share is excluded only once all of them are replaced, and the
command says so. Tests: `bot_rejects_every_certificate_of_a_replaced_machine_and_its_earlier_file_still_works` and
`host_that_two_executors_share_is_excluded_once_both_are_replaced_and_added_authorities_stay`.

**Found in that fix** by an independent tester (a model). replace_locks_out_grpc_clients: BoringSSL has no constraints on IP addresses, and rejects
every certificate under an authority that has one, so `grpcio` with the new file reached no executor. second_replacement_breaks_earlier_ca: a constrained
file also rejects the next machine at an excluded host, before the bot can get the new file. A bot's `ca.pem` therefore has no constraint. They are
in `authority/ca-strict.pem`, which the operator hands out, and the run above was with that content.

**The default file.** Each certificate now has a further DNS name, which follows from its machine's peer key, and `replace` excludes that name in every `ca.pem`. BoringSSL
supports constraints on DNS names, and the next machine at the host has another name, so neither regression returns. One authority per machine was the other plan, but it
needs a chain that grows with each replacement.

**Open.** A certificate from 6ec0838 or earlier has no such name, and only `ca-strict.pem` rejects it. Its replacement gets one. New certificates for all executors under a new authority would exclude it,
but a bot with that `ca.pem` would reject every executor that has not restarted yet. That was not built. Expected failure:
`known_issue_default_file_accepts_a_replaced_machine_of_an_earlier_release`.
