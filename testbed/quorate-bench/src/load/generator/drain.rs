//! After the load: gets a final answer for every intent, and reads final answers again from other executors.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use quorate_cluster::{FaultKind, ScheduledFault};
use quorate_types::ExecutorSet;
use rand::rngs::SmallRng;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::Run;
use super::bot::{Bot, CALL_TIMEOUT};
use super::pacer::create_intent;
use crate::load::clock::convert_seconds_to_us;
use crate::load::history::{Attempt, HistoryReader, Purpose, Record};
use crate::load::workload::Workload;

/// Enough for 30,000 calls per second over a round trip of 250 ms.
const MAX_CONCURRENT_CALLS: usize = 8192;
/// A flood can leave a million requests in doubt, and each resend waits for a refusal.
const MAX_CONCURRENT_RESENDS: usize = 32_768;
const RESEND_INTERVAL: Duration = Duration::from_millis(200);
/// The number of random final answers that are read again before those near faults.
const FIRST_SAMPLE_SIZE: usize = 10_000;
/// More than the time for rereads permits, and 16 MB each.
const MAX_SAMPLE_SIZE: usize = 1_000_000;
/// An executor may hold an outcome for about this long before its store syncs it.
const ONSET_S: f64 = 1.0;
const RECOVERY_S: f64 = 5.0;

/// The answers that a fault could have erased: those given in an interval of Unix microseconds.
#[derive(Clone, Copy, Debug)]
pub struct RereadWindow {
    pub start_us: i64,
    pub end_us: i64,
    /// The indexes of the executors that the fault hit in any group, which are asked in preference.
    pub executors: ExecutorSet,
    /// Whether the answers were the last before the fault, which are the likeliest to be lost.
    pub is_onset: bool,
}

impl RereadWindow {
    /// Returns two windows per fault: the answers just before it (since the snapshot, for a rollback), and those
    /// during it and the recovery.
    pub fn list_for_faults(workload: &Workload, origin_us: i64) -> anyhow::Result<Vec<Self>> {
        let groups = workload.to_groups()?;
        let list_windows = |scheduled: &ScheduledFault| {
            let targets = groups.resolve_names("targets", &scheduled.fault.targets)?;
            let executors = targets.into_iter().map(|number| groups.split_number(number).1).collect();
            let create_window = |start_s, end_s, is_onset| {
                let [start_us, end_us] = [start_s, end_s].map(|time_s| origin_us + convert_seconds_to_us(time_s));
                Self { start_us, end_us, executors, is_onset }
            };
            let onset_s = match scheduled.fault.kind {
                FaultKind::Rollback { snapshot_at_s } => snapshot_at_s,
                _ => scheduled.at_s,
            };
            anyhow::Ok([
                create_window(onset_s - ONSET_S, scheduled.at_s + ONSET_S / 2.0, true),
                create_window(scheduled.at_s, workload.get_fault_end_s(scheduled) + RECOVERY_S, false),
            ])
        };
        Ok(workload.faults.iter().map(list_windows).collect::<anyhow::Result<Vec<_>>>()?.concat())
    }
}

pub struct DrainPlan {
    pub reread_windows: Vec<RereadWindow>,
    /// The size of the uniform sample of final answers to read again, if it exceeds 10,000.
    pub reread_sample_size: usize,
    pub reread_timeout: Duration,
    /// Resends stop when this long passes without a new final answer.
    pub resend_timeout: Duration,
    /// The most time to spend on the waiting calls and the resends. An intent without an answer by then stays pending.
    pub answer_timeout: Duration,
}

#[derive(Clone, Copy)]
struct Reread {
    intent_number: u64,
    executor_index: u8,
}

/// A uniform sample of a stream (Algorithm R).
struct Reservoir {
    items: Vec<Reread>,
    capacity: usize,
    seen_count: usize,
}

impl Reservoir {
    fn new(capacity: usize) -> Self {
        Self { items: Vec::new(), capacity, seen_count: 0 }
    }

    fn offer_item(&mut self, random: &mut SmallRng, create_item: impl FnOnce(&mut SmallRng) -> Reread) {
        self.seen_count += 1;
        if self.items.len() < self.capacity {
            self.items.push(create_item(random));
        } else if let Some(item) = self.items.get_mut(random.random_range(0..self.seen_count)) {
            *item = create_item(random);
        }
    }
}

/// The work that a history leaves for the drain.
struct DrainWork {
    resends: Vec<Attempt>,
    /// In the order of priority.
    rereads: Vec<Reread>,
}

fn plan_work(history: HistoryReader, plan: &DrainPlan) -> anyhow::Result<DrainWork> {
    let all_executors = history.header.workload.topology.get_all_executors();
    let mut random = SmallRng::seed_from_u64(history.header.workload.seed);
    let mut resends = HashMap::new();
    let mut uniform = Reservoir::new(plan.reread_sample_size.clamp(FIRST_SAMPLE_SIZE, MAX_SAMPLE_SIZE));
    let (mut before_faults, mut during_faults) = (Reservoir::new(MAX_SAMPLE_SIZE), Reservoir::new(MAX_SAMPLE_SIZE));
    // Records are nearly in the order of their answers, so the windows of one second serve many in a row.
    let (mut current_second, mut current_windows) = (i64::MIN, Vec::new());
    for record in history {
        let Record::Attempt(attempt) = record? else { continue };
        let is_preloaded = attempt.purpose == Purpose::Preloaded;
        if !attempt.response.is_final() {
            if attempt.has_request() && (is_preloaded || !attempt.response.is_declined()) {
                resends.entry((attempt.intent_number, is_preloaded)).or_insert(attempt);
            }
            continue;
        }
        if attempt.purpose != Purpose::Trigger {
            continue;
        }
        let answered_at_us = attempt.get_answered_at_us();
        if answered_at_us / 1_000_000 != current_second {
            current_second = answered_at_us / 1_000_000;
            let is_current = |window: &&RereadWindow| {
                (window.start_us / 1_000_000..=window.end_us / 1_000_000).contains(&current_second)
            };
            current_windows = plan.reread_windows.iter().filter(is_current).collect();
        }
        let others = all_executors.filter(|index| attempt.executor_index != Some(index as u8));
        let create_reread = |preferred: ExecutorSet, random: &mut SmallRng| {
            let candidates = if (others & preferred).is_empty() { others } else { others & preferred };
            let executor_index = candidates.iter().choose(random).expect("a cluster has several executors") as u8;
            Reread { intent_number: attempt.intent_number, executor_index }
        };
        uniform.offer_item(&mut random, |random| create_reread(others, random));
        let windows =
            current_windows.iter().filter(|window| (window.start_us..=window.end_us).contains(&answered_at_us));
        if let Some(window) = windows.max_by_key(|window| window.is_onset) {
            let reservoir = if window.is_onset { &mut before_faults } else { &mut during_faults };
            reservoir.offer_item(&mut random, |random| create_reread(window.executors, random));
        }
    }
    let [mut uniform, before_faults, during_faults] = [uniform, before_faults, during_faults].map(|mut reservoir| {
        reservoir.items.shuffle(&mut random);
        reservoir.items
    });
    let remaining_uniform = uniform.split_off(uniform.len().min(FIRST_SAMPLE_SIZE));
    let rereads = [uniform, before_faults, during_faults, remaining_uniform].concat();
    Ok(DrainWork { resends: resends.into_values().collect(), rereads })
}

impl Run {
    /// Call it after all faults are undone.
    pub fn drain_answers(&self, plan: &DrainPlan, is_cancelled: &AtomicBool) -> anyhow::Result<()> {
        let started_at = Instant::now();
        self.wait_for_calls(plan.answer_timeout.min(CALL_TIMEOUT + Duration::from_secs(1)), is_cancelled);
        self.generator.bots.iter().flatten().for_each(|bot| bot.calls.abandon_calls());
        self.get_history().flush();
        let work = plan_work(HistoryReader::open(&self.history_path)?, plan)?;
        self.generator.threads[0].runtime.block_on(async {
            let remaining = plan.answer_timeout.saturating_sub(started_at.elapsed());
            if !remaining.is_zero() {
                let resends = self.resend_requests(work.resends, plan.resend_timeout, is_cancelled);
                _ = tokio::time::timeout(remaining, resends).await;
            }
            self.reread_answers(work.rereads, plan.reread_timeout, is_cancelled).await;
        });
        Ok(())
    }

    /// Returns a bot in the region if this generator has one, and otherwise any.
    fn find_bot(&self, region_index: usize, intent_number: u64) -> &Bot {
        let regions = &self.generator.bots;
        let bots = [&regions[region_index]].into_iter().chain(regions).find(|bots| !bots.is_empty());
        let bots = bots.expect("a generator has a region");
        &bots[intent_number as usize % bots.len()]
    }

    /// A resend of the unchanged request is safe, and unlike a query it ends an intent that no executor knows.
    async fn resend_requests(&self, mut attempts: Vec<Attempt>, timeout: Duration, is_cancelled: &AtomicBool) {
        let resend_request = async |original: Attempt| {
            let purpose = if original.purpose == Purpose::Preloaded { Purpose::Preloaded } else { Purpose::Resend };
            let scheduled_at_us = self.generator.clock.get_time_us();
            let attempt = Attempt { purpose, scheduled_at_us, lag_us: 0, ..original };
            let bot = self.find_bot(attempt.region_index.into(), attempt.intent_number);
            let intent = create_intent(&self.header, &self.market, &attempt, String::new());
            let response = bot.submit_request(attempt, &intent).await;
            (!response.is_final()).then_some(original)
        };
        let progressed_at = std::cell::Cell::new(Instant::now());
        let is_running = || progressed_at.get().elapsed() < timeout && !is_cancelled.load(Ordering::Relaxed);
        while !attempts.is_empty() && is_running() {
            let resends = stream::iter(std::mem::take(&mut attempts).into_iter().take_while(|_| is_running()));
            let mut results = resends.map(resend_request).buffer_unordered(MAX_CONCURRENT_RESENDS);
            while let Some(result) = results.next().await {
                match result {
                    Some(unresolved) => attempts.push(unresolved),
                    None => progressed_at.set(Instant::now()),
                }
            }
            tokio::time::sleep(RESEND_INTERVAL).await;
        }
    }

    async fn reread_answers(&self, rereads: Vec<Reread>, timeout: Duration, is_cancelled: &AtomicBool) {
        let start = Instant::now();
        let reread_answer = async |Reread { intent_number, executor_index }| {
            let region_index = self.header.workload.topology.get_region_index(usize::from(executor_index));
            let bot = self.find_bot(region_index, intent_number);
            let now_us = self.generator.clock.get_time_us();
            let attempt = Attempt::new(Purpose::Reread, intent_number, bot.calls.region_index, now_us);
            bot.query_executor(attempt, &self.header.to_intent_id(&attempt), executor_index.into()).await;
        };
        let rereads =
            rereads.into_iter().take_while(|_| start.elapsed() < timeout && !is_cancelled.load(Ordering::Relaxed));
        stream::iter(rereads).for_each_concurrent(MAX_CONCURRENT_CALLS, reread_answer).await;
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use quorate_types::RefusalReason;

    use super::*;
    use crate::load::history::{Header, HistoryWriter, Response};

    #[test]
    fn plan_resends_what_is_in_doubt_and_rereads_elsewhere_near_faults() {
        let workload = Workload::parse("duration_s = 1\ntopology = 'global'\n[[phase]]", Path::new(".")).unwrap();
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("test.history");
        let writer = HistoryWriter::create(
            &path,
            &Header { run_id: 1, origin_us: 0, market_seed: 1, workload, region_name: None, part: Default::default() },
        )
        .unwrap();
        for number in 0..30_000 {
            let response = match number {
                0 => Response::Pending,
                1 => Response::Unanswered,
                2 => Response::Rejected,
                _ => Response::Refused(RefusalReason::QuorumTimeout),
            };
            let attempt = Attempt::new(Purpose::Trigger, number, 0, number as i64 * 1000);
            writer.get_sender().append(Record::Attempt(Attempt { response, executor_index: Some(0), ..attempt }));
        }
        writer.finish().unwrap();
        let window =
            RereadWindow { start_us: 4_500_000, end_us: 6_499_000, executors: ExecutorSet(0b1001), is_onset: true };
        let timeout = Duration::ZERO;
        let plan = DrainPlan {
            reread_windows: vec![window],
            reread_sample_size: 0,
            reread_timeout: timeout,
            resend_timeout: timeout,
            answer_timeout: timeout,
        };

        let mut work = plan_work(HistoryReader::open(&path).unwrap(), &plan).unwrap();
        work.resends.sort_by_key(|attempt| attempt.intent_number);
        assert_eq!(work.resends.iter().map(|attempt| attempt.intent_number).collect::<Vec<_>>(), [0, 1]);
        let (uniform, near_fault) = work.rereads.split_at(FIRST_SAMPLE_SIZE);
        assert!(uniform.iter().all(|reread| reread.executor_index != 0));
        assert!(uniform.iter().filter(|reread| reread.intent_number >= 20_000).count() > 3000);
        assert_eq!(near_fault.len(), 2000);
        assert!(
            near_fault.iter().all(|reread| reread.executor_index == 3 && (4500..6500).contains(&reread.intent_number))
        );
    }
}
