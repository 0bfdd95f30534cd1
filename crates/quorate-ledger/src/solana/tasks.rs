//! Tasks that end with their owner.

use futures::FutureExt;
use futures::future::RemoteHandle;

/// Runs `future` on the current runtime until it ends or the result is dropped.
pub(super) fn spawn_cancellable<T: Send + 'static>(
    future: impl Future<Output = T> + Send + 'static,
) -> RemoteHandle<T> {
    let (task, handle) = future.remote_handle();
    tokio::spawn(task);
    handle
}
