//! Each token's share of the resources that its clients hold open.
//!
//! A token may hold no more of a resource than is still free. One token thus gets at most half of it, two tokens that
//! grow together get a third each, and the rest stays available to the others.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use quorate_api::{ApiError, ErrorCode};

/// A token gets this many of each resource whatever the others hold.
const RESERVED_COUNT: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Resource {
    Connection,
    IntentStream,
    /// Up to an HTTP/2 window of one connection's input.
    LargeInputBuffer,
    /// 4 KiB of a request's body until its response begins, or of an intent stream's incomplete message.
    BodyPage,
    /// A stream or a page of outcomes, which buffers several hundred KiB while its client does not read.
    OutcomeReader,
    /// A request for one intent, until its response is sent.
    Request,
    /// A request whose response can have tens of KiB, such as the status, until that is sent.
    Report,
    /// A request without a valid token or beyond its token's quota, until its response is sent.
    UnadmittedRequest,
    /// A stop or a resume.
    StopRequest,
    /// The state of one HTTP/2 stream. A connection keeps the memory for its highest number of streams.
    StreamSlot,
    /// A byte of an intent that waits for another group.
    ForwardedByte,
    /// A byte of a backup that the engine or a relay holds.
    BackupByte,
}

impl Resource {
    fn get_capacity_and_name(self, connection_count: usize) -> (usize, &'static str) {
        match self {
            Self::Connection => (connection_count, "connections"),
            Self::IntentStream => (8_192, "intent streams"),
            Self::LargeInputBuffer => (16, "large input buffers"),
            Self::BodyPage => (32_768, "pages of request bodies"),
            Self::OutcomeReader => (512, "outcome readers"),
            Self::Request => (131_072, "open requests"),
            Self::Report => (2_048, "open requests for reports"),
            Self::UnadmittedRequest => (8_192, "rejected requests"),
            Self::StopRequest => (1_024, "stop requests"),
            Self::StreamSlot => (524_288, "HTTP/2 stream slots"),
            Self::ForwardedByte => (256 << 20, "bytes of forwarded calls"),
            Self::BackupByte => (256 << 20, "bytes of backups"),
        }
    }
}

/// How many of each [`Resource`] are held.
#[derive(Default)]
struct HeldCounts([AtomicUsize; Resource::BackupByte as usize + 1]);

/// What all tokens share.
pub(crate) struct ResourcePool {
    held: HeldCounts,
    connection_capacity: usize,
}

impl ResourcePool {
    pub fn new(connection_capacity: usize) -> Arc<Self> {
        Arc::new(Self { held: HeldCounts::default(), connection_capacity })
    }
}

/// One token's account.
pub(crate) struct Quota {
    own: HeldCounts,
    pool: Arc<ResourcePool>,
}

/// Releases its count of a resource when it is dropped.
pub(crate) struct Permit(Arc<Quota>, Resource, usize);

/// Bytes that hold a permit for as long as any slice of them exists.
pub(crate) struct CountedBytes<B, P> {
    pub bytes: B,
    pub _permit: P,
}

impl<B: AsRef<[u8]>, P> AsRef<[u8]> for CountedBytes<B, P> {
    fn as_ref(&self) -> &[u8] {
        self.bytes.as_ref()
    }
}

impl Quota {
    pub fn new(pool: Arc<ResourcePool>) -> Arc<Self> {
        Arc::new(Self { own: HeldCounts::default(), pool })
    }

    pub fn acquire_permit(
        self: &Arc<Self>,
        resource: Resource,
        count: usize,
        token_name: &str,
    ) -> Result<Permit, ApiError> {
        let [own_count, total_count] =
            [&self.own, &self.pool.held].map(|counts| counts.0[resource as usize].fetch_add(count, Relaxed));
        let permit = Permit(self.clone(), resource, count);
        let (capacity, name) = resource.get_capacity_and_name(self.pool.connection_capacity);
        if own_count + count > capacity.saturating_sub(total_count).max(RESERVED_COUNT) {
            return Err(ErrorCode::RateLimited.with_message(format_args!(
                "token {token_name:?} has {own_count} {name}, its share while all tokens have {total_count} of {capacity}"
            )));
        }
        Ok(permit)
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        for counts in [&self.0.own, &self.0.pool.held] {
            counts.0[self.1 as usize].fetch_sub(self.2, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tokens_that_take_all_they_can_leave_some_to_the_next() {
        let pool = ResourcePool::new(0);
        let take_all = || {
            let quota = Quota::new(pool.clone());
            std::iter::from_fn(|| quota.acquire_permit(Resource::OutcomeReader, 1, "a").ok()).collect::<Vec<_>>()
        };
        let permits: Vec<_> = std::iter::repeat_with(take_all).take(10).collect();
        assert_eq!(permits.iter().map(Vec::len).collect::<Vec<_>>(), [256, 128, 64, 32, 16, 8, 4, 2, 2, 2]);
        drop(permits);
        assert_eq!(take_all().len(), 256);
    }
}
