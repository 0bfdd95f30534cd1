# The whole machine's profile, and the interfaces' times

## Problem

On one 32-core machine the rate is limited by the sum of five executors, the bots, the emulator and the ledger, but earlier profiles covered only the executors. HTTP/1.1, TLS, forwarding, the
SDKs and the signer's lanes had not been timed since the batch path. **No speed change came of this entry:** wrong answers were open until the time for new work had ended.

Unless a section says otherwise, the figures are from a release build of 8d8fd105 on a quiet 32-vCPU AMD EPYC machine without AVX-512. No run had a violation.

## The whole machine

`perf record -a -g -e cpu-clock` ran for 2.5 s at the top of `surge.toml`, before its fault, and for 3 s at the top of `many-bots.toml`, once each, with pinned threads. The host withheld under 0.4 vCPUs. The
runs ended after 8 s, and missed 40 and 44%. The table has shares of all samples, because the sampling may have started late and outlasted the load.

| Threads, % of the machine's samples | `surge.toml` | Of which in the kernel | `many-bots.toml` | Of which in the kernel |
| --- | --- | --- | --- | --- |
| Workers: signatures | 28.7 | 0 | 12.0 | 0 |
| Workers: the rest | 39.3 | 4.1 | 19.0 | 2.9 |
| Gateways | 8.5 | 2.5 | 29.2 | 14.0 |
| Logs | 2.2 | 1.8 | 1.9 | 1.6 |
| Stores, scanners, receipts, sums and feeds | 4.6 | 2.3 | 2.2 | 1.4 |
| Bots | 9.7 | 3.1 | 30.6 | 11.8 |
| Emulator | 4.1 | 3.2 | 2.9 | 2.4 |
| Ledger | 2.3 | 1.4 | 1.9 | 1.4 |

**`surge.toml` is the workers' job.** Beside the signatures their largest function is `memmove`, with 5.8% of their time and over 40 callers. The caps' tree searches follow with 1.7%.
The testbed is 16% of the machine, so meeting its budget would free about one CPU.

**`many-bots.toml` is the messages' job.** The bots and the gateways take 60%, or 80 and 76 us per offered intent, against 9 and 8 in `surge.toml`. Nearly half of that is the kernel's, mostly the
loopback path of each segment and datagram. At 100,000/s they need 15.6 CPUs. The workers took 81 us per offered intent while 55% landed, so they would need about 14. With 2.5 for the rest that is all 32
CPUs without any slack, and the static plan leaves the workers 10. One reply per 40 ms would remove an estimated eighth of the messages, which is too little.

### Inside the workers

This is a build without link-time optimization, on a busy machine with AVX-512, under the mix of `surge.toml` at a steady 100,000/s. The figures are us per offered intent for all five executors, of 91.

| Part | us | Its largest parts |
| --- | --- | --- |
| Shard passes | 48.5 | Input 17.3, advancing 15.1 and effects 8.9. Across those, the caps' claims and settlements are 8.3, finishing the members of batches 4.8, and encoding the log 2.4. |
| The network job | 18.6 | Decoding 4.7, the caps' reports 2.8, system calls 2.5, encoding 2.1, encryption 1.3 |
| Signatures | 11.0 | 3.7 each |
| Builds | 9.6 | Strategies 2.2, compiling 2.2 |

The network job is serial. At 3.7 us per executor it would be busy for three quarters of the time at 200,000/s, and would end near 270,000/s.

That build misleads about small functions. It spent 4 us on a signature's base58 text, where a release build spends 0.25.

### The signer's lanes

A counter in `sign_messages`, on the same busy machine, one run per rate. Queues fill the lanes, so a quiet machine will have fewer at the lower rates.

| Intents/s | Signed singly, % | Mean lanes of the other calls, of 8 |
| --- | --- | --- |
| 500 | 98.7 | 3.2 |
| 40,000 | 3.1 | 7.1 |
| 100,000 | 0.5 | 7.8 |

### Allocators and pages

**Wrong guess: the allocator.** It had 7% of the workers' samples, and a third of those were in mimalloc's path for aligned blocks. An executor also outgrows its 384 MiB of huge pages in a cascade.

Alternating runs on the busy machine differed by 8%. So each variant ran on one executor of New York and one of Frankfurt, beside their unchanged neighbours in the same cluster, and then on the
other two. `--executor-binary` with a wrapper script does that.

| Variant | CPU time, % of the neighbour's | Mean |
| --- | --- | --- |
| `mi_malloc` instead of `mi_malloc_aligned` | 100.3, 98.6, 101.3, 102.1 | 100.6 |
| 900 MiB of huge pages | 95.6, 102.1, 101.7, 94.6 | 98.5 |
| jemalloc 5.3 with huge pages | 99.9, 98.6, 97.9, 97.9 | 98.5 |

None was kept. The samples are probably the first miss on a cold block, which any allocator has.

### Not tried

- **A thread that only builds, at a low priority on the gateway's CPUs.** It would hold no shard, which is what made [a worker there](cpu-per-intent.md#the-prototype) fail. By an estimate from the idle time of those
  CPUs, it adds up to 6% to the workers in `surge.toml` and 30% in `many-bots.toml`. It must stop taking builds while the gateway is saturated.
- A lock and a socket per link, and the caps' reports outside the network job.
- Segmentation offload for the backups' datagrams.

## The interfaces

Each cell lists its runs, of 3 or 4 s. Latencies are p99 in ms from New York, whose floor is 41.25.

| Through `quorate bench` | Missed | p99 | Bots, us | Five executors, us |
| --- | --- | --- | --- | --- |
| gRPC, 500 liquidations/s | 0 | 43.0 | 514 | 4,187 |
| HTTP/1.1, the same | 0 | 43.1 | 480 | 4,157 |
| **HTTP/1.1, 20,000 liquidations/s** | **0, 0, 0** | 44.5, 44.6, 44.3 | 72, 73, 70 | 415, 417, 404 |
| HTTP/1.1, 20,000 `instructions`/s | 0, 0 | 50.8, **143.5** | 93, 96 | 427, 437 |
| gRPC, 500 `instructions`/s | 0 | 43.0 | 494 | 4,138 |
| gRPC, 40,000 liquidations/s | 0, 0 | 44.7, 44.8 | 39, 40 | 303, 313 |
| gRPC, 40,000 `instructions`/s | 0, 0 | 44.9, 46.2 | 44, 46 | 309, 320 |

With `instructions` the HTTP bots use 1.9 CPUs, which is the likely cause of the 143.5 ms.

**A bug of the testbed.** Without pinning, HTTP/1.1 at 20,000/s missed everything, because the generator took one thread for up to 50,000/s of any protocol and fell 2 s behind. With a thread
per 5,000/s, two such runs missed nothing on a busy machine.

### The SDKs

One process against `quorate dev`, with each SDK's `throughput` benchmark.

| Load | Landed | Answer p99, ms | us per intent | The same on a busy Zen 5 |
| --- | --- | --- | --- | --- |
| Python, 500 liquidations/s | All | 93 | 675 | All; 722 us |
| Python, 16,000/s | All | 121 | 52 | |
| **Python, 20,000/s** | **91.6%**, all, all | 899, 364, 227 | 54, 51, 48 | All; 38 us |
| Python, 10,000 `instructions`/s | All | 128 | 95 | All of 12,000/s; 66 us |
| TypeScript, 500 liquidations/s | All | 91 | 771 | All; 1,099 us |
| TypeScript, 25,000/s | All | 125 | 42 | All; 41 us |
| TypeScript, 15,000 `instructions`/s | All | 154 | 80 | All; 73 us |

At 500/s the time includes the benchmark's wake-up in every millisecond. Python's target is its limit on this machine: 20,000/s need 50 us, and it fired 18,700 to 19,700/s.

### TLS

The TypeScript SDK against five executors on loopback, with and without `loopback_tls`, in two alternating runs.

| Load | Answer p50, ms: plain; TLS | Client, us | Five gateways, us |
| --- | --- | --- | --- |
| 500 liquidations/s | 4.4, 3.9; 4.7, 4.4 | 837, 800; 914, 890 | 293, 260; 322, 314 |
| 20,000/s | 9.3, 11.0; 11.6, 10.7 | 49, 51; 57, 51 | 28, 24; 28, 26 |
| 10,000 `instructions`/s | 9.7, 9.7; 20.2, 9.9 | 117, 116; 125, 114 | 52, 48; 51, 53 |

All landed. TLS adds 0.4 ms to an answer at a low rate, and under load is within the noise, apart from one run of `instructions`.

### Forwarding

15,000 liquidations/s, one run each under `perf`. The SDK sends to the owner, and with two groups half of the HTTP/2 calls are forwarded. Two groups run unpinned.

| Groups | Protocol | All gateways, us | p50 above the floor, ms | p99 above it |
| --- | --- | --- | --- | --- |
| 1 | gRPC | 69 | 1.9 | 2.7 |
| 1 | HTTP/2 | 114 | 2.2 | 3.2 |
| 2 | gRPC | 109 | 2.6 | 31.8 |
| 2 | HTTP/2 | 171 | 3.1 | 57.5 |

HTTP/2 adds 45 us with one group and 61 with two, so a forwarded call costs about 30 us more than one to its owner. That is a difference of single runs. Nothing missed, and the testbed was late for 3 to 5% of
its events in both runs with two groups.

### The export

900,000 outcomes with caps, written to a file. An export without rows takes 1.0 to 1.1 s, which is its wait for a checkpoint. The host withheld about half a vCPU.

| Format | Whole command, s | Per million without that wait | The command's CPU time | The executors', with their idle load |
| --- | --- | --- | --- | --- |
| JSON, 537 bytes per row | 2.8, 3.1, 3.0 | 2.0, 2.3, 2.1 | 2.9 to 3.1 | 3.7 to 4.1 |
| CSV, 286 bytes | 2.0, 3.0, 2.8 | 1.1, 2.2, 2.0 | 2.9 to 3.0 | 3.2 to 3.9 |

**The target of 1 s is missed by a factor of two on this machine.** On the busy Zen 5, one run took 1.9 s for JSON and 2.9 s for CSV, beside a wait of 1.2 s. Its profile is flat: JSON's escaping and freeing the rows'
strings lead in the command, and base58 in the executor. No thread was busy for over 0.7 s, so the pipeline's depth is the suspect: a token has two reads at a time, and a stream three pages of 1,000 rows. That was not tested.
