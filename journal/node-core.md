# One core for the executor and the simulator

At fdfd5ff the simulator had 1,060 lines of its own around `Shard` and `Coordinator`, and they had drifted from the
executor's: the checkpoint advanced the coordinator, the backlog was a maximum instead of a sum, the replay kept finished
intents, and the catch-up sent its parts in another order. Admission, the deferred queue and the retention were not
simulated at all. The false `refused` past the retention and the collapse under load were both in that code.

## Options for the long procedures

Checkpoints, both ends of a catch-up, the activation and the block scanner are sequences of blocking steps whose order is
the safety argument.

| Option | Verdict |
| --- | --- |
| Explicit state machines, as the old simulator had | Rejected on reading: its catch-up took 179 lines and seven input variants for what the executor said in about 80, and that is where the order had drifted |
| Real threads under a deterministic scheduler | Rejected on paper: a context switch per step, for a million seeds |
| `async fn` over a `Driver` trait | Chosen. The process runs each future with `block_on` on its own thread, and its driver methods simply block. The simulator suspends them at every wait. |

The driver's disk methods return no error. A failure ends the process where it happens, which removed the two loops that
parked a failed thread forever.

A shard used to publish its followed slot in an atomic, and the network thread had to drain its queue in the middle of a
pass so that recovery would see an unknown landing before that slot. The slot now travels in the same queue, so the order
holds by construction.

## What the port showed

- 3,000 seeds passed at the first run. A seed costs about 50 ms of CPU, because the control now runs as in production,
  every millisecond in which it has input. 13% of that was `ArcSwap::store` of an unchanged view.
- One regression test failed. It relied on an executor that counts votes during its own slow build, which no real shard
  does. It now delays the executor's feed instead, and asserts that the executor has not voted.

## Costs

Each simulated thread is busy for the cost of its pass (`costs.rs`), links and the ledger have queues, the real transport
carries the packets, and the bots run the SDK's router. At a scale of 0.2, with the old shard and the old admission but
already the new links and router, it showed what real processes had shown at fdfd5ff:

| Workload | Missed, simulated | Missed, real | Bytes per intent, simulated | Real |
| --- | --- | --- | --- | --- |
| `cascade.toml` | 75% | 24 to 27% | 3,990 | 3,616 |
| `gray-failures.toml` | 1.1%, all in ap-northeast | 3.6%, nearly all there | 2,287 | 2,518 |
| `bad-links.toml` | 4.7% | 0.3% | 3,246 | 3,066 |
| 200,000/s for 5 s, then 40,000/s | Half still missed 2 s later | Stayed collapsed | | |

The costs of that run were too high (70,000/s of even traffic collapsed), so the shares are not calibrated; the mechanisms
and the bytes are right. Below a scale of 0.25 the longer passes add about 10 ms, and a shard has so few requests in flight
that admission behaves differently, so conclusions need 0.25 or more.

Not modelled: CPUs shared between threads, TCP on the bots' links, and the host's stalls. The last mattered: see
`overload.md`.
