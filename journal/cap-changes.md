# Caps across documents, lost disks and changes of the period

**Problem.** An independent tester (a model) exceeded a cap in two ways, and lost a whole period in a third. Six simulator seeds failed the cap checker.

## A first cap

Two executors without the document sent on a certificate with one capped voter: 1,800 of 1,000 landed.

| Option | Result |
| --- | --- |
| The charge is part of the version | No mixed certificate exists, but votes split while any document spreads, and with one executor down they tie. |
| A grant is needed once a vote has a reservation | Safe only if no vote can be counted without it. A full record and its reservations were two messages, and are now one. |
| Only that | Nothing lands while fewer than three have the cap. So an executor also takes an unknown cap from the claim, and reserves it. **Chosen.** |

## Lost disks

After `recover --force`, "it has copied all four peers" passed the start check although no disk had the charges: 1,580 of 1,000. Three empty disks did the same without any
override. That rule assumes that a quorum of disks is intact, so each disk now remembers an empty start or an override until it is checked. The coverage check needs no such assumption, and
passes whenever the charges survive. We rejected blocking a period for any landing of unknown charge: an operator's own transfer with the fee payer would stop the desk for a day.

The first two tests passed with their mutations too. The simulator silently turns a third lost disk into a restart.

## Disks that are rolled back in turn

In seeds 2027164333 and 2027168008 a quorum blocked fewer units than had landed. A holder of a claim was rolled back, and started beside two peers that lacked the claim. It was unchecked, as
it should be. But its start was complete, so the fault model permitted the loss of the other holders. All five then passed by "it has copied all four peers": a rollback leaves no mark, and
that rule counted the first disk as intact.

| Option | Result |
| --- | --- |
| An unchecked disk counts as lost in the fault model | It narrows the model again, for a state that can last a period. |
| An unchecked start is logged as an override is | Safe. With one such disk and two that may be stale, only three checked peers or the coverage check prove anything. But the units are gone, so the cap stayed unchecked for the period. |
| Also spend free units in place of the lost ones | The coverage check counts units, whichever they are, and the sum is exact. **Chosen.** |

The cost: if three executors have started beside two absent ones and nobody knows the sum, the return of those two no longer ends the check. Seed 2027360926, one of 1,500, has that after an
outage past the retention. No executor can tell it from the unsafe history, so the simulator's last probe may be refused in exactly that state.

We also considered returning any surplus of spent units over the exact sum, which would end every blocked unit at once. Raising the limit by it lets the surplus stand in for lost units in a
later coverage check. Dropping it needs agreement on the units, because an executor adopts again what three peers have. Neither was built.

So faults still block units. In 48 trials on real processes, an independent tester's (a model's) script filled caps of 1,000 or 1,300 with one to three copies of each id under kills, rollbacks and wipes.
None exceeded its cap, and 30 blocked 1 to 259 units, 1,611 in all. [The causes](bug-losing-claims-block-a-cap.md#with-restarts) were traced later, and one is fixed.

## A change of `period_s`

`apply` dated the change by the operator's clock. Every date fails somehow, because a document can arrive at any time.

| Option | Result |
| --- | --- |
| Date it by a block in `apply` | A late document still opens a second account within a period, and a stopped cluster has no block. |
| Each executor dates it at its adoption | They disagree at a boundary. The earliest date has the same fault, and the latest lets a straggler undo the change. |
| A new length is a new cap | Simplest, but two caps land in the hour of the change, which neither document permits. |
| A period continues the newest used one that it overlaps | No date exists. A longer period extends the present count instead of waiting for its end. **Chosen.** |

## A period that never ended

A tester (a model) wiped five disks in turn under `period_s = 5`, and the caps then refused nearly everything in every later period. We suspected the rule for lost disks.
Five successive wipes alone pass, in the simulator and on `dev`, whose `apply` also renews each executor's copy of the document. With the first copies restored, a second tester (a model)
reproduced it on the old binary, and not in three runs on the new one. The cause was the end of a period, which each executor took from **its own** document when it reserved.
A wiped executor starts with the operator's first document, whose `period_s` is 86,400 by default, and restores its peers' reservations before it has stored theirs. The latest end
wins in every report, so that period lasted until midnight. An executor that reserved for a first cap before it had the document did the same without any fault.

| Option | Result |
| --- | --- |
| Only an active executor with the cap sets an end | A restored reservation then has none, so a shorter period can apply early. |
| The claim names the end | One more varint per claim or batch. No executor's own document dates another's claim. **Chosen.** |

The seeds missed it because simulated documents had no content. One seed in nine now has documents with caps, and successive wipes. Of the first 150, 55 failed before the fix and none after it.

## The seeds

We expected one cause, and found two.

- **Low sums** (4001482, 8200240, 401950). The test for landings that the retention had dropped exempted a sum at slot 0, so that a new cluster would not fail it. All three seeds had
  landings before the first verified block. A cluster now keeps the slot of its first activation. The store has since also stopped dropping unverified
  landings, after which we found no schedule that reaches this rule. So it has a unit test and no mutation.
- **Blocked units** (2027011621, 2027011735, 8204497, and 406 and 1387 behind the checker's excuse). A start that copied through reports took the open reservations as spent. Keeping them as borrowed
  reservations needs rules for a lender's restart and for cycles. The start now waits until the peer has settled them. `models/cap_reports.rs` does not have this wait; the simulator checks it.

## Reservations without a vote

Seed 2027122162 blocked 4 of 16 units for the rest of the period, and refused intents that had room. No cap was exceeded. A slot-bound id had two requests with one pin. The preferred one
had a short lifetime and had expired, so nobody could reserve for it or vote. Two claims for the other were reserved, and no vote logged them. The retention of 8 slots ended before
the window, so no close followed, and the intent left memory without an outcome. That spent all its reservations, and the comparison did not drop them.

We first suspected the checker, whose bound counts only synced claims. That bound is right: an unsynced reservation is in no message and no grant. An outcome already released those, and
now the end of the retention does too.

That left *synced* reservations, which a `pending` answer makes without any vote or fault. With the request at all five executors, each blocked 3 units for the period, although nothing had landed.
A partition of all five that outlasts the retention did the same to ordinary votes. The rule "the retention may hide a landing" was too broad.

| Option | Result |
| --- | --- |
| Release a reservation without an own vote | Unsafe: a grant's holders need not be the certificate's voters. |
| Release if the view's verified slot passed the expiry before the watermark passed the pin | The view lags by a checkpoint, and lacks the peers' watermarks at the time of each comparison. It misses the partition. |
| Each process knows the last slot whose landings it may not have seen | A comparison with equal digests hides nothing, whatever the watermarks. Any other does up to the higher watermark, and so do a start, a skip and a join's copy. **Chosen.** |

A quorum that is down for longer than the retention still spends what was in flight, because no process then has the digests of all blocks.

## Equal bytes on two pins

Two such requests have a claim each. An executor without a certificate released the other request's reservation only if its token or label differed. With the votes to four executors lost, all five
counted a transfer of 1 twice. The same code had a worse fault, found by reading and not reproduced: it took the token of a *provisional* outcome, which is the executor's own last vote, and so could
release a reservation that the landing's grant included.

A report's version now decides, and else the token, label and pin of a final outcome. With a provisional one the reservations stay undecided, and the intent reads the store until the audit has ended.
Removing only the guess would have made the overcount more frequent. Every fourth seed now has such pairs; the first 800 seeds found nothing further.

## The reason of a late grant

Near a full cap, 3 of 1,067 refusals had the reason `ledger_timeout`, on which a price ladder goes on. The first fix covered only an executor that had itself lacked units, and had no test.
With syncs of 60 ms, an intent that takes the rest of a cap misses windows of 170 to 185 ms only because its claim comes from the central executor, and got `ledger_timeout` for each.
An executor that knows of no transmission now names the cap whenever the claim was put in order or has overlapped near it. A first test with bursts passed without either fix; its only
failures were keys with a common prefix, whose notices of a transmission cannot be told apart.

## Checks that are strict again

| Check | Fix |
| --- | --- |
| A burst fills 8 of 9 | Claims for over a fifth of the rest also go through the central executor under half of the cap, if the window has 300 ms to spare. With less, the delay could cost the landing. |
| The exact usage at once | The status adds the stored landings beyond the verified block. |
| Sums and stored charges after a change of the cap | They were unchecked until 7 s after the run's last fault. They are now exact from the first period after every executor has the applied document, and the amounts of a landing's stored charges must always be equal. 700 seeds with changes passed both. |
| The coverage check's off-by-one | Two executors must know the sum and no unit. They hear only two peers, because three would make them adopt the unit. |

Two waits remain. A provisional landing counts as `reserved`: two tokens can send equal bytes, the ledger does not say which, and an executor cannot know before its peers reply. Units that
were spent for a version that did not land are dropped only by three peers' reports, because an executor alone cannot tell them from a landing that the retention hides.

## The price of that rule, in 30,000 seeds

Four seeds failed their last probe, all with 503 for an unchecked cap. In three (2027513416, 2027516062, 2027529262) the state was the excused one, but the period ended during the probe's resends,
whose fixed pin had become stale by then. The probe now first waits 5 s for that state to end, and must then land, which is stricter than the excuse.

**Seed 2027509936 is open,** and has no retention. A power loss meets requests with equal bytes on two pins, so three landings become final without a token or a charge. Their account then has no
exact sum. Further crashes leave unchecked starts, which only that sum could check, so the cap rejects every request until its period ends. Both rivals had the same token and charge, so keeping the
values on which all candidates agree would end this case. An upper bound would serve the coverage check in the others. Neither is built. The checker has no excuse for it.
An independent reviewer (a model) found the same by reading, with fewer faults: one such landing or a foreign one, and later in its period a restart of all five in which three start well before the others.
That schedule, with a foreign landing, is the expected failure. The seed itself no longer reaches that state.
