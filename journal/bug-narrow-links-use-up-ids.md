# Narrow links with deep buffers used up ids

**Found by** the simulator. With capped uplinks and buffers of 500 ms, up to two thirds of the triggers were refused, and none was rejected.

**Cause.** The admission began only with a backlog at the CPUs or toward the ledger. It also took a link's queue for a longer route, because the heartbeats' round trip includes it.

**Fix.** A link is overloaded from a reported queue of 150 ms until it has had none for a second. If every quorum has a member behind such a link, a request is rejected
if the reported queue on its way exceeds its slack.

One simulated run per figure, with caps for 4 of 6 s at 40,000/s and a scale of 0.15. Each cell has the triggers of 35,897 that landed, were rejected and were refused.

| Capped uplinks, 500 ms buffer | Before | After |
| --- | --- | --- |
| Four at 12 Mbit/s | 29,893; 0; 6,004 | 29,469; 2,894; 3,534 |
| Five at 12 Mbit/s | 12,757; 0; 23,140 | 13,319; 10,474; 12,104 |
| Five at 30 Mbit/s | 15,022; 0; 20,875 | 17,670; 7,027; 11,200 |

Four uplinks at 30 Mbit/s did not change.

**Failed.** The first version ran the admission's controller, which keeps a queue short, and refused only 958, 10,329 and 8,204. But an independent tester (a model) showed in `slow_lossy_link_rejects_intents` that
a gradual rise of the delay, which no rejection shortens, then rejected 90% of triggers that would land (`gradual_rise_of_a_delay_rejects_nothing_that_can_land`). With that controller, a threshold of 20 ms also covers shallow buffers, but five uplinks at 12 Mbit/s then landed 26,276 instead of 31,533: lost datagrams cost less than rejections.
Counting the inbound queue too made Tokyo reject what it could land, 21,562 instead of 35,897.

**Open.** The intents that fill the buffer are admitted before any report of it can return, and that report waits in the other direction's queue. The votes' queues do not count.

## The test of short windows

`short_window_does_not_congest_links_that_carry_the_load` passed by its seed, because its links did not carry the load. At its 27 Mbit/s a queue grows with windows of 140 and of 300 ms,
and a run of 8 s misses with its own seed too. At 28 Mbit/s one of two seeds builds a queue, and at 30 neither does. The test now uses 31 Mbit/s for twice as long with two seeds.
It also bounds the traffic of short windows at 1% above that of long ones, which the misses had shown only indirectly. The overloaded case is an expected failure.
The new test fails with the relay for which the old one was written: a run misses 9,526 of 29,994 intents, against none. That relay's commit, 2f88137, is not in the history, so it was rebuilt from
[its description](avoidable-misses.md): a neighbor of the ingress relays to each other region that is over a third of the remaining window away, less a margin of 20 or of 40 ms.

**Tests.** `overloaded_links_with_deep_buffers_reject_triggers_that_cannot_land`, and the two [expected failures](bug-misses-with-a-live-quorum.md).
