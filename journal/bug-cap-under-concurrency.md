# Up to 5/3 of a cap landed

**Found by** the design itself ([spending-limits.md](spending-limits.md)), and by independent testers (models). Each executor votes for at most one cap, and a landing needs three of five votes. Each
reserved concurrent intents in its own order, so their quorums could exceed the cap, or split so that all were refused.

**Fix.** Near a cap, an executor decides only after the sequencer has, which is the most central executor that it does not suspect. It thereby reserves what the
sequencer has admitted. It still applies the cap to its own count, so the bound of 5/3 holds whatever the sequencer does. It stops waiting when its vote would be too late.

The tests below are in the simulator's `sequencer.rs` and `missed_charges.rs`.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| 33 of 30 landed without a fault. | A compact vote reaches every intent with the same four bytes of key. An unreadable one counted as the sequencer's, and made it look divergent. | The sequencer also sends its record in full. Only a readable vote counts, and only a record proves a divergence. | `simultaneous_intents_with_one_key_prefix_do_not_exceed_a_cap` |
| Quorums that changed within two seconds exceeded the cap. | The executors of the third quorum had each missed other landings, and sums cannot be merged. | A peer that returns from a silence gets the notices of the certified intents and of the landings since then. They name their keys, so each counts once, also after its block. | `changing_quorums_do_not_exceed_a_cap`, `returning_executor_counts_each_landing_once_whether_or_not_it_has_read_the_block` |
| By reading: with slow finality, an announced charge was released before its block. | The wait for an intent's expiry ignored the announced pin. | It includes that pin. | `announced_charge_stays_reserved_until_its_block_is_final` |
| After a restart of all, an executor counted too little for seconds. | Its sources had only reserved the last landings when they sent their counters. | A source names its reservations, and the receiver adds those that have landed to that source's counters. | `restart_of_all_counts_the_last_landings_at_executors_that_had_not_voted` |
| Without us-east, Tokyo's intents took 231 ms. | Tokyo's vote waited for Frankfurt's. | If only a quorum is left, a distant executor votes first and excludes all others, so every certificate with its vote has the sequencer's. | `intent_near_a_cap_lands_within_150_ms_from_every_ingress` |
| With executors down, a burst filled only part of a cap. | Split votes kept their reservations until the expiry, and an executor refused an admitted intent before the refunds could arrive. | A vote that the closes keep out of every certificate is refunded at once. A refund goes to the intents that the sequencer admits. | `votes_that_precede_a_refusal_of_the_sequencer_are_refunded_in_time_to_fill_the_cap` |
| With one executor dead and 180 ms left, a burst filled 10 to 60% of a cap. | Distant executors voted at the last moment at which they could replace the sequencer too, although its vote was due in time. | After one failure, they wait until that vote is overdue, if the order fits the window. | `burst_with_short_windows_fills_a_cap_while_one_executor_is_down` |
| With syncs of up to 20 ms and one executor dead, 46 of 45 landed. | The sequencer's vote counted as lost while it waited for its sync. | That timeout includes the recent sync time. | `slow_sync_of_the_sequencer_does_not_pass_for_a_lost_vote` |
| Quorums changed while messages were lost and heartbeats arrived: 37 of 30 landed. | No executor knew that a peer had missed its notices. | Near a cap, a vote is preceded by the notices of the shard's last 2 s of landings, at most every 50 ms and only if those are at most 32. | `few_landings_in_quorums_that_change_without_a_silence_do_not_exceed_a_cap` |

## Measured in the simulator

The topology is `global`, the cap 300, and about 65 intents arrive per second. A fault of one or two random executors is replaced by the next every 100 ms to the time given. Each row has 40 seeds.

| Faults | Runs over the cap, before | Worst | After | Worst |
| --- | --- | --- | --- | --- |
| Partitions, up to 0.5 s | 37 | 406 | 1 | 302 |
| Partitions, up to 1.6 s | 26 | 432 | 1 | 301 |
| Cut links, up to 0.7 s | 7 | 303 | 0 | 300 |
| Pauses, up to 0.7 s | 1 | 302 | 0 | 300 |
| Partitions, with a power loss of all at every eighth | 16 | 387 | 1 | 303 |

With windows of 300 ms, a burst of several times the cap fills 88 to 100% of it with up to two executors down, and 71% at worst if us-east dies at that moment. Real processes ran only on an overloaded machine, where such bursts filled anything from 0 to 100% before and after.

**Cost.** An intent is near a cap if it and the open reservations take over 1/16 of the remainder. Its votes then wait up to one more delay between regions, and the sequencer sends
one more message. With a cap, a shard keeps its last 1,024 charges, and sends a returning peer at most 2,048 notices, twice. Near a cap, an intent with a short window misses if the sequencer fails
undetected while another executor is down.

**Failed.**

- Following the sequencer's refusal outright let one executor with a wrong count refuse for all. Its refusal now only delays a vote that the own count permits.
- Waiting for a readable compact vote cost a round trip if the sequencer built other bytes or its vote was lost (`divergent_sequencer_misses_intents`). A divergent executor is now no
  sequencer, and a peer's vote counts once the sequencer's is overdue. Counting a peer's vote at once landed 102 of 90.
- A fixed margin of 20 ms for the last vote missed intents on slow disks, because two syncs are in series (`slow_disks_miss_near_cap`). It now includes the recent sync time.
- With early votes, Tokyo's own waiting intents took the refunds, and a burst filled 20%. Real processes on a loaded machine still filled only 40 to 80%, because the refunds came too late. No vote is now early
  for a round trip after several reservations have taken a third of the remainder, and those intents take 231 ms (`known_issue_burst_that_takes_most_of_a_cap_is_slow_in_tokyo_without_us_east`).

## What remains

Repeated notices take a delay, and a busy shard repeats them only after a silence. Take a cap of 3, and five intents of 1, each voted by another three consecutive executors of a ring while
the messages to the other two and all repeats are lost. Each executor sees three intents. It cannot tell this run from one in which the other two do not exist, and there its vote is needed for
the third to land. So a vote that rests on its executor's own count either exceeds the cap or refuses intents that fit it
(`known_issue_quorums_that_change_without_a_silence_exceed_a_cap`, in which 860 of 600 land).

Repeating without the limit of 32 took a ring of bursts from 438 to 300 of 300. It was not kept, because a busy shard would send up to 82,000 notices per second while a burst exhausts its cap, against 2,560 with the limit.
Those two figures are computed, and no benchmark was run.

An exact cap needs every charge to pass a sequencer that has first collected a quorum's reservations, also far from the cap, and no vote at the last moment. That was not built. In `global`, a
Tokyo intent that meets the loss of us-east then needs the detection, a round trip to a quorum and its own votes, which is more than its window. An operator who needs a hard limit can configure 3/5 of it.

If the windows leave no time for the order, the votes of a burst split, and it can fill much less than the cap, down to nothing with two executors down and windows of 200 ms, or with none down and 100 ms
(`known_issue_burst_without_time_for_an_order_does_not_fill_a_cap`).
