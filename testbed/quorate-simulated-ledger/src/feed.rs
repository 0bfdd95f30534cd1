//! The feed server. No subscriber has a queue: one that falls behind is served from the market and the log.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use quorate_ledger::Block;
use quorate_ledger::wire::{FRAME_HEADER_BYTES, FeedFrame, Hello, get_frame_length};
use quorate_transaction::{MAX_PIN_AGE_SLOTS, Snapshot};
use quorate_types::Slot;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, Semaphore, watch};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::ledger::LedgerView;
use crate::pipeline::publisher::{Publication, Selection, encode_block, encode_update};

/// Each executor has two subscriptions.
const MAX_SUBSCRIBER_COUNT: usize = 2048;
/// The updates of this many slots have under half the bytes of a snapshot.
const MAX_RESUMED_SLOT_COUNT: Slot = 200;
pub const MAX_REQUEST_BYTES: usize = 1024;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);
pub const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A new block goes out in up to this many parts. At once, its megabytes would delay the receipts and pongs behind it,
/// and executors would repeat their copies.
const BLOCK_PART_COUNT: usize = 32;
const MIN_PART_BYTES: usize = 32 << 10;
const PART_INTERVAL: Duration = Duration::from_millis(2);

struct FeedServer {
    view: Arc<LedgerView>,
    /// The last snapshot. Executors tend to subscribe together.
    snapshot: Mutex<Option<(Slot, Bytes)>>,
}

pub async fn serve_feed(listener: TcpListener, view: Arc<LedgerView>) {
    let server = Arc::new(FeedServer { view, snapshot: Mutex::default() });
    let permits = Arc::new(Semaphore::new(MAX_SUBSCRIBER_COUNT));
    loop {
        let Ok((stream, address)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let Ok(permit) = permits.clone().try_acquire_owned() else {
            tracing::warn!(%address, limit = MAX_SUBSCRIBER_COUNT, "too many feed subscribers");
            continue;
        };
        let server = server.clone();
        tokio::spawn(async move {
            if let Err(error) = server.serve_subscriber(stream).await {
                tracing::info!(%address, "feed subscription ended: {error:#}");
            }
            drop(permit);
        });
    }
}

impl FeedServer {
    async fn serve_subscriber(&self, mut stream: TcpStream) -> Result<()> {
        stream.set_nodelay(true)?;
        let request = timeout(REQUEST_TIMEOUT, read_request(&mut stream)).await??;
        let hello = Hello { newest_slot: self.view.updates.borrow().slot, ..self.view.hello };
        timeout(WRITE_TIMEOUT, stream.write_all(&FeedFrame::Hello(hello).encode())).await??;
        match request {
            FeedFrame::ResumeState { known_slot }
                if hello.newest_slot.checked_sub(known_slot).is_some_and(|count| count <= MAX_RESUMED_SLOT_COUNT) =>
            {
                self.stream_updates(stream, known_slot + 1).await
            }
            FeedFrame::SubscribeState | FeedFrame::ResumeState { .. } => {
                let (slot, frame) = self.get_snapshot().await?;
                timeout(WRITE_TIMEOUT, stream.write_all(&frame)).await??;
                drop(frame);
                self.stream_updates(stream, slot + 1).await
            }
            FeedFrame::SubscribeBlocks { from_slot } => self.stream_blocks(stream, from_slot, None).await,
            FeedFrame::SubscribeOwnedBlocks { from_slot, ownership } => {
                self.stream_blocks(stream, from_slot, Some(ownership)).await
            }
            _ => bail!("expected a subscription request"),
        }
    }

    /// Returns the snapshot of the oldest slot that an executor accepts as a pin.
    async fn get_snapshot(&self) -> Result<(Slot, Bytes)> {
        let slot = self.view.updates.borrow().slot - MAX_PIN_AGE_SLOTS;
        let mut cached = self.snapshot.lock().await;
        if let Some(snapshot) = cached.as_ref().filter(|snapshot| snapshot.0 >= slot) {
            return Ok(snapshot.clone());
        }
        let view = self.view.clone();
        let frame = spawn_blocking(move || load_snapshot_frame(&view, slot)).await??;
        Ok(cached.insert((slot, frame)).clone())
    }

    async fn stream_updates(&self, stream: TcpStream, from_slot: Slot) -> Result<()> {
        self.stream_frames(stream, from_slot, self.view.updates.clone(), &None, load_update_frame, 1).await
    }

    async fn stream_blocks(&self, stream: TcpStream, from_slot: Slot, selection: Selection) -> Result<()> {
        let selection = self.view.selections.add_selection(selection);
        self.stream_frames(stream, from_slot, self.view.blocks.clone(), &selection, load_block_frame, BLOCK_PART_COUNT)
            .await
    }

    /// Sends the frame of `from_slot` and of every later slot, until the subscriber disconnects. The newest slot's
    /// frame is paced in up to `part_count` parts.
    async fn stream_frames(
        &self,
        mut stream: TcpStream,
        from_slot: Slot,
        mut publications: watch::Receiver<Publication>,
        selection: &Selection,
        load_frame: fn(&LedgerView, Slot, &Selection) -> Result<Bytes>,
        part_count: usize,
    ) -> Result<()> {
        for slot in from_slot..Slot::MAX {
            let published_frame = tokio::select! {
                newest = publications.wait_for(|newest| newest.slot >= slot) => newest?.find_frame(slot, selection),
                _ = stream.read_u8() => break,
            };
            let (frame, part_count) = match published_frame {
                Some(frame) => (frame, part_count),
                None => {
                    let (view, selection) = (self.view.clone(), selection.clone());
                    (spawn_blocking(move || load_frame(&view, slot, &selection)).await??, 1)
                }
            };
            for (index, part) in frame.chunks(frame.len().div_ceil(part_count).max(MIN_PART_BYTES)).enumerate() {
                if index > 0 {
                    tokio::time::sleep(PART_INTERVAL).await;
                }
                timeout(WRITE_TIMEOUT, stream.write_all(part)).await??;
            }
        }
        Ok(())
    }
}

fn load_snapshot_frame(view: &LedgerView, slot: Slot) -> Result<Bytes> {
    let snapshot = Snapshot { time_ms: view.history.read_time_ms(slot)?, ..view.market.get_snapshot(slot) };
    Ok(FeedFrame::Snapshot(snapshot).encode().into())
}

fn load_update_frame(view: &LedgerView, slot: Slot, _: &Selection) -> Result<Bytes> {
    Ok(encode_update(view.market.get_update(slot), view.history.read_time_ms(slot)?))
}

fn load_block_frame(view: &LedgerView, slot: Slot, selection: &Selection) -> Result<Bytes> {
    let mut block = Block { time_ms: view.history.read_time_ms(slot)?, ..Block::new(slot, Vec::new()) };
    for landed in view.history.read_block(slot)? {
        landed.arrival.add_to_block(&mut block);
    }
    Ok(encode_block(&view.genesis.chain, &block, selection))
}

async fn read_request(stream: &mut TcpStream) -> Result<FeedFrame> {
    let mut bytes = [0; MAX_REQUEST_BYTES];
    stream.read_exact(&mut bytes[..FRAME_HEADER_BYTES]).await?;
    let length = get_frame_length(&bytes).expect("the header is complete");
    if length > MAX_REQUEST_BYTES {
        bail!("request too large: length={length}, limit={MAX_REQUEST_BYTES}");
    }
    stream.read_exact(&mut bytes[FRAME_HEADER_BYTES..length]).await?;
    Ok(FeedFrame::decode(&bytes[..length])?)
}
