//! Bounds the size, the memory and the arrival time of request bodies, and of the messages of an intent stream.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::{Body, Bytes};
use http_body_util::BodyExt;
use hyper::body::{Body as _, Frame};
use quorate_api::{ApiError, ErrorCode};
use tokio::time::{Sleep, timeout};
use tonic::Status;

use crate::quotas::{Permit, Resource};
use crate::tokens::Caller;

/// The size of a [`Resource::BodyPage`]. The first page of a request needs no permit.
pub(crate) const PAGE_BYTES: usize = 4 << 10;
/// A flag and a length precede each gRPC message.
pub(crate) const GRPC_PREFIX_BYTES: usize = 5;

/// The pages that one request holds of its token's quota.
pub(crate) struct BodyCharge {
    caller: Option<Arc<Caller>>,
    permits: Vec<Permit>,
}

impl BodyCharge {
    /// Without a `caller` nothing is charged, so the body must fit in one page.
    pub fn new(caller: Option<Arc<Caller>>) -> Self {
        Self { caller, permits: Vec::new() }
    }

    pub fn resize(&mut self, byte_count: usize) -> Result<(), ApiError> {
        let permit_count = byte_count.saturating_sub(1) / PAGE_BYTES;
        self.permits.truncate(permit_count);
        while let Some(caller) = self.caller.as_ref().filter(|_| self.permits.len() < permit_count) {
            self.permits.push(caller.acquire_permit(Resource::BodyPage)?);
        }
        Ok(())
    }
}

fn create_timeout_error(body_timeout: Duration) -> ApiError {
    ErrorCode::RequestTimeout.with_message(format_args!("the body did not arrive in {body_timeout:?}"))
}

/// Reads a whole body of at most `max_bytes`, and charges its memory to `charge`.
pub(crate) async fn read_body(
    body: &mut Body,
    max_bytes: usize,
    body_timeout: Duration,
    charge: &mut BodyCharge,
) -> Result<Bytes, ApiError> {
    let check_size = |byte_count: usize| match byte_count <= max_bytes {
        true => Ok(()),
        false => Err(ErrorCode::RequestTooLarge.with_message(format_args!("the body exceeds {max_bytes} bytes"))),
    };
    check_size(body.size_hint().lower().try_into().unwrap_or(usize::MAX))?;
    let read_frames = async {
        // A copy, because a small frame can keep a whole buffer of the connection allocated.
        let mut bytes = Vec::new();
        while let Some(frame) = body.frame().await {
            let frame = frame.map_err(|error| ErrorCode::MalformedRequest.with_message(error))?;
            let data = frame.into_data().unwrap_or_default();
            check_size(bytes.len() + data.len())?;
            bytes.extend_from_slice(&data);
            charge.resize(bytes.capacity())?;
        }
        Ok(bytes.into())
    };
    timeout(body_timeout, read_frames).await.unwrap_or_else(|_| Err(create_timeout_error(body_timeout)))
}

/// Reads the rest of a rejected body. An HTTP/1.1 client that is still writing would otherwise get a reset connection
/// instead of the response.
pub(crate) async fn discard_body(mut body: Body, body_timeout: Duration) {
    _ = timeout(body_timeout, async { while let Some(Ok(_)) = body.frame().await {} }).await;
}

/// The request body of an intent stream. While it waits for the rest of a message, the part that has arrived is charged.
pub(crate) struct MessageStreamBody {
    body: Body,
    charge: BodyCharge,
    prefix: [u8; GRPC_PREFIX_BYTES],
    /// The received bytes of the incomplete message, with its prefix.
    partial_bytes: usize,
    body_timeout: Duration,
    /// Starts at the first wait for the incomplete message.
    timer: Option<Pin<Box<Sleep>>>,
}

impl MessageStreamBody {
    pub fn wrap_body(body: Body, body_timeout: Duration, charge: BodyCharge) -> Body {
        Body::new(Self { body, charge, prefix: Default::default(), partial_bytes: 0, body_timeout, timer: None })
    }

    fn follow_messages(&mut self, mut data: &[u8]) {
        while let [first_byte, ..] = *data {
            let byte_count = if self.partial_bytes < GRPC_PREFIX_BYTES {
                self.prefix[self.partial_bytes] = first_byte;
                1
            } else {
                data.len().min(self.get_message_bytes() - self.partial_bytes)
            };
            data = &data[byte_count..];
            self.partial_bytes += byte_count;
            if self.partial_bytes == self.get_message_bytes() {
                (self.partial_bytes, self.timer) = (0, None);
            }
        }
    }

    fn get_message_bytes(&self) -> usize {
        let [_, length @ ..] = self.prefix;
        GRPC_PREFIX_BYTES + u32::from_be_bytes(length) as usize
    }

    fn check_wait(&mut self, context: &mut Context<'_>) -> Result<(), ApiError> {
        self.charge.resize(self.partial_bytes)?;
        if self.partial_bytes > 0 {
            let timer = self.timer.get_or_insert_with(|| Box::pin(tokio::time::sleep(self.body_timeout)));
            if timer.as_mut().poll(context).is_ready() {
                return Err(create_timeout_error(self.body_timeout));
            }
        }
        Ok(())
    }
}

impl hyper::body::Body for MessageStreamBody {
    type Data = Bytes;
    type Error = axum::BoxError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        let poll = Pin::new(&mut self.body).poll_frame(context).map_err(axum::Error::into_inner);
        match &poll {
            Poll::Ready(Some(Ok(frame))) => self.follow_messages(frame.data_ref().map_or(&[], |data| data)),
            Poll::Pending => self.check_wait(context).map_err(Status::from)?,
            Poll::Ready(_) => {}
        }
        poll
    }
}
