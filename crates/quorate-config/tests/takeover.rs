//! A directory that takes over from another copy, and revocations that `quorate apply` must be able to complete.

mod common;

use std::fs;
use std::os::unix::fs::PermissionsExt;

use common::{CLUSTER_FILE, assert_error, create_cluster};
use quorate_config::{ClusterDirectory, ClusterDocument, ClusterVersion, KeyAlgorithm, Keypair, LedgerConfig, Machine};

#[test]
fn successor_keeps_the_upgrade_of_the_superseded_document() {
    let (_, directory) = create_cluster(CLUSTER_FILE);
    let cluster = ClusterDirectory::open(directory.path()).unwrap();
    let own = ClusterDocument::clone(cluster.get_document());
    let [older, newer] = [own.cluster_version.0 - 1, own.cluster_version.0 + 1].map(ClusterVersion);
    for (cluster_version, expected) in [(older, (own.cluster_version, 0)), (newer, (newer, 70))] {
        let mut pending = cluster.read_pending_changes().unwrap();
        let foreign = ClusterDocument { cluster_version, cluster_version_slot: 70, ..own.clone() };
        assert_eq!(cluster.adopt_irreversible_changes(&mut pending, &foreign).unwrap(), []);
        assert_eq!((pending.content.cluster_version, pending.content.cluster_version_slot), expected);
    }
}

#[test]
fn successor_restores_no_machine_that_this_directory_has_replaced() {
    let (_, directory) = create_cluster(CLUSTER_FILE);
    let mut cluster = ClusterDirectory::open(directory.path()).unwrap();
    let foreign = cluster.get_document().clone();
    cluster.replace_machine("us-east-1", &Machine::from_address("10.1.0.9".parse().unwrap())).unwrap();
    let mut pending = cluster.read_pending_changes().unwrap();
    assert_eq!(cluster.adopt_irreversible_changes(&mut pending, &foreign).unwrap(), []);
    assert_eq!(pending.content.groups, cluster.get_document().groups);
}

#[test]
fn secret_that_the_other_copy_has_revoked_is_an_increase() {
    let (_, directory) = create_cluster(CLUSTER_FILE);
    let mut cluster = ClusterDirectory::open(directory.path()).unwrap();
    let backup = cluster.get_document().clone();
    cluster.rotate_token("liquidator").unwrap();
    // A repetition of an interrupted rotation must not lead to the removal of the secret in use.
    assert_error(cluster.rotate_token("liquidator"), "Run `quorate apply`, and start the bot with that secret");
    cluster.revoke_previous_secret("liquidator").unwrap();
    assert_eq!(cluster.get_document().list_increases(&backup), ["token.liquidator.sha256"]);
}

#[test]
fn default_fee_payer_that_the_directory_lacks_is_a_missing_key() {
    let (_, directory) = create_cluster(CLUSTER_FILE);
    let mut cluster = ClusterDirectory::open(directory.path()).unwrap();
    cluster.add_fee_payer(&Keypair::generate(KeyAlgorithm::Ed25519)).unwrap();
    let mut keys = cluster.get_configs()[0].list_keys();
    assert!(cluster.list_missing_keys("us-east-1", &keys).unwrap().is_empty());
    keys[1].default_from_slot = Some(9);
    assert_eq!(cluster.list_missing_keys("us-east-1", &keys).unwrap(), [&keys[1]]);
}

#[test]
fn fetched_list_of_retired_fee_payers_loses_no_address() {
    let (initialized, directory) = create_cluster(CLUSTER_FILE);
    let mut cluster = ClusterDirectory::open(directory.path()).unwrap();
    let [fetched, own] = [(); 2].map(|()| Keypair::generate(KeyAlgorithm::Ed25519));
    fs::write(initialized.configs[3].get_retired_fee_payers_path(), format!("{}\n", fetched.get_public_key())).unwrap();
    cluster.add_fee_payer(&own).unwrap();
    cluster.retire_fee_payer(own.get_public_key(), 0).unwrap();
    for config in &initialized.configs {
        let text = fs::read_to_string(config.get_retired_fee_payers_path()).unwrap();
        assert!([&fetched, &own].iter().all(|key| text.contains(&key.get_public_key().to_string())), "{text}");
    }
}

#[test]
fn revocation_of_the_last_token_leaves_no_pending_change() {
    let (_, directory) = create_cluster(CLUSTER_FILE);
    let mut cluster = ClusterDirectory::open(directory.path()).unwrap();
    ["liquidator", "operator"].into_iter().for_each(|name| cluster.revoke_token(name).unwrap());
    assert_eq!(cluster.read_pending_changes().unwrap().changes, []);
}

#[test]
fn replacement_keeps_the_order_of_regions_that_are_inline_tables() {
    let mut text =
        "ledger = { submission_address = '10.0.0.1:1', feed_address = '10.0.0.1:2' }\n[regions]\n".to_owned();
    for (number, name) in (1..).zip(["us", "eu", "ap"]) {
        text += &format!("{name} = {{ ledger_rtt_ms = 1, machines = [{{ address = '10.{number}.0.1' }}] }}\n");
    }
    for regions in ["'us', 'eu'", "'us', 'ap'", "'eu', 'ap'"] {
        text += &format!("[[link]]\nregions = [{regions}]\nrtt_ms = 1\n");
    }
    let (initialized, directory) = create_cluster(&text);
    fs::write(initialized.layout.get_cluster_file_path(), text).unwrap();
    let mut cluster = ClusterDirectory::open(directory.path()).unwrap();
    cluster.replace_machine("us-1", &Machine::from_address("10.1.0.9".parse().unwrap())).unwrap();
    assert_eq!(cluster.read_pending_changes().unwrap().changes, []);
}

#[test]
fn record_payer_rotation_keeps_the_previous_key_and_rejects_a_used_one() {
    let (initialized, directory) = create_cluster(CLUSTER_FILE);
    let mut cluster = ClusterDirectory::open(directory.path()).unwrap();
    let new_key = Keypair::generate(KeyAlgorithm::Ed25519);
    let old_key = Keypair::load(KeyAlgorithm::Ed25519, &cluster.rotate_record_payer(&new_key).unwrap()).unwrap();
    assert_eq!(old_key.get_public_key(), initialized.configs[0].record_payer.address);
    [old_key, new_key].iter().for_each(|key| assert_error(cluster.rotate_record_payer(key), "already used this key"));
    cluster.get_configs().iter().for_each(|config| drop(config.load_record_payer().unwrap()));
}

#[test]
fn moved_executor_keeps_no_second_solana_node_of_the_old_machine() {
    let mut text = format!(
        "ledger = {{ kind = 'solana', rpc_url = 'http://10.0.0.1', genesis_hash = '{}', first_block_height = 1 }}\n",
        "1".repeat(32)
    );
    text += "regions.main.ledger_rtt_ms = 1\n";
    for number in 1..=3 {
        text += &format!("[[regions.main.machines]]\naddress = '10.1.0.{number}'\n");
        text += &format!(
            "solana_rpc_url = 'http://10.1.0.{number}:1'\nsolana_fallback_rpc_url = 'http://10.1.0.{number}:2'\n"
        );
    }
    let (_, directory) = create_cluster(&text);
    let mut cluster = ClusterDirectory::open(directory.path()).unwrap();
    for (address, expected) in [("10.1.0.1", Some("http://10.1.0.1:2")), ("10.1.0.9", None)] {
        let solana_rpc_url = Some(format!("http://{address}:1"));
        cluster
            .replace_machine("main-1", &Machine { solana_rpc_url, ..Machine::from_address(address.parse().unwrap()) })
            .unwrap();
        let LedgerConfig::Solana(solana) = &cluster.get_configs()[0].ledger else { panic!("expected Solana") };
        assert_eq!(solana.own_fallback_rpc_url.as_deref(), expected);
    }
}

/// The backup is from before a rotation, or from just before its last step. The first executor's files are not fetched.
#[test]
fn executor_whose_files_were_not_fetched_restores_no_retired_key() {
    for has_new_default in [false, true] {
        let (initialized, directory) = create_cluster(CLUSTER_FILE);
        let (first, open_directory) = (&initialized.configs[0], || ClusterDirectory::open(directory.path()).unwrap());
        let [new_key, record_payer, later_key] = [(); 3].map(|()| Keypair::generate(KeyAlgorithm::Ed25519));
        let old_address = first.fee_payers[0].address;
        let backup_directories = [first.base_directory.clone(), directory.path().join("authority")];
        let list_paths =
            || backup_directories.iter().flat_map(|path| path.read_dir().unwrap()).map(|entry| entry.unwrap().path());
        let read_files = || Vec::from_iter(list_paths().map(|path| (fs::read(&path).unwrap(), path)));
        let early_files = read_files();
        open_directory().add_fee_payer(&new_key).unwrap();
        open_directory().set_default_fee_payer(new_key.get_public_key(), 10).unwrap();
        let backup_files = if has_new_default { read_files() } else { early_files };
        open_directory().retire_fee_payer(old_address, 1000).unwrap();
        open_directory().rotate_record_payer(&record_payer).unwrap();
        Vec::from_iter(list_paths()).iter().for_each(|path| fs::remove_file(path).unwrap());
        for (bytes, path) in backup_files {
            fs::write(&path, bytes).unwrap();
            fs::set_permissions(path, fs::Permissions::from_mode(0o600)).unwrap();
        }

        let expected = open_directory().get_configs()[1].clone();
        assert_error(open_directory().add_fee_payer(&later_key), "executors/us-east-1 lacks a change of the fee payer");
        // The outdated directory is never the source.
        assert!(open_directory().share_keys(&[&first.name]).unwrap().is_empty());
        let names = Vec::from_iter(initialized.configs[1..].iter().map(|config| config.name.as_str()));
        assert_eq!(open_directory().share_keys(&names).unwrap(), [first.name.as_str()]);
        for config in open_directory().get_configs() {
            assert_eq!(config.list_keys(), expected.list_keys());
            assert_eq!(config.load_retired_fee_payers().unwrap(), [(old_address, 1008)]);
            config.load_record_payer().unwrap();
            config.fee_payers[0].load_keypair(&config.base_directory).unwrap();
        }
        for (role, address) in [("fee-payer", old_address), ("record-payer", first.record_payer.address)] {
            assert!(initialized.layout.get_retired_key_path(role, address).exists(), "role={role}");
        }
        open_directory().add_fee_payer(&later_key).unwrap();
        assert_eq!(open_directory().get_fee_payers()[0], expected.fee_payers[0]);
    }
}
