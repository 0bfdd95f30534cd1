//! What the replies to `GET /v1/cluster` say about the executors' addresses. It has no I/O, and the Python and TypeScript
//! SDKs follow the same rules.

use std::sync::Arc;

use quorate_api::config::Endpoint;
use quorate_api::config::public_document::{PublicDocument, PublicMember};
use quorate_types::GroupId;

/// Where a client reaches an executor.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Target {
    pub endpoint: Endpoint,
    /// `None` without a document.
    pub machine_name: Option<String>,
}

/// A verified document, and the machine that has sent it.
pub(crate) struct ClusterReply {
    pub document: PublicDocument,
    pub responder: String,
}

pub(crate) struct Directory {
    seeds: Vec<Endpoint>,
    /// By seed index: the machine that has last replied at its URL.
    responders: Vec<Option<String>>,
    /// The highest version.
    document: Option<Arc<PublicDocument>>,
}

impl Directory {
    pub fn new(seeds: Vec<Endpoint>) -> Self {
        Self { responders: vec![None; seeds.len()], seeds, document: None }
    }

    pub fn get_document(&self) -> Option<&Arc<PublicDocument>> {
        self.document.as_ref()
    }

    pub fn record_reply(&mut self, url: &str, ClusterReply { document, responder }: ClusterReply) {
        for (_, known) in self.seeds.iter().zip(&mut self.responders).filter(|(seed, _)| seed.url == url) {
            *known = Some(responder.clone());
        }
        if self.document.as_ref().is_none_or(|known| known.version < document.version) {
            self.document = Some(Arc::new(document));
        }
    }

    /// Returns the executors of each group. Without a document, the seeds are the one group.
    pub fn list_groups(&self) -> Vec<(GroupId, Vec<Target>)> {
        let Some(document) = &self.document else {
            let targets = self.seeds.iter().map(|seed| Target { endpoint: seed.clone(), machine_name: None });
            return vec![(GroupId::FIRST, targets.collect())];
        };
        let list_targets = |members: &[PublicMember]| members.iter().map(|member| self.find_target(member)).collect();
        document.groups.iter().map(|group| (group.name, list_targets(&group.executors))).collect()
    }

    /// Returns the seeds that may yet prove to lead to an executor, because no present machine has replied there.
    pub fn list_unconfirmed_seeds(&self) -> Vec<Endpoint> {
        let members = Vec::from_iter(self.document.iter().flat_map(|document| document.iter_members()));
        let is_used = |index: usize| {
            let (url, responder) = (&self.seeds[index].url, self.responders[index].as_ref());
            members.iter().any(|member| member.url == *url || Some(&member.machine_name) == responder)
        };
        (0..self.seeds.len()).filter(|&index| !is_used(index)).map(|index| self.seeds[index].clone()).collect()
    }

    /// Returns the indexes of `targets` in the order of the seeds that lead to them. The others take the free positions.
    pub fn order_by_seeds(&self, targets: &[Target]) -> Vec<usize> {
        let mut remaining = Vec::from_iter(0..targets.len());
        let take_match = |seed: &Endpoint| {
            let is_match = |Endpoint { name, url, .. }: &Endpoint| *name == seed.name || *url == seed.url;
            let position = remaining.iter().position(|&index| is_match(&targets[index].endpoint))?;
            Some(remaining.remove(position))
        };
        let matches = Vec::from_iter(self.seeds.iter().map(take_match));
        let mut remaining = remaining.into_iter();
        let mut indexes = Vec::from_iter(matches.into_iter().filter_map(|index| index.or_else(|| remaining.next())));
        indexes.extend(remaining);
        indexes
    }

    /// A seed at which the present machine has replied takes precedence, because it may be a proxy or a translated address.
    fn find_target(&self, PublicMember { name, region, url, machine_name }: &PublicMember) -> Target {
        let seed_index = self.responders.iter().position(|responder| responder.as_ref() == Some(machine_name));
        let (name, url) = seed_index.map_or((name, url), |index| (&self.seeds[index].name, &self.seeds[index].url));
        let endpoint = Endpoint { name: name.clone(), region: region.clone(), url: url.clone() };
        Target { endpoint, machine_name: Some(machine_name.clone()) }
    }
}

#[cfg(test)]
mod tests {
    use quorate_api::config::public_document::PublicGroup;
    use quorate_types::PartitionMap;

    use super::*;

    /// Each machine has the first letter of its name as its executor's name, and its name as its URL.
    fn create_reply(version: u64, machines: [&str; 3], responder: &str) -> ClusterReply {
        let create_member = |machine: &str| PublicMember {
            name: machine[..1].into(),
            region: "us".into(),
            url: machine.into(),
            machine_name: machine.into(),
        };
        let document = PublicDocument {
            cluster_id: String::new(),
            version,
            cluster_version: 0,
            groups: vec![PublicGroup { name: GroupId::FIRST, executors: machines.map(create_member).into() }],
            partition_map: PartitionMap::from_group_count(1),
        };
        ClusterReply { document, responder: responder.into() }
    }

    fn create_directory(urls: &[&str]) -> Directory {
        let create_seed = |url: &&str| Endpoint { name: url[..1].into(), region: "us".into(), url: (*url).into() };
        Directory::new(urls.iter().map(create_seed).collect())
    }

    fn list_urls(directory: &Directory) -> Vec<String> {
        directory.list_groups().remove(0).1.into_iter().map(|target| target.endpoint.url).collect()
    }

    #[test]
    fn highest_version_wins_in_any_order() {
        for order in [[0, 1], [1, 0]] {
            let mut directory = create_directory(&["a1", "b1"]);
            for (version, machines, url) in
                order.map(|index| [(1, ["a1", "b1", "c1"], "a1"), (2, ["a2", "b1", "c1"], "b1")][index])
            {
                directory.record_reply(url, create_reply(version, machines, url));
            }
            assert_eq!(list_urls(&directory), ["a2", "b1", "c1"]);
        }
    }

    #[test]
    fn proxy_is_used_only_while_the_present_machine_replies_there() {
        let mut directory = create_directory(&["a-proxy", "b-proxy"]);
        directory.record_reply("a-proxy", create_reply(1, ["a1", "b1", "c1"], "a1"));
        assert_eq!(list_urls(&directory), ["a-proxy", "b1", "c1"]);
        assert_eq!(directory.list_unconfirmed_seeds(), directory.seeds[1..]);
        directory.record_reply("b-proxy", create_reply(2, ["a2", "b1", "c1"], "b1"));
        assert_eq!(list_urls(&directory), ["a2", "b-proxy", "c1"]);
        assert_eq!(directory.list_unconfirmed_seeds(), directory.seeds[..1]);
        directory.record_reply("a-proxy", create_reply(2, ["a2", "b1", "c1"], "a2"));
        assert_eq!(list_urls(&directory), ["a-proxy", "b-proxy", "c1"]);
    }

    #[test]
    fn seeds_keep_their_indexes() {
        let cases: [(&[&str], _); 3] =
            [(&["c1"], [2, 0, 1]), (&["x", "a1"], [1, 0, 2]), (&["b1", "c0", "a1"], [1, 2, 0])];
        for (seeds, expected) in cases {
            let mut directory = create_directory(seeds);
            directory.record_reply("other", create_reply(1, ["a1", "b1", "c1"], "a1"));
            assert_eq!(directory.order_by_seeds(&directory.list_groups()[0].1), expected, "seeds={seeds:?}");
        }
    }
}
