//! The [`Cluster`] in force. A cluster document can change its regions and delays.

use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use quorate_wire::Cluster;

/// It keeps the few earlier versions, so that a reader needs no guard.
pub(crate) struct CurrentCluster {
    cluster: Arc<Cluster>,
    next: OnceLock<Box<Self>>,
}

impl CurrentCluster {
    pub fn new(cluster: Arc<Cluster>) -> Self {
        Self { cluster, next: OnceLock::new() }
    }

    pub fn get_shared(&self) -> &Arc<Cluster> {
        &self.find_last().cluster
    }

    /// Only one thread calls this.
    pub fn replace(&self, cluster: Arc<Cluster>) {
        assert_eq!((cluster.members, cluster.peers), (self.members, self.peers), "the executors of a group are fixed");
        assert!(self.find_last().next.set(Box::new(Self::new(cluster))).is_ok(), "two threads replace the cluster");
    }

    fn find_last(&self) -> &Self {
        std::iter::successors(Some(self), |version| version.next.get().map(Box::as_ref)).last().unwrap_or(self)
    }
}

impl Deref for CurrentCluster {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        self.get_shared()
    }
}
