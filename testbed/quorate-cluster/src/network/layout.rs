//! Gives every process its ports, and routes every link through the emulator.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;

use anyhow::Result;
use quorate_config::{ExecutorAddresses, ExecutorPlan, LedgerAddresses, Route};
use quorate_types::ExecutorIndex;

use super::conditions::reaches_clone;
use super::{CatchUpClient, LedgerTraffic, Node, PathRole};
use crate::active_fault::ActiveFault;
use crate::emulator::{
    LedgerLink, PathIndex, PathPlan, PeerLink, PeerLinkEnd, Plan, PortAllocator, StreamLink, TrafficClass,
};
use crate::groups::{ExecutorNumber, Groups};
use crate::node_proxy::NodeAddresses;

/// The addresses in which a clone differs from its original. It shares the links to the ledger and the peer links.
pub struct CloneAddresses {
    pub listen: ExecutorAddresses,
    /// By executor index.
    pub catch_up_routes: Vec<SocketAddr>,
}

pub struct NetworkLayout {
    pub plan: Plan,
    /// The group index and the role of each of the plan's paths.
    pub roles: Vec<(usize, PathRole)>,
    /// By executor number, as are `clones`.
    pub executors: Vec<ExecutorPlan>,
    pub clones: Vec<CloneAddresses>,
    /// Where the ledger itself listens.
    pub ledger: LedgerAddresses,
    pub ledger_rpc_address: SocketAddr,
    /// Where a Solana validator's Geyser plugin listens.
    pub geyser_address: SocketAddr,
    /// By executor number: where it reaches a Solana validator. Empty on the simulated ledger.
    pub node_addresses: Vec<NodeAddresses>,
    /// By region index and executor number: where that region's clients reach that executor.
    pub client_addresses: Vec<Vec<SocketAddr>>,
    /// By executor number: the addresses of the machine that has replaced the planned one.
    replacements: BTreeMap<usize, ExecutorAddresses>,
    groups: Groups,
    ports: PortAllocator,
}

impl NetworkLayout {
    pub fn get_validator_addresses(&self) -> NodeAddresses {
        NodeAddresses { rpc: self.ledger_rpc_address, geyser: self.geyser_address }
    }

    /// The ports stay reserved until the layout is dropped.
    pub fn allocate(groups: &Groups, directory: &Path, seed: u64) -> Result<Self> {
        let mut ports = PortAllocator::new(directory);
        let mut allocate = || ports.allocate_address();
        let ledger_rpc_address = allocate()?;
        // A Solana validator takes the next port for its WebSocket.
        allocate()?;
        let geyser_address = allocate()?;
        let ledger = LedgerAddresses { submission_address: allocate()?, feed_address: allocate()?, mtu_bytes: None };
        let mut layout = Self {
            plan: Plan { seed, ..Plan::default() },
            roles: Vec::new(),
            executors: Vec::new(),
            clones: Vec::new(),
            ledger,
            ledger_rpc_address,
            geyser_address,
            node_addresses: Vec::new(),
            client_addresses: vec![Vec::new(); groups.get_topologies()[0].get_region_count()],
            replacements: BTreeMap::new(),
            groups: groups.clone(),
            ports,
        };
        (0..groups.get_topologies().len()).try_for_each(|group_index| layout.add_group(group_index))?;
        Ok(layout)
    }

    fn add_group(&mut self, group_index: usize) -> Result<()> {
        let executor_count = self.groups.get_topologies()[group_index].get_executor_count();
        let mut allocate = || self.ports.allocate_address();
        let mut allocate_executors = || {
            (0..executor_count)
                .map(|_| Ok(ExecutorAddresses { peer: allocate()?, catch_up: allocate()?, api: allocate()? }))
                .collect::<Result<Vec<_>>>()
        };
        let (listen_addresses, clone_addresses) = (allocate_executors()?, allocate_executors()?);
        self.executors.extend(listen_addresses.iter().map(|listen| ExecutorPlan {
            listen: *listen,
            routes: listen_addresses.clone(),
            host: None,
            ledger: self.ledger.into(),
            api_url: format!("http://{}", listen.api),
            remote_data_dir: None,
        }));
        self.clones.extend(
            clone_addresses
                .into_iter()
                .map(|listen| CloneAddresses { listen, catch_up_routes: vec![listen.catch_up; executor_count] }),
        );
        for executor in 0..executor_count {
            self.add_ledger_links(group_index, executor)?;
            (0..executor).try_for_each(|peer| self.add_peer_links(group_index, executor, peer))?;
        }
        for region_index in 0..self.client_addresses.len() {
            (0..executor_count).try_for_each(|executor| self.add_client_link(group_index, region_index, executor))?;
        }
        Ok(())
    }

    /// Returns the routes on which an executor reaches the API of other groups: those of its region's clients.
    pub fn list_forwarding_routes(&self, number: ExecutorNumber) -> impl Iterator<Item = Route> {
        let (group_index, index) = self.groups.split_number(number);
        let region_index = self.groups.get_topologies()[group_index].get_region_index(index);
        let targets = self.executors.iter().zip(&self.client_addresses[region_index]).enumerate();
        let targets = targets.filter(move |(target, _)| self.groups.split_number(*target).0 != group_index);
        targets.map(|(_, (plan, &via))| Route { address: plan.listen.api.into(), via })
    }

    /// Returns the address that receives the traffic of `role`, if that is not the planned one. `faults` are the group's.
    pub fn find_destination(&self, group_index: usize, role: PathRole, faults: &[ActiveFault]) -> Option<SocketAddr> {
        let get_listen = |index| &self.clones[self.groups.to_number(group_index, index)].listen;
        let find_replacement = |index| self.replacements.get(&self.groups.to_number(group_index, index));
        match role {
            PathRole::Peer { from, to } if reaches_clone(faults, from, to) => Some(get_listen(to).peer),
            PathRole::CatchUp { from, to, .. } if reaches_clone(faults, from, to) => Some(get_listen(to).catch_up),
            PathRole::Peer { to, .. } => Some(find_replacement(to)?.peer),
            PathRole::CatchUp { to, .. } => Some(find_replacement(to)?.catch_up),
            PathRole::Client { to: Node::Executor(to), .. } => Some(find_replacement(to)?.api),
            _ => None,
        }
    }

    /// Reports that the executor `number` has moved to `address`, with its ports.
    pub fn set_listen_address(&mut self, number: usize, address: IpAddr) {
        let ExecutorAddresses { peer, catch_up, api } = self.executors[number].listen;
        let [peer, catch_up, api] = [peer, catch_up, api].map(|planned| SocketAddr::new(address, planned.port()));
        self.replacements.insert(number, ExecutorAddresses { peer, catch_up, api });
    }

    fn get_executor_mut(&mut self, group_index: usize, index: ExecutorIndex) -> &mut ExecutorPlan {
        &mut self.executors[self.groups.to_number(group_index, index)]
    }

    fn add_path(&mut self, group_index: usize, role: PathRole) -> PathIndex {
        let topology = &self.groups.get_topologies()[group_index];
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
            Some([Node::Executor(executor), _]) => self.groups.to_number(group_index, executor),
            _ => self.groups.get_executor_count(),
        };
        self.roles.push((group_index, role));
        self.plan.add_path(PathPlan { delay_us: (delay_ms * 1000.0).round() as u64, sender_index })
    }

    /// `roles` are the path to the server and the path back. Returns the address to which clients connect.
    fn add_stream_link(
        &mut self,
        group_index: usize,
        class: TrafficClass,
        server_address: SocketAddr,
        roles: [PathRole; 2],
    ) -> Result<SocketAddr> {
        let relay_address = self.ports.allocate_address()?;
        let [to_server_path, to_client_path] = roles.map(|role| self.add_path(group_index, role));
        self.plan.stream_links.push(StreamLink {
            class,
            relay_address,
            server_address,
            to_server_path,
            to_client_path,
        });
        Ok(relay_address)
    }

    fn add_ledger_links(&mut self, group_index: usize, executor: ExecutorIndex) -> Result<()> {
        use LedgerTraffic::{Feed, Pings, Pongs, Receipts, Submissions, Subscriptions};
        let create_role = |traffic| PathRole::Ledger { executor, traffic };
        let link = LedgerLink {
            relay_address: self.ports.allocate_address()?,
            ledger_address: self.ledger.submission_address,
            submission_path: self.add_path(group_index, create_role(Submissions)),
            receipt_path: self.add_path(group_index, create_role(Receipts)),
            ping_path: self.add_path(group_index, create_role(Pings)),
            pong_path: self.add_path(group_index, create_role(Pongs)),
        };
        let feed_roles = [Subscriptions, Feed].map(create_role);
        let feed_address =
            self.add_stream_link(group_index, TrafficClass::Feed, self.ledger.feed_address, feed_roles)?;
        self.get_executor_mut(group_index, executor).ledger =
            LedgerAddresses { submission_address: link.relay_address, feed_address, mtu_bytes: None }.into();
        self.plan.ledger_links.push(link);
        Ok(())
    }

    fn add_peer_links(&mut self, group_index: usize, first: ExecutorIndex, second: ExecutorIndex) -> Result<()> {
        let ends = [
            self.add_peer_direction(group_index, first, second)?,
            self.add_peer_direction(group_index, second, first)?,
        ];
        self.plan.peer_links.push(PeerLink { ends });
        Ok(())
    }

    /// Sets the addresses at which `from` reaches `to`.
    fn add_peer_direction(
        &mut self,
        group_index: usize,
        from: ExecutorIndex,
        to: ExecutorIndex,
    ) -> Result<PeerLinkEnd> {
        let server_address = self.get_executor_mut(group_index, to).listen.catch_up;
        let mut add_catch_up_link = |is_clone| {
            let client = CatchUpClient { executor: from, is_clone };
            let roles = [PathRole::CatchUp { from, to, client }, PathRole::CatchUp { from: to, to: from, client }];
            self.add_stream_link(group_index, TrafficClass::CatchUp, server_address, roles)
        };
        let (catch_up, clone_catch_up) = (add_catch_up_link(false)?, add_catch_up_link(true)?);
        self.clones[self.groups.to_number(group_index, from)].catch_up_routes[to] = clone_catch_up;
        let relay_address = self.ports.allocate_address()?;
        let executor = self.get_executor_mut(group_index, from);
        (executor.routes[to].peer, executor.routes[to].catch_up) = (relay_address, catch_up);
        let node_address = executor.listen.peer;
        Ok(PeerLinkEnd { node_address, relay_address, path: self.add_path(group_index, PathRole::Peer { from, to }) })
    }

    fn add_client_link(&mut self, group_index: usize, region_index: usize, executor: ExecutorIndex) -> Result<()> {
        let (clients, server) = (Node::Clients(region_index), Node::Executor(executor));
        let roles = [PathRole::Client { from: clients, to: server }, PathRole::Client { from: server, to: clients }];
        let server_address = self.get_executor_mut(group_index, executor).listen.api;
        let address = self.add_stream_link(group_index, TrafficClass::Client, server_address, roles)?;
        self.client_addresses[region_index].push(address);
        Ok(())
    }
}
