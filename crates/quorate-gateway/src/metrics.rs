//! Prometheus metrics: the gateway's own, and the engine's status at the time of a scrape.

use std::collections::BTreeMap;

use prometheus::core::{Collector, Metric};
use prometheus::{
    CounterVec, GaugeVec, Histogram, HistogramOpts, IntCounter, IntCounterVec, IntGauge, Opts, Registry, TextEncoder,
};
use quorate_api::proto::{CapStatus, ExecutorStatus, LatencyBucket, LedgerStatus, PeerStatus};
use quorate_api::{ApiError, ErrorCode, IntentStatus};
use quorate_types::{GroupId, RefusalReason};
use quorate_wire::Condition;

/// Dense around the round trips between regions, with bounds at the promise (150 ms) and the default window.
const LATENCY_BOUNDS_MS: [u32; 21] =
    [5, 10, 25, 50, 75, 85, 95, 110, 125, 150, 165, 180, 200, 250, 300, 400, 600, 1_000, 2_000, 4_000, 8_000];

const VALID_DEFINITION: &str = "metric names and labels are valid and distinct";

pub(crate) struct Metrics {
    pub connection_count: IntGauge,
    pub refused_connection_count: IntCounter,
    pub stream_count: IntGauge,
    pub forwarded_call_count: IntCounter,
    pub backup_count: IntCounter,
    pub discarded_datagram_count: IntCounter,
    pub promoted_backup_count: IntCounter,
    /// By [`IntentStatus::to_index`].
    answer_counts: [IntCounter; 4],
    error_counts: IntCounterVec,
    answer_latency: Histogram,
    registry: Registry,
    group: Option<GroupId>,
}

fn create_registry(group: Option<GroupId>) -> Registry {
    Registry::new_custom(None, group.map(|group| [("group".to_owned(), group.to_string())].into()))
        .expect(VALID_DEFINITION)
}

fn register<C: Collector + Clone + 'static>(registry: &Registry, collector: prometheus::Result<C>) -> C {
    let collector = collector.expect(VALID_DEFINITION);
    registry.register(Box::new(collector.clone())).expect(VALID_DEFINITION);
    collector
}

impl Metrics {
    /// Every series has the label `group`, unless that is `None`.
    pub fn new(group: Option<GroupId>) -> Self {
        let registry = create_registry(group);
        let add_gauge = |name, help| register(&registry, IntGauge::new(name, help));
        let add_counter = |name, help| register(&registry, IntCounter::new(name, help));
        let add_counters = |name, help, label| register(&registry, IntCounterVec::new(Opts::new(name, help), &[label]));
        let answer_counts = add_counters("quorate_api_answers_total", "Answers that clients got.", "status");
        let error_counts = add_counters("quorate_api_errors_total", "Calls that ended with an error.", "code");
        // `rate()` misses the first increase of a series that did not exist before it. An invalid action has the code
        // of a refusal.
        let refusal_codes = RefusalReason::ALL.iter().map(|reason| reason.to_code());
        for code in ErrorCode::ALL.iter().map(|code| code.to_code()).chain(refusal_codes) {
            error_counts.with_label_values(&[code]);
        }
        let latency_options = HistogramOpts::new(
            "quorate_answer_latency_seconds",
            "From the trigger to the answer or, on Solana, the provisional signature, for requests that arrived inside their window.",
        );
        let latency_bounds = LATENCY_BOUNDS_MS.map(|bound_ms| f64::from(bound_ms) / 1e3).to_vec();
        let refused_connections = IntCounter::new(
            "quorate_api_refused_connections_total",
            "Connections closed because too many had no valid token, or for too many unread responses.",
        );
        Self {
            connection_count: add_gauge("quorate_api_connections", "Open API connections."),
            refused_connection_count: register(&registry, refused_connections),
            stream_count: add_gauge("quorate_api_streams", "Open StreamIntents calls."),
            forwarded_call_count: add_counter(
                "quorate_api_forwarded_calls_total",
                "Calls for the keys of other groups.",
            ),
            backup_count: add_counter("quorate_api_backups_total", "Backups that clients sent."),
            discarded_datagram_count: add_counter(
                "quorate_api_discarded_datagrams_total",
                "Datagrams on the API port that were repeated, or not sealed with the key of an open stream.",
            ),
            promoted_backup_count: add_counter(
                "quorate_api_promoted_backups_total",
                "Backups that became calls, because no peer had forwarded their intent.",
            ),
            answer_counts: IntentStatus::NAMES.map(|name| answer_counts.with_label_values(&[name])),
            error_counts,
            answer_latency: register(&registry, Histogram::with_opts(latency_options.buckets(latency_bounds))),
            registry,
            group,
        }
    }

    pub fn record_answer(&self, status: &IntentStatus, latency_ms: Option<u64>) {
        self.answer_counts[status.to_index()].inc();
        latency_ms.filter(|_| status.is_final()).inspect(|&latency_ms| self.record_latency(latency_ms));
    }

    pub fn record_latency(&self, latency_ms: u64) {
        self.answer_latency.observe(latency_ms as f64 / 1e3);
    }

    pub fn record_error(&self, error: &ApiError) {
        self.error_counts.with_label_values(&[&error.code]).inc();
    }

    /// Omits the codes that have not occurred.
    pub fn list_error_counts(&self) -> BTreeMap<String, u64> {
        let families = self.error_counts.collect();
        let counts = families
            .iter()
            .flat_map(|family| family.get_metric())
            .map(|metric| (metric.get_label()[0].value().to_owned(), metric.get_counter().get_value() as u64));
        counts.filter(|&(_, count)| count > 0).collect()
    }

    pub fn list_latency_buckets(&self) -> Vec<LatencyBucket> {
        let metric = self.answer_latency.metric();
        let histogram = metric.get_histogram();
        let buckets = histogram.get_bucket().iter().zip(LATENCY_BOUNDS_MS).map(|(bucket, bound_ms)| LatencyBucket {
            upper_bound_ms: Some(bound_ms.into()),
            count: bucket.cumulative_count(),
        });
        buckets.chain([LatencyBucket { upper_bound_ms: None, count: histogram.get_sample_count() }]).collect()
    }

    /// Returns the body of `GET /metrics`. `call_counts` has each token's name and number of calls. Without it, the
    /// caps and the balances are omitted too.
    pub fn encode_text(&self, status: &ExecutorStatus, call_counts: Option<Vec<(String, u64)>>) -> String {
        let scrape = Scrape { registry: create_registry(self.group) };
        add_executor_metrics(&scrape, status);
        add_health_metrics(&scrape, status);
        status.ledger.iter().for_each(|ledger| add_ledger_metrics(&scrape, ledger));
        add_peer_metrics(&scrape, &status.peers);
        let help = "1 if this scrape lacks the token names, caps and balances, which need the `read` scope.";
        scrape.add_value("quorate_scrape_restricted", help, f64::from(call_counts.is_none()));
        call_counts.iter().for_each(|call_counts| add_confidential_metrics(&scrape, status, call_counts));
        let families = [scrape.registry.gather(), self.registry.gather()].concat();
        TextEncoder::new().encode_to_string(&families).expect(VALID_DEFINITION)
    }
}

/// Values that are read at the time of a scrape. A name that ends in `_total` is a counter, and any other a gauge.
struct Scrape {
    registry: Registry,
}

impl Scrape {
    fn add_series<'a, const N: usize>(
        &self,
        name: &str,
        help: &str,
        labels: [&str; N],
        samples: impl Iterator<Item = ([&'a str; N], f64)>,
    ) {
        if name.ends_with("_total") {
            let counters = register(&self.registry, CounterVec::new(Opts::new(name, help), &labels));
            samples.for_each(|(values, count)| counters.with_label_values(&values).inc_by(count));
        } else {
            let gauges = register(&self.registry, GaugeVec::new(Opts::new(name, help), &labels));
            samples.for_each(|(values, value)| gauges.with_label_values(&values).set(value));
        }
    }

    fn add_value(&self, name: &str, help: &str, value: impl Into<Option<f64>>) {
        self.add_series(name, help, [], value.into().map(|value| ([], value)).into_iter());
    }
}

fn to_seconds(milliseconds: Option<f64>) -> Option<f64> {
    milliseconds.map(|milliseconds| milliseconds / 1e3)
}

#[rustfmt::skip]
fn add_executor_metrics(scrape: &Scrape, status: &ExecutorStatus) {
    let identity = ([status.name.as_str(), &status.region, &status.version], 1.0);
    scrape.add_series("quorate_info", "Always 1.", ["executor", "region", "version"], [identity].into_iter());
    let refusals = RefusalReason::ALL.iter().map(|reason| {
        ([reason.to_code()], status.refusal_counts.get(reason.to_code()).copied().unwrap_or(0) as f64)
    });
    scrape.add_series("quorate_refused_intents_total", "Intents that ended as refused.", ["reason"], refusals);
    let counts = [
        ("quorate_ready", "1 once recovery is complete.", status.is_ready.into()),
        ("quorate_stopped", "1 while the emergency stop is applied.", status.is_stopped.into()),
        ("quorate_has_quorum", "1 while this executor reaches a quorum.", status.has_quorum.into()),
        ("quorate_clock_bounded", "1 while the clock's offset has a bound. At 0 this executor does not submit.", status.clock_offset_ms.is_some().into()),
        ("quorate_groups", "The number of groups. With several, every series has the label `group`.", status.group_count.into()),
        ("quorate_pin_slot", "The newest slot that the fastest quorum holds.", status.pin_slot),
        ("quorate_newest_slot", "The newest slot of this executor's own ledger feed.", status.newest_slot),
        ("quorate_followed_slot", "The newest block that the block scanner has processed.", status.followed_slot),
        ("quorate_open_intents", "Intents without an outcome.", status.open_intent_count),
        ("quorate_stored_outcomes", "Outcomes in the store.", status.outcome_count),
        ("quorate_damaged_outcomes", "Stored outcomes that await a peer's copy.", status.damaged_outcome_count),
        ("quorate_disk_free_bytes", "The free space of the data directory's file system.", status.disk_free_bytes),
        ("quorate_disk_total_bytes", "The used and the free space of that file system.", status.disk_total_bytes),
        ("quorate_submitted_intents_total", "Intents that ended as submitted.", status.submitted_count),
        ("quorate_failed_transactions_total", "Submitted intents that the ledger executed with an error.", status.failed_count),
        ("quorate_votes_total", "Intents on which this executor voted.", status.vote_count),
        ("quorate_ledger_sends_total", "Transactions sent to the ledger, resends included.", status.ledger_send_count),
        ("quorate_log_syncs_total", "Syncs of the log.", status.log_sync_count),
        ("quorate_outvoted_total", "Intents for which a quorum matched on other bytes than this executor built.", status.outvoted_count),
    ];
    for (name, help, count) in counts {
        scrape.add_value(name, help, count as f64);
    }
    scrape.add_value("quorate_clock_offset_seconds", "This executor's wall clock minus the cluster's time.", to_seconds(status.clock_offset_ms));
    scrape.add_value("quorate_ledger_round_trip_seconds", "The round trip to the ledger.", to_seconds(status.ledger_round_trip_ms));
    scrape.add_value("quorate_log_backlog_seconds", "The age of the oldest log record that is not synced.", status.log_backlog_ms / 1e3);
}

#[rustfmt::skip]
fn add_health_metrics(scrape: &Scrape, status: &ExecutorStatus) {
    let count_executors = |code| status.problems.iter().find(|problem| problem.code == code).map_or(0, |problem| problem.executors.len());
    let problems = Condition::ALL.iter().map(|condition| ([condition.to_code()], count_executors(condition.to_code()) as f64));
    scrape.add_series("quorate_problem_executors", "Executors that have the problem.", ["problem"], problems);
    scrape.add_value("quorate_serving", "1 while a new intent would land.", f64::from(status.verdict != "not_serving"));
    scrape.add_value("quorate_quorum_margin", "How many more executors may fail.", f64::from(status.quorum_margin));
    scrape.add_value("quorate_alarms", "Uses of the cluster's keys that no quorum voted for, until cleared.", status.alarm_count as f64);
    let has_reload_error = status.configuration.as_ref().is_some_and(|configuration| configuration.reload_error.is_some());
    scrape.add_value("quorate_reload_failed", "1 while a configuration file is not in force.", f64::from(has_reload_error));
    let tokens_hash = status.configuration.as_ref().and_then(|configuration| u32::from_str_radix(&configuration.tokens_hash, 16).ok());
    scrape.add_value("quorate_tokens_hash", "A hash of the tokens in force, which should be equal on all executors.", tokens_hash.map(f64::from));
}

#[rustfmt::skip]
fn add_ledger_metrics(scrape: &Scrape, ledger: &LedgerStatus) {
    let add = |name, help, label, values: &BTreeMap<String, u64>| {
        scrape.add_series(name, help, [label], values.iter().map(|(key, value)| ([key.as_str()], *value as f64)));
    };
    add("quorate_ledger_rejections_total", "Transactions that the ledger rejected.", "cause", &ledger.rejection_counts);
    add("quorate_ledger_send_failures_total", "Transactions that could not be sent.", "cause", &ledger.send_failure_counts);
    scrape.add_value("quorate_feed_lag_slots", "Slots by which the state feed trails the ledger.", ledger.feed_lag_slots as f64);
    scrape.add_value("quorate_follower_lag_slots", "Final blocks that are not processed.", ledger.follower_lag_slots as f64);
}

fn add_confidential_metrics(scrape: &Scrape, status: &ExecutorStatus, call_counts: &[(String, u64)]) {
    add_cap_metrics(scrape, &status.caps);
    let call_counts = call_counts.iter().map(|(name, count)| ([name.as_str()], *count as f64));
    scrape.add_series("quorate_api_calls_total", "Calls, by the name of the token.", ["token"], call_counts);
    let balances = status.ledger.iter().flat_map(|ledger| &ledger.fee_payer_balances);
    let balances = balances.map(|(address, lamports)| ([address.as_str()], *lamports as f64));
    scrape.add_series("quorate_fee_payer_balance_lamports", "The balance, on Solana.", ["address"], balances);
    let balance =
        status.ledger.as_ref().and_then(|ledger| ledger.record_payer_balance).map(|lamports| ([], lamports as f64));
    scrape.add_series("quorate_record_payer_balance_lamports", "The balance, on Solana.", [], balance.into_iter());
    let members = status.members.iter().map(|name| ([name.as_str()], f64::from(status.synced_members.contains(name))));
    scrape.add_series(
        "quorate_member_synced",
        "Each member of the in-sync set: 1 if it has every refusal.",
        ["member"],
        members,
    );
}

#[rustfmt::skip]
fn add_cap_metrics(scrape: &Scrape, caps: &[CapStatus]) {
    let add = |name, help, get_value: fn(&CapStatus) -> u64| {
        scrape.add_series(name, help, ["cap"], caps.iter().map(|cap| ([cap.name.as_str()], get_value(cap) as f64)));
    };
    add("quorate_cap_maximum", "The group's share of a cap per period, in lamports or a mint's base units.", |cap| cap.maximum);
    add("quorate_cap_spent", "What has landed in the present period.", |cap| cap.spent);
    add("quorate_cap_reserved", "The further amount that this executor has reserved or spent.", |cap| cap.reserved);
}

#[rustfmt::skip]
fn add_peer_metrics(scrape: &Scrape, peers: &[PeerStatus]) {
    let add = |name, help, get_value: fn(&PeerStatus) -> Option<f64>| {
        let samples = peers.iter().filter_map(|peer| Some(([peer.name.as_str()], get_value(peer)?)));
        scrape.add_series(name, help, ["peer"], samples);
    };
    add("quorate_peer_healthy", "1 while the peer is active.", |peer| Some((peer.health == "active").into()));
    add("quorate_peer_rejected", "1 while the handshake with the peer is rejected.", |peer| Some(peer.handshake_error.is_some().into()));
    add("quorate_peer_slot_lag", "Slots by which the peer's feed trails the ledger.", |peer| peer.slot_lag.map(|lag| lag as f64));
    add("quorate_peer_clock_offset_seconds", "The peer's wall clock minus the cluster's time.", |peer| to_seconds(peer.clock_offset_ms));
    add("quorate_peer_round_trip_seconds", "The round trip to the peer.", |peer| to_seconds(peer.round_trip_ms));
    add("quorate_peer_mismatches_total", "The peer's votes whose digest differed from this executor's for the same request.", |peer| Some(peer.mismatch_count as f64));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_series_names_the_group() {
        let text = Metrics::new(Some(GroupId(3))).encode_text(&ExecutorStatus::default(), Some(Vec::new()));
        assert!(text.lines().all(|line| line.starts_with('#') || line.contains("group=\"g3\"")), "{text}");
    }

    #[test]
    fn restricted_scrape_has_no_token_name_cap_or_balance() {
        let status = ExecutorStatus {
            caps: vec![CapStatus { name: "secret-cap".into(), ..CapStatus::default() }],
            ledger: Some(LedgerStatus {
                fee_payer_balances: [("secret-payer".into(), 5)].into(),
                ..Default::default()
            }),
            ..ExecutorStatus::default()
        };
        let text = Metrics::new(None).encode_text(&status, Some(vec![("secret-bot".into(), 1)]));
        assert!(["secret-cap", "secret-payer", "secret-bot"].iter().all(|name| text.contains(name)), "{text}");
        let text = Metrics::new(None).encode_text(&status, None);
        assert!(!text.contains("secret-") && text.contains("\nquorate_scrape_restricted 1"), "{text}");
    }
}
