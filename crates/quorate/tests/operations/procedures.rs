//! One test for each section of `docs/operating/operations.md` and `restoring.md`.

use std::fs;
use std::time::Duration;

use quorate_client::{Client, ClientError, ClientOptions, ExecutorClient, FinalAnswer, Intent, IntentStatus};
use quorate_types::IntentKey;

use crate::bot::{Bot, Call, INITIAL_CALL_COUNT, assert_zero_misses, create_intent, read_arrivals};
use crate::deployment::{Deployment, EXECUTOR_NAMES, copy_directory, wait_until};

const LIFETIME_SLOTS: u64 = 8;

/// Checks that an executor has the history's outcomes on its own disk. A read could get them from its peers.
async fn assert_outcomes_are_stored(deployment: &Deployment, index: usize, history: &[Call]) {
    let executor = &ExecutorClient::list_from_options(&deployment.load_client_options("operator")).unwrap()[index];
    for (Intent { intent_id, .. }, _) in history {
        let explanation = executor.explain_intent(intent_id).await.unwrap();
        assert_eq!(explanation.outcome.map(|outcome| outcome.status).as_deref(), Some("submitted"), "{intent_id}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn replaced_machine_catches_up_and_the_old_one_is_refused() {
    const INDEX: usize = 4;
    let mut deployment = Deployment::start_with(Some("127.0.0.2")).await;
    let old_options = deployment.load_client_options("bot");
    let old_bot = Bot::start("old", old_options.clone()).await;

    deployment.kill_executor(INDEX);
    let command = "replace ap-1 --address 127.0.0.1 --api-host localhost --region eu";
    let read_peer_key =
        |deployment: &Deployment| fs::read(deployment.get_path("cluster/executors/ap-1/peer-key.json")).unwrap();
    // The new machine does not run yet, so this ends like an interrupted command.
    deployment.interrupt_quorate(&format!("{command} --wait --timeout-s=60"), "is in force");
    let peer_key = read_peer_key(&deployment);
    // Another change meanwhile does not end the replacement.
    deployment.run_quorate("apply --timeout-s=60");

    // The old machine boots again, with its old keys and disk.
    deployment.start_executor(INDEX);
    let old_machine = ExecutorClient::new(&old_options.endpoints[INDEX], &old_options).unwrap();
    wait_until("the old machine answers", async || old_machine.get_status().await.is_ok()).await;
    let get_newest_slot = async || old_machine.get_status().await.unwrap().newest_slot;
    wait_until("the old machine reads the ledger", async || get_newest_slot().await > 0).await;
    let first_slot = get_newest_slot().await;
    wait_until("it has run for five slots", async || get_newest_slot().await >= first_slot + 5).await;
    let status = old_machine.get_status().await.unwrap();
    assert!(!status.is_ready && status.peers.iter().all(|peer| peer.health == "unreachable"), "{status:?}");
    deployment.kill_executor(INDEX);

    fs::remove_dir_all(deployment.get_data_directory(INDEX)).unwrap();
    deployment.copy_configuration(INDEX);
    deployment.start_executor(INDEX);
    assert!(deployment.run_quorate(&format!("{command} --wait --timeout-s=120")).contains("Resuming"));
    assert_eq!(read_peer_key(&deployment), peer_key);
    deployment.wait_until_healthy().await;
    for status in deployment.collect_statuses().await {
        assert_eq!(status.configuration.as_ref().unwrap().reload_error, None, "name={}", status.name);
        assert!(status.peers.iter().all(|peer| peer.name != "ap-1" || peer.region == "eu"), "{status:?}");
    }
    // It has the files from before the replacement, and the address of the new machine only from the document.
    let new_bot = Bot::start("new", old_options.clone()).await;
    for bot in [&old_bot, &new_bot] {
        let read_intent = async || bot.client.get_intent_at(INDEX, "old/0", Duration::ZERO).await.is_ok();
        wait_until("the bot reads at the new machine", read_intent).await;
    }
    let mut history = old_bot.stop().await;
    history.extend(new_bot.stop().await);
    assert_outcomes_are_stored(&deployment, INDEX, &history[..INITIAL_CALL_COUNT]).await;
    assert_zero_misses(&deployment, &history).await;
}

#[tokio::test]
async fn replacement_signs_nothing_without_three_other_members() {
    let mut deployment = Deployment::start().await;
    (0..2).for_each(|index| deployment.kill_executor(index));
    let path = deployment.get_path("cluster/executors/ap-1/cluster-document.json");
    let document = fs::read(&path).unwrap();
    let output = deployment.run_quorate_expecting(1, "replace ap-1 --address 127.0.0.2 --timeout-s=0");
    assert!(output.contains("needs 3 other members") && output.contains("us-1, us-2"), "{output}");
    assert_eq!(fs::read(&path).unwrap(), document);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn machine_changes_its_ports_and_then_its_keys_without_a_restart_of_the_others() {
    const INDEX: usize = 4;
    let mut deployment = Deployment::start().await;
    let bot = Bot::start("bot", deployment.load_client_options("bot")).await;
    let (path, listen) = (deployment.get_path("cluster/cluster.toml"), deployment.load_file(INDEX).listen);
    let mut text = fs::read_to_string(&path).unwrap();
    for port in [listen.peer.port(), listen.catch_up.port()] {
        text = text.replace(&format!("_port = {port}\n"), &format!("_port = {}\n", deployment.allocate_port()));
    }
    fs::write(path, text).unwrap();
    assert!(deployment.run_quorate("apply --timeout-s=60").contains("Copy executors/ap-1 to its machine"));
    deployment.copy_configuration(INDEX);
    deployment.stop_executor(INDEX).await;
    deployment.start_executor(INDEX);
    deployment.wait_until_healthy().await;
    assert_ne!(deployment.load_file(INDEX).listen.peer, listen.peer);

    deployment.run_quorate("replace ap-1 --address 127.0.0.1 --offline");
    deployment.copy_configuration(INDEX);
    assert!(deployment.wait_for_failure(INDEX).await.contains("has been replaced or needs its new files"));
    deployment.run_quorate("apply --timeout-s=60");
    deployment.start_executor(INDEX);
    deployment.wait_until_healthy().await;
    assert_zero_misses(&deployment, &bot.stop().await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn disk_is_restored_from_a_backup_and_from_peers() {
    const INDEX: usize = 0;
    let mut deployment = Deployment::start().await;
    let (data_directory, backup_directory) = (deployment.get_data_directory(INDEX), deployment.get_path("backup"));
    let bot = Bot::start("bot", deployment.load_client_options("bot")).await;
    deployment.stop_executor(INDEX).await;
    copy_directory(&data_directory, &backup_directory);
    deployment.start_executor(INDEX);
    deployment.wait_until_healthy().await;
    let history_after_backup = Bot::start("after-backup", deployment.load_client_options("bot")).await.stop().await;

    for has_backup in [true, false] {
        deployment.kill_executor(INDEX);
        fs::remove_dir_all(&data_directory).unwrap();
        if has_backup {
            copy_directory(&backup_directory, &data_directory);
        }
        deployment.start_executor(INDEX);
        deployment.wait_until_healthy().await;
        assert_outcomes_are_stored(&deployment, INDEX, &history_after_backup).await;
    }
    let mut history = bot.stop().await;
    history.extend(history_after_backup);
    assert_zero_misses(&deployment, &history).await;
}

/// Returns each executor's error code for the token, or "accepted".
async fn probe_token(options: &ClientOptions) -> Vec<String> {
    let mut results = Vec::new();
    for executor in ExecutorClient::list_from_options(options).unwrap() {
        results.push(executor.get_status().await.map_or_else(|error| error.code.into(), |_| "accepted".into()));
    }
    results
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn token_is_rotated_without_a_restart() {
    let deployment = Deployment::start().await;
    let old_options = deployment.load_client_options("bot");
    let old_bot = Bot::start("old", old_options.clone()).await;
    // An intent on a stream that breaks is in doubt until this timeout.
    let open_client =
        Client::connect(ClientOptions { timeout: Duration::from_secs(3), ..old_options.clone() }).await.unwrap();

    deployment.run_quorate("token rotate bot");
    let new_options = deployment.load_client_options("bot");
    assert_eq!(probe_token(&new_options).await, ["unauthenticated"; 5]);
    // The other executors get the document from this one.
    deployment.copy_configuration(0);
    wait_until("the new token is accepted", async || probe_token(&new_options).await == ["accepted"; 5]).await;
    let new_bot = Bot::start("new", new_options).await;
    let mut history = old_bot.stop().await;

    deployment.run_quorate("token revoke bot --previous");
    deployment.run_quorate("apply --timeout-s=60");
    assert_eq!(probe_token(&old_options).await, ["unauthenticated"; 5]);
    // The revocation also applies to a stream that was opened before it.
    let answer = open_client.submit(&create_intent("revoked", 0)).await;
    assert!(answer.is_err(), "{answer:?}");

    history.extend(new_bot.stop().await);
    assert_zero_misses(&deployment, &history).await;
    assert!(!read_arrivals(&deployment).contains_key(&IntentKey::from_intent_id("revoked")));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn operator_can_stop_at_every_step_of_a_rotation() {
    let deployment = Deployment::start().await;
    for step in ["rotate operator", "revoke operator --previous", "rotate operator"] {
        deployment.run_quorate(&format!("token {step}"));
        deployment.repeat_quorate("stop").await;
        deployment.repeat_quorate("resume").await;
    }
    let options = deployment.load_client_options("operator");
    (0..2).for_each(|index| deployment.copy_configuration(index));
    wait_until("two executors have the new secret", async || probe_token(&options).await[..2] == ["accepted"; 2]).await;
    deployment.repeat_quorate("stop").await;
    deployment.run_quorate("token rotate bot");
    assert!(!deployment.get_path("cluster/clients/bot/previous-tokens").exists());
}

async fn get_lowest_followed_slot(deployment: &Deployment) -> u64 {
    deployment.collect_statuses().await.iter().map(|status| status.followed_slot).min().unwrap()
}

/// Copies the configuration to one executor at a time, and waits until it is in force there.
async fn reload_configurations(deployment: &Deployment) {
    let get_hash =
        async |index: usize| deployment.collect_statuses().await.swap_remove(index).configuration.unwrap().hash;
    for index in 0..EXECUTOR_NAMES.len() {
        let previous_hash = get_hash(index).await;
        deployment.copy_configuration(index);
        wait_until("the executor reloads its keys", async || get_hash(index).await != previous_hash).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn fee_payer_is_rotated_at_one_pinned_slot_without_a_restart() {
    let mut deployment = Deployment::start().await;
    let bot = Bot::start("bot", deployment.load_client_options("bot")).await;

    deployment.run_quorate("fee-payer add");
    let listing = deployment.run_quorate("fee-payer list");
    let addresses: Vec<_> = listing.lines().map(|line| line.split(' ').next().unwrap()).collect();
    let [old_address, new_address] = addresses[..] else { panic!("{listing}") };
    let operator = "--config cluster/clients/operator/client.toml";
    let set_default = format!("fee-payer set-default {new_address} {operator} --delay-s 15");
    assert!(deployment.run_quorate_expecting(1, &set_default).contains("lacks the confirmed key"));
    reload_configurations(&deployment).await;

    deployment.run_quorate(&set_default);
    let listing = deployment.run_quorate("fee-payer list");
    let switch_slot: u64 = listing.split_whitespace().last().unwrap().parse().unwrap();
    let retire = format!("fee-payer retire {old_address} {operator}");
    assert!(deployment.run_quorate_expecting(1, &retire).contains("lacks the default"));
    reload_configurations(&deployment).await;

    let last_landing_slot = switch_slot + LIFETIME_SLOTS;
    let description = format!("every executor has followed the ledger past slot {last_landing_slot}");
    wait_until(&description, async || get_lowest_followed_slot(&deployment).await > last_landing_slot).await;
    deployment.run_quorate(&retire);
    reload_configurations(&deployment).await;
    assert!(!deployment.run_quorate("status").contains(old_address));

    // An executor that starts with the new keys joins peers that started with the old ones.
    deployment.stop_executor(0).await;
    deployment.start_executor(0);
    deployment.wait_until_healthy().await;

    let history = bot.stop().await;
    assert_zero_misses(&deployment, &history).await;
    let (arrivals_by_key, mut intent_counts) = (read_arrivals(&deployment), [0; 2]);
    for (Intent { intent_id, .. }, answer) in &history {
        if let IntentStatus::Submitted { pinned_slot: Some(pinned_slot), .. } = answer.as_ref().unwrap().status {
            let payer_index = usize::from(pinned_slot >= switch_slot);
            let fee_payer = arrivals_by_key[&IntentKey::from_intent_id(intent_id)][0].fee_payer;
            assert_eq!(fee_payer.to_string(), addresses[payer_index], "{intent_id}: pinned_slot={pinned_slot}");
            intent_counts[payer_index] += 1;
        }
    }
    assert!(intent_counts.iter().all(|&count| count > 0), "intents by fee payer: {intent_counts:?}");
    let key_file = format!("fee-payer-{old_address}.json");
    assert!(EXECUTOR_NAMES.iter().all(|name| !deployment.get_path("etc").join(name).join(&key_file).exists()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn emergency_stop_holds_across_a_restart_and_a_missed_executor() {
    let mut deployment = Deployment::start().await;
    // A trigger that is still inside its window at the resume may then land, so the bot stops before it.
    let bot = Bot::start("bot", deployment.load_client_options("bot")).await;
    deployment.kill_executor(4);
    assert!(deployment.run_quorate("stop").starts_with("stopped"));
    let stopped_at_ms = create_intent("", 0).triggered_at_ms;

    // One executor restarts with the stop on its disk, and one never received it and adopts it.
    deployment.stop_executor(0).await;
    deployment.start_executor(0);
    deployment.start_executor(4);
    let list_stop_states = async |deployment: &Deployment| -> Vec<_> {
        let statuses = deployment.collect_statuses().await;
        statuses.iter().filter(|status| status.is_ready).map(|status| status.is_stopped).collect()
    };
    wait_until("all executors are ready", async || list_stop_states(&deployment).await.len() == 5).await;
    assert_eq!(list_stop_states(&deployment).await, [true; 5]);
    deployment.run_quorate_expecting(1, "status");
    tokio::time::sleep(Duration::from_secs(1)).await;
    deployment.run_quorate("stop");

    let (history, arrivals_by_key) = (bot.stop().await, read_arrivals(&deployment));
    let mut blocked_count = 0;
    for (Intent { intent_id, triggered_at_ms, .. }, answer) in &history {
        let has_arrived = arrivals_by_key.contains_key(&IntentKey::from_intent_id(intent_id));
        let status = answer.as_ref().map(|answer| &answer.status);
        match status {
            Ok(IntentStatus::Submitted { .. }) => {
                assert!(has_arrived && *triggered_at_ms <= stopped_at_ms, "{intent_id}")
            }
            Ok(IntentStatus::Refused { .. }) | Err(ClientError::Rejected(_)) if !has_arrived => blocked_count += 1,
            _ => panic!("{intent_id}: has_arrived={has_arrived}, answer={answer:?}"),
        }
    }
    assert!((1..history.len()).contains(&blocked_count), "blocked_count={blocked_count} of {}", history.len());

    // A bot that is in doubt resends its intent, and gets the outcome during the stop.
    let client = Client::connect(deployment.load_client_options("bot")).await.unwrap();
    let mut intent = history[0].0.clone();
    intent.triggered_at_ms = stopped_at_ms.map(|time_ms| time_ms - u64::from(intent.window_ms));
    let answers = [client.submit(&intent).await.unwrap(), history[0].1.clone().unwrap()];
    let [actual, expected] = answers.map(|FinalAnswer { mut status, .. }| {
        // Each executor has its own certificate.
        if let IntentStatus::Submitted { voters, .. } = &mut status {
            *voters = Default::default();
        }
        status
    });
    assert_eq!(actual, expected);

    deployment.run_quorate("resume");
    deployment.wait_until_healthy().await;
    let history = Bot::start("resumed", deployment.load_client_options("bot")).await.stop().await;
    assert_zero_misses(&deployment, &history).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn machine_with_a_dns_name_votes_and_serves_catch_up() {
    let mut deployment = Deployment::start_with(Some("localhost")).await;
    assert!(deployment.run_quorate("apply --timeout-s=60").contains("cluster.toml has no changes"));
    let bot = Bot::start("bot", deployment.load_client_options("bot")).await;
    deployment.restart_executors(3..5).await;
    assert!(deployment.read_log(3).contains("copied a peer's state peer=\"ap-1\""));
    assert!(deployment.read_log(0).contains("resolved a peer's name name=\"localhost\""));
    assert_zero_misses(&deployment, &bot.stop().await).await;
}
