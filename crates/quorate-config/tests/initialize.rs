//! From a cluster file to the files of a deployment.

mod common;

use std::collections::HashSet;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use common::{CLUSTER_FILE, assert_error, create_cluster};
use quorate_config::{
    ClientConfig, ClusterDirectory, ClusterPlan, ExecutorConfig, KeyAlgorithm, Keypair, LedgerConfig, Machine,
    PublicKey, Scope, SolanaConfig, initialize_cluster,
};
use quorate_storage::{DataDirectory, DirectoryState};
use quorate_transaction::StrategyRegistry;
use quorate_transaction::builtin::LENDING_PROGRAM;
use quorate_transaction::programs::{ASSOCIATED_TOKEN_PROGRAM, TOKEN_2022_PROGRAM, TOKEN_PROGRAM};

fn list_files(directory: &Path) -> Vec<PathBuf> {
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect()
}

#[test]
fn an_executor_directory_works_after_a_move() {
    let (cluster, directory) = create_cluster(CLUSTER_FILE);
    let moved = directory.path().join("elsewhere");
    fs::rename(&cluster.configs[2].base_directory, &moved).unwrap();
    let config = ExecutorConfig::load(&moved.join("executor.toml")).unwrap();
    assert_eq!(config, ExecutorConfig { base_directory: moved, ..cluster.configs[2].clone() });
    assert_eq!((config.get_own_index(), config.listen.peer.to_string()), (2, "10.2.0.1:7401".to_owned()));
    assert_eq!(config.data_dir, Path::new("/var/lib/quorate/eu-central-1"));
    assert!(config.load_api_identity().unwrap().is_some());
    config.load_peer_key().unwrap();
    let builder = config.create_transaction_builder(StrategyRegistry::default()).unwrap();
    assert_eq!(builder.get_fee_payer_addresses(), [cluster.default_fee_payer.0.into()]);

    let client = ClientConfig::load(&cluster.layout.get_client_config_path("operator")).unwrap();
    assert_eq!(client.endpoints[4].url, "https://10.3.0.1:7400");
    let tokens = &config.document.tokens;
    let record = tokens.find_record(client.load_token().unwrap().expose_secret()).unwrap();
    assert_eq!(record.scopes, [Scope::Read, Scope::Admin]);
    assert_eq!(tokens.find_record("qrt_unknown"), None);
}

#[test]
fn data_directories_are_formatted_under_one_random_id() {
    let (cluster, _directory) = create_cluster(CLUSTER_FILE);
    let (other_cluster, _other_directory) = create_cluster(CLUSTER_FILE);
    for (index, config) in cluster.configs.iter().enumerate() {
        let path = cluster.layout.get_data_directory(&config.name);
        assert!(DataDirectory::open(&path, other_cluster.cluster_id.0, index).is_err());
        assert_eq!(
            DataDirectory::open(&path, config.cluster_id.0, index).unwrap().get_state(),
            DirectoryState::Formatted
        );
    }
}

#[test]
fn an_executor_holds_only_its_own_secrets() {
    let (cluster, _directory) = create_cluster(CLUSTER_FILE);
    let mut private_texts = HashSet::from([fs::read_to_string(cluster.layout.get_ca_key_path()).unwrap()]);
    for config in &cluster.configs {
        let paths = list_files(&config.base_directory);
        assert_eq!(paths.len(), 11);
        for path in paths {
            assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o077, 0, "{path:?}");
            let text = fs::read_to_string(&path).unwrap();
            assert!(cluster.tokens.iter().all(|token| !text.contains(token.expose_secret())), "{path:?}");
            if text.contains("PRIVATE KEY") || path.ends_with("peer-key.json") {
                assert!(private_texts.insert(text), "{path:?} is shared");
            }
        }
    }
    assert_eq!(private_texts.len(), 1 + 3 * 5);
}

#[test]
fn secrets_that_others_can_read_are_refused() {
    let (cluster, _directory) = create_cluster(CLUSTER_FILE);
    let (config, client_path) = (&cluster.configs[0], cluster.layout.get_client_config_path("operator"));
    for path in [list_files(&config.base_directory), list_files(client_path.parent().unwrap())].concat() {
        fs::set_permissions(path, fs::Permissions::from_mode(0o640)).unwrap();
    }
    assert_error(config.create_transaction_builder(StrategyRegistry::default()), ".json: mode 640");
    assert_error(config.load_peer_key(), "peer-key.json: mode 640");
    assert_error(config.load_api_identity(), "api-key.pem: mode 640");
    assert_error(ClientConfig::load(&client_path).unwrap().load_token(), "token: mode 640");
    for (mode, is_accepted) in [(0o440, true), (0o444, false), (0o460, false)] {
        fs::set_permissions(config.base_directory.join("peer-key.json"), fs::Permissions::from_mode(mode)).unwrap();
        assert_eq!(config.load_peer_key().is_ok(), is_accepted, "mode={mode:o}");
    }
}

#[test]
fn debug_output_has_no_secret() {
    let (cluster, _directory) = create_cluster(CLUSTER_FILE);
    let config = &cluster.configs[0];
    let key = config.load_peer_key().unwrap();
    assert_eq!(format!("{key:?}"), format!("Keypair {{ public_key: {}, .. }}", key.get_public_key()));
    assert_eq!(format!("{:?}", config.load_peer_identity().unwrap()), "TlsIdentity { .. }");
    assert!(!format!("{cluster:?}").contains(cluster.tokens[0].expose_secret()));
}

#[test]
fn files_saved_on_windows_read_like_clean_ones() {
    let (cluster, _directory) = create_cluster(CLUSTER_FILE);
    let client_path = cluster.layout.get_client_config_path("operator");
    let read_all = || {
        let config = ExecutorConfig::load(&cluster.layout.get_executor_config_path("us-east-1")).unwrap();
        let (client, identity) = (ClientConfig::load(&client_path).unwrap(), config.load_peer_identity().unwrap());
        let keys =
            (config.load_peer_key().unwrap().to_secret_bytes(), identity.private_key, client.load_token().unwrap());
        let certificates = (identity.certificate_chain, config.load_ca_certificates().unwrap());
        (keys, certificates, config, client)
    };
    let expected = read_all();
    for path in [list_files(&cluster.configs[0].base_directory), list_files(client_path.parent().unwrap())].concat() {
        let text = fs::read_to_string(&path).unwrap();
        fs::write(path, format!("\u{feff}{}\r\n", text.replace('\n', "\r\n"))).unwrap();
    }
    assert_eq!(read_all(), expected);
}

#[test]
fn a_loopback_cluster_runs_in_place_without_tls() {
    let (cluster, directory) = create_cluster(&CLUSTER_FILE.replace("\"10.", "\"127."));
    let config = &cluster.configs[0];
    assert_eq!((config.api_tls.as_ref(), config.executors[0].api_url.as_str()), (None, "http://127.1.0.1:7400"));
    assert_eq!(config.data_dir, directory.path().join("data/us-east-1"));
}

#[test]
fn machines_may_be_translated_named_or_on_ipv6() {
    let machine = r#"{ address = "10.3.0.1", listen_address = "0.0.0.0", api_host = "tokyo.example", api_port = 443 }"#;
    let (cluster, _directory) = create_cluster(&CLUSTER_FILE.replace(r#"{ address = "10.3.0.1" }"#, machine));
    assert_eq!(cluster.configs[4].listen.api.to_string(), "0.0.0.0:443");
    assert_eq!(cluster.configs[0].executors[4].api_url, "https://tokyo.example:443");
    let (cluster, _directory) = create_cluster(&CLUSTER_FILE.replace("{ address = \"10.", "{ address = \"fd00::10."));
    assert_eq!(cluster.configs[0].executors[4].api_url, "https://[fd00::a03:1]:7400");
}

#[test]
fn an_earlier_cluster_is_never_overwritten() {
    let (cluster, directory) = create_cluster(CLUSTER_FILE);
    assert_error(initialize_cluster(&ClusterPlan::parse(CLUSTER_FILE).unwrap(), directory.path()), "exists");
    assert_eq!(
        ExecutorConfig::load(&cluster.layout.get_executor_config_path("us-east-1")).unwrap(),
        cluster.configs[0]
    );
}

#[test]
fn an_invalid_cluster_file_is_named_and_writes_nothing() {
    let cases = [
        ("[ledger]", "[settings]\nlifetime = 8\n[ledger]", "unknown field `lifetime`"),
        ("[ledger]", "[settings]\nlifetime_slots = 151\n[ledger]", "settings.lifetime_slots = 151: expected 1 to 150"),
        ("[ledger]", "[settings.transport]\nmtu_bytes = 500\n[ledger]", "settings.transport.mtu_bytes = 500"),
        ("[ledger]", "[limits]\nallowed_programs = [\"x!\"]\n[ledger]", "allowed_programs"),
        ("[ledger]", "data_root = \"data\"\n[ledger]", "data_root = \"data\""),
        ("[ledger]", "[regions.us-east.ledger]", "[regions.eu-central.ledger]"),
        ("10.0.0.1:8897", "10.0.0.1:0", "ledger.submission_address = 10.0.0.1:0"),
        ("[{ address = \"10.3.0.1\" }]", "[]", "number of machines = 4"),
        ("10.3.0.1", "10.1.0.1", "10.1.0.1:7401: occurs more than once"),
        ("10.3.0.1", "127.0.0.1", "address = 127.0.0.1"),
        ("10.3.0.1", "0.0.0.0", "address = 0.0.0.0"),
        ("10.3.0.1", "fd00::1", "IP version"),
        ("\"10.3.0.1\"", "\"10.3.0.1\", peer_port = 0", "peer_port = 0"),
        ("\"10.3.0.1\"", "\"10.3.0.1\", api_host = \"a/b\"", "api_host = \"a/b\""),
        ("\"liquidator\"", "\"../liquidator\"", "token.name = \"../liquidator\""),
        ("\"liquidator\"", "\"operator\"", "token.name = \"operator\""),
        ("\"admin\"", "\"root\"", "unknown variant `root`"),
        ("50000", "0", "max_requests_per_s = 0"),
    ];
    let directory = tempfile::tempdir().unwrap();
    for (original, replacement, expected) in cases {
        let plan = ClusterPlan::parse(&CLUSTER_FILE.replace(original, replacement));
        assert_error(plan.and_then(|plan| initialize_cluster(&plan, directory.path())), expected);
        assert!(list_files(directory.path()).is_empty(), "expected={expected}");
    }
}

fn create_solana_file() -> String {
    let table =
        format!("kind = \"solana\"\nrpc_url = \"http://127.0.0.1:8899\"\ngenesis_hash = \"{}\"", "1".repeat(32));
    let file = CLUSTER_FILE.replace("submission_address = \"10.0.0.1:8897\"", &table);
    file.replace("feed_address = \"10.0.0.1:8898\"", "first_block_height = 500")
}

#[test]
fn solana_cluster_gets_its_own_defaults_and_a_node_per_machine() {
    let file = create_solana_file().replace("\"10.3.0.1\"", "\"10.3.0.1\", solana_rpc_url = \"http://10.3.0.9:8899\"");
    let (cluster, _directory) = create_cluster(&file);
    let [first, last] = ["us-east-1", "ap-northeast-1"]
        .map(|name| ExecutorConfig::load(&cluster.layout.get_executor_config_path(name)).unwrap());
    assert_eq!(
        (first.settings.slot_ms, first.settings.lifetime_slots, first.settings.max_blockhash_age),
        (200, 32, 151)
    );
    let is_allowed = |program| first.document.limits.allowed_programs.contains(&program);
    assert_eq!(
        [TOKEN_PROGRAM, TOKEN_2022_PROGRAM, ASSOCIATED_TOKEN_PROGRAM, LENDING_PROGRAM].map(is_allowed),
        [true, true, true, false]
    );
    let create_table = |url: &str| LedgerConfig::from(SolanaConfig::new(url.into(), PublicKey([0; 32]), 500));
    assert_eq!(
        [&first.ledger, &last.ledger],
        [&create_table("http://127.0.0.1:8899"), &create_table("http://10.3.0.9:8899")]
    );
    assert_eq!(first.ledger.list_shared_values(), last.ledger.list_shared_values());
}

#[test]
fn staked_key_is_copied_and_a_moved_executor_needs_its_new_node() {
    let (directory, key) = (tempfile::tempdir().unwrap(), Keypair::generate(KeyAlgorithm::Ed25519));
    let file = create_solana_file()
        .replace("first_block_height = 500", "first_block_height = 500\ntpu_identity_file = \"staked.json\"")
        .replace("\"10.3.0.1\"", "\"10.3.0.1\", solana_rpc_url = \"http://10.3.0.1:8899\"");
    std::fs::write(directory.path().join("cluster.toml"), file).unwrap();
    key.save(&directory.path().join("staked.json")).unwrap();
    let (plan, root) =
        (ClusterPlan::load(&directory.path().join("cluster.toml")).unwrap(), directory.path().join("out"));
    initialize_cluster(&plan, &root).unwrap();

    let mut cluster = ClusterDirectory::open(&root).unwrap();
    let machine = Machine::from_address("10.3.0.9".parse().unwrap());
    assert_error(cluster.replace_machine("ap-northeast-1", &machine), "--solana-rpc-url");
    let machine = Machine { solana_rpc_url: Some("http://10.3.0.9:8899".into()), ..machine };
    cluster.replace_machine("ap-northeast-1", &machine).unwrap();
    let config = &cluster.get_configs()[4];
    let LedgerConfig::Solana(solana) = &config.ledger else { panic!("ledger={:?}", config.ledger) };
    assert_eq!(solana.rpc_url, "http://10.3.0.9:8899");
    let path = config.base_directory.join(solana.tpu_identity_file.as_ref().unwrap());
    assert!(path.starts_with(&root), "path={path:?}");
    assert_eq!(Keypair::load(KeyAlgorithm::Ed25519, &path).unwrap().get_public_key(), key.get_public_key());
}

#[test]
fn own_solana_node_of_a_quorum_is_rejected() {
    let create_file = |key: &str, urls: &[&str]| {
        let machines = ["\"10.1.0.1\"", "\"10.2.0.1\"", "\"10.3.0.1\""].iter().zip(urls);
        let add_url = |file: String, (machine, url)| file.replace(machine, &format!("{machine}, {key} = \"{url}\""));
        machines.fold(create_solana_file(), add_url)
    };
    let provider_urls = ["https://rpc.example/secret-1", "https://RPC.example:443/?key=2", "http://rpc.example"];
    let rejected_files = [
        create_solana_file().replace("127.0.0.1:8899", "10.0.0.1:8899"),
        create_file("solana_rpc_url", &provider_urls),
        create_file("solana_fallback_rpc_url", &provider_urls),
        create_file("solana_geyser_url", &provider_urls),
        create_file("solana_rpc_url", &["http://10.3.0.1:8899"; 2]),
    ];
    let directory = tempfile::tempdir().unwrap();
    for file in rejected_files {
        let error = initialize_cluster(&ClusterPlan::parse(&file).unwrap(), directory.path()).unwrap_err().to_string();
        assert!(error.contains("share the Solana node") && !error.contains("secret"), "error={error}");
    }

    let file = create_file("solana_rpc_url", &provider_urls[..2]);
    let (cluster, _directory) = create_cluster(
        &file.replace("first_block_height", "fallback_rpc_urls = [\"http://shared\"]\nfirst_block_height"),
    );
    let hashes: std::collections::BTreeSet<_> = cluster.configs.iter().map(ExecutorConfig::hash_own_nodes).collect();
    assert_eq!(hashes.len(), 4);
    let machine = Machine::from_address("10.3.0.9".parse().unwrap());
    let machine = Machine { solana_rpc_url: Some(provider_urls[2].into()), ..machine };
    let mut cluster = ClusterDirectory::open(&cluster.layout.root).unwrap();
    assert_error(cluster.replace_machine("ap-northeast-1", &machine), "share the Solana node");
}

#[test]
fn invalid_solana_table_is_named() {
    let cases = [
        (
            "[ledger]",
            "[settings]\nmax_blockhash_age = 150\n[ledger]",
            "max_blockhash_age = 150: expected 151 on Solana",
        ),
        ("\"solana\"", "\"solona\"", "kind is \"solona\""),
        ("first_block_height = 500", "", "missing field `first_block_height`"),
        ("first_block_height = 500", "first_block_height = 500\nwatched_accounts = [\"x\"]", "watched_accounts"),
        ("first_block_height = 500", "first_block_height = 500\nsend_to_leaders = false", "send_rpc_urls is empty"),
        ("first_block_height = 500", "first_block_height = 500\nprice_percentile = 101", "price_percentile = 101"),
        ("first_block_height = 500", "first_block_height = 500\nmax_requests_per_s = 5", "max_requests_per_s = 5"),
        ("first_block_height = 500", "first_block_height = 500\nfallback_rpc_urls = [\"x\"]", "fallback_rpc_urls"),
        ("http://127", "ws://127", "ledger.rpc_url = <URL>: expected an http or https URL"),
    ];
    let directory = tempfile::tempdir().unwrap();
    for (original, replacement, expected) in cases {
        let plan = ClusterPlan::parse(&create_solana_file().replace(original, replacement));
        assert_error(plan.and_then(|plan| initialize_cluster(&plan, directory.path())), expected);
    }
}

#[test]
fn data_directory_may_exist_only_while_it_is_empty() {
    let (directory, plan) = (tempfile::tempdir().unwrap(), ClusterPlan::parse(CLUSTER_FILE).unwrap());
    let data_directory = directory.path().join("data/us-east-1");
    std::fs::create_dir_all(data_directory.join("lost+found")).unwrap();
    std::fs::write(data_directory.join("identity"), "").unwrap();
    assert_error(initialize_cluster(&plan, directory.path()), "identity exists");
    std::fs::remove_file(data_directory.join("identity")).unwrap();
    initialize_cluster(&plan, directory.path()).unwrap();
}
