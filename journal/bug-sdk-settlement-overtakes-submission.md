# `settle` after `submit` still refuses the intent with a default client (open)

**Found by** an independent tester (a model) on 2d07d7c9, as `sdk_settlement_overtakes_submission`. No fix has been tried, and there is no test.

With a default Python client, 4 of 500 and 5 of 200 intents were refused as `not_started`; 0.5.0 refuses 260 of 500. With one stream it was 0 of 100, also across groups. The control has 0 of 500.
No promise breaks: api.md orders only one stream, and both calls get the same answer. The SDK pages do not mention the race.
Likely cause, not traced: the SDK routes the settlement to another executor than its open submission. Hold it until that submission is acknowledged, or document it.
