//! The executors of all groups of a cluster.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use quorate_config::{Topology, check_range};
use quorate_types::{ExecutorIndex, ExecutorSet, GroupId};

/// Each group takes up to 200 loopback ports, and a submission names its sender's number in one byte.
const MAX_GROUP_COUNT: usize = 32;

/// An executor's position among those of all groups, by group and then by its index.
pub type ExecutorNumber = usize;

pub type ExecutorNumbers = BTreeSet<ExecutorNumber>;

/// Groups that have the same regions, and the same number of executors in each.
#[derive(Clone, Debug, PartialEq)]
pub struct Groups {
    /// By group index. They differ in the executors' names.
    topologies: Vec<Topology>,
}

impl Groups {
    pub fn new(topology: &Topology, group_count: usize) -> Result<Self> {
        check_range("group_count", group_count, 1..=MAX_GROUP_COUNT)?;
        Ok(Self { topologies: (0..group_count as u32).map(|index| topology.with_group(GroupId(index))).collect() })
    }

    pub fn get_topologies(&self) -> &[Topology] {
        &self.topologies
    }

    fn get_group_size(&self) -> usize {
        self.topologies[0].get_executor_count()
    }

    pub fn get_executor_count(&self) -> usize {
        self.topologies.len() * self.get_group_size()
    }

    pub fn list_all_executors(&self) -> ExecutorNumbers {
        (0..self.get_executor_count()).collect()
    }

    pub fn to_number(&self, group_index: usize, index: ExecutorIndex) -> ExecutorNumber {
        group_index * self.get_group_size() + index
    }

    pub fn to_numbers(&self, group_index: usize, executors: ExecutorSet) -> impl Iterator<Item = ExecutorNumber> {
        executors.iter().map(move |index| self.to_number(group_index, index))
    }

    /// Returns the executor's group index, and its index in that group.
    pub fn split_number(&self, number: ExecutorNumber) -> (usize, ExecutorIndex) {
        (number / self.get_group_size(), number % self.get_group_size())
    }

    /// Returns those of `numbers` that are in the group.
    pub fn select_members(&self, group_index: usize, numbers: &ExecutorNumbers) -> ExecutorSet {
        self.topologies[group_index]
            .get_all_executors()
            .filter(|index| numbers.contains(&self.to_number(group_index, index)))
    }

    pub fn get_executor_name(&self, number: ExecutorNumber) -> Option<&str> {
        let (group_index, index) = self.split_number(number);
        Some(&self.topologies.get(group_index)?.get_executor_names()[index])
    }

    pub fn find_executor(&self, name: &str) -> Option<ExecutorNumber> {
        (0..self.get_executor_count()).find(|&number| self.get_executor_name(number) == Some(name))
    }

    /// Each name is an executor, a group, or a region, which stands for its executors in every group. `key` names the
    /// list in the error.
    pub fn resolve_names(&self, key: &str, names: &[String]) -> Result<ExecutorNumbers> {
        let mut numbers = ExecutorNumbers::new();
        for name in names {
            let mut is_known = false;
            for (group_index, topology) in self.topologies.iter().enumerate() {
                let is_group = topology.get_group().to_string() == *name;
                if let Some(executors) =
                    topology.find_executors(name).or(is_group.then(|| topology.get_all_executors()))
                {
                    numbers.extend(self.to_numbers(group_index, executors));
                    is_known = true;
                }
            }
            if !is_known {
                bail!("unknown executor or region: {key}={name:?}, expected one of {}", self.describe_names());
            }
        }
        Ok(numbers)
    }

    fn describe_names(&self) -> String {
        let first = &self.topologies[0];
        let names =
            Vec::from_iter(first.get_executor_names().iter().map(String::as_str).chain(first.get_region_names()));
        match &self.topologies[1..] {
            [] => names.join(", "),
            others @ [.., last] => format!(
                "{}, a group from g0 to g{}, or an executor of one such as {}",
                names.join(", "),
                others.len(),
                last.get_executor_names()[0]
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn region_covers_every_group_and_other_names_only_their_own() {
        let groups = Groups::new(&Topology::find_built_in("global").unwrap(), 3).unwrap();
        let resolve_name = |name: &str| groups.resolve_names("targets", &[name.to_owned()]).map(Vec::from_iter);
        assert_eq!(resolve_name("eu-central").unwrap(), [2, 3, 7, 8, 12, 13]);
        assert_eq!(resolve_name("us-east-2").unwrap(), [1]);
        assert_eq!(resolve_name("g2-us-east-2").unwrap(), [11]);
        assert_eq!(resolve_name("g1").unwrap(), [5, 6, 7, 8, 9]);
        for name in ["g3", "g3-us-east-1", "g0-us-east-1"] {
            let message = resolve_name(name).unwrap_err().to_string();
            assert!(message.contains(name) && message.contains("g0 to g2"), "message={message}");
        }
    }
}
