//! The libc functions that the preloaded library replaces.

/// Defines an exported function, and within it `$call_real`: a closure that calls libc's function of the same name
/// with the same arguments.
macro_rules! define_hook {
    ($($name:ident),+: fn $parameters:tt -> $output:ty, |$call_real:ident| $body:expr) => {
        $(define_hook!(@one $name $parameters -> $output, |$call_real| $body);)+
    };
    (@one $name:ident ($($parameter:ident: $type:ty),*) -> $output:ty, |$call_real:ident| $body:expr) => {
        #[cfg_attr(preload, unsafe(no_mangle))]
        unsafe extern "C" fn $name($($parameter: $type),*) -> $output {
            static REAL: super::RealFunction = super::RealFunction::new(concat!(stringify!($name), "\0"));
            let $call_real = || {
                // SAFETY: libc's function has this signature, and the caller upholds its contract.
                unsafe {
                    type Signature = unsafe extern "C" fn($($type),*) -> $output;
                    std::mem::transmute::<*mut std::ffi::c_void, Signature>(REAL.get_address())($($parameter),*)
                }
            };
            $body
        }
    };
}

mod clock;
mod contents;
mod names;
mod network;

use std::cell::Cell;
use std::ffi::{c_char, c_int, c_void};
use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicPtr, Ordering};

use crate::state_directory::{DATA_DIRECTORY_VARIABLE, STATE_DIRECTORY_VARIABLE, StateDirectory};
use crate::tracker::{CallResult, Tracker};

const RTLD_NEXT: *mut c_void = -1_isize as *mut c_void;

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> *mut c_void;
    safe fn __errno_location() -> *mut c_int;
}

/// Empty until the library's constructor has run; until then every call passes through.
static TRACKER: OnceLock<Tracker> = OnceLock::new();

thread_local! {
    /// Set while the tracker runs, whose own file operations reach these hooks too.
    static IS_INSIDE_HOOK: Cell<bool> = const { Cell::new(false) };
}

#[cfg(preload)]
#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = initialize_tracker;

extern "C" fn initialize_tracker() {
    let directories = [DATA_DIRECTORY_VARIABLE, STATE_DIRECTORY_VARIABLE].map(std::env::var_os);
    if let [Some(data_directory), Some(state_directory)] = directories {
        let tracker = Tracker::open(data_directory.into(), StateDirectory(state_directory.into()));
        TRACKER.get_or_init(|| tracker.unwrap_or_else(|error| abort_with(&error)));
    }
}

/// Continuing without a complete journal would make a later power loss meaningless.
fn abort_with(error: &io::Error) -> ! {
    eprintln!("the fault injection shim failed: {error}");
    std::process::abort()
}

struct RealFunction {
    /// Ends with NUL.
    name: &'static str,
    address: AtomicPtr<c_void>,
}

impl RealFunction {
    const fn new(name: &'static str) -> Self {
        Self { name, address: AtomicPtr::new(std::ptr::null_mut()) }
    }

    fn get_address(&self) -> *mut c_void {
        let mut address = self.address.load(Ordering::Relaxed);
        if address.is_null() {
            // SAFETY: `name` ends with NUL.
            address = unsafe { dlsym(RTLD_NEXT, self.name.as_ptr().cast()) };
            assert!(!address.is_null(), "libc lacks the function {}", self.name);
            self.address.store(address, Ordering::Relaxed);
        }
        address
    }
}

/// Runs `wrap` around `call_real`, which returns -1 and sets `errno` on failure, and returns in the same convention.
fn intercept_call(
    call_real: impl Fn() -> i64,
    wrap: impl FnOnce(&Tracker, &dyn Fn() -> CallResult) -> io::Result<CallResult>,
) -> i64 {
    let Some(tracker) = TRACKER.get().filter(|_| !IS_INSIDE_HOOK.replace(true)) else { return call_real() };
    let call = || match call_real() {
        -1 => Err(io::Error::last_os_error().raw_os_error().unwrap_or_default()),
        value => Ok(value),
    };
    let result = wrap(tracker, &call).unwrap_or_else(|error| abort_with(&error));
    IS_INSIDE_HOOK.set(false);
    result.unwrap_or_else(|error_number| {
        // SAFETY: libc returns a valid pointer to the calling thread's `errno`.
        unsafe { *__errno_location() = error_number };
        -1
    })
}
