//! The API of one machine, as the commands that hold the cluster's authority call it.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use quorate_client::MachineVerifier;
use quorate_config::{ClusterDirectory, DocumentReceipt, Member, PublicKey, SignedDocument, Token};
use reqwest::Url;
use rustls::crypto::aws_lc_rs::default_provider;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);

pub struct DocumentTarget {
    pub name: String,
    pub api_url: String,
    pub peer_public_key: PublicKey,
    token: Token,
    /// Accepts no certificate of another machine, which must not get `token`.
    tls_config: rustls::ClientConfig,
    /// Has the addresses of the host. It is dropped after a failure, because they may have changed.
    client: RefCell<Option<reqwest::Client>>,
}

impl DocumentTarget {
    pub fn new(cluster: &ClusterDirectory, member: &Member) -> anyhow::Result<Self> {
        let verifier = MachineVerifier::new(&cluster.read_trusted_authorities()?, Some(member.get_machine_name()));
        let tls_config = rustls::ClientConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(verifier.context("ca.pem has no certificate")?))
            .with_no_client_auth();
        Ok(Self {
            name: member.name.clone(),
            api_url: member.api_url.clone(),
            peer_public_key: member.peer_public_key,
            token: cluster.derive_apply_token(member)?,
            tls_config,
            client: RefCell::default(),
        })
    }

    /// Returns whether `document` has this machine, which a replacement ends.
    pub fn is_member(&self, document: &SignedDocument) -> bool {
        document.iter_members().any(|member| member.peer_public_key == self.peer_public_key)
    }

    pub async fn offer_document(&self, document: &SignedDocument) -> anyhow::Result<DocumentReceipt> {
        self.post_body(document.to_text()).await
    }

    /// Changes nothing at the executor. The receipt's `other_document` is the one in force there.
    pub async fn query_document(&self) -> anyhow::Result<DocumentReceipt> {
        self.post_body(String::new()).await
    }

    pub async fn is_ready(&self) -> bool {
        let response = self.send_request("/readyz", |client, url| client.get(url)).await;
        response.is_ok_and(|response| response.status().is_success())
    }

    async fn post_body(&self, body: String) -> anyhow::Result<DocumentReceipt> {
        let token = self.token.expose_secret();
        let response =
            self.send_request("/v1/cluster", |client, url| client.post(url).bearer_auth(token).body(body)).await?;
        let status = response.status();
        ensure!(status.is_success(), "{status}: {}", response.text().await?);
        Ok(response.json().await?)
    }

    async fn send_request(
        &self,
        path: &str,
        create_request: impl FnOnce(&reqwest::Client, Url) -> reqwest::RequestBuilder,
    ) -> anyhow::Result<reqwest::Response> {
        let url = Url::parse(&format!("{}{path}", self.api_url.trim_end_matches('/')))?;
        let cached_client = self.client.borrow().clone();
        let client = match cached_client {
            Some(client) => client,
            None => self.create_client(&url).await?,
        };
        let result = create_request(&client, url).send().await;
        self.client.replace(result.is_ok().then_some(client));
        Ok(result?)
    }

    /// No timeout covers the lookup of the host, which takes 5 s for each name server that is silent.
    async fn create_client(&self, url: &Url) -> anyhow::Result<reqwest::Client> {
        let mut builder = reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none());
        if let Some((host, port)) = url.domain().zip(url.port_or_known_default()) {
            let addresses = tokio::net::lookup_host((host, port)).await;
            let addresses = addresses.with_context(|| format!("the lookup of host={host} failed"))?;
            builder = builder.resolve_to_addrs(host, &Vec::from_iter(addresses));
        }
        Ok(builder.tls_backend_preconfigured(self.tls_config.clone()).timeout(CALL_TIMEOUT).build()?)
    }
}
