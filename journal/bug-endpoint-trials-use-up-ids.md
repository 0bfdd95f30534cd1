# A failing or slow Solana endpoint used up ids

**Found by** independent testers (models), and by a model that reproduced their leads on a validator with one endpoint. Each figure is one run.

| the endpoint | cause | before | after |
| --- | --- | --- | --- |
| Fails twice for 0.5 s, 15 s apart | A trial's delay was twice the time since the first failure. | Down for 30 s | Up at the first check, after 3 s |
| Takes 2.2 s before it forwards, with a window of 5 s | A request ended after 1 s, and at the latest with the send lease of its offer, after 1.7 s. | 0 of 20 landed | 20 of 20 |
| Answers probes, and fails every transaction for 45 s | Only real transactions test it, and it was down only after 2 s. | 14 of 225 refused | 13 refused; open |
| Answers probes, and holds every transaction for 20 s, with a window of 300 ms | A request that its deadline ends within 1 s is no failure. | 100 of 100 refused | See below |

**Fix.** A trial's delay depends on the number of failed trials. An endpoint is down at once if a failure has outlasted a transaction's window. Each offer renews the deadline of the copies under way, so a request
lasts up to 5 s, and still ends with the lease. Marking an endpoint down after any 300 ms of failures would reject intents with long windows that repeats can land.

**Tried and withdrawn.** After a failed or unanswered transaction, the probe included a transaction with zeros for its signature and blockhash, and the endpoint stayed down while that failed in the same way. The last two rows fell to 2 and 27
refusals. But the endpoint received a transaction that no quorum had matched, also after a deadline, which is what the promises exclude, and a provider may penalize it.

**What remains.** Such an endpoint answers every call without a transaction as a working one does. An executor that never tries it again would never end the outage, so each trial costs an id
(`known_issue_endpoint_that_fails_every_transaction_gets_no_second_one`).

**An endpoint that holds transactions beyond a short window** used up every id, because its missing replies look like those of a long route. The blocks tell them apart: a long route lands its transactions.
After three abandoned requests in a row and 16 blocks without a landing of that endpoint, each further one is a failure, so it gets only the trials. A landing or a reply ends that at once.
On a validator, 60 s of holding refused 28 of 300 intents instead of all, and an endpoint that forwards at once and replies after 600 ms still landed 100 of 100. Service returned 19 s after the endpoint, with the next trial.
An endpoint that always replies late is therefore also down while none of its transactions land for another cause, such as an empty fee payer. The test is `endpoint_that_holds_transactions_beyond_a_short_window_is_down_until_one_lands`.

**Cost.** An endpoint that is down in its first 2 s gets five probes per second from each executor.

**Tests.** `request_to_a_slow_endpoint_lasts_while_later_offers_renew_its_deadline`, `endpoint_that_holds_transactions_for_over_a_second_is_down_although_it_answers_probes` and those of `endpoint_status.rs`.
