# Overload that sustains itself

The simulation had no notion of cost then, so all of these appeared only on the running cluster at 40,000/s. None broke a
promise; each turned a short disturbance into seconds of misses.

| Cause | Evidence | Change |
| --- | --- | --- |
| An intent without a certificate repeated its whole exchange, and each peer answered with all of its own | After one stall, 16,000 to 19,000 bytes per intent between regions, and the run never recovered | A budget for repetitions per shard; no request for a peer that has voted for it; only the own close after the deadline. Overloaded runs then used 1,200 to 6,200 bytes |
| Backups sent 5 ms after the expected receipt, and senders repeated after 10 ms | Up to 8 copies per intent when the ledger was slow | Both follow the measured delay of receipts |
| A resumed executor answered every packet that had waited for it with a close, and its peers answered each close | 17 rejections and a p99 of 152 ms around the end of a 3 s pause | After a stall of 300 ms the waiting packets are discarded; landings from blocks go to the shards in chunks |
| A healed partition delivered 100,000 expired intents, which each need closes and an outcome | 10,800 misses in the majority's regions in the second after the heal | Expired work waits in a queue of its own until no build waits |
| The SDK resent the 300,000 calls of an 8 s outage at once, and scanned them every 20 ms | Every trigger missed for 6.5 s after the executors were ready | Old calls are resent at a bounded rate, and scans get rarer as calls pile up |

Admission control rejects a share of the new requests that grows with the build delay, between 25 and 75 ms. A single
threshold was not tried: most of an executor's load comes from other ingresses and arrives 40 to 115 ms after they
admitted it, so an on-off rule should oscillate. The intent key decides which requests are rejected, so that hedged copies
do not get more chances.

## The misses of two-executors-fail

They began at 29,000 to 51,000 with a reachable quorum. Each row is the next cause that a trace of the missed intents
showed. The figures are single runs, of that workload or of its partition and cold start alone, and are noisy.

| Cause | Change | Missed afterwards |
| --- | --- | --- |
| The generator's lag, and shards that slept between batches | `scheduling.md`, `load-generator.md` | 2,896 |
| The SDK resent an outage's backlog ahead of new triggers | `hedging.md` | 127 in the short form |
| The backlog after a heal delayed builds by more than 25 ms, so new requests were rejected | A burst is admitted up to 100 ms | 0 in the short form; 1,299 in full on a slower machine |
| After a heal, a peer's packets made it active before a heartbeat replaced its old slot, so the default pin was stale | Only a current heartbeat counts for the pin | 0 and 29 in the short form; 1,268 in full |
| The backlog took longer to drain than the 250 ms after which an overload counted as sustained | 1 s, unless the delay exceeds 100 ms | 0 in three full runs |

A `ledger_partition` of two executors showed two more. When their feed returned they had 300 ms of builds to do, and
rejected 100 to 230 requests that the other three could have served; an ingress now admits while any quorum has time. And
a request that reached the remote executor 3 ms after its votes lost those votes, which cost a round trip and 18 misses;
such votes are now kept for 50 ms. A 45 s sweep of fifteen faults and pairs of faults then missed none in three runs.

## Admission as a closed loop

The rule above read only build queues, against fixed delays. It knew neither a request's deadline nor the links. The
replacement was developed in the simulator, whose costs hold about 100,000/s, with 200,000/s for 5 s between two phases of
40,000/s. Goodput is that of the overload's seconds after the first. Each row adds to the one before; rows are single runs
at scales of 0.1 to 0.3, and other changes landed between them.

| Rule | Goodput per second | What went wrong |
| --- | --- | --- |
| The old shard and the old admission | 0 to 29,000 | No recovery after the load |
| The new shard without any rejection | 14,000 to 32,000 | Every queue is served just too late |
| Little's law over the requests in flight, where a certificate also completes all earlier requests | 53,000 to 68,000 | A retried request has an earlier deadline, overtakes the queue, and hides it |
| Each request tracked by itself, and the prediction published to the bots | 69,000 to 85,000 | The published value swung between 41 and 290 ms, and all bots crowded one gateway |
| Only the measured delay published | 72,000 to 81,000 | A standing queue of 150 to 190 ms costs 200 us of shard time per landing instead of 138 |
| A shorter queue once an overload has begun | 80,000 to 86,000; 47,000 to 62,000 at the largest scale | An ingress with few requests in flight saw no queue, and let the next crowd in |
| The heartbeats' backlogs as a lower bound, and admission at the pace of certificates | 75,000 to 82,000 at that scale | Two slow disks, without any overload, had a third of the requests rejected |
| An overload needs a queue at a CPU or a link of every quorum | The same | See below |
| No extrapolation before an overload, and no published delay during one | 76,000 to 94,000 in six seeds | 7,000 to 11,000 of the first second's 50,000 are admitted and miss |

Wrong guesses:

- **One end-to-end signal is enough.** It cannot tell a queue from a fixed delay, and rejecting does not shorten a fixed
  delay. A minimum filter over the delay failed too, because a fault begins under load. The end-to-end delay decides what
  is rejected, but only a reported queue starts an overload.
- **Predict early.** Multiplying a measured queue by up to four halved the loss at the start of an overload in the
  simulator. On nine noisy machines it rejected 29,054 of 801,168 triggers of `bursts.toml` with a power loss; without it
  220 missed. A rejection is a certain miss, so a burst now gets its whole window, and the first 0.4 s of an overload pay.
- **An overload ends when the queue is gone.** At ten times the capacity the queue drained, the state ended, and the next
  flood came. It ends only when nothing has been rejected either.
- **A certificate shows the ledger's link.** It does not. Waiting for the outcome instead would reject everything when
  receipts are lost, so a standing queue on that link is a condition of its own.

With every executor capped at 25 Mbit/s, 20 to 30% of 40,000/s land. The even-traffic capacity of that set-up was not
measured, and is probably about twice that.

## Two false rejections that a review found

| Defect | Evidence | Change |
| --- | --- | --- |
| A refused dry run has neither a certificate nor an outcome, so it counted as queued for its whole window | On a healthy simulated cluster, 900 refused dry runs per second with a 500 ms window let only 64 of the same token's 150 intents land on time. Scripted clients had no token, so no scripted test had reached admission | Dry runs are not measured. A flood of them still shows in the reported backlogs. All 150 land |
| A burst after an idle interval finds no recent certificate, so the predicted queue is the maximum, and each rejection extended the overload | After an overload, the model admitted 33 of every 500 requests for good if the bursts were 200 ms apart, at a quarter of the capacity | A rejection extends the overload only if a queue is reported or measured. All 500 are admitted from the eighth burst on; we had guessed the sixth |

The overload state still persists while bursts less than 200 ms apart each cause a queue above 20 ms, because that keeps
the path congested. Such bursts then have a third of their slack.

## Open: a whole region becomes 190 ms slower

The real `gray-failures.toml` missed 19,847 triggers while Tokyo had 190 ms of extra delay, and the simulator missed none.
The simulator was wrong: the testbed delays a region's bots with its executors, and the model did not. With the model
corrected it misses 7,070 of 59,729 at a quarter of the rate. The test that claimed zero for that fault was therefore
false. It now has the same delay on one of two executors in a region, and 60 ms on Tokyo.

Only the local ingress still fits the window, with a floor of 266 ms. The bots' scores for the remote executors are from
before the step, so they move away from it. The transport also reads the step as a queue, so the executor rejects.
Capping the published link delay at 30 ms halved the misses, to 3,275, but raised those at the start of two bandwidth caps
from 0 to 16 and 454, so it was dropped. Not tried: a client that also keeps sending to its previous executor until the new
one has answered in time.
