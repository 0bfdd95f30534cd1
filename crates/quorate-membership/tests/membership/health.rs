//! The conditions that an executor reports, and the health status that follows from all executors' reports.

use quorate_membership::{HealthInput, HealthMonitor, IntentCounts, MemberHealth, evaluate_health};
use quorate_types::{ExecutorSet, MAX_EXECUTOR_COUNT};
use quorate_wire::Condition::*;
use quorate_wire::{Condition, HealthStatus};

use crate::trackers::create_cluster;

const SLOT_US: u64 = 400_000;

type Members = [MemberHealth; MAX_EXECUTOR_COUNT];

fn evaluate_members(change: impl FnOnce(&mut Members)) -> HealthStatus {
    let mut members = Members::default();
    change(&mut members);
    evaluate_health(&create_cluster(5), &members)
}

fn set_condition(members: &mut [MemberHealth], condition: Condition) {
    members.iter_mut().for_each(|member| member.report.conditions.insert_if(true, condition));
}

fn summarize(health: &HealthStatus) -> (&'static str, i32, bool) {
    (health.to_verdict(), health.margin, health.is_ready)
}

#[test]
fn each_condition_has_its_effect_on_verdict_margin_and_readiness() {
    assert_eq!(evaluate_members(|_| ()), HealthStatus::HEALTHY);
    let cases = [
        (Unreachable, 3..5, ("degraded", 0, true)),
        (Unreachable, 2..5, ("not_serving", -1, false)),
        (Recovering, 0..1, ("not_serving", 1, false)),
        (Stopped, 0..1, ("not_serving", 1, true)),
        (Stopped, 1..5, ("not_serving", -2, true)),
        (LedgerUnreachable, 0..4, ("degraded", 0, true)),
        (LedgerUnreachable, 0..5, ("not_serving", -3, false)),
        (SubmissionsLost, 0..5, ("not_serving", -3, false)),
        (StaleFeed, 0..1, ("degraded", 1, true)),
        (StaleFeed, 0..3, ("not_serving", -1, false)),
        (Slow, 0..5, ("degraded", 0, true)),
        (Divergent, 3..5, ("degraded", 0, true)),
        (NotLanding, 4..5, ("not_serving", -1, true)),
        (CapSpent, 0..5, ("not_serving", -3, true)),
        (Alarm, 4..5, ("degraded", 2, true)),
    ];
    for (condition, indexes, expected) in cases {
        let health = evaluate_members(|members| set_condition(&mut members[indexes.clone()], condition));
        assert_eq!(summarize(&health), expected, "condition={condition:?}, indexes={indexes:?}");
        assert_eq!(health.iter_problems().collect::<Vec<_>>(), [(condition, indexes.collect())]);
    }
}

#[test]
fn ledger_is_unavailable_only_if_its_failures_are_the_cause() {
    for standing in [LedgerSlow, UnfundedFeePayer, FeePayerPending, Overloaded] {
        let evaluate_failure = |failure, first_index: usize| {
            let health = evaluate_members(|members| {
                set_condition(&mut members[..5], standing);
                set_condition(&mut members[first_index..5], failure);
            });
            (health.is_ledger_unavailable, health.is_ledger_unreadable)
        };
        assert_eq!(evaluate_failure(StaleFeed, 3), (false, false), "standing={standing:?}");
        assert_eq!(evaluate_failure(StaleFeed, 2), (true, true), "standing={standing:?}");
        assert_eq!(evaluate_failure(SubmissionsLost, 0), (true, false), "standing={standing:?}");
    }
}

#[test]
fn empty_default_fee_payer_leaves_an_executor_ready_while_another_is_funded() {
    for has_funded_fee_payer in [false, true] {
        let health = evaluate_members(|members| {
            set_condition(&mut members[..5], UnfundedFeePayer);
            members[0].has_funded_fee_payer = has_funded_fee_payer;
        });
        assert_eq!((health.is_serving, health.is_ready), (false, has_funded_fee_payer));
    }
}

#[test]
fn ledger_node_that_a_quorum_shares_is_a_problem() {
    let evaluate_nodes = |hashes: [[u32; 3]; 5]| {
        evaluate_members(|members| (0..5).for_each(|index| members[index].report.node_hashes = hashes[index]))
    };
    assert_eq!(evaluate_nodes([[1, 0, 0], [1, 1, 1], [2, 0, 0], [2, 0, 0], [3, 0, 0]]), HealthStatus::HEALTHY);
    let health = evaluate_nodes([[1, 0, 0], [1, 0, 0], [2, 0, 0], [2, 4, 1], [3, 0, 0]]);
    assert_eq!(summarize(&health), ("degraded", 2, true));
    assert_eq!(health.iter_problems().collect::<Vec<_>>(), [(SharedLedgerNode, ExecutorSet(0b01011))]);
}

#[test]
fn only_executors_with_one_configuration_form_a_quorum() {
    let change_configuration =
        |members: &mut Members| (3..5).for_each(|index| members[index].report.configuration_hash = [1; 4]);
    let health = evaluate_members(change_configuration);
    assert_eq!(summarize(&health), ("degraded", 0, true));
    assert_eq!(health.iter_problems().collect::<Vec<_>>(), [(ConfigurationDiffers, ExecutorSet(0b11000))]);
    let health = evaluate_members(|members| {
        change_configuration(members);
        set_condition(&mut members[2..3], Unreachable);
    });
    assert_eq!(summarize(&health), ("not_serving", -1, true));
    let health = evaluate_members(|members| {
        change_configuration(members);
        set_condition(&mut members[2..3], Unreachable);
        members[0].has_matching_quorum = true;
    });
    assert_eq!(summarize(&health), ("degraded", 0, true));
}

#[test]
fn executors_that_build_different_bytes_form_no_quorum() {
    let report_mismatch =
        |members: &mut Members| (0..2).for_each(|index| members[index].report.mismatched = ExecutorSet(0b11000));
    let health = evaluate_members(report_mismatch);
    assert_eq!(health.margin, 0);
    let health = evaluate_members(|members| {
        report_mismatch(members);
        set_condition(&mut members[2..3], Unreachable);
    });
    assert_eq!(summarize(&health), ("not_serving", -1, true));
}

#[test]
fn landing_outweighs_mismatches_but_no_other_condition() {
    for (unreachable_count, expected) in [(0, ("degraded", 0, true)), (3, ("not_serving", -1, false))] {
        let health = evaluate_members(|members| {
            (0..5).for_each(|index| members[index].report.mismatched = ExecutorSet(0b11111 ^ 1 << index));
            set_condition(&mut members[5 - unreachable_count..5], Unreachable);
            members[0].has_matching_quorum = true;
        });
        assert_eq!(summarize(&health), expected);
        assert!(health.iter_problems().any(|(condition, _)| condition == BuildsDiffer));
    }
}

#[test]
fn only_a_quorum_names_a_divergent_executor() {
    let list_problems = |unreachable_count: usize, corrupt: ExecutorSet| {
        let health = evaluate_members(|members| {
            set_condition(&mut members[..unreachable_count], Unreachable);
            corrupt.iter().for_each(|index| members[index].report.mismatched = ExecutorSet(0b11111) - corrupt);
        });
        health.iter_problems().filter(|problem| problem.0 != Unreachable).collect::<Vec<_>>()
    };
    for corrupt in [ExecutorSet(0b00110), ExecutorSet(0b11000)] {
        assert_eq!(list_problems(0, corrupt), [(Divergent, corrupt)]);
        assert_eq!(list_problems(1, corrupt), [(BuildsDiffer, ExecutorSet(0b11110))]);
    }
    assert_eq!(list_problems(2, ExecutorSet(0b11000)), [(BuildsDiffer, ExecutorSet(0b11100))]);
}

#[test]
fn tie_names_both_sides() {
    let health = evaluate_members(|members| members[1].report.mismatched = ExecutorSet(0b00100));
    assert_eq!(health.iter_problems().collect::<Vec<_>>(), [(BuildsDiffer, ExecutorSet(0b00110))]);
    let health = evaluate_members(|members| {
        (3..5).for_each(|index| members[index].report.configuration_hash = [1; 4]);
        set_condition(&mut members[..1], Unreachable);
    });
    assert_eq!(health.iter_problems().last(), Some((ConfigurationDiffers, ExecutorSet(0b11110))));
}

#[test]
fn a_sender_must_hear_the_quorum() {
    let health = evaluate_members(|members| {
        set_condition(&mut members[..4], LedgerUnreachable);
        members[4].silent = ExecutorSet(0b01110);
    });
    assert_eq!(summarize(&health), ("not_serving", -2, false));
}

#[test]
fn margin_counts_the_loss_of_the_executor_that_bridges_a_cut_link() {
    for (first, second, expected_margin) in [(0b00011, 0b01100, 0), (0b00001, 0b00100, 2), (0b00001, 0b01100, 1)] {
        let health = evaluate_members(|members| {
            ExecutorSet(first).iter().for_each(|index| members[index].silent = ExecutorSet(second));
            ExecutorSet(second).iter().for_each(|index| members[index].silent = ExecutorSet(first));
        });
        assert_eq!((health.is_serving, health.margin), (true, expected_margin), "first={first:b}, second={second:b}");
    }
}

/// A monitor of a healthy executor whose ledger produces a slot every `SLOT_US`.
struct Observer {
    monitor: HealthMonitor,
    now_us: u64,
    counts: IntentCounts,
}

impl Observer {
    fn new() -> Self {
        Self { monitor: HealthMonitor::new(SLOT_US), now_us: 1_000 * SLOT_US, counts: IntentCounts::default() }
    }

    /// Observes for `duration_ms` with `change` applied to the input, and returns the last conditions.
    fn collect_conditions(&mut self, duration_ms: u64, change: impl Fn(&mut HealthInput)) -> Vec<Condition> {
        let reports = (0..duration_ms / 20).map(|_| {
            self.now_us += 20_000;
            let mut input = HealthInput {
                is_ready: true,
                accepts_submissions: true,
                ledger_round_trip_us: Some(2_000),
                ledger_slot: self.now_us / SLOT_US,
                feed_slot: self.now_us / SLOT_US,
                followed_slot: self.now_us / SLOT_US,
                counts: self.counts,
                ..HealthInput::default()
            };
            change(&mut input);
            self.monitor.create_report(self.now_us, &create_cluster(5), &input)
        });
        reports.collect::<Vec<_>>().last().unwrap().conditions.iter().collect()
    }
}

#[test]
fn ledger_conditions_ignore_short_interruptions_and_end_with_their_cause() {
    type Change = fn(&mut HealthInput);
    let cases: [(u64, Change, &[Condition]); 13] = [
        (300, |input| input.ledger_round_trip_us = None, &[]),
        (500, |input| input.ledger_round_trip_us = None, &[LedgerUnreachable]),
        (300, |input| input.ledger_round_trip_us = Some(200_000), &[]),
        (500, |input| input.ledger_round_trip_us = Some(200_000), &[LedgerSlow]),
        (20, |input| input.accepts_submissions = false, &[SubmissionsLost]),
        (20, |input| input.feed_slot -= 2, &[]),
        (20, |input| input.feed_slot -= 3, &[Slow]),
        (500, |input| (input.ledger_round_trip_us, input.has_separate_send_path) = (Some(200_000), true), &[Slow]),
        (20, |input| input.feed_slot -= 5, &[StaleFeed]),
        (20, |input| input.followed_slot -= 41, &[]),
        (20, |input| input.followed_slot -= 151, &[BlocksBehind]),
        // Three absent leaders of a real ledger.
        (4_800, |input| (input.feed_slot, input.ledger_slot) = (1, 1), &[]),
        (7_000, |input| (input.feed_slot, input.ledger_slot) = (1, 1), &[LedgerStalled]),
    ];
    let mut observer = Observer::new();
    for (index, (duration_ms, change, expected)) in cases.into_iter().enumerate() {
        assert_eq!(observer.collect_conditions(20, |_| ()), [], "index={index}");
        assert_eq!(observer.collect_conditions(duration_ms, change), expected, "index={index}");
    }
}

#[test]
fn only_expired_sends_without_a_landing_mean_that_nothing_lands() {
    let mut observer = Observer::new();
    // A real ledger gives no receipt, and finalizes 13 s later.
    observer.counts.send_count += 1_000;
    assert_eq!(observer.collect_conditions(13_000, |_| ()), []);
    observer.counts.ledger_timeout_count += 1_000;
    assert_eq!(observer.collect_conditions(1_000, |_| ()), [NotLanding]);
    observer.counts.submitted_count += 1;
    assert_eq!(observer.collect_conditions(20, |_| ()), []);

    // The refusals of an outage arrive after its end.
    observer.counts.send_count += 1_000;
    assert_eq!(observer.collect_conditions(1_000, |input| input.accepts_submissions = false), [SubmissionsLost]);
    observer.counts.ledger_timeout_count += 1_000;
    assert_eq!(observer.collect_conditions(1_000, |_| ()), []);
}

#[test]
fn outvoted_executor_is_divergent_until_the_hold_ends() {
    let mut observer = Observer::new();
    observer.counts.outvoted_count += 1;
    assert_eq!(observer.collect_conditions(14_000, |_| ()), [Divergent]);
    assert_eq!(observer.collect_conditions(2_000, |_| ()), []);
}
