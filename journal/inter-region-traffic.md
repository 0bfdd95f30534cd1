# Traffic between regions: an acknowledged address dictionary, and one check per intent

## Problem

`peak.toml` on `global` sent 1,080 bytes per intent between regions, and the target is 640. A reduction must not add
latency, make a request depend on another executor, or let one lost packet lose later ones.

## Method

At commit fdfd5ff, `cargo run --release -p quorate-load --example peer_traffic -- workloads/peak.toml` takes the load generator's schedule
(40,000/s, 5 s of warm-up, 10 s measured) and the market's actions. It times each fault-free message by the topology,
flushes every 286 µs, and encodes and decodes every packet with the real codec. It omits clients, retried and re-pinned
intents, and the outcomes of backup submitters. For the old encoding it gives 1,012 bytes, 68 fewer than the cluster. If
those 68 stay, the cluster now sends about 620; that sum is an estimate.

## What each change gains

Bytes per intent. Each column adds to the one before it.

| | before | short vote tag, relative slot and deadline | dictionary | holding packets (rejected) |
| --- | --- | --- | --- | --- |
| requests, with dictionary entries | 617 | 609 | 186 | 186 |
| votes | 224 | 208 | 208 | 208 |
| outcomes | 45 | 45 | 45 | 45 |
| acknowledgements of outcomes | 29 | 29 | 29 | 29 |
| heartbeats | 2 | not sent | 2 | 2 |
| packet header | 16 | 16 | 14 | 13 |
| transport header and tag | 36 | 36 | 32 | 31 |
| UDP and IP headers | 44 | 44 | 39 | 37 |
| total | 1,012 | 987 | **554** | 550 |
| total with uniformly chosen accounts | 1,014 | 988 | 634 | 630 |
| packets | 1.57 | 1.57 | 1.39 | 1.33 |
| codec CPU per intent and executor, µs | 0.64–0.71 | 0.49–0.61 | 0.46–0.74 | 0.48–0.74 |

CPU ranges cover four runs on a shared 32-core machine with a load average above 30; the differences are within that noise.

- **The dictionary gains 435 bytes.** Mints, oracles, pools and programs recur whatever the skew over accounts, so most of
  the gain remains with 100,000 uniformly chosen accounts.
- **The vote's tag holds the excluded set**, which gains 16 bytes and keeps the 64-bit check.
- **Relative slots and deadlines gain 8 bytes**, net of the marker byte that a full address now needs.
- **Holding packets gains 4 bytes.** Packets without a request waited up to 2 ms on the links of the most remote executor.
  The guess was about 20 bytes, but every executor is an ingress, so most flushes have a request for every link.

Not built: sending a request once per region would save at most 70 bytes (1.2 of 3.2 copies), and would lose requests
whenever the relay fails. The packet header's 8-byte hash of the incarnations is part of the safety argument, and costs
11 bytes per intent.

## The dictionary

| option | decision |
| --- | --- |
| Define an entry inside the first request, and use it at once | Rejected: one lost packet loses every later request that uses the entry. |
| Name an address by a short hash | Rejected: a collision expands to a wrong address. |
| One dictionary per link | Rejected: four lookups per address instead of one. |
| One dictionary per sender, acknowledged per link | Chosen. An address costs its full size for one round trip longer. |

Indexes never repeat within an incarnation, the receiver stores each entry with its full index, and the packet header
already names the incarnation. A reference therefore costs no identifier, and cannot expand wrongly. Entries that are in
use are created again before they expire, so there is no moment at which the whole dictionary is replaced.

The simulator's executors use the same codec and assert each request's address. A property test adds loss, reordering,
duplication and restarts. A local cluster at 3,000/s had no miss and no violation with two kills and restarts, and none in
12 s of `lossy-links.toml`.

## One digest per batch against one per intent

A batch is the votes of one flush: a 4-byte prefix for each and one 8-byte check. After a mismatch the receiver asks for
the single votes, which takes a round trip. In a divergent intent, one random executor builds other bytes. The example
encodes and compares the checks, and computes the time of each intent's first certificate from the topology.

| divergent intents | check | bytes of votes per intent | added delay p50, p99, p99.9, ms | intents delayed over 3 ms |
| --- | --- | --- | --- | --- |
| 0% | per intent | 208 | reference | |
| 0% | per batch | 78 | 0, 0, 0 | 0% |
| 2% | per intent, only differing votes in full | 218 | reference | |
| 2% | per intent, all votes in full | 1,216 | reference | |
| 2% | per batch | 108 | 0, 39.8, 40.0 | 1.25% |

**Choice: one check per intent.** A batch saves 110 to 130 bytes, but one divergent intent delays the ten or so others in
its batch, and at 2% that doubles the p99 of the two near regions. The model favours the batch: it gives every build the
same duration, whereas a real batch spans shards and waits for the slowest build and for any pinned slot that is late.

After a mismatch, executors send all votes of that shard in full for 2 s, so that an operator gets the differing field and
no vote waits for a repair. Lasting divergence therefore costs the 1,216 bytes, not the 218.

## What remains

The first retry follows 20 ms after a reply is due, and repeats the request and all records. On a machine with a load
average of 85, where the p99 was 170 ms, peers sent 1,850 bytes per intent at 5,000/s; full records, full outcomes and
repeated requests were most of it.
