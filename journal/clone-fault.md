# A clone on real processes

## Problem

Only the simulator could run two processes of one executor. An acceptance test needs both alive, each with its own peers, and the
peers must see no change of address, as when a virtual machine is restored beside the original.

## Options

| Option | Verdict |
| --- | --- |
| A second set of links, and a new configuration for the peers | The peers would restart, which hides the case. |
| Deliver each datagram to both processes | Both would run a handshake on one link, and neither would get a session. |
| **Point the existing link at the clone** | Chosen. A relay socket is connected to its receiver, so one `connect` moves both directions and silences the original. |

Catch-up streams that the two processes open cannot be told apart by their source, so the clone has catch-up links of its own, and
the original's are blocked. The fault cuts no other link: with `link_partition` it is a full partition, and without it the harder
case in which both sides still talk to each other.

`clone` and `rotating_partition` are not allowed in workloads. The history checker would have to excuse every miss during them, and
its bound on the earliest quorum assumes one process per executor.
