//! The TCP connections of one relay thread.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::io;
use std::sync::Arc;

use crossbeam_channel::{Receiver, Sender};
use mio::Waker;
use mio::event::Event;
use mio::net::TcpStream;
use rand::rngs::SmallRng;
use slab::Slab;

use super::StreamRoute;
use super::connection::Connection;
use super::pipe::{MAX_STEP_BYTES, RelayContext};
use crate::emulator::clock::get_time_ns;
use crate::emulator::lateness::LatenessRecorder;
use crate::emulator::poller::{Poller, Side};

const COMMAND_CAPACITY: usize = 1024;

enum Command {
    AddConnection(TcpStream, Arc<StreamRoute>),
    ReloadConditions,
}

/// Reaches a [`StreamRelay`] from other threads.
#[derive(Clone)]
pub struct StreamRelayHandle {
    commands: Sender<Command>,
    waker: Arc<Waker>,
}

impl StreamRelayHandle {
    pub fn add_connection(&self, client: TcpStream, route: Arc<StreamRoute>) -> io::Result<()> {
        self.send_command(Command::AddConnection(client, route))
    }

    /// Resumes the connections that the previous conditions held.
    pub fn reload_conditions(&self) -> io::Result<()> {
        self.send_command(Command::ReloadConditions)
    }

    fn send_command(&self, command: Command) -> io::Result<()> {
        // The relay has stopped only if the whole emulator is stopping, and then the command has no purpose.
        let _ = self.commands.send(command);
        self.waker.wake()
    }
}

struct Entry {
    connection: Connection,
    /// The earliest timer of this connection in the heap. Its other timers are stale.
    timer_ns: Option<u64>,
}

pub struct StreamRelay {
    commands: Receiver<Command>,
    entries: Slab<Entry>,
    /// Pairs of a deadline and an index into `entries`.
    timers: BinaryHeap<Reverse<(u64, usize)>>,
    /// The connections that advance in the current pass.
    ready_indexes: VecDeque<usize>,
    context: RelayContext,
}

impl StreamRelay {
    /// `waker` belongs to the thread's poller.
    pub fn new(waker: Arc<Waker>, random: SmallRng, lateness: LatenessRecorder) -> (Self, StreamRelayHandle) {
        let (sender, commands) = crossbeam_channel::bounded(COMMAND_CAPACITY);
        let context = RelayContext { buffer: vec![0; MAX_STEP_BYTES].into(), random, lateness };
        let relay =
            Self { commands, entries: Slab::new(), timers: BinaryHeap::new(), ready_indexes: VecDeque::new(), context };
        (relay, StreamRelayHandle { commands: sender, waker })
    }

    pub fn get_deadline_ns(&self) -> Option<u64> {
        self.timers.peek().map(|timer| timer.0.0)
    }

    pub fn expire_timers(&mut self, now_ns: u64) {
        while let Some(&Reverse((deadline_ns, index))) = self.timers.peek().filter(|timer| timer.0.0 <= now_ns) {
            self.timers.pop();
            if let Some(entry) = self.entries.get_mut(index).filter(|entry| entry.timer_ns == Some(deadline_ns)) {
                entry.timer_ns = None;
                self.ready_indexes.push_back(index);
            }
        }
    }

    pub fn handle_event(&mut self, index: usize, side: Side, event: &Event) {
        if let Some(entry) = self.entries.get_mut(index) {
            entry.connection.handle_event(side, event);
            self.ready_indexes.push_back(index);
        }
    }

    pub fn handle_commands(&mut self, poller: &mut Poller) {
        while let Ok(command) = self.commands.try_recv() {
            match command {
                Command::AddConnection(client, route) => {
                    poller.add_path_delay(route.to_server_path.base_delay_ns.min(route.to_client_path.base_delay_ns));
                    match Connection::new(client, route, get_time_ns(), poller, self.entries.vacant_key()) {
                        Ok(connection) => {
                            self.ready_indexes.push_back(self.entries.insert(Entry { connection, timer_ns: None }))
                        }
                        Err(error) => tracing::warn!(%error, "cannot relay a connection"),
                    }
                }
                Command::ReloadConditions => {
                    for (index, entry) in &mut self.entries {
                        entry.connection.reload_conditions();
                        self.ready_indexes.push_back(index);
                    }
                }
            }
        }
    }

    /// Returns false if no connection is left in the current pass.
    pub fn advance_next_connection(&mut self, poller: &Poller) -> bool {
        self.ready_indexes.pop_front().map(|index| self.advance_connection(index, poller)).is_some()
    }

    fn advance_connection(&mut self, index: usize, poller: &Poller) {
        let Some(entry) = self.entries.get_mut(index) else { return };
        entry.connection.advance(get_time_ns(), &mut self.context, poller, index);
        if entry.connection.is_finished() {
            self.entries.remove(index);
        } else if let Some(deadline_ns) = entry.connection.get_deadline_ns()
            && entry.timer_ns.is_none_or(|timer_ns| deadline_ns < timer_ns)
        {
            entry.timer_ns = Some(deadline_ns);
            self.timers.push(Reverse((deadline_ns, index)));
        }
    }
}
