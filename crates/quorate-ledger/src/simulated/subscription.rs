//! The subscriber's end of the feed. It verifies that no slot is missing.

use std::io::{self, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use quorate_transaction::{SlotUpdate, Snapshot};
use quorate_types::{Ownership, Slot};

use super::wire::{FeedFrame, Hello, MAX_FRAME_BYTES, read_frame};
use crate::Block;

/// How long an established connection may take to deliver its first frame. A timeout below the feed's delay would end
/// every subscription before that frame.
const HELLO_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StateMessage {
    Snapshot(Snapshot),
    Update(SlotUpdate),
}

/// A connection whose reads can also have a limit on their total time.
struct TimedStream {
    stream: TcpStream,
    remaining_time: Option<Duration>,
}

impl Read for TimedStream {
    /// A stop of the process interrupts the read, and so does not count.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let started_at = Instant::now();
        let byte_count = self.stream.read(buffer)?;
        if let Some(time) = &mut self.remaining_time {
            let create_error =
                || io::Error::new(io::ErrorKind::TimedOut, "a slot's update exceeded the feed's timeout");
            *time = time.checked_sub(started_at.elapsed()).ok_or_else(create_error)?;
        }
        Ok(byte_count)
    }
}

/// A blocking stream of feed messages. It yields one error (a read timeout, a closed connection, a malformed frame or
/// a gap in the slots) and then ends.
pub struct FeedStream<T> {
    pub hello: Hello,
    reader: Option<BufReader<TimedStream>>,
    /// The limit for the whole of each frame after the first. After congestion, a connection can deliver a few bytes
    /// at a time for many seconds, although a new one has the link's full rate.
    frame_timeout: Option<Duration>,
    convert_frame: Box<dyn FnMut(FeedFrame) -> io::Result<T> + Send>,
}

impl<T> Iterator for FeedStream<T> {
    type Item = io::Result<T>;

    fn next(&mut self) -> Option<Self::Item> {
        let reader = self.reader.as_mut()?;
        let result = read_frame(reader, MAX_FRAME_BYTES).and_then(&mut self.convert_frame);
        reader.get_mut().remaining_time = self.frame_timeout;
        if result.is_err() {
            self.reader = None;
        }
        Some(result)
    }
}

pub(crate) fn subscribe_state(
    address: SocketAddr,
    known_slot: Option<Slot>,
    timeout: Duration,
) -> io::Result<FeedStream<StateMessage>> {
    let request = known_slot.map_or(FeedFrame::SubscribeState, |known_slot| FeedFrame::ResumeState { known_slot });
    let (mut previous_slot, mut is_first) = (known_slot, true);
    subscribe_frames(address, timeout, &request, move |frame| {
        match (frame, previous_slot, std::mem::take(&mut is_first)) {
            (FeedFrame::Snapshot(snapshot), _, true) => {
                previous_slot = Some(snapshot.slot);
                Ok(StateMessage::Snapshot(snapshot))
            }
            (FeedFrame::Update(update), Some(slot), _) => {
                check_slot(slot + 1, update.slot)?;
                previous_slot = Some(update.slot);
                Ok(StateMessage::Update(update))
            }
            _ => Err(create_protocol_error("state subscription: expected one snapshot frame, then update frames")),
        }
    })
}

pub(crate) fn subscribe_blocks(
    address: SocketAddr,
    from_slot: Slot,
    ownership: &Ownership,
    timeout: Duration,
) -> io::Result<FeedStream<Block>> {
    let mut expected_slot = from_slot;
    let request = match ownership.owns_all_keys() {
        true => FeedFrame::SubscribeBlocks { from_slot },
        false => FeedFrame::SubscribeOwnedBlocks { from_slot, ownership: Box::new(ownership.clone()) },
    };
    subscribe_frames(address, timeout, &request, move |frame| {
        let FeedFrame::Block(block) = frame else {
            return Err(create_protocol_error("block subscription: expected a block frame"));
        };
        check_slot(expected_slot, block.slot)?;
        expected_slot += 1;
        Ok(block)
    })
}

fn subscribe_frames<T>(
    address: SocketAddr,
    timeout: Duration,
    request: &FeedFrame,
    convert_frame: impl FnMut(FeedFrame) -> io::Result<T> + Send + 'static,
) -> io::Result<FeedStream<T>> {
    let mut stream = TcpStream::connect_timeout(&address, timeout)?;
    stream.set_read_timeout(Some(HELLO_TIMEOUT))?;
    stream.write_all(&request.encode())?;
    let requested_at = Instant::now();
    let FeedFrame::Hello(hello) = read_frame(&mut stream, MAX_FRAME_BYTES)? else {
        return Err(create_protocol_error("expected a hello frame; the ledger's version is older than the executor's"));
    };
    // A link that delays the first frame can delay any other as much.
    let timeout = timeout + requested_at.elapsed();
    stream.set_read_timeout(Some(timeout))?;
    let reader = Some(BufReader::with_capacity(1 << 16, TimedStream { stream, remaining_time: None }));
    // A late update is useless, whereas a snapshot or a block is needed however slowly it arrives.
    let frame_timeout = matches!(request, FeedFrame::SubscribeState | FeedFrame::ResumeState { .. }).then_some(timeout);
    Ok(FeedStream { hello, reader, frame_timeout, convert_frame: Box::new(convert_frame) })
}

fn check_slot(expected_slot: Slot, actual_slot: Slot) -> io::Result<()> {
    if expected_slot == actual_slot {
        return Ok(());
    }
    Err(create_protocol_error(format!(
        "gap in the ledger feed: expected_slot={expected_slot}, actual_slot={actual_slot}"
    )))
}

fn create_protocol_error(message: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message.into())
}
