//! The gRPC connections to the executors of other groups.

use std::time::Duration;

use quorate_api::limits::HTTP2_WINDOW_BYTES;
use quorate_api::proto::executor_client::ExecutorClient;
use quorate_api::{ApiError, ErrorCode};
use quorate_config::ForwardingTarget;
use tonic::Request;
use tonic::metadata::AsciiMetadataValue;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint};

use super::Forwarder;

/// For a connection together with the first response on it.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);
/// A connection with an open call gets an HTTP/2 ping after this much silence, and ends after as much again.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_millis(2_500);
/// On a shared connection, the windows of all permitted streams fit that of the connection, so a reader that stalls
/// blocks no other.
const SHARED_STREAM_WINDOW_BYTES: u32 = 512 << 10;
const SHARED_CONNECTION_WINDOW_BYTES: u32 = 1 << 30;

pub(super) type GrpcClient = ExecutorClient<Channel>;

pub(super) fn create_request<T>(message: T, authorization: &AsciiMetadataValue) -> Request<T> {
    let mut request = Request::new(message);
    request.metadata_mut().insert("authorization", authorization.clone());
    request
}

pub(super) async fn wait_for_response<T>(
    response: impl Future<Output = Result<tonic::Response<T>, tonic::Status>>,
) -> Result<T, ApiError> {
    let report_timeout = |_| ErrorCode::Unreachable.with_message(format_args!("no response in {RESPONSE_TIMEOUT:?}"));
    Ok(tokio::time::timeout(RESPONSE_TIMEOUT, response).await.map_err(report_timeout)??.into_inner())
}

fn create_client(channel: Channel) -> GrpcClient {
    ExecutorClient::new(channel).max_decoding_message_size(usize::MAX)
}

impl Forwarder {
    /// Returns a client with a connection of its own, which its first call opens.
    pub(super) fn create_exclusive_client(&self, target: &ForwardingTarget) -> Result<GrpcClient, ApiError> {
        let endpoint = self.create_endpoint(target)?.initial_stream_window_size(HTTP2_WINDOW_BYTES);
        Ok(create_client(endpoint.initial_connection_window_size(HTTP2_WINDOW_BYTES).connect_lazy()))
    }

    pub(super) fn get_shared_client(&self, target: &ForwardingTarget) -> Result<GrpcClient, ApiError> {
        let mut channels = self.channels.lock();
        if channels.get(&target.name).is_none_or(|(cached, _)| cached != target) {
            let endpoint = self.create_endpoint(target)?.initial_stream_window_size(SHARED_STREAM_WINDOW_BYTES);
            let channel = endpoint.initial_connection_window_size(SHARED_CONNECTION_WINDOW_BYTES).connect_lazy();
            channels.insert(target.name.clone(), (target.clone(), channel));
        }
        Ok(create_client(channels[&target.name].1.clone()))
    }

    /// The token goes only to the machine that the cluster document names. Plain HTTP is confined to loopback.
    fn create_endpoint(&self, target: &ForwardingTarget) -> Result<Endpoint, ApiError> {
        let report_error = |error| ErrorCode::Unreachable.with_message(error);
        quorate_api::config::client_config::parse_api_host("the URL after [[route]]", &target.url)
            .map_err(|error| ErrorCode::Unreachable.with_message(error))?;
        let endpoint = Endpoint::from_shared(target.url.clone())
            .map_err(report_error)?
            .connect_timeout(RESPONSE_TIMEOUT)
            .http2_keep_alive_interval(KEEP_ALIVE_INTERVAL)
            .keep_alive_timeout(KEEP_ALIVE_INTERVAL);
        if !target.url.starts_with("https:") {
            return Ok(endpoint);
        }
        let tls_config = ClientTlsConfig::new().ca_certificate(Certificate::from_pem(&self.ca_pem));
        endpoint.tls_config(tls_config.domain_name(&target.machine_name)).map_err(report_error)
    }
}
