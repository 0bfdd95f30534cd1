//! A thread that sleeps forever after an overflow of its stack, or on request. It is never unwound and its stack is
//! never freed, so no other thread sees a value that it left half written.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::os::unix::thread::JoinHandleExt;
use std::sync::atomic::{AtomicBool, Ordering, compiler_fence};
use std::sync::{Arc, OnceLock};
use std::thread::{Builder, JoinHandle};
use std::time::Duration;
use std::{io, mem, ptr};

const STACK_BYTES: usize = 8 << 20;
/// The guard page lies at most this much beyond [`STACK_BYTES`] from a thread's first frame.
const GUARD_MARGIN_BYTES: usize = 1 << 20;

/// A call under [`defer_halt`] may use this much stack.
const RESERVED_STACK_BYTES: usize = 64 << 10;

thread_local! {
    /// An address in the first frame of a haltable thread, and its flag. The pointer is null on any other thread.
    static HALT_STATE: Cell<(usize, *const AtomicBool)> = const { Cell::new((0, ptr::null())) };
    /// Under [`defer_halt`], whether a request has arrived.
    static DEFERRED_REQUEST: Cell<Option<bool>> = const { Cell::new(None) };
}

/// The action that reports an overflow on any other thread.
static PREVIOUS_ACTION: OnceLock<libc::sigaction> = OnceLock::new();

pub(super) struct HaltableThread {
    handle: JoinHandle<()>,
    is_halted: Arc<AtomicBool>,
}

impl HaltableThread {
    pub fn spawn(name: &str, run: impl FnOnce() + Send + 'static) -> io::Result<Self> {
        PREVIOUS_ACTION.get_or_init(install_handler);
        let is_halted = Arc::new(AtomicBool::new(false));
        let flag = Arc::clone(&is_halted);
        let handle = Builder::new().name(name.into()).stack_size(STACK_BYTES).spawn(move || {
            HALT_STATE.set(((&raw const flag).addr(), Arc::as_ptr(&flag)));
            run();
            HALT_STATE.set((0, ptr::null()));
        })?;
        Ok(Self { handle, is_halted })
    }

    pub fn is_halted(&self) -> bool {
        self.is_halted.load(Ordering::SeqCst)
    }

    /// A thread that is panicking ignores this and every later request. It may hold a global lock while it prints a backtrace.
    pub fn request_halt(&self) {
        // SAFETY: The handle keeps the thread's id valid.
        unsafe { libc::pthread_kill(self.handle.as_pthread_t(), libc::SIGSEGV) };
    }

    pub fn get_cpu_time(&self) -> Duration {
        let (mut clock_id, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
        // SAFETY: The handle keeps the thread's id valid, and both pointers are to local variables.
        unsafe {
            libc::pthread_getcpuclockid(self.handle.as_pthread_t(), &mut clock_id);
            libc::clock_gettime(clock_id, &mut time);
        }
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    }
}

/// Runs `call`, in which a strategy's thread is not halted, so that it may take a lock that other threads need.
pub fn defer_halt<T>(call: impl FnOnce() -> T) -> T {
    // An overflow cannot be deferred, so it must precede the call.
    #[inline(never)]
    fn touch_reserved_stack() {
        std::hint::black_box(&mut [0_u8; RESERVED_STACK_BYTES]);
    }
    if HALT_STATE.get().1.is_null() || DEFERRED_REQUEST.get().is_some() {
        return call();
    }
    touch_reserved_stack();
    DEFERRED_REQUEST.set(Some(false));
    compiler_fence(Ordering::SeqCst);
    let result = call();
    compiler_fence(Ordering::SeqCst);
    if DEFERRED_REQUEST.take() == Some(true) {
        // SAFETY: `handle_fault` takes the signal for a request.
        unsafe { libc::raise(libc::SIGSEGV) };
    }
    result
}

/// Returns the previous action. The standard library gives each of its threads the alternate stack.
fn install_handler() -> libc::sigaction {
    // SAFETY: Zeros are a valid `sigaction`, and `handle_fault` has the signature that `SA_SIGINFO` requires.
    unsafe {
        let (mut action, mut previous_action): (libc::sigaction, libc::sigaction) = mem::zeroed();
        action.sa_sigaction = handle_fault as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        libc::sigaction(libc::SIGSEGV, &action, &mut previous_action);
        previous_action
    }
}

/// Any fault other than an overflow may have corrupted memory. It repeats under the previous action, which ends the process.
extern "C" fn handle_fault(signal: c_int, information: *mut libc::siginfo_t, _context: *mut c_void) {
    let (stack_start, flag) = HALT_STATE.get();
    // SAFETY: The kernel passes valid information, and the thread's closure owns the flag while the pointer is set.
    let (code, fault_address, flag) =
        unsafe { ((*information).si_code, (*information).si_addr().addr(), flag.as_ref()) };
    let is_request = code == libc::SI_TKILL;
    let is_overflow =
        stack_start.checked_sub(fault_address).is_some_and(|depth| depth <= STACK_BYTES + GUARD_MARGIN_BYTES);
    if is_request && std::thread::panicking() {
        HALT_STATE.set((0, ptr::null()));
    } else if is_request && DEFERRED_REQUEST.get().is_some() {
        DEFERRED_REQUEST.set(Some(true));
    } else if let Some(is_halted) = flag.filter(|_| is_request || is_overflow) {
        is_halted.store(true, Ordering::SeqCst);
        loop {
            // SAFETY: `pause` is async-signal-safe.
            unsafe { libc::pause() };
        }
    }
    if let Some(action) = PREVIOUS_ACTION.get().filter(|_| !is_request) {
        // SAFETY: `sigaction` is async-signal-safe, and has itself returned `action`.
        unsafe { libc::sigaction(signal, action, ptr::null_mut()) };
    }
}
