# Overload that sustains itself

The simulation has no notion of cost, so all of these appeared only on the running cluster at 40,000/s. None broke a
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
