# The signing library

**Problem.** Every executor signs every intent, and the signature is three quarters of a build. The libraries differ by
a factor of two, and the binary must run on any x86-64 or aarch64 server.

**Measurement.** `cargo run --release -p quorate-transaction --example library_benchmark` alternates the libraries in
batches of 256 signatures of 1,150 bytes, and asserts that their signatures are equal. Three runs on a shared AMD EPYC
(family 26) virtual machine, fastest / median batch, in microseconds:

| library | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| aws-lc-rs | 14.2 / 17.4 | 10.7 / 14.6 | 11.0 / 16.0 |
| graviola 0.4.6 | 13.8 / 16.6 | 11.1 / 14.3 | 11.4 / 15.1 |
| ed25519-dalek 3.0 | 26.5 / 31.8 | 20.4 / 27.1 | 20.1 / 28.6 |

**Choice: aws-lc-rs.** graviola's median was 2% to 6% lower, and its fastest batch was slower in two of three runs: a tie
within this machine's noise. It asserts ADX, AVX2 and AES on x86-64, and AES, PMULL and SHA-2 on aarch64, so it panics
on a virtual machine with a conservative CPU model. aws-lc-rs selects its code at run time and is already linked for
TLS. Only x86-64 was measured. `sign_us` in benchmark reports times aws-lc-rs.

**Batches: crypto_mb.** `mbx_ed25519_sign_mb8` multiplies eight scalars at once with AVX-512 IFMA. The same benchmark,
three runs, fastest batch, in microseconds per call:

| call | run 1 | run 2 | run 3 | per signature |
| --- | --- | --- | --- | --- |
| aws-lc-rs, 3 messages | 33.0 | 33.1 | 32.8 | 11.0 |
| crypto_mb, 4 | 40.9 | 39.8 | 40.2 | 10.1 |
| crypto_mb, 6 | 50.4 | 48.7 | 50.3 | 8.3 |
| crypto_mb, 8 | 59.5 | 58.3 | 58.9 | 7.4 |

A call costs about 22 µs plus 4.6 µs per message, so three messages would take 36 µs, and the library is used from four
on. A shard waits to fill a batch only under a recurring backlog, so an idle executor signs as before, and the gain comes when requests queue.

On a whole cluster, one binary (commit `f53ed75`) ran `capacity.toml` for 6 s without and with the library, alternately,
on an otherwise idle machine with 32 vCPUs:

| offered | figure | without | with |
| --- | --- | --- | --- |
| 40,000/s | p99 in us-east, ms; no miss in any run | 44.2, 43.8, 43.7 | 43.6, 43.6, 43.4 |
| 100,000/s, an overload | landed in time per second | 60,700, 58,600, 60,200 | 65,900, 61,900, 63,600 |

The gain is 6%, far below the signer's own third. In a profile of saturated shards every batch did reach the library,
but signing was then only about a fifth of their time.

The library is loaded at run time, so the binary builds and runs without it. Intel's shared library needs four runtime
libraries of Intel's compiler, so the script links the static archive into a shared one. We expected the linker to drop
the archive's references to OpenSSL, but its dispatcher keeps them, so the result links `libcrypto.so.3`. The function
takes the public key as an argument, and signing one message under two public keys would reveal the secret. Only
`SigningKey`, which derives one from the other, can reach it. A start compares all lanes with RFC 8032 and with
aws-lc-rs, and a property test compares 500 batches of random keys and lengths.

**What is left.** Ed25519 hashes the message twice, and crypto_mb does so one lane at a time: that is the 4.6 µs. Its
internal multiplication with an eight-lane SHA-512 reached 3.7 µs per signature in an earlier experiment, but needs
internal symbols and an RFC 8032 of our own, where one error leaks the key. It is not shipped.
