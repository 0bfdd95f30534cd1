# A change of `period_s` admitted a spent cap again, or split a quorum

**Found by** an independent tester (a model). After one rollback and a longer `period_s`, 2,000 landed under a cap of 1,000. With the units at only one
executor of a bare quorum, any change made every intent end as `quorum_timeout`.

**Cause.** Only units made a period used. An executor with the landings' sum and no units opened the new schedule's period, whose sum was zero.

**Fix.** A landing's charge makes its period used, and an executor takes the end from any page with spent units or a sum. It logs that end as a record without
ranges, which 0.5.0 reads. Reading the rule again gave five more ways to admit two caps, or to add one through this fix:

| Case | Rule |
| --- | --- |
| A start restores a peer's reservation for a period inside the spent one. The newest used period was open. | No period is open while another used one overlaps it, back to the newest with both units and a landing. |
| A period is continued past its end, while the old document has a reservation in the next one. | The overlap covers the whole continuation. |
| Nobody knows the end, and a shorter period contains the landing. | A period that starts by the time of the executor's last start stays closed. |
| 15 s, then 20 s, then 10 s. Claims in the period from 15 named the end 20, although it continued until 40. | A claim names the continued end. |
| An executor with the newer document stores a landing with its own dating. That sum would open the shorter period. | A sum without units does not count inside a period that has both. |

**Rejected.** Counting one peer's spent units as a use lets a claim without a grant open a period. Always claiming the continued end lets an executor with the
outdated document extend a period by a whole old length, so one whose schedule has the period's start does that only once a verified block is past the known end.

**Limits.** For that reason a second change within one finality of the old end can still start a period early, if the old length is no multiple of the new one and both have
the period's start. If nobody knows the end, a shorter period begins after the last start of the quorum. The newer document permits that.

**Cost.** While two overlapping periods have units, neither admits anything. That lasts until the losing claim is released or dropped.

**Tests.** `cap_changes::periods` in the simulator and `periods` in `quorate-spending`. The cap checker now also sums the landings that both lengths place in one period.
The mutations are `sum-uses-no-period`, `period-end-not-reported` and `continued-end-not-claimed`.

**Leads that were no bugs.** The log is replayed before the first document is read, so a migrated period gets that document's end. The provisional signature
follows the send, and so the grant. A group without spending switches its period at once, which stays within its share under the newer document.
