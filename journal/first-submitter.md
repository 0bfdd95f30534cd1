# Who sends the first copy

## Problem

At b289f67 each certificate holder predicted when its peers' copies would reach the ledger. Under queues every holder predicted that
a peer was earlier, and a budget or a margin then withheld the backups. In `cascade.toml`, about 25,000 of 26,756 `ledger_timeout`
refusals had a certificate and no copy.

The prototype added an agreed submitter, chosen from the topology, beside the predicted ones. In `bad-links.toml` the copies rose from
1.57 to 2.16 per intent, the link to the ledger queued for 180 ms, and two runs missed 136,511 and 23,975 triggers, against 19,240 and
6,366. Backups without any gate gave 3.0 copies in the cascade.

## Design

- A holder that knows of no copy waits for its turn, sends, and tells its peers with a notice (15 bytes per intent between regions).
  Only the deadline withholds that copy. Two holders that disagree on the order cost a duplicate or a wait, never the copy.
- The order comes from the votes that have arrived, so a peer that has not built the bytes has no turn.
- A repeat needs evidence of a loss: the copy has waited longer than the shard's recent copies. One probe per 10 ms needs none.

## Measurements

Simulator, a quarter of the rate at four times the costs. Each cell is missed triggers / copies per intent.

| Fault | b289f67 | Notices |
| --- | --- | --- |
| The ledger adds 100 ms | 164 / 2.39 | 0 / 1.22 |
| All receipts are lost | 78 / 3.53 | 0 / 1.28 |
| Delay and loss | 39 / 1.84 | 0 / 1.48 |
| None; 90,000/s | | 0 / 1.00; 0 / 1.02 |
| Twice the capacity, copies per landing | 2.25 | 1.25 to 1.45 |

## What failed

- **A fixed order from the topology** gave 2.3 copies in the overload, because the first executor had often dropped the build.
- **Skipping suspected peers** gave 1.8. A slow peer that has voted still sends.
- **Timing the receipt of a repeated copy** took the first copy's receipt for a fast one. That gave 3.18 copies with the slow ledger,
  and 2.6 in the real cascade. Only copies that were sent once are timed now, as in Karn's algorithm.
- **A constant turn of 2 ms.** On separate machines the delay inside a region was 1.5 to 4 ms, so the notice came too late, and a healthy
  peak had 1.30 to 1.34 copies against 1.18 at b289f67. The turn now grows by the link's measured excess round trip.
  [separate-machines.md](separate-machines.md) has the later figures.

With 90% of the receipts lost, there are still 5.0 copies: the few receipts are evidence of a loss for all other copies.
