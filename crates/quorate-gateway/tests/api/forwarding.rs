//! Two groups of three gateways with TLS, each in front of a scripted engine.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::channel::mpsc::{UnboundedSender, unbounded};
use quorate_api::proto::executor_client::ExecutorClient;
use quorate_api::proto::{CallBatch, ReplyBatch, StreamOutcomesRequest, intent_answer, reply};
use quorate_api::{Intent, format_intent_json};
use quorate_client::{Client, ClientOptions, Endpoint};
use quorate_cluster::emulator::PortAllocator;
use quorate_config::{ClusterPlan, GroupId, InitializedCluster, TlsIdentity, initialize_cluster};
use quorate_gateway::{Engine, Gateway, GatewaySettings, NodeState, Preview, Rejection, Reply, serve};
use quorate_types::{Answer, BlockTime, IntentKey, Outcome};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::task::JoinHandle;
use tonic::Streaming;
use tonic::transport::{Certificate, Channel, ClientTlsConfig};

use crate::fixture::{add_token, create_intent, get_error, wait_until};
use crate::grpc::create_call;
use crate::held_requests::{LARGE_INTENT_BYTES, create_large_call};
use crate::scripted_engine::{READY, Script, ScriptedEngine, create_outcome};

/// The indexes of the executors of `g1`. The tests call executor 0.
const OWNERS: [usize; 3] = [3, 4, 5];
/// Longer than any test needs it.
const STALL_DURATION: Duration = Duration::from_secs(60);

struct TwoGroups {
    cluster: InitializedCluster,
    engines: Vec<Arc<ScriptedEngine>>,
    gateways: Vec<Option<Gateway>>,
    ca_pem: String,
    http_client: reqwest::Client,
    _ports: PortAllocator,
    _directory: TempDir,
}

impl TwoGroups {
    fn start() -> Self {
        let (mut ports, directory) = (PortAllocator::new(Instant::now()), tempfile::tempdir().unwrap());
        let format_machine = |index: u16| {
            let (group, api_port) = (index / 3, ports.allocate_address().unwrap().port());
            format!(
                "{{ address = '127.0.0.1', group = 'g{group}', loopback_tls = true, api_port = {api_port}, \
                 peer_port = {0}, catch_up_port = {0} }},",
                index + 1
            )
        };
        let text = format!(
            "ledger = {{ submission_address = '127.0.0.1:9', feed_address = '127.0.0.1:9' }}\n\
             regions.us = {{ ledger_rtt_ms = 1, machines = [{}] }}",
            String::from_iter((0..6).map(format_machine))
        );
        let cluster = initialize_cluster(&ClusterPlan::parse(&text).unwrap(), directory.path()).unwrap();
        let ca_pem = std::fs::read_to_string(cluster.layout.get_ca_certificate_path()).unwrap();
        let authorities = reqwest::Certificate::from_pem_bundle(ca_pem.as_bytes()).unwrap();
        let mut groups = Self {
            cluster,
            engines: (0..6).map(|_| Arc::default()).collect(),
            gateways: (0..6).map(|_| None).collect(),
            ca_pem,
            http_client: reqwest::Client::builder().no_proxy().tls_certs_only(authorities).build().unwrap(),
            _ports: ports,
            _directory: directory,
        };
        (0..6).for_each(|index| groups.start_gateway(index));
        groups
    }

    /// The executors of `g1` have API certificates that the cluster's authority has not issued.
    fn start_gateway(&mut self, index: usize) {
        let mut settings = GatewaySettings::from_executor_config(&self.cluster.configs[index], 1).unwrap();
        if OWNERS.contains(&index) {
            let certified = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
            let private_key = certified.signing_key.serialize_der().try_into().unwrap();
            settings.tls_identity = Some(TlsIdentity { certificate_chain: vec![certified.cert.into()], private_key });
        }
        // The scripted engine's slots do not advance.
        settings.slot_duration = Duration::MAX;
        self.gateways[index] = Some(serve(settings, self.engines[index].clone()).unwrap());
    }

    fn set_script(&self, script: Script) {
        OWNERS.iter().for_each(|&index| *self.engines[index].script.lock() = script.clone());
    }

    fn stall_engines(&self, indexes: &[usize], duration: Duration) {
        indexes.iter().for_each(|&index| *self.engines[index].stalled_until.lock() = Instant::now() + duration);
    }

    fn list_ids(&self, group: u32) -> impl Iterator<Item = String> + use<> {
        let map = self.cluster.configs[0].document.partition_map.clone();
        let ids = (0..).map(|number| format!("id/{number}"));
        ids.filter(move |id| map.find_owner(IntentKey::from_intent_id(id)) == GroupId(group))
    }

    fn create_foreign_intent(&self, number: usize) -> Intent {
        create_intent(&self.list_ids(1).nth(number).unwrap())
    }

    fn count_requests(&self, indexes: &[usize]) -> usize {
        indexes.iter().map(|&index| self.engines[index].requests.lock().len()).sum()
    }

    fn send_request(&self, target: &str, body: Option<Value>) -> impl Future<Output = (u16, Value)> + use<> {
        let url = format!("{}{target}", self.cluster.configs[0].get_own_member().api_url);
        let request = body.map_or(self.http_client.get(&url), |body| self.http_client.post(&url).json(&body));
        let request = request.bearer_auth(self.cluster.tokens[0].expose_secret());
        async move {
            let response = request.send().await.unwrap();
            (response.status().as_u16(), response.json().await.unwrap())
        }
    }

    fn spawn_submit(&self, intent: &Intent) -> JoinHandle<(u16, Value)> {
        tokio::spawn(self.send_request("/v1/intents?wait_ms=60000", Some(format_intent_json(intent))))
    }

    /// Repeats the request while a stall of this process makes a group seem down, which ends in a 202 or a 503.
    async fn wait_for_response(&self, target: &str, body: Option<Value>) -> (u16, Value) {
        let mut response = (0, Value::Null);
        wait_until(async || {
            response = self.send_request(target, body.clone()).await;
            response.0 != 202 && get_error(&response) != (503, "no_quorum")
        })
        .await;
        response
    }

    async fn submit(&self, intent: &Intent) -> (u16, Value) {
        self.wait_for_response("/v1/intents", Some(format_intent_json(intent))).await
    }

    async fn connect_grpc(&self) -> ExecutorClient<Channel> {
        let endpoint = Channel::from_shared(self.cluster.configs[0].get_own_member().api_url.clone()).unwrap();
        let tls_config = ClientTlsConfig::new().ca_certificate(Certificate::from_pem(&self.ca_pem));
        ExecutorClient::new(endpoint.tls_config(tls_config).unwrap().connect().await.unwrap())
    }

    async fn open_stream(&self) -> (UnboundedSender<CallBatch>, Streaming<ReplyBatch>) {
        let (sender, receiver) = unbounded();
        let request = add_token(&self.cluster.tokens[0], receiver);
        (sender, self.connect_grpc().await.stream_intents(request).await.unwrap().into_inner())
    }

    /// Gives each executor of `group` the outcomes of the ids with these numbers, and returns their keys.
    fn add_outcomes(&self, group: usize, numbers: std::ops::Range<usize>) -> Vec<String> {
        let ids = self.list_ids(group as u32).take(numbers.end).skip(numbers.start);
        let outcomes = Vec::from_iter(ids.map(|id| create_outcome(IntentKey::from_intent_id(&id))));
        self.engines[3 * group..][..3].iter().for_each(|engine| engine.add_outcomes(outcomes.clone()));
        outcomes.iter().map(|outcome| outcome.key.to_string()).collect()
    }

    /// Reads pages from `cursor` on until they have `row_count` rows. Returns the sorted keys and the last page.
    async fn read_outcomes(&self, mut cursor: String, row_count: usize) -> (Vec<String>, Value) {
        let (mut keys, mut page) = (Vec::new(), Value::Null);
        wait_until(async || {
            page = self.wait_for_response(&format!("/v1/outcomes?cursor={cursor}&limit=3&wait_ms=100"), None).await.1;
            let rows = page["outcomes"].as_array().unwrap_or_else(|| panic!("page={page}"));
            assert!(rows.len() <= 3, "page={page}");
            keys.extend(rows.iter().map(|row| row["intent_key"].as_str().unwrap().to_owned()));
            cursor = page["next_cursor"].as_str().unwrap().to_owned();
            keys.len() >= row_count
        })
        .await;
        keys.sort();
        (keys, page)
    }
}

fn sort_keys(lists: &[Vec<String>]) -> Vec<String> {
    let mut keys = lists.concat();
    keys.sort();
    keys
}

#[tokio::test]
async fn every_call_for_a_key_is_answered_by_its_owner() {
    let groups = TwoGroups::start();
    let (intent, started_ms) = (groups.create_foreign_intent(0), groups.engines[0].get_time_ms());
    OWNERS.iter().for_each(|&index| *groups.engines[index].clock_lead_ms.lock() = 3_600_000);
    let (status, answer) = groups.submit(&intent).await;
    assert_eq!((status, &answer["voters"]), (200, &json!(["g1-us-1", "g1-us-2"])), "answer={answer}");
    let requests = Vec::from_iter(OWNERS.iter().flat_map(|&index| groups.engines[index].list_requests()));
    assert!(
        (started_ms..started_ms + 600_000).contains(&requests[0].deadline_ms),
        "the window starts at the forwarder"
    );
    assert_eq!(groups.submit(&Intent { is_dry_run: true, ..intent.clone() }).await.1["status"], "certified");
    let invalid_intent = Intent { window_ms: 0, ..intent };
    assert_eq!(get_error(&groups.submit(&invalid_intent).await), (400, "invalid_field"));

    let ([own_id, unused_id, foreign_id], keys) = (
        [(0, 10), (1, 11), (1, 10)].map(|(group, number)| groups.list_ids(group).nth(number).unwrap()),
        [0, 1].map(|group| groups.add_outcomes(group, 10..11)).concat(),
    );
    assert_eq!(groups.wait_for_response(&format!("/v1/intents/{foreign_id}"), None).await.1["status"], "submitted");
    let response = groups.wait_for_response(&format!("/v1/intents/{unused_id}"), None).await;
    assert_eq!(get_error(&response), (404, "unknown_intent"));
    let response = groups.wait_for_response(&format!("/v1/settlements/{unused_id}"), Some(Value::Null)).await;
    assert_eq!(response.1["status"], "refused");
    let explanation = groups.wait_for_response(&format!("/v1/explanations/{foreign_id}"), None).await.1;
    assert_eq!(explanation["outcome"]["intent_key"], keys[1]);
    let body = json!({"intent_ids": [foreign_id, unused_id, own_id], "intent_keys": keys});
    let found = groups.wait_for_response("/v1/outcomes/find", Some(body)).await.1;
    let found_keys = found["outcomes"].as_array().unwrap().iter().map(|row| row["intent_key"].as_str().unwrap());
    assert_eq!(Vec::from_iter(found_keys), [1, 0, 0, 1].map(|index| &keys[index]));
    assert_eq!(groups.count_requests(&[0, 1, 2]), 0);
}

#[tokio::test]
async fn stream_passes_calls_and_backups_on_and_ends_only_after_their_replies() {
    let groups = TwoGroups::start();
    let (sender, mut replies) = groups.open_stream().await;
    let triggered_at_ms = Some(groups.engines[0].get_time_ms());
    let backup = create_call(7, &Intent { triggered_at_ms, ..groups.create_foreign_intent(0) });
    // The relay forgets a backup after 2 s.
    let mut is_answered = false;
    while !is_answered {
        sender.unbounded_send(CallBatch { backups: vec![backup.clone()], ..CallBatch::default() }).unwrap();
        OWNERS.iter().for_each(|&index| _ = groups.engines[index].promote_backups());
        if let Ok(batch) = tokio::time::timeout(Duration::from_millis(20), replies.message()).await {
            let mut results = batch.unwrap().unwrap().replies.into_iter().map(|reply| (reply.tag, reply.result));
            is_answered = results.any(|result| matches!(result, (7, Some(reply::Result::Answer(_)))));
        }
    }
    assert!(groups.engines[0].backups.lock().is_empty());

    let ids = groups.list_ids(0).zip(groups.list_ids(1)).flat_map(<[_; 2]>::from);
    let calls = (100..1_100).zip(ids).map(|(tag, id)| create_call(tag, &create_intent(&id))).collect();
    sender.unbounded_send(CallBatch { calls, ..CallBatch::default() }).unwrap();
    drop(sender);
    let mut tags = Vec::new();
    while let Some(batch) = replies.message().await.unwrap() {
        for reply in batch.replies.into_iter().filter(|reply| reply.tag != 7) {
            if let Some(reply::Result::Answer(answer)) = reply.result
                && let Some(intent_answer::Status::Submitted(submitted)) = answer.status
            {
                assert_eq!(submitted.voter_mask, if reply.tag % 2 == 0 { 0b11 } else { 0 });
            }
            tags.push(reply.tag);
        }
    }
    tags.sort_unstable();
    assert_eq!(tags, Vec::from_iter(100..1_100));
    assert_eq!(groups.count_requests(&[0, 1, 2]), 500);
}

#[tokio::test]
async fn call_turns_to_the_next_executor_of_the_owner() {
    let mut groups = TwoGroups::start();
    groups.gateways[3] = None;
    *groups.engines[4].script.lock() = Script::Reply(Reply::Rejected(Rejection::Recovering));
    assert_eq!(groups.submit(&groups.create_foreign_intent(0)).await.1["status"], "submitted");
    assert!(groups.count_requests(&[5]) > 0);
}

#[tokio::test]
async fn lost_copy_is_pending_and_a_dead_group_fails_only_its_own_keys() {
    let mut groups = TwoGroups::start();
    groups.set_script(Script::Ignore);
    let (sender, mut replies) = groups.open_stream().await;
    let call = quorate_api::Call { wait_ms: Some(60_000), ..create_call(1, &groups.create_foreign_intent(0)) };
    sender.unbounded_send(CallBatch { calls: vec![call], ..CallBatch::default() }).unwrap();
    wait_until(async || groups.count_requests(&OWNERS) > 0).await;
    // A rejection of the second copy says nothing about the first.
    groups.set_script(Script::RejectAndReply(Rejection::Overloaded, Reply::Answer(Answer::Unknown)));
    for index in OWNERS {
        if groups.count_requests(&[index]) > 0 {
            groups.gateways[index] = None;
        }
    }
    let result = loop {
        if let Some(reply) = replies.message().await.unwrap().unwrap().replies.pop() {
            break reply.result.unwrap();
        }
    };
    let is_pending = matches!(&result, reply::Result::Answer(answer) if matches!(answer.status, Some(intent_answer::Status::Pending(_))));
    assert!(is_pending, "result={result:?}");

    OWNERS.into_iter().for_each(|index| groups.gateways[index] = None);
    let body = format_intent_json(&groups.create_foreign_intent(1));
    wait_until(async || get_error(&groups.send_request("/v1/intents", Some(body.clone())).await) == (503, "no_quorum"))
        .await;
    let body = json!({"intent_ids": [groups.list_ids(1).next()]});
    assert_eq!(get_error(&groups.send_request("/v1/outcomes/find", Some(body)).await), (503, "no_quorum"));
    assert_eq!(groups.submit(&create_intent(&groups.list_ids(0).next().unwrap())).await.1["status"], "submitted");

    groups.set_script(Script::Submit);
    groups.start_gateway(5);
    assert_eq!(groups.submit(&groups.create_foreign_intent(1)).await.1["status"], "submitted");
}

#[tokio::test]
async fn call_gets_the_error_that_each_of_its_copies_has_got_after_a_stall() {
    let groups = TwoGroups::start();
    groups.set_script(Script::Reject(Rejection::Stopped));
    let intent = Intent { window_ms: 60_000, ..groups.create_foreign_intent(0) };
    // A stall of this process for 2 s gives another response.
    wait_until(async || {
        groups.stall_engines(&OWNERS, STALL_DURATION);
        let (earlier_count, call) = (groups.count_requests(&OWNERS), groups.spawn_submit(&intent));
        let has_two_copies = || groups.count_requests(&OWNERS) >= earlier_count + 2;
        wait_until(async || has_two_copies() || call.is_finished()).await;
        groups.stall_engines(&OWNERS, Duration::ZERO);
        get_error(&call.await.unwrap()) == (503, "stopped") && has_two_copies()
    })
    .await;
}

#[tokio::test]
async fn copy_after_the_window_goes_only_to_an_executor_that_knows_the_id() {
    for (is_known, expected_status) in [(false, "pending"), (true, "submitted")] {
        let mut groups = TwoGroups::start();
        (groups.gateways[4], groups.gateways[5]) = (None, None);
        groups.add_outcomes(1, 0..usize::from(is_known));
        let intent = Intent { window_ms: 50, ..groups.create_foreign_intent(0) };
        groups.stall_engines(&[3], STALL_DURATION);
        // A call that waits for the first connection may miss its window, and then reaches no engine.
        let mut call = groups.spawn_submit(&intent);
        wait_until(async || {
            if call.is_finished() {
                call = groups.spawn_submit(&intent);
            }
            groups.count_requests(&[3]) > 0
        })
        .await;
        tokio::time::sleep(Duration::from_millis(100)).await;
        groups.start_gateway(4);
        let (_, answer) = call.await.unwrap();
        groups.stall_engines(&[3], Duration::ZERO);
        assert_eq!((&answer["status"], groups.count_requests(&[4])), (&json!(expected_status), usize::from(is_known)));
    }
}

#[tokio::test]
async fn wait_for_a_pin_reaches_the_client_and_is_no_acknowledgement() {
    let groups = TwoGroups::start();
    groups.set_script(Script::Ignore);
    let (sender, mut replies) = groups.open_stream().await;
    let intent = Intent { window_ms: 60_000, ..groups.create_foreign_intent(0) };
    let mut waiting_tags = Vec::new();
    wait_until(async || {
        if groups.count_requests(&OWNERS) == 0 {
            sender.unbounded_send(CallBatch { calls: vec![create_call(7, &intent)], ..CallBatch::default() }).unwrap();
        }
        for (request, waiter) in groups.engines.iter().flat_map(|engine| engine.requests.lock().clone()) {
            waiter.sink.push_preview(waiter.id, request.key, Preview::PinWait);
        }
        if let Ok(batch) = tokio::time::timeout(Duration::from_millis(100), replies.message()).await {
            let batch = batch.unwrap().unwrap();
            assert_eq!(batch.acknowledged_tags, [0; 0]);
            waiting_tags = batch.waiting_tags;
        }
        waiting_tags.contains(&7)
    })
    .await;
}

#[tokio::test]
async fn default_pin_follows_the_landings_of_other_groups_on_solana() {
    let groups = TwoGroups::start();
    for (group, slot) in [(1, 1_005), (0, 1_009)] {
        let (landed_id, next_id) = (groups.list_ids(group).nth(9).unwrap(), groups.list_ids(1 - group).next().unwrap());
        let mut outcome = Outcome { slot, ..create_outcome(IntentKey::from_intent_id(&landed_id)) };
        outcome.details.execution.solana_slot = Some(2 * slot);
        groups.engines.iter().for_each(|engine| engine.add_outcomes([outcome.clone()]));
        groups.wait_for_response(&format!("/v1/intents/{landed_id}"), None).await;
        groups.submit(&create_intent(&next_id)).await;
        let requests = groups.engines.iter().flat_map(|engine| engine.requests.lock().clone());
        let (request, waiter) =
            { requests }.find(|(request, _)| request.key == IntentKey::from_intent_id(&next_id)).unwrap();
        assert_eq!((request.pinned_slot, waiter.has_default_pin), (slot, true));
    }
}

#[tokio::test]
async fn outcome_stream_has_each_outcome_of_every_group_once_and_outlasts_a_group() {
    let mut groups = TwoGroups::start();
    for (engine, slot) in groups.engines.iter().zip([70, 70, 70, 50, 50, 50]) {
        engine.state.send_modify(|state| state.checkpoint = BlockTime { slot, time_ms: slot });
    }
    let first_keys = [0, 1].map(|group| groups.add_outcomes(group, 0..4));
    let (keys, page) = groups.read_outcomes("earliest".into(), 8).await;
    assert_eq!(keys, sort_keys(&first_keys));
    assert!(page["checkpoint_slot"].is_null() || page["checkpoint_slot"] == 50, "page={page}");
    let latest = groups.wait_for_response("/v1/outcomes?cursor=latest&wait_ms=0", None).await.1;
    assert_eq!((&latest["position"], &latest["checkpoint_slot"]), (&json!(8), &json!(50)), "page={latest}");
    let page = groups.wait_for_response("/v1/outcomes?group=g1", None).await.1;
    assert_eq!(page["outcomes"].as_array().unwrap().len(), 4);
    assert_eq!(get_error(&groups.send_request("/v1/outcomes?group=g2", None).await), (400, "invalid_field"));

    OWNERS.into_iter().for_each(|index| groups.gateways[index] = None);
    let later_keys = [0, 1].map(|group| groups.add_outcomes(group, 4..9));
    let (keys, page) = groups.read_outcomes(latest["next_cursor"].as_str().unwrap().into(), 5).await;
    assert_eq!(keys, sort_keys(&later_keys[..1]));
    assert_eq!((&page["unavailable_groups"], &page["checkpoint_slot"]), (&json!(["g1"]), &Value::Null));
    assert_eq!(get_error(&groups.send_request("/v1/outcomes?cursor=latest", None).await), (503, "no_quorum"));

    let request = StreamOutcomesRequest { cursor: page["next_cursor"].as_str().map(Into::into), ..Default::default() };
    let request = add_token(&groups.cluster.tokens[0], request);
    let mut pages = groups.connect_grpc().await.stream_outcomes(request).await.unwrap().into_inner();
    OWNERS.into_iter().for_each(|index| groups.start_gateway(index));
    let mut keys = Vec::new();
    while keys.len() < 5 {
        keys.extend(
            pages.message().await.unwrap().unwrap().to_page().unwrap().outcomes.into_iter().map(|row| row.intent_key),
        );
    }
    assert_eq!(keys, later_keys[1]);
}

#[tokio::test]
async fn forwarded_intents_count_against_their_token() {
    let groups = TwoGroups::start();
    groups.set_script(Script::Reply(Reply::Accepted));
    let call = create_large_call(groups.create_foreign_intent(0), groups.engines[0].get_time_ms());
    let (sender, mut replies) = groups.open_stream().await;
    let mut held_count = 0;
    // A batch follows the replies to the last one, so that no call meets a stalled link or a full rate.
    while held_count * LARGE_INTENT_BYTES < 160 << 20 {
        let mut open_count = 15;
        sender.unbounded_send(CallBatch { calls: vec![call.clone(); open_count], ..CallBatch::default() }).unwrap();
        while open_count > 0 {
            let batch = replies.message().await.unwrap().unwrap();
            if format!("{:?}", batch.replies).contains("bytes of forwarded calls") {
                return assert!(held_count * LARGE_INTENT_BYTES > 100 << 20, "held_count={held_count}");
            }
            held_count += batch.acknowledged_tags.len();
            open_count = open_count.saturating_sub(batch.acknowledged_tags.len() + batch.replies.len());
        }
    }
    panic!("the executor holds {held_count} intents of {LARGE_INTENT_BYTES} bytes");
}

#[tokio::test]
async fn stopped_executor_starts_no_intent_of_another_group_and_answers_its_known_ids() {
    let groups = TwoGroups::start();
    groups.engines[0].state.send_replace(NodeState { is_stopped: true, ..READY });
    groups.add_outcomes(1, 0..1);
    let triggered_at_ms = Some(groups.engines[0].get_time_ms());
    let create_intent = |number| Intent { window_ms: 60_000, triggered_at_ms, ..groups.create_foreign_intent(number) };
    assert_eq!(groups.submit(&create_intent(0)).await.1["status"], "submitted");
    assert_eq!(get_error(&groups.submit(&create_intent(1)).await), (503, "stopped"));

    let (sender, mut replies) = groups.open_stream().await;
    wait_until(async || {
        let backups = vec![create_call(1, &create_intent(2))];
        sender.unbounded_send(CallBatch { backups, ..CallBatch::default() }).unwrap();
        OWNERS.iter().any(|&index| groups.engines[index].promote_backups() > 0)
    })
    .await;
    while !format!("{:?}", replies.message().await.unwrap().unwrap().replies).contains("code: \"stopped\"") {
        assert_eq!(groups.count_requests(&OWNERS), 0);
    }
    assert_eq!(groups.count_requests(&OWNERS), 0);

    // A client in doubt resends its intent after the window, and needs a final answer.
    let expired = Intent { triggered_at_ms: Some(1_700_000_000_000), ..create_intent(1) };
    assert_eq!(groups.submit(&expired).await.0, 200);
}

/// The cursor names executor 3. The stream must go on with another one, or answer 410.
#[tokio::test]
#[should_panic(expected = "the stream lacks the outcomes of g1: crashed_index=3")]
async fn known_issue_one_crashed_executor_removes_its_group_from_the_outcome_stream() {
    for crashed_index in [4, 3] {
        let mut groups = TwoGroups::start();
        [4, 5].into_iter().for_each(|index| groups.gateways[index] = None);
        groups.add_outcomes(1, 0..1);
        let (_, page) = groups.read_outcomes("earliest".into(), 1).await;
        [4, 5].into_iter().for_each(|index| groups.start_gateway(index));
        groups.gateways[crashed_index] = None;
        groups.add_outcomes(1, 1..2);
        let target = format!("/v1/outcomes?cursor={}&wait_ms=100", page["next_cursor"].as_str().unwrap());
        // Only the control may need longer, on a busy machine.
        let deadline = Instant::now() + Duration::from_secs(if crashed_index == 3 { 4 } else { 60 });
        loop {
            let (status, page) = groups.send_request(&target, None).await;
            if status == 410 || page["outcomes"].as_array().is_some_and(|rows| !rows.is_empty()) {
                break;
            }
            assert!(Instant::now() < deadline, "the stream lacks the outcomes of g1: crashed_index={crashed_index}");
        }
    }
}

#[tokio::test]
#[should_panic(expected = "the pin leads that of the owner: lead_slots=2")]
async fn known_issue_sdk_pins_an_intent_to_the_slot_of_another_group() {
    for lead_slots in [0, 2] {
        let groups = TwoGroups::start();
        let (pin_slot, newest_slot) = (READY.pin_slot + lead_slots, READY.newest_slot + lead_slots);
        for engine in &groups.engines[..3] {
            engine.state.send_replace(NodeState { pin_slot, newest_slot, ..READY });
        }
        let member = groups.cluster.configs[0].get_own_member();
        let endpoint = Endpoint { name: member.name.clone(), region: "us".into(), url: member.api_url.to_string() };
        let mut options = ClientOptions::new(vec![endpoint], groups.cluster.tokens[0].clone());
        options.ca_pem = Some(groups.ca_pem.clone());
        let client = Client::connect(options).await.unwrap();
        client.submit(&Intent { window_ms: 10_000, ..groups.create_foreign_intent(0) }).await.unwrap();
        let requests = Vec::from_iter(OWNERS.iter().flat_map(|&index| groups.engines[index].list_requests()));
        assert_eq!(requests[0].pinned_slot, READY.pin_slot, "the pin leads that of the owner: lead_slots={lead_slots}");
    }
}
