//! Thread placement. A request passes a dozen threads on its way to the ledger, and the scheduler can leave each of
//! them waiting for a core while other cores are idle. A process that is given a [`CpuList`] pins those threads;
//! without one, placement does nothing. `journal/scheduling.md` has the measurements.

mod cpu_list;

use std::io;
use std::sync::OnceLock;

pub use cpu_list::CpuList;

static PROCESS_CPUS: OnceLock<CpuList> = OnceLock::new();
static BACKGROUND_CPUS: OnceLock<CpuList> = OnceLock::new();

/// Where a thread runs, within the process's CPUs. New threads inherit it from the thread that starts them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Placement {
    /// On the CPU with this index in the list. Indexes wrap around.
    Cpu(usize),
    /// On the last CPU of the list, which is meant for short I/O steps.
    LastCpu,
    Any,
    /// On the background CPUs, or else any of the process's, while no other thread needs them.
    Idle,
}

/// Gives the process its CPUs, and confines the calling thread to them. Only the first call sets the list.
pub fn set_process_cpus(cpus: CpuList) -> io::Result<()> {
    PROCESS_CPUS.get_or_init(|| cpus).confine_thread()
}

/// Moves [`Placement::Idle`] to other CPUs. A write to the page cache can hold a CPU for milliseconds, whatever the
/// writer's priority. Only the first call sets the list.
pub fn set_background_cpus(cpus: CpuList) {
    BACKGROUND_CPUS.get_or_init(|| cpus);
}

/// Returns the number of CPUs that the process was given, if any.
pub fn get_process_cpu_count() -> Option<usize> {
    PROCESS_CPUS.get().map(|cpus| cpus.0.len())
}

/// Returns whether background threads have CPUs of their own. Otherwise a thread that polls would starve them.
pub fn has_background_cpus() -> bool {
    BACKGROUND_CPUS.get().is_some()
}

/// Places the calling thread. It cannot leave [`Placement::Idle`] again.
pub fn place_thread(placement: Placement) {
    let Some(cpus) = PROCESS_CPUS.get() else { return };
    let selected = match placement {
        Placement::Cpu(index) => &CpuList(vec![cpus.0[index % cpus.0.len()]]),
        Placement::LastCpu => &CpuList(cpus.0[cpus.0.len() - 1..].to_vec()),
        Placement::Any => cpus,
        Placement::Idle => BACKGROUND_CPUS.get().unwrap_or(cpus),
    };
    // `set_process_cpus` has shown that the CPUs are usable. If one has gone offline since, the thread stays as it is.
    let _ = selected.confine_thread();
    if placement == Placement::Idle {
        // SAFETY: the parameter is valid for the call, and the id 0 names the calling thread.
        unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &libc::sched_param { sched_priority: 0 }) };
    }
}

/// Runs `start` on a temporary thread, so that the threads that it starts inherit `placement`.
pub fn start_threads<T: Send>(placement: Placement, start: impl FnOnce() -> T + Send) -> T {
    let run = || {
        place_thread(placement);
        start()
    };
    std::thread::scope(|scope| scope.spawn(run).join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Makes the calling thread's sleeps end on time. By default the kernel may extend each by 50 us.
pub fn disable_timer_slack() {
    // SAFETY: PR_SET_TIMERSLACK takes an integer and affects only this thread.
    unsafe { libc::prctl(libc::PR_SET_TIMERSLACK, 1 as libc::c_ulong) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn started_threads_inherit_the_placement() {
        let allowed = CpuList::from_thread().unwrap();
        set_process_cpus(allowed.clone()).unwrap();
        let thread = start_threads(Placement::LastCpu, || std::thread::spawn(CpuList::from_thread));
        assert_eq!(thread.join().unwrap().unwrap().0, [*allowed.0.last().unwrap()]);
        assert_eq!(CpuList::from_thread().unwrap(), allowed);
    }
}
