//! `grpc.health.v1`, for load balancers and orchestrators. It gives the answer of `GET /readyz`, and needs no token.

use std::sync::Arc;

use futures::stream::Empty;
use tonic::{Request, Response, Status};
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_server::{Health, HealthServer};
use tonic_health::pb::{HealthCheckRequest, HealthCheckResponse};

use crate::service::Service;

/// A request has only a service's name.
const MAX_REQUEST_BYTES: usize = 1_024;

pub(crate) fn create_router(service: Arc<Service>) -> axum::Router {
    let server = HealthServer::new(HealthService(service)).max_decoding_message_size(MAX_REQUEST_BYTES);
    axum::Router::new().route_service("/grpc.health.v1.Health/{method}", server)
}

struct HealthService(Arc<Service>);

#[tonic::async_trait]
impl Health for HealthService {
    type WatchStream = Empty<Result<HealthCheckResponse, Status>>;

    async fn check(&self, request: Request<HealthCheckRequest>) -> Result<Response<HealthCheckResponse>, Status> {
        if !["", "quorate.v1.Executor"].contains(&request.get_ref().service.as_str()) {
            return Err(Status::not_found("service: expected \"\" or \"quorate.v1.Executor\""));
        }
        let status = if self.0.is_ready() { ServingStatus::Serving } else { ServingStatus::NotServing };
        Ok(Response::new(HealthCheckResponse { status: status.into() }))
    }

    async fn watch(&self, _: Request<HealthCheckRequest>) -> Result<Response<Self::WatchStream>, Status> {
        Err(Status::unimplemented("a connection without a token is closed after 5 s; use Check"))
    }
}
