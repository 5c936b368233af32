//! The configuration file, its generator, and the checks before a node starts.

use std::os::unix::fs::PermissionsExt;

use zonemeta_provisioning::{HostSpec, generate_cluster};
use zonemeta_server::{NodeConfig, run_node};

use crate::cluster::{TestCluster, allocate_hosts};

const VALID_CONFIG: &str = r#"
id = 1
data_directory = "data"
http_address = "127.0.0.1:2"
nodes = [
    { id = 1, zone = "a", address = "127.0.0.1:1" },
    { id = 2, zone = "b", address = "[::1]:1" },
    { id = 3, zone = "c", address = "host.example:1" },
]
"#;

#[test]
fn resolve_paths_against_the_file_and_name_each_invalid_value() {
    let directory = tempfile::tempdir().unwrap();
    let load_config = |text: &str| {
        std::fs::write(directory.path().join("node.toml"), text).unwrap();
        NodeConfig::load(&directory.path().join("node.toml"))
    };
    assert_eq!(load_config(VALID_CONFIG).unwrap().data_directory, directory.path().join("data"));
    for (original, replacement, expected) in [
        ("\nid = 1", "\nid = 4", "id is 4"),
        ("\nid = 1", "\nid =\u{a0}1", "U+00A0; expected an ASCII space"),
        ("\nid = 1", "\nid = 1\nslow_request_ms = 0", "slow_request_ms is 0; expected 1 to"),
        ("\nid = 1", "\nid = 1\nworkers = 1", "unknown field `workers`"),
        ("\nid = 1", "\nid = 1\nworker_count = 0", "worker_count is 0; expected 1 to 256"),
        ("\nid = 1", "\nid = 1\ntesting.zone_rtt_ms = nan", "zone_rtt_ms is NaN"),
        ("id = 3", "id = 2", "nodes.id 2 occurs twice"),
        ("id = 3", "id = 0", "nodes.id is 0"),
        ("\"c\"", "\"b\"", "expected exactly 3 zones"),
        ("\"c\"", "\"c\\n\"", r#"nodes.zone is "c\n""#),
        ("\"c\"", "\"B\"", "differ by more than case"),
        ("[::1]:1", "0.0.0.0:1", "Set listen_address"),
        ("[::1]:1", "127.0.0.1:1", "occurs twice"),
        ("[::1]:1", "::1:1", r#"nodes.address is "::1:1""#),
        ("127.0.0.1:2", "127.0.0.1", r#"http_address is "127.0.0.1""#),
    ] {
        let error = format!("{:#}", load_config(&VALID_CONFIG.replace(original, replacement)).unwrap_err());
        assert!(error.contains(expected), "{replacement:?} gave {error}");
    }
}

#[test]
fn refuse_to_listen_beyond_loopback_without_tls() {
    let mut config = TestCluster::generate(false).configs[0].clone();
    // If the check were missing, this path would end the call before it binds a socket.
    config.data_directory = "/dev/null/data".into();
    let native = NodeConfig { listen_address: Some("0.0.0.0:1".into()), ..config.clone() };
    let http = NodeConfig { http_address: "[::]:1".into(), ..config };
    for (config, parameter) in [(native, "listen_address"), (http, "http_address")] {
        let error = run_node(config).unwrap_err().to_string();
        assert!(error.starts_with(parameter) && error.contains("[tls] is missing"), "{error}");
    }
}

#[test]
fn refuse_the_certificate_of_another_node() {
    let cluster = TestCluster::generate(true);
    let config = NodeConfig { tls: cluster.configs[1].tls.clone(), ..cluster.configs[0].clone() };
    let error = run_node(config).unwrap_err().to_string();
    assert!(error.ends_with("is for node-2; expected node-1"), "{error}");
}

#[test]
fn keep_secrets_private_and_never_overwrite_them() {
    let cluster = TestCluster::generate(true);
    let root = cluster.directory.path();
    for secret in ["ca/key.pem", "node-1/key.pem", "node-1/heartbeat.key", "read-only/key.pem"] {
        assert_eq!(root.join(secret).metadata().unwrap().permissions().mode() & 0o777, 0o600, "{secret}");
    }
    assert!(!root.join("administrator/heartbeat.key").exists());
    let key = std::fs::read(root.join("ca/key.pem")).unwrap();
    assert!(generate_cluster(&allocate_hosts(), root).unwrap_err().to_string().contains("has entries"));
    assert_eq!(std::fs::read(root.join("ca/key.pem")).unwrap(), key);
}

#[test]
fn write_nothing_for_invalid_hosts() {
    let directory = tempfile::tempdir().unwrap();
    let hosts = allocate_hosts();
    for last_host in [
        HostSpec { host: "../host".into(), ..hosts[2].clone() },
        HostSpec { host: "node-1.zonemeta.invalid".into(), ..hosts[2].clone() },
        HostSpec { zone: "a".into(), ..hosts[2].clone() },
        HostSpec { http_port: hosts[0].port, ..hosts[2].clone() },
    ] {
        let result =
            generate_cluster(&[&hosts[..2], std::slice::from_ref(&last_host)].concat(), directory.path());
        assert!(result.is_err(), "{last_host:?}");
        assert_eq!(directory.path().read_dir().unwrap().count(), 0);
    }
}
