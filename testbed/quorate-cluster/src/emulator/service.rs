//! Binds the ports of a plan and runs the relay threads.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use mio::Waker;
use quorate_scheduling::{Placement, get_process_cpu_count, place_thread};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::emulator::datagram::{DatagramQueue, DatagramRelay, Route};
use crate::emulator::drop_log::DropLog;
use crate::emulator::lateness::{Lateness, LatenessRecorder, take_lateness};
use crate::emulator::pacing::PassPacer;
use crate::emulator::path::{Path, PathCounters};
use crate::emulator::plan::{Conditions, PathIndex, Plan, TrafficClass};
use crate::emulator::poller::Poller;
use crate::emulator::socket::bind_datagram_socket;
use crate::emulator::stream::{Acceptor, StreamRelay, StreamRelayHandle, StreamRoute};
use crate::emulator::worker::Worker;

/// The socket through which a path's datagrams leave, connected to their receiver.
struct PeerSocket {
    socket: Arc<UdpSocket>,
    path_index: PathIndex,
    planned_destination: SocketAddr,
}

/// A running emulator. Dropping it stops its threads and closes its ports.
#[derive(Default)]
pub struct Emulator {
    paths: Vec<Arc<Path>>,
    peer_sockets: Vec<PeerSocket>,
    stream_relays: Vec<StreamRelayHandle>,
    recorders: Vec<LatenessRecorder>,
    drop_log: Arc<DropLog>,
    is_stopping: Arc<AtomicBool>,
    wakers: Vec<Arc<Waker>>,
    threads: Vec<JoinHandle<()>>,
}

/// The heartbeats and pings of about this many executors take half of a CPU.
const EXECUTORS_PER_WORKER: usize = 16;

/// Returns one per CPU of the process, or else a twelfth of the machine's CPUs and more for many executors. Fewer threads
/// wake less often in total; more work off the backlog after a stall sooner.
fn get_worker_count(plan: &Plan) -> usize {
    let cpu_count = std::thread::available_parallelism().map_or(1, usize::from);
    let get_machine_share =
        || cpu_count.div_ceil(12).max(plan.ledger_links.len() / EXECUTORS_PER_WORKER).min(cpu_count);
    get_process_cpu_count().unwrap_or_else(get_machine_share).clamp(1, 8)
}

fn bind_port(address: SocketAddr) -> Result<Arc<UdpSocket>> {
    ensure!(address.is_ipv4(), "invalid plan: relay_address={address}, expected an IPv4 address");
    Ok(Arc::new(bind_datagram_socket(address).with_context(|| format!("cannot bind UDP relay_address={address}"))?))
}

impl Emulator {
    /// Returns once every port of `plan` is bound. It turns off transparent huge pages for the whole process, because
    /// in a virtual machine the first touch of one can stall a relay thread for 10 ms.
    pub fn start(plan: &Plan) -> Result<Self> {
        // SAFETY: the call takes no pointers.
        unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, 1_u64, 0_u64, 0_u64, 0_u64) };
        let mut emulator = Self::default();
        emulator.paths = Path::create_all(plan);
        emulator.drop_log = Arc::new(DropLog::create(plan.dropped_submissions_path.as_deref())?);
        let mut workers =
            (0..get_worker_count(plan)).map(|_| emulator.create_worker(plan.seed)).collect::<io::Result<Vec<_>>>()?;
        emulator.add_datagram_links(plan, &mut workers)?;
        let acceptor = emulator.create_acceptor(plan)?;
        let worker_count = workers.len();
        for (index, worker) in workers.into_iter().enumerate() {
            let pacer = PassPacer::new(worker_count);
            emulator
                .spawn_thread("relay-worker", Placement::Cpu(index), |is_stopping| worker.run(pacer, is_stopping))?;
        }
        emulator.spawn_thread("relay-acceptor", Placement::Any, |is_stopping| acceptor.run(is_stopping))?;
        Ok(emulator)
    }

    /// Replaces the conditions of all paths. `conditions` is indexed like [`Plan::paths`].
    pub fn set_conditions(&self, conditions: &[Conditions]) -> Result<()> {
        let (count, path_count) = (conditions.len(), self.paths.len());
        ensure!(count == path_count, "invalid conditions: count={count}, expected path_count={path_count}");
        for PeerSocket { socket, path_index, planned_destination } in &self.peer_sockets {
            let destination = conditions[*path_index].destination;
            if destination != self.paths[*path_index].get_conditions().destination {
                socket.connect(destination.unwrap_or(*planned_destination))?;
            }
        }
        self.paths.iter().zip(conditions).for_each(|(path, conditions)| path.set_conditions(*conditions));
        Ok(self.stream_relays.iter().try_for_each(StreamRelayHandle::reload_conditions)?)
    }

    /// Returns the counters, indexed like [`Plan::paths`].
    pub fn get_counters(&self) -> Vec<PathCounters> {
        self.paths.iter().map(|path| path.get_counters()).collect()
    }

    /// Returns the lateness of the deliveries since the previous call.
    pub fn take_lateness(&self) -> BTreeMap<TrafficClass, Lateness> {
        take_lateness(&self.recorders)
    }

    /// Writes out the dropped submissions.
    pub fn flush_drops(&self) -> Result<()> {
        self.drop_log.flush_drops()
    }

    /// Distributes the ports over `workers` in turn.
    fn add_datagram_links(&mut self, plan: &Plan, workers: &mut [Worker]) -> Result<()> {
        let mut worker_indexes = (0..workers.len()).cycle();
        let mut select_worker_index = || worker_indexes.next().expect("there is at least one worker");
        for link in &plan.ledger_links {
            let Worker { poller, datagrams, .. } = &mut workers[select_worker_index()];
            datagrams.add_ledger_port(bind_port(link.relay_address)?, link, &self.paths, poller)?;
        }
        // Executors send more packets on shorter links, so this order spreads them evenly.
        for link in plan.peer_links.iter().sorted_by_key(|link| plan.paths[link.ends[0].path].delay_us) {
            let sockets = [bind_port(link.ends[0].relay_address)?, bind_port(link.ends[1].relay_address)?];
            // Both directions use both sockets, whose state then stays in the cache of one CPU.
            let Worker { poller, datagrams, .. } = &mut workers[select_worker_index()];
            for (from, to) in [(0, 1), (1, 0)] {
                // A connected socket keeps its route, whose look-up is a tenth of a send.
                let (path_index, planned_destination) = (link.ends[from].path, link.ends[to].node_address);
                sockets[to].connect(planned_destination)?;
                self.peer_sockets.push(PeerSocket { socket: sockets[to].clone(), path_index, planned_destination });
                let route = Route::new(TrafficClass::Peer, sockets[to].clone(), self.paths[path_index].clone());
                datagrams.add_port(sockets[from].clone(), route, poller)?;
            }
        }
        for link in plan.stream_links.iter().filter(|link| link.class == TrafficClass::Client) {
            let socket = bind_port(SocketAddr::new(link.relay_address.ip(), 0))?;
            let (path_index, planned_destination) = (link.to_server_path, link.server_address);
            socket.connect(planned_destination)?;
            self.peer_sockets.push(PeerSocket { socket: socket.clone(), path_index, planned_destination });
            let route = Route::new(link.class, socket, self.paths[link.to_server_path].clone());
            let Worker { poller, datagrams, .. } = &mut workers[select_worker_index()];
            datagrams.add_port(bind_port(link.relay_address)?, route, poller)?;
        }
        Ok(())
    }

    fn create_acceptor(&mut self, plan: &Plan) -> Result<Acceptor> {
        let mut acceptor = Acceptor::new(self.create_poller()?.0, self.stream_relays.clone());
        for link in &plan.stream_links {
            let route = StreamRoute {
                class: link.class,
                server_address: link.server_address,
                to_server_path: self.paths[link.to_server_path].clone(),
                to_client_path: self.paths[link.to_client_path].clone(),
            };
            acceptor
                .add_listener(link.relay_address, route)
                .with_context(|| format!("cannot listen on TCP relay_address={}", link.relay_address))?;
        }
        Ok(acceptor)
    }

    fn create_poller(&mut self) -> io::Result<(Poller, Arc<Waker>)> {
        let poller = Poller::new()?;
        let waker = Arc::new(poller.create_waker()?);
        self.wakers.push(waker.clone());
        Ok((poller, waker))
    }

    fn create_worker(&mut self, seed: u64) -> io::Result<Worker> {
        let (poller, waker) = self.create_poller()?;
        let lateness = LatenessRecorder::default();
        let mut random = SmallRng::seed_from_u64(seed.rotate_left(8) ^ self.wakers.len() as u64);
        let (streams, handle) = StreamRelay::new(waker, SmallRng::from_rng(&mut random), lateness.clone());
        self.stream_relays.push(handle);
        self.recorders.push(lateness.clone());
        let datagrams = DatagramRelay::new(DatagramQueue::new(random, lateness, self.drop_log.clone()));
        Ok(Worker { poller, datagrams, streams })
    }

    /// A failure of `run` aborts the process: an emulator that lost some links would falsify every measurement.
    fn spawn_thread(
        &mut self,
        name: &str,
        placement: Placement,
        run: impl FnOnce(&AtomicBool) -> io::Result<()> + Send + 'static,
    ) -> Result<()> {
        let is_stopping = self.is_stopping.clone();
        self.threads.push(std::thread::Builder::new().name(name.to_owned()).spawn(move || {
            place_thread(placement);
            if let Err(error) = run(&is_stopping) {
                tracing::error!(%error, "a relay thread failed");
                std::process::abort();
            }
        })?);
        Ok(())
    }
}

impl Drop for Emulator {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        for waker in &self.wakers {
            waker.wake().expect("a write to an open eventfd succeeds");
        }
        for thread in self.threads.drain(..) {
            thread.join().expect("a relay thread panicked");
        }
    }
}
