//! Starting, stopping and restarting a node process.

use rustix::process::{Pid, Signal, kill_process};
use zonemeta_protocol::{ObjectContent, Rejection, RequestBody};
use zonemeta_server::run_node;

use crate::cluster::{BUCKET, TestCluster, build_put, copy_directory, wait_until};

#[tokio::test]
async fn reject_requests_and_report_not_ready_before_joining() {
    let mut cluster = TestCluster::generate(false);
    cluster.start_node(0);
    wait_until("the node answers", async || cluster.fetch_page(0, "/health").await.is_some()).await;
    assert_eq!(cluster.fetch_page(0, "/health").await.unwrap().0, 503);
    let result = cluster
        .connect_as(0, "administrator")
        .await
        .send_request(RequestBody::GetMap { start: Default::default(), max_shard_count: u32::MAX })
        .await;
    assert!(matches!(result, Err(Rejection::Overloaded { .. })), "{result:?}");

    let error = run_node(cluster.configs[0].clone()).unwrap_err();
    assert!(error.to_string().ends_with("is locked by another process"), "{error}");
}

#[tokio::test]
async fn refuse_the_data_of_another_cluster() {
    let mut cluster = TestCluster::start(false).await;
    cluster.kill_node(0);
    cluster.configs[0].cluster_id.as_mut().unwrap().0 ^= 1;
    cluster.start_node(0);
    wait_until("the node exits", async || {
        cluster.processes[0].as_mut().unwrap().try_wait().unwrap().is_some()
    })
    .await;
    assert!(cluster.read_log(0).contains("belongs to cluster"));
}

#[tokio::test]
async fn exit_cleanly_on_a_signal_and_reopen_the_data() {
    let mut cluster = TestCluster::start(false).await;
    let written =
        cluster.create_client().put_object(build_put("key", ObjectContent::default())).await.unwrap();
    for (process, signal) in
        cluster.processes.iter_mut().flatten().zip([Signal::TERM, Signal::INT, Signal::TERM])
    {
        kill_process(Pid::from_child(process), signal).unwrap();
        assert_eq!(process.wait().unwrap().code(), Some(0));
    }
    (0..3).for_each(|node_index| cluster.start_node(node_index));
    assert_eq!(cluster.create_client().get_object(BUCKET, "key").await.unwrap().version, written.version);
    for node_index in 0..2 {
        cluster.wait_until_ready(node_index).await;
    }
    wait_until("the metrics count an election", async || {
        cluster.fetch_metric(0, "zonemeta_elections_total").await
            + cluster.fetch_metric(1, "zonemeta_elections_total").await
            > 0
    })
    .await;
}

#[tokio::test]
async fn restart_under_the_same_process_id_after_a_disk_rollback() {
    let mut cluster = TestCluster::start(false).await;
    let (data_directory, backup) =
        (cluster.configs[2].data_directory.clone(), cluster.directory.path().join("backup"));
    cluster.kill_node(2);
    copy_directory(&data_directory, &backup);
    cluster.start_node(2);
    cluster.wait_until_ready(2).await;
    let written =
        cluster.create_client().put_object(build_put("key", ObjectContent::default())).await.unwrap();

    cluster.kill_node(2);
    std::fs::remove_dir_all(&data_directory).unwrap();
    copy_directory(&backup, &data_directory);
    cluster.start_node(2);
    wait_until("the node abandons its disk", async || cluster.read_log(2).contains("abandoning the disk"))
        .await;
    let client = cluster.create_client();
    wait_until("the node votes in every shard again", async || {
        let Ok(status) = client.get_status().await else { return false };
        let mut shards = status.shards.iter().chain([&status.controller]);
        shards.all(|shard| shard.voters.len() == 3 && shard.learners.is_empty())
            && cluster.fetch_page(2, "/health").await.is_some_and(|page| page.0 == 200)
    })
    .await;

    cluster.kill_node(0);
    assert_eq!(client.get_object(BUCKET, "key").await.unwrap().version, written.version);
    cluster.assert_serving().await;
}
