use quorate_membership::RecoveryWait;
use quorate_simulator::checkers::check_history;
use quorate_simulator::{
    CallId, ChainSettings, FaultId, FaultKind, IntentHistory, RollbackScope, SECOND, Scenario, Settings, Trigger,
    World, create_topology,
};
use quorate_types::{Answer, ExecutorIndex, ExecutorSet, IntentKey, Outcome};

pub const A: ExecutorIndex = 0;
pub const B: ExecutorIndex = 1;
pub const C: ExecutorIndex = 2;
pub const D: ExecutorIndex = 3;
pub const E: ExecutorIndex = 4;
pub const ALL: [ExecutorIndex; 5] = [A, B, C, D, E];
pub const TIMEOUT_US: u64 = 20 * SECOND;
/// A block is final after 16 s.
pub const SLOW_CHAIN: ChainSettings = create_reliable_chain(40);

/// Returns a ledger without receipts, which skips, abandons, queues and fails nothing.
pub const fn create_reliable_chain(finality_block_count: u64) -> ChainSettings {
    ChainSettings {
        skip_fraction: 0.0,
        fork_fraction: 0.0,
        finality_block_count,
        queued_fraction: 0.0,
        failure_fraction: 0.0,
        awaits_finality: true,
    }
}

pub fn to_set(indexes: &[ExecutorIndex]) -> ExecutorSet {
    indexes.iter().copied().collect()
}

/// Returns five executors, each 5 ms from every other.
pub fn create_settings() -> Settings {
    Settings::new(1, create_topology(&[1; 5], |_, _| 10))
}

pub fn start_world(settings: Settings) -> World {
    let mut world = World::new(settings);
    world.await_quiescence().unwrap();
    // The status of a cap is that of the verified block's period.
    if world.get_settings().cap.is_some() {
        let has_checkpoint = |world: &World, index| world.find_node_state(index).unwrap().checkpoint.slot > 0;
        assert!(world.wait_until(TIMEOUT_US, |world| {
            world.find_active_executors().iter().all(|index| has_checkpoint(world, index))
        }));
    }
    world
}

/// Returns a trigger of the tests' one intent that only `ingress` gets.
pub fn create_trigger(ingress: ExecutorIndex) -> Trigger {
    Trigger { executors: Some(ExecutorSet::from_index(ingress)), ..Trigger::new(0, 0) }
}

pub fn get_key() -> IntentKey {
    create_trigger(A).get_key()
}

pub fn get_intent(world: &World) -> &IntentHistory {
    &world.get_history().intents[&get_key()]
}

pub fn count_landings(world: &World) -> usize {
    world.get_history().iter_landings(get_key()).count()
}

/// Returns the executors that have synced a vote on the intent.
pub fn find_voters(world: &World) -> ExecutorSet {
    get_intent(world).votes.iter().map(|vote| vote.voter).collect()
}

pub fn drop_messages(world: &mut World, senders: &[ExecutorIndex], receivers: &[ExecutorIndex]) -> FaultId {
    world.apply_fault(FaultKind::MessageLoss { peers: to_set(receivers) }.with_targets(senders.iter().copied()))
}

pub fn to_rollback(snapshot_index: usize) -> FaultKind {
    FaultKind::Rollback { snapshot_index, scope: RollbackScope::Everything }
}

pub fn restart_executor(world: &mut World, index: ExecutorIndex, kind: FaultKind) {
    let fault = world.apply_fault(kind.with_targets([index]));
    world.undo_fault(fault);
}

pub fn await_activation(world: &mut World, index: ExecutorIndex) {
    assert!(world.wait_until(TIMEOUT_US, |world| world.find_active_executors().contains(index)), "index={index}");
}

pub fn await_outcome(world: &mut World, call: CallId) -> Outcome {
    let settings = world.get_settings();
    let timeout_us = TIMEOUT_US + settings.lifetime_slots * settings.slot_us;
    assert!(world.wait_until(timeout_us, |world| world.get_result(call).is_some()), "no answer to call={call:?}");
    match world.get_result(call) {
        Some(Answer::Final { outcome, .. }) => outcome,
        answer => panic!("answer={answer:?}, expected a final one"),
    }
}

/// Expects every guarantee to hold in the scenario of `seed`, with and without batches and the retention's grace.
pub fn check_seed(seed: u64) {
    let mut scenarios = vec![Scenario::generate_without_batches(seed), Scenario::generate_with_full_keys(seed)];
    scenarios.dedup_by_key(|scenario| scenario.steps.len());
    for mut scenario in scenarios {
        for has_retention_grace in [false, true] {
            scenario.settings.has_retention_grace = has_retention_grace;
            assert_eq!(scenario.run().violations, [], "seed={seed} has_retention_grace={has_retention_grace}");
        }
    }
}

/// Ends every fault, and expects every call to be answered and every guarantee to hold.
pub fn finish_run(world: &mut World) {
    world.undo_all_faults();
    world.await_quiescence().unwrap();
    assert_eq!(check_history(world.get_history()), []);
}

pub fn kill_executors(world: &mut World, targets: &[ExecutorIndex]) -> FaultId {
    world.apply_fault(FaultKind::Kill.with_targets(targets.iter().copied()))
}

pub fn get_wait(world: &World, index: ExecutorIndex) -> Option<RecoveryWait> {
    world.find_tracker(index).unwrap().get_recovery_wait()
}

/// Returns the in-sync set as `index` knows it.
pub fn get_members(world: &World, index: ExecutorIndex) -> ExecutorSet {
    world.find_tracker(index).unwrap().get_members()
}

/// Has `ingress` refuse the intent `intent_number`, for which a quorum has voted.
pub fn refuse_intent(world: &mut World, ingress: ExecutorIndex, intent_number: u64) -> Outcome {
    let failure = world.apply_fault(FaultKind::FailedSend { fraction: 1.0 }.with_targets(ALL));
    let call = world.fire_trigger(&Trigger { intent_number, ..create_trigger(ingress) });
    world.run_for(SECOND);
    world.undo_fault(failure);
    let outcome = await_outcome(world, call);
    assert_eq!(outcome.get_signature(), None);
    outcome
}

/// Cuts `targets` off during a refusal, so that they leave the in-sync set, and reconnects them.
pub fn remove_members(world: &mut World, targets: &[ExecutorIndex]) {
    let (staying, intent_number) = (to_set(&ALL) - to_set(targets), 1 << 20 | world.get_time_us());
    let partition = world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets(targets.iter().copied()));
    refuse_intent(world, staying.iter().next().unwrap(), intent_number);
    world.undo_fault(partition);
    assert!(world.wait_until(SECOND, |world| ALL.iter().all(|&index| get_members(world, index) == staying)));
}

pub fn land_intent(world: &mut World, ingress: ExecutorIndex, intent_number: u64) {
    let call = world.fire_trigger(&Trigger { intent_number, ..create_trigger(ingress) });
    assert!(await_outcome(world, call).get_signature().is_some(), "intent_number={intent_number}");
}
