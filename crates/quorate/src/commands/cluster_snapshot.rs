//! What the running executors hold. A command compares the cluster directory with that before it signs or offers a document.

use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use quorate_config::{ClusterDirectory, DocumentReceipt, Group, Member, PendingChanges, SignedDocument};

use super::distribution::{Distribution, POLLING_INTERVAL};
use super::document_target::DocumentTarget;
use super::output::print_line;

/// How long a change of limits or tokens waits for further replies after those of one group's quorum.
const GRACE_PERIOD: Duration = Duration::from_millis(500);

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
        let (mut snapshot, mut visited_count) = (Self { replies: Vec::new() }, 0);
        while visited_count < distribution.get_targets().len() {
            let mut targets = distribution.get_targets()[visited_count..].to_vec();
            visited_count += targets.len();
            targets.retain(|target| is_asked(target));
            let receipts = join_all(targets.iter().map(|target| target.query_document())).await;
            for (target, receipt) in targets.into_iter().zip(receipts) {
                let Ok(receipt) = receipt else { continue };
                snapshot.add_reply(cluster, distribution, target, receipt)?;
            }
        }
        Ok(snapshot)
    }

    /// Asks each target until it replies. Returns once every first call has ended, and a quorum of each group has replied or
    /// `deadline` has passed. One executor of any quorum holds each document that is in force.
    ///
    /// A change that only needs a new document, such as a revocation, waits for no dead group or slow host: the function
    /// returns [`GRACE_PERIOD`] after the replies of one group's quorum, unless `is_takeover`.
    pub async fn collect_from_quorums(
        cluster: &ClusterDirectory,
        distribution: &mut Distribution,
        pending: &PendingChanges,
        is_takeover: bool,
        deadline: Instant,
    ) -> anyhow::Result<Self> {
        let query_target = async |target: Rc<DocumentTarget>, is_retry: bool| {
            if is_retry {
                tokio::time::sleep(POLLING_INTERVAL).await;
            }
            (target.query_document().await, target, is_retry)
        };
        let (mut snapshot, mut calls) = (Self { replies: Vec::new() }, FuturesUnordered::new());
        let (mut started_count, mut ended_count, mut grace_deadline) = (0, 0, None);
        loop {
            let targets = distribution.get_targets();
            calls.extend(targets[started_count..].iter().map(|target| query_target(Rc::clone(target), false)));
            started_count = targets.len();
            let groups = &cluster.get_document().groups;
            let quorum_count = groups.iter().filter(|group| snapshot.has_quorum(group)).count();
            if ended_count == started_count && (quorum_count == groups.len() || Instant::now() >= deadline) {
                return Ok(snapshot);
            }
            let has_change = !pending.changes.is_empty()
                || snapshot.replies.iter().any(|reply| reply.document.get_id() != cluster.get_document().get_id());
            if quorum_count > 0 && has_change && !is_takeover && pending.moved_executors.is_empty() {
                grace_deadline.get_or_insert_with(|| tokio::time::Instant::now() + GRACE_PERIOD);
            }
            let call = match grace_deadline {
                Some(grace_deadline) => tokio::time::timeout_at(grace_deadline, calls.next()).await.unwrap_or(None),
                None => calls.next().await,
            };
            let Some((result, target, is_retry)) = call else { return Ok(snapshot) };
            ended_count += usize::from(!is_retry);
            match result {
                Ok(receipt) => snapshot.add_reply(cluster, distribution, target, receipt)?,
                Err(_) => calls.push(query_target(target, true)),
            }
        }
    }

    fn add_reply(
        &mut self,
        cluster: &ClusterDirectory,
        distribution: &mut Distribution,
        target: Rc<DocumentTarget>,
        receipt: DocumentReceipt,
    ) -> anyhow::Result<()> {
        let text = receipt.other_document.as_deref().unwrap_or_default();
        let document = SignedDocument::parse(text, &cluster.load_authority_key()?)
            .with_context(|| format!("nothing was signed, because the document of {} is unreadable", target.name))?;
        if !cluster.get_document().get_lineage().covers(document.get_id()) {
            distribution.add_members(cluster, document.iter_members())?;
        }
        self.replies.push(ExecutorReply { target, document, receipt });
        Ok(())
    }

    fn has_quorum(&self, group: &Group) -> bool {
        let has_replied = |member: &&Member| self.replies.iter().any(|reply| reply.target.name == member.name);
        group.executors.iter().filter(has_replied).count() >= group.topology.get_quorum_size()
    }

    /// Gives the directories of the executors that have not replied the keys of the others, which [`Self::check_keys`] has checked.
    pub fn share_keys(&self, cluster: &mut ClusterDirectory) -> anyhow::Result<()> {
        let names = Vec::from_iter(self.replies.iter().map(|reply| reply.target.name.as_str()));
        for name in cluster.share_keys(&names)? {
            print_line(format_args!("executors/{name} had outdated keys, and now has those of the other executors."))?;
        }
        Ok(())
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

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use quorate_config::{ClusterPlan, initialize_cluster};

    use super::*;

    /// Answers every query with `document`.
    fn start_server(listener: TcpListener, document: &SignedDocument) {
        let receipt = DocumentReceipt { other_document: Some(document.to_text()), ..DocumentReceipt::default() };
        let body = serde_json::json!(receipt).to_string();
        std::thread::spawn(move || {
            for mut reader in listener.incoming().flatten().map(BufReader::new) {
                (&mut reader).lines().map_while(Result::ok).take_while(|line| !line.is_empty()).for_each(drop);
                _ = write!(reader.get_mut(), "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{body}");
            }
        });
    }

    /// Two executors of g0 reply, the lookup of the third one's host never ends, and those of g1 are silent.
    #[test]
    fn revocation_waits_for_no_dead_group_and_no_slow_host() {
        let mut listeners = Vec::from_iter((0..6).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()));
        let mut text = "ledger = { submission_address = '127.0.0.1:1', feed_address = '127.0.0.1:2' }\n".to_owned();
        text += "regions.main.ledger_rtt_ms = 1\n";
        for (index, listener) in listeners.iter().enumerate() {
            let (port, number, group) = (listener.local_addr().unwrap().port(), index + 1, index / 3);
            text += &format!("[[regions.main.machines]]\naddress = '127.0.0.1'\napi_port = {port}\n");
            text += &format!("peer_port = {number}\ncatch_up_port = {number}\ngroup = 'g{group}'\n");
            text += if index == 2 { "api_host = 'localhost'\n" } else { "" };
        }
        let directory = tempfile::tempdir().unwrap();
        initialize_cluster(&ClusterPlan::parse(&text).unwrap(), directory.path()).unwrap();
        let mut cluster = ClusterDirectory::open(directory.path()).unwrap();
        listeners.drain(..2).for_each(|listener| start_server(listener, cluster.get_document()));
        cluster.revoke_token("bot").unwrap();

        let runtime =
            tokio::runtime::Builder::new_current_thread().enable_all().max_blocking_threads(1).build().unwrap();
        // A lookup needs the blocking thread, which waits until `_sender` is dropped.
        let (_sender, receiver) = std::sync::mpsc::channel::<()>();
        runtime.spawn_blocking(move || receiver.recv());
        let (mut distribution, pending) =
            (Distribution::new(&cluster).unwrap(), cluster.read_pending_changes().unwrap());
        let mut collect_replies = |is_takeover, timeout_s| {
            let deadline = Instant::now() + Duration::from_secs(3600);
            let call =
                ClusterSnapshot::collect_from_quorums(&cluster, &mut distribution, &pending, is_takeover, deadline);
            runtime.block_on(async { tokio::time::timeout(Duration::from_secs(timeout_s), call).await })
        };
        assert_eq!(collect_replies(false, 30).unwrap().unwrap().replies.len(), 2);
        assert!(collect_replies(true, 2).is_err(), "a takeover waits for every group");
    }
}
