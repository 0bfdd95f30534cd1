//! The majority quorums of a cluster.

use quorate_types::ExecutorSet;

#[derive(Clone, Debug)]
pub struct Quorums {
    size: usize,
    sets: Vec<ExecutorSet>,
}

impl Quorums {
    pub fn new(executor_count: usize) -> Self {
        let size = Self::compute_size(executor_count);
        let sets = (0..=ExecutorSet::from_count(executor_count).0).map(ExecutorSet).filter(|set| set.len() == size);
        Self { size, sets: sets.collect() }
    }

    pub fn compute_size(executor_count: usize) -> usize {
        executor_count / 2 + 1
    }

    pub fn get_size(&self) -> usize {
        self.size
    }

    pub fn iter(&self) -> impl Iterator<Item = ExecutorSet> {
        self.sets.iter().copied()
    }
}
