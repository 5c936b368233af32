//! Writes a fixture, in which each kind of row is both in the engine's tables and only in the log.

use std::fs;
use std::path::Path;
use std::process::Command;

use rustix::process::Signal;
use serde_json::json;
use zonemeta_client::{Client, ClientConfig, Options};
use zonemeta_protocol::{ControlRequest, CredentialRequest, CredentialRole, Grant, NodeId, NodeInfo};
use zonemeta_server::NodeConfig;

use super::contents::Contents;
use super::*;
use crate::process::{run_command, wait_until};

/// Returns whether the last writes are in no node's tables.
pub fn write_fixture(fixture: &Path) -> bool {
    let mut cluster = start_small_cluster();
    replace_disk(&mut cluster, 2);
    let delay = ZONE_REPAIR_DELAY_S.to_string();
    // A split by load would change the recorded results of `locate_key`.
    let settings = ["--zone-repair-delay-s", &delay, "--min-balanced-load", "1000000"];
    cluster.run_cli(&[&SETTINGS_ARGUMENTS[..], &settings].concat()).expect_success();
    run_line(&cluster, "admin configure --garbage-grace-period-s 7200 --outcome-retention-s 7200")
        .expect_success();
    let inventory_path = cluster.get_directory().join("inventory.toml");
    run_line(&cluster, &format!("admin advance-epoch --inventory {}", inventory_path.display()))
        .expect_success();
    let mut contents = Contents::new(cluster.connect_http(0));
    contents.write_buckets("flushed");
    write_credentials(&cluster, "flushed");
    contents.write_incompressible_bucket("flushed-random");
    cluster.wait_until_replicated();
    write_until_checkpoint(&cluster);
    let manifests = read_manifests(&cluster);
    contents.write_buckets("logged");
    write_credentials(&cluster, "logged");
    fs::write(fixture.join(CREDENTIALS_NAME), run_line(&cluster, "admin credential list").expect_success())
        .unwrap();
    let backup_directory = tempfile::tempdir().unwrap();
    let backup_command = format!("backup {} --hold 35d", backup_directory.path().display());
    run_line(&cluster, &backup_command).expect_success();
    contents.write_edits("logged-configured", "after-scan");
    run_line(&cluster, &backup_command).expect_success();
    create_archive(&fixture.join(BACKUP_NAME), backup_directory.path(), &["."]);
    fs::write(fixture.join(CHANGES_NAME), Value::from(read_changes(&cluster)).to_string() + "\n").unwrap();

    let lines = contents.collect_calls().into_iter().map(|call| serde_json::to_string(&call).unwrap() + "\n");
    fs::write(fixture.join(CALLS_NAME), lines.collect::<String>()).unwrap();
    fs::write(fixture.join(EXPORT_NAME), export_cluster(&cluster)).unwrap();
    cluster.wait_until_replicated();
    (0..NODE_NAMES.len()).for_each(|index| cluster.kill_node(index));
    cluster.stop_dev(Signal::TERM);

    create_archive(&fixture.join(ARCHIVE_NAME), cluster.get_directory(), &NODE_NAMES);
    read_manifests(&cluster) == manifests
}

/// Registers two credentials and revokes one. `admin credential issue` would require TLS.
fn write_credentials(cluster: &DevCluster, prefix: &str) {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(ClientConfig::new(vec![cluster.nodes[0].address.clone()])).unwrap();
        for name in ["current", "revoked"].map(|name| format!("{prefix}-{name}")) {
            let grant = Grant {
                role: CredentialRole::ReadWrite,
                has_all_buckets: false,
                buckets: vec![format!("{prefix}-plain")],
                revocation_timeout_s: 60,
                bindings: Default::default(),
            };
            let request = ControlRequest::from(CredentialRequest::Put {
                name,
                last_version: 0,
                grant,
                rebinds_names: true,
            });
            client.execute(request.into(), Options::with_timeout(TIMEOUT)).await.unwrap();
        }
    });
    run_line(cluster, &format!("admin credential revoke {prefix}-revoked")).expect_success();
}

fn create_archive(archive_path: &Path, directory: &Path, names: &[&str]) {
    let mut command = Command::new("tar");
    command.args(["--create", "--gzip", "--owner=0", "--group=0", "--exclude=node.log", "--file"]);
    run_command(command.arg(archive_path).args(names).current_dir(directory)).expect_success();
}

/// The lowest `memory_mib` lowers the log size between checkpoints to a few MiB. With one worker, a checkpoint
/// is one flush.
fn start_small_cluster() -> DevCluster {
    let directory = tempfile::tempdir().unwrap();
    // `zonemeta dev` replaces the addresses before it starts a node.
    let build_node = |(id, zone): (u16, &str)| NodeInfo {
        id: NodeId(id),
        zone: zone.into(),
        address: format!("127.0.0.1:{id}"),
    };
    let nodes: Vec<_> = (1..).zip(["a", "b", "c"]).map(build_node).collect();
    for (name, node) in NODE_NAMES.iter().zip(&nodes) {
        let config = NodeConfig {
            worker_count: Some(1),
            shards_per_node: Some(1),
            memory_mib: Some(128),
            failure_domain: Some(format!("rack-{}", node.zone)),
            ..NodeConfig::new(node.id, "data".into(), node.address.clone(), nodes.clone())
        };
        let node_directory = directory.path().join(name);
        fs::create_dir(&node_directory).unwrap();
        fs::write(node_directory.join("node.toml"), config.to_toml().unwrap()).unwrap();
    }
    DevCluster::start_in_directory(directory, nodes.len())
}

/// Leaves membership changes in the logs, and replicas that began as snapshots.
fn replace_disk(cluster: &mut DevCluster, index: usize) {
    cluster.kill_node(index);
    fs::remove_dir_all(&cluster.nodes[index].data_dir).unwrap();
    cluster.restart_node(index);
    cluster.wait_until_replicated();
}

/// Fills the logs with compressible records until every engine has flushed.
fn write_until_checkpoint(cluster: &DevCluster) {
    let (client, previous_manifests) = (cluster.connect_http(0), read_manifests(cluster));
    let bucket = client.create_bucket();
    wait_until(|| {
        for _ in 0..8 {
            client
                .put_object(&bucket, "key", json!({ "metadata": { "padding": "0".repeat(8000) } }))
                .expect_success();
        }
        let manifests = read_manifests(cluster);
        let has_flushed =
            manifests.iter().zip(&previous_manifests).all(|(current, previous)| current != previous);
        has_flushed.then_some(()).ok_or("an engine has not flushed".to_owned())
    });
    client.put_object(&bucket, "key", json!({})).expect_success();
}

fn read_manifests(cluster: &DevCluster) -> Vec<Vec<u8>> {
    let disks = list_disk_directories(cluster.get_directory());
    disks.iter().map(|disk| fs::read(disk.join("engine/manifest")).unwrap()).collect()
}
