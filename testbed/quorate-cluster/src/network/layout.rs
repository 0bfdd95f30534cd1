//! Gives every process its ports, and routes every link through the emulator.

use std::net::SocketAddr;
use std::path::Path;

use anyhow::Result;
use quorate_config::{ExecutorAddresses, ExecutorPlan, LedgerAddresses, Topology};
use quorate_types::{ExecutorIndex, MAX_EXECUTOR_COUNT};

use super::conditions::reaches_clone;
use super::{CatchUpClient, LedgerTraffic, Node, PathRole};
use crate::active_fault::ActiveFault;

/// The addresses in which a clone differs from its original. It shares the links to the ledger and the peer links.
pub struct CloneAddresses {
    pub listen: ExecutorAddresses,
    /// By executor index.
    pub catch_up_routes: Vec<SocketAddr>,
}
use crate::emulator::{
    LedgerLink, PathIndex, PathPlan, PeerLink, PeerLinkEnd, Plan, PortAllocator, StreamLink, TrafficClass,
};

pub struct NetworkLayout {
    pub plan: Plan,
    /// Indexed like the plan's paths.
    pub roles: Vec<PathRole>,
    pub executors: Vec<ExecutorPlan>,
    pub clones: Vec<CloneAddresses>,
    /// Where the ledger itself listens.
    pub ledger: LedgerAddresses,
    pub ledger_rpc_address: SocketAddr,
    /// By executor index: where it reaches a Solana validator. Empty on the simulated ledger.
    pub node_addresses: Vec<SocketAddr>,
    /// By region index and executor index: where that region's clients reach that executor.
    pub client_addresses: Vec<Vec<SocketAddr>>,
    topology: Topology,
    ports: PortAllocator,
}

impl NetworkLayout {
    /// The ports stay reserved until the layout is dropped.
    pub fn allocate(topology: &Topology, directory: &Path, seed: u64) -> Result<Self> {
        let mut ports = PortAllocator::new(directory);
        let mut allocate = || ports.allocate_address();
        let ledger_rpc_address = allocate()?;
        // A Solana validator takes the next port for its WebSocket.
        allocate()?;
        let ledger = LedgerAddresses { submission_address: allocate()?, feed_address: allocate()?, mtu_bytes: None };
        let mut allocate_executors = || {
            (0..topology.get_executor_count())
                .map(|_| Ok(ExecutorAddresses { peer: allocate()?, catch_up: allocate()?, api: allocate()? }))
                .collect::<Result<Vec<_>>>()
        };
        let (listen_addresses, clone_addresses) = (allocate_executors()?, allocate_executors()?);
        let create_clone = |listen: &ExecutorAddresses| CloneAddresses {
            listen: *listen,
            catch_up_routes: vec![listen.catch_up; listen_addresses.len()],
        };
        let create_executor = |listen: &ExecutorAddresses| ExecutorPlan {
            listen: *listen,
            routes: listen_addresses.clone(),
            host: None,
            ledger: ledger.into(),
            api_url: format!("http://{}", listen.api),
            remote_data_dir: None,
        };
        let mut layout = Self {
            plan: Plan { seed, ..Plan::default() },
            roles: Vec::new(),
            executors: listen_addresses.iter().map(create_executor).collect(),
            clones: clone_addresses.iter().map(create_clone).collect(),
            ledger,
            ledger_rpc_address,
            node_addresses: Vec::new(),
            client_addresses: vec![Vec::new(); topology.get_region_count()],
            topology: topology.clone(),
            ports,
        };
        for executor in 0..topology.get_executor_count() {
            layout.add_ledger_links(executor)?;
            (0..executor).try_for_each(|peer| layout.add_peer_links(executor, peer))?;
        }
        for region_index in 0..topology.get_region_count() {
            (0..topology.get_executor_count())
                .try_for_each(|executor| layout.add_client_link(region_index, executor))?;
        }
        Ok(layout)
    }

    /// Returns the address of the clone that receives the traffic of `role`, if one does.
    pub fn find_clone_address(&self, role: PathRole, faults: &[ActiveFault]) -> Option<SocketAddr> {
        match role {
            PathRole::Peer { from, to } if reaches_clone(faults, from, to) => Some(self.clones[to].listen.peer),
            PathRole::CatchUp { from, to, .. } if reaches_clone(faults, from, to) => {
                Some(self.clones[to].listen.catch_up)
            }
            _ => None,
        }
    }

    fn add_path(&mut self, role: PathRole) -> PathIndex {
        let topology = &self.topology;
        let delay_ms = match (role, role.get_nodes()) {
            (PathRole::Ledger { executor, .. }, _) => topology.get_ledger_delay_ms(executor),
            (_, nodes) => {
                let [from, to] =
                    nodes.expect("only ledger paths have no nodes").map(|node| node.get_region_index(topology));
                topology.get_region_delay_ms(from, to)
            }
        };
        // Only executors have a bandwidth cap, so all other senders can share one index.
        let sender_index = match role.get_nodes() {
            Some([Node::Executor(executor), _]) => executor,
            _ => MAX_EXECUTOR_COUNT,
        };
        self.roles.push(role);
        self.plan.add_path(PathPlan { delay_us: (delay_ms * 1000.0).round() as u64, sender_index })
    }

    /// `roles` are the path to the server and the path back. Returns the address to which clients connect.
    fn add_stream_link(
        &mut self,
        class: TrafficClass,
        server_address: SocketAddr,
        roles: [PathRole; 2],
    ) -> Result<SocketAddr> {
        let relay_address = self.ports.allocate_address()?;
        let [to_server_path, to_client_path] = roles.map(|role| self.add_path(role));
        self.plan.stream_links.push(StreamLink {
            class,
            relay_address,
            server_address,
            to_server_path,
            to_client_path,
        });
        Ok(relay_address)
    }

    fn add_ledger_links(&mut self, executor: ExecutorIndex) -> Result<()> {
        use LedgerTraffic::{Feed, Pings, Pongs, Receipts, Submissions, Subscriptions};
        let create_role = |traffic| PathRole::Ledger { executor, traffic };
        let link = LedgerLink {
            relay_address: self.ports.allocate_address()?,
            ledger_address: self.ledger.submission_address,
            submission_path: self.add_path(create_role(Submissions)),
            receipt_path: self.add_path(create_role(Receipts)),
            ping_path: self.add_path(create_role(Pings)),
            pong_path: self.add_path(create_role(Pongs)),
        };
        let feed_roles = [Subscriptions, Feed].map(create_role);
        let feed_address = self.add_stream_link(TrafficClass::Feed, self.ledger.feed_address, feed_roles)?;
        self.executors[executor].ledger =
            LedgerAddresses { submission_address: link.relay_address, feed_address, mtu_bytes: None }.into();
        self.plan.ledger_links.push(link);
        Ok(())
    }

    fn add_peer_links(&mut self, first: ExecutorIndex, second: ExecutorIndex) -> Result<()> {
        let ends = [self.add_peer_direction(first, second)?, self.add_peer_direction(second, first)?];
        self.plan.peer_links.push(PeerLink { ends });
        Ok(())
    }

    /// Sets the addresses at which `from` reaches `to`.
    fn add_peer_direction(&mut self, from: ExecutorIndex, to: ExecutorIndex) -> Result<PeerLinkEnd> {
        let mut add_catch_up_link = |is_clone| {
            let client = CatchUpClient { executor: from, is_clone };
            let roles = [PathRole::CatchUp { from, to, client }, PathRole::CatchUp { from: to, to: from, client }];
            self.add_stream_link(TrafficClass::CatchUp, self.executors[to].listen.catch_up, roles)
        };
        let catch_up = add_catch_up_link(false)?;
        self.clones[from].catch_up_routes[to] = add_catch_up_link(true)?;
        let relay_address = self.ports.allocate_address()?;
        let route = &mut self.executors[from].routes[to];
        (route.peer, route.catch_up) = (relay_address, catch_up);
        let node_address = self.executors[from].listen.peer;
        Ok(PeerLinkEnd { node_address, relay_address, path: self.add_path(PathRole::Peer { from, to }) })
    }

    fn add_client_link(&mut self, region_index: usize, executor: ExecutorIndex) -> Result<()> {
        let (clients, server) = (Node::Clients(region_index), Node::Executor(executor));
        let roles = [PathRole::Client { from: clients, to: server }, PathRole::Client { from: server, to: clients }];
        let address = self.add_stream_link(TrafficClass::Client, self.executors[executor].listen.api, roles)?;
        self.client_addresses[region_index].push(address);
        Ok(())
    }
}
