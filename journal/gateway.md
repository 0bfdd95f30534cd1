# The gateway's threads and the cost of a request

## Problem

The latency budget over the network's floor is 3 ms, and tokio's timer is 1 to 2 ms late, so no request may wait for a
timer. The goal for CPU time was 4 us per request at 30,000 requests/s, and under 10% of a core with 900 idle bots.

## Design

- One port. hyper detects HTTP/1.1 or HTTP/2, and one router holds the tonic service and the HTTP routes.
- One single-threaded runtime per gateway thread, and a connection stays on its thread.
- One task per stream polls inbound calls, the engine's replies and the state. hyper polls it only while the client
  reads, which gives back-pressure without a queue of our own.
- `Call` keeps its intent encoded. The SDK encodes once for all copies. The server checks size and rate before it
  decodes, and a malformed intent fails one call instead of the stream.

## Measurements

`cargo bench -p quorate-gateway --bench request_cost`, on a 32-core virtual machine shared with compilers and other
clusters (load average 12 to 70). Differences under about 20% between single runs are noise.

The goal of 4 us holds only for large batches: 3.0 to 4.2 us at 300 requests per message, 12 to 15 us at 3, and 26 to
30 us at one request per message on four connections. The wrong guess was that decoding and validation would dominate. In
`perf`, no user-space function passes 3%. The largest entry is the kernel waking another thread (25% to 27%), and more
than half of all time is in the kernel.

| change, each by itself | gateway us per request: 4 clients, 30,000/s | verdict |
| --- | --- | --- |
| Two threads, every reply written at once | 14.7 and 19.0 (load average 70); 29.4, 30.4, 25.7 (load average 12 to 25) | chosen |
| One thread | 14.4 (load average 70, one run) | Within the noise. One client's burst would delay all others. |
| One thread that sleeps until 200 us have passed since it last parked | 13.2 (load average 70, one run) | Within the noise, and p50 to the engine rose from 0.22 to 0.30 ms with one client. |
| A busy stream writes at most every 500 us, and the engine does not wake it | 24.9, 26.4, 25.0, alternating with the three runs above | See below. |

A busier machine gives *lower* figures, because a thread that waits for a core finds more work when it runs.

Pacing the replies was expected to halve the cost, since it removes about three quarters of the writes. It saved 3% to
15%: the thread still sleeps and wakes once per inbound message, and that is the larger cost. It also needs a fallback
timer, which can spend 2 ms of the clients' 3 ms hedge delay, and it added up to 0.7 ms to the median answer. The commit
"Try pacing the replies of busy streams" has the code.

On a whole cluster at 100,000 to 120,000/s a request costs the gateway 16 to 17 us. Decoding, validating and answering it is
36% of that; the rest is HTTP/2, socket calls and wake-ups. Sleeping until 400 us had passed since the last park cut the
gateways from 1.69 to 1.45 cores (one run each, on a host that withheld 3 to 4 CPUs), and was not kept: it delays every request
to save under 1% of the machine. More threads did harm under bursts from 900 bots ([hedging.md](hedging.md)).

What is left is to wake less often, which means that requests wait, or to poll without sleeping, which costs a whole core.

## Pin updates

Each new pin is one write per stream. With 900 streams, those writes ran back to back at the start of a slot, just when
bots fire. Sending to about 24 streams at a time, with a timer tick between groups, cut the p99 from `fire` to the engine
at 100 requests/s from 20 ms to 4 ms (one run each, load average 70), for 8.3% of a core instead of 6.4%. The last bot
gets the pin a few tens of milliseconds later, and until then pins the slot before. A change of health is not staggered.

All clients first pinged every 2 s, in step after a restart; the interval is now random between 2 and 6 s.

With 900 clients the gateway still uses 8% to 13% of a core at 100 requests/s. Sending pins only from a bot's own region
would cut that, and was rejected: an idle bot whose near executor is paused would keep a stale pin, and its next intents
would be refused. Using the three nearest executors survives two faults, but on `global` the us-east executors are among
the three nearest of almost every bot.

## A pin far in the future

An executor that is cut off from the ledger and its peers has an old newest slot, and must not call a correct pin invalid.
The first rule answered 503 instead of 400 whenever the executor had no quorum. A cluster test then got 503 for slot 2^40,
just after a cold start. The gateway now adds the slots that have passed since its newest slot last advanced, and always
answers 400 beyond that.

## Cost at commit fdfd5ff

`cargo bench -p quorate-gateway --bench request_cost` runs the SDK and the gateway over loopback without TLS, in front of
an engine that only replies. The figures are the range of three runs on a 32-core AMD EPYC virtual machine that ran other
work at a load average of 12 to 25, so they are noisy.

| clients | requests/s | fired together | gateway CPU per request, us | SDK tasks' CPU per request, us | from `fire` to the engine, p50, ms |
| --- | --- | --- | --- | --- | --- |
| 1 | 30,000 | 300 | 4.0 to 4.2 | 3.8 to 4.3 | 0.61 to 0.68 |
| 1 | 30,000 | 3 | 14 to 15 | 12 to 13 | 0.14 to 0.24 |
| 4 | 30,000 | 3 | 26 to 30 | 19 to 22 | 0.15 to 0.27 |
| 4 | 10,000 | 1 | 65 to 70 | 48 to 49 | 0.15 to 0.25 |
| 900 | 10,000 | 1 | 80 to 87 | 68 to 74 | 0.16 to 0.21 |
| 1 | 1,000 | 1 | 155 to 201 | 140 to 180 | 0.21 to 0.28 |

A request itself costs about 4 us. The rest is paid per message, mostly in the kernel for putting threads to sleep and
waking them, so the cost per request falls as load fills the batches. With 900 clients and 100 requests/s the gateway
uses 11% to 13% of a core, most of it to send each client every new pin.

## What is left after pacing

`request_cost` now drives the gateway without the SDK, with answers 100 ms after their requests. Medians of three alternating
runs, in us per request; compilers were held for the first three rows only.

| Change | 4 clients, 40,000/s in batches of 8 | 1,000 clients, 20,000/s singly | The engine's thread, 1,000 clients |
| --- | --- | --- | --- |
| None | 19.0 | 71.7 | 14.9 |
| One wake-up per gateway thread instead of one per stream | 18.5 | 70.5 | 15.1 |
| That, and `tracing`'s spans compiled out | 18.2 | 68.5 | 15.5 |
| A pass at most every 400 us | 11.5 | 53.4 | 9.4 |
| That, and one wake-up per thread | 11.5 | 54.9 | 7.3 |

Only pacing is clearly outside the noise, so the other two were dropped. The wrong guess was that tokio's system call per remote
wake-up mattered: it is cheap while the thread is not asleep.

With batches of 250 a request costs 3.4 to 4.2 us, and 2.6 us if the engine rejects it. The profile is flat: about a fifth is
Protobuf decoding and a fifth validation. Each executor takes a fifth of the requests, so a hand-written decoder would save under
0.2 us per landed intent, and was not written. A check before decoding would make rejections cheaper still, but admission needs
the shard's state: a known id must get its answer under overload.

With 1,000 clients a request is three messages (call, acknowledgement, answer). The kernel takes 54% and the rest is cache misses
spread over `h2`, hyper and tonic. Only fewer messages would help much, and the SDKs need the acknowledgement to fail over.

## Later pins for distant bots

With 900 bots, each executor writes 900 pins just when the bots fire. Commit 40c6435 let a bot mark the executors outside its
region, which then waited a third of a slot. Three alternating runs of `bursts.toml` (15 s) on a machine with no other work:

| | p99 in us-east, ms | Median answer, ms | Mean pin age, slots | vCPU wait, s |
| --- | --- | --- | --- | --- |
| All pins at once | 85.6; 90.3; 89.2 | 128; 145; 147 | 0.46 to 0.47 | 40; 18; 9 |
| Distant pins later | 90.4; 82.5; 88.5 | 157; 168; 158 | 0.43 | 9; 4; 5 |

The p99 did not move and the answers got slower, probably because the writes now met the burst's answers. It was reverted. In these
runs the load generator's own lag was 17 to 27 ms at p99, about half of the excess over the floor.
