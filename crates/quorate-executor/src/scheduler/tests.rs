use std::net::UdpSocket;
use std::sync::atomic::{AtomicBool, Ordering};

use super::*;
use crate::mailbox::Mailbox;

const SHARD_COUNT: usize = 3;
const WORKER_COUNT: usize = 3;
const NO_TIMEOUT: u64 = u64::MAX;
const NETWORK_TIMEOUT_US: u64 = 10_000;

/// Returns a schedule at time 0 in which worker 0 polls and the others are on standby.
fn create_idle_schedule() -> Schedule {
    let mut schedule = Schedule::new(SHARD_COUNT, WORKER_COUNT);
    assert!(schedule.claim_network(0, 0));
    schedule.release_network(0, NETWORK_TIMEOUT_US);
    let parkings = [2, 1, 0].map(|worker_index| schedule.park_worker(0, worker_index));
    assert_eq!(parkings, [Parking::Standby, Parking::Standby, Parking::Poll { timeout_us: NETWORK_TIMEOUT_US }]);
    schedule
}

/// Gives shard 0 input at `now_us`, and lets worker 0 run one round that leaves `build_count` builds.
fn run_round(schedule: &mut Schedule, now_us: u64, build_count: usize) {
    schedule.mark_shard_ready(now_us, 0);
    assert_eq!(schedule.poll_wake_up(now_us), Some(0));
    assert!(schedule.claim_network(now_us, 0));
    schedule.release_network(now_us, NETWORK_TIMEOUT_US);
    assert_eq!(schedule.claim_shard(now_us, 0, &[]), Some(0));
    schedule.release_shard(now_us, 0, if build_count > 0 { 0 } else { NO_TIMEOUT }, build_count);
}

#[test]
fn one_worker_runs_every_shard_under_a_light_load() {
    let mut schedule = create_idle_schedule();
    assert_eq!(schedule.poll_wake_up(500), None);
    run_round(&mut schedule, 1_000, 3);
    [1, 2].into_iter().for_each(|shard_index| schedule.mark_shard_ready(1_100, shard_index));
    assert_eq!(schedule.poll_wake_up(1_100), None);
    let claims = [(); 4].map(|()| schedule.claim_shard(1_100, 0, &[]));
    assert_eq!(claims, [Some(0), Some(2), Some(1), None], "the shard with builds is first, and none is claimed twice");
}

#[test]
fn workers_wake_in_proportion_to_the_waiting_builds_and_share_them() {
    for (build_count, expected_indexes) in [(7, [None, None]), (8, [Some(1), None]), (16, [Some(1), Some(2)])] {
        let mut schedule = create_idle_schedule();
        run_round(&mut schedule, 1_000, build_count);
        assert_eq!([1_100, 1_200].map(|now_us| schedule.poll_wake_up(now_us)), expected_indexes);
        if build_count >= 8 {
            assert_eq!(schedule.claim_shard(1_200, 1, &[]), Some(0));
        }
    }
}

#[test]
fn jobs_leave_a_stalled_worker_but_not_a_running_one() {
    let mut schedule = create_idle_schedule();
    run_round(&mut schedule, 1_000, 0);
    schedule.mark_shard_ready(1_100, 0);
    assert_eq!((schedule.poll_wake_up(1_200), schedule.claim_shard(1_200, 1, &[])), (None, None));
    assert_eq!(schedule.poll_wake_up(2_000), Some(1));
    assert!(schedule.claim_network(2_000, 1));
    assert_eq!(schedule.claim_shard(2_000, 1, &[]), Some(0));
}

#[test]
fn worker_that_never_starts_after_its_wake_up_is_replaced() {
    let mut schedule = create_idle_schedule();
    schedule.mark_network_ready(1_000);
    assert_eq!([1_000, 1_100, 2_000].map(|now_us| schedule.poll_wake_up(now_us)), [Some(0), None, Some(1)]);
}

#[test]
fn last_worker_waits_for_the_earliest_timeout_and_never_parks_with_work() {
    let mut schedule = create_idle_schedule();
    run_round(&mut schedule, 1_000, 0);
    schedule.mark_shard_ready(1_000, 1);
    assert_eq!(schedule.park_worker(1_000, 0), Parking::Refused);
    assert_eq!(schedule.claim_shard(1_000, 0, &[]), Some(1));
    schedule.release_shard(1_000, 1, 4_000, 0);
    assert_eq!(schedule.park_worker(1_000, 0), Parking::Poll { timeout_us: 3_000 });
}

#[test]
fn input_during_a_pass_causes_another() {
    let mut schedule = create_idle_schedule();
    run_round(&mut schedule, 1_000, 1);
    assert_eq!(schedule.claim_shard(1_000, 0, &[]), Some(0));
    schedule.mark_shard_ready(1_010, 0);
    schedule.release_shard(1_020, 0, NO_TIMEOUT, 0);
    assert_eq!(schedule.claim_shard(1_020, 0, &[]), Some(0));
}

/// Runs the workers in `worker_indexes` until `condition` holds. Each passes the shards that it claims to `run_shard`,
/// which returns the number of waiting builds.
fn run_workers(
    scheduler: &Scheduler,
    worker_indexes: Range<usize>,
    run_shard: impl Fn(usize) -> usize + Sync,
    mut condition: impl FnMut() -> bool,
) {
    let (socket, is_done) = (UdpSocket::bind("127.0.0.1:0").unwrap(), AtomicBool::new(false));
    let run_worker = |worker_index| {
        while !is_done.load(Ordering::SeqCst) {
            if scheduler.claim_network(worker_index) {
                scheduler.release_network(NO_TIMEOUT);
            }
            match scheduler.claim_shard(worker_index, &[]) {
                Some(index) => {
                    let build_count = run_shard(index);
                    scheduler.release_shard(index, if build_count > 0 { 0 } else { NO_TIMEOUT }, build_count);
                }
                None => scheduler.wait_for_work(worker_index, socket.as_fd()),
            }
        }
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = worker_indexes.map(|index| scope.spawn(move || run_worker(index))).collect();
        while !condition() {
            std::thread::yield_now();
        }
        is_done.store(true, Ordering::SeqCst);
        // A worker that has ended counts as stalled, so the others wake in turn.
        while !threads.iter().all(|thread| thread.is_finished()) {
            scheduler.mark_network_ready();
            std::thread::yield_now();
        }
    });
}

#[test]
fn workers_handle_every_input_in_order_and_never_share_a_shard() {
    const INPUT_COUNT: usize = 20_000;
    let scheduler = Scheduler::new(SHARD_COUNT, WORKER_COUNT).unwrap();
    let shards: [_; SHARD_COUNT] = std::array::from_fn(|_| (Mailbox::new(), Mutex::new(Vec::new())));
    let (mut unsent, handled_count) = (0..INPUT_COUNT, Mutex::new(0));
    let run_shard = |index: usize| {
        let (mut handled, mut inputs) = (shards[index].1.try_lock().expect("the claim is exclusive"), Vec::new());
        shards[index].0.take_items(&mut inputs);
        handled.extend_from_slice(&inputs);
        *handled_count.lock() += inputs.len();
        10 * inputs.len()
    };
    run_workers(&scheduler, 0..WORKER_COUNT, run_shard, || {
        if let Some(input) = unsent.next() {
            let index = input % SHARD_COUNT;
            shards[index].0.extend(&mut vec![input]);
            scheduler.mark_shards_ready(index..index + 1);
        }
        *handled_count.lock() == INPUT_COUNT
    });
    for (index, (_, handled)) in shards.iter().enumerate() {
        assert!(handled.lock().iter().copied().eq((index..INPUT_COUNT).step_by(SHARD_COUNT)), "index={index}");
    }
}

#[test]
fn watchdog_serves_the_timer_of_a_stalled_worker_without_any_input() {
    let scheduler = Scheduler::new(1, 2).unwrap();
    scheduler.mark_shards_ready(0..1);
    // Worker 0 takes no step after this pass.
    assert_eq!(scheduler.claim_shard(0, &[]), Some(0));
    scheduler.release_shard(0, get_monotonic_us() + 50_000, 0);
    let has_run = AtomicBool::new(false);
    let run_shard = |_| {
        has_run.store(true, Ordering::SeqCst);
        0
    };
    run_workers(&scheduler, 1..2, run_shard, || has_run.load(Ordering::SeqCst));
}
