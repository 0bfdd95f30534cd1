# A replaced machine kept its open catch-up streams

- **Found by** an independent tester (a model), in 0.5.0.
- **It showed** as a new outcome that the old certificate read 42 s after `quorate replace`. A request on such a stream also ended a peer's process.
- **Cause.** Only the handshake compared the certificate with the cluster document, in both directions.
- **Fix.** A `PeerStream` keeps its certificate's hash, and each read and write compares it. `set_members` also shuts the socket down, because a peer that sends single bytes would never
  let a read return. A change of the address alone ends nothing.
- **Test.** `open_stream_ends_with_the_certificate_of_its_peer_and_outlasts_its_address` in `crates/quorate-transport/tests/stream.rs`
- **Cost.** One comparison of 32 bytes for each read and write.
