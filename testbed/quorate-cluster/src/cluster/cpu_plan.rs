//! The division of one machine's CPUs among the processes of a local cluster and its bots.
//!
//! Each process has a load, which `journal/cpu-plan.md` derives, and each CPU goes to the process that is busiest without
//! it. The bots get theirs first, because bots that fall behind hide what the executors can do.

use itertools::Itertools;
use quorate_config::Topology;
use quorate_scheduling::CpuList;

/// CPU time in microseconds per intent, for a process that is busy enough to work in batches.
const WORKER_US: f64 = 10.0;
/// What an executor adds for an intent that it builds and signs, singly and in eight lanes.
const BUILD_US: f64 = 24.0;
const BATCH_BUILD_US: f64 = 12.0;
/// An executor outside the nearest quorums still builds about this share of the intents.
const MIN_BUILD_SHARE: f64 = 0.3;
/// With `LEDGER_BASE_LOAD`, it includes a part of the background work of all processes.
const LEDGER_US: f64 = 3.5;
const EMULATOR_US: f64 = 5.0;
const BOT_US: f64 = 7.0;
const GATEWAY_US: f64 = 4.0;
/// What a trigger adds in its bot and in its gateway if it has messages of its own.
const BOT_MESSAGE_US: f64 = 60.0;
const GATEWAY_MESSAGE_US: f64 = 45.0;
/// With this many bots, half of the triggers have messages of their own.
const HALF_BATCHED_BOT_COUNT: f64 = 300.0;
/// The CPUs that the testbed spends on wake-ups, syncs and partial packets at any high rate.
const BOT_BASE_LOAD: f64 = 0.75;
const LEDGER_BASE_LOAD: f64 = 0.5;
const EMULATOR_BASE_LOAD: f64 = 0.85;
/// What the pings and the slots on each bot's connections add.
const BOT_LOAD_PER_BOT: f64 = 0.0005;
const EMULATOR_LOAD_PER_BOT: f64 = 0.0003;
const GATEWAY_LOAD_PER_BOT: f64 = 0.00004;
/// The bots get at most this share of the CPUs ahead of the executors.
const MAX_BOT_CPU_SHARE: f64 = 0.28;
/// The share of a CPU that an executor spends on its log, receipts and feed.
const LOG_LOAD: f64 = 0.2;
/// A process that is less busy than this gains nothing from another CPU.
const MIN_UTILIZATION: f64 = 0.37;
/// The same for the bots and the emulator in a run without faults. They start a thread per CPU, and each thread spends
/// 0.3 CPUs on its wake-ups.
const MIN_THREAD_UTILIZATION: f64 = 0.65;
/// The load that every process must be able to carry. Without the CPUs for it, sharing all of them does better.
const MIN_RATE: f64 = 40_000.0;

/// The load for which a plan is made.
#[derive(Clone, Copy, Debug)]
pub struct PlannedLoad<'a> {
    pub topology: &'a Topology,
    /// Each region's share of the triggers.
    pub region_shares: &'a [f64],
    pub bot_count: usize,
    /// Intents per second, over a slot and in its burst.
    pub rate: f64,
    pub burst_rate: f64,
    /// Faults add resends in the bots, and make the emulator send each datagram by itself.
    pub has_faults: bool,
    /// Whether the bots' links between regions pass through the emulator.
    pub relays_bots: bool,
    /// Whether the executors sign in eight lanes.
    pub has_batch_signer: bool,
}

impl PlannedLoad<'_> {
    /// Returns the share of the intents for which `executor` is in the nearest quorum. Under a backlog it builds only those.
    fn compute_build_share(self, executor: usize) -> f64 {
        let topology = self.topology;
        let compute_share = |(region_index, region_share): (usize, &f64)| {
            let get_delay_ms = |index| topology.get_client_delay_ms(region_index, index);
            let delays_ms = || (0..topology.get_executor_count()).map(get_delay_ms);
            let nearer_count = delays_ms().filter(|delay_ms| *delay_ms < get_delay_ms(executor)).count();
            let tied_count = delays_ms().filter(|delay_ms| *delay_ms == get_delay_ms(executor)).count();
            let open_count = topology.get_quorum_size().saturating_sub(nearer_count).min(tied_count);
            region_share * open_count as f64 / tied_count as f64
        };
        self.region_shares.iter().enumerate().map(compute_share).sum::<f64>().max(MIN_BUILD_SHARE)
    }

    fn compute_unbatched_share(self) -> f64 {
        self.bot_count as f64 / (self.bot_count as f64 + HALF_BATCHED_BOT_COUNT)
    }

    /// Returns the number of CPUs for the gateway and the log of `executor`.
    fn count_io_cpus(self, executor: usize) -> usize {
        let region_index = self.topology.get_region_index(executor);
        let share = self.region_shares[region_index] / self.topology.get_region_executors(region_index).len() as f64;
        let call_us = GATEWAY_US + GATEWAY_MESSAGE_US * self.compute_unbatched_share();
        1 + (LOG_LOAD + GATEWAY_LOAD_PER_BOT * self.bot_count as f64 + self.burst_rate * share * call_us / 1e6) as usize
    }

    /// Returns the CPUs that each executor's workers, the emulator, the bots and the ledger would keep busy.
    fn list_loads(self) -> Vec<f64> {
        let (bot_count, burst_rate) = (self.bot_count as f64, self.burst_rate.max(MIN_RATE));
        let relayed_bot_count = if self.relays_bots { bot_count } else { 0.0 };
        // Queues absorb a part of a burst. The bots and the emulator must keep up with all of it, but in fewer messages.
        let queued_rate = burst_rate.midpoint(self.rate.max(MIN_RATE));
        let bot_load = (burst_rate * BOT_US + queued_rate * BOT_MESSAGE_US * self.compute_unbatched_share()) / 1e6;
        let compute_worker_load = |executor| {
            let build_rate = queued_rate * self.compute_build_share(executor);
            let build_us = if self.has_batch_signer { BATCH_BUILD_US } else { BUILD_US };
            // At a low rate, the batches that make eight lanes cheap do not fill.
            (queued_rate * WORKER_US + (build_rate * build_us).max(MIN_RATE * BUILD_US)) / 1e6
        };
        let mut loads = (0..self.topology.get_executor_count()).map(compute_worker_load).collect_vec();
        loads.extend([
            EMULATOR_BASE_LOAD + EMULATOR_LOAD_PER_BOT * relayed_bot_count + burst_rate * EMULATOR_US / 1e6,
            BOT_BASE_LOAD + BOT_LOAD_PER_BOT * bot_count + bot_load,
            LEDGER_BASE_LOAD + queued_rate * LEDGER_US / 1e6,
        ]);
        loads
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CpuPlan {
    pub executors: Vec<CpuList>,
    pub shard_count: usize,
    pub emulator: CpuList,
    pub bots: CpuList,
    /// The ledger's delays do not count toward the latency, so it gets the last CPU, which takes the disk's interrupts.
    pub ledger: CpuList,
    /// Where the background work of every process runs, at a low priority: on the ledger's CPUs, and also on the
    /// emulator's if the ledger has only one.
    pub background: CpuList,
}

impl CpuPlan {
    /// Returns `None` if `cpus` are too few.
    pub fn choose(cpus: &CpuList, load: PlannedLoad) -> Option<Self> {
        let executor_count = load.topology.get_executor_count();
        let min_loads = PlannedLoad { rate: MIN_RATE, burst_rate: MIN_RATE, ..load }.list_loads();
        let (loads, mut counts) = (load.list_loads(), min_loads.iter().map(|load| load.ceil() as usize).collect_vec());
        let io_counts = (0..executor_count).map(|executor| load.count_io_cpus(executor)).collect_vec();
        let limits_threads = |index| !load.has_faults && (executor_count..executor_count + 2).contains(&index);
        let spare_count = cpus.0.len().checked_sub(counts.iter().chain(&io_counts).sum())?;
        let bots_index = executor_count + 1;
        let bot_cpu_count = loads[bots_index].min(cpus.0.len() as f64 * MAX_BOT_CPU_SHARE).ceil() as usize;
        let added_count = bot_cpu_count.saturating_sub(counts[bots_index]).min(spare_count);
        counts[bots_index] += added_count;
        for _ in added_count..spare_count {
            let utilizations = loads.iter().zip(&counts).map(|(load, count)| load / *count as f64).enumerate();
            let candidates = utilizations.filter(|&(index, utilization)| {
                utilization > if limits_threads(index) { MIN_THREAD_UTILIZATION } else { MIN_UTILIZATION }
            });
            let busiest = candidates.min_by(|first, second| second.1.total_cmp(&first.1));
            // The ledger is last, and gets the CPUs that no process needs.
            counts[busiest.map_or(loads.len() - 1, |(index, _)| index)] += 1;
        }
        // An executor starts a worker for each shard and one for the network.
        let shard_counts = counts[..executor_count].iter().map(|worker_count| (worker_count - 1).max(1));
        // With more workers than planned, an executor leaves its gateway one CPU, which thousands of bots saturate.
        let are_all_gateways_loaded = io_counts.iter().all(|io_count| *io_count > 1);
        let shard_count = if are_all_gateways_loaded { shard_counts.min() } else { shard_counts.max() }?;
        counts.iter_mut().zip(io_counts).for_each(|(count, io_count)| *count += io_count);
        let mut remaining = cpus.0.iter().copied();
        let mut executors = counts.iter().map(|&count| CpuList(remaining.by_ref().take(count).collect())).collect_vec();
        let (emulator, bots, ledger) = executors.drain(executor_count..).collect_tuple()?;
        let shared_cpus = emulator.0.iter().filter(|_| ledger.0.len() == 1);
        let background = CpuList(shared_cpus.chain(&ledger.0).copied().collect());
        Some(Self { executors, shard_count, emulator, bots, ledger, background })
    }
}

impl std::fmt::Display for CpuPlan {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let executors = self.executors.iter().map(|cpus| cpus.0.len()).join("+");
        let [emulator, bots, ledger] = [&self.emulator, &self.bots, &self.ledger].map(|cpus| cpus.0.len());
        write!(formatter, "executors {executors}, emulator {emulator}, bots {bots}, ledger {ledger}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn choose_plan(cpu_count: usize, bot_count: usize, rate: f64) -> Option<CpuPlan> {
        let topology = &Topology::resolve("global", std::path::Path::new(".")).unwrap();
        let load = PlannedLoad {
            topology,
            region_shares: &[0.5, 0.3, 0.2],
            bot_count,
            rate,
            burst_rate: rate,
            has_faults: false,
            relays_bots: false,
            has_batch_signer: false,
        };
        CpuPlan::choose(&CpuList((100..100 + cpu_count).collect()), load)
    }

    #[test]
    fn bots_gain_cpus_with_their_number_and_a_small_machine_has_no_plan() {
        let [few_bots, many_bots] = [12, 900].map(|bot_count| choose_plan(32, bot_count, 70_000.0).unwrap());
        assert!(many_bots.bots.0.len() > few_bots.bots.0.len(), "few_bots={few_bots}, many_bots={many_bots}");
        assert_eq!(choose_plan(16, 12, 40_000.0), None);
    }

    #[test]
    fn cascade_takes_cpus_from_the_ledger_but_not_from_the_bots() {
        let plans = [40_000.0, 200_000.0, 500_000.0].map(|rate| choose_plan(32, 12, rate).unwrap());
        let expected = [
            "executors 5+5+5+5+5, emulator 2, bots 2, ledger 3",
            "executors 6+6+5+5+4, emulator 2, bots 3, ledger 1",
            "executors 5+5+5+4+4, emulator 2, bots 6, ledger 1",
        ];
        assert_eq!(plans.each_ref().map(CpuPlan::to_string), expected);
        assert_eq!(plans.map(|plan| plan.background.0.len()), [3, 3, 3]);
    }

    #[test]
    fn gateway_gets_a_second_cpu_only_for_bursts_from_many_bots() {
        for (bot_count, rate, expected_count) in [(12, 120_000.0, 1), (900, 40_000.0, 1), (900, 120_000.0, 2)] {
            let plan = choose_plan(32, bot_count, rate).unwrap();
            assert_eq!(plan.executors[0].0.len() - (plan.shard_count + 1), expected_count, "plan={plan}");
        }
    }

    #[test]
    fn every_gateway_keeps_two_cpus_for_thousands_of_bots() {
        for cpu_count in [32, 34, 40] {
            let plan = choose_plan(cpu_count, 3_000, 120_000.0).unwrap();
            assert!(plan.executors.iter().all(|cpus| cpus.0.len() >= plan.shard_count + 3), "plan={plan:?}");
        }
    }

    #[test]
    fn overload_uses_every_cpu_once_and_favors_the_nearest_quorums() {
        for cpu_count in [28, 32, 48, 64] {
            let plan = choose_plan(cpu_count, 12, 200_000.0).unwrap();
            let lists = plan.executors.iter().chain([&plan.emulator, &plan.bots, &plan.ledger]);
            let cpus = lists.flat_map(|list| &list.0).collect_vec();
            assert!(cpus.len() == cpu_count && cpus.iter().all_unique(), "plan={plan:?}");
            assert!(plan.executors[0].0.len() > plan.executors[4].0.len(), "plan={plan}");
        }
    }
}
