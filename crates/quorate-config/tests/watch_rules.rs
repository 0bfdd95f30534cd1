//! `[[ledger.watch]]`, from the cluster file to the cluster document.

mod common;

use common::{assert_error, create_cluster};
use quorate_config::{ClusterDirectory, ClusterPlan, Machine, initialize_cluster};
use quorate_transaction::programs::{SYSTEM_PROGRAM, TOKEN_PROGRAM};
use quorate_transaction::{AccountFilter, WatchRule};

const SMALL_DESK_FILE: &str = include_str!("../../../deploy/solana-desk.toml");
const USDC_MINT: &str = "EPjFWdd5AufqSSqeM2qN1xzybapC8G4wEGGkZwyTDt1v";

fn format_rule(filters: &str) -> String {
    format!("\n[[ledger.watch]]\nowner = \"{SYSTEM_PROGRAM}\"\nfilters = [{filters}]\n")
}

#[test]
fn sample_file_gives_every_executor_the_rules_and_a_stream_of_its_own() {
    let (cluster, _directory) = create_cluster(SMALL_DESK_FILE);
    let [WatchRule { owner, filters }] = &cluster.configs[0].document.watch_rules[..] else {
        panic!("expected one rule")
    };
    let mint_filter = AccountFilter::Memcmp { offset: 0, bytes: bs58::decode(USDC_MINT).into_vec().unwrap() };
    assert_eq!((*owner, &filters[..2]), (TOKEN_PROGRAM, &[AccountFilter::DataSize(165), mint_filter][..]));
    let hashes = cluster.configs.iter().flat_map(|config| config.hash_own_nodes()).filter(|&hash| hash != 0);
    assert_eq!(std::collections::BTreeSet::from_iter(hashes).len(), 2 * cluster.configs.len());

    let mut directory = ClusterDirectory::open(&cluster.layout.root).unwrap();
    assert_eq!(directory.read_pending_changes().unwrap().changes, []);
    let machine = Machine::from_address("10.9.0.1".parse().unwrap());
    let machine = Machine { solana_rpc_url: Some("https://rpc.provider-d.example".into()), ..machine };
    assert_error(directory.replace_machine(&cluster.configs[0].name, &machine), "--solana-geyser-url");
}

#[test]
fn apply_changes_the_rules_from_the_written_file_and_from_the_initial_one() {
    let (cluster, _directory) = create_cluster(SMALL_DESK_FILE);
    let (path, mut directory) =
        (cluster.layout.get_cluster_file_path(), ClusterDirectory::open(&cluster.layout.root).unwrap());
    let written_text = std::fs::read_to_string(&path).unwrap();
    for (text, size) in [(&written_text[..], 1), (SMALL_DESK_FILE, 2)] {
        std::fs::write(&path, text.to_owned() + &format_rule(&format!("{{ dataSize = {size} }}"))).unwrap();
        let pending = directory.read_pending_changes().unwrap();
        assert_eq!(
            Vec::from_iter(pending.changes.iter().map(|change| &change.key)),
            [&format!("ledger.watch.{SYSTEM_PROGRAM}")]
        );
        assert!(pending.moved_executors.is_empty() && pending.increases.is_empty(), "pending={pending:?}");
        directory.save_changes(pending, &[]).unwrap();
        let expected = WatchRule { owner: SYSTEM_PROGRAM, filters: vec![AccountFilter::DataSize(size)] };
        assert_eq!(directory.get_document().watch_rules[1..], [expected]);
    }
}

#[test]
fn invalid_rule_is_named() {
    let long_bytes = bs58::encode([1; 129]).into_string();
    let cases = [
        (format_rule("{ data_size = 1 }, { data_size = 2 }"), "several data_size"),
        (format_rule(&["{ memcmp = { offset = 0, bytes = \"2\" } }"; 5].join(", ")), "5 entries; expected at most 4"),
        (format_rule("{ memcmp = { offset = 0, bytes = \"\" } }"), "memcmp of 0 bytes"),
        (format_rule(&format!("{{ memcmp = {{ offset = 0, bytes = \"{long_bytes}\" }} }}")), "memcmp of 129 bytes"),
        (format_rule("{ memcmp = { offset = 0, bytes = \"0\" } }"), "memcmp.bytes is not base58"),
        (format_rule("{ lamports = 0 }"), "unknown variant `lamports`"),
        (format_rule("").repeat(64), "65 entries; expected at most 64"),
        ("\n[[ledger.watch]]\nowner = \"x\"".to_owned(), "owner"),
    ];
    let without_stream = SMALL_DESK_FILE.replacen("solana_geyser_url", "solana_fallback_rpc_url", 1);
    let files = cases.map(|(rule, expected)| (SMALL_DESK_FILE.to_owned() + &rule, expected)).into_iter().chain([
        (without_stream, "needs a ledger.geyser_url for executor"),
        (common::CLUSTER_FILE.to_owned() + &format_rule(""), "needs ledger.kind = \"solana\""),
    ]);
    let directory = tempfile::tempdir().unwrap();
    for (file, expected) in files {
        assert_error(ClusterPlan::parse(&file).and_then(|plan| initialize_cluster(&plan, directory.path())), expected);
    }
}
