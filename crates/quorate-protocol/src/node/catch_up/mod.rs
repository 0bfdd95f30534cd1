//! The copy of a peer's outcomes and unfinished intents during recovery.

mod client;
mod server;

use std::io;

pub use client::CopyCounts;
use serde::{Deserialize, Serialize};

use crate::{CatchUpReply, CatchUpRequest, Outcome, UnfinishedIntent};

/// The recovering executor sends `Request`. The peer sends the others, in the order of the variants.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CatchUpFrame {
    Request(CatchUpRequest),
    Outcomes(Vec<Outcome>),
    Unfinished(Vec<UnfinishedIntent>),
    Reply(CatchUpReply),
}

impl CatchUpFrame {
    /// The most outcomes or intents in one frame.
    pub const MAX_ITEM_COUNT: usize = 4096;
}

/// A reliable, ordered connection to one peer. Both methods fail after a timeout.
pub trait CatchUpStream {
    fn send_frame(&mut self, frame: CatchUpFrame) -> impl Future<Output = io::Result<()>>;

    fn receive_frame(&mut self) -> impl Future<Output = io::Result<CatchUpFrame>>;
}
