//! What the HTTP clients for nodes and for sending services have in common.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use reqwest::Url;
use reqwest::header::{HeaderMap, HeaderValue, USER_AGENT};
use rustls_platform_verifier::Verifier;

use super::redaction::describe_url;

pub(super) const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Load balancers drop an idle connection silently, commonly after 60 s.
pub(super) const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(30);

/// Trusts the system's roots and Mozilla's, because a minimal image has none of its own.
static TLS_CONFIG: LazyLock<Result<rustls::ClientConfig, rustls::Error>> = LazyLock::new(|| {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let roots = webpki_root_certs::TLS_SERVER_ROOT_CERTS.iter().cloned();
    let verifier = Arc::new(Verifier::new_with_extra_roots(roots, Arc::clone(&provider))?);
    let builder = rustls::ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
    Ok(builder.dangerous().with_custom_certificate_verifier(verifier).with_no_client_auth())
});

pub(super) fn get_tls_config() -> io::Result<rustls::ClientConfig> {
    TLS_CONFIG.clone().map_err(io::Error::other)
}

/// Returns the configured `headers` of `url`, with a User-Agent, which providers' firewalls require.
pub(super) fn create_headers(url: &Url, headers: &BTreeMap<String, String>) -> io::Result<HeaderMap> {
    let parse_header = |(name, value): (&String, &String)| Some((name.parse().ok()?, value.parse().ok()?));
    let headers: Option<HeaderMap> = headers.iter().map(parse_header).collect();
    let mut headers = headers.ok_or_else(|| io::Error::other(format!("invalid headers of {}", describe_url(url))))?;
    headers.entry(USER_AGENT).or_insert(HeaderValue::from_static(concat!("quorate/", env!("CARGO_PKG_VERSION"))));
    Ok(headers)
}
