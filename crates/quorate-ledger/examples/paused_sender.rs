//! Counts the sends that leave after their deadline when the sending process is stopped at random moments, with the
//! restartable sequence and with a plain check.
//!
//! ```text
//! cargo run --release -p quorate-ledger-client --example paused_sender
//! ```

use std::net::SocketAddr;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::Result;
use quorate_ledger::wire::Datagram;
use quorate_ledger::*;
use quorate_types::IntentKey;

const PAUSE_COUNT: usize = 1000;
const PAUSE_DURATION: Duration = Duration::from_millis(12);
/// Widens the gap between the clock read and the system call, so that a short run hits it.
const CLOCK_DELAY: Duration = Duration::from_micros(20);
const WINDOW_US: u64 = 1000;
/// An arrival this long after its deadline was held across a pause.
const LATE_THRESHOLD_US: u64 = 8000;

fn get_time_us() -> u64 {
    get_unix_time_ns() / 1000
}

/// Returns a time that is [`CLOCK_DELAY`] old.
fn read_slow_clock() -> u64 {
    let (now_us, started_at) = (get_time_us(), Instant::now());
    while started_at.elapsed() < CLOCK_DELAY {
        std::hint::spin_loop();
    }
    now_us
}

fn main() -> Result<()> {
    if let Some(address) = std::env::args().nth(1) {
        return send_forever(address.parse()?);
    }
    for (name, tunables) in [("plain check", "glibc.pthread.rseq=0"), ("restartable sequence", "")] {
        println!("{name}: late_count={} in {PAUSE_COUNT} pauses", count_late_sends(tunables)?);
    }
    Ok(())
}

fn send_forever(address: SocketAddr) -> Result<()> {
    let ledger = RemoteLedger::connect(LedgerAddresses { submission: address, feed: address }, 0)?;
    let parent_id = std::os::unix::process::parent_id();
    while std::os::unix::process::parent_id() == parent_id {
        let deadline_us = get_time_us() + WINDOW_US;
        let tag = IntentKey(u128::from(deadline_us).to_le_bytes());
        ledger.send_transactions(&[Submission { tag, bytes: &[0; 1200], deadline_us }], &read_slow_clock);
    }
    Ok(())
}

fn count_late_sends(tunables: &str) -> Result<usize> {
    let socket = DatagramSocket::bind(([127, 0, 0, 1], 0).into())?;
    let address = socket.get_socket().local_addr()?.to_string();
    let mut child = Command::new(std::env::current_exe()?).arg(address).env("GLIBC_TUNABLES", tunables).spawn()?;
    let child_id = child.id() as i32;
    let pauser = std::thread::spawn(move || {
        for (signal, duration) in
            [(libc::SIGSTOP, PAUSE_DURATION), (libc::SIGCONT, Duration::from_millis(1))].repeat(PAUSE_COUNT)
        {
            // SAFETY: the child is not reaped before this thread ends, so the id is still its own.
            unsafe { libc::kill(child_id, signal) };
            std::thread::sleep(duration);
        }
    });
    let (mut buffers, mut late_count) = (ReceiveBuffers::default(), 0);
    while !pauser.is_finished() {
        socket.receive_datagrams(&mut buffers, PAUSE_DURATION, |bytes, metadata| {
            if let (Ok(Datagram::Submission { tag, .. }), Some(time)) = (Datagram::decode(bytes), metadata.timestamp) {
                late_count +=
                    usize::from(time.as_micros() > u128::from_le_bytes(tag.0) + u128::from(LATE_THRESHOLD_US));
            }
        })?;
    }
    child.kill()?;
    child.wait()?;
    Ok(late_count)
}
