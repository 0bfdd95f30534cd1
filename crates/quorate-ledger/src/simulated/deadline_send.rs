//! A send that is atomic with its deadline check.
//!
//! A thread that is preempted or stopped between reading the clock and entering the kernel would send arbitrarily
//! late. On x86-64 with glibc 2.35 or later, the check and the `syscall` instruction form a restartable sequence
//! (`rseq(2)`): after any preemption or signal in between, the clock is read again. What remains is a delay inside or
//! below the kernel; `docs/concepts/guarantees.md` lists the cases.

use std::io;
use std::net::UdpSocket;

use super::socket::get_monotonic_time_ns;
use super::wire::set_send_time;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SendStatus {
    Sent,
    Expired,
}

/// Returns whether [`send_before_deadline`] uses a restartable sequence.
pub(crate) fn is_send_atomic() -> bool {
    #[cfg(all(target_arch = "x86_64", target_env = "gnu"))]
    if restartable_sequence::AREA_OFFSET.is_some() {
        return true;
    }
    false
}

/// Writes the submissions in `bytes` to the connected, non-blocking `socket` unless `clock()` exceeds `deadline_us`.
/// Their send time is read inside the same restartable sequence.
pub(crate) fn send_before_deadline(
    socket: &UdpSocket,
    bytes: &mut [u8],
    deadline_us: u64,
    clock: &dyn Fn() -> u64,
) -> io::Result<SendStatus> {
    let is_permitted = |bytes: &mut [u8]| {
        set_send_time(bytes, get_monotonic_time_ns());
        clock() <= deadline_us
    };
    #[cfg(all(target_arch = "x86_64", target_env = "gnu"))]
    if let Some(area_offset) = *restartable_sequence::AREA_OFFSET {
        return restartable_sequence::send_if(area_offset, socket, bytes, is_permitted);
    }
    if is_permitted(bytes) { socket.send(bytes).map(|_| SendStatus::Sent) } else { Ok(SendStatus::Expired) }
}

#[cfg(all(target_arch = "x86_64", target_env = "gnu"))]
mod restartable_sequence {
    use std::arch::{asm, naked_asm};
    use std::io;
    use std::net::UdpSocket;
    use std::os::fd::AsRawFd;
    use std::sync::LazyLock;

    use super::SendStatus;

    /// The offset of `rseq_cs` in the kernel's `struct rseq`.
    const DESCRIPTOR_FIELD_OFFSET: isize = 8;
    /// glibc's `RSEQ_SIG`. The kernel requires it directly before an abort handler.
    const ABORT_SIGNATURE: u32 = 0x5305_3053;
    /// Outside the range of system call results.
    const ABORTED: i64 = -4096;

    /// The offset from the thread pointer to the `struct rseq` that glibc registers for each thread. The lookup is
    /// dynamic so that the binary also links against a glibc older than 2.35.
    pub(super) static AREA_OFFSET: LazyLock<Option<isize>> = LazyLock::new(|| {
        // SAFETY: glibc defines `__rseq_size` as `unsigned int` and `__rseq_offset` as `ptrdiff_t`, both constant.
        unsafe {
            let size = libc::dlsym(libc::RTLD_DEFAULT, c"__rseq_size".as_ptr()).cast::<u32>().as_ref()?;
            let offset = libc::dlsym(libc::RTLD_DEFAULT, c"__rseq_offset".as_ptr()).cast::<isize>().as_ref()?;
            (*size > 0).then_some(*offset)
        }
    });

    /// The kernel clears `rseq_cs` when it preempts or signals a thread outside the critical section, and moves the
    /// thread to the abort handler inside it. Setting `rseq_cs` before `is_permitted` and testing it in the section
    /// therefore covers the whole interval from the clock read to the `syscall` instruction.
    pub(super) fn send_if(
        area_offset: isize,
        socket: &UdpSocket,
        bytes: &mut [u8],
        is_permitted: impl Fn(&mut [u8]) -> bool,
    ) -> io::Result<SendStatus> {
        let field_offset = area_offset + DESCRIPTOR_FIELD_OFFSET;
        loop {
            // SAFETY: `field_offset` addresses this thread's `rseq_cs`, which receives a static descriptor.
            unsafe {
                asm!("mov qword ptr fs:[{}], {}", in(reg) field_offset, in(reg) get_descriptor(), options(nostack))
            };
            if !is_permitted(bytes) {
                return Ok(SendStatus::Expired);
            }
            // SAFETY: the kernel only reads `bytes`, and `field_offset` is valid as above.
            match unsafe { send_unless_preempted(socket.as_raw_fd(), bytes.as_ptr(), bytes.len(), field_offset) } {
                ABORTED => {}
                result @ ..0 => return Err(io::Error::from_raw_os_error(-result as i32)),
                _ => return Ok(SendStatus::Sent),
            }
        }
    }

    /// Returns the address of the `struct rseq_cs` that `send_unless_preempted` places after its code.
    fn get_descriptor() -> u64 {
        let address;
        // SAFETY: computes an address and accesses no memory.
        unsafe {
            asm!("lea {}, [rip + {}.descriptor]", out(reg) address, sym send_unless_preempted, options(pure, nomem, nostack))
        };
        address
    }

    /// Calls `sendto(descriptor, bytes, length, 0, NULL, 0)` and returns its raw result, or [`ABORTED`]. `syscall` is
    /// the commit instruction: once the kernel is entered, the thread has left the critical section.
    #[unsafe(naked)]
    unsafe extern "C" fn send_unless_preempted(descriptor: i32, bytes: *const u8, length: usize, field: isize) -> i64 {
        naked_asm!(
            "xor r10d, r10d",
            "xor r8d, r8d",
            "xor r9d, r9d",
            "mov eax, {sendto}",
            "2:",
            "cmp qword ptr fs:[rcx], 0",
            "je 4f",
            "syscall",
            "3:",
            "ret",
            ".long {signature}",
            "4:",
            "mov rax, {aborted}",
            "ret",
            ".pushsection .data.rel.ro.quorate_rseq, \"aw\"",
            ".balign 32",
            ".globl {function}.descriptor",
            ".hidden {function}.descriptor",
            "{function}.descriptor:",
            // version, flags, start_ip, post_commit_offset, abort_ip
            ".long 0, 0",
            ".quad 2b, 3b - 2b, 4b",
            ".popsection",
            sendto = const libc::SYS_sendto,
            signature = const ABORT_SIGNATURE,
            aborted = const ABORTED,
            function = sym send_unless_preempted,
        )
    }

    #[cfg(test)]
    mod tests {
        use std::cell::Cell;
        use std::sync::atomic::{AtomicBool, Ordering};

        use super::*;

        static IS_SIGNALED: AtomicBool = AtomicBool::new(false);

        extern "C" fn handle_signal(_: i32) {
            IS_SIGNALED.store(true, Ordering::SeqCst);
        }

        #[test]
        fn interruption_after_the_check_repeats_the_check() {
            let receiver = UdpSocket::bind("127.0.0.1:0").unwrap();
            receiver.set_nonblocking(true).unwrap();
            let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
            sender.connect(receiver.local_addr().unwrap()).unwrap();
            // SAFETY: the handler only stores to an atomic.
            let thread_id = unsafe {
                libc::signal(libc::SIGUSR1, handle_signal as *const () as usize);
                libc::pthread_self()
            };
            let is_checking = AtomicBool::new(false);
            let check_count = Cell::new(0);
            let status = std::thread::scope(|scope| {
                scope.spawn(|| {
                    while !is_checking.load(Ordering::SeqCst) {
                        std::thread::yield_now();
                    }
                    // SAFETY: the target thread outlives this scope.
                    unsafe { libc::pthread_kill(thread_id, libc::SIGUSR1) };
                });
                // The first check passes, but a signal arrives before it returns. The second finds the deadline passed.
                send_if(AREA_OFFSET.expect("glibc registers rseq"), &sender, &mut [0], |_| {
                    is_checking.store(true, Ordering::SeqCst);
                    while !IS_SIGNALED.load(Ordering::SeqCst) {
                        std::hint::spin_loop();
                    }
                    check_count.replace(check_count.get() + 1) == 0
                })
            });
            assert_eq!((status.unwrap(), check_count.get()), (SendStatus::Expired, 2));
            assert_eq!(receiver.recv(&mut [0; 8]).unwrap_err().kind(), io::ErrorKind::WouldBlock);
        }
    }
}
