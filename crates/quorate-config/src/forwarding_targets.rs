//! The executors to which one executor forwards the calls for a group.

use std::time::Duration;

use quorate_types::{ExecutorIndex, GroupId};
use url::Url;

use crate::certificates::format_machine_name;
use crate::document::Group;
use crate::executor_config::ExecutorConfig;
use crate::host::HostAddress;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ForwardingTarget {
    pub name: String,
    pub executor_index: ExecutorIndex,
    /// That of its API, after `[[route]]`.
    pub url: String,
    /// The TLS name for which it presents the certificate of its present machine.
    pub machine_name: String,
    pub round_trip: Duration,
}

impl ExecutorConfig {
    /// Returns the executors of `group`, nearest first. The executors of one region start at different targets, so that a
    /// call and its backup stay on different machines.
    pub fn list_forwarding_targets(&self, group: GroupId) -> Vec<ForwardingTarget> {
        let Some(Group { topology, executors, .. }) = self.document.groups.iter().find(|other| other.name == group)
        else {
            return Vec::new();
        };
        let own_index = self.get_own_index();
        let region_index = self.topology.get_region_index(own_index);
        let own_rank = self.topology.get_region_executors(region_index).filter(|index| index < own_index).len();
        let create_target = |executor_index: ExecutorIndex| ForwardingTarget {
            name: executors[executor_index].name.clone(),
            executor_index,
            url: self.apply_api_route(&executors[executor_index].api_url),
            machine_name: format_machine_name(executors[executor_index].peer_public_key),
            round_trip: Duration::from_secs_f64(topology.get_client_delay_ms(region_index, executor_index) / 500.0),
        };
        let mut targets = Vec::from_iter((0..executors.len()).map(create_target));
        targets.sort_by_key(|target| target.round_trip);
        for equidistant in targets.chunk_by_mut(|first, second| first.round_trip == second.round_trip) {
            equidistant.rotate_left(own_rank % equidistant.len());
        }
        targets
    }

    pub fn get_machine_name(&self) -> String {
        format_machine_name(self.get_own_member().peer_public_key)
    }

    fn apply_api_route(&self, api_url: &str) -> String {
        let route_url = || {
            let url = Url::parse(api_url).ok()?;
            let address: HostAddress = format!("{}:{}", url.host()?, url.port_or_known_default()?).parse().ok()?;
            Some(format!("{}://{}", url.scheme(), self.apply_routes(&address)))
        };
        route_url().unwrap_or_else(|| api_url.to_owned())
    }
}
