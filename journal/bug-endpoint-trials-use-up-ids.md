# A failing or slow Solana endpoint used up ids

**Found by** independent testers (models), and by a model that reproduced their leads on a validator with one endpoint. Each figure is one run.

| the endpoint | cause | before | after |
| --- | --- | --- | --- |
| Answers probes, and fails every transaction for 45 s | Only real transactions tested it, and it was down only after 2 s. | 14 of 225 refused; down for 24 s afterwards | 2 refused; 1.2 s |
| Answers probes, and holds every transaction for 20 s | A request that its deadline ends is no failure, and the probe was answered. | 100 of 100 refused | 27 refused, in the first 5.2 s |
| Fails twice for 0.5 s, 15 s apart | A trial's delay was twice the time since the first failure. | Down for 30 s | Up at the first check, after 3 s |
| Takes 2.2 s before it forwards, with a window of 5 s | A request ended after 1 s, and at the latest with the send lease of its offer, after 1.7 s. | 0 of 20 landed | 20 of 20 |

**Fix.** After a failed or unanswered transaction, the probe includes a transaction that cannot land. The endpoint stays down while that fails in the same way. It is down at once if a failure has outlasted a
transaction's window. A trial's delay depends on the number of failed trials. Each offer renews the deadline of the copies under way, so a request lasts up to 5 s, and still ends with the lease.

**Wrong turns.** Counting any failure of the unsigned transaction would keep a service down that rejects it with a 403 or a 500. Counting its timeout alone would do so to a service that replies only after a landing, so a landing voids the test.
Marking an endpoint down after 300 ms of failures would reject intents with long windows that repeats can land.

**Cost.** During an outage an endpoint gets one or two more requests per second from each executor, and up to ten in its first 2 s. A recorder of `sendTransaction` sees the unsigned transaction after the deadline. A service that fails it exactly as
it failed in an outage stays down for 60 s after that outage.

**What remains.** The transactions that reveal an outage are lost with it. An endpoint that fails only signed transactions answers every call without one as a working endpoint does. An executor that never tries it again would never
end the outage, so each trial costs an id (`known_issue_endpoint_that_fails_only_signed_transactions_gets_no_second_one`).

**Tests.** `endpoint_that_fails_or_holds_only_transactions_gets_no_trial_until_it_takes_an_unsigned_one`, `request_to_a_slow_endpoint_lasts_while_later_offers_renew_its_deadline` and those of `endpoint_status.rs`.
