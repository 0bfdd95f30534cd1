//! The commands compare the cluster directory with the running cluster, and keep a quorum that serves and can be stopped.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::sync::{Arc, mpsc};

use quorate_client::{Client, IntentStatus};
use quorate_config::{ClusterDirectory, ExecutorConfig, ExecutorFile};

use crate::bot::create_intent;
use crate::deployment::{Deployment, EXECUTOR_NAMES, copy_directory, wait_until};

fn move_directory(deployment: &Deployment, source: &str, destination: &str) {
    fs::rename(deployment.get_path(source), deployment.get_path(destination)).unwrap();
}

fn back_up_directory(deployment: &Deployment) {
    copy_directory(&deployment.get_path("cluster"), &deployment.get_path("backup"));
}

fn restore_backup(deployment: &Deployment) {
    move_directory(deployment, "cluster", "lost");
    move_directory(deployment, "backup", "cluster");
}

fn fetch_configurations(deployment: &Deployment) {
    for name in EXECUTOR_NAMES {
        copy_directory(&deployment.get_path("etc").join(name), &deployment.get_path("cluster/executors").join(name));
    }
}

fn read_document(deployment: &Deployment) -> String {
    fs::read_to_string(deployment.get_path("cluster/authority/cluster-document.json")).unwrap()
}

/// Checks that the command exits with 1 and `expected_text`, and signs nothing.
#[track_caller]
fn assert_rejected(deployment: &Deployment, arguments: &str, expected_text: &str) {
    let (document, output) = (read_document(deployment), deployment.run_quorate_expecting(1, arguments));
    assert!(output.contains(expected_text), "quorate {arguments}: {output}");
    assert_eq!(read_document(deployment), document);
}

/// Gives `ports` new values in cluster.toml. Returns the previous text.
fn change_ports(deployment: &mut Deployment, ports: &[u16]) -> String {
    let path = deployment.get_path("cluster/cluster.toml");
    let (previous_text, mut text) = (fs::read_to_string(&path).unwrap(), fs::read_to_string(&path).unwrap());
    for port in ports {
        text = text.replace(&format!("_port = {port}\n"), &format!("_port = {}\n", deployment.allocate_port()));
    }
    fs::write(path, text).unwrap();
    previous_text
}

fn list_files(deployment: &Deployment) -> Vec<ExecutorFile> {
    (0..EXECUTOR_NAMES.len()).map(|index| deployment.load_file(index)).collect()
}

async fn submit_intent(deployment: &Deployment, intent_id: &str) -> IntentStatus {
    let client = Client::connect(deployment.load_client_options("bot")).await.unwrap();
    let mut intent = create_intent(intent_id, 0);
    intent.window_ms = 10_000;
    client.submit(&intent).await.unwrap().status
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn directory_that_lacks_a_key_in_use_signs_nothing_until_the_files_are_fetched() {
    let deployment = Deployment::start().await;
    back_up_directory(&deployment);
    let output = deployment.run_quorate("fee-payer add");
    let address = output.split_whitespace().nth(3).unwrap();
    (0..EXECUTOR_NAMES.len()).for_each(|index| deployment.copy_configuration(index));
    wait_until("every executor has the key", async || {
        let statuses = deployment.collect_statuses().await;
        statuses.iter().filter(|status| format!("{:?}", status.configuration).contains(address)).count() == 5
    })
    .await;
    restore_backup(&deployment);
    for command in ["apply --supersede", "replace ap-1 --address 127.0.0.1"] {
        assert_rejected(&deployment, &format!("{command} --timeout-s=60"), &format!("has the fee-payer {address}"));
    }
    fetch_configurations(&deployment);
    deployment.run_quorate("apply --timeout-s=60");
    // A key that this directory has retired may leave the machines.
    deployment.run_quorate(&format!("fee-payer retire {address} --current-slot 0"));
    deployment.run_quorate("apply --timeout-s=60");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn takeover_keeps_the_machines_that_the_lost_directory_has_installed() {
    let mut deployment = Deployment::start().await;
    back_up_directory(&deployment);
    for (index, name) in EXECUTOR_NAMES.into_iter().enumerate() {
        deployment.kill_executor(index);
        deployment.run_quorate(&format!("replace {name} --address 127.0.0.1 --timeout-s=60"));
        deployment.copy_configuration(index);
        deployment.start_executor(index);
        deployment.wait_until_healthy().await;
        if index == 0 {
            restore_backup(&deployment);
            assert_rejected(&deployment, "apply --supersede --timeout-s=60", "has replaced us-1. Fetch");
            move_directory(&deployment, "cluster", "backup");
            move_directory(&deployment, "lost", "cluster");
        }
    }
    restore_backup(&deployment);
    fetch_configurations(&deployment);
    deployment.run_quorate("token revoke bot");
    deployment.run_quorate("apply --supersede --timeout-s=60");
    let document = ClusterDirectory::open(&deployment.get_path("cluster")).unwrap().get_document().clone();
    assert_eq!(Vec::from_iter(document.tokens.list_names()), ["operator"]);
    let replaced_names = fs::read_to_string(deployment.get_path("cluster/authority/replaced-machines.txt")).unwrap();
    assert_eq!(replaced_names.lines().count(), 5);
    deployment.restart_executors(0..1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn takeover_and_replacement_give_a_dead_executor_the_keys_of_the_others() {
    let mut deployment = Deployment::start().await;
    back_up_directory(&deployment);
    deployment.run_quorate("authority add");
    deployment.restart_executors(0..5).await;
    let expected = deployment.run_quorate("authority list");
    deployment.kill_executor(0);
    for command in ["apply --supersede", "replace us-1 --address 127.0.0.1"] {
        fs::remove_dir_all(deployment.get_path("cluster")).unwrap();
        copy_directory(&deployment.get_path("backup"), &deployment.get_path("cluster"));
        for name in &EXECUTOR_NAMES[1..] {
            copy_directory(
                &deployment.get_path("etc").join(name),
                &deployment.get_path("cluster/executors").join(name),
            );
        }
        deployment.run_quorate(&format!("{command} --timeout-s=60"));
        assert_eq!(deployment.run_quorate("authority list"), expected, "command={command}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn apply_moves_only_a_minority_until_those_have_restarted() {
    let mut deployment = Deployment::start().await;
    let (path, files) = (deployment.get_path("cluster/cluster.toml"), list_files(&deployment));
    let ports = Vec::from_iter(files.iter().map(|file| file.listen.peer.port()));
    let text = change_ports(&mut deployment, &ports[..3]);
    assert_rejected(&deployment, "apply", "moves us-1, us-2, eu-1, which leaves no quorum");

    let [first, second] = [0, 1].map(|index| format!("peer_port = {}\n", ports[index]));
    fs::write(&path, text.replace(&first, "\0").replace(&second, &first).replace('\0', &second)).unwrap();
    assert_rejected(&deployment, "apply", &format!("gives us-1 the address 127.0.0.1:{} of us-2", ports[1]));

    // Executors with a new catch_up_port stay ready, and only their bound addresses show the move.
    fs::write(&path, &text).unwrap();
    change_ports(&mut deployment, &[0, 1].map(|index| files[index].listen.catch_up.port()));
    deployment.run_quorate("apply --timeout-s=60");
    change_ports(&mut deployment, &ports[2..3]);
    assert_rejected(&deployment, "apply --timeout-s=1", "after a move: us-1, us-2");
    assert_rejected(&deployment, "replace ap-1 --address 127.0.0.1 --timeout-s=1", "us-1, us-2. See");
    assert!(matches!(submit_intent(&deployment, "first").await, IntentStatus::Submitted { .. }));

    deployment.restart_executors(0..2).await;
    deployment.run_quorate("apply --timeout-s=60");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn commands_reach_executors_that_still_run_at_their_previous_urls() {
    let mut deployment = Deployment::start().await;
    let ports = Vec::from_iter(list_files(&deployment).iter().map(|file| file.listen.api.port()));
    change_ports(&mut deployment, &ports);
    deployment.run_quorate("apply --allow-outage --timeout-s=60");
    deployment.run_quorate("token add late --scopes read,admin");
    assert!(deployment.run_quorate("apply --timeout-s=60").contains("token.late.scopes: none ->"));
    for command in ["status", "stop", "resume", "stop --config cluster/clients/late/client.toml", "resume"] {
        deployment.repeat_quorate(command).await;
    }

    for index in 0..EXECUTOR_NAMES.len() {
        deployment.copy_configuration(index);
        deployment.stop_executor(index).await;
    }
    (0..EXECUTOR_NAMES.len()).for_each(|index| deployment.start_executor(index));
    deployment.repeat_quorate("status").await;
    let path = deployment.get_path("cluster/clients/operator/previous-endpoints.toml");
    assert!(path.exists());
    wait_until("apply removes the previous URLs", async || {
        deployment.run_quorate("apply --timeout-s=60");
        !path.exists()
    })
    .await;
}

/// Serves the API certificate of `config` at its address. Returns the bearer tokens of the requests.
fn start_old_machine(config: &ExecutorConfig) -> mpsc::Receiver<String> {
    let identity = config.load_api_identity().unwrap().unwrap();
    let builder = rustls::ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let builder = builder.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let tls_config = Arc::new(builder.with_single_cert(identity.certificate_chain, identity.private_key).unwrap());
    let (listener, (sender, receiver)) = (TcpListener::bind(config.listen.api).unwrap(), mpsc::channel());
    std::thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let stream = rustls::StreamOwned::new(rustls::ServerConnection::new(tls_config.clone()).unwrap(), stream);
            let lines = BufReader::new(stream).lines().map_while(Result::ok).take_while(|line| !line.is_empty());
            for line in lines {
                line.split_once("Bearer ").into_iter().for_each(|(_, token)| _ = sender.send(token.to_owned()));
            }
        }
    });
    receiver
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn old_machine_at_the_same_address_never_gets_the_token_of_the_new_one() {
    let mut deployment = Deployment::start().await;
    deployment.kill_executor(4);
    let config = ExecutorConfig::load(&deployment.get_path("etc/ap-1/executor.toml")).unwrap();
    let directory = ClusterDirectory::open(&deployment.get_path("cluster")).unwrap();
    let old_token = directory.derive_apply_token(config.get_own_member()).unwrap();
    drop(directory);
    // A bot's directory that the operator has restored trusts the old machine again.
    let ca_path = deployment.get_path("cluster/clients/bot/ca.pem");
    let (old_ca_pem, tokens) = (fs::read(&ca_path).unwrap(), start_old_machine(&config));
    deployment.run_quorate("replace ap-1 --address 127.0.0.1 --timeout-s=60");
    fs::write(ca_path, old_ca_pem).unwrap();
    deployment.run_quorate("apply --timeout-s=60");
    let tokens = BTreeSet::from_iter(tokens.try_iter());
    assert!(tokens == BTreeSet::from([old_token.expose_secret().to_owned()]), "token_count={}", tokens.len());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn record_payer_is_rotated_offline() {
    let mut deployment = Deployment::start().await;
    let (old_payer, landed) = (deployment.load_file(0).record_payer, submit_intent(&deployment, "landed").await);
    // The removal and the return of an executor are records of the old key.
    deployment.kill_executor(4);
    deployment.run_quorate_expecting(3, "settle refused --config cluster/clients/bot/client.toml --timeout-ms 60000");
    deployment.start_executor(4);
    wait_until_synced(&deployment).await;

    deployment.run_quorate("authority rotate-record-payer");
    deployment.repeat_quorate("stop").await;
    for index in 0..EXECUTOR_NAMES.len() {
        deployment.stop_executor(index).await;
        deployment.copy_configuration(index);
    }
    (0..EXECUTOR_NAMES.len()).for_each(|index| deployment.start_executor(index));
    wait_until_synced(&deployment).await;
    deployment.repeat_quorate("resume").await;
    deployment.wait_until_healthy().await;
    assert!(list_files(&deployment).iter().all(|file| file.record_payer.address != old_payer.address));
    assert!(!deployment.get_path("etc/us-1").join(&old_payer.key_file).exists());
    assert!(
        deployment.get_path(&format!("cluster/authority/retired-record-payer-{}.json", old_payer.address)).exists()
    );

    // A refusal beside a dead member and the start of an empty disk both need records of the new key.
    deployment.kill_executor(0);
    fs::remove_dir_all(deployment.get_data_directory(0)).unwrap();
    deployment.run_quorate_expecting(3, "settle later --config cluster/clients/bot/client.toml --timeout-ms 60000");
    deployment.start_executor(0);
    wait_until_synced(&deployment).await;
    let get_signature =
        |status| if let IntentStatus::Submitted { signature, .. } = status { Some(signature) } else { None };
    assert_eq!(get_signature(submit_intent(&deployment, "landed").await).unwrap(), get_signature(landed).unwrap());
    assert!(matches!(submit_intent(&deployment, "refused").await, IntentStatus::Refused { .. }));
    assert!(matches!(submit_intent(&deployment, "new").await, IntentStatus::Submitted { .. }));
}

async fn wait_until_synced(deployment: &Deployment) {
    wait_until("every executor reports five synced members", async || {
        let statuses = deployment.collect_statuses().await;
        statuses.iter().filter(|status| status.is_ready && status.synced_members.len() == 5).count() == 5
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn migration_is_not_undone_while_an_executor_runs_with_its_files() {
    let deployment = Deployment::start().await;
    fs::create_dir(deployment.get_path("cluster/before-0.5.0")).unwrap();
    // The operator's machine does not have the executors' data directories.
    for name in EXECUTOR_NAMES {
        let path = deployment.get_path(&format!("cluster/executors/{name}/executor.toml"));
        fs::write(&path, fs::read_to_string(&path).unwrap().replace("/var/", "/remote/")).unwrap();
    }
    assert_rejected(&deployment, "migrate --undo", "cannot read the migrated data of ");
}
