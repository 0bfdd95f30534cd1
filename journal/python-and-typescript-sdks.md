# The Python and TypeScript SDKs

## Problem

Bots in both languages need the Rust SDK's routing, whose hedge fires 3 ms after the round trip, at 5,000 intents/s on
one event loop. All figures are from a 32-core virtual machine with a load average of 35 to 55.

## Port or binding

A binding to `quorate-client` would keep one router, but needs a native build per platform or a Rust compiler on the
bot's machine. It was not built. The router has no I/O, so each port is about 500 lines, and both run
`sdk/routing-scenarios.toml`. The cost: a change of the policy is made three times. Rust now runs that file too.

The ports have no observer, so they forget a call at its first final answer.

## Python's gRPC library

Sequential pings on `StreamIntents` over loopback, three alternating runs of 2,000:

| library | CPU per ping, µs | round trip p50, µs |
| --- | --- | --- |
| `grpclib` | 150–158 | 189–193 |
| `grpc.aio` | 419–463 | 410–432 |

`grpclib` also reads its sockets on the event loop, which lets the driver run the hedge timer after all acknowledgements
that have arrived. A bot that blocked the loop for 30 ms after each of 39 intents sent no hedge.

Three assumptions about `grpclib` were wrong, and `transport.py` handles each:

- It drops the trailers when a reset follows the status. A wrong token then looked like `unreachable`, and `connect`
  retried until its timeout.
- Cancelling a finished call raises an `h2` error, which turned successful unary calls into failures.
- A connection that is reset right after it opens raises `AttributeError`. Only killing all executors behind the
  emulator showed this.

## Encoding

Protobuf reads concatenated messages as one, so each call is encoded once as a `CallBatch` of one call. A batch is a
join of bytes, and every copy is identical without a hand-written encoder.

In TypeScript at 5,000 `instructions` per second, the profile is flat. Of 25,000 intents' time on the main thread, the
Protobuf writer's buffers took 0.46 s, base58 of signatures 0.41 s, garbage collection 0.36 s and the router 0.22 s.
Both SDKs met the rate in their first version, so none of this was optimized.

## Faults at 5,000 intents/s

One run of 3 s each, with the default window and the fault on `us-east-1`, one of the bot's two nearest executors:

| fault | SDK | submitted | answer p99, ms |
| --- | --- | --- | --- |
| kill | Python | 15,000 of 15,000 | 144 |
| kill | TypeScript | 15,000 of 15,000 | 196 |
| pause | Python | 15,000 of 15,000 | 257 |
| pause | TypeScript | 15,000 of 15,000 | 252 |

Without a fault, 4 to 9% of the intents were hedged on this loaded machine, close to the budget of 10%. Whether the
executors' or the client's scheduling made those acknowledgements late was not measured.

## Higher rates

Both SDKs failed near 10,000/s. The runs alternate with the SDKs of fdfd5ff, three times each, against the same cluster.

| SDK and load | fdfd5ff | now |
| --- | --- | --- |
| TypeScript, 30,000 liquidations/s | 14 to 57% landed; 68 to 69 µs per intent | all; 46 to 49 µs |
| TypeScript, 20,000 `instructions`/s | 2 to 9% landed; 106 to 122 µs | all; 68 µs |
| Python, 14,000 liquidations/s for 2 s | all, but falling behind: answer p50 159 to 202 ms; 73 to 75 µs | p50 97 to 104 ms; 67 to 69 µs |
| Python, 20,000 liquidations/s | 12 to 33% landed | 9 to 72% landed, before late intents got the cheap route |

In TypeScript, the generated Protobuf code took a quarter of the main thread's time, and `bs58` 12 µs per signature. Calls and
answers now use the writer and reader of `protobufjs`, with field numbers from the generated descriptors, and base58 works on
five digits at a time. The gains were not measured apart.

**Python gained little.** Without I/O, reusing the choice of executor within a message took a liquidation from 39 to 27 µs, and
reading `solders` instructions as bytes took 12 accounts from 11.7 to 4.8 µs. Under load an intent still takes about 60 µs, with
a flat profile. With `gc.set_threshold(100_000)` it takes 47 to 53 µs, and 20,000/s land for 2 s at a p50 of 162 to 197 ms. More
needs a native extension.

The Rust SDK takes 8.7 to 8.9 µs per intent at 40,000/s from one client. With 300 clients at 33/s each it takes 76 to 86 µs, because
every intent has a write and two reads of its own. That profile is flat too: 40% kernel, 12% router, 11% HTTP/2 and 8% tokio.

## Backups in TypeScript

The port of the router with backups keeps sets of endpoints as bit masks, and caches the best executors per set until a
health or a round trip changes. It passed the shared scenarios unchanged.

CPU per intent in µs, as the median and the range of three alternating runs of 3 s on an idle 32-core machine. Both SDKs ran
against the same executors, and every intent landed.

| load | hedges | backups |
| --- | --- | --- |
| 2,000 liquidations/s | 267 (265 to 283) | 239 (236 to 258) |
| 15,000 liquidations/s | 58 (58 to 59) | 57 (52 to 59) |
| 10,000 `instructions`/s, 24 accounts each | 91 (91 to 95) | **103** (96 to 104) |

**Large intents cost 13% more.** One fills a datagram, so nothing is shared: sealing takes 10 µs, of which creating the
cipher is 1.6 µs, and the send about 15 µs in a profile under load. The deferred acknowledgements and the simpler router
return about half of that; their gains were not measured apart. Three attempts to return the rest failed:

| attempt | result |
| --- | --- |
| Write the accounts' bytes directly instead of through the Protobuf writer. | 13 to 11.7 µs per encoding, which is not worth the code. |
| Take the cipher's output as text, to avoid its buffer. | 16 µs per datagram instead of 10. |
| Pass the key as bytes. | 12.5 µs. |

The stall timer first started when a call was queued, as in Rust. A batch leaves only when the application's callback returns,
so a long callback looked like a silent executor. The timer now restarts when the first batch after a response is taken.

## Python toward 20,000/s

Three alternating runs of 3 s on a 32-vCPU AMD EPYC (family 25, model 1), against `quorate dev`, with the first step below:

| load | before: landed; µs per intent | after |
| --- | --- | --- |
| 10,000 liquidations/s | 66, 100 and 100%; answer p50 149 to 482 ms | all; p50 100 to 136 ms |
| 20,000 liquidations/s | 41, 11 and 9%; 62 to 75 | 81, 30 and 48%; 60 to 61 |
| 15,000 `instructions`/s | 4 to 6%; 96 to 108 | 23 to 47%; 80 to 92 |

1. Without I/O, on a loaded machine, a liquidation fell from 37 to 26 µs and 24 accounts from 56 to 41. Intents are encoded without Protobuf's objects (4.3 µs before, and 18.7 for the accounts).
   The classes that each intent constructs are no longer frozen (3.6 µs before), and a like intent repeats the last route.
2. A profile against an overloaded cluster had 42% in the reviews after changes of health, and 8% in the heap of timers. Those reviews now cover the expired calls at a bounded rate, as in Rust, and
   the calls of one millisecond share a timer. TypeScript has the same bound.

I expected the first step to reach the target, but under load an intent takes twice its time without I/O. The garbage collector takes 15%, the benchmark's own code 7%, asyncio's futures 10%, and
about a hundred small calls the rest. Not built: compiling the package with mypyc, whose checks of argument types would replace the SDK's errors for bad input, and a binding to the Rust SDK. Both need native wheels.

The unchanged TypeScript SDK landed all of 25,000 liquidations/s in five of those six runs, at 58 to 62 µs on 1.5 cores, and all of 15,000 `instructions`/s in three, at 92 to 97 µs.

## Fewer messages for Python

A stream with many calls now gets its replies at most every 5 ms. At 16,000 liquidations/s on a loaded Zen 5, two alternating runs each, an intent took 57 and 58 µs before, and 55 and 54 after. There 20,000/s all landed, at 50 µs.
It does not reach the target on the slower machine of the previous section, in one run of 3 s each:

| load | landed | µs per intent |
| --- | --- | --- |
| Python, 16,000 liquidations/s | all | 63 |
| Python, 20,000/s | 29% | 64 |
| The same with `gc.set_threshold(100_000)` | 83% | 58 |
| Python, 12,000 `instructions`/s | 77% | 100 |
| TypeScript, 25,000 liquidations/s | all | 58 |
| TypeScript, 15,000 `instructions`/s | all, with an answer p50 of 267 ms | 94 |

A sampling profile blamed the decoding of answers for 13%, and I suspected base58. Alone, the signature's text takes 0.3 µs and the whole decoding 2.3. The rest still needs native code.
