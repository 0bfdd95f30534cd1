# The network emulator

## Problem

The latency target is the network's floor plus 3 ms, over three emulated hops. The emulator's own error must be a small
part of that, at hundreds of thousands of packets per second, without taking the executors' cores.

`tc netem` in network namespaces would give real TCP behaviour, but needs root and cannot rewrite the feed. It was not
built. Tokio's timers are 1 ms late by themselves. The emulator therefore has plain threads, each with an epoll set and a
timerfd, and takes arrival times from the kernel, so that reading late costs nothing as long as the packet is not due.

All figures below come from `examples/accuracy.rs`, in runs of 2 or 3 s on a 32-core VM shared with builds. Medians and
CPU times repeat within about 10%. The p99 varied tenfold from minute to minute.

## Wake-ups are the cost

The guess was 5 us of CPU per datagram, the cost of a loopback send. The first version took 41 us, and 9.6 cores under
the full load. About half of a peer thread's samples were in `epoll_wait`, going to sleep and waking up.

Cores used at 60,000 peer datagrams/s, 100,000 ledger datagrams/s and 40,000 client messages/s. Each row adds one change:

| change | peer | ledger | client | peer p50, us |
| --- | --- | --- | --- | --- |
| Wake at each due time and each arrival (long peer links polled every 2 ms) | 2.54 | 2.24 | 3.23 | 52 |
| Ignore the sockets while the next deadline is nearer than the shortest path | 2.32 | 1.63 | 2.68 | 48 |
| At most one wake-up per 50 us | 2.13 | 1.40 | 2.50 | 41 |
| At most one per 100 us | 1.97 | 1.33 | 2.67 | 47 |
| 3, 2 and 4 threads instead of 5, 5 and 8 | 1.63 | 0.99 | 1.84 | 51 |

The 100 us limit was expected to add 50 us to the median and did not show, probably because the senders wake in bursts
too. With three peer threads, each is busy 60% of the time and works off a stall slowly: in three alternating pairs the
peer p99 was 1,391, 2,063 and 1,671 us, against 995, 1,119 and 907 us with five. The choice on 32 cores is 5, 3 and 5.

## Priority

The real-time priority chosen here was later replaced by CPU pinning; see [scheduling.md](scheduling.md).

| relay threads | peer p50, us | peer p99, us |
| --- | --- | --- |
| `SCHED_FIFO` (chosen, where permitted) | 54, 49 | 1,263, 539 |
| Nice -20 and a 100 us slice | 90, 76 | 2,271, 2,111 |
| A 100 us slice alone | 93, 78 | 2,399, 1,407 |

Spinning was not tried: on two cores it would take half of the machine.

## A tail that was not the emulator's

Client messages showed a p99 of 45 to 180 ms while the emulator's own lateness was 0.3 ms. The first guess, that the
receivers started late, was wrong. `/proc/PID/task/*/schedstat` showed the benchmark's receiving threads waiting in the
run queue for up to 65% of the time with most CPUs idle: this VM's kernel packs waking threads onto few CPUs. It happened
without real-time relays too. Pinning each thread to a CPU gave 4 to 21 ms, and real-time priority 4 to 7 ms. The
benchmark's receivers now use the latter, and it runs a thread that only sleeps as a control.

## What is left

The p99 stays at two to three times the control's. It did not change with the allocator, without the catch-up stream, or
at half the load, which points to the host's scheduling of virtual CPUs. In the quietest run (control: 95 us) the relays'
own lateness had a p99 of 142 us for peers, 151 us for the ledger and 327 us for clients. In a real cluster offered
40,000 intents/s it was 0.29, 0.35 and 0.20 ms.

## One loop for every class

Threads per class cost 73 us per intent at 40,000/s on five pinned CPUs. A fifth of that was going to sleep and waking,
and the unpinned feed threads could preempt the pinned ones in every slot. Now each thread serves links of every class in
bounded steps, and spins through waits of up to 200 us when it has a CPU of its own.

Lateness p99 in us on `peak.toml`, runs of 4 to 8 s on 32-core virtual machines. The executors changed between the rows,
and the host's other tenants move every figure to between 400 and 1,000 us in a bad minute.

| variant | peer | ledger | client | runs |
| --- | --- | --- | --- | --- |
| Threads per class, 5 CPUs | 174 to 331 | 203 to 767 | 161 to 218 | 4 |
| **One loop, 4 CPUs** | 66 to 86 | 70 to 103 | 140 to 205 | the best 3 of 9; the others 389 to 955 |
| 3 CPUs | 89 to 169 | 82 to 101 | 241 to 337 | the best 3 of 6 |
| 2 CPUs | 607 to 647 | 193 to 475 | 687 to 735 | 3 |
| 2 CPUs, no pass interval (instead of 50 us) | 655 to 775 | 361 to 731 | 747 to 995 | 3 |
| 2 CPUs, no spinning | 591 to 679 | 253 to 311 | 691 to 779 | 3 |

- **Wrong guess: two CPUs suffice.** One early run showed 80 and 241 us. With three shards and polling executors the work
  is 1.9 cores: 113,000 peer datagrams/s at about 7 us, 69,000 TCP writes/s at 11 us with the read and the receiver's
  wake-up, and 34,000 ledger deliveries/s. The profile is flat across the kernel's loopback path. Segmentation offload
  cannot merge peer datagrams, whose lengths differ. Only fewer packets from the senders would lower it much.
- **A failure.** Reading one batch per pass from the long peer links starved them under load: they were 0.5 s late at
  80,000/s. A pass now drains a port, up to 256 messages.
- Connected peer sockets remove route look-ups that took 7% of a core in the profile. Reno on the emulator's TCP sockets
  removes BBR's pacing. Neither was timed by itself.
- **Costs.** At 100/s the pinned emulator uses 0.9 cores instead of 0.4; spinning is the suspect. A bulk stream moves
  32 KiB per pass, so beside the 4,500 connections of `examples/accuracy.rs` a catch-up stream reached 37 and 60 MB/s
  instead of 275 MB/s. That load saturates the four threads (4.1 cores, against 7.5 before), and the clients' error was
  0.6 ms at p50 instead of 0.1 ms. On two cores shared with the whole cluster, 500/s ran without a miss.

## Accuracy under saturation, at commit fdfd5ff

One run of the `accuracy` example on 32 cores saturated four unpinned relay threads and lost no packet. The error at p50 / p99 was
30 / 1,975 us for 60,000 peer datagrams/s, 35 / 2,575 us for 200,000 ledger datagrams/s, and 587 / 5,727 us for 80,000 messages/s
on 4,500 connections. A real-time thread that only slept had 91 / 247 us.

## Local client links leave the emulator

Nearly all of the bots' traffic goes to their own region. Through the emulator each message cost two more system calls and a
wake-up, although no fault and no byte count applies to such a link. Three replacements were considered:

- Shifting each trigger by the link's delay needs no code in the SDK, but the bot would see replies one round trip early.
- A Unix socket to the emulator is cheaper than TCP, but has no receive timestamps.
- **A stream wrapper on the bot's thread** delays both directions and never delivers early. It needs `ClientOptions::connector`.

On `peak.toml`, with two CPUs for the emulator, the wrapper took its CPU time from 45 to 35 us per intent and the generator's from
35 to 38. Sleeping threads at that rate are mostly fixed cost, so the gain is larger with many bots: on `bursts.toml` the two
processes together now take 130 us per intent instead of 210, which includes the gain of the pacing rule.

## Submissions carry their arrival times

At 40,000/s the emulator used 44 us per intent, of which 27 were sends: about 150,000 a second at 7 us with the receivers'
wake-ups. A quarter of them were submissions, which the ledger then read one by one. Both ends of that link are the testbed,
so the link need not be reproduced packet by packet. The emulator now hands a link's submissions over every 500 us, in one
datagram that has the due time of each, and the ledger records that time.

- The last hop has no error, where it was 0.13 ms at p99 on `peak.toml` and 5 to 8 ms in `cascade.toml`.
- The checker's excuse for a stalled emulator is gone, with the record of stalls that fed it.
- Two copies from different links can reach the ledger out of order, so it sorts each batch by arrival. Across two batches the
  later copy can still win, which overstates a latency and never understates one.

Three smaller changes came with it. A busy port is read at half its path's delay and leaves the poller, so an unused port
costs nothing. Due datagrams are grouped by route, and a shorter one joins the longer one before it in one segmented send.
A pass starts at most every 100 us; the rule by utilization had held the threads at 88%, with intervals near 170 us.
