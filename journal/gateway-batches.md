# Batches from the Rust SDK through the gateway

## Problem

At 80,000 intents/s the five gateways took 31.6 us of CPU time per intent together, and the busiest 7.3 against a target of 1.5. The bots took 34.4, against about 5 for the SDK.
[gateway.md](gateway.md) had shown that a call costs about 4 us, and that the rest is paid per message. A profile of an overloaded cluster added three costs:

- The generated Protobuf code takes a reference count or an allocation for each address, on both sides.
- Each stream's message, each datagram and each HTTP request locked and woke the shards by itself.
- At each change of an executor's health, the SDK visited every open call. With 100,000 of them and flapping executors, that was 55% of a bot's thread.

## Changes

1. `Intent` is encoded and decoded directly. A property test compares both directions with the generated message, also for merged and damaged bytes.
2. A gateway thread passes the calls and backups of all its connections to the engine once per pass. The backups of one message share one allocation.
3. The network thread wakes a connection once, after the last reply of its pass.
4. The SDK reviews its live calls at each change of health, and all calls at most every 5 ms per 1,000 expired ones.
5. Above 30,000 calls and backups per second, an executor reports a batching interval. It and the SDK then send no more often.

The executor chooses the interval, because a client cannot: a single bot at the peak rate has the same rate as one of many in a cascade, and only the second should wait.

## Measurements

A quiet machine of 32 vCPUs without AVX-512; 80,000/s for 3 s with the actions of `surge.toml`, 15 bots and no caps; three alternating runs. The figures are us of CPU time per
intent over the whole run, so they include the start and 1 s of reads. The later build also has the batch path and a cheaper generator, which lowers the bots' figure.

| Build | All gateways | Busiest gateway | Its utilization | Bots | p50, ms |
| --- | --- | --- | --- | --- | --- |
| Before | 31.6 to 32.0 | 7.3 to 7.4 | 58 to 59% | 34.0 to 34.5 | 45.6 to 45.8 |
| Changes 1 to 4 | 30.7 to 31.0 | 7.2 to 7.3 | 60 to 62% | 31.4 to 31.7 | 45.1 to 45.5 |
| Also change 5, with an interval of at most 1 ms | 24.7 to 25.3 | 5.3 to 5.5 | 42 to 44% | 27.6 | 45.7 to 46.2 |

One run each, before and after:

| Load | Gateways | Bots | Result |
| --- | --- | --- | --- |
| 40,000/s, 12 bots | 45.0; 45.2 | 41.6; 41.6 | p99 of 45.1 / 45.0 / 80.8 ms; 45.4 / 45.5 / 81.5 |
| 60,000/s, 2,100 bots | 101; 95 | 127; 121 | 25% missed; 10%. The bots and the emulator were saturated. |
| HTTP/1.1 at 20,000/s, after only | 81 | 79 | No miss, and a p99 of 44.5 / 44.3 / 79.7 ms. Its bots no longer reach local executors through the emulator. |

**The wrong guess** was that the work per call mattered. Changes 1 to 4 together gained 3% in the gateways, and were not measured apart. A thread whose calls are cheaper probably makes more and
smaller passes, and stays as busy. Only fewer messages helped.

So the interval now reaches 2 ms, the gateway reads twice in it, and a stream gets replies once in three intervals, because a reply delays no landing. That step has not been measured.

## What is left

The targets are missed: 5.4 us against 1.5 at 80,000/s. The cost of messages is nearly constant per second, so it falls per intent with the rate. The bots took 13 us at 200,000/s.

With 2,100 bots nothing can be batched. An intent is 4.2 messages (call, datagram, acknowledgement and answer) of about 20 us each in the bots, with a flat profile. Not tried:

- **No acknowledgement for a bot with few calls.** It is the SDK's failure detector, so a second failure would cost that bot more.
- **No pins for idle streams,** which take a CPU in the bots and one in the emulator. [gateway.md](gateway.md#pin-updates) has why a pin would go stale.
- **A framing without HTTP/2,** which is about half of a message's cost.
- **Segmentation offload for backups,** since one with `instructions` fills a datagram.
- **Rejecting before the decoding.** A known id must get its answer, and only its shard knows it.
