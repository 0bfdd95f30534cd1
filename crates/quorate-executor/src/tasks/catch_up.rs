//! Runs both ends of a catch-up over TLS streams.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::executor::block_on;
use quorate_protocol::node::{CatchUpStream, CopyCounts};
use quorate_protocol::wire::CatchUpFrame;
use quorate_protocol::{CatchUpRequest, ExecutorIndex};
use quorate_scheduling::Placement;
use quorate_transport::{IncomingStream, PeerStream, StreamListener};

use super::Tasks;

const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// The requester reads no faster than its disk writes.
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
/// Further connections are closed at once.
const MAX_CONNECTION_COUNT: usize = 32;
/// The pause after a failed accept, whose cause (no free file descriptor) lasts a while.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

struct FramedStream(PeerStream);

impl CatchUpStream for FramedStream {
    async fn send_frame(&mut self, frame: CatchUpFrame) -> io::Result<()> {
        frame.write_to(&mut self.0)
    }

    async fn receive_frame(&mut self) -> io::Result<CatchUpFrame> {
        CatchUpFrame::read_from(&mut self.0)
    }
}

impl Tasks {
    pub(super) fn fetch_state(&self, peer: ExecutorIndex, request: CatchUpRequest) {
        let started_at = Instant::now();
        let stream = self.streams.connect(peer, READ_TIMEOUT).map(FramedStream).map_err(io::Error::other);
        let result = block_on(self.node.fetch_state(peer, request, stream));
        let (peer, duration_ms) = (&self.config.topology.get_executor_names()[peer], started_at.elapsed().as_millis());
        match result {
            Ok((_, CopyCounts { outcome_count, unfinished_count })) => {
                tracing::info!(peer, outcome_count, unfinished_count, duration_ms, "copied a peer's state");
            }
            Err(error) => tracing::info!(peer, "a copy from a peer ended early: {error}"),
        }
    }

    pub(super) fn accept_catch_up_streams(self: &Arc<Self>, listener: &StreamListener) -> ! {
        let connection_counter = Arc::new(());
        loop {
            let Ok(incoming) = listener.accept() else {
                std::thread::sleep(ACCEPT_RETRY_DELAY);
                continue;
            };
            if Arc::strong_count(&connection_counter) > MAX_CONNECTION_COUNT {
                continue;
            }
            let connection = Arc::clone(&connection_counter);
            self.spawn("catch-up-serve", Placement::Idle, move |tasks| {
                let (_connection, source) = (connection, incoming.get_source());
                if let Err(error) = tasks.serve_peer(incoming) {
                    tracing::info!(%source, "a catch-up stream ended early: {error:#}");
                }
                Ok(())
            });
        }
    }

    fn serve_peer(&self, incoming: IncomingStream) -> anyhow::Result<()> {
        let mut stream = FramedStream(incoming.authenticate()?);
        stream.0.set_timeout(WRITE_TIMEOUT)?;
        block_on(self.node.serve_catch_up(stream.0.get_peer(), &mut stream))?;
        Ok(stream.0.close()?)
    }
}
