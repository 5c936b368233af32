//! A cluster is created once, and its credentials work in no other.

use std::fs;
use std::path::Path;

use rustix::process::Signal;
use zonemeta_client::TlsFiles;
use zonemeta_provisioning::Inventory;

use crate::cluster::DevCluster;
use crate::process::*;
use crate::tls::{CURL_CREDENTIALS, generate_cluster, run_bootstrap};

fn start_nodes(config_paths: &[String]) -> Vec<ChildGuard> {
    let start_node = |path: &String| {
        let mut command = build_command(PROGRAM);
        ChildGuard(command.args(["node", "--config", path]).env("RUST_LOG", "error").spawn().unwrap())
    };
    config_paths.iter().map(start_node).collect()
}

fn renew_certificates(directory: &Path) -> CommandOutput {
    run_command(build_command(PROGRAM).args(["admin", "renew"]).arg(directory))
}

#[test]
fn repeat_bootstrap_only_for_the_same_disks() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve());
    let config_paths = generate_cluster(directory.path(), &ports);
    let run_bootstrap = || run_bootstrap(build_command(PROGRAM), directory.path());
    let nodes = start_nodes(&config_paths);
    let mut command = build_command(PROGRAM);
    command.args(["admin", "bootstrap", "--credentials"]).arg(directory.path().join("read-write"));
    run_command(&mut command).expect_failure(7, "requires administrator");
    assert!(run_bootstrap().expect_success().contains("Created cluster"));
    assert!(run_bootstrap().expect_success().contains("No node was changed"));

    drop(nodes);
    config_paths.iter().for_each(|path| fs::remove_dir_all(Path::new(path).with_file_name("data")).unwrap());
    let _nodes = start_nodes(&config_paths);
    run_bootstrap().expect_failure(1, "was bootstrapped before");
    // As if the first command had been killed after its order.
    let path = directory.path().join("inventory.toml");
    fs::write(&path, format!("awaits_bootstrap = true\n{}", fs::read_to_string(&path).unwrap())).unwrap();
    run_bootstrap().expect_failure(1, "an earlier command may have created");
}

#[test]
fn refuse_credentials_of_another_cluster_under_the_same_authority() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve());
    let [own, foreign] = ["own", "foreign"].map(|name| directory.path().join(name));
    let _nodes = start_nodes(&generate_cluster(&own, &ports));
    generate_cluster(&foreign, &ports);
    for name in ["ca/key.pem", "administrator/ca.pem"] {
        fs::copy(own.join(name), foreign.join(name)).unwrap();
    }
    renew_certificates(&foreign).expect_success();
    run_bootstrap(build_command(PROGRAM), &own).expect_success();
    let call_node = |directory: &Path| {
        let credentials = directory.join("administrator");
        let mut command = build_command(PROGRAM);
        command.args(["status", "--timeout", "60s", "--endpoint", &format!("127.0.0.1:{}", ports.base_port)]);
        let mut curl = build_command("curl");
        curl.args(CURL_CREDENTIALS).args([
            "--noproxy",
            "*",
            &format!("https://127.0.0.1:{}/metrics", ports.base_port + 1),
        ]);
        [command.arg("--credentials").arg(&credentials), curl.current_dir(&credentials)].map(run_command)
    };
    call_node(&own).into_iter().for_each(|output| _ = output.expect_success());
    let [native, http] = call_node(&foreign);
    native.expect_failure(2, "the remote cluster_id is");
    assert!(http.exit_code != Some(0) && http.stdout.is_empty(), "{http:?}");

    let read_cluster_id =
        || TlsFiles::from_directory(&foreign.join("node-1")).read_cluster_id().unwrap().unwrap();
    let expected = read_cluster_id();
    fs::copy(own.join("inventory.toml"), foreign.join("inventory.toml")).unwrap();
    renew_certificates(&foreign).expect_failure(1, "expected one");
    fs::remove_file(foreign.join("inventory.toml")).unwrap();
    renew_certificates(&foreign).expect_success();
    assert_eq!(read_cluster_id(), expected);
}

#[test]
fn refuse_to_reopen_local_cluster_whose_disks_are_all_empty() {
    let mut cluster = DevCluster::start(3);
    cluster.stop_dev(Signal::TERM);
    cluster.nodes.iter().for_each(|node| fs::remove_dir_all(&node.data_dir).unwrap());
    let mut command = build_command("timeout");
    command
        .arg(TIMEOUT.as_secs().to_string())
        .args([PROGRAM, "dev", "--data-dir"])
        .arg(cluster.get_directory());
    run_command(&mut command).expect_failure(1, "no node has the data of cluster");
}

#[test]
fn refuse_outdated_inventory_and_create_a_lost_one_without_the_controller() {
    let mut cluster = DevCluster::start(3);
    let [path, copy] = ["inventory.toml", "copy.toml"].map(|name| cluster.get_directory().join(name));
    fs::copy(&path, &copy).unwrap();
    let add_node = |inventory: &Path, offset| {
        let (directory, port) = (cluster.get_directory().display(), cluster.ports.base_port + offset);
        cluster.run_admin(&format!(
            "add-node --inventory {} --output-dir {directory} a=127.0.0.1:{port}",
            inventory.display()
        ))
    };
    add_node(&path, 16).expect_success();
    add_node(&copy, 20).expect_failure(1, "the inventory is outdated: it lacks node 4");

    let expected = Inventory::load(&path).unwrap();
    fs::remove_file(&path).unwrap();
    (0..2).for_each(|index| cluster.kill_node(index));
    cluster.run_cli(&["admin", "update-inventory"]).expect_success();
    let created = Inventory::load(&path).unwrap();
    assert_eq!(
        (created.cluster_id, created.list_active_nodes()),
        (expected.cluster_id, expected.list_active_nodes())
    );
    assert!(!created.awaits_bootstrap);
}
