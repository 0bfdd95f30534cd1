# A transport retransmitted after the emergency stop

**Found by** an independent tester (a model). After a loss of packets, QUIC retransmitted a transaction up to 915 ms after a confirmed stop, and it landed.

**Cause.** Only the deadline reset a stream or abandoned a request. An abandoned request's TCP connection was closed in the ordinary way, after
which the kernel goes on retransmitting, also past the deadline.

**Fix.** Every copy holds a permit of `SendGate`. A stop, the executor's own or a majority's, closes the gate and waits until the permits are
returned, before the heartbeat that acknowledges it leaves. Connections to endpoints have `SO_LINGER` 0, so closing one discards its bytes.
reqwest gives no access to its sockets, so endpoints use hyper's client.

**Cost.** Endpoints speak only HTTP/1.1, without compression of their replies.

**Tests.** `tests/solana/stopping.rs` in `quorate-ledger`.

**paused_executor_retransmits_tcp.** Another independent tester (a model) paused an executor while an endpoint lost packets. Its kernel delivered the request 1.3 s after a confirmed stop, or 3 s after the deadline, because only the process
resets a connection. `TCP_USER_TIMEOUT` now makes the kernel give up after its first retransmission timeout (`kernel_ends_a_request_whose_packets_are_lost`). That retransmission and the tail loss probe before it
remain, because no socket option suppresses them. The cost is a new connection after each such timeout.
