//! Which cluster document may replace which.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A lineage names its ancestors of this many versions, and covers every document before those.
const MAX_ANCESTOR_AGE: u64 = 256;

/// Two copies of a cluster directory can sign different documents with one version, so the id has a hash too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DocumentId {
    pub version: u64,
    pub hash: [u8; 8],
}

impl fmt::Display for DocumentId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{:08x}", self.version, u64::from_be_bytes(self.hash) >> 32)
    }
}

/// A document, and the documents that its signer had seen.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DocumentLineage {
    pub id: DocumentId,
    pub ancestors: Vec<DocumentId>,
}

impl DocumentLineage {
    /// Returns whether this document is `other` or descends from it. An executor replaces its document only by one that
    /// covers it, so a signer that has not seen a limit cannot lift it, whatever its version.
    pub fn covers(&self, other: DocumentId) -> bool {
        self.id == other || self.ancestors.contains(&other) || other.version + MAX_ANCESTOR_AGE < self.id.version
    }

    /// Returns the version and the ancestors of a document that covers all of `parents`.
    pub fn compute_successor(parents: &[&Self]) -> (u64, Vec<DocumentId>) {
        let version = parents.iter().map(|parent| parent.id.version).max().unwrap_or(0) + 1;
        let all_ancestors = parents.iter().flat_map(|parent| parent.ancestors.iter().copied().chain([parent.id]));
        let mut ancestors = Vec::from_iter(all_ancestors.filter(|id| id.version + MAX_ANCESTOR_AGE >= version));
        ancestors.sort_unstable();
        ancestors.dedup();
        (version, ancestors)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_successor(parents: &[&DocumentLineage], hash_byte: u8) -> DocumentLineage {
        let (version, ancestors) = DocumentLineage::compute_successor(parents);
        DocumentLineage { id: DocumentId { version, hash: [hash_byte; 8] }, ancestors }
    }

    #[test]
    fn higher_version_of_another_branch_covers_nothing_of_this_one() {
        let first = create_successor(&[], 0);
        let (left, right) = (create_successor(&[&first], 1), create_successor(&[&first], 2));
        let later_right = create_successor(&[&right], 2);
        assert!(later_right.covers(first.id) && later_right.covers(right.id));
        assert!(!later_right.covers(left.id) && !left.covers(right.id) && !right.covers(later_right.id));
        let merged = create_successor(&[&left, &later_right], 3);
        assert!([first, left, right, later_right].iter().all(|document| merged.covers(document.id)));
    }

    #[test]
    fn long_chain_covers_every_predecessor_with_a_bounded_list() {
        let mut chain = vec![create_successor(&[], 0)];
        (0..1000).for_each(|index| chain.push(create_successor(&[&chain[index]], 0)));
        assert_eq!(chain[1000].ancestors.len() as u64, MAX_ANCESTOR_AGE);
        assert!(chain.iter().all(|document| chain[1000].covers(document.id)));
    }
}
