//! A simulated TCP connection for a catch-up.

use std::cell::Cell;
use std::io;
use std::pin::pin;
use std::rc::Rc;

use futures::StreamExt;
use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use futures::future::{Either, select};
use quorate_recovery::CatchUpStream;
use quorate_wire::{CatchUpFrame, Clock, ClusterVersion};

use super::Input;
use super::driver::{Output, SimulatedDriver};
use crate::SECOND;
use crate::environment::{Environment, Event, MachineIndex, to_executor_index};

const RECEIVE_TIMEOUT_US: u64 = 2 * SECOND;

/// A frame, and the active version of its sender.
type VersionedFrame = (ClusterVersion, CatchUpFrame);

/// One direction of a connection. A frame of `None` closes it.
#[derive(Clone)]
pub(crate) struct Pipe {
    source: MachineIndex,
    destination: MachineIndex,
    sender: UnboundedSender<Option<VersionedFrame>>,
    /// The simulated time at which the last frame arrives, or `None` once a frame is lost.
    arrival_us: Rc<Cell<Option<u64>>>,
}

pub(crate) struct StreamOutput(Pipe, Option<VersionedFrame>);

impl StreamOutput {
    /// Schedules the frame's arrival after that of the earlier ones, unless the link is or was cut.
    pub fn send(self, environment: &mut Environment) {
        if let Some((_, CatchUpFrame::Offer { keys, .. })) = &self.1 {
            environment.history.listed_key_count += keys.len();
        }
        let pipe = &self.0;
        let (sender, receiver) = (to_executor_index(pipe.source), to_executor_index(pipe.destination));
        let is_routed = environment.find_route(pipe.source, receiver) == Some(pipe.destination);
        let earliest_us = environment.now_us + environment.draw_link_delay_us(sender, receiver);
        pipe.arrival_us.set(pipe.arrival_us.get().filter(|_| is_routed).map(|last_us| last_us.max(earliest_us)));
        if let Some(arrival_us) = pipe.arrival_us.get() {
            let destination = pipe.destination;
            let event = Event::Machine(destination, Input::StreamFrame(Box::new(self)));
            environment.schedule_event(arrival_us - environment.now_us, event);
        }
    }

    pub fn deliver(self) {
        // The other end may have ended.
        let _ = self.0.sender.unbounded_send(self.1);
    }
}

/// One end of a connection, before a process uses it.
pub(crate) struct Socket {
    pipe: Pipe,
    receiver: UnboundedReceiver<Option<VersionedFrame>>,
}

impl Socket {
    /// Returns the ends of `client` and `server`. No frame arrives before the simulated time `opened_us`.
    pub fn create_pair(client: MachineIndex, server: MachineIndex, opened_us: u64) -> (Self, Self) {
        let ((to_server, from_client), (to_client, from_server)) = (unbounded(), unbounded());
        let create_pipe = |source, destination, sender| Pipe {
            source,
            destination,
            sender,
            arrival_us: Rc::new(Some(opened_us).into()),
        };
        (
            Self { pipe: create_pipe(client, server, to_server), receiver: from_server },
            Self { pipe: create_pipe(server, client, to_client), receiver: from_client },
        )
    }
}

pub(super) struct SimulatedStream(pub Socket, pub SimulatedDriver);

impl SimulatedStream {
    fn get_active_version(&self) -> ClusterVersion {
        self.1.get_machine().disk.document.versions.active
    }

    pub fn close(self) {
        self.1.push_output(Output::Stream(StreamOutput(self.0.pipe, None)));
    }
}

impl CatchUpStream for SimulatedStream {
    async fn send_frame(&mut self, frame: CatchUpFrame) -> io::Result<()> {
        self.1.push_output(Output::Stream(StreamOutput(self.0.pipe.clone(), Some((self.get_active_version(), frame)))));
        Ok(())
    }

    async fn receive_frame(&mut self) -> io::Result<CatchUpFrame> {
        let (version, frame) = match select(self.0.receiver.next(), pin!(self.1.sleep(RECEIVE_TIMEOUT_US))).await {
            Either::Left((frame, _)) => frame.flatten().ok_or(io::ErrorKind::UnexpectedEof)?,
            Either::Right(_) => return Err(io::ErrorKind::TimedOut.into()),
        };
        version.check_active(self.get_active_version()).map(|()| frame).map_err(io::Error::other)
    }
}
