//! A feed port of the ledger on another machine. It reads a group's blocks once, however many executors subscribe.
//!
//! Each subscriber starts on a connection of its own to the ledger, which answers its request. A subscriber to blocks moves
//! to an older connection for the same blocks as soon as that one has its next slot.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use quorate_ledger::wire::{FeedFrame, MAX_FRAME_BYTES, read_frame, read_frame_bytes};
use quorate_types::Slot;

use crate::feed::{ACCEPT_RETRY_DELAY, MAX_REQUEST_BYTES};
use crate::pipeline::publisher::Selection;

/// A subscriber that falls further behind gets a connection of its own again.
const KEPT_BLOCK_COUNT: usize = 8;
/// Applies to each read and write.
const IO_TIMEOUT: Duration = Duration::from_secs(30);

struct RecentBlocks {
    first_slot: Slot,
    frames: VecDeque<Bytes>,
    has_failed: bool,
}

impl RecentBlocks {
    fn get_next_slot(&self) -> Slot {
        self.first_slot.saturating_add(self.frames.len() as Slot)
    }

    fn find_frame(&self, slot: Slot) -> Option<Bytes> {
        self.frames.get(usize::try_from(slot.checked_sub(self.first_slot)?).ok()?).cloned()
    }
}

/// One subscription to the ledger's blocks.
struct Upstream {
    selection: Selection,
    /// The subscriber that first needs a block holds it while it waits for that block.
    stream: Mutex<TcpStream>,
    blocks: Mutex<RecentBlocks>,
}

impl Upstream {
    fn can_serve(&self, slot: Slot) -> bool {
        let blocks = self.blocks.lock();
        !blocks.has_failed && (blocks.first_slot..=blocks.get_next_slot()).contains(&slot)
    }

    /// Returns `None` if the block is no longer kept.
    fn read_block(&self, slot: Slot) -> Result<Option<Bytes>> {
        if let Some(frame) = self.blocks.lock().find_frame(slot) {
            return Ok(Some(frame));
        }
        let mut stream = self.stream.lock();
        let blocks = self.blocks.lock();
        if slot < blocks.get_next_slot() {
            return Ok(blocks.find_frame(slot));
        }
        ensure!(!blocks.has_failed, "the ledger's feed ended before slot={slot}");
        drop(blocks);
        let result = read_frame_bytes(&mut *stream, MAX_FRAME_BYTES);
        let mut blocks = self.blocks.lock();
        let frame = Bytes::from(result.inspect_err(|_| blocks.has_failed = true)?);
        blocks.frames.push_back(frame.clone());
        if blocks.frames.len() > KEPT_BLOCK_COUNT {
            blocks.frames.pop_front();
            blocks.first_slot += 1;
        }
        Ok(Some(frame))
    }
}

pub struct FeedRelay {
    listener: TcpListener,
    ledger_address: SocketAddr,
    /// The oldest first.
    upstreams: Mutex<Vec<Weak<Upstream>>>,
}

fn configure_stream(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(IO_TIMEOUT))?;
    stream.set_write_timeout(Some(IO_TIMEOUT))
}

impl FeedRelay {
    /// The ledger need not be running.
    pub fn bind(feed_address: SocketAddr, ledger_address: SocketAddr) -> Result<Self> {
        let listener =
            TcpListener::bind(feed_address).with_context(|| format!("cannot bind feed_address={feed_address}"))?;
        Ok(Self { listener, ledger_address, upstreams: Mutex::default() })
    }

    pub fn get_address(&self) -> Result<SocketAddr> {
        Ok(self.listener.local_addr()?)
    }

    /// Returns the number of open subscriptions to the ledger's blocks.
    pub fn count_upstreams(&self) -> usize {
        self.upstreams.lock().iter().filter(|upstream| upstream.strong_count() > 0).count()
    }

    /// Serves each subscriber on a thread of its own.
    pub fn run(&self) -> ! {
        std::thread::scope(|scope| {
            loop {
                let Ok((stream, address)) = self.listener.accept() else {
                    std::thread::sleep(ACCEPT_RETRY_DELAY);
                    continue;
                };
                scope.spawn(move || {
                    if let Err(error) = self.serve_subscriber(stream) {
                        tracing::info!(%address, "feed subscription ended: {error:#}");
                    }
                });
            }
        })
    }

    fn serve_subscriber(&self, mut subscriber: TcpStream) -> Result<()> {
        configure_stream(&subscriber)?;
        let request = read_frame(&mut subscriber, MAX_REQUEST_BYTES)?;
        let (mut stream, hello) = self.subscribe(&request)?;
        subscriber.write_all(&hello)?;
        let (first_slot, selection) = match request {
            FeedFrame::SubscribeBlocks { from_slot } => (from_slot, None),
            FeedFrame::SubscribeOwnedBlocks { from_slot, ownership } => (from_slot, Some(ownership)),
            FeedFrame::SubscribeState | FeedFrame::ResumeState { .. } => {
                return Ok(io::copy(&mut stream, &mut subscriber).map(drop)?);
            }
            _ => bail!("expected a subscription request"),
        };
        let (mut upstream, mut slot) = (self.add_upstream(stream, &selection, first_slot), first_slot);
        loop {
            upstream = self.find_oldest_upstream(&selection, slot).unwrap_or(upstream);
            if let Some(frame) = upstream.read_block(slot)? {
                subscriber.write_all(&frame)?;
                slot += 1;
            } else {
                let request = match selection.clone() {
                    None => FeedFrame::SubscribeBlocks { from_slot: slot },
                    Some(ownership) => FeedFrame::SubscribeOwnedBlocks { from_slot: slot, ownership },
                };
                upstream = self.add_upstream(self.subscribe(&request)?.0, &selection, slot);
            }
        }
    }

    /// Returns a connection to the ledger, and its first frame.
    fn subscribe(&self, request: &FeedFrame) -> io::Result<(TcpStream, Vec<u8>)> {
        let mut stream = TcpStream::connect_timeout(&self.ledger_address, IO_TIMEOUT)?;
        configure_stream(&stream)?;
        stream.write_all(&request.encode())?;
        let hello = read_frame_bytes(&mut stream, MAX_FRAME_BYTES)?;
        Ok((stream, hello))
    }

    fn add_upstream(&self, stream: TcpStream, selection: &Selection, first_slot: Slot) -> Arc<Upstream> {
        let blocks = Mutex::new(RecentBlocks { first_slot, frames: VecDeque::new(), has_failed: false });
        let upstream = Arc::new(Upstream { selection: selection.clone(), stream: Mutex::new(stream), blocks });
        self.upstreams.lock().push(Arc::downgrade(&upstream));
        upstream
    }

    fn find_oldest_upstream(&self, selection: &Selection, slot: Slot) -> Option<Arc<Upstream>> {
        let mut upstreams = self.upstreams.lock();
        upstreams.retain(|upstream| upstream.strong_count() > 0);
        upstreams
            .iter()
            .filter_map(Weak::upgrade)
            .find(|upstream| upstream.selection == *selection && upstream.can_serve(slot))
    }
}
