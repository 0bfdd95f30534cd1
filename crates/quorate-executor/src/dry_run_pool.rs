//! Simulates each certified dry run before its answer goes out. The node gets no signature, so it cannot land the bytes.

use std::sync::Arc;

use crossbeam_channel::Sender;
use quorate_gateway::{Preview, Reply, ReplySink, Simulation, Waiter};
use quorate_protocol::{Answer, IntentKey, Request};
use quorate_scheduling::Placement;

use crate::driver::{ProcessDriver, ProcessNode};
use crate::failure::spawn_thread;

/// The node runs at most this many simulations at a time for this executor.
const THREAD_COUNT: usize = 4;
/// A dry run that finds this many waiting is answered without a simulation.
const MAX_QUEUE_LENGTH: usize = 64;

struct Job {
    request: Request,
    waiter: Waiter,
    reply: Reply,
}

#[derive(Clone)]
pub struct DryRunPool(Sender<Job>);

impl DryRunPool {
    pub fn start(node: &Arc<ProcessNode>) -> Self {
        let (sender, receiver) = crossbeam_channel::bounded::<Job>(MAX_QUEUE_LENGTH);
        for _ in 0..THREAD_COUNT {
            let (node, receiver) = (Arc::clone(node), receiver.clone());
            spawn_thread("simulation", Placement::Any, move || {
                for Job { request, waiter, reply } in receiver {
                    if let Some(simulation) = simulate_request(node.get_driver(), &request) {
                        waiter.sink.push_preview(waiter.id, request.key, Preview::Simulation(simulation));
                    }
                    waiter.send_reply(reply);
                }
                Ok(())
            });
        }
        Self(sender)
    }

    /// Returns a waiter that passes the replies for the dry run `request` on to `waiter`.
    pub fn wrap_waiter(&self, request: &Request, waiter: Waiter) -> Waiter {
        let sink = SimulatingSink { jobs: self.0.clone(), request: request.clone(), waiter: waiter.clone() };
        Waiter { sink: Arc::new(sink), ..waiter }
    }
}

struct SimulatingSink {
    jobs: Sender<Job>,
    request: Request,
    waiter: Waiter,
}

impl ReplySink for SimulatingSink {
    fn push(&self, _: u64, reply: Reply) {
        let is_queued = matches!(reply, Reply::Answer(Answer::DryRunCertified { .. }))
            && self.jobs.try_send(Job { request: self.request.clone(), waiter: self.waiter.clone(), reply }).is_ok();
        if !is_queued {
            self.waiter.send_reply(reply);
        }
    }

    fn push_preview(&self, id: u64, key: IntentKey, preview: Preview) {
        self.waiter.sink.push_preview(id, key, preview);
    }
}

fn simulate_request(driver: &ProcessDriver, request: &Request) -> Option<Simulation> {
    let feed = driver.ledger.feed.load_full()?;
    let state = feed.window.get_pinned_state(request.pinned_slot).ok()?;
    let transaction = driver.builder.load().build_message(request, state).ok()?;
    let result = driver.ledger.get_connection().simulate_transaction(transaction.get_bytes());
    let simulation = result.inspect_err(|error| tracing::debug!("a simulation failed: {error}")).ok()??;
    Some(Simulation {
        has_failed: simulation.error.is_some(),
        execution_error: simulation.error.map(|error| error.to_string()),
        compute_units: simulation.compute_units,
        logs: simulation.logs,
        solana_slot: simulation.solana_slot,
    })
}
