# A period that was ended early returned

**Found by** an independent tester (a model). An executor was down during a document without caps. Its return restored the old end everywhere, and the spent cap
refused everything. Two applies without a pause did that without any fault.

**Cause.** The document without caps changed each executor's ends in memory. One that skipped it kept the old end, and the latest end wins.

| Option | Result |
| --- | --- |
| A counter of such documents, stored with each end | It changes claims, reports and the log. |
| The time or the slot of that document | A stopped cluster has no block, and merged spent units have only the newest slot. |
| The document has the sum of the values of `period_s` since then | Each change extends a period by less than its own length, so no later claim names a longer one. An end is cut to that when it is used, and stays unchanged in reports. **Chosen.** |

**Cost.** `max_period_span_s` is a key of cluster version 9, so the bug remains until `upgrade finalize`. An ended period lasts one new length from its start, and on to the next
multiple. That is later than before only if the new length does not divide its start.

**Tests.** `period_that_a_document_without_caps_has_ended_does_not_return` with the mutation `ended-period-returns`, and `cap_changes` in `quorate-config`. The simulator signs its documents with the span.
