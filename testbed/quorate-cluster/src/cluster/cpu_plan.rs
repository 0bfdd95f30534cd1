//! The division of one machine's CPUs among the processes of a local cluster and its bots.
//!
//! Each role has a cost per intent, which `journal/cpu-plan.md` derives. The bots get what the offered load needs, because
//! a generator that falls behind fires only expired triggers. The rest is divided so that the busiest role is least busy.

use quorate_scheduling::CpuList;

/// CPU time in microseconds per intent on a loaded machine.
const SHARD_US: f64 = 36.0;
const EXECUTOR_IO_US: f64 = 4.0;
const LEDGER_US: f64 = 30.0;
const EMULATOR_US: f64 = 5.0;
const BOT_US: f64 = 17.0;
/// What a trigger adds if it has messages of its own, in its bot and in the executor that receives it.
const BOT_MESSAGE_US: f64 = 35.0;
const GATEWAY_MESSAGE_US: f64 = 60.0;
/// With this many bots, half of the triggers have messages of their own.
const HALF_BATCHED_BOT_COUNT: f64 = 300.0;
/// The share of a CPU that an executor's I/O threads spend on wake-ups at any high rate.
const EXECUTOR_IO_BASE_LOAD: f64 = 0.55;
/// The same for the emulator's packets, and what each bot's idle connections to other regions add to it.
const EMULATOR_BASE_LOAD: f64 = 0.4;
const EMULATOR_LOAD_PER_BOT: f64 = 0.001;
/// Above this utilization, the ledger's CPUs have too little idle time for the executors' background work.
const MAX_BACKGROUND_HOST_UTILIZATION: f64 = 0.7;
/// A role that is less busy than this gains nothing from another CPU.
const MIN_UTILIZATION: f64 = 0.25;
/// The network thread, the gateway and the log can use a CPU each.
const MAX_IO_CPUS_PER_EXECUTOR: usize = 3;
/// More threads of one kind only make batches smaller.
const MAX_ROLE_CPU_COUNT: usize = 8;

/// The load for which a plan is made.
#[derive(Clone, Copy, Debug)]
pub struct PlannedLoad {
    pub executor_count: usize,
    pub bot_count: usize,
    /// Intents per second.
    pub rate: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CpuCounts {
    /// Per executor.
    pub shards: usize,
    /// For the other threads of all executors: a multiple of their number, or fewer CPUs that they share.
    pub executor_io: usize,
    pub emulator: usize,
    pub bots: usize,
    pub ledger: usize,
}

impl CpuCounts {
    /// Returns `None` if `cpu_count` is so small that the executors' I/O threads would crowd on one CPU.
    pub fn choose(cpu_count: usize, PlannedLoad { executor_count, bot_count, rate }: PlannedLoad) -> Option<Self> {
        let spare_count = (cpu_count >= 2 * executor_count + 2).then(|| cpu_count - executor_count - 4)?;
        let to_cpus = |cost_us: f64| rate * cost_us / 1e6;
        let unbatched_share = bot_count as f64 / (bot_count as f64 + HALF_BATCHED_BOT_COUNT);
        let bot_load = to_cpus(BOT_US + BOT_MESSAGE_US * unbatched_share);
        let io_load = executor_count as f64 * (EXECUTOR_IO_BASE_LOAD + to_cpus(EXECUTOR_IO_US))
            + to_cpus(GATEWAY_MESSAGE_US * unbatched_share);
        let emulator_load = EMULATOR_BASE_LOAD + to_cpus(EMULATOR_US) + EMULATOR_LOAD_PER_BOT * bot_count as f64;
        let max_bot_cpus = bot_count.clamp(1, MAX_ROLE_CPU_COUNT);
        let min_bot_cpus = (to_cpus(BOT_US).ceil() as usize).min(1 + spare_count * 2 / 3).clamp(1, max_bot_cpus);

        let io_counts = (1..executor_count).chain((1..=MAX_IO_CPUS_PER_EXECUTOR).map(|count| count * executor_count));
        let role_counts = || 1..=MAX_ROLE_CPU_COUNT;
        let candidates =
            itertools::iproduct!(role_counts(), io_counts, role_counts(), min_bot_cpus..=max_bot_cpus, role_counts());
        let candidates = candidates.map(|(shards, executor_io, emulator, bots, ledger)| Self {
            shards,
            executor_io,
            emulator,
            bots,
            ledger,
        });
        // The utilizations from the highest down, so that CPUs that cannot help the busiest role go to the next.
        let list_utilizations = |counts: &Self| {
            let loads = [
                (to_cpus(SHARD_US), counts.shards),
                (io_load, counts.executor_io),
                (emulator_load, counts.emulator),
                (bot_load, counts.bots),
                (to_cpus(LEDGER_US), counts.ledger),
            ];
            let mut utilizations =
                loads.map(|(load, count)| ((load / count as f64).max(MIN_UTILIZATION) * 1000.0) as u64);
            utilizations.sort_by(|first, second| second.cmp(first));
            (utilizations, counts.sum(executor_count))
        };
        candidates.filter(|counts| counts.sum(executor_count) <= cpu_count).min_by_key(list_utilizations)
    }

    fn sum(&self, executor_count: usize) -> usize {
        self.shards * executor_count + self.executor_io + self.emulator + self.bots + self.ledger
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CpuPlan {
    /// Each list starts with the CPUs of the shards.
    pub executors: Vec<CpuList>,
    pub shard_count: usize,
    pub emulator: CpuList,
    pub bots: CpuList,
    /// The ledger's delays do not count toward the latency, so it gets the last CPU, which takes the disk's interrupts.
    pub ledger: CpuList,
    /// For the background work of every process, at idle priority.
    pub background: CpuList,
}

impl CpuPlan {
    pub fn from_counts(
        cpus: &CpuList,
        PlannedLoad { executor_count, rate, .. }: PlannedLoad,
        counts: CpuCounts,
    ) -> Self {
        let mut remaining = cpus.0.iter().copied();
        let mut take_cpus = |count| CpuList(remaining.by_ref().take(count).collect());
        let mut executors: Vec<_> = (0..executor_count).map(|_| take_cpus(counts.shards)).collect();
        let io_cpus = take_cpus(counts.executor_io).0;
        for index in 0..io_cpus.len().max(executor_count) {
            executors[index % executor_count].0.push(io_cpus[index % io_cpus.len()]);
        }
        let [emulator, bots, ledger] = [counts.emulator, counts.bots, counts.ledger].map(take_cpus);
        let mut background = ledger.clone();
        if rate * LEDGER_US / 1e6 > MAX_BACKGROUND_HOST_UTILIZATION * counts.ledger as f64 {
            background.0.extend(&bots.0);
        }
        Self { executors, shard_count: counts.shards, emulator, bots, ledger, background }
    }
}

impl std::fmt::Display for CpuPlan {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [executor, emulator, bots, ledger] =
            [&self.executors[0], &self.emulator, &self.bots, &self.ledger].map(|cpus| cpus.0.len());
        write!(
            formatter,
            "{executor} per executor ({} shards), emulator {emulator}, bots {bots}, ledger {ledger}",
            self.shard_count
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn choose_counts(cpu_count: usize, bot_count: usize, rate: f64) -> Option<[usize; 5]> {
        let counts = CpuCounts::choose(cpu_count, PlannedLoad { executor_count: 5, bot_count, rate })?;
        Some([counts.shards, counts.executor_io, counts.emulator, counts.bots, counts.ledger])
    }

    #[test]
    fn shards_gain_cpus_with_the_rate_and_bots_with_their_number() {
        let [peak, capacity, many_bots] = [(12, 40_000.0), (12, 120_000.0), (900, 70_000.0)]
            .map(|(bot_count, rate)| choose_counts(32, bot_count, rate).unwrap());
        assert!(capacity[0] > peak[0] && many_bots[3] > peak[3], "counts={:?}", [peak, capacity, many_bots]);
        assert_eq!([11, 12].map(|cpu_count| choose_counts(cpu_count, 12, 120_000.0)), [None, Some([1, 2, 1, 3, 1])]);
    }

    #[test]
    fn every_role_gets_a_cpu_and_only_executor_io_shares_one() {
        for (cpu_count, executor_count) in itertools::iproduct!([16, 17, 24, 32, 48, 64], [3, 5, 7]) {
            let cpus = CpuList((100..100 + cpu_count).collect());
            let load = PlannedLoad { executor_count, bot_count: 12, rate: 120_000.0 };
            let plan = CpuPlan::from_counts(&cpus, load, CpuCounts::choose(cpu_count, load).unwrap());
            let (shard_cpus, io_cpus): (Vec<_>, Vec<_>) =
                plan.executors.iter().map(|list| list.0.split_at(plan.shard_count)).unzip();
            let lists = [shard_cpus, vec![&plan.emulator.0, &plan.bots.0, &plan.ledger.0]].concat();
            assert!(lists.iter().chain(&io_cpus).all(|list| !list.is_empty()), "plan={plan:?}");
            let exclusive = lists.concat();
            assert!(itertools::Itertools::all_unique(&mut exclusive.iter()), "plan={plan:?}");
            assert!(io_cpus.concat().iter().all(|cpu| !exclusive.contains(cpu)), "plan={plan:?}");
        }
    }
}
