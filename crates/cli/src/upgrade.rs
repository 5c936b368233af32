//! `zonemeta admin upgrade`.

use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use zonemeta_protocol::{
    ClusterChange, Error, ErrorCode, Hello, NodePlacement, PlacementStatus, WIRE_VERSION,
};
use zonemeta_transport::{DialOptions, dial};

use crate::output::{print_json, print_line};
use crate::session::Session;

const MAX_CONCURRENT_DIALS: usize = 32;
/// A node learns the version from the answer to its next report, or from a peer.
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(60);
/// Exceeds the time after which a new leader of the controller takes a silent node for down, in any cluster.
const REPORT_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct UpgradeArguments {
    /// Check that every node supports the new version, and change nothing
    #[arg(long)]
    dry_run: bool,
}

/// The new version is the highest that this program or any node supports, so the error names a node that has an older build.
pub async fn upgrade_cluster(session: &Session, arguments: &UpgradeArguments) -> Result<()> {
    let status = wait_for_version_reports(session).await?;
    let previous_version = status.cluster_version;
    let version = status
        .nodes
        .iter()
        .filter_map(|node| node.max_version)
        .fold(previous_version.max(WIRE_VERSION), u32::max);
    let options = DialOptions { tls: session.tls.clone(), ..DialOptions::default() };
    if version != previous_version {
        let check_node = |node| check_running_build(node, version, &options);
        stream::iter(&status.nodes).map(Ok).try_for_each_concurrent(MAX_CONCURRENT_DIALS, check_node).await?;
    }
    let change = ClusterChange::SetVersion(version);
    match arguments.dry_run {
        true => session.client.get_placement(Some(change)).await?,
        false => session.client.change_cluster(change).await?,
    };
    if !arguments.dry_run {
        // The code of the cause could state that nothing has changed.
        finish_upgrade(session, &status, version, &options).await.map_err(|error| {
            anyhow!("the cluster version is now {version}, but the command must be repeated: {error:#}")
        })?;
    }
    if session.is_json {
        print_json(&serde_json::json!({ "previous_version": previous_version, "version": version }))
    } else if version == previous_version {
        print_line(format_args!("The cluster version is {version}, and no live node supports a newer one."))
    } else {
        let verb = if arguments.dry_run { "can be" } else { "has been" };
        print_line(format_args!("The cluster version {verb} raised from {previous_version} to {version}."))
    }
}

/// `status` is from before the change to `version`.
async fn finish_upgrade(
    session: &Session,
    status: &PlacementStatus,
    version: u32,
    options: &DialOptions,
) -> Result<()> {
    // The repetition of an interrupted command waits too.
    let nodes = status.nodes.iter().filter(|node| node.is_live || version != status.cluster_version);
    let deadline = Instant::now() + ADOPTION_TIMEOUT;
    let wait_for_node = |node| wait_for_adoption(node, version, options, deadline);
    stream::iter(nodes).map(Ok).try_for_each_concurrent(MAX_CONCURRENT_DIALS, wait_for_node).await?;
    if let Some(epoch) = crate::epochs::fetch_epoch(&session.client).await? {
        // A cluster of 0.3.0 may not have its inventory yet.
        if session.inventory_path.exists() {
            crate::epochs::record_epoch(session, epoch).await?;
            let credentials = crate::credentials::list_recorded_credentials(&session.client).await?;
            session.update_optional_inventory(|next| next.merge_credentials(credentials)).await?;
        }
        crate::epochs::wait_for_shards(session, epoch).await?;
    }
    Ok(())
}

/// A new leader of the controller knows the version of no node.
async fn wait_for_version_reports(session: &Session) -> Result<PlacementStatus, Error> {
    let deadline = Instant::now() + REPORT_TIMEOUT;
    loop {
        let status = session.client.get_placement(None).await?;
        let Some(node) = status.nodes.iter().find(|node| node.max_version.is_none() && node.down_for_s == 0)
        else {
            return Ok(status);
        };
        if Instant::now() >= deadline {
            let message = format!("node {} has not reported its version within {REPORT_TIMEOUT:?}", node.id);
            return Err(Error::new(ErrorCode::RetryLater, message));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Asks the running process, because the controller's last report of `node` can be from an earlier one.
async fn check_running_build(node: &NodePlacement, version: u32, options: &DialOptions) -> Result<(), Error> {
    let NodePlacement { id, address, .. } = node;
    let connection = dial(address, &Hello::new(None, None), options).await;
    let problem = match connection.map(|connection| connection.remote_hello) {
        Ok(hello) if hello.node_id != Some(*id) => format!("does not run at {address:?}"),
        Ok(hello) if hello.wire_version < version => format!("supports only version {}", hello.wire_version),
        Ok(Hello { outdated_proxy: Some(proxy), .. }) => {
            return Err(Error::invalid_argument(format!(
                "a proxy of an earlier release is connected to node {id} from {proxy}; expected every proxy to run with version {version}"
            )));
        }
        Ok(_) => return Ok(()),
        Err(error) => format!("is down, or unreachable at {address:?} ({error})"),
    };
    Err(Error::invalid_argument(format!(
        "node {id} {problem}; expected every node to run with version {version}"
    )))
}

/// Until it returns, the shards that `node` leads follow the rules of the previous version.
async fn wait_for_adoption(
    node: &NodePlacement,
    version: u32,
    options: &DialOptions,
    deadline: Instant,
) -> Result<()> {
    loop {
        let hello = dial(&node.address, &Hello::new(None, None), options)
            .await
            .map(|connection| connection.remote_hello);
        if hello.is_ok_and(|hello| hello.node_id == Some(node.id) && hello.cluster_version >= version) {
            return Ok(());
        }
        ensure!(
            Instant::now() < deadline,
            "node {} has not confirmed the version within {ADOPTION_TIMEOUT:?}",
            node.id
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;
    use zonemeta_protocol::{MIN_WIRE_VERSION, NodeId};

    use super::*;

    #[tokio::test]
    async fn refuse_node_that_was_rolled_back_or_stopped_after_its_last_report() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (id, address) = (NodeId(2), listener.local_addr().unwrap().to_string());
        let node = NodePlacement { id, address, max_version: Some(WIRE_VERSION), ..NodePlacement::default() };
        tokio::spawn(async move {
            let proxy = Some([10, 0, 0, 9].into());
            for (wire_version, outdated_proxy) in
                [(WIRE_VERSION, None), (WIRE_VERSION, proxy), (MIN_WIRE_VERSION, None)]
            {
                let hello = Hello { wire_version, outdated_proxy, ..Hello::new(None, Some(id)) };
                zonemeta_transport::accept(listener.accept().await.unwrap().0, &hello, None).await.unwrap();
            }
        });
        let options = DialOptions::default();
        check_running_build(&node, WIRE_VERSION, &options).await.unwrap();
        for expected in [
            "a proxy of an earlier release is connected to node 2 from 10.0.0.9",
            "node 2 supports only version 6",
            "node 2 is down",
        ] {
            let error = check_running_build(&node, WIRE_VERSION, &options).await.unwrap_err();
            assert!(error.message.starts_with(expected), "{error}");
        }
    }
}
