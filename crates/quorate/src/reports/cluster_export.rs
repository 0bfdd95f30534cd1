//! An export of all groups. It reads one executor of each, one after the other.

use anyhow::ensure;
use quorate_client::ExecutorGroup;
use quorate_types::GroupId;

use super::export_source::{ExportFilter, ExportSource, RowSink};
use super::groups::{ClusterGroups, UNKNOWN_GROUPS_MESSAGE};
use super::list_id_variants;

pub struct ClusterExport {
    cluster: ClusterGroups,
    sources: Vec<(GroupId, ExportSource)>,
    filter: ExportFilter,
    /// What the export may lack, apart from the gaps of `sources`.
    gaps: Vec<String>,
}

impl ClusterExport {
    /// `executor_name` selects the source of its own group. With `intent_ids`, only their owners are read. A group without a
    /// source is a gap, unless none has one.
    pub async fn select(
        mut cluster: ClusterGroups,
        executor_name: Option<&str>,
        filter: ExportFilter,
        intent_ids: Option<&[String]>,
    ) -> anyhow::Result<Self> {
        let find_name = |group: &ExecutorGroup| {
            executor_name.filter(|name| group.executors.iter().any(|executor| executor.get_name() == *name))
        };
        let is_known = executor_name.is_none() || cluster.groups.iter().any(|group| find_name(group).is_some());
        ensure!(is_known, "--executor {:?} is not in the cluster", executor_name.unwrap_or_default());
        if let Some(intent_ids) = intent_ids.filter(|intent_ids| !intent_ids.is_empty()) {
            // The variants of an unused id are looked up too.
            let variants = intent_ids.iter().flat_map(|intent_id| list_id_variants(intent_id));
            let ids = intent_ids.iter().cloned().chain(variants.map(|variant| variant.intent_id));
            let owners = std::collections::BTreeSet::from_iter(ids.map(|intent_id| cluster.find_owner(&intent_id)));
            cluster.groups.retain(|group| owners.contains(&group.name));
        }
        let select_source = async |group: &ExecutorGroup| {
            (group.name, ExportSource::select(group.executors.clone(), find_name(group), filter.clone()).await)
        };
        let (mut sources, mut errors) = (Vec::new(), Vec::new());
        for (group, result) in cluster.call_each(select_source).await {
            match result {
                Ok(source) => sources.push((group, source)),
                Err(error) => errors.push((group, error)),
            }
        }
        if sources.is_empty() {
            return Err(errors.remove(0).1);
        }
        // The discovery assumes one group if no endpoint has answered it.
        let has_all_groups = cluster.has_document() || sources.iter().all(|(_, source)| source.get_group_count() <= 1);
        ensure!(has_all_groups, UNKNOWN_GROUPS_MESSAGE);
        let describe_error = |(group, error)| format!("the export lacks group {group}: {error:#}");
        Ok(Self { cluster, sources, filter, gaps: errors.into_iter().map(describe_error).collect() })
    }

    pub async fn read_period(&mut self, sink: &mut RowSink<'_>) -> anyhow::Result<()> {
        for (_, source) in &mut self.sources {
            source.read_period(sink).await?;
        }
        if let Some(token) = &self.filter.token {
            let names = self.sources[0].1.get_token_names();
            let is_known =
                self.sources.iter().any(|(_, source)| source.has_rows() || source.get_token_names().contains(token));
            ensure!(is_known, "--token: expected one of {names:?}, got {token:?}");
        }
        Ok(())
    }

    /// Passes the row of each of `intent_ids` to `sink`. Returns a note for each id that has no outcome.
    pub async fn read_ids(&mut self, intent_ids: &[String], sink: &mut RowSink<'_>) -> anyhow::Result<Vec<String>> {
        let mut ids_by_owner = std::collections::BTreeMap::<_, Vec<_>>::new();
        for intent_id in intent_ids {
            ids_by_owner.entry(self.cluster.find_owner(intent_id)).or_default().push(intent_id.clone());
        }
        let mut notes = Vec::new();
        for (group, source) in &mut self.sources {
            let unused_ids = source.read_ids(&ids_by_owner.remove(group).unwrap_or_default(), sink).await?;
            notes.extend(
                unused_ids.iter().map(|intent_id| format!("{} has no outcome of {intent_id:?}", source.get_name())),
            );
        }
        Ok(notes)
    }

    pub fn add_gap(&mut self, gap: &str) {
        self.sources[0].1.gaps.push(gap.to_owned());
    }

    pub fn list_gaps(&self) -> Vec<String> {
        let gaps =
            self.sources.iter().flat_map(|(_, source)| source.gaps.iter().map(move |gap| (source.get_name(), gap)));
        let gaps = gaps.map(|(name, gap)| format!("the export from {name} is incomplete: {gap}"));
        self.gaps.iter().cloned().chain(gaps).collect()
    }
}
