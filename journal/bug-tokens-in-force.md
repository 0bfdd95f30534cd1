# Tokens in force

Reports: invalid_tokens_file, rotation_doubles_rate, call_counter_drops. An independent tester (a model) found them.

**Symptom.** An executor with a cut or outdated `tokens.toml` kept accepting a revoked token, and `status` showed nothing. During a
rotation each secret had the token's whole rate, and the token's call counter fell when the previous secret was revoked.

**Cause.** The gateway only logged a failed reload, and nothing compared the executors' tokens. It kept a token's usage by secret.

**Fix.** The status has the reload's error and a hash of the tokens in force. `quorate status` lists `reload_failed` and
`tokens_differ`, and `quorate_tokens_hash` feeds an alert. The hash stays out of the heartbeats' configuration hash, because an executor
with other tokens still votes, and would otherwise lower the margin. Usage is kept by name.

**Tests.** `tokens_rotate_without_a_restart` and `both_secrets_of_a_rotation_share_one_rate` in `crates/quorate-gateway/tests/api/http.rs`,
and `executor_with_other_tokens_or_an_invalid_file_is_a_problem`.
