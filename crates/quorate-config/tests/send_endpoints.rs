//! `ledger.send_rpc_urls`.

use std::collections::BTreeMap;

use quorate_config::{PublicKey, SolanaConfig};

#[test]
fn url_gets_only_its_own_rpc_headers() {
    let [with_key, without_key] = ["https://a.example", "https://b.example"].map(String::from);
    let headers = BTreeMap::from([("x-api-key".to_owned(), "KEY".to_owned())]);
    let config = SolanaConfig {
        rpc_headers: [(with_key.clone(), headers.clone())].into(),
        send_rpc_urls: vec![with_key, without_key],
        ..SolanaConfig::new("https://node.example".into(), PublicKey([0; 32]), 1)
    };
    let actual = Vec::from_iter(config.list_send_endpoints().into_iter().map(|endpoint| endpoint.headers));
    assert_eq!(actual, [headers, BTreeMap::new()]);
}
