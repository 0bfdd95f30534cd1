# Cluster time without the ledger's timestamps

## Problem

Cluster time was the median of the reachable clocks. Among three, two wrong clocks moved it. A guard stopped all sends while a block's timestamp was over 2 s
ahead, which left two faults: clocks under 2 s behind sent late, and a chain whose time drifts stopped a healthy quorum. A test validator under Tower is 60 s ahead.

## Options

| Option | Two of three clocks behind | The chain is ahead | One of three clocks is ahead |
| --- | --- | --- | --- |
| The median, with the guard | Late by up to 2 s | Nothing is sent | Lands |
| The median, and the guard relative to a remembered drift | Late by up to 2 s, and by any amount after a long downtime | Nothing is sent after a long downtime | Lands |
| The lowest time that a quorum has not passed | Never late | Lands | Nothing is sent |
| **The same, with each clock's error from the last agreement** | Never late | Lands | Lands, unless it was ahead since the sender's start or slews ahead |

What remains is forced. Three clocks that read 0, 0 and +1 s since the start are one clock ahead, or two behind. An executor that sends until the deadline of the first reading is late in the second.

## What else changed

- A silent peer's clock counted for 10 s. Its bounds move with the own monotonic clock, so a slewing executor beside two crashed peers had three votes. The checker's
  allowance for a slew hid that. A peer now counts only while its heartbeat is within 100 ms of the quorum's (`silent_peers_do_not_repeat_the_slew_of_the_own_clock`).
- The rule for backward steps became a case of the remembered error.
- The checker's deadline now holds with any minority of wrong clocks, instead of one.

## Wrong guess

I first required a quorum of clocks to agree. That is simpler, but it stops three executors of which one is *behind*, as after an uncounted pause, where the highest clock is right anyway.

## Forced by physics

A pause that no clock counts, and a delay after the send, have their proofs in `docs/concepts/guarantees.md`, and their executions in the simulator's `impossibilities.rs`.
