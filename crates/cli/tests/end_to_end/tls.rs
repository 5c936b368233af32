//! A cluster that `zonemeta admin init` generated, and the roles of its client certificates.

use std::path::Path;
use std::process::Command;

use zonemeta_client::{ClientTls, TlsFiles};

use crate::cluster::DevCluster;
use crate::http::{get_array, get_string};
use crate::process::*;

pub const CURL_CREDENTIALS: [&str; 6] =
    ["--cacert", "ca.pem", "--cert", "certificate.pem", "--key", "key.pem"];

/// Returns the paths of the node configurations.
pub fn generate_cluster(directory: &Path, ports: &PortRange) -> Vec<String> {
    let hosts = ["a", "b", "c"].into_iter().zip((ports.base_port..).step_by(2));
    let mut command = build_command(PROGRAM);
    command.args(["admin", "init", "--json", "--output-dir"]).arg(directory);
    command.args(hosts.map(|(zone, port)| format!("{zone}=127.0.0.1:{port}")));
    get_array(&run_command(&mut command).expect_json()["node_configs"]).iter().map(get_string).collect()
}

/// `command` runs the program, and `directory` is an output directory of `admin init`.
pub fn run_bootstrap(mut command: Command, directory: &Path) -> CommandOutput {
    run_command(command.args(["admin", "bootstrap", "--credentials"]).arg(directory.join("administrator")))
}

#[test]
fn enforce_roles_of_generated_credentials() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve());
    let start_node = |config_path: String| {
        let mut command = build_command(PROGRAM);
        ChildGuard(command.args(["node", "--config", &config_path]).env("RUST_LOG", "error").spawn().unwrap())
    };
    let _nodes: Vec<ChildGuard> =
        generate_cluster(&directory.path().join("own"), &ports).into_iter().map(start_node).collect();
    run_bootstrap(build_command(PROGRAM), &directory.path().join("own")).expect_success();
    generate_cluster(&directory.path().join("foreign"), &ports);
    let run_cli = |credentials: &str, line: &str| {
        let mut command = build_command(PROGRAM);
        command.current_dir(&directory).env("ZONEMETA_CREDENTIALS", credentials).args(line.split(' '));
        run_until_decided(command.args([
            "--timeout",
            "60s",
            "--endpoint",
            &format!("127.0.0.1:{}", ports.base_port),
        ]))
    };
    let run_curl = |credentials: &str, operation: &str, body: &str| {
        let mut command = build_command("curl");
        command.current_dir(directory.path().join(credentials)).args([
            "--silent",
            "--noproxy",
            "*",
            "--data",
            body,
        ]);
        command.args(CURL_CREDENTIALS);
        run_command(command.arg(format!("https://127.0.0.1:{}/v1/{operation}", ports.base_port + 1)))
            .expect_json()
    };
    wait_until(|| {
        let output = run_cli("own/read-only", "bucket list");
        if output.exit_code == Some(0) { Ok(()) } else { Err(output.stderr) }
    });

    let put = "put photos key --size 7 --checksum 00";
    run_cli("own/read-write", "bucket create photos").expect_failure(7, "permission_denied");
    run_cli("own/administrator", "bucket create photos").expect_success();
    run_cli("own/read-only", put).expect_failure(7, "permission_denied");
    run_cli("own/read-write", put).expect_success();
    run_cli("own/read-write", "admin verify").expect_failure(7, "permission_denied");
    run_cli("foreign/administrator", "status").expect_failure(7, "unauthenticated");
    run_cli("absent", "status").expect_failure(1, "--credentials");

    let mut command = build_command("curl");
    command
        .current_dir(directory.path().join("own/read-only"))
        .args(["--silent", "--noproxy", "*"])
        .args(CURL_CREDENTIALS);
    let metrics = run_command(command.arg(format!("https://127.0.0.1:{}/metrics", ports.base_port + 1)))
        .expect_success();
    let line = metrics
        .lines()
        .find(|line| line.starts_with("zonemeta_certificate_expiry_timestamp_seconds"))
        .unwrap();
    let expiry_time_s: i64 = line.rsplit(' ').next().unwrap().parse().unwrap();
    assert!((818..=820).contains(&((expiry_time_s - jiff::Timestamp::now().as_second()) / 86_400)), "{line}");

    let name = r#"{"bucket": "photos", "key": "key", "timeout_ms": 60000}"#;
    assert_eq!(run_curl("own/read-only", "delete_object", name)["error"]["code"], "permission_denied");
    assert_eq!(run_curl("own/read-write", "get_hot_keys", "{}")["error"]["code"], "permission_denied");
    assert_eq!(run_curl("own/administrator", "get_hot_keys", "{}")["window_s"], 10);
    let refusal = run_cli("own/read-write", "admin top").stderr;
    assert!(refusal.contains("permission_denied"), "{refusal}");
    assert_eq!(run_curl("own/read-only", "get_object", name)["size"], 7);
    run_command(build_command(PROGRAM).current_dir(&directory).args(["admin", "renew", "own"]))
        .expect_success();
    assert!(run_curl("own/read-write", "delete_object", name)["version"].is_u64());
    run_cli("own/read-only", "get photos key").expect_failure(3, "no_such_key");
}

#[test]
fn keep_identities_configurations_and_heartbeat_key_under_new_authority() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve());
    let roots = ["old", "new"].map(|name| directory.path().join(name));
    let run_admin = |line: &str| {
        run_command(build_command(PROGRAM).current_dir(&directory).arg("admin").args(line.split(' ')))
    };
    generate_cluster(&roots[0], &ports);
    std::fs::remove_dir_all(roots[0].join("node-1")).unwrap();
    // What a killed `add-node` leaves.
    std::fs::create_dir(roots[0].join("node-2.77.tmp")).unwrap();
    std::fs::copy(roots[0].join("node-2/node.toml"), roots[0].join("node-2.77.tmp/node.toml")).unwrap();
    run_admin("add-proxy --output-dir old localhost").expect_success();
    assert_eq!(run_admin("renew old --new-ca new --json").expect_json()["certificate_count"], 6);
    run_admin("renew old --new-ca new").expect_failure(1, "has entries");

    let is_unchanged = |path: String| {
        let [old, new] = roots.each_ref().map(|root| std::fs::read(root.join(&path)).unwrap());
        old == new
    };
    for name in ["node-2", "node-3", "administrator", "proxy-read-write@localhost"] {
        let tls = ClientTls::load(&TlsFiles::from_directory(&roots[1].join(name))).unwrap();
        assert_eq!(tls.get_identity().to_string(), name.trim_end_matches("@localhost"));
        assert!(
            !is_unchanged(format!("{name}/key.pem")) && !is_unchanged(format!("{name}/ca.pem")),
            "{name}"
        );
    }
    for path in ["ca/heartbeat.key", "node-3/heartbeat.key", "node-3/node.toml"] {
        assert!(is_unchanged(path.into()), "{path}");
    }
}

#[test]
fn give_an_added_node_the_grace_period_and_retention_of_the_generated_ones() {
    let (cluster, ports) = (DevCluster::start(3), PortRange::reserve());
    let directory = tempfile::tempdir().unwrap();
    let settings = ["garbage_grace_period_s = 604800\n", "outcome_retention_s = 86400\n"];
    for path in generate_cluster(directory.path(), &ports) {
        std::fs::write(&path, settings.concat() + &std::fs::read_to_string(&path).unwrap()).unwrap();
    }
    let line =
        format!("add-node --output-dir {} a=127.0.0.1:{}", directory.path().display(), ports.base_port + 8);
    let path = get_string(&cluster.run_admin(&line).expect_json()["node_configs"][0]);
    let text = std::fs::read_to_string(path).unwrap();
    assert!(settings.iter().all(|setting| text.contains(setting)), "{text}");
}

#[test]
fn give_an_added_node_the_default_durations_if_one_node_has_shorter_ones() {
    let (cluster, ports) = (DevCluster::start(3), PortRange::reserve());
    let directory = tempfile::tempdir().unwrap();
    let path = generate_cluster(directory.path(), &ports).into_iter().next().unwrap();
    let settings = "garbage_grace_period_s = 60\noutcome_retention_s = 60\n".to_owned();
    std::fs::write(&path, settings + &std::fs::read_to_string(&path).unwrap()).unwrap();
    let line =
        format!("add-node --output-dir {} a=127.0.0.1:{}", directory.path().display(), ports.base_port + 8);
    let path = get_string(&cluster.run_admin(&line).expect_json()["node_configs"][0]);
    let text = std::fs::read_to_string(path).unwrap();
    assert!(!text.contains("_s = 60"), "{text}");
}
