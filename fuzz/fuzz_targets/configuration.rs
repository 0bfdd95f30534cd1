//! Configuration, topology, token and key files.
#![no_main]

use quorate_config::{ClientConfig, ClusterPlan, ExecutorFile, KeyAlgorithm, Keypair, PublicKey, Token, Topology};

libfuzzer_sys::fuzz_target!(|text: &str| {
    let _ = ExecutorFile::parse(text);
    let _ = ClusterPlan::parse(text);
    let _ = ClientConfig::parse(text);
    let _ = Token::parse(text);
    let _ = Keypair::parse(KeyAlgorithm::Ed25519, text);
    let _ = text.parse::<PublicKey>();
    if let Ok(topology) = Topology::parse(text) {
        assert!(topology.compute_floor_ms(0, topology.get_all_executors()).is_some_and(f64::is_finite));
    }
});
