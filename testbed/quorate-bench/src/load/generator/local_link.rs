//! A link between a bot and an executor that no fault touches, emulated on the bot's thread.
//!
//! It is only a constant delay each way. A relay in another process would double its system calls.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker, ready};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::task::JoinSet;

use super::bot_thread::PreciseTimer;
use super::traffic::SegmentCounter;

/// The most bytes in flight per direction, as on the emulator's links.
const WINDOW_BYTES: usize = 4 << 20;
const READ_BYTES: usize = 16 << 10;
/// How soon a write is tried again when a buffer is full.
const RETRY_INTERVAL: Duration = Duration::from_millis(1);

/// The bytes in flight in one direction, each chunk with the time at which it is due.
#[derive(Default)]
struct DelayQueue {
    chunks: VecDeque<(Instant, Bytes)>,
    byte_count: usize,
    /// Present between regions.
    counter: Option<SegmentCounter>,
}

impl DelayQueue {
    fn push_chunk(&mut self, due_at: Instant, bytes: &[u8]) {
        self.counter.iter_mut().for_each(|counter| counter.count_bytes(bytes.len()));
        self.byte_count += bytes.len();
        self.chunks.push_back((due_at, Bytes::copy_from_slice(bytes)));
    }

    fn get_due_bytes(&self, now: Instant) -> Option<&[u8]> {
        self.chunks.front().filter(|(due_at, _)| *due_at <= now).map(|(_, bytes)| &bytes[..])
    }

    /// Removes `byte_count` bytes of the first chunk.
    fn consume_bytes(&mut self, byte_count: usize) {
        self.byte_count -= byte_count;
        self.chunks[0].1.advance(byte_count);
        self.chunks.pop_front_if(|(_, bytes)| bytes.is_empty());
    }
}

/// The part of a link that the timer's wake-ups share. Waking it writes the bytes that are due.
struct Socket {
    stream: OwnedWriteHalf,
    outgoing: Mutex<DelayQueue>,
    timer: Arc<PreciseTimer>,
}

impl Wake for Socket {
    fn wake(self: Arc<Self>) {
        let (mut outgoing, now) = (self.outgoing.lock(), Instant::now());
        while let Some(bytes) = outgoing.get_due_bytes(now) {
            match self.stream.try_write(bytes) {
                Ok(byte_count) => outgoing.consume_bytes(byte_count),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    // Otherwise a later wake-up tries again, or the link is closed.
                    if Arc::strong_count(&self) == 2 {
                        self.timer.wake_at(now + RETRY_INTERVAL, Waker::from(self.clone()));
                    }
                    return;
                }
                // The reading side reports the broken connection.
                Err(_) => *outgoing = DelayQueue::default(),
            }
        }
    }
}

/// What the executor has sent.
#[derive(Default)]
struct Incoming {
    queue: DelayQueue,
    /// How the executor's side ended. It is reported behind the queued bytes.
    end: Option<io::Result<()>>,
    /// The task that waits for the next chunk.
    waker: Option<Waker>,
}

/// Reads `stream` until it ends. It is a task of its own, so that HTTP/2 runs only when bytes are due.
async fn read_socket(
    mut stream: OwnedReadHalf,
    incoming: Arc<Mutex<Incoming>>,
    delay: Duration,
    timer: Arc<PreciseTimer>,
) {
    std::future::poll_fn(|context| {
        let (mut incoming, mut storage) = (incoming.lock(), [std::mem::MaybeUninit::uninit(); READ_BYTES]);
        while incoming.end.is_none() {
            if incoming.queue.byte_count >= WINDOW_BYTES {
                timer.wake_at(Instant::now() + RETRY_INTERVAL, context.waker().clone());
                return Poll::Pending;
            }
            let mut buffer = ReadBuf::uninit(&mut storage);
            let result = ready!(Pin::new(&mut stream).poll_read(context, &mut buffer));
            let due_at = Instant::now() + delay;
            match buffer.filled() {
                [] => incoming.end = Some(result),
                bytes => incoming.queue.push_chunk(due_at, bytes),
            }
            incoming.waker.take().into_iter().for_each(|waker| timer.wake_at(due_at, waker));
        }
        Poll::Ready(())
    })
    .await;
}

/// A TCP stream whose bytes take `delay` longer each way.
pub(super) struct LocalLink {
    socket: Arc<Socket>,
    delay: Duration,
    incoming: Arc<Mutex<Incoming>>,
    /// Dropping it cancels the task.
    _reader: JoinSet<()>,
}

impl LocalLink {
    pub fn new(stream: TcpStream, delay: Duration, timer: Arc<PreciseTimer>, counter: Option<SegmentCounter>) -> Self {
        let ((read_half, stream), mut reader) = (stream.into_split(), JoinSet::new());
        let create_queue = || DelayQueue { counter: counter.clone(), ..DelayQueue::default() };
        let incoming = Arc::new(Mutex::new(Incoming { queue: create_queue(), ..Incoming::default() }));
        reader.spawn(read_socket(read_half, Arc::clone(&incoming), delay, timer.clone()));
        Self {
            socket: Arc::new(Socket { stream, outgoing: Mutex::new(create_queue()), timer }),
            delay,
            incoming,
            _reader: reader,
        }
    }
}

impl AsyncRead for LocalLink {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let Incoming { queue, end, waker } = &mut *self.incoming.lock();
        match (queue.chunks.front(), end) {
            (Some((due_at, bytes)), _) if *due_at <= Instant::now() => {
                let byte_count = bytes.len().min(buffer.remaining());
                buffer.put_slice(&bytes[..byte_count]);
                queue.consume_bytes(byte_count);
                return Poll::Ready(Ok(()));
            }
            (Some((due_at, _)), _) => self.socket.timer.wake_at(*due_at, context.waker().clone()),
            (None, Some(end)) => return Poll::Ready(std::mem::replace(end, Ok(()))),
            (None, None) => *waker = Some(context.waker().clone()),
        }
        Poll::Pending
    }
}

impl AsyncWrite for LocalLink {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let (mut outgoing, now) = (self.socket.outgoing.lock(), Instant::now());
        if outgoing.byte_count >= WINDOW_BYTES {
            self.socket.timer.wake_at(now + RETRY_INTERVAL, context.waker().clone());
            return Poll::Pending;
        }
        outgoing.push_chunk(now + self.delay, bytes);
        self.socket.timer.wake_at(now + self.delay, Waker::from(self.socket.clone()));
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    /// The socket closes when the link is dropped and its last bytes are written.
    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;
    use crate::load::generator::bot_thread::BotThread;

    #[test]
    fn bytes_take_the_delay_each_way_and_survive_full_buffers() {
        let (thread, delay) = (BotThread::start(0).unwrap(), Duration::from_millis(20));
        let timer = thread.timer.clone();
        let exchange = thread.runtime.spawn(async move {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let mut link = LocalLink::new(TcpStream::connect(listener.local_addr()?).await?, delay, timer, None);
            let (mut server, started_at) = (listener.accept().await?.0, Instant::now());
            link.write_u8(1).await?;
            assert_eq!(server.read_u8().await?, 1);
            assert!(started_at.elapsed() >= delay);
            server.write_u8(2).await?;
            assert_eq!(link.read_u8().await?, 2);
            assert!(started_at.elapsed() >= 2 * delay);

            let expected: Vec<u8> = (0..3 * WINDOW_BYTES).map(|index| (index % 251) as u8).collect();
            let echo = async {
                tokio::time::sleep(5 * delay).await;
                let mut bytes = vec![0; expected.len()];
                server.read_exact(&mut bytes).await?;
                server.write_all(&bytes).await?;
                server.shutdown().await
            };
            let mut received = Vec::new();
            let send = async {
                for chunk in expected.chunks(100_000) {
                    link.write_all(chunk).await?;
                }
                link.read_to_end(&mut received).await
            };
            tokio::try_join!(echo, send)?;
            assert!(received == expected, "received_byte_count={}", received.len());
            io::Result::Ok(())
        });
        thread.runtime.block_on(exchange).unwrap().unwrap();
    }
}
