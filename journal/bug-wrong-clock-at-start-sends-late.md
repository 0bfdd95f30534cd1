# A wrong clock at a start made peers send late

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
| --- | --- | --- |
| An executor that started with its clock an hour ahead gave a request a deadline in an hour, and its peers sent the transaction late. It refused fresh triggers as `window_passed`, and its deadline kept a cap from resetting. | Until its clock had a bound, it computed deadlines from its own wall clock. | Until then a new id gets 503 `recovering`, `/readyz` fails, and the SDKs prefer other executors. A stored id is answered. |
| After a rolling restart on links that were slower than the topology, nobody sent, although all clocks were equal. | The test of agreement compared upper bounds, which differ by the links' delays. | Clocks agree if one offset is within 50 ms of the bounds of most. The deadline still uses the median of the upper bounds. |
| An executor with a clock that was behind and with slow links refused fresh triggers as `window_passed`. Another tester (a model) found this. | It clamped a correct trigger time to the lower bound of cluster time, and ended the window by the upper one. | It clamps to the upper bound (`trigger_time_is_clamped_to_the_latest_possible_time`). |
| By reading, a round trip above 1 s ended the sends, although a lease permits 1.7 s. | Wider bounds were discarded. | The limit is 2 s. |

An executor without a bound still votes. If its clock is ahead it takes forwarded requests for expired and is silent, which is one faulty voter: its peers close an intent only after their own deadline.

**Cost.** If no quorum of clocks agrees after a cold start, new intents get 503 where they were refused.

**Tests.** `executor_without_cluster_time_starts_no_intent_and_answers_a_known_id`, `equal_clocks_agree_behind_links_of_different_delays`, and in the simulator
`executor_that_starts_with_a_wrong_clock_has_no_cluster_time_until_a_quorum_outvotes_it` and `executors_send_after_a_rolling_restart_on_links_that_are_slower_than_the_topology`.
