//! The times of `/proc/stat`.

use anyhow::Context;
use quorate_scheduling::CpuList;

/// Sums over some CPUs, since the machine started.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct CpuTicks {
    busy: f64,
    idle: f64,
    /// The time for which a virtual CPU was runnable, and the host ran something else.
    stolen: f64,
}

impl CpuTicks {
    pub fn read(cpus: &CpuList) -> anyhow::Result<Self> {
        Self::parse(&std::fs::read_to_string("/proc/stat")?, cpus)
    }

    fn parse(text: &str, cpus: &CpuList) -> anyhow::Result<Self> {
        let mut sum = Self::default();
        for cpu in &cpus.0 {
            let line = text.lines().find_map(|line| line.strip_prefix(&format!("cpu{cpu} "))).unwrap_or_default();
            let ticks: Vec<f64> = line.split_whitespace().map_while(|field| field.parse().ok()).collect();
            let &[user, nice, system, idle, io_wait, interrupt, soft_interrupt, stolen] =
                ticks.first_chunk().with_context(|| format!("/proc/stat has no times of cpu={cpu}"))?;
            sum.busy += user + nice + system + interrupt + soft_interrupt;
            sum.idle += idle + io_wait;
            sum.stolen += stolen;
        }
        Ok(sum)
    }

    /// Returns the idle share of the time since `earlier` in which the CPUs were not stolen.
    pub fn compute_idle_fraction(&self, earlier: &Self) -> f64 {
        let idle = self.idle - earlier.idle;
        idle / (idle + self.busy - earlier.busy)
    }

    /// Returns the mean number of stolen CPUs in the `duration_s` since `earlier`.
    pub fn compute_stolen_cpu_count(&self, earlier: &Self, duration_s: f64) -> f64 {
        // The kernel's interface has this unit on every architecture.
        const TICKS_PER_S: f64 = 100.0;
        (self.stolen - earlier.stolen) / TICKS_PER_S / duration_s
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_given_cpus_count() {
        let text = "cpu  9 9 9 9 9 9 9 9 0 0\ncpu1 10 0 20 150 10 5 5 100 0 0\n\
                    cpu10 500 0 0 0 0 0 0 700 0 0\ncpu2 60 0 0 140 0 0 0 200 0 0\n";
        let ticks = CpuTicks::parse(text, &CpuList(vec![1, 2])).unwrap();
        assert_eq!(ticks.compute_idle_fraction(&CpuTicks::default()), 0.75);
        assert_eq!(ticks.compute_stolen_cpu_count(&CpuTicks::default(), 2.0), 1.5);
        assert!(CpuTicks::parse(text, &CpuList(vec![3])).unwrap_err().to_string().contains("cpu=3"));
    }
}
