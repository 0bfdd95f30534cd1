# Landed intents were reported as rejected after a revocation

**Found by** an independent tester (a model). After a token's revocation, the Python SDK raised `RejectedError` for intents that had landed.

**Cause.** All three routers assumed that a stream which ends with an error code has first replied to every call that it took. grpclib
discards buffered messages when a reset follows the trailers, and any transport can lose them.

**Fix.** A copy that was sent and has no reply is in doubt, whatever ends its stream. Python ignores a reset that follows the trailers,
so it still reads the replies before them. A stream that ends with 408 now counts as a lost connection.

**Cost.** A call whose 401 is really lost ends with `InDoubtError` instead of `RejectedError`.

**Tests.** The scenario `unanswered_copy_stays_in_doubt_after_a_revocation` runs in all three SDKs. It replaces a step of
`revoked_token_fails_at_once` that demanded the wrong answer. The three tests of that name against a server now permit one call in doubt. Python also has `test_messages_before_an_error_and_a_reset_are_delivered` and
`test_stream_that_ends_with_a_request_timeout_is_opened_again`.
