# Leaders, providers and sending services that differ from a test validator

An independent tester (a model) reported these. Each fix covers its kind, and the tester's scripts for the first six pass on a validator.

| report | fix |
| --- | --- |
| Frankendancer rejects the QUIC certificate | The certificate equals agave's byte for byte. The key exchange is X25519 alone and datagrams are off, as in agave's client. A rejected handshake is a warning. solana-tls-utils would have brought ring, an X.509 parser and the key pair crates for 249 constant bytes. Not run against Frankendancer. |
| No User-Agent; an error's body is discarded | Both clients share their defaults: a User-Agent, configurable headers, and the provider's message, redacted. They also trust Mozilla's roots, because the verifier failed to start in an image without any, even for `http` URLs. |
| Dead pooled connections are tried in turn | A timeout replaces the whole pool, once per pool. Idle connections last 30 s. |
| A late block counts as skipped | Banks record which slots are known to have a block. A denial of one is retried every 150 ms for 2 s. |
| An expired key with the status 200 | The codes 401, 403 and 419 are failures. So is any rejection after four different transactions without a success, which covers codes that nobody has listed. |
| A tip from a lookup table | The ingress pins four bytes of each relevant tip account, and those keys stay static. A list in the configuration would have had to be equal on all executors, which use different services. |
| A new cluster with an old key pays again | A new data directory checks the fee payers' newest 1,000 transactions before it reads any state. `init` itself makes no calls. |

## Leads from reading

| lead | result |
| --- | --- |
| A cold start skips a landing if the index omits it and a top-up restores the stored balance | Only if the index omits the top-up too (`landing_before_an_exact_top_up_is_skipped_only_if_the_node_omits_both`). That was also so without stored balances, whenever the node had an earlier transaction, so a revert would not close it. No account field counts transactions. Such a node is one that omits a landing, and a wrong answer needs three. |
| `RejectedError` after an accepted backup whose table has left the cache | The SDKs did rely on the cache. A request at its deadline now gets `lookup_table_unavailable` only after a quorum has denied its id. |
| A burst within an endpoint's limit is rejected | Not reproduced (`burst_within_the_limit_of_an_endpoint_is_sent_at_once_and_is_no_backlog`). |
| A slow endpoint that works is marked down | Real: requests that were abandoned after their landing counted against it. They no longer do. |
| A memo that would succeed is rejected | True, and now the rule; see `bug-token-batch-evades-limits.md`. |
