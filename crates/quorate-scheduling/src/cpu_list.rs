//! Lists of CPUs, and the calling thread's affinity.

use std::str::FromStr;
use std::{fmt, io};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// CPU numbers. The text form is that of `taskset --cpu-list`, such as `0-3,8`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CpuList(pub Vec<usize>);

impl CpuList {
    /// Returns the CPUs on which the calling thread may run.
    pub fn from_thread() -> io::Result<Self> {
        let set = sched_getaffinity(None)?;
        Ok(Self((0..CpuSet::MAX_CPU).filter(|&cpu| set.is_set(cpu)).collect()))
    }

    /// Returns whether a cgroup grants this process less CPU time than these CPUs have, so that others must share them.
    pub fn has_quota(&self) -> bool {
        std::thread::available_parallelism().is_ok_and(|count| count.get() < self.0.len())
    }

    /// Restricts the calling thread to these CPUs.
    pub fn confine_thread(&self) -> io::Result<()> {
        let mut set = CpuSet::new();
        self.0.iter().for_each(|&cpu| set.set(cpu));
        sched_setaffinity(None, &set)?;
        // The kernel accepts a set of which only a part is usable.
        match self.0.iter().find(|&&cpu| !sched_getaffinity(None).is_ok_and(|usable| usable.is_set(cpu))) {
            Some(cpu) => Err(io::Error::other(format!("cpu={cpu} is not available to this process"))),
            None => Ok(()),
        }
    }
}

impl FromStr for CpuList {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut cpus = Vec::new();
        for range in text.split(',') {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            match (first.trim().parse::<usize>(), last.trim().parse()) {
                (Ok(first), Ok(last)) if first <= last && last < CpuSet::MAX_CPU => cpus.extend(first..=last),
                _ => return Err(format!("invalid range={range:?}; expected CPU numbers as in 0-3,8")),
            }
        }
        Ok(Self(cpus))
    }
}

impl fmt::Display for CpuList {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0.iter().map(usize::to_string).collect::<Vec<_>>().join(","))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_form_has_numbers_and_ranges() {
        assert_eq!("2-4,8".parse::<CpuList>().unwrap().to_string(), "2,3,4,8");
        for text in ["", "4-2", "1,x", "0-99999"] {
            assert!(text.parse::<CpuList>().unwrap_err().contains("invalid range"), "text={text}");
        }
    }

    #[test]
    fn unavailable_cpu_is_named() {
        let cpus = CpuList(vec![CpuList::from_thread().unwrap().0[0], CpuSet::MAX_CPU - 1]);
        assert!(cpus.confine_thread().unwrap_err().to_string().contains("cpu=1023"));
    }
}
