# Compiling messages without solana-message

**Problem.** An executor has 10 µs per intent beyond the signature, for everything: network, log, votes and the build.
The build's share is 3 µs. `solana_message::Message::new` alone exceeds it: it fills a `BTreeMap` of 32-byte keys,
searches the key list once per account reference, and allocates per instruction.

**Options.** `library_benchmark`, 26 keys in two instructions, system allocator, three runs on a shared machine, fastest /
median batch in microseconds:

| option | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| `Message::new` and `serialize`, without the compute budget and the memo | 3.54 / 4.20 | 2.74 / 3.84 | 2.87 / 2.95 |
| our compiler, with those, body decoding, limits and fingerprint | 1.21 / 1.40 | 0.77 / 1.22 | 0.81 / 0.84 |

Ours finds keys in a 256-byte hash table, sorts one integer per key (class, 55-bit prefix, index) and writes the wire
bytes directly into the buffer that is later signed and sent.

**Choice.** Our compiler, which saves 2 to 3 µs. The risk is a byte that differs from Solana's, so the Solana crates
remain the types of the interface and the oracle of the tests: a property test compares 3,000 generated legacy and
version 0 messages byte for byte, with keys chosen to share sort prefixes and hash buckets. `solders` recompiles the
golden vectors, and LiteSVM executes the transfers among them.

**Arithmetic.** The strategies first divided in 128 bits throughout. Using 64 bits when the product fits took a
rebalance from 3.28, 3.81 and 3.56 µs to 2.86, 2.94 and 2.88 µs (`build_benchmark`, fastest batch, alternating runs).
The `instructions` control, which has no arithmetic, was also about 0.2 µs faster in those runs, so part of that is noise.

**Not taken.**
- Strategies that write into a borrowed buffer instead of returning `Vec<Instruction>`. The allocator is under 3% of a
  build without its signature, and bots' existing code returns `Instruction`.
- LiteSVM as a dev-dependency. Version 0.16 pins `solana-address` to 2.6 and ours is 2.10, so the resolver rejects
  even a separate workspace with a path dependency on our crate. That test reads the golden vectors instead.

**Prefetching a batch.** A trader's account is three dependent cache misses away: trie node, leaf, data. A batch now
takes each step for all its requests before the next. `perf` on batches of eight (60% liquidations, 100,000 positions),
alternating runs on a machine with a load average of 30, in microseconds per transaction:

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| lookups, before / after | 1.41 / 0.87 | 1.17 / 1.01 | 1.17 / 0.76 |
| everything else over signing, before / after (this cancels the machine's speed) | 0.62 / 0.51 | 0.51 / 0.50 | 0.54 / 0.50 |

That is about 0.4 µs, close to the noise. The commit also inlines the key set's insertion, which was not timed alone.
Double parsing and allocation were suspected too, and were not worth a change: parsing the body is 0.5% of a build in
that profile, and the allocator under 1%.

**No allocation per intent.** `batch_benchmark` builds the actions of `surge.toml` with caps. Medians of three alternating runs on an AMD EPYC without AVX-512, in microseconds:

| | before | after |
| --- | --- | --- |
| build and digest | 3.55, 3.02, 2.67 | 3.88, 2.46, 2.45 |
| validation at the ingress | 0.71, 0.62, 0.59 | 0.63, 0.39, 0.39 |

The host was busy during each version's first run, when a signature took 15 to 17 µs instead of 13.2. Plans and bodies now reuse their vectors, the keys are ordered by counting instead of a sort, and the
validation computes a legacy transaction's size instead of writing it. The changes were not timed apart. In a profile the ordering gained about 0.15 µs, and the rest was spread. I had expected twice the gain: the allocator was never more than 0.1 µs.

**What is left.** The limit is 1.7 µs. The profile is flat: strategies 0.6, writing the bytes 0.4, the checksums and the digest 0.3, the cache misses of a trader's account 0.3, collecting the keys 0.2, the limits 0.2 and copies 0.3.
The next step would be strategies that write key indexes instead of instructions, at the price of a second interface beside `Plan`.
