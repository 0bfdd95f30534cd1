//! A command that is interrupted between two executors' files converges when it is run again.

mod common;

use std::fs;
use std::path::{Path, PathBuf};

use common::{CLUSTER_FILE, assert_error, create_cluster, load_token_sets};
use quorate_config::{
    ClientConfig, ClusterDirectory, ConfigError, ExecutorFile, InitializedCluster, KeyAlgorithm, Keypair, Machine,
    Scope, TokenGrant,
};
use quorate_transaction::StrategyRegistry;

const DOCUMENT_FILE: &str = "cluster-document.json";

/// Runs `change`, and then restores the file `file_name` of the executors at `indexes`, as if it had not reached them.
fn run_partially<T>(
    cluster: &InitializedCluster,
    file_name: &str,
    indexes: &[usize],
    change: impl FnOnce(&mut ClusterDirectory) -> Result<T, ConfigError>,
) {
    let paths = indexes.iter().map(|&index| cluster.configs[index].base_directory.join(file_name));
    let files: Vec<_> = paths.map(|path| (fs::read(&path).unwrap(), path)).collect();
    change(&mut open_directory(cluster)).unwrap();
    files.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
}

fn open_directory(cluster: &InitializedCluster) -> ClusterDirectory {
    ClusterDirectory::open(&cluster.layout.root).unwrap()
}

fn load_secret(cluster: &InitializedCluster, name: &str) -> String {
    let config = ClientConfig::load(&cluster.layout.get_client_config_path(name)).unwrap();
    config.load_token().unwrap().expose_secret().to_owned()
}

fn count_accepting_executors(cluster: &InitializedCluster, secret: &str) -> usize {
    load_token_sets(cluster).filter(|tokens| tokens.find_record(secret).is_some()).count()
}

fn list_key_files(directory: &Path) -> Vec<PathBuf> {
    let names = directory.read_dir().unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let names = names.filter(|name| name.starts_with("fee-payer-") || name.starts_with("authority-"));
    let mut files: Vec<_> = names.map(PathBuf::from).collect();
    files.sort();
    files
}

/// Asserts that all executors have the same `expected_count` keys, can load them, and have no other key file.
fn assert_equal_keys(cluster: &InitializedCluster, expected_count: usize) {
    let directory = open_directory(cluster);
    let first = &directory.get_configs()[0];
    assert_eq!(first.fee_payers.len() + first.authorities.len(), expected_count);
    for config in directory.get_configs() {
        assert_eq!((&config.fee_payers, &config.authorities), (&first.fee_payers, &first.authorities));
        assert_eq!(list_key_files(&config.base_directory).len(), expected_count, "executor={}", config.name);
        config.create_transaction_builder(StrategyRegistry::default()).unwrap();
    }
}

/// Runs `change`, and then restores every copy of the document, as if it had been interrupted before it wrote one.
fn run_without_document<T>(
    cluster: &InitializedCluster,
    change: impl FnOnce(&mut ClusterDirectory) -> Result<T, ConfigError>,
) {
    let document = open_directory(cluster).get_document().clone();
    run_partially(cluster, DOCUMENT_FILE, &[0, 1, 2, 3, 4], change);
    document.save(&cluster.layout.get_document_path()).unwrap();
}

#[test]
fn next_command_completes_the_copies_of_the_document() {
    let (cluster, _directory) = create_cluster(CLUSTER_FILE);
    let leaked = load_secret(&cluster, "liquidator");
    run_partially(&cluster, DOCUMENT_FILE, &[2, 3, 4], |directory| directory.revoke_token("liquidator"));
    assert_eq!(count_accepting_executors(&cluster, &leaked), 3);
    open_directory(&cluster);
    assert_eq!(count_accepting_executors(&cluster, &leaked), 0);
}

#[test]
fn interrupted_rotation_is_repeated_before_the_previous_secret_is_revoked() {
    let (cluster, _directory) = create_cluster(CLUSTER_FILE);
    let leaked = load_secret(&cluster, "liquidator");
    run_without_document(&cluster, |directory| directory.rotate_token("liquidator"));
    assert_error(open_directory(&cluster).revoke_previous_secret("liquidator"), "it has no previous secret");
    open_directory(&cluster).rotate_token("liquidator").unwrap();
    run_without_document(&cluster, |directory| directory.revoke_previous_secret("liquidator"));
    open_directory(&cluster).revoke_previous_secret("liquidator").unwrap();
    assert_eq!(count_accepting_executors(&cluster, &leaked), 0);
    assert_eq!(count_accepting_executors(&cluster, &load_secret(&cluster, "liquidator")), 5);
    assert_eq!(open_directory(&cluster).get_tokens().len(), 2);
}

#[test]
fn interrupted_addition_and_revocation_of_a_token_are_repeated() {
    let (cluster, _directory) = create_cluster(CLUSTER_FILE);
    let grant = TokenGrant::new("new", [Scope::Submit], 7);
    run_without_document(&cluster, |directory| directory.add_token(&grant));
    let first_secret = load_secret(&cluster, "new");
    let path = open_directory(&cluster).add_token(&grant).unwrap();
    let secret = load_secret(&cluster, "new");
    assert_eq!([&first_secret, &secret].map(|secret| count_accepting_executors(&cluster, secret)), [0, 5]);
    assert_eq!(open_directory(&cluster).read_pending_changes().unwrap().changes, []);

    run_without_document(&cluster, |directory| directory.revoke_token("new"));
    assert_error(open_directory(&cluster).read_pending_changes(), "quorate token revoke new");
    open_directory(&cluster).revoke_token("new").unwrap();
    assert_eq!(count_accepting_executors(&cluster, &secret), 0);
    fs::create_dir(path.parent().unwrap()).unwrap();
    open_directory(&cluster).revoke_token("new").unwrap();
    assert!(!path.parent().unwrap().exists());
}

#[test]
fn interrupted_addition_of_a_key_leaves_no_stray_key() {
    let (cluster, _directory) = create_cluster(CLUSTER_FILE);
    let keys = [(); 4].map(|()| Keypair::generate(KeyAlgorithm::Ed25519));
    run_partially(&cluster, "executor.toml", &[0, 1], |directory| directory.add_fee_payer(&keys[0]));
    open_directory(&cluster).add_fee_payer(&keys[1]).unwrap();
    assert_equal_keys(&cluster, 2);
    assert!(cluster.layout.get_retired_key_path("fee-payer", keys[0].get_public_key()).exists());

    run_partially(&cluster, "executor.toml", &[0, 1], |directory| directory.add_authority(&keys[2]));
    open_directory(&cluster).add_authority(&keys[3]).unwrap();
    assert_equal_keys(&cluster, 3);

    run_partially(&cluster, "executor.toml", &[0, 1], |directory| directory.add_fee_payer(&keys[0]));
    open_directory(&cluster).retire_fee_payer(keys[0].get_public_key(), 0).unwrap();
    assert_equal_keys(&cluster, 3);
}

#[test]
fn repeated_retirement_removes_the_remaining_key_files() {
    let (cluster, _directory) = create_cluster(CLUSTER_FILE);
    let key = Keypair::generate(KeyAlgorithm::Ed25519);
    let address = key.get_public_key();
    open_directory(&cluster).add_authority(&key).unwrap();
    run_partially(&cluster, &format!("authority-{address}.json"), &[3, 4], |directory| {
        directory.retire_authority(address)
    });
    open_directory(&cluster).retire_authority(address).unwrap();
    assert_equal_keys(&cluster, 1);
}

#[test]
fn repeated_creation_keeps_a_signer_secret_that_some_executors_have() {
    let (cluster, _directory) = create_cluster(CLUSTER_FILE);
    let first = &cluster.configs[0];
    let path = cluster.layout.get_executor_config_path(&first.name);
    ExecutorFile { signer_secret: None, ..first.file.clone() }.save(&path).unwrap();
    open_directory(&cluster).create_signer_secret().unwrap();
    assert_eq!(open_directory(&cluster).get_configs(), cluster.configs);
}

#[test]
fn interrupted_replacement_is_repeated() {
    let (cluster, _directory) = create_cluster(CLUSTER_FILE);
    let machine = Machine::from_address("10.3.0.9".parse().unwrap());
    run_without_document(&cluster, |directory| directory.replace_machine("ap-northeast-1", &machine));
    open_directory(&cluster).replace_machine("ap-northeast-1", &machine).unwrap();
    let directory = open_directory(&cluster);
    for config in directory.get_configs() {
        config.load_peer_key().unwrap();
        assert_eq!(config.executors, directory.get_configs()[0].executors);
        assert_eq!(config.executors[4].peer_address.host, machine.address);
    }
}

#[test]
fn next_command_removes_the_temporary_file_of_an_interrupted_write() {
    let (cluster, _directory) = create_cluster(CLUSTER_FILE);
    let neighbors = [
        cluster.layout.get_executor_config_path("us-east-2"),
        cluster.layout.get_client_config_path("liquidator"),
        cluster.layout.get_ca_key_path(),
    ];
    let paths = neighbors.map(|path| path.with_file_name(".tmpAb12Cd"));
    paths.iter().for_each(|path| fs::write(path, "secret").unwrap());
    open_directory(&cluster);
    assert_eq!(paths.map(|path| path.exists()), [false; 3]);
}
