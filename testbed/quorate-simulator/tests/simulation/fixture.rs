use quorate_simulator::checkers::check_history;
use quorate_simulator::{
    CallId, FaultId, FaultKind, IntentHistory, RollbackScope, SECOND, Scenario, Settings, Trigger, World,
    create_topology,
};
use quorate_types::{Answer, ExecutorIndex, ExecutorSet, IntentKey, Outcome};

pub const A: ExecutorIndex = 0;
pub const B: ExecutorIndex = 1;
pub const C: ExecutorIndex = 2;
pub const D: ExecutorIndex = 3;
pub const E: ExecutorIndex = 4;
pub const ALL: [ExecutorIndex; 5] = [A, B, C, D, E];
pub const TIMEOUT_US: u64 = 20 * SECOND;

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

/// Expects every guarantee to hold in the scenario of `seed`, with and without the retention's grace.
pub fn check_seed(seed: u64) {
    let mut scenario = Scenario::generate(seed);
    for has_retention_grace in [false, true] {
        scenario.settings.has_retention_grace = has_retention_grace;
        assert_eq!(scenario.run().violations, [], "seed={seed} has_retention_grace={has_retention_grace}");
    }
}

/// Ends every fault, and expects every call to be answered and every guarantee to hold.
pub fn finish_run(world: &mut World) {
    world.undo_all_faults();
    world.await_quiescence().unwrap();
    assert_eq!(check_history(world.get_history()), []);
}
