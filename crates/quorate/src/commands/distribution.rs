//! Takes a cluster document to the executors.

use std::process::ExitCode;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::future::{join, join_all, select_all};
use quorate_config::{ClusterDirectory, DocumentReceipt, Group, Member, SignedDocument};

use super::document_target::DocumentTarget;
use super::output::print_line;

/// The document is signed, but a quorum may still lack it.
pub const INCOMPLETE_EXIT_CODE: u8 = 3;
pub const POLLING_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Timeout {
    /// How long to wait for the executors.
    #[arg(long, global = true, value_name = "SECONDS", default_value_t = 20)]
    timeout_s: u32,
}

impl Timeout {
    pub fn compute_deadline(&self) -> Instant {
        Instant::now() + Duration::from_secs(self.timeout_s.into())
    }
}

/// Every machine and URL at which an executor may run.
pub struct Distribution {
    targets: Vec<Rc<DocumentTarget>>,
}

impl Distribution {
    pub fn new(cluster: &ClusterDirectory) -> anyhow::Result<Self> {
        let mut distribution = Self { targets: Vec::new() };
        distribution.add_members(cluster, cluster.get_document().iter_members())?;
        distribution.add_members(cluster, &cluster.list_previous_members()?)?;
        Ok(distribution)
    }

    pub fn add_members<'a>(
        &mut self,
        cluster: &ClusterDirectory,
        members: impl IntoIterator<Item = &'a Member>,
    ) -> anyhow::Result<()> {
        for member in members {
            if self.find_target(member).is_none() {
                self.targets.push(Rc::new(DocumentTarget::new(cluster, member)?));
            }
        }
        Ok(())
    }

    pub fn get_targets(&self) -> &[Rc<DocumentTarget>] {
        &self.targets
    }

    /// Returns the target with the machine and the URL of `member`.
    pub fn find_target(&self, member: &Member) -> Option<&DocumentTarget> {
        let mut targets = self.targets.iter().map(Rc::as_ref);
        targets.find(|target| target.peer_public_key == member.peer_public_key && target.api_url == member.api_url)
    }

    /// Offers `document` until an executor of each group knows that no quorum can lack it. Prints the result, and returns the exit code.
    ///
    /// A machine that `document` replaces gets it once, which ends its process. It may be compromised, so its receipt
    /// does not count.
    pub async fn distribute_document(&self, document: &SignedDocument, timeout: &Timeout) -> anyhow::Result<ExitCode> {
        let (id, deadline) = (document.get_id(), timeout.compute_deadline());
        let waits = document.groups.iter().map(|group| self.wait_for_group(group, document, deadline));
        let replaced_targets = self.targets.iter().filter(|target| !target.is_member(document));
        let offers = replaced_targets.map(|target| target.offer_document(document));
        let mut problems = join(join_all(waits), join_all(offers)).await.0.concat();
        if problems.is_empty() {
            print_line(format_args!("Document {id} is in force, and no quorum lacks it."))?;
            return Ok(ExitCode::SUCCESS);
        }
        problems.sort();
        print_line(format_args!("NOT COMPLETE: a quorum may still lack document {id}. Repeat the command."))?;
        problems.iter().try_for_each(print_line)?;
        Ok(INCOMPLETE_EXIT_CODE.into())
    }

    /// Returns nothing once an executor of `group` knows that no quorum can lack `document`, or else each one's problem.
    async fn wait_for_group(&self, group: &Group, document: &SignedDocument, deadline: Instant) -> Vec<String> {
        let is_in_group = |target: &&Rc<DocumentTarget>| {
            group.executors.iter().any(|member| member.peer_public_key == target.peer_public_key)
        };
        let targets = self.targets.iter().filter(is_in_group);
        let mut calls = Vec::from_iter(targets.map(|target| Box::pin(wait_for_members(target, document, deadline))));
        assert!(!calls.is_empty(), "no target is a member of group {}", group.name);
        let mut problems = Vec::new();
        while !calls.is_empty() {
            let (result, _, other_calls) = select_all(calls).await;
            let Err(problem) = result else { return Vec::new() };
            problems.push(format!("  {problem:#}"));
            calls = other_calls;
        }
        problems
    }
}

async fn wait_for_members(target: &DocumentTarget, document: &SignedDocument, deadline: Instant) -> anyhow::Result<()> {
    loop {
        let result = target.offer_document(document).await.and_then(check_receipt);
        if result.is_ok() || Instant::now() >= deadline {
            return result.with_context(|| target.name.clone());
        }
        tokio::time::sleep(POLLING_INTERVAL).await;
    }
}

fn check_receipt(receipt: DocumentReceipt) -> anyhow::Result<()> {
    ensure!(receipt.other_document.is_none(), "{}", receipt.error.as_deref().unwrap_or("it has a later document"));
    ensure!(
        receipt.awaited_executors.is_empty(),
        "it has the document, and waits for {}",
        receipt.awaited_executors.join(", ")
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Read, Write};
    use std::net::TcpListener;

    use quorate_config::{ClusterPlan, Machine, initialize_cluster};

    use super::*;

    /// Answers every request with a receipt that awaits no executor. Returns its port.
    fn start_server() -> u16 {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (port, body) =
            (listener.local_addr().unwrap().port(), serde_json::json!(DocumentReceipt::default()).to_string());
        std::thread::spawn(move || {
            for mut reader in listener.incoming().flatten().map(BufReader::new) {
                let lines = (&mut reader).lines().map_while(Result::ok).take_while(|line| !line.is_empty());
                let length = lines.filter_map(|line| line.strip_prefix("content-length: ")?.parse().ok()).last();
                _ = reader.read_exact(&mut vec![0; length.unwrap_or(0)]);
                _ = write!(reader.get_mut(), "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{body}");
            }
        });
        port
    }

    /// Only the first executor, main-1, answers. The others' ports accept connections and stay silent.
    fn create_cluster() -> (ClusterDirectory, tempfile::TempDir, [TcpListener; 2]) {
        let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let ports = listeners.iter().map(|listener| listener.local_addr().unwrap().port());
        let mut text = "ledger = { submission_address = '127.0.0.1:1', feed_address = '127.0.0.1:2' }\n".to_owned();
        text += "regions.main.ledger_rtt_ms = 1\n";
        for (number, port) in (1..).zip([start_server()].into_iter().chain(ports)) {
            text += &format!("[[regions.main.machines]]\naddress = '127.0.0.1'\napi_port = {port}\n");
            text += &format!("peer_port = {number}\ncatch_up_port = {number}\n");
        }
        let directory = tempfile::tempdir().unwrap();
        initialize_cluster(&ClusterPlan::parse(&text).unwrap(), directory.path()).unwrap();
        (ClusterDirectory::open(directory.path()).unwrap(), directory, listeners)
    }

    #[tokio::test]
    async fn receipt_of_a_replaced_machine_does_not_complete_the_distribution() {
        let (mut cluster, _directory, _listeners) = create_cluster();
        let distribution = Distribution::new(&cluster).unwrap();
        let exit_code = distribution.distribute_document(cluster.get_document(), &Timeout { timeout_s: 60 }).await;
        assert_eq!(exit_code.unwrap(), ExitCode::SUCCESS);
        cluster.replace_machine("main-1", &Machine::from_address("127.0.0.2".parse().unwrap())).unwrap();
        let exit_code = distribution.distribute_document(cluster.get_document(), &Timeout { timeout_s: 0 }).await;
        assert_eq!(exit_code.unwrap(), INCOMPLETE_EXIT_CODE.into());
    }

    #[test]
    fn lookup_that_outlasts_the_timeout_of_a_call_does_not_fail_it() {
        let (cluster, _directory, _listeners) = create_cluster();
        let member = cluster.get_configs()[0].get_own_member();
        let member = Member { api_url: member.api_url.replace("127.0.0.1", "localhost"), ..member.clone() };
        let runtime =
            tokio::runtime::Builder::new_current_thread().enable_all().max_blocking_threads(1).build().unwrap();
        let target = DocumentTarget::new(&cluster, &member).unwrap();
        // A lookup runs on the blocking thread.
        runtime.spawn_blocking(|| std::thread::sleep(Duration::from_secs(3)));
        runtime.block_on(target.offer_document(cluster.get_document())).unwrap();
    }
}
