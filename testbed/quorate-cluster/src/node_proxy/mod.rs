//! A JSON-RPC proxy between each executor and the validator, which makes the executor's node misbehave on request.
//!
//! A `GET` of a proxy's URL returns the number of calls of each method so far.

mod fault;
mod node;
mod padding;
mod stream;

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use anyhow::Result;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::serve::ListenerExt;
use axum::{Json, Router};
use serde_json::Value;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

pub use self::fault::NodeFault;
use self::node::ProxiedNode;
use crate::groups::ExecutorNumbers;

/// The ports of a validator, or of one executor's proxy.
#[derive(Clone, Copy, Debug)]
pub(crate) struct NodeAddresses {
    pub rpc: SocketAddr,
    /// It serves only with a Geyser plugin.
    pub geyser: SocketAddr,
}

/// Dropping it closes the ports.
pub(crate) struct NodeProxies {
    runtime: Runtime,
    /// By executor number.
    nodes: Vec<(NodeAddresses, Arc<ProxiedNode>)>,
}

impl NodeProxies {
    /// Listens on loopback for each executor. The validator need not be running.
    pub fn start(validator: NodeAddresses, executor_count: usize) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .thread_name("node-proxy")
            .enable_all()
            .build()?;
        let client = reqwest::Client::builder().no_proxy().build()?;
        let start_proxy = |_| {
            let node = Arc::new(ProxiedNode::new(client.clone(), format!("http://{}", validator.rpc)));
            let bind_port = || runtime.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, 0)));
            let (listener, stream_listener) = (bind_port()?, bind_port()?);
            let addresses = NodeAddresses { rpc: listener.local_addr()?, geyser: stream_listener.local_addr()? };
            runtime.spawn(stream::forward_connections(
                stream_listener,
                validator.geyser,
                node.is_stream_cut.subscribe(),
            ));
            let listener = listener.tap_io(|stream| drop(stream.set_nodelay(true)));
            let routes =
                post(answer_request).get(async |State(node): State<Arc<ProxiedNode>>| Json(node.get_call_counts()));
            runtime.spawn(
                axum::serve(listener, Router::new().fallback(routes).with_state(Arc::clone(&node))).into_future(),
            );
            Ok((addresses, node))
        };
        let nodes = (0..executor_count).map(start_proxy).collect::<Result<_>>()?;
        Ok(Self { runtime, nodes })
    }

    pub fn list_addresses(&self) -> Vec<NodeAddresses> {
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
