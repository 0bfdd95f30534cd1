# Rebasing a cap on its sum

**Status: designed and modelled, not built.** The product still has the bugs below.

**Problem.** A spent unit stays spent for its period, whether a landing needs it or not. An independent tester (a model) showed two results on real processes:

- A restart of all executors beside redundant bots spends the losing claims in their logs. That blocked 40 to 42% of a cap.
- Released claims leave holes, and a claim has at most 256 ranges. Without any fault, 700,000 was refused with 300,000 of 1,000,000 spent.

[Each earlier fix](bug-losing-claims-block-a-cap.md) removed one source of such units, and left others. A third report, of an [ended period](bug-ended-period-returns.md), has its own fix.

**Goal.** No cap is ever exceeded. Subject to that, an intent that fits lands within 10 s after the faults have healed and the earlier claims have expired in a final block, also while smaller
ones keep landing. Only a landing whose amount no disk knows may count as more than it spent.

**Decision.** The sum of the landings replaces their units. Executors first block that many of the lowest units, and once a quorum has done so, anybody may forget the old ones. Claims do not change, and traffic does not pause.

## The rule

A *base* of an account is a slot F and an amount B that is at least the sum of its landings through F. A claim is *settled* by F if its intent has landed or its version has expired by F.
Each spent unit has a slot by which its claims are settled. An executor's *floor* is a unit below which it reserves nothing.

1. **Accept.** An executor accepts a base if it has verified F, and has no unit below B that is reserved or is settled only after F. An unchecked one also needs F >= `lost_slot`. It raises its floor to B, syncs that, and reports the base.
2. **Commit.** A base is committed once the current incarnations of three executors have reported it. That stays true, so one peer's word for it suffices.
3. **Apply.** An executor that knows a committed base discards the spent units that are settled by F. Its floor becomes B, or stays higher if it stands for a base with a later slot.
4. **Copy.** A start takes its sources' floors with their units, also through reports. A unit that it gets twice keeps the later slot.
5. **Check.** An unchecked executor is checked once it has applied a base with F >= `lost_slot`, and has itself read the landings through `lost_slot`. This replaces the coverage check.
6. **Periods.** A positive floor is spending, so it keeps its period used.

**Safety.** Take the committed base with the highest slot, and of those the one with the lowest amount. The landings through F total at most B. Each later landing has a granted claim that three executors keep, and that is not settled by F.

- One of the three has accepted the base. It reserved the claim before, and then rule 1 puts it at or above B, or afterwards, and then its floor does. A floor falls only to a committed amount at the same or a later slot.
- Two such claims share an executor, which has discarded neither. So they are disjoint.

The later landings therefore total at most `maximum - B`. A lost disk changes nothing: three checked sources include another holder of each claim, and another executor that has accepted the base. If that one accepted after the copy,
its report carries the new incarnation, and the lost report no longer counts. A start with fewer sources has lost only claims that expire by `lost_slot`, and bases up to that slot, which its own base supersedes.

**The sum becomes a condition of safety.** It must never be too low, and may be too high: a bound's floor falls again at the next exact base. See [the risks](#risks).

## Keeping room for the floor

Safety does not depend on this part. Under load, some recent claim always lies below the sum, so no base is accepted. Issuers therefore *drain* the low units while any executor's page says that it needs a base.

| Step | Policy |
| --- | --- |
| An executor needs a base | It is unchecked, or has over 64 ranges of spent units, or has a *surplus*: its floor and the units that are settled by the sum's slot exceed the sum. |
| The drain unit W | The lowest unit with `sum + unsettled units + free units from W on <= W`. The sum cannot pass W even if everything above it lands, so the drain ends at any rate of traffic. |
| A claim | It takes units from W on. If those do not suffice, it takes any only if `2 * demand >= free units`. The demand is its amount, and without a surplus also the unsettled units, so a burst still fills the cap. |
| A claim of over half of the largest free range | It takes the highest units, because a peer may be raising its floor. |
| A proposal | Any executor accepts its own sum, at most once a second, and every base in a peer's page. A page has its sender's last 8. No executor leads. |

## Options

| Option | Result |
| --- | --- |
| Log releases and drops | It ends the restart's losing claims, but not the holes, a copied loser or a hidden outcome. |
| A claim names a span and a count | Each executor then bounds only its own total, and rotating quorums land 5/3 of the cap. Argued only. |
| Replace the spent set by `0..B` locally | Old and new quorums leave different units free. It is the mutation `minority_commits`. |
| Generations: a claim names its base, and each base is a new account | Unsafe as proposed, and safe with a reviewer's fix; see below. It changes every claim, and needs an idle cap. |
| A sliding base in every claim | It needs no agreement. But claims with the previous base are always in flight, so executors must check two bases, and every message with a claim changes. Argued only. |
| **Floors** | Only reports and the log change. **Chosen.** |

**Generations.** An executor would reserve a claim with the base slot F only if (1) its claims of lower generations expire by F, (2) the claim expires by the base slot of each higher one, (3) it is checked or F >= `lost_slot`, and (4) B covers its own sum.
An independent reviewer (a model) argued that the coverage check defeats that. `models/cap_generations.rs` finds the same schedule, in 7 steps: A, B and C land L after F, C loses its disk, and passes the check beside D and E by replacing L's unit.
The replacement has no expiry, so the three grant a base without L. Demanding F >= `lost_slot` after a coverage check has no violation in 2,080,407 states with two lost disks. Without condition 1, 2 or 3 it fails in 4, 4 and 5 steps.

`models/cap_drain.rs` compares the policies on a cap of 20,000. Each of 2,000 runs starts with random shares of dead and fragmented units, three to five executors and 0 to 100 small intents a second, in half of the runs with losing claims.
A large intent takes exactly what all small ones leave. Slots have 400 ms, claims 8 slots, and finality 2. The last column is from 100 runs in which a burst fills a fragmented cap in 4 s.

| Policy | Runs past 10 s | Median and worst time of the others | Small intents refused | In a burst |
| --- | --- | --- | --- | --- |
| No base, as today | 1,570 | 1.2, 1.2 s | 5.3% | 8.0% |
| Only when idle, as generations need | 658 | 1.6, 10.0 s | 3.6% | 8.0% |
| Floors without a drain | 389 | 1.6, 10.0 s | 4.0% | 8.0% |
| Pause all claims for a base | 0 | 2.0, 4.4 s | 33.9% | 100% |
| Drain, and always fall back below W | 15 | 1.6, 9.6 s | 4.9% | 8.5% |
| Drain, and never fall back | 0 | 2.0, 5.2 s | 9.4% | 67.8% |
| The chosen drain, but with the expiry as a unit's slot | 7 | 1.6, 9.6 s | 17.7% | 8.9% |
| **The chosen drain** | **0** | **1.6, 5.2 s** | **7.2%** | **8.7%** |

**The price** is in the refused small intents. In the worst layouts no free unit lies above W, and they are refused until the base commits. These runs are mostly such damaged caps, with a large intent that leaves no spare unit, so the shares say nothing of ordinary use.
The longest series of refusals took 4.6 s. The policy was tuned on seeds below 10,000; 10,000 new seeds had no miss, and took 6.0 s at worst. Claims of 16 slots had none in 2,000.
**With a finality of 32 slots the goal is out of reach:** the intent's own block takes 13 s, and 500 runs had a median of 13.6 s and a worst of 55.2 s.

## The model

`models/cap_floors.rs` has five executors, delayed reports and commits, releases, drops, adoptions, batches, empty and rolled-back disks, starts from two to four peers, late copies, bounds, an overlapping period and the upgrade.
It is a violation if the landings, the open grants and the units that any quorum has free exceed the cap. With `liveness`, every three running executors must also free exactly the remainder with one base, from every state in which the claims have expired.

| Bounds without a violation, with a cap of 2 | States |
| --- | --- |
| One intent, 2 empty or rolled-back disks, drops and adoptions, liveness | 4,012,669 |
| One intent, 2 empty disks, an overlapping period | 3,675,771 |
| Two claims of one intent, drops and adoptions, liveness | 871,260 |
| Two intents, batches, drops and adoptions, one base | 13,098,957 |
| Two intents, two bases, liveness | 1,448,493 |
| Two intents, 1 empty disk, one base | 13,649,220 |
| One intent, two bases, 1 empty disk, the upgrade, liveness | 7,052,542 |
| One intent, a bound and a later exact base, 1 empty disk, liveness | 4,774,526 |
| One intent, two bases at one slot, 1 rolled-back disk | 1,883,766 |

| Removed condition | Mutation | Steps to the violation |
| --- | --- | --- |
| B covers the sum | `sum_omits_landing` | 9 |
| 1: nothing reserved or settled later below B | `floor_covers_reservation`, `floor_covers_later_spending` | 8, 10 |
| 1: F >= `lost_slot` | `unchecked_executor_accepts_early_base` | 11 |
| 1: the floor, and its sync | `acceptance_raises_no_floor`, `floor_is_not_synced` | 9, 10 |
| 2: three current incarnations | `minority_commits`, `report_outlives_its_incarnation` | 8, 9 |
| 3: only settled units go | `base_discards_later_units`, `batch_has_first_slot` | 8, 10 |
| 3: the floor | `base_raises_no_floor`, `base_replaces_later_floor` | 10, 12 |
| 4 | `copy_omits_floor`, `page_omits_floor`, `copy_keeps_earlier_slot` | 9, 10, 13 |
| 5 | `early_base_checks`, `base_checks_before_own_sums`, `coverage_check_remains` | 9, 7, 10 |
| 6 | `floor_is_no_spending` | 9 |
| The first base follows the upgrade | `first_base_precedes_activation` | 11 |
| Liveness: 3 and 5 | `base_discards_nothing`, `floor_never_falls`, `base_checks_nobody` | 2, 3, 3 |

**What it does not show.** No search combines all features, and none has two intents with two lost disks. Two intents with two bases, drops and adoptions reached depth 15 in 16.6 million states, and did not end.
Random walks with three lost disks had no violation: 500,000 with two intents, which find 6 of the 7 mutations that we tried, and 100,000 with three intents and every feature. Those are weak: 50,000 such walks missed a mutation.
The model assumes the voting rules and the rules of a start, reserves nothing after an expiry, and reads the peers' present state for a drop; `cap_reports.rs` has the delays of those. It has no ends of periods, no lowered cap and no running clone.
For a clone, rule 1's verified slot is the argument: three executors that have verified a slot past `lost_slot` have read the epoch record that supersedes it. The driver's allocator and retries only approximate the product's.

## Wrong guesses

- **That agreement by promises cannot survive a rollback.** That was the reason for generations. A floor is as durable as a reservation, if starts copy it and reports end with their incarnation.
- **That a drop and a copy must first apply the peer's base.** Both mutations had no counterexample. A committed base needs none of the units that it discards, so the conditions went.
- **That the coverage check could stay.** Its replacements have no expiry, and it does not restore a lost floor.
- **That the expiry is good enough as a unit's slot.** A landing then counts twice until it expires, which looks like a surplus, so the drain never ends. It more than doubles the refusals in the table.
- **That a start should begin a drain at once.** It changed nothing in 3,000 runs.
- **That a floor never has to fall.** A bound for a provisional landing would then count for the whole period.
- **That the first drain was enough.** 12 of 300 runs missed. The driver lacked three things that the product has: executors retry a claim, avoid released units, and issue a second claim after a decline. Its bot also sent two large intents at once.
  One cause was real: a large claim took the lowest units while a peer raised its floor.

Two counterexamples were errors of the models: a coverage check counted unexpired claims, and a start beside two peers did not wait for the expiry of reservations that it had copied.

## Implementation plan

Nothing in `quorate-voting` changes except the slot that a settlement passes. Build it in this order; steps 1 to 4 fix idle caps.

**1. Formats of cluster version 9,** in `quorate-wire`. The existing types stay unchanged.

```rust
pub struct Floor { pub slot: Slot, pub amount: u64 }          // A base is a LandedSum.
pub struct PageBase {
    pub base: LandedSum,                                      // The applied base, or zeros.
    pub floor: Floor,
    pub accepted: SmallVec<[LandedSum; 8]>,                   // By this process, synced, and later than `base`.
    pub needs_base: bool,
}
pub struct RebaseReport {                                     // Frame::Rebase, with a new tag. It replaces Frame::Spending.
    pub report: SpendingReport,
    pub bases: Vec<PageBase>,                                 // One for each page, read under the same lock.
    pub followed_slot: Slot,                                  // At least the sender's `lost_slot`.
    pub first_base_slot: Option<Slot>,
}
// At the end of SpendingRecord, for logs and copies:
Floor(AccountId, Floor), Base(AccountId, LandedSum), FirstBaseSlot(Slot)
```

**2. Units,** in `quorate-spending`.

| File | Change |
| --- | --- |
| `settled_slots.rs`, new | The slots of the spent units: a `BTreeMap<Slot, RangeSet>` for the last 64 slots before the sum, and one slot for all older units. Insert also units that are spent already. A base before that one slot is declined, and discards none of them. |
| `account.rs` | `floor` and `base`. `spend_units` takes the settled slot beside the expiry, and skips what the base covers; `spent_slot` stays the expiry, which the comparison needs. `is_used`, `has_room`, `refresh_unit_limit` and the counts include the floor. It stays out of `spent`, where a drop could remove it. |
| `settlements.rs`, `reservations.rs` | `Settlements` keeps the pass's latest settled slot. `apply_outcome` and `adopt_claim` give the landing's slot, which the undecided reservations keep for `spend_all`. Without an outcome it is the expiry. |
| `records.rs` | `create_records` writes each account's `Base`, `Floor` and period end before its units. `apply_record` applies rules 3 and 4, with a record's expiry as its slot. `import_copy` keeps the new records. A replay may restore discarded units, which the next base removes. |
| `periods.rs` | In `refresh_periods` a positive floor sets `has_spent_units`, and a positive base `has_landing`. `has_claimed_units` must outlast a base. A page with a floor gives its period's end. |
| `lib.rs` | `list_blocked_ranges` includes the floor, so the simulator's check of every quorum covers the rule. |

**3. Agreement.**

| File | Change |
| --- | --- |
| `rebase.rs`, new | `try_accept_base` (rule 1), `count_acceptances` (2), `apply_base` (3) and `refresh_need`. It proposes `find_sum`, or `sum_bound` if the sum waits and the bound frees units or checks somebody. It declines a base that is below an own earlier sum through F, for which it keeps the last 64 sums. |
| `reporter.rs` | `create_pages` adds each `PageBase`, and is urgent from an acceptance until a second after its commit. `apply_page` applies the base first. An unchecked executor takes the floor, and all units at the page's expiry. A checked one adopts only from peers with its own base, at the report's `verified_slot`: the expiry would hold back every base under load. |
| `quorate-node`: `spending.rs` | `run_spending_sums` accepts bases, appends their `Floor` records, awaits `sync_log`, and only then marks them for the pages. |
| `quorate-node`: `router.rs` | It sends and takes `Frame::Rebase`. `apply_effects` must pass the tracker's incarnations to the reporter, which today learns them only from reports: a source must discard a starting peer's old acceptances before it counts its own. |

**4. Checks.** In `start_check.rs`, `is_checked` gains rule 5. Once version 9 is active, `has_coverage` and `replace_lost_units` are off, and `apply_page` neither holds nor adopts for an unchecked peer. `held_for` still names those peers for `iter_blocked_caps`.
`refresh_sum_bounds` also serves accounts that need a base.

**5. The drain.** `Allocator::allocate_units` gets W, the peers' highest floor and the fallback rule, and `start_run` takes a large claim from the top. `has_room_in_share` is false below W. While an account drains, `is_spent` compares only the sum,
so that an intent waits for the base within its window. `describe_shortage` names the drain.

**6. Tests.** Remove the waste that `compute_max_waste` permits after a fault, once 10 s have passed, and turn `known_issue_restart_of_all_executors_spends_the_losing_claims_in_their_logs` into a test. Assert in the simulator that no accepted base is
below the ledger's sum, and give each mutation above a patch. Redundant bots will keep a cap draining without any fault, so run `redundant-bots.toml` and the burst tests against the old build.

**While version 8 is active** nothing changes: no floor, no new record or frame, and the coverage check runs. An executor ignores `Frame::Rebase` until its own document has version 9, and accepts `Frame::Spending` for as long as a peer sends it.
At its switch, all its spent units get `spent_slot` as their slot.

**The first base** must follow every coverage check, whose replacements it would discard. So no base is accepted until `first_base_slot` is known: the highest `followed_slot` in version 9 reports of all five executors, or a peer's value. It is logged and copied, and
reports are sent for it even without a cap. A cluster that began at version 9 has `cluster_version_slot = 0`, and needs none. If an executor fails in the second between `upgrade finalize` and its first report, caps keep their blocked units, and an unchecked quorum
stays so, until it returns or is replaced.

## Risks

- **A low sum now exceeds the cap.** By reading, an executor whose document lacks a new cap can store a landing with its own build's charge, although others have reserved units for it. Before step 3, a landing's charge must take every cap that a known claim of its version names.
  The comparison with own sums in `try_accept_base` is a second guard and no proof, because three executors can each lack another landing.
- **Without a sum or a bound there is no base.** A cap whose landings the retention has hidden from every executor keeps its blocked units, and stays unchecked where it does today.
- **A reservation that never settles** blocks its units, and every base above it. One tester's run left 20 lamports reserved on all five executors, and was not traced. The simulator's exact check will show whether those were spent units.
- **The 10 s assume finality within about a second.** A drain lasts until its last low claim is final and settled.
