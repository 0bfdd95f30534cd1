# The socket to the simulated ledger survived neither an ICMP error nor a late route

Covers `ledger_icmp_error` and `late_ledger_route`. An independent tester (a model) found each.

**How it showed.** One "fragmentation needed" or "prohibited" ended all five executors. An executor that started before its route existed never reached the ledger.

**Cause.** The socket is connected. It therefore reports ICMP errors, of which only three were ignored, and keeps the source address of its start.

**Fix.** Every receive error is a lost datagram and is logged when it changes, and a send is repeated once after any error. While no pong arrives, the socket connects again
if the routes give another source address. A start needs no route.

**Rejected.** Reconnecting after every silent second changes the port, so a link with a longer round trip would never get a pong.

**Tests.** `crates/quorate-ledger/tests/path_faults.rs`.
