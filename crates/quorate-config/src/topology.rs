//! Regions, their executors, and the delays between them.

use std::path::Path;

use indexmap::IndexMap;
use quorate_rules::Quorums;
use quorate_types::{ExecutorIndex, ExecutorSet, GroupId, MAX_EXECUTOR_COUNT};
use serde::{Deserialize, Serialize};

use crate::error::{ConfigError, WithPath, check_name, check_range, check_unique, check_value};
use crate::files::{parse_toml, read_text};

const MAX_REGION_COUNT: usize = 32;
const MAX_RTT_MS: f64 = 10_000.0;

const BUILT_INS: [(&str, &str); 3] = [
    ("atlantic", include_str!("../../../topologies/atlantic.toml")),
    ("global", include_str!("../../../topologies/global.toml")),
    ("global-single-ledger", include_str!("../../../topologies/global-single-ledger.toml")),
];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Region {
    /// Zero for a region that has only bots.
    pub executor_count: usize,
    pub ledger_rtt_ms: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Link {
    pub regions: Vec<String>,
    pub rtt_ms: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct TopologyFile {
    pub name: String,
    pub local_rtt_ms: f64,
    pub regions: IndexMap<String, Region>,
    #[serde(default, rename = "link")]
    pub links: Vec<Link>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub moves: Vec<Move>,
}

/// An executor that runs in another region than the one that gives it its name and its index.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Move {
    pub executor_index: ExecutorIndex,
    pub region: String,
}

/// A validated topology. Regions are indexed in file order, executors by region and then by number.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "TopologyFile", into = "TopologyFile")]
pub struct Topology {
    file: TopologyFile,
    /// It is not serialized.
    group: GroupId,
    executor_names: Vec<String>,
    executor_region_indexes: Vec<usize>,
    /// One-way delays along the shortest path, by region index.
    delays_ms: Vec<Vec<f64>>,
}

impl Topology {
    pub fn get_built_in_names() -> [&'static str; 3] {
        BUILT_INS.map(|(name, _)| name)
    }

    pub fn find_built_in(name: &str) -> Option<Self> {
        let (_, text) = BUILT_INS.iter().find(|(built_in_name, _)| *built_in_name == name)?;
        Some(Self::parse(text).expect("built-in topologies are valid"))
    }

    /// Returns the built-in topology `name_or_path`, or else reads that path relative to `base_directory`.
    pub fn resolve(name_or_path: &str, base_directory: &Path) -> Result<Self, ConfigError> {
        if let Some(topology) = Self::find_built_in(name_or_path) {
            return Ok(topology);
        }
        let path = base_directory.join(name_or_path);
        let names = Self::get_built_in_names().join(", ");
        check_value(path.exists(), "topology", name_or_path, format_args!("expected a file or one of {names}"))?;
        Self::load(&path)
    }

    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        Self::parse(&read_text(path)?).with_path(path)
    }

    pub fn parse(text: &str) -> Result<Self, ConfigError> {
        parse_toml::<TopologyFile>(text)?.try_into()
    }

    /// Returns this topology for `group`. In any group but the first, an executor's name starts with the group's.
    pub fn with_group(&self, group: GroupId) -> Self {
        Self { group, executor_names: list_executor_names(&self.file, group), ..self.clone() }
    }

    /// Returns this topology with `executor` in `region`. Its name and its index stay.
    pub fn move_executor(&self, executor: ExecutorIndex, region: &str) -> Result<Self, ConfigError> {
        let mut file = self.file.clone();
        file.moves.retain(|entry| entry.executor_index != executor);
        if region != self.find_listing(executor).0 {
            file.moves.push(Move { executor_index: executor, region: region.to_owned() });
            file.moves.sort_by_key(|entry| entry.executor_index);
        }
        Ok(Self::try_from(file)?.with_group(self.group))
    }

    /// Returns the region that lists `executor`, wherever it runs, and its position in that list.
    pub(crate) fn find_listing(&self, executor: ExecutorIndex) -> (&str, usize) {
        let regions = self.file.regions.iter();
        let mut listings =
            regions.flat_map(|(name, region)| (0..region.executor_count).map(|number| (name.as_str(), number)));
        listings.nth(executor).expect("executor is below the executor count")
    }

    pub fn get_group(&self) -> GroupId {
        self.group
    }

    pub fn get_name(&self) -> &str {
        &self.file.name
    }

    pub fn get_region_count(&self) -> usize {
        self.file.regions.len()
    }

    pub fn get_region_names(&self) -> impl ExactSizeIterator<Item = &str> {
        self.file.regions.keys().map(String::as_str)
    }

    pub fn get_region_name(&self, region_index: usize) -> &str {
        self.file.regions.get_index(region_index).expect("region_index is below the region count").0
    }

    pub fn find_region(&self, name: &str) -> Option<usize> {
        self.file.regions.get_index_of(name)
    }

    pub fn get_executor_count(&self) -> usize {
        self.executor_names.len()
    }

    pub fn get_quorum_size(&self) -> usize {
        Quorums::compute_size(self.get_executor_count())
    }

    pub fn get_executor_names(&self) -> &[String] {
        &self.executor_names
    }

    pub fn find_executor(&self, name: &str) -> Option<ExecutorIndex> {
        self.executor_names.iter().position(|executor_name| executor_name == name)
    }

    /// Returns the executor with this name, or all executors of the region with this name.
    pub fn find_executors(&self, name: &str) -> Option<ExecutorSet> {
        let executor = self.find_executor(name).map(ExecutorSet::from_index);
        executor.or_else(|| Some(self.get_region_executors(self.find_region(name)?)))
    }

    pub fn get_all_executors(&self) -> ExecutorSet {
        ExecutorSet::from_count(self.get_executor_count())
    }

    pub fn get_region_executors(&self, region_index: usize) -> ExecutorSet {
        self.get_all_executors().filter(|executor| self.get_region_index(executor) == region_index)
    }

    pub fn get_region_index(&self, executor: ExecutorIndex) -> usize {
        self.executor_region_indexes[executor]
    }

    /// Returns the one-way delay between two machines in the given regions, which may be the same region.
    pub fn get_region_delay_ms(&self, source_region_index: usize, target_region_index: usize) -> f64 {
        self.delays_ms[source_region_index][target_region_index]
    }

    /// Returns the one-way delay between two executors; zero from an executor to itself.
    pub fn get_peer_delay_ms(&self, source: ExecutorIndex, target: ExecutorIndex) -> f64 {
        if source == target { 0.0 } else { self.get_client_delay_ms(self.get_region_index(source), target) }
    }

    /// Returns the one-way delay from a bot in `region_index` to `executor`.
    pub fn get_client_delay_ms(&self, region_index: usize, executor: ExecutorIndex) -> f64 {
        self.get_region_delay_ms(region_index, self.get_region_index(executor))
    }

    /// Returns the one-way delay from `executor` to the ledger.
    pub fn get_ledger_delay_ms(&self, executor: ExecutorIndex) -> f64 {
        self.file.regions[self.get_region_index(executor)].ledger_rtt_ms / 2.0
    }

    /// Returns the lowest latency from a trigger in `region_index` to the ledger with zero processing time: the
    /// trigger reaches a quorum of `live` executors, and their votes reach one of them, which submits. Returns `None`
    /// if `live` is not a quorum.
    pub fn compute_floor_ms(&self, region_index: usize, live: ExecutorSet) -> Option<f64> {
        let compute_for_submitter = |submitter| {
            let get_vote_arrival_ms =
                |voter| self.get_client_delay_ms(region_index, voter) + self.get_peer_delay_ms(voter, submitter);
            let mut arrivals_ms: Vec<f64> = live.iter().map(get_vote_arrival_ms).collect();
            arrivals_ms.sort_by(f64::total_cmp);
            let certificate_ms = arrivals_ms.get(self.get_quorum_size() - 1)?.max(get_vote_arrival_ms(submitter));
            Some(certificate_ms + self.get_ledger_delay_ms(submitter))
        };
        live.iter().filter_map(compute_for_submitter).min_by(f64::total_cmp)
    }
}

impl TryFrom<TopologyFile> for Topology {
    type Error = ConfigError;

    fn try_from(file: TopologyFile) -> Result<Self, ConfigError> {
        check_range("local_rtt_ms", file.local_rtt_ms, 0.0..=MAX_RTT_MS)?;
        check_range("number of regions", file.regions.len(), 1..=MAX_REGION_COUNT)?;
        let mut executor_region_indexes = Vec::new();
        for (region_index, (name, region)) in file.regions.iter().enumerate() {
            check_name("regions", name)?;
            check_range(format_args!("regions.{name}.executor_count"), region.executor_count, 0..=MAX_EXECUTOR_COUNT)?;
            check_range(format_args!("regions.{name}.ledger_rtt_ms"), region.ledger_rtt_ms, 0.0..=MAX_RTT_MS)?;
            executor_region_indexes.extend(std::iter::repeat_n(region_index, region.executor_count));
        }
        let executor_names = list_executor_names(&file, GroupId::FIRST);
        let executor_count = executor_names.len();
        let key = "executor_count of all regions";
        check_value([3, 5, 7].contains(&executor_count), key, executor_count, "expected 3, 5 or 7")?;
        check_unique("name of a region or executor", file.regions.keys().chain(&executor_names))?;
        for Move { executor_index, region } in &file.moves {
            check_range("moves.executor_index", *executor_index, 0..=executor_count - 1)?;
            executor_region_indexes[*executor_index] = file.regions.get_index_of(region).ok_or_else(|| {
                ConfigError::from_value("region", region, format_args!("expected one of {:?}", file.regions.keys()))
            })?;
        }
        let delays_ms = compute_delays_ms(&file)?;
        Ok(Self { file, group: GroupId::FIRST, executor_names, executor_region_indexes, delays_ms })
    }
}

impl From<Topology> for TopologyFile {
    fn from(topology: Topology) -> Self {
        topology.file
    }
}

fn list_executor_names(file: &TopologyFile, group: GroupId) -> Vec<String> {
    let prefix = if group.is_first() { String::new() } else { format!("{group}-") };
    let numbers =
        file.regions.iter().flat_map(|(name, region)| (1..=region.executor_count).map(move |number| (name, number)));
    numbers.map(|(region_name, number)| format!("{prefix}{region_name}-{number}")).collect()
}

fn compute_delays_ms(file: &TopologyFile) -> Result<Vec<Vec<f64>>, ConfigError> {
    let region_count = file.regions.len();
    let mut delays_ms = vec![vec![f64::INFINITY; region_count]; region_count];
    (0..region_count).for_each(|index| delays_ms[index][index] = file.local_rtt_ms / 2.0);
    for link in &file.links {
        let indexes: Vec<_> = link.regions.iter().map(|name| file.regions.get_index_of(name)).collect();
        let [Some(first), Some(second)] = indexes[..] else {
            let requirement = format!("expected two of {:?}", file.regions.keys());
            return Err(ConfigError::from_value("link.regions", &link.regions, requirement));
        };
        let is_new = delays_ms[first][second].is_infinite();
        check_value(is_new, "link.regions", &link.regions, "expected two different regions without another link")?;
        check_range(format_args!("link {:?}: rtt_ms", link.regions), link.rtt_ms, 0.0..=MAX_RTT_MS)?;
        (delays_ms[first][second], delays_ms[second][first]) = (link.rtt_ms / 2.0, link.rtt_ms / 2.0);
    }
    for via in 0..region_count {
        for source in 0..region_count {
            for target in (0..region_count).filter(|&target| target != source) {
                let relayed_ms = delays_ms[source][via] + delays_ms[via][target];
                delays_ms[source][target] = delays_ms[source][target].min(relayed_ms);
            }
        }
    }
    for (name, delay_ms) in file.regions.keys().zip(&delays_ms[0]) {
        check_value(
            delay_ms.is_finite(),
            "regions",
            name,
            "no path of [[link]] entries reaches it from the first region",
        )?;
    }
    Ok(delays_ms)
}
