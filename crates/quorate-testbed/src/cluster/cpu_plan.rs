//! The division of one machine's CPUs among the processes of a local cluster and its bots.

use quorate_scheduling::CpuList;

/// An executor pins its network thread and its I/O threads to one CPU each, and a shard to each other CPU.
const EXECUTOR_IO_CPU_COUNT: usize = 2;
const MIN_SHARD_COUNT: usize = 2;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CpuPlan {
    pub executors: Vec<CpuList>,
    pub emulator: CpuList,
    pub ledger: CpuList,
    pub bots: CpuList,
}

impl CpuPlan {
    /// Returns `None` if `cpus` are too few to give every thread on a request's path its own.
    pub fn new(cpus: &CpuList, executor_count: usize) -> Option<Self> {
        let executor_cpu_count = cpus.0.len() * 5 / 8 / executor_count;
        if executor_cpu_count < EXECUTOR_IO_CPU_COUNT + MIN_SHARD_COUNT {
            return None;
        }
        let (executors, rest) = cpus.0.split_at(executor_cpu_count * executor_count);
        // Linux gives the last CPU the interrupts of a disk with one queue. Every log sync would wait for a thread there.
        let rest = &rest[..rest.len() - 1];
        let (emulator, rest) = rest.split_at(rest.len() * 4 / 11);
        let (bots, ledger) = rest.split_at(rest.len() * 3 / 7);
        let to_list = |cpus: &[usize]| CpuList(cpus.to_vec());
        Some(Self {
            executors: executors.chunks(executor_cpu_count).map(to_list).collect(),
            emulator: to_list(emulator),
            ledger: to_list(ledger),
            bots: to_list(bots),
        })
    }

    /// Returns the CPUs for every process's background work: those of the ledger's spare verifiers. Its first CPU does
    /// most of the verification, and its last one sends the receipts.
    pub fn get_background_cpus(&self) -> CpuList {
        CpuList(self.ledger.0[1..self.ledger.0.len() - 1].to_vec())
    }

    pub fn get_shard_count(&self) -> usize {
        self.executors[0].0.len() - EXECUTOR_IO_CPU_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plan_uses_each_cpu_but_the_last_once() {
        let plan = CpuPlan::new(&CpuList((0..32).collect()), 5).unwrap();
        let lists = plan.executors.iter().chain([&plan.emulator, &plan.bots, &plan.ledger]);
        assert_eq!(lists.clone().map(|list| list.0.len()).collect::<Vec<_>>(), [4, 4, 4, 4, 4, 4, 3, 4]);
        assert!(lists.flat_map(|list| list.0.clone()).eq(0..31));
        assert_eq!(plan.get_background_cpus().0, [28, 29]);
        assert_eq!(CpuPlan::new(&CpuList((0..16).collect()), 5), None);
    }

    #[test]
    fn every_process_and_the_background_get_a_cpu() {
        for (cpu_count, executor_count) in (1..=128).flat_map(|count| [3, 5, 7].map(|executors| (count, executors))) {
            let Some(plan) = CpuPlan::new(&CpuList((0..cpu_count).collect()), executor_count) else { continue };
            let lists = [&plan.emulator, &plan.bots, &plan.ledger, &plan.get_background_cpus()];
            assert!(lists.iter().all(|list| !list.0.is_empty()), "plan={plan:?}");
        }
    }
}
