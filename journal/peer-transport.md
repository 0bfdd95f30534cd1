# Peer transport: datagrams with their own congestion control, not TCP or QUIC

## Problem

A vote crosses one link of 80 or 150 ms round trip, and the whole budget is 150 ms. A retransmission costs at least one
round trip, and on a stream it delays everything behind it. At peak a link carries about 3,000 packets/s, so 1% loss is
a loss every 33 ms: more often than one can be repaired.

## TCP with TLS against datagrams

Both are in `quorate-transport`; the streams carry catch-up. `examples/tcp_vs_datagrams` (in commit fdfd5ff) sends Poisson arrivals of 3,000
messages/s of 500 bytes for 4 s of warm-up and 10 measured seconds, with independent loss in both directions and an MTU
of 1,500. The kernel had no netem, so a tun relay in a private network namespace delays and drops real IP packets, and
TCP is the kernel's own, with `TCP_NODELAY` and default buffers.

Ranges cover seeds 1 to 3, run at the same time on a shared 32-core machine with a load average near 20. Differences of
a few ms in p99 are that noise. Delays are those added to the one-way delay. *Late* is over 30 ms or lost; *lost* is not
delivered 1 s after the last send; *bytes* are IP bytes in both directions per delivered message. One lost message is
0.003%.

| round trip, ms | loss, % | transport | p50, ms | p99, ms | late, % | lost, % | bytes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 80 | 0 | TLS, CUBIC | 0.4 | 2.5–2.9 | 0.000–0.007 | 0.000 | 586 |
| 80 | 0 | TLS, BBR | 0.4 | 4.5–219 | 0.000–3.007 | 0.000 | 568–569 |
| 80 | 0 | datagrams, `never` | 0.2 | 4.1–4.5 | 0.000 | 0.000 | 543 |
| 80 | 0 | datagrams, `adaptive` | 0.2 | 6.1–6.9 | 0.000 | 0.000 | 542–543 |
| 80 | 0 | datagrams, `always` | 0.3 | 2.4–2.8 | 0.000 | 0.000 | 1,086 |
| 80 | 0.1 | TLS, CUBIC | 3,552–∞ | ∞ | 99–100 | 39–68 | 526–552 |
| 80 | 0.1 | TLS, BBR | 0.5–0.6 | 216–295 | 13.860–19.276 | 0.000 | 569–570 |
| 80 | 0.1 | datagrams, `never` | 0.3 | 2.4–3.1 | 0.080–0.141 | 0.080–0.141 | 543 |
| 80 | 0.1 | datagrams, `adaptive` | 0.3 | 0.9–1.4 | 0.000–0.010 | 0.000–0.010 | 1,008–1,082 |
| 80 | 0.1 | datagrams, `always` | 0.4 | 2.3–2.7 | 0.000 | 0.000 | 1,085–1,086 |
| 80 | 1 | TLS, CUBIC | ∞ | ∞ | 100 | 100 | 535–543 |
| 80 | 1 | TLS, BBR | 55–59 | 237–263 | 73–78 | 0.000 | 576–580 |
| 80 | 1 | datagrams, `never` | 0.4 | 5.7–∞ | 0.952–1.073 | 0.952–1.073 | 548 |
| 80 | 1 | datagrams, `adaptive` | 0.3 | 1.3–1.5 | 0.007–0.013 | 0.007–0.013 | 1,079–1,082 |
| 80 | 1 | datagrams, `always` | 0.3 | 0.7–1.1 | 0.007–0.010 | 0.007–0.010 | 1,087 |
| 150 | 0 | TLS, CUBIC | 0.3 | 1.4–2.1 | 0.000 | 0.000 | 586–587 |
| 150 | 0 | TLS, BBR | 0.3 | 0.6–0.8 | 0.000 | 0.000 | 574–575 |
| 150 | 0 | datagrams, `never` | 0.3 | 1.7–2.1 | 0.000 | 0.000 | 543 |
| 150 | 0 | datagrams, `adaptive` | 0.4 | 2.6–2.7 | 0.000 | 0.000 | 542 |
| 150 | 0 | datagrams, `always` | 0.4 | 4.3–4.9 | 0.000 | 0.000 | 1,083–1,084 |
| 150 | 0.1 | TLS, CUBIC | 1,331–∞ | ∞ | 94–100 | 16.919–90 | 532–556 |
| 150 | 0.1 | TLS, BBR | 0.4–1.0 | 284–359 | 31–41 | 0.000 | 571–573 |
| 150 | 0.1 | datagrams, `never` | 0.3 | 0.6–0.7 | 0.100–0.124 | 0.100–0.124 | 544 |
| 150 | 0.1 | datagrams, `adaptive` | 0.3 | 0.7–0.8 | 0.000 | 0.000 | 1,022–1,080 |
| 150 | 0.1 | datagrams, `always` | 0.3 | 0.9 | 0.000 | 0.000 | 1,087 |
| 150 | 1 | TLS, CUBIC | ∞ | ∞ | 100 | 100 | 541–542 |
| 150 | 1 | TLS, BBR | 127–129 | 472–499 | 96–97 | 0.000 | 574–580 |
| 150 | 1 | datagrams, `never` | 0.3 | 3.5–∞ | 0.889–1.098 | 0.889–1.098 | 549 |
| 150 | 1 | datagrams, `adaptive` | 0.3 | 0.5 | 0.003–0.010 | 0.003–0.010 | 1,078–1,081 |
| 150 | 1 | datagrams, `always` | 0.3 | 2.3–2.9 | 0.007–0.013 | 0.007–0.013 | 1,087 |

- The guess was that TCP at 0.1% loss would only have a bad tail. With CUBIC it does not carry the 1.5 MB/s at all, and
  the backlog grows without bound. With BBR it does, and one message in six or three waits for a retransmission.
- BBR had a p99 of 219 ms in one of three runs *without* loss. Its periodic round-trip probe, which shrinks the window, is
  the likely cause; that was not confirmed.
- Datagrams do not save CPU. A single send costs 4.8 to 5.5 µs against 3.5 to 4.0 µs for TLS, and the two are equal at four
  messages per flush (see [Batching](#batching)). They do save 25 to 45 bytes per message, because there are no
  acknowledgements and the headers are shorter.

The ledger's submission port was not measured here.

## Redundancy

This section describes commit fdfd5ff. [Congestion control](#congestion-control) has replaced its rules for suspending
duplicates.

| option | delivered loss at 1% | bytes on a lossy link | bytes on a clean link |
| --- | --- | --- | --- |
| none | 0.9–1.1% | 549 | 543 |
| always two copies | 0.007–0.013% | 1,087 | 1,086 |
| two copies while the link loses packets | 0.003–0.013% | 1,081 | 543 |

All three remain, as `transport.redundancy`. Parity was not built. One parity packet over *k* packets leaves about
*k* × 0.01%, and the repair waits for the group's last packet. Without added delay a group is one flush, which at peak
is about one packet per link, and parity over one packet is a copy. Parity would pay only near capacity.

The copy is the same ciphertext, so it is encrypted once, and the replay window drops it before decryption. The loss
report is two bits of every header, so it needs no packets of its own.

The link simulation of the unit tests (3,000 datagrams/s, 80 ms) gave what each rule gains by itself:

| rule | without it | with it |
| --- | --- | --- |
| Suspend duplicates now and then while loss is high. A burst overflows a 20 ms queue on a link that carries 1.1 to 1.97 times the load; mean queueing delay over the next 20 s. | 19 ms: the duplicates keep the queue full, and its drops keep the duplicates on | 1.0–1.1 ms |
| The cost of that rule at 1%, 5% and 10% random loss, over 60 s | 0.015%, 0.24%, 1.00% lost | 0.015%, 0.29%, 1.07% lost |
| A gap above 64 datagrams is an outage | a healed partition turns duplicates on | it does not |
| The responder sends on a new session before the initiator confirms it, if the link was silent | a restarted peer misses 80 ms more of traffic | it hears its peers one round trip after its start |

Weaknesses: only independent loss was measured, and both copies leave within microseconds, so a burst can take both. At
0.1% loss the link is duplicated most of the time, which doubles its bytes.

## Secure channel

Noise KK needs one round trip, and the header and tag take 23 bytes. `snow` runs the handshake;
`aws-lc-rs` seals the datagrams, which takes 0.43–0.44 µs for 1,350 bytes against 1.49–1.53 µs in `snow`'s own transport mode.
A test has `snow` decrypt one, so they remain Noise transport messages.

With KK, an executor with other keys cannot decrypt anything, so it could not learn why it is refused. The descriptor
therefore travels in clear text and is bound as the prologue. A rejection packet was planned and proved unnecessary: both
sides of a silent link initiate, so each reads the other's descriptor.

## Batching

GSO needs segments of one length, and payloads vary. Cutting a flush into equal datagrams wastes nothing, but then one loss
takes two payloads. Instead, datagrams are padded by at most a fifth, and the last of a batch not at all. The send cost per
message falls from 4.8–5.5 µs alone to 1.6–1.9 µs in fours and 0.6–0.7 µs in 32s.

| messages of 1,100 to 1,349 bytes per flush | datagrams: send, receive | with duplicates | TLS |
| --- | --- | --- | --- |
| 1 | 4.8–5.5, 1.1–1.4 µs | 9.1–10.7, 1.9–2.3 µs | 3.5–4.0, 1.2–1.5 µs |
| 4 | 1.6–1.9, 0.6–0.7 µs | 2.8–3.2, 0.8–1.0 µs | 1.6–1.9, 0.7–0.9 µs |
| 32 | 0.6–0.7, 0.4–0.5 µs | 0.8–1.0, 0.5–0.6 µs | 0.4–0.5, 0.4 µs |

These are from `examples/transport_cpu` of commit fdfd5ff, on loopback, kernel included, without thread wake-ups.

## Congestion control

At fdfd5ff a link answered loss by sending twice, whatever its capacity, and catch-up ran at TCP's rate beside the votes.
On separate machines, 10 s of overload left executors receiving 540 to 730 Mbit/s instead of 100 for the rest of a run.

The traffic is unlike a bulk transfer's. It is nearly always far below the link's capacity, it rises 300-fold within a
millisecond, and a delayed vote is lost money. A controller that earns its rate, as TCP's do, is wrong for it. The link
therefore has no limit until there is evidence of a bottleneck, and the two possible errors get different thresholds. A
wrong limit on repair traffic costs little, so 15 ms of queue suffice. A wrong limit on live traffic loses intents, so it
needs 50 ms for 250 ms.

### Against QUIC datagrams

`examples/quic_vs_links` (commit 8181e84) runs `quinn-proto` 0.11 and the link on one simulated path in virtual time: 80 ms
round trip, a drop-tail queue of 100 ms, 3,000 messages/s of 1,000 bytes, 10 measured seconds, three seeds. Both have a send
queue of 100 ms at the mean rate. The cells give the share that is lost or more than 30 ms late.

| path and load | link | QUIC, CUBIC | QUIC, BBR | QUIC, no limit |
| --- | --- | --- | --- | --- |
| clean | 0 | 0 | 0 | 0 |
| 0.1% loss | 0–0.013% | 100% (83–85% lost) | 0.10–0.12% | 0.09–0.13% |
| 1% loss | 0.003–0.020% | 100% (93–95% lost) | 1.0% | 1.0% |
| bursts of 4 times the mean | 0 | 0 | 0 | 0 |
| 100/s, then 9,000/s | 0 | 17–20% | 0 | 0 |
| 1 s after a cap of a fifth of the load | 0 | 69–71% | 0 | 0 |
| a cap of 1.3 times the load, 2% loss | 4.1–4.2% (1.6–1.7% lost) | 100% | 2.0–2.2% | 1.9–2.0% |
| a cap of half the load: mean delay, bytes sent per message | 124 ms, 530 | 175 ms, 550 | 100–173 ms, 1,090–1,130 | 100 ms, 1,130 |
| clean: bytes and CPU per message, both ends, no kernel | 1,057, 1.1–1.4 µs | 1,089, 4.1–4.2 µs | 1,089, 3.5–5.5 µs | 1,089, 4.0–4.5 µs |

- CUBIC is unusable here, as on TCP. The guess that BBR would delay bursts was wrong: it did as well as no limit. It also
  *behaved* like no limit, and kept sending twice the capacity into the cap, where heartbeats and other links would share the loss.
- For QUIC: a maintained library, and better figures in one row. On a lossy link with little spare capacity, our duplicates
  probe for room, which adds 5 ms on average to repair a fifth of the loss.
- For the link: a third of the CPU, 32 fewer bytes, and duplicates that take 1% loss to 0.01%. QUIC datagrams have one
  queue without priorities or expiry and no one-way delay, so the queues, the duplicates and the controller would still be ours.

### What each rule does

The unit tests' path has 80 ms and 3 live datagrams per ms.

| case | result |
| --- | --- |
| 9 repair datagrams per ms into a capacity of 4 | No live datagram is lost; they wait 6 ms on average and 35 ms at most. |
| Three links with round trips of 80 to 230 ms share an uplink, one with that repair load | The live traffic of each waits 8 ms on average. |
| Live traffic alone is 1.1 to 6 times the capacity; buffers of 100 to 2,000 ms | Live and repair traffic use 96 to 99% of the capacity. Heartbeats wait 23 to 26 ms, and 47 ms on a 230 ms path. Four times the load passes without delay 1 s after the cap ends. |
| A policer at 1.2 times the load | No live loss, against 3.4% without the test for correlated loss. |
| 35% random loss | 12.3% lost, which is 35% squared. The old rule took 33% for congestion and stopped duplicates. |
| A stall of 200 ms, a route 20 to 190 ms longer, or 25 ms of jitter, under bursts of 12 times the load | No packet waits at the sender. |
| Catch-up on 50, 200 and 1,000 Mbit/s | It takes 62 to 69% of the spare capacity; live traffic waits 1 to 2 ms on average and 35 ms at most. With a first ramp of 500 ms instead of 750, the maximum was 45 ms. |

Rejected on paper: a controller that holds the queue at a target never sees it empty, so its baseline drifts; a minimum
over a fixed period takes a longer route for a queue during that whole period.

Weaknesses: the constants were set by calculation and checked on these paths only. Cross traffic that holds a constant queue
counts as distance after 0.6 s. Under a lasting overload the delivered live packets are about 125 ms late, so the link
alone does not keep intents inside their window; admission has to lower the load.

## CPU of the network thread

A profile of one executor at 60,000/s on separate machines, at cef592e, gave 6.7 µs per intent. The kernel had 64% of that, and more than
half of its share was in wake-ups, which the pacing of 47f4dea addresses. No function of ours had more than 2.5%: the dictionary
2.4%, AES-GCM 3.5% in two functions, decoding 3.7% in two, allocation 3.1% and copies 3.1%. A shared buffer for request bodies and a smaller
`Frame` could each save about 0.2 µs of an executor's 55, so neither was built.
