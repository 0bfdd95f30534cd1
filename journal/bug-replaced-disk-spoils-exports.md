# One replaced disk made the exports of earlier periods exit with 3

The models found it as a cost of their fix for [incomplete exports](bug-incomplete-exports.md).

**Symptom.** At 500 intents per second, the loss of any one disk left 99.6% of all bounds uncertain, and 20 of 20 exports exited with 3, for good.

**Cause.** Each executor recorded its own time, so the five copies differed by tens of milliseconds. If a bound lies between the second and the third
of four remaining times, the lost one has decided the period. No rule of the export or of the refill can recover it.

**Fix.** The copies now share a time. A send notice carries the low 16 bits of the sender's time, and a close those of the earliest close that its sender knows.
An executor records the earliest that it has heard, if that is within 500 ms of its own clock. The time then precedes the record, so an export waits until 1 s
after its `--until`.

| variant | bounds that one lost disk leaves uncertain | exports of 20 that exited with 3 |
| --- | --- | --- |
| own times | 99.6 to 99.7% | 20 |
| the time in the announcement of a landing | 68 to 86% | 12 |
| the time in the send notice | 43 to 76% (two runs) | 7 and 15 |
| also in a close | 5 to 11% | 1 |
| the same, with executors that lagged by over 500 ms | 85 to 92% | 18 |

Each row is one run of 15 s on `quorate dev`, on a busy machine, with a tenth of the intents refused. The range is over the five disks. Two lost disks of one region leave 28 to 36%.

**Cost.** Two bytes in a send notice and three in a close, in peer protocol 6. `time_ms` is up to 500 ms before the record.

**Open.** Outcomes from 6ec0838 and earlier keep their own times. So do landings on Solana, which has no send notices; there a block's landings are recorded together, which
was not measured. Two executors that send or close at once also give two times. Only an agreement on each time would end that, at the cost of another round. Expected failure:
`known_issue_one_replaced_disk_leaves_a_bound_between_two_shared_times_uncertain`.

**Tests.** `copies_of_most_outcomes_share_one_time` and `time_tag_gives_only_a_time_that_is_near`.
