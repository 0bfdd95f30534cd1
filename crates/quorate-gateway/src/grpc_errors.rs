//! Gives a code to the errors that tonic's decoder and the routers create before a service runs.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::header;
use axum::middleware::Next;
use axum::response::Response;
use quorate_api::{ApiError, CODE_TRAILER, ErrorCode};
use tonic::{Code, Status};

use crate::service::Service;

/// Returns `status` with an error code, if it lacks one and the request is its cause.
pub(crate) fn complete_status(service: &Service, status: Status) -> Status {
    let code = match status.code() {
        _ if status.metadata().contains_key(CODE_TRAILER) => return status,
        // A status with a source is a failure of the connection.
        Code::Internal if std::error::Error::source(&status).is_none() => ErrorCode::MalformedRequest,
        Code::OutOfRange => ErrorCode::RequestTooLarge,
        Code::Unimplemented => ErrorCode::UnknownPath,
        _ => return status,
    };
    let error = code.with_message(if status.message().is_empty() { code.to_description() } else { status.message() });
    service.metrics.record_error(&error);
    convert_error(error)
}

fn convert_error(error: ApiError) -> Status {
    let is_unknown_method = error.has_code(ErrorCode::UnknownPath);
    let status = Status::from(error);
    // gRPC prescribes this status for an unknown method.
    let code = if is_unknown_method { Code::Unimplemented } else { status.code() };
    Status::with_metadata(code, status.message(), status.metadata().clone())
}

/// A middleware for the responses that end a gRPC call in their headers.
pub(crate) async fn complete_response(State(service): State<Arc<Service>>, request: Request, next: Next) -> Response {
    let content_type = request.headers().get(header::CONTENT_TYPE);
    let is_grpc = content_type.is_some_and(|value| value.as_bytes().starts_with(b"application/grpc"));
    let mut response = next.run(request).await;
    if !is_grpc || response.headers().contains_key(CODE_TRAILER) {
        return response;
    }
    // The HTTP API's router gets the calls of an unknown service.
    let http_error = response.extensions_mut().remove().map(convert_error);
    let status = Status::from_header_map(response.headers()).map(|status| complete_status(&service, status));
    http_error.or(status).map_or(response, Status::into_http)
}
