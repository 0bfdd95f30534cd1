//! Sends triggers as JSON over HTTP, as a bot without an SDK does: to a local executor, and after a failure to the
//! next one. It does not hedge.

use std::sync::Arc;

use anyhow::Context;
use bytes::Bytes;
use http::header::{AUTHORIZATION, CONTENT_TYPE};
use http::{HeaderValue, Request, StatusCode, Uri};
use http_body_util::{BodyExt, Full};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use quorate_client::{ClientOptions, Intent};
use quorate_types::{Signature, Slot};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use super::bot::{CALL_TIMEOUT, convert_refusal};
use super::call_table::{CallId, CallTable};
use super::http_connector::BotConnector;
use crate::load::history::{Response, SignaturePrefix};

/// Further triggers of one bot are rejected while this many wait.
const MAX_WAITING_COUNT: usize = 20_000;

pub(super) struct HttpTransport {
    client: Client<HttpsConnector<BotConnector>, Full<Bytes>>,
    /// By executor index.
    uris: Vec<Uri>,
    /// The executors in the bot's region, or all if it has none.
    local_indexes: Vec<usize>,
    authorization: HeaderValue,
    waiting_permits: Semaphore,
    runtime: Handle,
}

#[derive(serde::Deserialize)]
#[serde(tag = "status", rename_all = "snake_case")]
enum FinalBody {
    Submitted { signature: String, slot: Slot, conflict: Option<bool> },
    Refused { reason: String },
}

impl HttpTransport {
    pub fn new(options: &ClientOptions, is_http2: bool) -> anyhow::Result<Self> {
        let mut roots = rustls::RootCertStore::empty();
        for certificate in CertificateDer::pem_slice_iter(options.ca_pem.as_deref().unwrap_or_default().as_bytes()) {
            roots.add(certificate?)?;
        }
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let tls_builder =
            rustls::ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
        let tls_config = tls_builder.with_root_certificates(roots).with_no_client_auth();
        let tcp_connector = BotConnector::new(options)?;
        let builder = HttpsConnectorBuilder::new().with_tls_config(tls_config).https_or_http();
        let connector = match is_http2 {
            true => builder.enable_http2().wrap_connector(tcp_connector),
            false => builder.enable_http1().wrap_connector(tcp_connector),
        };
        let uris = options
            .endpoints
            .iter()
            .map(|endpoint| format!("{}/v1/intents", endpoint.url.trim_end_matches('/')).parse());
        let mut local_indexes: Vec<_> = (0..options.endpoints.len()).collect();
        let is_local = |index: &usize| Some(&options.endpoints[*index].region) == options.region.as_ref();
        if local_indexes.iter().any(is_local) {
            local_indexes.retain(is_local);
        }
        Ok(Self {
            client: Client::builder(TokioExecutor::new()).http2_only(is_http2).build(connector),
            uris: uris.collect::<Result<_, _>>().context("invalid endpoint URL")?,
            local_indexes,
            authorization: format!("Bearer {}", options.token.expose_secret()).parse()?,
            waiting_permits: Semaphore::new(MAX_WAITING_COUNT),
            runtime: Handle::current(),
        })
    }

    /// Starts a task that finishes the call `id`, and returns the executor that gets the request first.
    pub fn fire_request(
        self: &Arc<Self>,
        intent: &Intent,
        first_index: Option<usize>,
        calls: Arc<CallTable>,
        id: CallId,
    ) -> usize {
        let first_index = first_index.unwrap_or(self.local_indexes[(id.0 >> 8) as usize % self.local_indexes.len()]);
        let (transport, body) = (self.clone(), Bytes::from(quorate_api::format_intent_json(intent).to_string()));
        self.runtime.spawn(async move {
            let Ok(_permit) = transport.waiting_permits.try_acquire() else {
                return calls.finish_call(id, Response::Rejected, None);
            };
            let result = tokio::time::timeout(CALL_TIMEOUT, transport.post_with_failover(body, first_index)).await;
            let (response, executor_index) = result.unwrap_or((Response::Unanswered, None));
            calls.finish_call(id, response, executor_index);
        });
        first_index
    }

    async fn post_with_failover(&self, body: Bytes, first_index: usize) -> (Response, Option<usize>) {
        let mut indexes: Vec<_> = (0..self.uris.len()).collect();
        indexes.sort_by_key(|index| (*index != first_index, !self.local_indexes.contains(index)));
        let mut failure = Response::Rejected;
        for index in indexes {
            match self.post_request(index, body.clone()).await {
                Some((StatusCode::OK, body)) => {
                    return (parse_final_body(&body).unwrap_or(Response::Unanswered), Some(index));
                }
                Some((StatusCode::ACCEPTED, _)) => return (Response::Pending, Some(index)),
                Some((StatusCode::SERVICE_UNAVAILABLE, _)) => {}
                // Every executor works on every intent, so a failover would only multiply an overload.
                Some((StatusCode::TOO_MANY_REQUESTS, _)) => break,
                Some((status, _)) if status.is_client_error() && failure == Response::Rejected => {
                    return (Response::Invalid, Some(index));
                }
                _ => failure = Response::Unanswered,
            }
        }
        (failure, None)
    }

    /// Returns `None` if the request may have been sent and has no response. A failed connect counts as status 503.
    async fn post_request(&self, executor_index: usize, body: Bytes) -> Option<(StatusCode, Bytes)> {
        let request = Request::post(&self.uris[executor_index])
            .header(AUTHORIZATION, &self.authorization)
            .header(CONTENT_TYPE, "application/json")
            .body(Full::new(body));
        match self.client.request(request.expect("the URI and the headers are parsed")).await {
            Ok(response) => Some((response.status(), response.into_body().collect().await.ok()?.to_bytes())),
            Err(error) => error.is_connect().then(|| (StatusCode::SERVICE_UNAVAILABLE, Bytes::new())),
        }
    }
}

fn parse_final_body(body: &[u8]) -> Option<Response> {
    Some(match serde_json::from_slice(body).ok()? {
        FinalBody::Submitted { signature, slot, conflict } => {
            let signature = Signature(bs58::decode(signature).into_vec().ok()?.try_into().ok()?);
            Response::Submitted {
                signature: SignaturePrefix::from_signature(&signature),
                slot,
                is_conflict: conflict == Some(true),
            }
        }
        FinalBody::Refused { reason } => convert_refusal(&reason),
    })
}
