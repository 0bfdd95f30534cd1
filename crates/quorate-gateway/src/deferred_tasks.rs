//! The tasks of a connection's new HTTP/2 requests. They start only once the connection is known to stay open, because
//! each would keep the state of all its streams allocated until it runs.

use std::sync::Arc;

use futures::future::BoxFuture;
use parking_lot::Mutex;

#[derive(Clone, Default)]
pub(crate) struct DeferredTasks(Arc<Mutex<Vec<BoxFuture<'static, ()>>>>);

impl DeferredTasks {
    pub fn take_tasks(&self) -> Vec<BoxFuture<'static, ()>> {
        std::mem::take(&mut self.0.lock())
    }
}

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for DeferredTasks {
    fn execute(&self, task: F) {
        self.0.lock().push(Box::pin(task));
    }
}
