//! The subscriber's end of the feed. It verifies that no slot is missing.

use std::io::{self, BufReader, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use quorate_types::Slot;

use crate::connection::Subscription;
use crate::wire::{Block, FeedFrame, MAX_FRAME_BYTES, StateMessage, read_frame};

pub(crate) fn subscribe_state(address: SocketAddr, timeout: Duration) -> io::Result<Subscription<StateMessage>> {
    let mut previous_slot = None;
    subscribe_frames(address, timeout, &FeedFrame::SubscribeState, move |frame| match (frame, previous_slot) {
        (FeedFrame::Snapshot(snapshot), None) => {
            previous_slot = Some(snapshot.slot);
            Ok(StateMessage::Snapshot(snapshot))
        }
        (FeedFrame::Update(update), Some(slot)) => {
            check_slot(slot + 1, update.slot)?;
            previous_slot = Some(update.slot);
            Ok(StateMessage::Update(update))
        }
        _ => Err(create_protocol_error("state subscription: expected one snapshot frame, then update frames")),
    })
}

pub(crate) fn subscribe_blocks(
    address: SocketAddr,
    from_slot: Slot,
    timeout: Duration,
) -> io::Result<Subscription<Block>> {
    let mut expected_slot = from_slot;
    subscribe_frames(address, timeout, &FeedFrame::SubscribeBlocks { from_slot }, move |frame| {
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
    mut convert_frame: impl FnMut(FeedFrame) -> io::Result<T> + Send + 'static,
) -> io::Result<Subscription<T>> {
    let mut stream = TcpStream::connect_timeout(&address, timeout)?;
    stream.set_read_timeout(Some(timeout))?;
    stream.write_all(&request.encode())?;
    let mut reader = Some(BufReader::with_capacity(1 << 16, stream));
    Ok(Box::new(std::iter::from_fn(move || {
        let result = read_frame(reader.as_mut()?, MAX_FRAME_BYTES).and_then(&mut convert_frame);
        if result.is_err() {
            reader = None;
        }
        Some(result)
    })))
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
