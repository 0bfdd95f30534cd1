# Each restart warned of malformed or unauthenticated datagrams

A model saw it in the runs on separate machines.

**Cause.** Until the handshake ends, a peer's datagrams belong to the session of the previous process, and fail authentication.

**Fix.** Such datagrams are reported one interval later, and only if no session has begun by then.

**Test.** `invalid_datagrams_need_a_warning_unless_a_handshake_follows_them`.
