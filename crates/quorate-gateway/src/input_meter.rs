//! Bounds the input that a token's intent streams have received and not yet decoded.
//!
//! A stream stops decoding while its client does not read the replies. HTTP/2 would go on to buffer a whole window per
//! connection, and that window is announced before the token is known. So past a small amount, a connection is read
//! only while it has one of its token's permits for a large buffer.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use axum::body::{Body, Bytes};
use hyper::body::Frame;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Sleep;

use crate::quotas::{Permit, Resource};
use crate::tokens::Caller;

const SMALL_BUFFER_BYTES: usize = 64 << 10;
/// A blocked connection asks for a permit this often, since the input that would unblock its stream may be unread.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// One connection's account.
#[derive(Default)]
pub(crate) struct InputMeter {
    /// The caller of each open intent stream. Without one, nothing is counted.
    callers: Vec<Arc<Caller>>,
    buffered_bytes: usize,
    permit: Option<Permit>,
    blocked_reader: Option<(Waker, Pin<Box<Sleep>>)>,
    /// The socket has not taken the last write, so HTTP/2 queues further responses.
    pub is_write_blocked: bool,
    /// The bytes that the connection may still read before it yields to the others.
    read_budget: Option<usize>,
}

impl InputMeter {
    /// It does not apply beside an intent stream, whose task yields by itself.
    pub fn set_read_budget(&mut self, byte_count: usize) {
        self.read_budget = self.callers.is_empty().then_some(byte_count);
    }

    fn poll_room(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if let (SMALL_BUFFER_BYTES.., None, Some(caller)) = (self.buffered_bytes, &self.permit, self.callers.first()) {
            self.permit = caller.acquire_permit(Resource::LargeInputBuffer).ok();
            if self.permit.is_none() {
                let mut retry = Box::pin(tokio::time::sleep(RETRY_INTERVAL));
                _ = retry.as_mut().poll(context);
                self.blocked_reader = Some((context.waker().clone(), retry));
                return Poll::Pending;
            }
        }
        Poll::Ready(())
    }

    fn release_bytes(&mut self, byte_count: usize) {
        self.buffered_bytes = self.buffered_bytes.saturating_sub(byte_count);
        if self.buffered_bytes < SMALL_BUFFER_BYTES {
            self.permit = None;
            if let Some((reader, _)) = self.blocked_reader.take() {
                reader.wake();
            }
        }
    }
}

pub(crate) struct MeteredSocket<S> {
    pub socket: S,
    pub meter: Arc<Mutex<InputMeter>>,
}

impl<S: AsyncRead + Unpin> AsyncRead for MeteredSocket<S> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let Self { socket, meter } = self.get_mut();
        let (mut meter, filled_bytes) = (meter.lock(), buffer.filled().len());
        ready!(meter.poll_room(context));
        match &mut meter.read_budget {
            None => ready!(Pin::new(socket).poll_read(context, buffer))?,
            Some(0) => {
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            Some(budget) => {
                let mut part = ReadBuf::new(buffer.initialize_unfilled_to(buffer.remaining().min(*budget)));
                ready!(Pin::new(socket).poll_read(context, &mut part))?;
                let byte_count = part.filled().len();
                buffer.advance(byte_count);
                *budget -= byte_count;
            }
        }
        if !meter.callers.is_empty() {
            meter.buffered_bytes += buffer.filled().len() - filled_bytes;
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for MeteredSocket<S> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let poll = Pin::new(&mut self.socket).poll_write(context, bytes);
        self.meter.lock().is_write_blocked = poll.is_pending();
        poll
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let poll = Pin::new(&mut self.socket).poll_write_vectored(context, slices);
        self.meter.lock().is_write_blocked = poll.is_pending();
        poll
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let poll = Pin::new(&mut self.socket).poll_flush(context);
        self.meter.lock().is_write_blocked = poll.is_pending();
        poll
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

/// The request body of an intent stream.
pub(crate) struct MeteredBody {
    body: hyper::body::Incoming,
    meter: Arc<Mutex<InputMeter>>,
}

impl MeteredBody {
    pub fn wrap_body(body: hyper::body::Incoming, meter: &Arc<Mutex<InputMeter>>, caller: Arc<Caller>) -> Body {
        meter.lock().callers.push(caller);
        Body::new(Self { body, meter: meter.clone() })
    }
}

impl hyper::body::Body for MeteredBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let poll = Pin::new(&mut self.body).poll_frame(context);
        self.meter.lock().release_bytes(match &poll {
            Poll::Ready(Some(Ok(frame))) => frame.data_ref().map_or(0, Bytes::len),
            // The stream has no more input, so what the meter still counts was HTTP/2's own.
            _ => usize::MAX,
        });
        poll
    }
}

impl Drop for MeteredBody {
    fn drop(&mut self) {
        let mut meter = self.meter.lock();
        meter.callers.pop();
        meter.release_bytes(usize::MAX);
    }
}
