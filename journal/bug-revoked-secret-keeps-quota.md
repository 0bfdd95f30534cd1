# A revoked secret kept its streams, its calls and its token's quota

- **Found by** an independent tester (a model), in 0.5.0. The same tester read the long poll, the cancelled reads and the offers below as leads.
- **It showed** as `rate_limited` for the new secret of a rotation, 75 s after the old one with its 4,096 idle streams was revoked.
- **Cause.** A token was checked when a request or a message arrived, and never afterwards.
- **Fix.** `TokenTable::set_tokens` wakes every connection, stream and waiting call, and each checks its token again.
  - Streams and reads end with 401. A waiting submission gets `pending`, because an error would say that it had no effect.
  - HTTP/2 does not poll an unread stream, so a connection that still has a revoked request after 1 s closes. Another token's request takes over a revoked token's connection.
  - A request is authenticated again after its body, which may take 5 s, and a queued stop, resume or offer after its wait.
  - Waiting calls count per secret, because the engine keeps a waiter for up to 60 s.
  - A cancelled read keeps its token's permit until its thread ends. All tokens share one concurrent offer of a document and the authority has four, so a leaked token cannot delay its revocation.
    The reloader reads its files also while offers keep arriving.
- **A wrong guess.** Closing an idle connection at once broke the next request of a client that went on with its new secret. `tokens_rotate_without_a_restart` showed that.
- **Tests.** `crates/quorate-gateway/tests/api/revocations.rs`, and `cancelled_reads_keep_their_share_of_the_blocking_threads`
- **Cost.** A bot that still uses the old secret gets no answer to its open calls, and must settle them with the new one.
