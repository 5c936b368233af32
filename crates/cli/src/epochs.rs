//! `zonemeta admin advance-epoch`, and the other commands' access to the cluster's recovery epoch.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use zonemeta_client::{Client, Options};
use zonemeta_protocol::limits::validate_range;
use zonemeta_protocol::{
    ControlRequest, ControlResponse, EpochRequest, EpochStatus, Error, ErrorCode, Feature, NodeId,
    RecoveryEpoch, RecoveryFence, Reply, RequestBody,
};

use crate::catalog::call_controller;
use crate::output::{print_json, print_line, print_notice};
use crate::recover::call_node;
use crate::session::Session;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const CONCURRENT_REQUEST_COUNT: usize = 32;

#[derive(clap::Args)]
pub struct AdvanceArguments {
    /// Move to the first epoch that accepts this floor or imported revision, unless the current one does
    /// [default: move to the next epoch]
    #[arg(long, value_name = "VERSION")]
    version_floor: Option<u64>,
}

pub async fn run_advance(session: &Session, arguments: &AdvanceArguments) -> Result<()> {
    let cluster_version = session.client.get_placement(None).await?.cluster_version;
    Feature::RecoveryEpochs.check_enabled(cluster_version, "`admin advance-epoch`")?;
    let status = call_epochs(&session.client, EpochRequest::Get).await?;
    let previous_epoch =
        status.context("the versions from before the upgrade leave no recovery epoch")?.epoch;
    let epoch = match arguments.version_floor {
        Some(floor) => RecoveryEpoch::from_floor("--version-floor", floor)?,
        None => previous_epoch.compute_next()?,
    };
    let epoch = if epoch > previous_epoch { advance_epoch(session, epoch).await? } else { previous_epoch };
    wait_for_shards(session, epoch).await?;
    let max_floor = epoch.get_max_floor();
    if session.is_json {
        return print_json(
            &serde_json::json!({ "previous_epoch": previous_epoch, "epoch": epoch, "max_version_floor": max_floor }),
        );
    }
    print_line(format_args!(
        "The cluster is in recovery epoch {epoch}, and accepts floors and imports up to {max_floor}."
    ))
}

/// Returns `None` below cluster version 7.
pub async fn fetch_epoch(client: &Client) -> Result<Option<RecoveryEpoch>> {
    if !Feature::RecoveryEpochs.is_enabled(client.get_placement(None).await?.cluster_version) {
        return Ok(None);
    }
    Ok(call_epochs(client, EpochRequest::Get).await?.map(|status| status.epoch))
}

/// Records `min_epoch` where every later recovery finds it, and then moves the controller. Returns the controller's epoch.
pub async fn advance_epoch(session: &Session, min_epoch: RecoveryEpoch) -> Result<RecoveryEpoch> {
    validate_range("the recovery epoch", min_epoch, RecoveryEpoch(0), RecoveryEpoch::MAX_FOR_FLOORS)?;
    let is_recorded = record_epoch(session, min_epoch).await?;
    let epoch = if is_recorded { min_epoch } else { store_epoch_on_nodes(session, min_epoch).await? };
    let status = call_epochs(&session.client, EpochRequest::Advance(epoch)).await.inspect_err(|_| {
        print_notice(format_args!(
            "Epoch {epoch} is recorded, so the next recovery takes a later one. Repeat the command."
        ));
    })?;
    Ok(status.context("the controller has no recovery epoch")?.epoch)
}

/// Returns false if the session has no inventory.
pub async fn record_epoch(session: &Session, epoch: RecoveryEpoch) -> Result<bool> {
    session.update_optional_inventory(|next| next.epoch = next.epoch.max(epoch)).await
}

/// Any node can be the only one that survives, so each must store the epoch.
async fn store_epoch_on_nodes(session: &Session, min_epoch: RecoveryEpoch) -> Result<RecoveryEpoch> {
    let node_ids = Vec::from_iter(session.client.get_placement(None).await?.nodes.iter().map(|node| node.id));
    let mut epoch = min_epoch;
    for reply in call_nodes(session, &node_ids, RequestBody::GetRecoveryState).await? {
        let Reply::RecoveryState(state) = reply else {
            bail!("a node sent a malformed reply to GetRecoveryState")
        };
        epoch = epoch.max(state.highest_epoch.compute_next()?);
    }
    let fence =
        RecoveryFence { epoch, command_id: rand::random_range(1..=u64::MAX), ..RecoveryFence::default() };
    call_nodes(session, &node_ids, RequestBody::StoreRecoveryFence(fence.into())).await?;
    Ok(epoch)
}

async fn call_nodes(session: &Session, node_ids: &[NodeId], body: RequestBody) -> Result<Vec<Reply>, Error> {
    let send_request = async |&node_id| {
        call_node(session, node_id, body.clone()).await.map_err(|error| {
            let message = format!(
                "node {node_id} has not stored the recovery epoch ({}); repeat the command with --inventory, or once \
                 every node runs",
                error.message
            );
            Error::new(ErrorCode::RetryLater, message)
        })
    };
    stream::iter(node_ids).map(send_request).buffer_unordered(CONCURRENT_REQUEST_COUNT).try_collect().await
}

/// Waits until every shard has entered `epoch` or a later one.
pub async fn wait_for_shards(session: &Session, epoch: RecoveryEpoch) -> Result<()> {
    let deadline = Instant::now() + session.timeout.unwrap_or(DEFAULT_TIMEOUT);
    while let Some(status) = call_epochs(&session.client, EpochRequest::Get).await?
        && status.entered_epoch < Some(epoch)
    {
        if Instant::now() >= deadline {
            let message = format!(
                "the controller is in recovery epoch {}; an unavailable shard enters it once it has a leader",
                status.epoch
            );
            return Err(Error::new(ErrorCode::RetryLater, message).into());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

async fn call_epochs(client: &Client, request: EpochRequest) -> Result<Option<EpochStatus>> {
    match call_controller(client, Options::with_timeout(DEFAULT_TIMEOUT), ControlRequest::Epoch(request))
        .await?
    {
        ControlResponse::Epoch(status) => Ok(status),
        _ => bail!("the controller sent a malformed reply to an EpochRequest"),
    }
}
