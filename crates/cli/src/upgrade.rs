//! `zonemeta admin upgrade`.

use anyhow::Result;
use zonemeta_protocol::ClusterChange;

use crate::output::{print_json, print_line};
use crate::session::Session;

#[derive(clap::Args)]
pub struct UpgradeArguments {
    /// Check that every node supports the new version, and change nothing
    #[arg(long)]
    dry_run: bool,
}

/// The new version is the highest that any node supports, so the error names a node that still has an older build.
pub async fn upgrade_cluster(session: &Session, arguments: &UpgradeArguments) -> Result<()> {
    let status = session.client.get_placement(None).await?;
    let previous_version = status.cluster_version;
    let version = status.nodes.iter().filter_map(|node| node.max_version).fold(previous_version, u32::max);
    let change = ClusterChange::SetVersion(version);
    match arguments.dry_run {
        true => session.client.get_placement(Some(change)).await?,
        false => session.client.change_cluster(change).await?,
    };
    if session.is_json {
        print_json(&serde_json::json!({ "previous_version": previous_version, "version": version }))
    } else if version == previous_version {
        print_line(format_args!("The cluster version is {version}, and no live node supports a newer one."))
    } else {
        let verb = if arguments.dry_run { "can be" } else { "has been" };
        print_line(format_args!("The cluster version {verb} raised from {previous_version} to {version}."))
    }
}
