//! Resolves one server's name, so that a slow name server costs no connection.
//!
//! A lookup can outlast every timeout of a request. It therefore runs in a task of its own, and the last addresses serve
//! meanwhile.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use hyper_util::client::legacy::connect::dns::Name;
use parking_lot::Mutex;

/// With earlier addresses at hand, a connection waits at most this long for new ones.
const MAX_REFRESH_WAIT: Duration = Duration::from_millis(50);

pub(super) type Addresses = std::vec::IntoIter<SocketAddr>;
type LookupResult = Result<Vec<SocketAddr>, String>;

#[derive(Default)]
struct State {
    addresses: Option<Vec<SocketAddr>>,
    running_lookup: Option<Shared<BoxFuture<'static, LookupResult>>>,
}

#[derive(Clone, Default)]
pub(super) struct CachingResolver(Arc<Mutex<State>>);

impl CachingResolver {
    /// Every call must name the same `host`.
    fn resolve_host(&self, host: &str) -> BoxFuture<'static, io::Result<Addresses>> {
        let host = host.to_owned();
        let lookup = async move { Ok(tokio::net::lookup_host((host, 0)).await?.collect()) };
        self.clone().resolve_with(lookup).boxed()
    }

    /// Starts `lookup` unless an earlier one is running.
    async fn resolve_with(
        self,
        lookup: impl Future<Output = io::Result<Vec<SocketAddr>>> + Send + 'static,
    ) -> io::Result<Addresses> {
        let start_lookup = || {
            let resolver = self.clone();
            let task = tokio::spawn(async move {
                let result = lookup.await.map_err(|error| error.to_string());
                let mut state = resolver.0.lock();
                *state = State { addresses: result.clone().ok().or(state.addresses.take()), running_lookup: None };
                result
            });
            task.map(|result| result.unwrap_or_else(|error| Err(error.to_string()))).boxed().shared()
        };
        let (running_lookup, addresses) = {
            let mut state = self.0.lock();
            (state.running_lookup.get_or_insert_with(start_lookup).clone(), state.addresses.clone())
        };
        let addresses = match addresses {
            Some(addresses) => {
                let result = tokio::time::timeout(MAX_REFRESH_WAIT, running_lookup).await;
                result.ok().and_then(Result::ok).unwrap_or(addresses)
            }
            None => running_lookup.await.map_err(io::Error::other)?,
        };
        Ok(addresses.into_iter())
    }
}

impl reqwest::dns::Resolve for CachingResolver {
    fn resolve(&self, name: reqwest::dns::Name) -> reqwest::dns::Resolving {
        let addresses = self.resolve_host(name.as_str());
        Box::pin(async move { Ok(Box::new(addresses.await?) as reqwest::dns::Addrs) })
    }
}

impl tower::Service<Name> for CachingResolver {
    type Response = Addresses;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Addresses>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        self.resolve_host(name.as_str())
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use super::*;

    #[test]
    fn abandoned_lookup_serves_later_connections_also_while_the_next_one_hangs() {
        let (resolver, address) = (CachingResolver::default(), SocketAddr::from(([127, 0, 0, 1], 0)));
        tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap().block_on(async {
            let (sender, receiver) = tokio::sync::oneshot::channel();
            assert!(resolver.clone().resolve_with(async { Ok(receiver.await.unwrap()) }).now_or_never().is_none());
            sender.send(vec![address]).unwrap();
            for _ in 0..2 {
                let result = tokio::time::timeout(Duration::from_secs(30), resolver.clone().resolve_with(pending()));
                assert!(result.await.expect("the connection waits for the lookup").unwrap().eq([address]));
            }
        });
    }
}
