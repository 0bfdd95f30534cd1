# What no protocol can promise

[Guarantees](../docs/concepts/guarantees.md#what-no-protocol-can-promise) lists these limits, and the simulator's `impossibilities.rs` runs the first two.
Each argument gives two executions that an executor cannot tell apart, in one of which it must act.

**A landing before the deadline.** Take an execution in which a transaction is sent in time and lands at once, and a second that differs only in that the network
holds the bytes past the deadline. They are equal up to the send, and afterwards no executor can recall the bytes. So a protocol that ever sends can land late,
until the only bound that the ledger checks: the expiry. That is why a stop is final only after the expiry.

**A send before the deadline, after a pause that no clock counts.** Take an executor that is about to send in time, and a second execution in which its virtual machine
stands still at that point until the deadline has passed. Its memory, its clocks and its input are equal in both, so it sends in both. Asking a peer first only moves the point to after the reply.

**A true "unknown" from three executors whose ledger nodes lag.** Take a partition with a clone on the other side, and let this side's nodes replay the chain a minute late. For that minute
it sees an execution in which two executors have crashed and the chain is on time, and in which it answers "unknown". Block timestamps drift by as much, so only a
transaction per read could tell the two apart. A side whose nodes stop, or report a newer slot than they supply, [answers `pending`](../docs/internals/protocol.md#outcomes-and-answers) instead.

**The request of a landing whose every copy is destroyed.** A block has only a hash of the id, and no token. Let three executors land an intent while the other two are cut off. Two
of the three then lose their disks, and the third's record is damaged after its log has dropped it. No byte of the request is left, so nothing can restore the token or the id. The executors end in the same state if a
thief has sent that transaction, so an alarm could be false. The landing stays `submitted`, and has `has_lost_request`; its exports exit with 3. A theft beside damaged records still raises the alarm if three executors
have run since before its pin and have kept their records or logs.

**One signature per id, in one round of votes.** A vote names signed bytes. Give two executors different requests at the same moment. Until a message has crossed between them, each sees
an execution with its request alone, in which it must sign. Only a further round trip before every signature would avoid that. At most one of the two versions is sent.

**Safety against a copy of memory.** Both copies have one incarnation and the same keys, and neither has started. Put each beside two peers, across a partition. Each side sees an
execution in which the other two executors have crashed, and in which it must land a new id at once. Given one id with two actions, both land. A copy of the disk differs: it must start, and a start can wait for the ledger.
