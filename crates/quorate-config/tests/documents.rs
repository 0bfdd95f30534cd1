//! From the edits of `cluster.toml` to the next cluster document.

mod common;

use std::fs;

use common::{CLUSTER_FILE, assert_error, create_cluster};
use quorate_config::{
    ClientConfig, ClusterDirectory, ClusterPlan, ClusterVersion, ExecutorConfig, InitializedCluster, SignedDocument,
    initialize_cluster,
};

const MINT: &str = "EPjFWdd5AufqSSqeM2qN1xzybapC8G4wEGGkZwyTDt1v";

fn create_limited_file() -> String {
    format!(
        "{CLUSTER_FILE}max_requests_per_s = 20\n\n[limits]\nallowed_programs = [\"11111111111111111111111111111111\"]\n\
         max_fee_lamports = 9000\nperiod_s = 172800\nmax_fee_lamports_per_period = 95\n\
         [limits.mint.{MINT}]\nmax_amount = 70\n[limits.token.liquidator]\nmax_transfer_lamports = 500\n"
    )
}

fn edit_cluster_file(cluster: &InitializedCluster, old_text: &str, new_text: &str) -> ClusterDirectory {
    let path = cluster.layout.get_cluster_file_path();
    let text = fs::read_to_string(&path).unwrap();
    assert!(text.contains(old_text), "old_text={old_text}, text={text}");
    fs::write(path, text.replacen(old_text, new_text, 1)).unwrap();
    ClusterDirectory::open(&cluster.layout.root).unwrap()
}

#[test]
fn generated_file_and_the_input_of_init_have_no_changes() {
    let machine = r#""10.3.0.1", listen_address = "0.0.0.0", api_host = "tokyo.example", api_port = 443"#;
    let input = create_limited_file().replace("\"10.3.0.1\"", machine) + "[settings]\nshard_count = 2\n";
    let (cluster, _directory) = create_cluster(&input);
    let path = cluster.layout.get_cluster_file_path();
    for text in [fs::read_to_string(&path).unwrap(), format!("\u{feff}{}", input.replace('\n', "\r\n"))] {
        fs::write(&path, text).unwrap();
        let mut directory = ClusterDirectory::open(&cluster.layout.root).unwrap();
        let pending = directory.read_pending_changes().unwrap();
        assert!(pending.changes.is_empty() && pending.increases.is_empty() && pending.moved_executors.is_empty());
        directory.save_changes(pending, &[]).unwrap();
        assert_eq!(directory.get_configs(), cluster.configs);
    }
    let directory = edit_cluster_file(&cluster, "shard_count = 2", "shard_count = 3");
    assert_error(directory.read_pending_changes(), "settings.shard_count: only `quorate init` reads this key");
}

#[test]
fn init_overwrites_no_cluster_file_but_its_input() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("cluster.toml");
    fs::write(&path, create_limited_file()).unwrap();
    assert_error(initialize_cluster(&ClusterPlan::parse(CLUSTER_FILE).unwrap(), directory.path()), "overwrite");
    initialize_cluster(&ClusterPlan::load(&path).unwrap(), directory.path()).unwrap();
    let kept_text = fs::read_to_string(directory.path().join("authority/initial-cluster.toml")).unwrap();
    assert_eq!(kept_text, create_limited_file());
}

#[test]
fn every_prefix_of_the_cluster_file_is_invalid_or_an_increase_or_permits_no_more() {
    let (cluster, _directory) = create_cluster(&create_limited_file());
    let (path, document) = (cluster.layout.get_cluster_file_path(), &cluster.configs[0].document);
    let directory = ClusterDirectory::open(&cluster.layout.root).unwrap();
    for text in [fs::read_to_string(&path).unwrap(), create_limited_file()] {
        let (mut increase_count, last_digit_index) = (0, text.rfind("500").unwrap());
        for length in 0..text.len() {
            fs::write(&path, &text[..length]).unwrap();
            let Ok(pending) = directory.read_pending_changes() else { continue };
            increase_count += usize::from(!pending.increases.is_empty());
            // Only the digits of the last limit can go, which lowers it.
            assert_eq!(pending.increases.is_empty(), length > last_digit_index, "{}", &text[..length]);
            assert_eq!(pending.content.groups, document.groups, "{}", &text[..length]);
        }
        assert!(increase_count > 20, "increase_count={increase_count}");
    }
}

#[test]
fn document_that_is_cut_altered_or_from_another_authority_is_rejected() {
    let [(cluster, _directory), (other, _other_directory)] = [(); 2].map(|()| create_cluster(&create_limited_file()));
    let (config, key) = (&cluster.configs[0], cluster.configs[0].load_authority_key().unwrap());
    let text = config.document.to_text();
    assert_eq!(SignedDocument::parse(text.trim_end(), &key).unwrap(), *config.document);
    assert!((0..text.len() - 1).all(|length| SignedDocument::parse(&text[..length], &key).is_err()));
    for altered in
        [text.replace(":9000", ":9001"), text.replacen("10.3.0.1", "10.3.0.2", 1), other.configs[0].document.to_text()]
    {
        assert_ne!(altered, text);
        fs::write(config.get_document_path(), altered).unwrap();
        let path = cluster.layout.get_executor_config_path(&config.name);
        assert_error(ExecutorConfig::load(&path), "cluster-document.json: the cluster document lacks the signature");
    }
    let public_part = config.document.get_public_part(config.get_own_member());
    assert_eq!(public_part.verify(&key).unwrap(), public_part.content);
    assert!(other.configs[0].document.get_public_part(config.get_own_member()).verify(&key).is_err());
}

#[test]
fn token_settings_change_and_a_new_entry_gets_a_secret() {
    let (cluster, _directory) = create_cluster(CLUSTER_FILE);
    edit_cluster_file(&cluster, "max_requests_per_s = 50000", "max_requests_per_s = 50001");
    edit_cluster_file(&cluster, r#"["read", "admin"]"#, r#"["read", "submit"]"#);
    let mut directory = edit_cluster_file(&cluster, "[limits]", "[[token]]\nname = \"new\"\n[limits]");
    let pending = directory.read_pending_changes().unwrap();
    assert_eq!(pending.increases, ["token.liquidator.max_requests_per_s", "token.operator.scopes", "token.new"]);
    directory.save_changes(pending, &[]).unwrap();
    let token = ClientConfig::load(&cluster.layout.get_client_config_path("new")).unwrap().load_token().unwrap();
    let document = ExecutorConfig::load(&cluster.layout.get_executor_config_path("us-east-2")).unwrap().document;
    assert_eq!(document.tokens.find_record(token.expose_secret()).unwrap().name, "new");
    assert_eq!(document.tokens.find_record(cluster.tokens[0].expose_secret()).unwrap().max_requests_per_s, 50_001);
    assert!(document.get_lineage().covers(cluster.configs[0].document.get_id()));
}

#[test]
fn dns_name_is_an_address_in_init_and_in_apply() {
    let (cluster, _directory) = create_cluster(&CLUSTER_FILE.replace("10.3.0.1", "Tokyo.Example."));
    let mut directory = edit_cluster_file(&cluster, "10.1.0.1", "virginia.example");
    let pending = directory.read_pending_changes().unwrap();
    assert_eq!(pending.moved_executors, ["us-east-1"]);
    directory.save_changes(pending, &[]).unwrap();
    assert!(directory.read_pending_changes().unwrap().changes.is_empty());
    for (index, name) in [(0, "virginia.example"), (4, "tokyo.example")] {
        let config =
            ExecutorConfig::load(&cluster.layout.get_executor_config_path(&cluster.configs[index].name)).unwrap();
        let member = config.get_own_member();
        assert_eq!(member.catch_up_address.to_string(), format!("{name}:7402"));
        assert_eq!(member.api_url, format!("https://{name}:7400"));
        assert_eq!((config.listen.peer.to_string(), config.routes.len()), ("0.0.0.0:7401".to_owned(), 0));
        config.check_certificate_files().unwrap();
    }
    for address in ["10.3.0.256", "10.3.0", "tokyo.example:7401", "https://tokyo.example", ""] {
        assert_error(ClusterPlan::parse(&CLUSTER_FILE.replace("10.3.0.1", address)), "an IP address or a DNS name");
    }
}

#[test]
fn new_address_reaches_the_document_the_executor_its_certificate_and_the_bots() {
    let (cluster, _directory) = create_cluster(CLUSTER_FILE);
    let mut directory = edit_cluster_file(&cluster, "10.3.0.1", "10.3.0.9");
    let load_certificate = || cluster.configs[4].load_api_identity().unwrap().unwrap().certificate_chain;
    let (pending, old_certificate) = (directory.read_pending_changes().unwrap(), load_certificate());
    assert_eq!((&pending.moved_executors[..], pending.increases.len()), (&["ap-northeast-1".to_owned()][..], 0));
    directory.save_changes(pending, &[]).unwrap();
    let config = ExecutorConfig::load(&cluster.layout.get_executor_config_path("ap-northeast-1")).unwrap();
    assert_eq!([config.listen.peer.to_string(), config.executors[4].peer_address.to_string()], ["10.3.0.9:7401"; 2]);
    config.check_certificate_files().unwrap();
    assert_ne!(load_certificate(), old_certificate);
    let client = ClientConfig::load(&cluster.layout.get_client_config_path("operator")).unwrap();
    assert_eq!(client.endpoints[4].url, "https://10.3.0.9:7400");
    drop(directory);

    edit_cluster_file(&cluster, "[[regions.us-east.machines]]", "[[regions.ap-northeast.machines]]");
    let directory = ClusterDirectory::open(&cluster.layout.root).unwrap();
    assert_error(directory.read_pending_changes(), "the executors of [regions]");
}

#[test]
fn directory_signs_no_cluster_version_that_this_binary_cannot_read() {
    let (cluster, _directory) = create_cluster(CLUSTER_FILE);
    let mut directory = ClusterDirectory::open(&cluster.layout.root).unwrap();
    assert_error(
        directory.set_cluster_version(ClusterVersion(ClusterVersion::NEWEST.0 + 1), 9),
        "this binary supports",
    );
    directory.set_cluster_version(ClusterVersion::NEWEST, 9).unwrap();
    let versions = [8, 9].map(|slot| directory.get_document().get_versions().get_version_at(slot).0);
    assert_eq!(versions, [ClusterVersion::NEWEST.0 - 1, ClusterVersion::NEWEST.0]);
}
