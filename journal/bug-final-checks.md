# The checks after the last fix

They ran once each, on a release build of 2fce437 and a machine that other tests shared.

**The reports' scripts.** 98 of 101 pass.

| Script | Result | Reason |
| --- | --- | --- |
| `rebalance_of_eight_too_large` | The bug shows | The transaction does not fit. It is a known issue. |
| `last_write_flips_lose_refusal` | Setup error | The refusal is no longer in the log's last frames. |
| `token_fee_limits_split_bytes` | Setup error | [Its trigger is gone](bug-token-fee-limits-split-bytes.md). |

**Recorded histories.** The checker of an independent tester (a model) ran with 3, 5 and 7 executors, the three SDKs, caps, key rotations and a retention. About 57,000 intents under more than 129 faults
had no second landing, changed answer, late send or exceeded cap. It reported ten misses:

- Nine ids without a pin were refused as `stale_pin`. The four that it listed met links with 900 ms of delay or at most 1 Mbit/s. They were not traced.
- Three requests for one id collided just as an executor was restored, and were refused. That is a known issue.
