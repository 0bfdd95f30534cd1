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

## Eight-lane SHA-512

Ed25519 hashes the message twice, and crypto_mb does so one lane at a time: that is the 4.6 µs. A wrong nonce leaks the key, so the options differ in what must hold for the nonce to be right.

| option | µs per signature, quiet | the nonce is right if |
| --- | --- | --- |
| crypto_mb's internal multiplication, with an RFC 8032 of our own | 3.7 | our cryptography is. Not shipped. |
| Replace the archive's SHA-512, and write all eight digests in the eighth call | 3.2 | crypto_mb reads no digest before its loop ends. Otherwise it signs with the nonce zero. This was the prototype. |
| **Replace it with a SHA-512 that predicts its inputs** | see below | the eight-lane hash of `commonware-cryptography` is. Chosen. |

The first of eight calls hashes the eight inputs that it expects: the seeds, the nonces' inputs, or the challenges', whose points crypto_mb has by then written to the caller's buffers. Each call returns a digest
at once, and takes it from that batch only if its own input is equal byte for byte. Another order of calls therefore costs time and changes no result; `batch-signer` tests 144 changed sequences.
The seeds are hashed together too, which the prototype could not do, and that pays for the comparisons.

On a machine with a load average of 120, the fastest batch of eight took 37.6 µs, when aws-lc-rs took 15.0 µs for one. That is 0.31 per signature, against 0.30 for the prototype and 0.67 before. A call
costs the same for any number of lanes, so the library is used from three messages on.

Three further checks cover the hash and Intel's code. The archive's hash and the lock file are pinned. A start compares 128 signatures with aws-lc-rs, with every length of the last block and each lane as the longest.
Each thread then compares one lane of every 64th call before it returns any of its signatures, and a difference ends the use of the library. A defect of one executor could not leak a key even without them, because only its digest leaves it. One that a quorum shares
would be sent until a sample shows it, so the test at the start is the real protection.

An independent tester (a model) reviewed it. 82,688 signatures equalled OpenSSL's, at every length up to 4,199 and on four threads, and a scan of the memory after a call found no secret.

The hash is linked into the library and not into the executor: `commonware-cryptography` has 136 dependencies. The library has a new name, so that neither an executor nor the installer takes the old one for it.

## Without AVX-512

`library_benchmark` on a quiet AMD EPYC (family 25, model 1), the fastest batch of each of three runs, in microseconds:

| signer | 1,150 bytes | empty message |
| --- | --- | --- |
| aws-lc-rs | 13.51 to 13.52 | |
| **`ED25519_sign` of aws-lc-sys** | 13.25 to 13.27 | 8.96 to 8.98 |
| graviola | 13.17 to 13.18 | 8.77 to 8.79 |
| ed25519-dalek | 23.8 to 23.9 | |

The direct call saves the wrapper's allocations, and its update of a reference count that all workers share. graviola keeps the expanded key, which is its whole lead, and still panics on old CPUs.
I expected its AVX2 SHA-512 to gain a microsecond, because aws-lc takes the scalar one on AMD. Both take 4.3 µs for the message.

So two thirds are s2n-bignum's curve arithmetic, which both libraries share, and a third is hashing. A four-lane SHA-512 would save about 2.5 µs (estimated), and a batched inversion about 1. No library offers either with that
arithmetic. dalek takes another hash, but its curve is 10 µs slower. aws-lc and graviola compile their hash in, so the prediction above cannot reach it. Composing RFC 8032 from s2n-bignum's functions would be our own cryptography.
What is left is to sign fewer copies.

## Beside a busy sibling

Those figures are of an idle core, and under load two vCPUs share one. `library_benchmark 32` on the same kind of machine, one run, the median batch in microseconds:

| signer | 1,150 bytes | empty message |
| --- | --- | --- |
| `ED25519_sign` of aws-lc-sys | 21.46 | 13.87 |
| **graviola** | 20.61 | 13.72 |

Its AVX2 SHA-512 has fewer instructions, which counts only when a sibling competes for the core. So a key now uses graviola where `is_cpu_supported` says so, and aws-lc elsewhere and as the reference for crypto_mb.

`commonware-cryptography-curve25519`, `solana-ed25519` and `ed25519-simd` were looked at too, but not timed: none offers a call that signs several messages, and no Rust library that was found has a four-lane SHA-512 for AVX2.
