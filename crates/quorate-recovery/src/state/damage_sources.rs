//! The peers from which this process has inherited each hash. The log has the hashes alone.

use std::collections::BTreeMap;

use quorate_rules::{Incarnation, Incarnations};
use quorate_types::{ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT};

struct Inheritance {
    /// `None` if an earlier process has inherited the hash, or a peer has restarted since it named it.
    sources: Option<ExecutorSet>,
    /// The value of `inheritance_count` after the hash was last named.
    number: u64,
}

#[derive(Default)]
pub(crate) struct DamageSources {
    inheritances: BTreeMap<u64, Inheritance>,
    /// The incarnation in which each peer has named its hashes.
    incarnations: [Incarnation; MAX_EXECUTOR_COUNT],
    inheritance_count: u64,
}

impl DamageSources {
    pub fn get_inheritance_count(&self) -> u64 {
        self.inheritance_count
    }

    /// Returns the peers that have named `hash`, if all are known and are still in that one of their `incarnations`. A later
    /// incarnation may have lost its disk.
    pub fn find_sources(&self, hash: u64, incarnations: &Incarnations) -> Option<ExecutorSet> {
        let sources = self.inheritances.get(&hash)?.sources?;
        sources.iter().all(|peer| incarnations.0[peer] == self.incarnations[peer]).then_some(sources)
    }

    /// Removes and returns those of `hashes` that no peer has named since `inheritance_count`.
    pub fn remove_hashes(&mut self, hashes: &[u64], inheritance_count: u64) -> Vec<u64> {
        let is_unchanged = |hash: &u64| self.inheritances.get(hash).is_none_or(|each| each.number <= inheritance_count);
        let hashes = Vec::from_iter(hashes.iter().copied().filter(is_unchanged));
        hashes.iter().for_each(|hash| _ = self.inheritances.remove(hash));
        hashes
    }

    /// Records that `peer` has named `hashes` in `incarnation`. `is_inherited` tells whether a hash is inherited already.
    pub fn add_hashes(
        &mut self,
        peer: ExecutorIndex,
        incarnation: Incarnation,
        hashes: &[u64],
        is_inherited: impl Fn(u64) -> bool,
    ) {
        if std::mem::replace(&mut self.incarnations[peer], incarnation) != incarnation {
            self.inheritances.values_mut().for_each(|each| _ = each.sources.take_if(|sources| sources.contains(peer)));
        }
        self.inheritance_count += 1;
        for &hash in hashes {
            let create_inheritance =
                || Inheritance { sources: (!is_inherited(hash)).then_some(ExecutorSet::EMPTY), number: 0 };
            let inheritance = self.inheritances.entry(hash).or_insert_with(create_inheritance);
            inheritance.sources.iter_mut().for_each(|sources| sources.insert(peer));
            inheritance.number = self.inheritance_count;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sources_are_unknown_after_a_restart_of_either_side() {
        let (mut sources, mut incarnations) = (DamageSources::default(), Incarnations::default());
        let [first, second] = [1, 2].map(|slot| Incarnation { slot, ..Incarnation::default() });
        incarnations.0[1] = first;
        sources.add_hashes(1, first, &[5, 6], |hash| hash == 6);
        let find_all =
            |sources: &DamageSources, incarnations| [5, 6, 7].map(|hash| sources.find_sources(hash, &incarnations));
        assert_eq!(find_all(&sources, incarnations), [Some(ExecutorSet::from_index(1)), None, None]);
        incarnations.0[1] = second;
        assert_eq!(find_all(&sources, incarnations), [None; 3]);
        sources.add_hashes(1, second, &[5, 7], |hash| hash != 7);
        assert_eq!(find_all(&sources, incarnations), [None, None, Some(ExecutorSet::from_index(1))]);
    }

    #[test]
    fn hash_that_is_named_again_during_a_round_stays() {
        let mut sources = DamageSources::default();
        sources.add_hashes(1, Incarnation::default(), &[5, 6], |_| false);
        let inheritance_count = sources.get_inheritance_count();
        sources.add_hashes(2, Incarnation::default(), &[6], |_| true);
        assert_eq!(sources.remove_hashes(&[4, 5, 6], inheritance_count), [4, 5]);
    }
}
