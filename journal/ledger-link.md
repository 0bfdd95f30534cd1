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
