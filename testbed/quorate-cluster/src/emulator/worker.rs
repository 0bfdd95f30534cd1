//! The event loop of one relay thread, which serves links of every class.
//!
//! Each step is short, so that one link never holds up another for long: it is one batch of datagrams, or one bounded
//! read and write per direction of a connection.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::emulator::clock::get_time_ns;
use crate::emulator::datagram::DatagramRelay;
use crate::emulator::pacing::PassPacer;
use crate::emulator::poller::{EventSource, Poller};
use crate::emulator::stream::StreamRelay;

pub struct Worker {
    pub poller: Poller,
    pub datagrams: DatagramRelay,
    pub streams: StreamRelay,
}

impl Worker {
    pub fn run(mut self, mut pacer: PassPacer, is_stopping: &AtomicBool) -> io::Result<()> {
        quorate_scheduling::request_prompt_wake_ups();
        while !is_stopping.load(Ordering::Relaxed) {
            let deadlines = [self.datagrams.get_deadline_ns(), self.streams.get_deadline_ns()];
            let interval_ns = pacer.update_interval_ns(get_time_ns(), self.datagrams.get_received_byte_count());
            self.poller.wait_until(deadlines.into_iter().flatten().min(), interval_ns)?;
            // Due bytes go first: reads lose nothing by waiting, because arrivals have timestamps.
            self.datagrams.send_due();
            self.streams.expire_timers(get_time_ns());
            for (source, event) in self.poller.get_events() {
                match source {
                    EventSource::Port(index) => self.datagrams.mark_readable(index, &self.poller)?,
                    EventSource::Connection(index, side) => self.streams.handle_event(index, side, event),
                }
            }
            self.streams.handle_commands(&mut self.poller);
            // With thousands of connections a pass takes milliseconds, for which datagrams must not wait.
            while self.streams.advance_next_connection(&self.poller) {
                self.datagrams.send_due();
            }
            self.datagrams.read_ports(&mut self.poller)?;
        }
        Ok(())
    }
}
