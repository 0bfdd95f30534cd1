//! The health of a cluster: `quorate status`.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use quorate_api::ErrorCode;
use quorate_api::proto::{CapStatus, Configuration, ExecutorStatus, Problem};
use serde::Serialize;

use super::{ClusterGroups, ExecutorFailure, call_all, format_optional, write_failures, write_table};
use quorate_client::{ExecutorClient, ExecutorGroup};
use quorate_types::GroupId;

/// The time in which a change at one executor reaches its peers' health statuses.
const PROPAGATION_DELAY: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ClusterStatus {
    /// At least one executor of each group judges that a new intent would land.
    pub is_serving: bool,
    /// How many more executors may fail in any group. This and `problems` are the health status of each group's
    /// best-connected executor.
    pub quorum_margin: Option<i32>,
    pub problems: Vec<Problem>,
    pub executors: Vec<ExecutorStatus>,
    pub failures: Vec<ExecutorFailure>,
    pub groups: Vec<GroupStatus>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct GroupStatus {
    pub name: GroupId,
    pub is_serving: bool,
    pub quorum_margin: Option<i32>,
    pub answered_count: usize,
    /// The group's shares, as its best-connected executor counts them.
    pub caps: Vec<CapStatus>,
}

impl ClusterStatus {
    pub async fn collect(cluster: &ClusterGroups) -> Self {
        let statuses = cluster.call_each(Self::collect_group).await;
        let mut status = statuses.into_iter().reduce(Self::merge).expect("a cluster has a group");
        status.problems.extend(list_file_problems(&status.executors));
        status.problems.extend(find_differing_groups(&status.executors));
        status
    }

    fn merge(mut self, other: Self) -> Self {
        other.problems.iter().for_each(|problem| merge_problem(&mut self.problems, problem));
        self.executors.extend(other.executors);
        self.failures.extend(other.failures);
        self.groups.extend(other.groups);
        Self {
            is_serving: self.is_serving && other.is_serving,
            quorum_margin: self.quorum_margin.min(other.quorum_margin),
            ..self
        }
    }

    async fn collect_group(group: &ExecutorGroup) -> Self {
        let status = Self::collect_once(group).await;
        if !status.has_outdated_stop() {
            return status;
        }
        tokio::time::sleep(PROPAGATION_DELAY).await;
        Self::collect_once(group).await
    }

    async fn collect_once(group: &ExecutorGroup) -> Self {
        let (executors, mut failures) = call_all(&group.executors, ExecutorClient::get_status).await;
        for peer in executors.first().iter().flat_map(|status| &status.peers) {
            let is_listed = executors.iter().any(|status| status.name == peer.name)
                || failures.iter().any(|failure| failure.executor == peer.name);
            if !is_listed && executors.len() + failures.len() <= executors[0].peers.len() {
                let (code, message) =
                    (ErrorCode::Unreachable.to_code().into(), "the client has no endpoint for it".into());
                failures.push(ExecutorFailure { executor: peer.name.clone(), code, message });
            }
        }
        let is_serving = |status: &ExecutorStatus| matches!(status.verdict.as_str(), "serving" | "degraded");
        let best = executors.iter().max_by_key(|status| (is_serving(status), status.is_ready, status.quorum_margin));
        let mut problems = best.map(|status| status.problems.clone()).unwrap_or_default();
        // The best-connected executor may hear two that do not hear each other, or not know of its own removal.
        let reports = executors.iter().filter(|status| is_serving(status)).flat_map(|status| &status.problems);
        reports
            .filter(|problem| matches!(problem.code.as_str(), "unreachable" | "not_member"))
            .for_each(|problem| merge_problem(&mut problems, problem));
        let summary = GroupStatus {
            name: group.name,
            is_serving: best.is_some_and(is_serving),
            quorum_margin: best.filter(|status| status.is_ready).map(|status| status.quorum_margin),
            answered_count: executors.len(),
            caps: best.into_iter().flat_map(list_known_caps).cloned().collect(),
        };
        Self {
            is_serving: summary.is_serving,
            quorum_margin: summary.quorum_margin,
            groups: vec![summary],
            problems,
            executors,
            failures,
        }
    }

    /// Returns whether the health status predates a stop or a resume, as it does directly after those commands.
    fn has_outdated_stop(&self) -> bool {
        let stopped = self.problems.iter().find(|problem| problem.code == "stopped");
        let is_listed = |name: &String| stopped.is_some_and(|problem| problem.executors.contains(name));
        self.executors.iter().any(|status| status.is_stopped != is_listed(&status.name))
    }

    fn list_executor_rows(&self) -> impl Iterator<Item = String> {
        self.executors.iter().map(|status| {
            let cells = [
                status.name.clone(),
                status.state.clone(),
                status.version.clone(),
                status.quorum_margin.to_string(),
                status.newest_slot.to_string(),
                format_optional(status.ledger.as_ref().map(|ledger| ledger.feed_lag_slots)),
                format_milliseconds(status.clock_offset_ms),
                format_milliseconds(status.ledger_round_trip_ms),
                status.open_intent_count.to_string(),
                status.submitted_count.to_string(),
                status.failed_count.to_string(),
                status.refusal_counts.values().sum::<u64>().to_string(),
                status.outvoted_count.to_string(),
                status.alarm_count.to_string(),
            ];
            cells.join("\t")
        })
    }

    fn list_link_rows(&self) -> impl Iterator<Item = String> {
        let links = self.executors.iter().flat_map(|status| status.peers.iter().map(move |peer| (status, peer)));
        // The healthy links of many groups would hide the others.
        let links =
            links.filter(|(_, peer)| self.groups.len() == 1 || peer.health != "active" || peer.mismatch_count > 0);
        links.map(|(status, peer)| {
            let field = peer.last_mismatch_field.as_ref().map(|field| format!(" (last in {field})"));
            let cells = [
                status.name.clone(),
                peer.name.clone(),
                peer.health.clone(),
                format_milliseconds(peer.round_trip_ms),
                format_milliseconds(peer.clock_offset_ms),
                format_optional(peer.slot_lag),
                format!("{}{}", peer.mismatch_count, field.unwrap_or_default()),
                format_optional(peer.handshake_error.as_ref()),
            ];
            cells.join("\t")
        })
    }

    fn list_group_rows(&self) -> impl Iterator<Item = String> {
        self.groups.iter().filter(|_| self.groups.len() > 1).map(|group| {
            let (verdict, margin) = (format_verdict(group.is_serving), format_optional(group.quorum_margin));
            format!("{}\t{verdict}\t{}\t{margin}", group.name, group.answered_count)
        })
    }

    /// With several groups, a cap has a row for each group's share, and one for their sum.
    fn list_cap_rows(&self) -> Vec<String> {
        if self.groups.len() == 1 {
            return self.group_executors(|status| list_known_caps(status).map(format_cap).collect()).collect();
        }
        let (mut sums, mut rows) = (BTreeMap::<_, CapStatus>::new(), Vec::new());
        for (name, cap) in self.groups.iter().flat_map(|group| group.caps.iter().map(|cap| (group.name, cap))) {
            let sum = sums.entry((&cap.name, cap.period_end_s)).or_insert(CapStatus {
                maximum: 0,
                spent: 0,
                reserved: 0,
                ..cap.clone()
            });
            for (total, amount) in
                [(&mut sum.maximum, cap.maximum), (&mut sum.spent, cap.spent), (&mut sum.reserved, cap.reserved)]
            {
                *total = total.saturating_add(amount);
            }
            rows.push(format!("{name}\t{}", format_cap(cap)));
        }
        sums.values().map(|sum| format!("sum of the groups\t{}", format_cap(sum))).chain(rows).collect()
    }

    /// Returns one row for each distinct value that `list_values` gives, with the executors that have it.
    fn group_executors(&self, list_values: fn(&ExecutorStatus) -> Vec<String>) -> impl Iterator<Item = String> {
        let mut groups = BTreeMap::<String, Vec<&str>>::new();
        for status in &self.executors {
            list_values(status).into_iter().for_each(|value| groups.entry(value).or_default().push(&status.name));
        }
        let has_all = |names: &[&str]| names.len() == self.executors.len();
        groups.into_iter().map(move |(value, names)| {
            format!("{}\t{value}", if has_all(&names) { "all that answered".to_owned() } else { names.join(", ") })
        })
    }
}

fn merge_problem(problems: &mut Vec<Problem>, other: &Problem) {
    let Some(problem) = problems.iter_mut().find(|problem| problem.code == other.code) else {
        return problems.insert(0, other.clone());
    };
    let new_names: Vec<_> = other.executors.iter().filter(|name| !problem.executors.contains(name)).cloned().collect();
    problem.executors.extend(new_names);
}

/// Returns the problems of the executors' files, which their heartbeats do not carry.
fn list_file_problems(statuses: &[ExecutorStatus]) -> Vec<Problem> {
    let configurations: Vec<_> =
        statuses.iter().filter_map(|status| Some((&status.name, status.configuration.as_ref()?))).collect();
    let has_other_tokens = |own: &Configuration| {
        let equal_count = configurations.iter().filter(|(_, other)| other.tokens_hash == own.tokens_hash).count();
        2 * equal_count <= configurations.len()
    };
    let find_problem = |code: &str, description: &str, has_problem: &dyn Fn(&Configuration) -> bool| {
        let matches = configurations.iter().filter(|(_, configuration)| has_problem(configuration));
        let executors: Vec<_> = matches.map(|&(name, _)| name.clone()).collect();
        (!executors.is_empty()).then(|| Problem { code: code.into(), description: description.into(), executors })
    };
    let problems = [
        find_problem(
            "tokens_differ",
            "It accepts other tokens than the majority, perhaps a revoked one.",
            &has_other_tokens,
        ),
        find_problem("reload_failed", "A configuration file on its disk is not in force.", &|own| {
            own.reload_error.is_some()
        }),
    ];
    problems.into_iter().flatten().collect()
}

/// Heartbeats compare the configurations only within a group.
fn find_differing_groups(statuses: &[ExecutorStatus]) -> Option<Problem> {
    let mut hashes_by_group = BTreeMap::<_, BTreeSet<_>>::new();
    let get_hash =
        |status: &ExecutorStatus| status.configuration.as_ref().map(|configuration| configuration.hash.clone());
    statuses.iter().for_each(|status| _ = hashes_by_group.entry(&status.group).or_default().insert(get_hash(status)));
    let is_absent_in_a_group =
        |status: &&ExecutorStatus| hashes_by_group.values().any(|hashes| !hashes.contains(&get_hash(status)));
    let executors = Vec::from_iter(statuses.iter().filter(is_absent_in_a_group).map(|status| status.name.clone()));
    let description = "No executor of some other group has its limits, keys and strategies.".to_owned();
    (!executors.is_empty()).then(|| Problem { code: "groups_differ".to_owned(), description, executors })
}

fn format_verdict(is_serving: bool) -> &'static str {
    if is_serving { "serving" } else { "NOT SERVING" }
}

fn list_configuration(status: &ExecutorStatus) -> Vec<String> {
    let Some(configuration) = &status.configuration else { return Vec::new() };
    let keys = configuration.keys.iter().map(|key| format!("key {key}"));
    let strategies = configuration.strategies.iter().map(|strategy| format!("strategy {strategy}"));
    let limits = configuration.transaction_limits.iter().map(|(key, maximum)| format!("{key} = {maximum}"));
    let hashes = [
        format!("document {}, cluster_version {}", configuration.document, configuration.cluster_version),
        format!("limits {}", configuration.limits_hash),
        format!("tokens {}", configuration.tokens_hash),
    ];
    keys.chain(strategies).chain(hashes).chain(limits).collect()
}

fn list_members(status: &ExecutorStatus) -> Vec<String> {
    let describe =
        |name: &String| format!("{name}{}", if status.synced_members.contains(name) { "" } else { " (not synced)" });
    vec![format!("{}\t{}", status.epoch, Vec::from_iter(status.members.iter().map(describe)).join(", "))]
}

/// A recovering executor has verified no block, and so knows neither the period nor its spending.
fn list_known_caps(status: &ExecutorStatus) -> impl Iterator<Item = &CapStatus> {
    status.caps.iter().filter(|_| status.state != "recovering")
}

fn format_cap(CapStatus { name, maximum, spent, reserved, period_end_s }: &CapStatus) -> String {
    format!("{name}\t{spent}\t{reserved}\t{maximum}\t{period_end_s}")
}

fn list_notes(status: &ExecutorStatus) -> Vec<String> {
    let mut notes = Vec::from_iter(status.last_alarm.iter().map(|alarm| format!("ALARM: {alarm}")));
    notes.extend(status.recovery_wait.iter().map(|wait| format!("recovering: {wait}")));
    if status.provisional_landing_count > 0 {
        notes.push(format!("{} landings await their requests from a peer", status.provisional_landing_count));
    }
    let reload_error = status.configuration.as_ref().and_then(|configuration| configuration.reload_error.as_ref());
    notes.extend(reload_error.map(|error| format!("not reloaded: {}", error.replace(char::is_control, " "))));
    if let Some(ledger) = &status.ledger {
        notes.extend(ledger.errors.iter().cloned());
        for (label, counts) in [("rejected", &ledger.rejection_counts), ("not sent", &ledger.send_failure_counts)] {
            let counts = counts.iter().filter(|(_, count)| **count > 0);
            notes.extend(counts.map(|(cause, count)| format!("{count} {label}: {cause}")));
        }
        let balances = ledger.fee_payer_balances.iter();
        notes.extend(balances.map(|(address, lamports)| format!("{address} has {lamports} lamports")));
    }
    notes
}

fn format_milliseconds(value_ms: Option<f64>) -> String {
    // Adding zero turns a negative zero into zero.
    format_optional(value_ms.map(|value_ms| format!("{:.1} ms", (value_ms * 10.0).round() / 10.0 + 0.0)))
}

impl fmt::Display for ClusterStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (answer_count, total_count) = (self.executors.len(), self.executors.len() + self.failures.len());
        let verdict = format_verdict(self.is_serving);
        let margin = format_optional(self.quorum_margin);
        write!(formatter, "{verdict}: {answer_count} of {total_count} executors answered, quorum margin {margin}")?;

        let problem_rows = self
            .problems
            .iter()
            .map(|Problem { code, description, executors }| format!("{code}\t{}\t{description}", executors.join(", ")));
        write_table(formatter, "GROUP\tVERDICT\tANSWERED\tMARGIN", self.list_group_rows())?;
        write_table(formatter, "PROBLEM\tEXECUTORS\tMEANING", problem_rows)?;
        write_table(formatter, "EXECUTORS\tNOTE", self.group_executors(list_notes))?;
        let header = "EXECUTOR\tSTATE\tVERSION\tMARGIN\tSLOT\tLAG\tCLOCK\tLEDGER\tOPEN\tSUBMITTED\tFAILED\tREFUSED\tOUTVOTED\tALARMS";
        write_table(formatter, header, self.list_executor_rows())?;
        let header = "EXECUTORS\tCAP\tSPENT\tRESERVED\tMAXIMUM\tPERIOD ENDS, UNIX TIME";
        write_table(formatter, header, self.list_cap_rows().into_iter())?;
        write_table(formatter, "EXECUTORS\tEPOCH\tMEMBERS", self.group_executors(list_members))?;
        write_table(formatter, "EXECUTORS\tCONFIGURATION", self.group_executors(list_configuration))?;
        let header = "EXECUTOR\tPEER\tHEALTH\tROUND TRIP\tCLOCK\tLAG\tMISMATCHES\tHANDSHAKE ERROR";
        write_table(formatter, header, self.list_link_rows())?;
        write_failures(formatter, &self.failures)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recovering_executor_shows_no_caps() {
        for (state, expected_count) in [("recovering", 0), ("active", 1), ("stopped", 1)] {
            let status = ExecutorStatus { state: state.into(), caps: vec![CapStatus::default()], ..Default::default() };
            assert_eq!(list_known_caps(&status).count(), expected_count, "state={state}");
        }
    }

    #[test]
    fn configuration_that_another_group_lacks_is_a_problem() {
        let create_status = |(group, hash): (&str, &str)| ExecutorStatus {
            name: format!("{group}/{hash}"),
            group: group.into(),
            configuration: Some(Configuration { hash: hash.into(), ..Configuration::default() }),
            ..ExecutorStatus::default()
        };
        let statuses = [("g0", "old"), ("g0", "new"), ("g1", "old")].map(create_status);
        assert_eq!(find_differing_groups(&statuses[..2]), None);
        assert_eq!(find_differing_groups(&statuses).unwrap().executors, ["g0/new"]);
    }

    #[test]
    fn executor_with_other_tokens_or_an_invalid_file_is_a_problem() {
        let create_status = |name: &str, tokens_hash: &str, reload_error: Option<&str>| ExecutorStatus {
            name: name.into(),
            configuration: Some(Configuration {
                tokens_hash: tokens_hash.into(),
                reload_error: reload_error.map(Into::into),
                ..Configuration::default()
            }),
            ..ExecutorStatus::default()
        };
        let statuses =
            [create_status("a", "new", None), create_status("b", "new", Some("cut")), create_status("c", "old", None)];
        assert_eq!(list_file_problems(&statuses[..1]), []);
        let problems = list_file_problems(&statuses);
        let actual: Vec<_> = problems.iter().map(|problem| (&*problem.code, problem.executors.join(","))).collect();
        assert_eq!(actual, [("tokens_differ", "c".into()), ("reload_failed", "b".into())]);
    }
}
