//! How a prover chooses a refusal's value. The simulator's model checks that only one becomes final.

use quorate_rules::{
    Incarnation, Incarnations, MemberState, MemberStates, Proposal, ProverStep, RefusalValue, RefusedRequest, ViewId,
};
use quorate_types::RefusalReason::*;
use quorate_types::{BlockTime, ExecutorSet, RefusalReason, Slot};

fn create_draft(reason: RefusalReason, slot: Slot, pinned_slot: Option<Slot>) -> MemberState {
    let request = RefusedRequest { pinned_slot, ..RefusedRequest::default() };
    MemberState::Draft(RefusalValue { reason, block: BlockTime { slot, time_ms: slot }, request })
}

fn find_step(states: &[MemberState]) -> ProverStep {
    let mut prover = MemberStates::new(ViewId::default(), ExecutorSet::from_count(states.len()));
    states.iter().enumerate().for_each(|(member, state)| prover.merge_state(member, ViewId::default(), state.clone()));
    prover.find_step()
}

fn find_proposal(states: &[MemberState]) -> Proposal {
    let ProverStep::Propose(proposal, _) = find_step(states) else { panic!("no proposal for states={states:?}") };
    proposal
}

#[test]
fn value_has_the_latest_block_and_the_first_request() {
    let drafts =
        [create_draft(NotStarted, 5, None), create_draft(StalePin, 9, Some(2)), create_draft(StalePin, 7, Some(1))];
    assert_eq!(MemberState::Draft(find_proposal(&drafts).value), create_draft(StalePin, 9, Some(2)));
}

#[test]
fn reason_is_that_of_a_majority_or_else_the_most_specific() {
    let cases = [
        ([Stopped, Stopped, Collision], Stopped),
        ([QuorumTimeout, QuorumTimeout, StalePin], StalePin),
        ([Stopped, PositionHealthy, QuorumTimeout], PositionHealthy),
        ([Collision, LedgerTimeout, PositionHealthy], LedgerTimeout),
        ([QuorumTimeout; 3], QuorumTimeout),
    ];
    for (reasons, expected) in cases {
        let proposal = find_proposal(&reasons.map(|reason| create_draft(reason, 1, None)));
        assert_eq!(proposal.value.reason, expected, "reasons={reasons:?}");
    }
}

#[test]
fn view_rises_with_the_epoch_and_with_the_incarnation_of_each_member() {
    let members = ExecutorSet::from_count(3);
    let create_view = |epoch_number, index: usize, (slot, counter, nonce)| {
        let mut incarnations = Incarnations::default();
        incarnations.0[index] = Incarnation { slot, counter, nonce };
        ViewId::new(epoch_number, members, &incarnations)
    };
    let fields = [(0, 0, 0), (0, 0, u64::MAX), (0, u64::MAX, 0), (1, 0, 0)];
    let views = fields.map(|fields| create_view(0, 1, fields));
    assert!(views.is_sorted_by(|earlier, later| earlier < later) && views[3] < create_view(1, 1, fields[0]));
    assert_eq!(create_view(0, 3, fields[3]), views[0], "executor 3 is no member");
}
