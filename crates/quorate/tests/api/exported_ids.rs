//! No command calls an id unused because a CSV export has put an apostrophe before it.

use crate::cluster::{TestCluster, create_intent};

#[tokio::test]
async fn cell_of_a_landed_id_is_an_error_that_names_the_apostrophe() {
    let cluster = TestCluster::start().await;
    assert_eq!(cluster.submit(0, &create_intent("3f2b", 1)).await["status"], "submitted");
    let ids_file = tempfile::NamedTempFile::new().unwrap();
    let export_arguments = ["outcomes", "--ids", ids_file.path().to_str().unwrap()];
    std::fs::write(&ids_file, "'3f2b\n").unwrap();
    for arguments in [&export_arguments[..], &["settle", "'3f2b"], &["explain", "'3f2b"]] {
        let (exit_code, text) = cluster.run_command(arguments);
        assert!(exit_code == 1 && text.contains("remove the first apostrophe"), "{arguments:?}: {text}");
    }
    assert_eq!(cluster.get(0, "/v1/intents/'3f2b?wait_ms=30000").await.0, 404);

    // An id may start with an apostrophe.
    std::fs::write(&ids_file, "'unused\n").unwrap();
    assert_eq!(cluster.run_command(&export_arguments).0, 4);
    assert_eq!(cluster.run_command(&["settle", "'unused"]).0, 3);
    assert_eq!(cluster.submit(0, &create_intent("'3f2b", 2)).await["status"], "submitted");
    assert_eq!(cluster.run_command(&["settle", "'3f2b"]).0, 0);
}
