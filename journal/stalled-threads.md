# Violations on a host that withholds virtual CPUs

## Problem

One run of `one-executor-fails.toml` on a host that withheld 6 to 10 of 32 vCPUs missed 52% and reported 26 violations,
whose kind was not kept. Starving the CPUs from inside the guest missed as much and reported none (`baseline.md`).

## What a stall can do to each check

| Stalled | Can it cause a violation? |
| --- | --- |
| The generator | No. It reads the time before a call and after an answer, so a stall only widens the interval that excuses. |
| The ledger | No. Arrival times come from the kernel, and a slot's end time is read before it is published. |
| The thread that applies a fault | No. A stall shortens the *certain* interval and lengthens the *possible* one. |
| The thread that collects the emulator's lateness | No. The interval grows. |
| An executor's network thread | No. A late heartbeat only widens the clock bounds, and the deadline uses the safe end. |
| The emulator, on any link but the ledger's | No. It delays, and the certificate check uses lower bounds. |
| The emulator, on the ledger's link | A false `late_send` at the end of a `ledger_delay` (`soak.md`), or over 100 ms after a pause. Both are fixed. The first needs a fault that this workload lacks. |
| The emulator, between its two clock reads | A false `late_send` in principle: the batch counts as having arrived later, with no lateness. Other packets' lateness covered it in every run. It now repeats an interrupted reading. |
| A shard, between the deadline check and the system call | Not if the guest's kernel stops it, because `rseq` repeats the check. **A host's stop is invisible to `rseq`.** |
| A shard, inside the system call | **A true `late_send`**, for every copy of that call whose deadline passes during the stall. |

The other kinds compare bytes and answers, and use no time that a stall could move against the executors.

## Reproduction

The workload's six faults in 19 s at 3,000/s, unpinned, with stalls of 20 to 400 ms from `scripts/stall_threads.py`:

| Stalls | Count | Missed | Violations |
| --- | --- | --- | --- |
| Any thread of any process, two runs | 84 and 672 | 8% and 42% | 0 |
| Threads of the emulator, the ledger and the bench | 79 | 9% | 0 |
| After a clock read through glibc, by a preloaded library, two runs | not counted | 17% and 20% | 0 |
| Shards, at the entry or exit of a system call | 75 | 5% | **43 `late_send`**; those that I read were 21 to 252 ms late |

Only the last resembles the lost report. Its kind cannot be proved any more, but every other candidate was ruled out by
reading and did not appear. On a host that stops vCPUs, copies are often near their deadline and many share a call.

Ten runs of `random-workload` at 3,000/s, with 150 s of faults compressed into 37 s, had no violation and no pending
intent in 1.1 million. Five of them also had 474 to 731 stalls outside system calls. One more, pinned at 40,000/s for
22 s on a host that withheld about a quarter of one vCPU, had none either.

## Why it is not fixed

Any check comes before the send, and a host can stop the CPU between the two, in user space or in the kernel. A margin
before the deadline helps only for stalls shorter than it. `SO_TXTIME` with the `etf` queueing discipline would move the
check to the device's queue; it needs root to set up, still leaves the driver's part, and was not tried. Only the
receiver can close the gap, and the ledger's own limit is the blockhash's age. So `docs/concepts/guarantees.md` states the limit.

## Wrong guess

I expected the emulator's two clock reads to be the cause, because that stall is the only one that it did not measure.
A thread that stalls there is also late for everything else in its queue, and that lateness excused the batch.

## The checker now measures the send

`cluster_keeps_its_promises_on_a_ledger_that_behaves_like_a_real_chain` failed in CI twice. The second log shows two repeats
of one system call, 4 and 7 ms late, while the host withheld 11 vCPUs. That test is the most exposed one: its ledger
sends no receipts, so executors repeat each copy until the last send time, 3 ms before the deadline. A stall of 5 ms in any of those calls was a violation.

| Runs of that test's command, dev profile | Result |
| --- | --- |
| 24 on a host that withheld 7 to 10 of 32 vCPUs, or on two busy CPUs | No violation. In 23, an executor logged 1 to 10 sends that returned over 3 ms after their last send time. |
| 170 stalls of 15 to 60 ms at the workers' system calls (`stall_threads.py --in-syscalls`) | 7 `late_send`, 5 to 22 ms late. An earlier run with stalls of 8 to 30 ms had none. |
| The same with the new measurement | No violation in two runs of about 300 stalls; 1 and 10 stalled sends |

The promise bounds the start of the send, and the checker took the kernel's timestamp inside it. The options were:

| Option | Verdict |
| --- | --- |
| A larger margin | No margin covers a host's stall, and each millisecond hides a real bug of that size. |
| A timestamp from a preloaded library or from the kernel | It is read after the check, so the same stall falls between the two. |
| Excusing a late send if the executor logged an overrun | A missing check would excuse itself. |
| **The monotonic time in each datagram, read inside the restartable sequence and before the deadline's clock** | It is independent of the load, of cluster time and of the deadline that the executor believes. |

The emulator shares that clock and subtracts it from the kernel's timestamp. The margin stays at 2 ms. An executor that read the time before a queue
would pass, so the checker also counts overlapping stalls: a thread is in one system call at a time. An independent tester (a model) noted that a wait between the check and the call would
still pass, so stalls in over a tenth of the copies are no excuse either. Without the emulator the checker still uses the arrival.
The bytes do leave late in such a stall, so `late_landing_count` and the misses still count them.

Two more causes showed at a load average of 130. `quorate bench` asked `/readyz` once more after all executors were ready, and failed if one had turned
slow meanwhile. And `pin_age_slots` compared a pin with the slot at the trigger's scheduled time, so a late generator made it negative.

The first test also asserted a median answer time above the finality, which starvation could break through quick refusals. It now compares every
`submitted` answer with the end of the slot that made its block final.
