//! What a document says of the caps of its ancestors and of revoked tokens.

mod common;

use std::fs;

use common::{CLUSTER_FILE, create_cluster};
use quorate_config::{ClusterDirectory, ClusterVersion, SignedDocument};

/// `period_s` is zero for a file without caps.
fn apply_period(directory: &std::path::Path, period_s: u64, superseded: &[SignedDocument]) -> SignedDocument {
    let path = directory.join("cluster.toml");
    let mut file: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    let limits =
        if period_s == 0 { String::new() } else { format!("period_s = {period_s}\nmax_fee_lamports_per_period = 9") };
    file.insert("limits".into(), limits.parse::<toml::Table>().unwrap().into());
    fs::write(path, file.to_string()).unwrap();
    let mut cluster = ClusterDirectory::open(directory).unwrap();
    cluster.save_changes(cluster.read_pending_changes().unwrap(), superseded).unwrap();
    SignedDocument::clone(cluster.get_document())
}

#[test]
fn span_sums_the_periods_since_the_last_document_without_caps() {
    let (_, directory) = create_cluster(CLUSTER_FILE);
    let documents = [0, 100, 7, 0, 10].map(|period_s| apply_period(directory.path(), period_s, &[]));
    assert_eq!(documents.each_ref().map(|document| document.find_max_period_span()), [0, 100, 107, 0, 10].map(Some));
    assert_eq!(apply_period(directory.path(), 10, &documents[2..3]).find_max_period_span(), Some(117));
}

#[test]
fn document_of_version_8_has_no_span_and_its_successors_know_none_until_the_caps_are_removed() {
    let (_, directory) = create_cluster(CLUSTER_FILE);
    let set_version =
        |number| ClusterDirectory::open(directory.path()).unwrap().set_cluster_version(ClusterVersion(number), 0);
    set_version(8).unwrap();
    for period_s in [0, 100] {
        assert!(!apply_period(directory.path(), period_s, &[]).to_text().contains("max_period_span_s"));
    }
    set_version(9).unwrap();
    let spans_s = [10, 0, 10].map(|period_s| apply_period(directory.path(), period_s, &[]).find_max_period_span());
    assert_eq!(spans_s, [None, Some(0), Some(10)]);
}

#[test]
fn removed_table_of_a_revoked_token_is_an_increase_while_an_executor_may_build_its_requests() {
    let key = "limits.token.liquidator.max_fee_lamports";
    let (_, directory) = create_cluster(&format!("{CLUSTER_FILE}\n[limits.token.liquidator]\nmax_fee_lamports = 1\n"));
    let mut cluster = ClusterDirectory::open(directory.path()).unwrap();
    cluster.revoke_token("liquidator").unwrap();
    for (number, expected) in [(8, &[key][..]), (9, &[])] {
        let mut older = quorate_config::ClusterDocument::clone(cluster.get_document());
        older.cluster_version = ClusterVersion(number);
        let mut newer = older.clone();
        newer.limits.tokens.clear();
        assert_eq!(older.list_increases(&newer), expected, "cluster_version={number}");
    }
}
