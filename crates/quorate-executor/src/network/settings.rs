//! Opens the transport that an executor's configuration describes.

use quorate_config::{ExecutorConfig, Member, Redundancy, TlsIdentity};
use quorate_transport::{
    LinkSettings, PeerLinks, PeerSettings, PeerSocket, SharedLinkLoads, StreamEndpoint, StreamSettings,
};
use rand::TryRngCore;

use crate::clock::get_monotonic_us;
use crate::host_resolver::{HostResolver, ResolvedHosts};

fn convert_members(config: &ExecutorConfig, hosts: &ResolvedHosts) -> Vec<PeerSettings> {
    let convert_member = |member: &Member| PeerSettings {
        name: member.name.clone(),
        peer_address: hosts.find_address(&member.peer_address),
        catch_up_address: hosts.find_address(&member.catch_up_address),
        certificate_sha256: member.certificate_sha256.0,
    };
    config.executors.iter().map(convert_member).collect()
}

/// Gives the transport the addresses, the keys and the version of `config`. The link to a peer with a new key loses its sessions.
pub fn update_peers(
    config: &ExecutorConfig,
    hosts: &ResolvedHosts,
    socket: &mut PeerSocket,
    links: &mut PeerLinks,
    streams: &StreamEndpoint,
) {
    for peer in links.get_peers().iter() {
        let member = &config.executors[peer];
        socket.set_peer_address(peer, hosts.find_address(&member.peer_address));
        links.set_peer_key(get_monotonic_us(), peer, member.peer_public_key.0, rand::rngs::OsRng.unwrap_err());
    }
    links.set_version(get_monotonic_us(), config.document.cluster_version);
    streams.set_members(convert_members(config, hosts));
}

pub fn open_transport(config: &ExecutorConfig) -> anyhow::Result<(PeerSocket, PeerLinks, StreamEndpoint)> {
    let executors = convert_members(config, &ResolvedHosts::default());
    let mut links =
        PeerLinks::new(&create_link_settings(config)?, get_monotonic_us(), || rand::rngs::OsRng.unwrap_err());
    links.set_version(get_monotonic_us(), config.document.cluster_version);
    let socket = PeerSocket::bind(config.listen.peer, &executors)?;
    let streams = create_stream_endpoint(config, socket.get_link_loads())?;
    Ok((socket, links, streams))
}

/// Looks up the peers' names once, for a program that has no resolver thread.
pub fn resolve_stream_members(config: &ExecutorConfig, endpoint: &StreamEndpoint) {
    let resolver = HostResolver::default();
    resolver.resolve_peers(config);
    endpoint.set_members(convert_members(config, &resolver.get_hosts()));
}

pub fn create_stream_endpoint(config: &ExecutorConfig, link_loads: SharedLinkLoads) -> anyhow::Result<StreamEndpoint> {
    let TlsIdentity { certificate_chain, private_key } = config.load_peer_identity()?;
    let stream_settings = StreamSettings {
        own_index: config.get_own_index(),
        executors: convert_members(config, &ResolvedHosts::default()),
        listen_address: config.listen.catch_up,
        server_name: TlsIdentity::PEER_SERVER_NAME,
        ca_certificates: config.load_ca_certificates()?,
        certificate_chain,
        private_key,
    };
    Ok(StreamEndpoint::new(stream_settings, link_loads)?)
}

fn create_link_settings(config: &ExecutorConfig) -> anyhow::Result<LinkSettings> {
    let settings = &config.settings;
    // Executors that differ in one of these build different bytes from every request.
    let required_values = [
        ("settings.lifetime_slots", settings.lifetime_slots.to_string()),
        ("settings.max_blockhash_age", settings.max_blockhash_age.to_string()),
        // Executors that differ in one of these disagree on the epochs.
        ("fence_slots", config.create_cluster().settings.fence_slots.to_string()),
        ("record_payer.address", config.record_payer.address.to_string()),
    ];
    let required_values = required_values.into_iter().chain(config.ledger.list_shared_values());
    let ip_and_udp_header_bytes = if config.listen.peer.is_ipv4() { 28 } else { 48 };
    Ok(LinkSettings {
        cluster_id: config.get_group_key(),
        own_index: config.get_own_index(),
        secret_key: *config.load_peer_key()?.expose_secret(),
        public_keys: config.executors.iter().map(|member| member.peer_public_key.0).collect(),
        required_values: required_values.map(|(name, value)| (name.to_owned(), value)).collect(),
        max_datagram_bytes: settings.transport.mtu_bytes - ip_and_udp_header_bytes,
        redundancy: match settings.transport.redundancy {
            Redundancy::Adaptive => quorate_transport::Redundancy::Adaptive,
            Redundancy::Always => quorate_transport::Redundancy::Always,
            Redundancy::Never => quorate_transport::Redundancy::Never,
        },
    })
}
