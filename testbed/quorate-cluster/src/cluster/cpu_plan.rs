//! The division of one machine's CPUs among the processes of a local cluster and its bots.

use quorate_scheduling::CpuList;

/// An executor pins its network thread and its I/O threads to one CPU each, and a shard to each other CPU.
const EXECUTOR_IO_CPU_COUNT: usize = 2;
const MIN_SHARD_COUNT: usize = 2;
/// Two for the emulator, two for the bots and three for the ledger.
const MIN_HARNESS_CPU_COUNT: usize = 7;
/// The verifiers that a plan for throughput adds on the background CPUs.
const SPARE_VERIFIER_COUNT: usize = 4;

/// `journal/cpu-plan.md` has the measurements behind both plans.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CpuPlan {
    pub executors: Vec<CpuList>,
    pub emulator: CpuList,
    pub ledger: CpuList,
    pub bots: CpuList,
    pub verifier_count: usize,
    background: CpuList,
}

impl CpuPlan {
    /// Gives the emulator, the bots and the ledger so many CPUs that they add almost nothing to the latency. Returns
    /// `None` if `cpus` are too few to give every thread on a request's path its own.
    pub fn for_latency(cpus: &CpuList, executor_count: usize) -> Option<Self> {
        let (executors, rest) = split_executor_cpus(cpus, executor_count, cpus.0.len() * 5 / 8)?;
        // Linux gives the last CPU the interrupts of a disk with one queue. Every log sync would wait for a thread there.
        let rest = &rest[..rest.len() - 1];
        let (emulator, rest) = rest.split_at(rest.len() * 4 / 11);
        let (bots, ledger) = rest.split_at(rest.len() * 3 / 7);
        Some(Self::from_parts(executors, emulator, bots, ledger))
    }

    /// Gives the executors all CPUs that the other processes can do without, at the cost of milliseconds of latency.
    /// Background work and spare verifiers take the idle time of the executors' I/O CPUs.
    pub fn for_throughput(cpus: &CpuList, executor_count: usize) -> Option<Self> {
        let harness_cpu_count = MIN_HARNESS_CPU_COUNT.max(cpus.0.len() / 5);
        let (executors, rest) =
            split_executor_cpus(cpus, executor_count, cpus.0.len().checked_sub(harness_cpu_count)?)?;
        let (emulator, rest) = rest.split_at(rest.len() / 3);
        let (bots, ledger) = rest.split_at(rest.len() / 2);
        let mut plan = Self::from_parts(executors, emulator, bots, ledger);
        plan.background.0.extend(plan.executors.iter().filter_map(|cpus| cpus.0.last()));
        plan.verifier_count += SPARE_VERIFIER_COUNT;
        Some(plan)
    }

    fn from_parts(executors: Vec<CpuList>, emulator: &[usize], bots: &[usize], ledger: &[usize]) -> Self {
        Self {
            executors,
            emulator: CpuList(emulator.to_vec()),
            ledger: CpuList(ledger.to_vec()),
            bots: CpuList(bots.to_vec()),
            verifier_count: ledger.len(),
            // The ledger's first CPU does most of the verification, and its last one sends the receipts.
            background: CpuList(ledger[1..ledger.len() - 1].to_vec()),
        }
    }

    /// Returns the CPUs for every process's background work.
    pub fn get_background_cpus(&self) -> CpuList {
        self.background.clone()
    }

    pub fn get_shard_count(&self) -> usize {
        self.executors[0].0.len() - EXECUTOR_IO_CPU_COUNT
    }
}

/// Divides at most `total_count` of `cpus` evenly among the executors, and also returns the remaining CPUs.
fn split_executor_cpus(cpus: &CpuList, executor_count: usize, total_count: usize) -> Option<(Vec<CpuList>, &[usize])> {
    let cpu_count = total_count / executor_count;
    (cpu_count >= EXECUTOR_IO_CPU_COUNT + MIN_SHARD_COUNT).then(|| {
        let (executors, rest) = cpus.0.split_at(cpu_count * executor_count);
        (executors.chunks(cpu_count).map(|cpus| CpuList(cpus.to_vec())).collect(), rest)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_cpus(plan: &CpuPlan) -> Vec<Vec<usize>> {
        plan.executors.iter().chain([&plan.emulator, &plan.bots, &plan.ledger]).map(|list| list.0.clone()).collect()
    }

    #[test]
    fn plan_for_latency_uses_each_cpu_but_the_last_once() {
        let plan = CpuPlan::for_latency(&CpuList((0..32).collect()), 5).unwrap();
        assert_eq!(list_cpus(&plan).iter().map(Vec::len).collect::<Vec<_>>(), [4, 4, 4, 4, 4, 4, 3, 4]);
        assert!(list_cpus(&plan).concat().into_iter().eq(0..31));
        assert_eq!(plan.get_background_cpus().0, [28, 29]);
        assert_eq!(CpuPlan::for_latency(&CpuList((0..16).collect()), 5), None);
    }

    #[test]
    fn plan_for_throughput_uses_each_cpu_once() {
        let plan = CpuPlan::for_throughput(&CpuList((0..32).collect()), 5).unwrap();
        assert_eq!(list_cpus(&plan).iter().map(Vec::len).collect::<Vec<_>>(), [5, 5, 5, 5, 5, 2, 2, 3]);
        assert!(list_cpus(&plan).concat().into_iter().eq(0..32));
        assert_eq!(plan.get_background_cpus().0, [30, 4, 9, 14, 19, 24]);
        assert_eq!(CpuPlan::for_throughput(&CpuList((0..16).collect()), 5), None);
    }

    #[test]
    fn every_process_and_the_background_get_a_cpu() {
        for (cpu_count, executor_count) in (1..=128).flat_map(|count| [3, 5, 7].map(|executors| (count, executors))) {
            let cpus = CpuList((0..cpu_count).collect());
            let plans = [CpuPlan::for_latency, CpuPlan::for_throughput].map(|create| create(&cpus, executor_count));
            for plan in plans.into_iter().flatten() {
                let lists = [&plan.emulator, &plan.bots, &plan.ledger, &plan.background];
                assert!(lists.iter().all(|list| !list.0.is_empty()), "plan={plan:?}");
            }
        }
    }
}
