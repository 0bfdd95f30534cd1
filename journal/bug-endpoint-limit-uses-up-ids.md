# endpoint_limit_uses_up_ids

**Found by** an independent tester (a model). With 60 intents per second and an endpoint that permits 10, the excess was refused as `ledger_timeout` instead of getting 503 `overloaded`.

**Causes.** A copy had to wait for 250 ms, and a window of 300 ms has no offer after that. A transaction with a tip never counted, so that it could not keep others out.

**Fix.** A copy with under 350 ms left counts at once, or from its second offer if it goes to the leaders, whose stream credit returns quickly. Each endpoint with tips has a state of its own, which rejects only the intents that have no other.

RESULTS

**Cost.** A short burst above the limit gets 503s for 250 ms, although a repeat might have sent some of those intents.

**Test.** `backlog_is_reported_within_a_short_window_and_only_for_its_route`.
