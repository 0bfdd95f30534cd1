//! Takes a cluster document to the executors.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::future::{join_all, select_all};
use quorate_config::{AuthorityKey, ClusterDirectory, DocumentReceipt, GroupId, SignedDocument, Token};

use super::output::print_line;

/// The document is signed, but a quorum may still lack it.
pub const INCOMPLETE_EXIT_CODE: u8 = 3;
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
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

#[derive(PartialEq)]
struct Target {
    group: GroupId,
    name: String,
    url: String,
    token: Token,
}

pub struct Distribution {
    client: reqwest::Client,
    authority_key: AuthorityKey,
    targets: Vec<Target>,
}

impl Distribution {
    pub fn new(cluster: &ClusterDirectory) -> anyhow::Result<Self> {
        let authorities = reqwest::Certificate::from_pem_bundle(cluster.read_trusted_authorities()?.as_bytes())?;
        let client = reqwest::Client::builder().no_proxy().tls_certs_only(authorities).timeout(CALL_TIMEOUT).build()?;
        let mut distribution = Self { client, authority_key: cluster.load_authority_key()?, targets: Vec::new() };
        distribution.add_members(cluster)?;
        Ok(distribution)
    }

    /// Adds the addresses of the directory's present document.
    pub fn add_members(&mut self, cluster: &ClusterDirectory) -> anyhow::Result<()> {
        let groups = cluster.get_document().groups.iter();
        for (group, member) in groups.flat_map(|group| group.executors.iter().map(|member| (group.name, member))) {
            let url = format!("{}/v1/cluster", member.api_url.trim_end_matches('/'));
            let target = Target { group, name: member.name.clone(), url, token: cluster.derive_apply_token(member)? };
            if !self.targets.contains(&target) {
                self.targets.push(target);
            }
        }
        Ok(())
    }

    /// Offers `document` to every executor once. Returns each one's name with its reply.
    pub async fn offer_document(&self, document: &SignedDocument) -> Vec<(&str, anyhow::Result<DocumentReceipt>)> {
        let receipts = join_all(self.targets.iter().map(|target| self.post_document(target, document))).await;
        self.targets.iter().map(|target| target.name.as_str()).zip(receipts).collect()
    }

    /// Offers `document` to the executor `name`, and returns whether it reports an intact disk.
    pub async fn is_intact_member(&self, name: &str, document: &SignedDocument) -> bool {
        let Some(target) = self.targets.iter().rfind(|target| target.name == name) else { return false };
        self.post_document(target, document).await.is_ok_and(|receipt| receipt.is_intact_member)
    }

    /// Returns the executors' documents that `document` does not cover.
    pub async fn list_foreign_documents(&self, document: &SignedDocument) -> Vec<SignedDocument> {
        let receipts = self.offer_document(document).await.into_iter().filter_map(|(_, receipt)| receipt.ok());
        let parse_document =
            |receipt: DocumentReceipt| SignedDocument::parse(&receipt.other_document?, &self.authority_key).ok();
        let mut others = Vec::from_iter(receipts.filter_map(parse_document));
        others.retain(|other| !document.get_lineage().covers(other.get_id()));
        others.sort_by_key(SignedDocument::get_id);
        others.dedup_by_key(|other| other.get_id());
        others
    }

    /// Offers `document` until an executor of each group knows that no quorum can lack it. Prints the result, and returns the exit code.
    pub async fn distribute_document(&self, document: &SignedDocument, timeout: &Timeout) -> anyhow::Result<ExitCode> {
        let (id, deadline) = (document.get_id(), timeout.compute_deadline());
        let waits = document.groups.iter().map(|group| self.wait_for_group(group.name, document, deadline));
        let mut problems = join_all(waits).await.concat();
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
    async fn wait_for_group(&self, group: GroupId, document: &SignedDocument, deadline: Instant) -> Vec<String> {
        let targets = self.targets.iter().filter(|target| target.group == group);
        let mut calls =
            Vec::from_iter(targets.map(|target| Box::pin(self.wait_for_members(target, document, deadline))));
        let mut problems = Vec::new();
        while !calls.is_empty() {
            let (result, _, other_calls) = select_all(calls).await;
            let Err(problem) = result else { return Vec::new() };
            problems.push(format!("  {problem:#}"));
            calls = other_calls;
        }
        problems
    }

    async fn wait_for_members(
        &self,
        target: &Target,
        document: &SignedDocument,
        deadline: Instant,
    ) -> anyhow::Result<()> {
        loop {
            let result = self.post_document(target, document).await.and_then(check_receipt);
            if result.is_ok() || Instant::now() >= deadline {
                return result.with_context(|| target.name.clone());
            }
            tokio::time::sleep(POLLING_INTERVAL).await;
        }
    }

    async fn post_document(&self, target: &Target, document: &SignedDocument) -> anyhow::Result<DocumentReceipt> {
        let request = self.client.post(&target.url).bearer_auth(target.token.expose_secret());
        let response = request.body(document.to_text()).send().await?;
        let status = response.status();
        ensure!(status.is_success(), "{status}: {}", response.text().await?);
        Ok(response.json().await?)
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
