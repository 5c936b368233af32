//! Every release must open the data of all earlier ones. `tests/fixtures/README.md` describes the fixtures.

mod calls;
mod contents;
mod writer;

use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use jiff::Timestamp;
use serde_json::{Value, json};
use tempfile::TempDir;
use zonemeta_protocol::{Hello, WIRE_VERSION};
use zonemeta_transport::{DialOptions, accept, dial};

use self::calls::{Call, contains_fields};
use crate::backup::run_line;
use crate::cluster::DevCluster;
use crate::http::{HttpClient, get_array, get_string};
use crate::process::{PROGRAM, TIMEOUT, build_command, run_command, wait_until};

const ARCHIVE_NAME: &str = "cluster.tar.gz";
/// Like [`CHANGES_NAME`] and [`CREDENTIALS_NAME`], in fixtures from 0.4.0 on.
const BACKUP_NAME: &str = "backup.tar.gz";
const CHANGES_NAME: &str = "changes.json";
const CREDENTIALS_NAME: &str = "credentials.json";
const CALLS_NAME: &str = "calls.jsonl";
const EXPORT_NAME: &str = "export.jsonl";
const NODE_NAMES: [&str; 3] = ["node-1", "node-2", "node-3"];
const SETTINGS_ARGUMENTS: [&str; 5] = ["admin", "configure", "--json", "--timeout", "100s"];
/// Differs from the default.
const ZONE_REPAIR_DELAY_S: u64 = 1234;

fn get_fixtures_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

/// Returns the directories that hold a log and an engine. A node that abandons its disk creates another.
fn list_disk_directories(cluster_directory: &Path) -> Vec<PathBuf> {
    let is_disk = |name: OsString| name.to_string_lossy().starts_with("disk-");
    let list_entries = |name| fs::read_dir(cluster_directory.join(name).join("data")).unwrap();
    let entries = NODE_NAMES.iter().flat_map(list_entries).map(Result::unwrap);
    entries.filter(|entry| is_disk(entry.file_name())).map(|entry| entry.path()).collect()
}

fn export_cluster(cluster: &DevCluster) -> String {
    cluster.run_cli(&["export", "-", "--no-hold", "--timeout", "100s"]).expect_success()
}

/// Returns the values of the lines of one kind, such as `object`, without the field that only format 4 has.
fn parse_export_lines(export: &str, kind: &str) -> Vec<Value> {
    export
        .lines()
        .filter_map(|line| serde_json::from_str::<Value>(line).unwrap().get(kind)?.as_object().cloned())
        .map(|fields| Value::from_iter(fields.into_iter().filter(|(name, _)| name != "relocated_bytes")))
        .collect()
}

fn extract_fixture(fixture: &Path) -> TempDir {
    extract_archive(&fixture.join(ARCHIVE_NAME))
}

fn extract_archive(archive_path: &Path) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new("tar");
    command.args(["--extract", "--no-same-owner", "--touch", "--file"]).arg(archive_path);
    run_command(command.current_dir(&directory)).expect_success();
    directory
}

/// Returns a cluster with the data of 0.2.0, at cluster version 6.
pub fn start_migrated_cluster() -> DevCluster {
    DevCluster::start_in_directory(extract_fixture(&get_fixtures_directory().join("0.2.0")), NODE_NAMES.len())
}

/// Returns a cluster with the data of 0.4.0, and an inventory.
pub fn start_cluster_at_version_7() -> DevCluster {
    let directory = extract_fixture(&get_fixtures_directory().join("0.4.0"));
    let cluster = DevCluster::start_in_directory(directory, NODE_NAMES.len());
    cluster.wait_until_replicated();
    run_line(&cluster, "admin update-inventory").expect_success();
    cluster
}

fn check_fixture(fixture: &Path) {
    let export = fs::read_to_string(fixture.join(EXPORT_NAME)).unwrap();
    let objects = parse_export_lines(&export, "object");
    let directory = extract_fixture(fixture);
    let stored_disks = list_disk_directories(directory.path());
    let cluster = DevCluster::start_in_directory(directory, NODE_NAMES.len());
    // This compares digests of all rows, so it reads every record on every replica.
    cluster.wait_until_replicated();

    assert!(!objects.is_empty() && parse_export_lines(&export_cluster(&cluster), "object") == objects);
    let client = cluster.connect_http(0);
    for line in fs::read_to_string(fixture.join(CALLS_NAME)).unwrap().lines() {
        let call: Call = serde_json::from_str(line).unwrap();
        // `get_outcome` answers `retry_later` for an uncommitted request ID from the future.
        if call.response["outcome"] != "not_committed" || objects.iter().all(is_in_the_past) {
            call.check_response(&client);
        }
    }
    let has_backup = fixture.join(BACKUP_NAME).exists();
    if has_backup {
        check_changes(&cluster, &read_json(&fixture.join(CHANGES_NAME)));
        let credentials = run_line(&cluster, "admin credential list").expect_json();
        assert!(contains_fields(&credentials, &read_json(&fixture.join(CREDENTIALS_NAME))), "{credentials}");
    }
    assert_eq!(
        cluster.run_cli(&SETTINGS_ARGUMENTS).expect_json()["zone_repair_delay_s"],
        ZONE_REPAIR_DELAY_S
    );
    let (keys, _) = client.list_all(&client.create_bucket(), json!({}));
    assert!(keys.is_empty(), "a new bucket reuses a stored ID, and has {keys:?}");
    // A clock that precedes the stored shard time generates expired request IDs.
    if objects.iter().all(is_in_the_past) {
        check_new_versions(&client, &objects);
    }
    let migrated_objects = parse_export_lines(&export_cluster(&cluster), "object");
    upgrade_cluster(&cluster);
    assert!(parse_export_lines(&export_cluster(&cluster), "object") == migrated_objects);
    if objects.iter().all(is_in_the_past) {
        check_new_versions(&client, &migrated_objects);
    }
    for bucket in
        std::collections::BTreeSet::from_iter(objects.iter().map(|object| get_string(&object["bucket"])))
    {
        crate::usage::check_usage(&client, &bucket, "");
    }
    assert_eq!(list_disk_directories(cluster.get_directory()), stored_disks, "a node abandoned its disk");
    drop(cluster);
    check_import(&fixture.join(EXPORT_NAME), &objects);
    if has_backup {
        check_restore(&fixture.join(BACKUP_NAME), &objects);
    }
}

/// Returns the changes of all feeds, by bucket and key, and for each key in commit order.
fn read_changes(cluster: &DevCluster) -> Vec<Value> {
    let output = run_line(cluster, "changes").expect_success();
    let pages = output.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let mut changes = Vec::from_iter(pages.flat_map(|page| get_array(&page["changes"]).to_vec()));
    changes.sort_by_key(|change| ["bucket", "key"].map(|field| get_string(&change[field])));
    changes
}

fn read_json(path: &Path) -> Value {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

fn check_changes(cluster: &DevCluster, expected: &Value) {
    let committed_at: Timestamp = get_string(&expected[0]["committed_at"]).parse().unwrap();
    // Changes expire by the wall clock. The margin covers the fixture's earlier changes.
    if Timestamp::now().duration_since(committed_at).as_secs() < contents::CHANGE_RETENTION_S - 3600 {
        let actual = Value::from(read_changes(cluster));
        assert!(contains_fields(&actual, expected), "the changes are {actual}; expected {expected}");
    }
}

fn check_restore(backup_path: &Path, objects: &[Value]) {
    let (cluster, backup_directory) = (DevCluster::start(3), extract_archive(backup_path));
    let command = format!(
        "restore {} --assume-bytes-exist --without-source-inventory",
        backup_directory.path().display()
    );
    run_line(&cluster, &command).expect_success();
    assert!(parse_export_lines(&export_cluster(&cluster), "object") == objects);
}

fn is_in_the_past(object: &Value) -> bool {
    get_string(&object["modified_at"]).parse::<Timestamp>().unwrap() <= Timestamp::now()
}

fn check_new_versions(client: &HttpClient, objects: &[Value]) {
    for object in objects {
        let [bucket, key] = ["bucket", "key"].map(|field| get_string(&object[field]));
        let version = client.put_object(&bucket, &key, json!({})).expect_version();
        assert!(version > object["version"].as_u64().unwrap(), "version={version} follows {object}");
    }
}

fn check_import(export_path: &Path, objects: &[Value]) {
    let cluster = DevCluster::start(3);
    cluster
        .run_cli(&[
            "import",
            export_path.to_str().unwrap(),
            "--assume-bytes-exist",
            "--without-source-inventory",
            "--timeout",
            "100s",
        ])
        .expect_success();
    assert!(parse_export_lines(&export_cluster(&cluster), "object") == objects);
}

#[test]
fn open_the_fixture_of_this_build() {
    let fixture = tempfile::tempdir().unwrap();
    writer::write_fixture(fixture.path());
    check_fixture(fixture.path());
}

#[test]
#[ignore = "writes into the repository, once per release"]
fn write_the_fixture_of_this_release() {
    let fixture = get_fixtures_directory().join(env!("CARGO_PKG_VERSION"));
    assert!(!fixture.exists(), "{fixture:?} exists; a released fixture must not change");
    let directory = tempfile::tempdir_in(get_fixtures_directory()).unwrap();
    let has_unflushed_writes = (0..3).any(|_| writer::write_fixture(directory.path()));
    assert!(
        has_unflushed_writes,
        "in each attempt, a node flushed the writes that should be only in its log"
    );
    check_fixture(directory.path());
    fs::rename(directory.keep(), fixture).unwrap();
}

#[test]
fn open_the_fixture_of_each_release() {
    let entries = fs::read_dir(get_fixtures_directory()).unwrap().map(|entry| entry.unwrap().path());
    let fixtures: Vec<_> = entries.filter(|path| path.is_dir()).collect();
    let has_current_version = fixtures.iter().any(|fixture| fixture.ends_with(env!("CARGO_PKG_VERSION")));
    assert!(has_current_version, "this version has no fixture; run scripts/write-fixture");
    fixtures.iter().for_each(|fixture| check_fixture(fixture));
}

pub fn upgrade_cluster(cluster: &DevCluster) {
    wait_until(|| {
        let output = cluster.run_admin("upgrade");
        if output.exit_code == Some(0) { Ok(()) } else { Err(format!("{output:?}")) }
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_rolling_upgrade_from_cluster_version_5_and_change_nothing() {
    for wire_version in [5, 6] {
        let directory = extract_fixture(&get_fixtures_directory().join("0.2.0"));
        let data_directory = directory.path().join("node-1/data");
        let read_files =
            || ["identity", "cluster-version"].map(|name| fs::read(data_directory.join(name)).unwrap());
        let stored_files = read_files();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut config =
            format!("id = 1\ndata_directory = {data_directory:?}\nhttp_address = \"127.0.0.1:2\"\n");
        for (id, port) in [(1, 1), (2, listener.local_addr().unwrap().port()), (3, 3)] {
            config += &format!("[[nodes]]\nid = {id}\nzone = \"{id}\"\naddress = \"127.0.0.1:{port}\"\n");
        }
        let config_path = directory.path().join("node.toml");
        fs::write(&config_path, config).unwrap();
        let cluster_id =
            zonemeta_node::Disk::read_cluster_id(&zonemeta_storage::OsFileSystem, &data_directory);
        let node_id = Some(zonemeta_protocol::NodeId(2));
        let hello = Hello {
            wire_version,
            min_wire_version: 5,
            cluster_version: 5,
            ..Hello::new(cluster_id, node_id)
        };
        tokio::spawn(async move { accept(listener.accept().await.unwrap().0, &hello, None).await.map(drop) });
        let output = run_command(build_command(PROGRAM).args(["node", "--config"]).arg(config_path));
        assert!(output.stderr.contains("node 2 runs below cluster version 6"), "{output:?}");
        assert_eq!((output.exit_code, read_files()), (Some(1), stored_files));
    }
}

#[test]
fn record_a_revocation_before_the_upgrade() {
    let cluster = start_cluster_at_version_7();
    run_line(&cluster, "admin credential revoke flushed-current").expect_success();
    let inventory = fs::read_to_string(cluster.get_directory().join("inventory.toml")).unwrap();
    assert!(inventory.contains("flushed-current"), "{inventory}");
}

#[tokio::test]
async fn return_from_upgrade_only_once_every_node_uses_the_new_version() {
    let cluster = start_migrated_cluster();
    cluster.wait_until_replicated();
    upgrade_cluster(&cluster);
    let options = DialOptions { connect_timeout: TIMEOUT, handshake_timeout: TIMEOUT, ..Default::default() };
    for node in &cluster.nodes {
        let connection = dial(&node.address, &Hello::new(None, None), &options).await.unwrap();
        assert_eq!(connection.remote_hello.cluster_version, WIRE_VERSION, "at {}", node.address);
    }
}
