//! An HTTP client whose abandoned requests leave nothing for the kernel to retransmit.

use std::io;
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HeaderMap, HeaderValue};
use hyper::{Method, Request, StatusCode, Uri};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use parking_lot::Mutex;
use percent_encoding::percent_decode_str;
use reqwest::Url;
use serde_json::Value;
use socket2::SockRef;
use tokio::net::TcpStream;
use tower::util::MapResponse;

use super::http_defaults::{CONNECT_TIMEOUT, IDLE_CONNECTION_TIMEOUT, get_tls_config};
use super::resolver::CachingResolver;
use super::rpc::CallError;

const MAX_RESPONSE_BYTES: usize = 1 << 20;
/// A paused process resets nothing, so the kernel must give up by itself. It counts this from its first retransmission
/// timeout, and a second one takes at least 400 ms more.
const TCP_USER_TIMEOUT: Duration = Duration::from_millis(100);

type Socket = TokioIo<TcpStream>;
type Connector = HttpsConnector<MapResponse<HttpConnector<CachingResolver>, fn(Socket) -> Socket>>;

/// It speaks only HTTP/1.1, where dropping a request closes its connection.
pub(super) struct AbortableClient {
    client: Mutex<Client<Connector, Full<Bytes>>>,
    connector: Connector,
    uri: Uri,
    headers: HeaderMap,
}

/// After an ordinary close, the kernel would go on sending the unacknowledged bytes for minutes.
fn enable_reset_on_close(socket: Socket) -> Socket {
    SockRef::from(socket.inner()).set_linger(Some(Duration::ZERO)).expect("a TCP socket has SO_LINGER");
    socket
}

fn create_client(connector: &Connector) -> Client<Connector, Full<Bytes>> {
    let mut builder = Client::builder(TokioExecutor::new());
    builder.pool_timer(TokioTimer::new()).pool_idle_timeout(IDLE_CONNECTION_TIMEOUT).build(connector.clone())
}

impl AbortableClient {
    /// Every request goes to `url` with `headers`.
    pub fn new(url: &Url, mut headers: HeaderMap) -> io::Result<Self> {
        let mut connector = HttpConnector::new_with_resolver(CachingResolver::default());
        connector.enforce_http(false);
        connector.set_nodelay(true);
        connector.set_tcp_user_timeout(Some(TCP_USER_TIMEOUT));
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        let connector = HttpsConnectorBuilder::new()
            .with_tls_config(get_tls_config()?)
            .https_or_http()
            .enable_http1()
            .wrap_connector(MapResponse::new(connector, enable_reset_on_close as fn(_) -> _));

        headers.entry(CONTENT_TYPE).or_insert(HeaderValue::from_static("application/json"));
        let mut url = url.clone();
        if !url.username().is_empty() || url.password().is_some() {
            let credentials = format!("{}:{}", url.username(), url.password().unwrap_or_default());
            let value = format!("Basic {}", BASE64_STANDARD.encode(Vec::from_iter(percent_decode_str(&credentials))));
            headers.insert(AUTHORIZATION, value.try_into().map_err(io::Error::other)?);
            url.set_username("").and(url.set_password(None)).expect("the URL has a host");
        }
        Ok(Self {
            client: Mutex::new(create_client(&connector)),
            connector,
            uri: url.as_str().parse().map_err(io::Error::other)?,
            headers,
        })
    }

    /// Closes the idle connections, which may all be dead if one request had no response.
    pub fn discard_connections(&self) {
        *self.client.lock() = create_client(&self.connector);
    }

    pub async fn post_json(&self, body: Value) -> Result<(StatusCode, String), CallError> {
        let mut request = Request::new(Full::from(body.to_string()));
        (*request.method_mut(), *request.uri_mut()) = (Method::POST, self.uri.clone());
        *request.headers_mut() = self.headers.clone();
        let response = self.client.lock().request(request);
        let response = response.await.map_err(|error| CallError::from_cause(&error))?;
        let status = response.status();
        let body = Limited::new(response.into_body(), MAX_RESPONSE_BYTES).collect().await;
        let body = body.map_err(|error| CallError::from_cause(&*error))?.to_bytes();
        Ok((status, String::from_utf8_lossy(&body).into_owned()))
    }
}

#[cfg(test)]
mod tests {
    use socket2::SockFilter;

    use super::*;

    #[test]
    fn kernel_ends_a_request_whose_packets_are_lost() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        // The program drops packets of over 100 bytes, so only the handshake passes.
        let program = [(0x80, 0, 0), (0x25, 1, 100), (0x06, 0, 0), (0x06, 0, u32::MAX)];
        let program = program.map(|(code, false_offset, value)| SockFilter::new(code, 0, false_offset, value));
        SockRef::from(&listener).attach_filter(&program).unwrap();
        let url = Url::parse(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let client = AbortableClient::new(&url, HeaderMap::new()).unwrap();
            let result = tokio::time::timeout(Duration::from_secs(30), client.post_json("0".repeat(200).into())).await;
            assert!(result.expect("the kernel is still retransmitting").is_err());
        });
    }
}
