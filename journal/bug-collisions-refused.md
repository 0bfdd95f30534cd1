# Colliding requests were all refused

**Found by** independent testers (models): all requests for one id were refused, with at most one fault. The last two came from 8295c6f's exclusion rules. The tests
are in the simulator's `collisions.rs`.

| Trigger | Cause | Fix | Test |
| --- | --- | --- | --- |
| The pinned slot has not arrived. | Executors without the slot skipped every round, all 12 within 90 ms. | Only a round with votes for two versions is skipped, or one in which a quorum of peers has the slot, and never the last. Without that second case, sweep seed 820348 missed 8 triggers. | `requests_that_precede_their_pinned_slot_use_up_no_round` |
| More than four requests. | Each executor kept the first four, and could not read the votes for others. | The limit of four applies to an executor's own clients, so all shared requests are kept. A shared request is preferred. Nothing is evicted, so no charge is lost. | `one_of_sixteen_requests_lands_in_the_second_round` |
| One executor sends but hears nobody. | Its heartbeats arrived, so no vote excluded it. Its suspicion of all others also made them look impaired. | A peer that reports no quorum is excluded, and its suspicions are ignored. | `executor_that_hears_nobody_does_not_keep_a_tie_open` |
| One disk stalls, and the window is long. | The peer's delay was compared with the window, but the bytes expire first. | With 600 ms left, every confirmed suspect is excluded: a later round makes up for a needless exclusion. | `stalled_disk_does_not_keep_a_tie_open_until_the_bytes_expire` |
| One executor is dead, and all others are 60 ms slower. | An exclusion needed a quorum without any slow executor. | A slow peer counts if two rounds at its measured delay fit, and with 600 ms left every active one does. | `dead_executor_does_not_keep_a_tie_open_while_all_others_are_slow` |
| One executor is dead, and a link between two others is cut. | Both ends of the link counted as impaired, so no healthy quorum seemed left, and no vote excluded the dead one. | A silence that only a peer reports no longer prevents an exclusion. | `dead_executor_does_not_keep_a_tie_open_while_a_link_between_two_others_is_cut` |
| A link between two regions is cut, and three requests collide (`collision_across_cut_link`). | Neither side got the other's ballots, so a rival stayed viable. The third region forwarded them only to peers that had not entered its round. | In a collision, every new ballot is passed on to the peers that do not hear its author. | `cut_link_between_two_regions_does_not_keep_a_tie_of_three_requests_open` |
| One executor is stopped, and another is stopped or dead (`collision_with_stopped_executor`). | No vote excluded a stopped peer. Its close also counted toward the quorum that starts the next round, so two executors used up all rounds ahead of a distant third. | A stopped peer is excluded, and a round starts only after a quorum of ballots. | `stopped_executor_does_not_keep_a_tie_open` |
| Only a quorum is left, and one request reaches an executor from a client and then from a peer (`collision_with_equal_request`). | The executor still took the request for one that its peers lack, and ranked it last, while they preferred it. | A peer's copy or vote marks it as shared. | `request_that_a_client_and_a_peer_have_both_sent_ranks_equally_at_all_voters` |

**Cost.** An executor builds up to 28 requests of one id instead of four. Safety is unaffected, because any exclusion and any skip is safe.
