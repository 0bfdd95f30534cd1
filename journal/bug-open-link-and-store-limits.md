# Limits of the links and the store that stay open

A model collected these from the journal. None loses data or gives a wrong answer; each can miss triggers or the p99.

| Limit | Why it stays | Expected failure |
| --- | --- | --- |
| On an overloaded peer link, heartbeats wait 99 ms in a buffer of 100 ms, and live traffic 1,959 ms in one of 2 s. 385d003 had removed the bounds of 50 and 140 ms from the test. | Only a limit on live traffic keeps the queue short, and it [lost more intents](link-controller.md) than the network's drops. | `known_issue_heartbeats_on_an_overloaded_link_stay_timely`, `known_issue_live_traffic_on_an_overloaded_link_with_a_deep_buffer_stays_timely` |
| A longer route to the ledger counts as a queue for a round trip and 300 ms, or for up to 32 s if it loses pings. | A queue that fills at once looks the same. Taking it for a route sooner moves the last send later, and so trades a refusal for a late arrival. | `known_issue_longer_route_that_loses_pings_stops_counting_as_a_queue_within_a_second` |
| A burst of loss takes both copies of a datagram. | Copies that waited 2 ms repaired bursts of 1 ms. But behind a policer they took the capacity of the next live datagrams: 2.38 of 3 arrived instead of 2.98 (`duplicates_yield_to_a_policer`), so that was undone. | `known_issue_duplicates_repair_short_bursts_of_loss` |
| Past `filter_budget_bytes`, most new keys need a disk read before their vote. | A filter needs about 10 bits per key for 1%, so bounded memory and an unbounded history exclude each other. | `known_issue_new_keys_need_no_read_beyond_the_filter_budget` |

The reads before a vote cannot be avoided: a filter with a false positive rate p needs log2(1/p) bits per key, and one day at the peak leaves 1.8 bits, so at least 28% of new keys need a read.
Their cost could be reduced. The executor had four threads for them, and four readers got 24,000 to 28,000 uncached reads per second from the test machine's disk, which is below the peak. It now has 32, and
32 readers got 61,000 to 67,000 (two runs each, on a loaded machine). The p99 with such a history was not measured.

That jitter or a route step stops the duplicates of a lossy link did not reproduce in the link's simulation: with 10% loss, jitter of 5 to 50 ms and steps of 10 to 40 ms, about 99% arrived.
`jitter_and_route_steps_do_not_stop_the_duplicates_of_a_lossy_link` keeps it so.
