//! Changes to tokens, fee payers and machines.

mod common;

use std::fs;
use std::os::unix::fs::PermissionsExt;

use common::{CLUSTER_FILE, assert_error, create_cluster, load_token_sets};
use quorate_config::{
    ClientConfig, ClusterDirectory, ClusterPlan, ExecutorConfig, ExecutorFile, InitializedCluster, KeyAlgorithm,
    Keypair, Machine, Scope, TlsIdentity, TokenGrant, initialize_cluster,
};
use quorate_simulated_ledger::market::{ActionKind, Market};
use quorate_transaction::{SlotWindow, StrategyRegistry, parse_transaction};
use quorate_types::{IntentKey, Request};
use rustls::RootCertStore;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, UnixTime};

#[test]
fn a_token_is_added_to_and_revoked_from_every_executor() {
    let (initialized, directory) = create_cluster(CLUSTER_FILE);
    let mut cluster = ClusterDirectory::open(directory.path()).unwrap();
    let grant = TokenGrant::new("rebalancer", [Scope::Submit], 7);
    let path = cluster.add_token(&grant).unwrap();
    assert_error(cluster.add_token(&grant), "a token with this name exists");
    let token = ClientConfig::load(&path).unwrap().load_token().unwrap();
    let get_rates = |token: &str| -> Vec<_> {
        let token_sets = load_token_sets(&initialized);
        token_sets.map(|tokens| tokens.find_record(token).map(|record| record.max_requests_per_s)).collect()
    };
    assert_eq!(get_rates(token.expose_secret()), [Some(7); 5]);
    cluster.revoke_token("rebalancer").unwrap();
    assert_eq!(get_rates(token.expose_secret()), [None; 5]);
    assert_eq!(get_rates(initialized.tokens[0].expose_secret()), [Some(50_000); 5]);
    assert!(!path.exists());
    assert_error(cluster.revoke_token("rebalancer"), r#"expected one of ["liquidator", "operator"]"#);
}

#[test]
fn a_rotated_token_keeps_its_name_and_has_two_secrets_until_the_previous_is_revoked() {
    let (initialized, directory) = create_cluster(CLUSTER_FILE);
    let mut cluster = ClusterDirectory::open(directory.path()).unwrap();
    assert_error(cluster.revoke_previous_secret("liquidator"), "it has no previous secret");
    let newer = ClientConfig::load(&cluster.rotate_token("liquidator").unwrap()).unwrap().load_token().unwrap();
    assert_error(cluster.rotate_token("liquidator"), "revoke its previous secret first");
    let check_names = |expected: [Option<&str>; 2]| {
        for tokens in load_token_sets(&initialized) {
            let records = [&initialized.tokens[0], &newer].map(|token| tokens.find_record(token.expose_secret()));
            assert_eq!(records.map(|record| record.map(|record| record.name.as_str())), expected);
        }
    };
    check_names([Some("liquidator"); 2]);
    cluster.revoke_previous_secret("liquidator").unwrap();
    check_names([None, Some("liquidator")]);
}

#[test]
fn limits_must_name_a_token_that_exists_or_was_revoked() {
    let add_limits = |name: &str| format!("{CLUSTER_FILE}\n[limits.token.{name}]\nmax_fee_lamports = 1\n");
    let plan = ClusterPlan::parse(&add_limits("Liquidator")).unwrap();
    let expected = r#""Liquidator": expected one of {"liquidator", "operator"}"#;
    assert_error(initialize_cluster(&plan, tempfile::tempdir().unwrap().path()), expected);
    let (initialized, directory) = create_cluster(&add_limits("liquidator"));
    ClusterDirectory::open(directory.path()).unwrap().revoke_token("liquidator").unwrap();
    assert!(ClusterDirectory::open(directory.path()).unwrap().read_pending_changes().unwrap().changes.is_empty());
    fs::write(initialized.layout.get_cluster_file_path(), add_limits("Liquidator")).unwrap();
    assert_error(ClusterDirectory::open(directory.path()).unwrap().read_pending_changes(), expected);
}

#[test]
fn the_default_fee_payer_rotates_and_the_old_key_is_kept() {
    let (initialized, directory) = create_cluster(CLUSTER_FILE);
    let mut cluster = ClusterDirectory::open(directory.path()).unwrap();
    let new_key = Keypair::generate(KeyAlgorithm::Ed25519);
    let (old, new) = (initialized.default_fee_payer, new_key.get_public_key());
    assert_error(cluster.set_default_fee_payer(new, 500), "expected one of");
    cluster.add_fee_payer(&new_key).unwrap();
    assert_error(cluster.add_fee_payer(&new_key), "already configured");
    assert_error(cluster.retire_fee_payer(old, 1000), "it is the default");
    assert_error(cluster.set_default_fee_payer(new, 0), "default_from_slot = 0");
    cluster.set_default_fee_payer(new, 500).unwrap();
    assert_error(cluster.retire_fee_payer(new, 1000), "an earlier default");
    assert_error(cluster.retire_fee_payer(old, 508), "can land until slot 508");
    let kept_path = cluster.retire_fee_payer(old, 509).unwrap();
    assert_eq!(Keypair::load(KeyAlgorithm::Ed25519, &kept_path).unwrap().get_public_key(), old);
    drop(cluster);

    for config in ClusterDirectory::open(directory.path()).unwrap().get_configs() {
        let builder = config.create_transaction_builder(StrategyRegistry::default()).unwrap();
        assert_eq!(builder.get_fee_payer_addresses(), [new.0.into()]);
        assert_eq!(fs::read_to_string(config.get_retired_fee_payers_path()).unwrap(), format!("{old}\n"));
        assert!(!config.base_directory.join(&initialized.configs[0].fee_payers[0].key_file).exists());
    }
}

#[test]
fn an_authority_is_added_and_retired_and_its_key_is_kept() {
    let (initialized, directory) = create_cluster(CLUSTER_FILE);
    let mut cluster = ClusterDirectory::open(directory.path()).unwrap();
    let (key, first) = (Keypair::generate(KeyAlgorithm::Ed25519), &initialized.configs[0]);
    let fee_payer_key = first.fee_payers[0].load_keypair(&first.base_directory).unwrap();
    assert_error(cluster.add_authority(&fee_payer_key), "occurs more than once");
    cluster.add_authority(&key).unwrap();
    assert_error(cluster.add_authority(&key), "already configured");
    assert_error(cluster.add_fee_payer(&key), "occurs more than once");
    let key_path = first.base_directory.join(&cluster.get_authorities()[0].key_file);
    let kept_path = cluster.retire_authority(key.get_public_key()).unwrap();
    assert_eq!(Keypair::load(KeyAlgorithm::Ed25519, &kept_path).unwrap().get_public_key(), key.get_public_key());
    assert!(!key_path.exists() && cluster.get_configs().iter().all(|config| config.authorities.is_empty()));
    assert_error(cluster.retire_authority(key.get_public_key()), "expected one of []");
}

#[test]
fn a_cluster_without_a_signer_secret_gets_one_for_all_executors_once() {
    let (initialized, directory) = create_cluster(CLUSTER_FILE);
    for config in &initialized.configs {
        let path = initialized.layout.get_executor_config_path(&config.name);
        ExecutorFile { signer_secret: None, ..config.file.clone() }.save(&path).unwrap();
    }
    let mut cluster = ClusterDirectory::open(directory.path()).unwrap();
    let derive_signer = |config: &ExecutorConfig| {
        let builder = config.create_transaction_builder(StrategyRegistry::default()).unwrap();
        builder.get_validator().derive_temporary_signer(IntentKey::from_intent_id("a"))
    };
    assert_eq!(derive_signer(&cluster.get_configs()[0]), None);
    cluster.create_signer_secret().unwrap();
    let signers: Vec<_> = cluster.get_configs().iter().map(|config| derive_signer(config).unwrap()).collect();
    assert_eq!(signers, [signers[0]; 5]);
    assert_error(cluster.create_signer_secret(), "the cluster has a secret");
}

#[test]
fn a_replaced_machine_gets_new_keys_and_no_formatted_directory() {
    let (initialized, directory) = create_cluster(CLUSTER_FILE);
    fs::remove_dir_all(directory.path().join("data")).unwrap();
    let create_machine = |address: &str| Machine::from_address(address.parse().unwrap());
    let mut cluster = ClusterDirectory::open(directory.path()).unwrap();
    assert_error(cluster.replace_machine("tokyo", &create_machine("10.3.0.9")), "executor = \"tokyo\"");
    assert_error(cluster.replace_machine("ap-northeast-1", &create_machine("10.1.0.1")), "occurs more than once");
    initialized.configs[4].load_peer_key().unwrap();
    cluster.replace_machine("ap-northeast-1", &create_machine("10.3.0.9")).unwrap();
    drop(cluster);

    let cluster = ClusterDirectory::open(directory.path()).unwrap();
    for (config, previous) in cluster.get_configs().iter().zip(&initialized.configs) {
        config.load_peer_key().unwrap();
        assert_eq!(config.executors[..4], previous.executors[..4]);
        assert_eq!(config.executors[4].peer_address.to_string(), "10.3.0.9:7401");
        assert_ne!(config.executors[4].peer_public_key, previous.executors[4].peer_public_key);
        assert_ne!(config.executors[4].certificate_sha256, previous.executors[4].certificate_sha256);
    }
    assert_eq!(cluster.get_configs()[4].listen.api.to_string(), "10.3.0.9:7400");
    let client = ClientConfig::load(&initialized.layout.get_client_config_path("liquidator")).unwrap();
    assert_eq!(client.endpoints[4].url, "https://10.3.0.9:7400");
    assert!(!directory.path().join("data").exists());
}

#[test]
fn a_moved_executor_keeps_its_name_and_its_index() {
    let (initialized, directory) = create_cluster(CLUSTER_FILE);
    let create_machine = |address: &str, region: Option<&str>| Machine {
        region: region.map(str::to_owned),
        ..Machine::from_address(address.parse().unwrap())
    };
    let mut cluster = ClusterDirectory::open(directory.path()).unwrap();
    assert_error(cluster.replace_machine("us-east-1", &create_machine("10.3.0.9", Some("mars"))), "region = \"mars\"");
    let steps = [("10.3.0.9", Some("ap-northeast"), 4), ("10.3.0.8", None, 4), ("10.1.0.9", Some("us-east"), 1)];
    for (address, region, neighbor_index) in steps {
        let machine = create_machine(address, region);
        cluster.replace_machine("us-east-1", &machine).unwrap();
        let topology = cluster.get_configs()[2].topology.clone();
        assert_eq!(topology.get_executor_names(), initialized.configs[0].topology.get_executor_names());
        assert_eq!(topology.get_region_index(0), topology.get_region_index(neighbor_index), "address={address}");
        assert!(cluster.read_pending_changes().unwrap().changes.is_empty());

        drop(cluster);
        fs::remove_file(directory.path().join("cluster.toml")).unwrap();
        cluster = ClusterDirectory::open(directory.path()).unwrap();
        assert!(cluster.read_pending_changes().unwrap().changes.is_empty());
        assert!(cluster.is_replacing("us-east-1", &machine).unwrap());
        assert!(!cluster.is_replacing("us-east-1", &create_machine("10.1.0.7", region)).unwrap());
        cluster.end_replacement("us-east-1").unwrap();
        assert!(!cluster.is_replacing("us-east-1", &machine).unwrap());
    }
    assert_eq!(cluster.get_configs()[0].topology, initialized.configs[0].topology);
}

#[test]
fn a_directory_without_a_whole_cluster_is_refused() {
    let (initialized, directory) = create_cluster(CLUSTER_FILE);
    assert_error(ClusterDirectory::open(&directory.path().join("clients")), "quorate init");
    fs::remove_dir_all(&initialized.configs[3].base_directory).unwrap();
    assert_error(ClusterDirectory::open(directory.path()), "eu-central-2/executor.toml");
}

#[test]
fn executors_at_adjacent_steps_of_a_rotation_build_equal_bytes() {
    let (initialized, directory) = create_cluster(CLUSTER_FILE);
    let market = Market::new(1, 100);
    let build_transaction = |config: &ExecutorConfig, pinned_slot| {
        let builder = config.create_transaction_builder(StrategyRegistry::default()).unwrap();
        let action = market.generate_action(ActionKind::Liquidation, 0, pinned_slot);
        let body = builder.validate(&action, &Default::default()).unwrap();
        let request = Request {
            key: IntentKey([1; 16]),
            pinned_slot,
            deadline_ms: 0,
            flags: Default::default(),
            token: None,
            body,
            metadata: Default::default(),
        };
        builder.build(&request, &SlotWindow::from_snapshot(&market.get_snapshot(pinned_slot))).unwrap().bytes
    };
    let mut cluster = ClusterDirectory::open(directory.path()).unwrap();
    let new_key = Keypair::generate(KeyAlgorithm::Ed25519);
    cluster.add_fee_payer(&new_key).unwrap();
    cluster.set_default_fee_payer(new_key.get_public_key(), 500).unwrap();
    let scheduled = &cluster.get_configs()[1];
    assert_eq!(build_transaction(scheduled, 499), build_transaction(&initialized.configs[0], 499));
    let expected = build_transaction(scheduled, 500);
    assert_eq!(parse_transaction(&expected).unwrap().fee_payer, new_key.get_public_key().0.into());
    cluster.retire_fee_payer(initialized.default_fee_payer, 600).unwrap();
    assert_eq!(build_transaction(&cluster.get_configs()[0], 500), expected);
}

#[test]
fn changes_keep_the_comments_of_an_operator() {
    let (initialized, directory) = create_cluster(CLUSTER_FILE);
    let (config_path, cluster_path) =
        (initialized.layout.get_executor_config_path("us-east-1"), initialized.layout.get_cluster_file_path());
    let commented_lines = [
        (&config_path, "version = 2\n", "# Owned by the trading desk.\nversion = 2\n"),
        (&config_path, "vote_timeout_ms = 15\n", "vote_timeout_ms = 2_0 # A slow disk.\n"),
        (&cluster_path, "[[token]]\nname = \"operator\"", "# On call.\n[[token]]\nname = \"operator\""),
        (&cluster_path, "\"10.1.0.2\"\n", "\"10.1.0.2\" # Rack 4.\n"),
        (&cluster_path, "max_fee_lamports = 1000000\n", "max_fee_lamports = 9_000 # Not applied yet.\n"),
    ];
    for (path, line, commented) in commented_lines {
        let text = fs::read_to_string(path).unwrap();
        assert!(text.contains(line), "line={line}");
        fs::write(path, text.replace(line, commented)).unwrap();
    }
    let mut cluster = ClusterDirectory::open(directory.path()).unwrap();
    cluster.replace_machine("us-east-1", &Machine::from_address("10.1.0.9".parse().unwrap())).unwrap();
    cluster.add_fee_payer(&Keypair::generate(KeyAlgorithm::Ed25519)).unwrap();
    cluster.revoke_token("liquidator").unwrap();
    cluster.add_token(&TokenGrant::new("new", [Scope::Submit], 7)).unwrap();

    assert_eq!(ExecutorConfig::load(&config_path).unwrap(), cluster.get_configs()[0]);
    for (path, _, commented) in commented_lines {
        let text = fs::read_to_string(path).unwrap();
        assert!(text.contains(commented), "commented={commented}, text={text}");
    }
    let changes = cluster.read_pending_changes().unwrap().changes;
    assert_eq!(
        Vec::from_iter(changes.iter().map(|change| change.to_string())),
        ["limits.max_fee_lamports: 1000000 -> 9000"]
    );
}

#[test]
fn loopback_tls_is_optional_and_survives_a_replacement() {
    let cluster_file =
        CLUSTER_FILE.replace("\"10.", "\"127.").replace("\"127.3.0.1\"", "\"127.3.0.1\", loopback_tls = true");
    let (initialized, directory) = create_cluster(&cluster_file);
    assert_eq!(initialized.configs[0].api_tls, None);
    assert!(initialized.configs[4].load_api_identity().unwrap().is_some());
    let mut cluster = ClusterDirectory::open(directory.path()).unwrap();
    cluster.replace_machine("ap-northeast-1", &Machine::from_address("127.3.0.9".parse().unwrap())).unwrap();
    let config = &cluster.get_configs()[4];
    assert_eq!(config.api_tls, initialized.configs[4].api_tls);
    assert_eq!(config.executors[4].api_url, "https://127.3.0.9:7400");
}

#[test]
fn renewing_keys_and_rotating_a_secret_change_no_setting() {
    let settings = r#""10.3.0.1", listen_address = "192.168.0.7", api_host = "tokyo.example.com""#;
    let (initialized, directory) = create_cluster(&CLUSTER_FILE.replace(r#""10.3.0.1""#, settings));
    let client_path = initialized.layout.get_client_config_path("liquidator");
    let client_text = format!("region = \"us-east\"\n{}", fs::read_to_string(&client_path).unwrap());
    fs::write(&client_path, &client_text).unwrap();
    let mut cluster = ClusterDirectory::open(directory.path()).unwrap();
    cluster.replace_machine("ap-northeast-1", &Machine::from_address("10.3.0.1".parse().unwrap())).unwrap();
    cluster.rotate_token("liquidator").unwrap();

    for (config, previous) in cluster.get_configs().iter().zip(&initialized.configs) {
        assert_eq!((&config.file, &config.executors[..4]), (&previous.file, &previous.executors[..4]));
        assert_eq!(config.executors[4].get_addresses(), previous.executors[4].get_addresses());
        assert_ne!(config.executors[4], previous.executors[4]);
    }
    assert_eq!(fs::read_to_string(&client_path).unwrap(), client_text);
}

fn load_client_ca_pem(cluster: &InitializedCluster, token_name: &str) -> String {
    ClientConfig::load(&cluster.layout.get_client_config_path(token_name)).unwrap().load_ca_pem().unwrap().unwrap()
}

fn is_accepted(identity: &TlsIdentity, ca_pem: &str, host: &str) -> bool {
    let mut roots = RootCertStore::empty();
    CertificateDer::pem_slice_iter(ca_pem.as_bytes()).for_each(|root| roots.add(root.unwrap()).unwrap());
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), provider.into()).build().unwrap();
    let (certificate, intermediates) = identity.certificate_chain.split_first().unwrap();
    verifier.verify_server_cert(certificate, intermediates, &host.try_into().unwrap(), &[], UnixTime::now()).is_ok()
}

#[test]
fn bot_rejects_every_certificate_of_a_replaced_machine_and_its_earlier_file_still_works() {
    for host_name in [None, Some("tokyo.example.com")] {
        let api_host = host_name.map(|name| format!(", api_host = {name:?}")).unwrap_or_default();
        let (initialized, directory) =
            create_cluster(&CLUSTER_FILE.replace("\"10.3.0.1\"", &format!("\"10.3.0.1\"{api_host}")));
        let mut cluster = ClusterDirectory::open(directory.path()).unwrap();
        let (mut client_pems, mut replaced) = (vec![load_client_ca_pem(&initialized, "liquidator")], Vec::new());
        let mut host = host_name.unwrap_or("10.3.0.1");
        for (index, address) in ["10.3.0.1", "10.3.0.1", "10.3.0.9", "10.3.0.1"].into_iter().enumerate() {
            let old = &cluster.get_configs()[4];
            replaced.extend(
                [old.load_api_identity().unwrap().unwrap(), old.load_peer_identity().unwrap()]
                    .map(|identity| (identity, host)),
            );
            let machine =
                Machine { api_host: host_name.map(str::to_owned), ..Machine::from_address(address.parse().unwrap()) };
            cluster.replace_machine("ap-northeast-1", &machine).unwrap();
            host = host_name.unwrap_or(address);
            let grant = TokenGrant::new(format!("new{index}"), [Scope::Submit], 7);
            cluster.add_token(&grant).unwrap();

            let ca_pem = load_client_ca_pem(&initialized, "liquidator");
            assert_eq!(load_client_ca_pem(&initialized, &grant.name), ca_pem);
            assert!(!replaced.iter().any(|(identity, host)| is_accepted(identity, &ca_pem, host)), "index={index}");
            client_pems.push(ca_pem);
            for (executor, host) in [(4, host), (0, "10.1.0.1")] {
                let identity = cluster.get_configs()[executor].load_api_identity().unwrap().unwrap();
                assert!(client_pems.iter().all(|pem| is_accepted(&identity, pem, host)), "index={index}");
            }
        }
    }
}

#[test]
fn machine_that_shares_its_host_is_excluded_alone_and_added_authorities_stay() {
    let add_host = |text: String, address: &str, port: u16| {
        text.replace(&format!("{address:?}"), &format!("{address:?}, api_host = \"eu.example.com\", api_port = {port}"))
    };
    let (initialized, directory) =
        create_cluster(&add_host(add_host(CLUSTER_FILE.into(), "10.2.0.1", 7400), "10.2.0.2", 7500));
    let foreign_pem = load_client_ca_pem(&create_cluster(CLUSTER_FILE).0, "liquidator");
    let ca_path = initialized.layout.get_client_config_path("liquidator").with_file_name("ca.pem");
    fs::write(ca_path, foreign_pem.clone() + &load_client_ca_pem(&initialized, "liquidator")).unwrap();
    let old_identity = initialized.configs[3].load_api_identity().unwrap().unwrap();
    let mut cluster = ClusterDirectory::open(directory.path()).unwrap();
    for (name, address, expected) in [("eu-central-1", "10.2.0.1", true), ("eu-central-2", "10.2.0.2", false)] {
        cluster.replace_machine(name, &Machine::from_address(address.parse().unwrap())).unwrap();
        let ca_pem = load_client_ca_pem(&initialized, "liquidator");
        assert_eq!(is_accepted(&old_identity, &ca_pem, "eu.example.com"), expected);
        assert!(ca_pem.ends_with(&foreign_pem), "{ca_pem}");
    }
}

#[test]
fn key_that_would_fail_the_next_start_is_reported() {
    let (initialized, _directory) = create_cluster(CLUSTER_FILE);
    let config = &initialized.configs[0];
    for file_name in ["api-key.pem", "certificate-key.pem", "peer-key.json"] {
        let path = config.base_directory.join(file_name);
        let own_key = fs::read(&path).unwrap();
        fs::copy(initialized.configs[1].base_directory.join(file_name), &path).unwrap();
        assert_error(config.check_certificate_files(), file_name);
        fs::write(&path, own_key).unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
        assert_error(config.check_certificate_files(), file_name);
        fs::set_permissions(&path, fs::Permissions::from_mode(0o600)).unwrap();
        config.check_certificate_files().unwrap();
    }
}

#[test]
fn api_certificate_is_replaced_without_the_identity_and_survives_a_replacement() {
    let [(initialized, directory), (foreign, _foreign_directory)] = [(); 2].map(|()| create_cluster(CLUSTER_FILE));
    let (config, files) = (&initialized.configs[4], initialized.configs[4].api_tls.as_ref().unwrap());
    let load_certificate = |config: &ExecutorConfig| config.load_api_identity().unwrap().unwrap().certificate_chain;
    let renew_keys = || {
        let mut cluster = ClusterDirectory::open(directory.path()).unwrap();
        cluster.replace_machine(&config.name, &Machine::from_address("10.3.0.1".parse().unwrap())).unwrap();
        cluster.get_configs()[4].clone()
    };
    let (first_certificate, renewed) = (load_certificate(config), renew_keys());
    assert_ne!(load_certificate(&renewed), first_certificate);

    let copy_foreign_file =
        |file| fs::copy(foreign.configs[4].base_directory.join(file), config.base_directory.join(file));
    [&files.certificate_file, &files.key_file].into_iter().for_each(|file| _ = copy_foreign_file(file).unwrap());
    renewed.check_certificate_files().unwrap();
    let renewed = renew_keys();
    assert_eq!(load_certificate(&renewed), load_certificate(&foreign.configs[4]));

    copy_foreign_file(&config.identity.certificate_file).unwrap();
    assert_error(renewed.check_certificate_files(), "the next start fails");
}
