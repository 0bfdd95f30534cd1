//! Simulates each certified dry run before its answer goes out. The node gets no signature, so it cannot land the bytes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::Sender;
use quorate_gateway::{Preview, Reply, ReplySink, Simulation, Waiter};
use quorate_scheduling::Placement;
use quorate_types::{Answer, IntentKey, Request};

use crate::driver::{ProcessDriver, ProcessNode};
use crate::failure::spawn_thread;
use crate::ledger::Feed;

/// A dry run that finds this many waiting for their builds is answered without a simulation.
const MAX_QUEUE_LENGTH: usize = 64;
/// A certified dry run waits at most this long for its simulation, and never past its call's timeout.
const MAX_SIMULATION_DURATION: Duration = Duration::from_secs(5);

struct Job {
    request: Request,
    waiter: Waiter,
    reply: Reply,
    deadline: Instant,
}

#[derive(Clone)]
pub struct DryRunPool(Sender<Job>);

impl DryRunPool {
    pub fn start(node: &Arc<ProcessNode>) -> Self {
        let (sender, receiver) = crossbeam_channel::bounded::<Job>(MAX_QUEUE_LENGTH);
        let node = Arc::clone(node);
        spawn_thread("simulation", Placement::Any, move || {
            receiver.into_iter().for_each(|job| start_simulation(node.get_driver(), job));
            Ok(())
        });
        Self(sender)
    }

    /// Returns a waiter that passes the replies for the dry run `request` on to `waiter`.
    pub fn wrap_waiter(&self, request: &Request, waiter: Waiter) -> Waiter {
        let deadline = Instant::now() + Duration::from_millis(waiter.timeout_ms.into());
        let sink = SimulatingSink { jobs: self.0.clone(), request: request.clone(), waiter: waiter.clone(), deadline };
        Waiter { sink: Arc::new(sink), ..waiter }
    }
}

struct SimulatingSink {
    jobs: Sender<Job>,
    request: Request,
    waiter: Waiter,
    /// When the call's timeout ends.
    deadline: Instant,
}

impl ReplySink for SimulatingSink {
    fn push(&self, _: u64, reply: Reply) {
        let deadline = self.deadline.min(Instant::now() + MAX_SIMULATION_DURATION);
        let is_queued = matches!(reply, Reply::Answer(Answer::DryRunCertified { .. }))
            && self
                .jobs
                .try_send(Job {
                    request: self.request.clone(),
                    waiter: self.waiter.clone(),
                    reply: reply.clone(),
                    deadline,
                })
                .is_ok();
        if !is_queued {
            self.waiter.send_reply(reply);
        }
    }

    fn push_preview(&self, id: u64, key: IntentKey, preview: Preview) {
        self.waiter.sink.push_preview(id, key, preview);
    }
}

fn start_simulation(driver: &ProcessDriver, Job { request, waiter, reply, deadline }: Job) {
    let build_bytes =
        |feed: Arc<Feed>| driver.builder.load().build_for_simulation(&request, &feed.window, waiter.named_key);
    let Some(bytes) = driver.ledger.feed.load_full().and_then(build_bytes) else { return waiter.send_reply(reply) };
    let handle_result = move |simulation: Option<quorate_ledger::Simulation>| {
        if let Some(simulation) = simulation {
            let simulation = Simulation {
                has_failed: simulation.error.is_some(),
                execution_error: simulation.error.map(|error| error.to_string()),
                compute_units: simulation.compute_units,
                logs: simulation.logs,
                solana_slot: simulation.solana_slot,
            };
            waiter.sink.push_preview(waiter.id, request.key, Preview::Simulation(simulation));
        }
        waiter.send_reply(reply);
    };
    match driver.ledger.get_solana() {
        Some(solana) => solana.start_simulation(bytes, deadline, Box::new(handle_result)),
        None => handle_result(None),
    }
}
