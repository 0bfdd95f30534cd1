//! What the running executors hold. A command compares the cluster directory with that before it signs or offers a document.

use std::rc::Rc;
use std::time::Instant;

use anyhow::{Context, ensure};
use futures::future::join_all;
use quorate_config::{ClusterDirectory, DocumentReceipt, Group, Member, SignedDocument};

use super::distribution::{Distribution, POLLING_INTERVAL};
use super::document_target::DocumentTarget;

pub struct ExecutorReply {
    pub target: Rc<DocumentTarget>,
    /// The one in force at that executor.
    pub document: SignedDocument,
    pub receipt: DocumentReceipt,
}

pub struct ClusterSnapshot {
    pub replies: Vec<ExecutorReply>,
}

impl ClusterSnapshot {
    /// Asks each target that `is_asked` selects once. Adds the machines of the executors' documents to `distribution`, and
    /// asks those too. Fails on a document that this binary cannot read, because it may have any change.
    pub async fn collect(
        cluster: &ClusterDirectory,
        distribution: &mut Distribution,
        is_asked: impl Fn(&DocumentTarget) -> bool,
    ) -> anyhow::Result<Self> {
        let (key, mut replies, mut visited_count) = (cluster.load_authority_key()?, Vec::new(), 0);
        while visited_count < distribution.get_targets().len() {
            let mut targets = distribution.get_targets()[visited_count..].to_vec();
            visited_count += targets.len();
            targets.retain(|target| is_asked(target));
            let receipts = join_all(targets.iter().map(|target| target.query_document())).await;
            for (target, receipt) in targets.into_iter().zip(receipts) {
                let Ok(receipt) = receipt else { continue };
                let document = SignedDocument::parse(receipt.other_document.as_deref().unwrap_or_default(), &key)
                    .with_context(|| {
                        format!("nothing was signed, because the document of {} is unreadable", target.name)
                    })?;
                if !cluster.get_document().get_lineage().covers(document.get_id()) {
                    distribution.add_members(cluster, document.iter_members())?;
                }
                replies.push(ExecutorReply { target, document, receipt });
            }
        }
        Ok(Self { replies })
    }

    /// Repeats [`Self::collect`] until a quorum of each group replies or `deadline` has passed. One executor of any quorum
    /// holds each document that is in force.
    pub async fn collect_from_quorums(
        cluster: &ClusterDirectory,
        distribution: &mut Distribution,
        deadline: Instant,
    ) -> anyhow::Result<Self> {
        loop {
            let snapshot = Self::collect(cluster, distribution, |_| true).await?;
            let has_replied = |member: &&Member| snapshot.replies.iter().any(|reply| reply.target.name == member.name);
            let has_quorum =
                |group: &Group| group.executors.iter().filter(has_replied).count() >= group.topology.get_quorum_size();
            if cluster.get_document().groups.iter().all(has_quorum) || Instant::now() >= deadline {
                return Ok(snapshot);
            }
            tokio::time::sleep(POLLING_INTERVAL).await;
        }
    }

    /// Returns the reply of the machine of `member` at its URL.
    pub fn find_reply(&self, member: &Member) -> Option<&ExecutorReply> {
        self.replies.iter().find(|ExecutorReply { target, .. }| {
            target.peer_public_key == member.peer_public_key && target.api_url == member.api_url
        })
    }

    /// Returns the executors' documents that `document` does not cover.
    pub fn list_foreign_documents(&self, document: &SignedDocument) -> Vec<SignedDocument> {
        let mut others = Vec::from_iter(self.replies.iter().map(|reply| reply.document.clone()));
        others.retain(|other| !document.get_lineage().covers(other.get_id()));
        others.sort_by_key(SignedDocument::get_id);
        others.dedup_by_key(|other| other.get_id());
        others
    }

    pub fn find_newest_document(&self) -> Option<&SignedDocument> {
        self.replies.iter().map(|reply| &reply.document).max_by_key(|document| document.get_id())
    }

    /// Fails if a copy of the directory's files would remove a key or a default fee payer from an executor.
    pub fn check_keys(&self, cluster: &ClusterDirectory) -> anyhow::Result<()> {
        for ExecutorReply { target, receipt, .. } in &self.replies {
            let name = &target.name;
            let missing_keys = cluster.list_missing_keys(name, &receipt.keys)?;
            ensure!(
                missing_keys.is_empty(),
                "nothing was signed, because {name} has {}, and executors/{name} does not. Another copy of the cluster \
                 directory has changed the keys. Use that copy, or fetch each machine's files into executors/NAME. Copy \
                 nothing to a machine before that",
                Vec::from_iter(missing_keys.iter().map(ToString::to_string)).join(", ")
            );
        }
        Ok(())
    }
}
