//! Starts that cannot read the data directory.

use std::fs;
use std::path::PathBuf;

use rustix::process::Signal;
use zonemeta_server::NodeConfig;

use crate::cluster::DevCluster;

#[test]
fn give_up_no_unreadable_file_on_the_status_of_another_cluster() {
    let mut cluster = DevCluster::start(3);
    cluster.wait_until_replicated();
    (0..3).for_each(|index| cluster.kill_node(index));
    let (directory, old_directory) =
        (PathBuf::from(&cluster.nodes[2].data_dir), cluster.get_directory().join("old"));
    fs::rename(&directory, &old_directory).unwrap();
    (0..2).for_each(|index| fs::remove_dir_all(&cluster.nodes[index].data_dir).unwrap());
    let config_path = directory.with_file_name("node.toml");
    // Like one of 0.3.0, so that only the disk names the node's cluster.
    let old_config = NodeConfig { cluster_id: None, ..NodeConfig::load(&config_path).unwrap() };
    cluster.stop_dev(Signal::TERM);
    fs::remove_file(cluster.get_directory().join("inventory.toml")).unwrap();
    cluster.start_dev(&[]);
    cluster.wait_until_replicated();
    cluster.kill_node(2);
    fs::remove_dir_all(&directory).unwrap();
    fs::rename(&old_directory, &directory).unwrap();
    fs::write(&config_path, old_config.to_toml().unwrap()).unwrap();
    // A read of this file at offset 0 fails with EIO.
    let path = directory.join("cluster-version");
    fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink("/proc/self/mem", &path).unwrap();
    cluster.restart_node(2);
    // The node asks its peers from 5 s on.
    std::thread::sleep(std::time::Duration::from_secs(9));
    assert!(cluster.read_node_log(2).contains("the disk is unreadable"));
    assert!(path.is_symlink(), "the node has replaced {path:?}");
}
