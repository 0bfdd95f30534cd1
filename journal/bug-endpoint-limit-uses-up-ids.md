# An endpoint's rate limit used up ids

**Found by** an independent tester (a model). With 60 intents per second and an endpoint that permits 10, the excess was refused as `ledger_timeout` instead of getting 503 `overloaded`.

**Causes.** A copy had to wait for 250 ms, and a window of 300 ms has no offer after that. A transaction with a tip never counted, so that it could not keep others out.

**Fix.** A copy with under 350 ms left counts at once, or from its second offer if it goes to the leaders, whose stream credit returns quickly. Each endpoint with tips has a state of its own, which rejects only the intents that have no other.

| of 480 intents, refused | before | after |
| --- | --- | --- |
| No tip, a window of 300 ms | 327 and 332 | 19; 129 in a run at a load average of about 400 |
| A tip, a window of 2 s | 260 and 199 | 0 in three runs |

The rest were accepted before the limit had been reached, or at an ingress whose own limit had room.

**Cost.** A short burst above the limit gets 503s for 250 ms, although a repeat might have sent some of those intents.

**Test.** `backlog_is_reported_within_a_short_window_and_only_for_its_route`.
