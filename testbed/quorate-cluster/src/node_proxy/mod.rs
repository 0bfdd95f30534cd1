//! A JSON-RPC proxy between each executor and the validator, which makes the executor's node misbehave on request.
//!
//! A `GET` of a proxy's URL returns the number of calls of each method so far.

mod fault;
mod node;
mod padding;

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::sync::Arc;

use anyhow::Result;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::serve::ListenerExt;
use axum::{Json, Router};
use serde_json::Value;
use tokio::runtime::Runtime;

pub use self::fault::NodeFault;
use self::node::ProxiedNode;
use crate::groups::ExecutorNumbers;

/// Dropping it closes the ports.
pub(crate) struct NodeProxies {
    runtime: Runtime,
    /// By executor number.
    nodes: Vec<(SocketAddr, Arc<ProxiedNode>)>,
}

impl NodeProxies {
    /// Listens on loopback for each executor. The validator need not be running.
    pub fn start(validator_address: SocketAddr, executor_count: usize) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .thread_name("node-proxy")
            .enable_all()
            .build()?;
        let client = reqwest::Client::builder().no_proxy().build()?;
        let start_proxy = |_| {
            let _context = runtime.enter();
            let node = Arc::new(ProxiedNode::new(client.clone(), format!("http://{validator_address}")));
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
            listener.set_nonblocking(true)?;
            let address = listener.local_addr()?;
            let listener = tokio::net::TcpListener::from_std(listener)?.tap_io(|stream| drop(stream.set_nodelay(true)));
            let routes =
                post(answer_request).get(async |State(node): State<Arc<ProxiedNode>>| Json(node.get_call_counts()));
            runtime.spawn(
                axum::serve(listener, Router::new().fallback(routes).with_state(Arc::clone(&node))).into_future(),
            );
            Ok((address, node))
        };
        let nodes = (0..executor_count).map(start_proxy).collect::<Result<_>>()?;
        Ok(Self { runtime, nodes })
    }

    pub fn list_addresses(&self) -> Vec<SocketAddr> {
        self.nodes.iter().map(|(address, _)| *address).collect()
    }

    pub fn apply_fault(&self, fault: &NodeFault, executors: &ExecutorNumbers) -> Result<()> {
        fault.validate()?;
        executors.iter().try_for_each(|&index| self.runtime.block_on(self.nodes[index].1.apply_fault(fault.clone())))
    }

    pub fn clear_faults(&self, executors: &ExecutorNumbers) {
        executors.iter().for_each(|&index| self.nodes[index].1.clear_faults());
    }
}

async fn answer_request(
    State(node): State<Arc<ProxiedNode>>,
    headers: HeaderMap,
    Json(request): Json<Value>,
) -> Response {
    let response = node.answer_request(&headers, request).await;
    response.unwrap_or_else(|error| (StatusCode::BAD_GATEWAY, format!("{error:#}")).into_response())
}
