//! Golden files, validation errors and property tests of the generated formats.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use quorate_config::{ClientConfig, ClusterPlan, ExecutorFile, KeyAlgorithm, Keypair, Token, Topology};

const EXECUTOR: &str = include_str!("golden/executor.toml");
const CLIENT: &str = include_str!("golden/client.toml");
const CLUSTER: &str = include_str!("../../../deploy/cluster.toml");
const TOPOLOGY: &str = include_str!("../../../topologies/global.toml");
const SOLANA_KEYS: &str = "genesis_hash = \"11111111111111111111111111111111\"\nfirst_block_height = 1\n";
type Parser = fn(&str) -> Option<quorate_config::ConfigError>;
const REFERENCE: &str = concat!(
    include_str!("../../../docs/reference/configuration.md"),
    include_str!("../../../docs/reference/limits.md")
);

/// Test 1 of RFC 8032, section 7.1.
const ED25519_VECTOR: &str = "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60\
                              d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a";

#[test]
fn golden_files_are_read_and_written_unchanged() {
    assert_eq!(toml::to_string(&ExecutorFile::parse(EXECUTOR).unwrap()).unwrap(), EXECUTOR);
    assert_eq!(toml::to_string(&ClientConfig::parse(CLIENT).unwrap()).unwrap(), CLIENT);
}

#[test]
fn the_reference_names_every_key() {
    for line in [EXECUTOR, CLIENT, CLUSTER].into_iter().flat_map(str::lines) {
        if let Some((key, _)) = line.split_once(" = ") {
            assert!(REFERENCE.contains(&format!("`{key}`")) || REFERENCE.contains(&format!(".{key}`")), "key={key}");
        }
    }
}

#[test]
fn invalid_executor_configurations_name_the_key() {
    let api_tls = "[api_tls]\ncertificate_file = \"api-certificate.pem\"\nkey_file = \"api-key.pem\"\n";
    let cases = [
        ("version = 2", "version = 3", "version = 3: expected 2"),
        ("version = 2", "version = 1", "run `quorate migrate`"),
        ("[settings]", "[limits.token.bot]\n[settings]", "cluster.toml, and run `quorate apply`"),
        ("version = 2", "version = 2\ndata_directory = \"/\"", "unknown field `data_directory`"),
        ("\"/var/lib", "\"var/lib", "data_dir = \"var/lib"),
        (api_tls, "", "listen.api = 10.1.0.1:7400: an address other than loopback needs [api_tls]"),
        ("192.168.0.2:7401", "0.0.0.0:7401", "route.via = 0.0.0.0:7401"),
        ("default_from_slot = 0", "", "fee_payer.default_from_slot"),
        ("vote_timeout_ms = 15", "vote_timeout_ms = 0", "settings.vote_timeout_ms = 0"),
        ("vote_timeout_ms = 15", "vote_timeout_ms = -1", "settings.vote_timeout_ms: invalid value: integer `-1`"),
        ("vote_timeout_ms = 15", "slot_bound_retention_slots = 8", "settings.slot_bound_retention_slots = 8"),
    ];
    for (original, replacement, expected) in cases {
        let message = ExecutorFile::parse(&EXECUTOR.replace(original, replacement)).unwrap_err().to_string();
        assert!(message.contains(expected), "expected={expected}, message={message}");
    }
}

#[test]
fn a_client_never_sends_its_token_in_clear_text() {
    let message = ClientConfig::parse(&CLIENT.replace("https://10.3", "http://10.3")).unwrap_err().to_string();
    assert!(
        message.contains("endpoint ap-northeast-1: url = <URL>: an address other than loopback needs https"),
        "{message}"
    );
}

#[test]
fn key_files_have_the_format_of_the_solana_cli() {
    let bytes = hex::decode(ED25519_VECTOR).unwrap();
    let text = format!("{bytes:?}").replace(' ', "");
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("key.json");
    Keypair::parse(KeyAlgorithm::Ed25519, &text).unwrap().save(&path).unwrap();
    assert_eq!(std::fs::read_to_string(path).unwrap(), text);

    let cases = [
        (text.replace("[157", "[158"), "not the Ed25519 public key"),
        (text.replace("[157,", "["), "found 63 numbers"),
        (text.replace("[157", "[15797"), "line 1, column"),
        ("\"15797 is a secret\"".to_owned(), "line 1, column"),
    ];
    for (text, expected) in cases {
        let message = Keypair::parse(KeyAlgorithm::Ed25519, &text).unwrap_err().to_string();
        assert!(message.contains(expected) && !message.contains("15797"), "{message}");
    }
}

#[test]
fn a_secret_given_as_a_configuration_file_is_not_quoted() {
    let key_text = format!("{:?}", hex::decode(ED25519_VECTOR).unwrap());
    let cases = [
        (key_text.as_str(), "157"),
        ("qrt_secret\n", "qrt_secret"),
        ("version = 1\ntoken = \"qrt_secret\"\n", "qrt_secret"),
    ];
    for (text, secret) in cases {
        let message = ClientConfig::parse(text).unwrap_err().to_string();
        assert!(message.contains("line ") && !message.contains(secret), "{message}");
    }
}

#[test]
fn no_error_quotes_a_url_whichever_key_has_it() {
    let ledger = format!("[ledger]\nkind = \"solana\"\nrpc_url = \"http://node\"\nsend_rpc_urls = []\n{SOLANA_KEYS}");
    let (start, rest) = EXECUTOR.split_once("[ledger]").unwrap();
    let solana = format!("{start}{ledger}\n{}", rest.split_once("\n\n").unwrap().1);
    let solana = solana.replace("max_blockhash_age = 150", "max_blockhash_age = 151");
    ExecutorFile::parse(&solana).unwrap();
    let values = [
        "\"https://host/?api-key=SECRET",
        "https://host/?api-key=SECRET",
        "\"wss://host/SECRET\"",
        "\"host/?api-key=SECRET\"",
        "[\"wss://host/SECRET\"]",
    ];
    let parsers: [(&str, Parser); 3] = [
        (&solana, |text| ExecutorFile::parse(text).err()),
        (CLIENT, |text| ClientConfig::parse(text).err()),
        (CLUSTER, |text| ClusterPlan::parse(text).err()),
    ];
    for (text, find_error) in parsers {
        for (line, (key, _)) in text.lines().filter_map(|line| Some((line, line.split_once(" = ")?))) {
            for value in values {
                let error = find_error(&text.replacen(line, &format!("{key} = {value}"), 1));
                assert!(!format!("{error:?}").contains("SECRET"), "key={key}, error={error:?}");
            }
        }
    }
    let message =
        ExecutorFile::parse(&solana.replace("[]\ngenesis", "\"host/SECRET\"\ngenesis")).unwrap_err().to_string();
    assert!(message.contains("send_rpc_urls") && !message.contains("SECRET"), "{message}");
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 1000, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn edited_files_are_refused_or_survive_a_round_trip(
        original in prop::sample::select(vec![EXECUTOR, CLIENT, CLUSTER, TOPOLOGY]),
        position in any::<prop::sample::Index>(),
        deleted_count in 0..4usize,
        insertion in prop_oneof!["[0-9]{0,19}", "[-#\\[\\]\"=.:\n]{0,2}", "\\PC{0,4}"],
    ) {
        let start = position.index(original.len());
        let text = [&original[..start], &insertion, &original[(start + deleted_count).min(original.len())..]].concat();
        if let Ok(config) = ExecutorFile::parse(&text) {
            prop_assert_eq!(ExecutorFile::parse(&toml::to_string(&config).unwrap()).unwrap(), config);
        }
        if let Ok(config) = ClientConfig::parse(&text) {
            prop_assert_eq!(ClientConfig::parse(&toml::to_string(&config).unwrap()).unwrap(), config);
        }
        if let Ok(topology) = Topology::parse(&text).or_else(|_| ClusterPlan::parse(&text).map(|plan| plan.groups[0].topology.clone())) {
            prop_assert_eq!(Topology::parse(&toml::to_string(&topology).unwrap()).unwrap(), topology);
        }
    }

    #[test]
    fn token_is_one_word_of_printable_ascii(word in "[!-~]{1,60}", padding in "[ \t\r\n]{0,3}", other in "[^!-~]") {
        let token = Token::parse(&format!("{padding}{word}{padding}")).unwrap();
        prop_assert_eq!(token.expose_secret(), &word);
        let invalid_text = format!("{word}{other}{word}");
        prop_assert!(Token::parse(&invalid_text).is_err() && Token::parse(&padding).is_err());
    }

    #[test]
    fn key_parser_accepts_only_its_own_format(text in "\\PC{0,300}", secret in any::<[u8; 32]>()) {
        prop_assert!(Keypair::parse(KeyAlgorithm::Ed25519, &text).is_err());
        let bytes = Keypair::from_secret(KeyAlgorithm::X25519, secret).to_secret_bytes();
        prop_assert_eq!(Keypair::parse(KeyAlgorithm::X25519, &format!("{bytes:?}\n")).unwrap().to_secret_bytes(), bytes);
    }
}

#[test]
fn token_in_place_of_a_path_is_not_quoted() {
    let token = quorate_config::Token::generate();
    let create_text = |path: &str| include_str!("golden/client.toml").replace("\"token\"", &format!("{path:?}"));
    let error = ClientConfig::parse(&create_text(token.expose_secret())).unwrap_err().to_string();
    assert!(error.contains("token_file holds a token") && !error.contains(token.expose_secret()), "{error}");
    ClientConfig::parse(&create_text("../qrt_bot/token")).unwrap();
}
