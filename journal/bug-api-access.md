# Metrics without a token, ids that are dot segments, and replaced certificates

These come from the project's own records (rows 29, 59 and 28 of the list that models compiled from them).

**`/metrics` showed token names, caps and balances to anybody who reached the port.** Those series now need the `read` scope, unless the
API listens only on loopback. The path still needs no token. A Prometheus without one loses the alerts on caps and balances, so
`quorate_scrape_restricted` raises an alert of its own. Test: `restricted_scrape_has_no_token_name_cap_or_balance`.

**HTTP clients remove `.` and `..` from a path**, so those ids could not be read or settled. `@.` and `@..` are no valid ids, and now
stand for them. Test: `ids_that_are_dot_segments_are_read_and_settled`.

**Open: a bot accepts a replaced machine's certificate at the old address.** Revocation needs a list of certificate hashes in
`client.toml` that all three SDKs enforce, or a second authority that bots trust during a change. Neither was built. Expected failure:
`known_issue_bot_accepts_the_certificate_of_a_replaced_machine`.
