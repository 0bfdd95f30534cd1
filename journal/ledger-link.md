# The link to the ledger: TCP with TLS, or datagrams

**Problem.** A transaction is worthless after its deadline and must never be sent after it. A transport that retransmits
by itself does not know deadlines.

**Method.** `cargo run --release -p quorate-ledger-client --example ledger_link` runs both transports over the kernel's
stack, through a TUN device with an MTU of 1,500 that delays and loses packets each way (the kernel had no `netem`). One
sender offers 10,000 transactions/s of 1,200 bytes with 260 ms left, for 3 s after a warm-up. TCP has `TCP_NODELAY`, a
16 KiB limit on unsent bytes and a deadline check before each write. Datagrams are resent after the round trip plus 5 ms,
with the interval doubling. *Late* counts arrivals more than 2 ms past the deadline plus the link's delay. The outage lasts
500 ms. The machine was busy with other jobs, so the rows without loss show the noise.

Latency in ms. Two figures are two runs; CUBIC had one, and datagrams show the range of three.

| round trip | loss | TCP, BBR: p99 | TCP, CUBIC: p99 | datagrams: p99 | missed of 30,000: BBR; CUBIC; datagrams |
| --- | --- | --- | --- | --- | --- |
| 2 ms | 0% | 6.2, 7.5 | 4.7 | 5.1 to 9.0 | 0; 0; 0 |
| 2 ms | 0.1% | 7.0, 6.7 | 17.3 | 4.6 to 5.8 | 0; 0; 0 |
| 2 ms | 1% | 8.2, 7.0 | missed | 8.0 to 8.2 | 0; 29,824; 0 |
| 80 ms | 0% | 45.9, 40.6 | 41.7 | 40.6 to 49.3 | 0; 0; 0 |
| 80 ms | 0.1% | 121.1, 120.1 | missed | 41.7 to 42.1 | 0; 30,000; 0 |
| 80 ms | 1% | 173.4, 199.7 | missed | 41.4 to 125.2 | 0; 30,000; 0 to 3 |

At 80 ms and 1%, the median is 115 to 117 ms with BBR and 40.3 ms with datagrams; their p99 falls on either side of the
one resend in a hundred. Without loss both take about 1,300 bytes per transaction, acknowledgements included.

| round trip | condition | late: BBR | late: CUBIC | late: datagrams | missed: BBR; CUBIC; datagrams |
| --- | --- | --- | --- | --- | --- |
| 2 ms | 1% | 0, 0 | 12,210 | 0, 0, 0 | see above |
| 80 ms | 0.1% | 0, 0 | 3,892 | 0, 0, 0 | see above |
| 80 ms | 1% | 0, 0 | 501 | 0, 0, 0 | see above |
| 2 ms | outage | 412, 363 | 107 | 0, 0, 0 | 4,313 to 4,508; 3,907; 2,817 to 2,826 |
| 80 ms | outage | 3,011, 2,838 | 1,922 | 0, 53, 0 | 16,702 to 17,269; 17,707; 4,150 to 4,154 |

The 53 passed the deadline check: the last resend there is 5 ms before the deadline, so a stall of the link's thread
explains them, but that was not traced.

**Choice: datagrams.** On a short link BBR is as fast, and it repairs a loss slightly sooner than the 5 ms margin does. But
after every outage TCP delivered bytes whose deadline had passed, which breaks the promise whatever the congestion
control. Resetting the connection at the earliest unacknowledged deadline would stop that, at the price of the fresh
transactions behind it and a handshake; it was not built. Datagrams have no congestion control and, here, no encryption:
transactions are signed and public, but receipts are not authenticated, so the link needs a trusted network. The feed
stays on TCP, because it must have no gaps and has no deadline.

**What failed.** The first version resent at a fixed interval (`--backoff-factor 1`). With a 2 ms round trip, the outage
raised the traffic to 23,000 bytes per transaction, the link's queue filled, and 21,850 transactions missed, most of them
after the outage had ended. With doubling it is 1,800 bytes and 2,820 misses, of which 2,400 are unavoidable.

## The gap between the check and the system call

A process that is stopped between reading the clock and entering the kernel sends when it resumes. `SO_TXTIME` can drop a
late packet, but needs a queueing discipline that only root can install. A `SIGCONT` handler runs on one thread while the
others have already resumed, and does not see preemption. A restartable sequence covers both, for one store and one
comparison.

`--example paused_sender` stops a sending process 1,000 times for 12 ms:

| time from the clock read to the send | late with a plain check | late with `rseq` |
| --- | --- | --- |
| as short as possible | 0 | 0 |
| 0.5 us | 1 | 0 |
| 20 us | 347 | 0 |

**Wrong guess:** that a tight loop would hit the plain check's gap often. It had to be widened before the benchmark showed
a difference, so the plain check fails rarely; the restartable sequence makes the width irrelevant.

The programs `ledger_link` and `paused_sender` are in commit fdfd5ff, under `crates/quorate-ledger-client/examples`.

## Left open: all submitters yield

With every receipt lost for 3 s, the simulator misses 48 of 60,000 intents at a scale of 0.25. In the one that was traced, four
executors had the certificate and none sent a copy. By reading: the repeats give the ledger a queue, which holds back every
copy but the first submitter's, and executors with different tolerances can each take the other for the first submitter.

## A full link

Admission came to reject only for a backlog at a CPU or on a peer link ([avoidable-misses.md](avoidable-misses.md)), which left the
ledger's link out. On [separate machines](separate-machines.md) that link fills first. At 1acfeed, 90,000/s landed 69,520 intents late,
where b289f67 had landed 170 late. The simulator had no such link. With one (`load --ledger-link-rate`) that carries 60,000 copies/s and
buffers 500 ms, 70,000 to 200,000/s landed about 9,000/s in time and 30,000/s late. There were three causes:

- Nothing was rejected.
- A queue that stood for 4 s without loss became the base round trip, of which only half counts toward the send margin.
- A pong describes the queue of one round trip ago. At twice the link's rate, the present queue is twice as long.

The old rule cannot return: it took a longer route, or one region's cut link, for an overload. A route or a stall raises the round trip in
one step, whereas a backlog keeps rising. So the estimator subtracts the largest step, and calls the link congested if over 20 ms remain. It
then keeps the base round trip and extrapolates the slope. Heartbeats carry the backlog, and admission counts the median of the able
submitters. The minimum would not do, because Tokyo sends few copies and measured 44 ms while the others measured 142 to 342. During such
congestion a request is in flight until its outcome, so the existing controller sees the queue.

That was enough for the simulator, but not for the machines. Their tunnel starves single senders for 300 to 500 ms when it is full. Each row
is one run of 200,000/s for 10 s, and the hosts' noise is as large as most differences. The simulator ran 120,000/s.

| Variant | Machines: landed per second, late landings | Simulator: share of the link that lands, late landings |
| --- | --- | --- |
| b289f67 | 84,000; 6,033 | |
| d46857d | 84,000; 57,674 | 15%; in every second |
| The backlog starts an overload | 87,000; 28,138 | 90%; 177 at the start |
| The maximum backlog instead of the median, doubled | 86,000; 23,549 | |
| A third of the target queue, and an overload that holds for 1 s | 97,000; 7,674 | |
| A sixth of the target | 76,000; 10,231 | |
| Half of the target, and six times the backlog in the send margin | 100,000; 1,407. Then 95,000; 5,048 | 62%; 3,000 |
| Three times the backlog, which does not advance the last chance | | 80%; 2,681 at the start |
| The same, with sends paced at 1.5 times their recent rate | 78,000; 2,718 | 89%; 0 |
| Three times the recent peak of the backlog instead | 72,000; 1,863 | 94% after a poor first second; 0 |

- **A larger margin first made things worse.** It also moved every holder's last chance to the present, so all sent a first copy.
- **Held copies left together** when the queue had drained, and were late in the queue that they formed.
- **Pacing** was dropped, although it did best in the simulator. By calculation it would slow a burst for 1 s after any short backlog.

The final rule takes the present backlog for a new copy, and the recent peak for one that has been held.
In the simulator it lands 89% of the link's rate, and none late. At 200,000/s, 874 land late, nearly all in the first second.
