//! `zonemeta admin configure`.

use std::time::{Duration, Instant};

use anyhow::Result;
use zonemeta_protocol::{ClusterChange, ClusterSettings, Error, ErrorCode};

use crate::membership::print_dry_run;
use crate::output::{format_table, print_json, print_line};
use crate::session::Session;

const DEFAULT_WAIT_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct ConfigureArguments {
    /// Start no new copy of a replica. Copies in progress finish
    #[arg(long, conflicts_with = "resume_repair")]
    pause_repair: bool,
    /// Undo --pause-repair
    #[arg(long)]
    resume_repair: bool,
    /// Limit the snapshots and catch-up that each node sends, and those that it receives. 0 removes the limit
    #[arg(long, value_name = "MIB_S")]
    max_repair_mib_s: Option<u32>,
    /// Limit the concurrent copies that each node sends, and those that it receives
    #[arg(long, value_name = "COUNT")]
    max_copies_per_node: Option<u32>,
    /// Rebuild a node's replicas in its zone after it has been down for this long
    #[arg(long, value_name = "SECONDS")]
    node_repair_delay_s: Option<u64>,
    /// Add a third copy in another zone after a zone has been down for this long
    #[arg(long, value_name = "SECONDS")]
    zone_repair_delay_s: Option<u64>,
    /// Split a shard that is larger than this
    #[arg(long, value_name = "MIB")]
    max_shard_size_mib: Option<u64>,
    /// Balance by load only while the busiest node serves this many lookups per second and core
    #[arg(long, value_name = "RATE")]
    min_balanced_load: Option<u32>,
    /// List a released location as garbage only after this long
    #[arg(long, value_name = "SECONDS")]
    garbage_grace_period_s: Option<u64>,
    /// Keep the outcome of a request ID for this long
    #[arg(long, value_name = "SECONDS")]
    outcome_retention_s: Option<u64>,
    /// Print the first changes that would follow, and change nothing
    #[arg(long)]
    dry_run: bool,
}

pub async fn configure_cluster(session: &Session, arguments: &ConfigureArguments) -> Result<()> {
    let settings = ClusterSettings {
        node_repair_delay_s: arguments.node_repair_delay_s,
        zone_repair_delay_s: arguments.zone_repair_delay_s,
        is_repair_paused: (arguments.pause_repair || arguments.resume_repair)
            .then_some(arguments.pause_repair),
        max_copies_per_node: arguments.max_copies_per_node,
        max_repair_mib_s: arguments.max_repair_mib_s,
        max_shard_size_mib: arguments.max_shard_size_mib,
        min_balanced_load: arguments.min_balanced_load,
        garbage_grace_period_s: arguments.garbage_grace_period_s,
        outcome_retention_s: arguments.outcome_retention_s,
    };
    let has_periods = settings.get_periods() != Default::default();
    if has_periods {
        // A program of 0.3.0 would ignore the periods, but refuses this.
        session.client.list_garbage_holds().await?;
    }
    let status = match ClusterChange::Configure(settings) {
        change if arguments.dry_run => return print_dry_run(session, change).await,
        _ if settings == ClusterSettings::default() => session.client.get_placement(None).await?,
        change => session.client.change_cluster(change).await?,
    };
    if has_periods {
        wait_for_shards(session).await?;
    }
    if session.is_json {
        return print_json(&status.settings);
    }
    let values: serde_json::Map<_, _> = serde_json::from_value(serde_json::json!(status.settings))?;
    let rows = values.into_iter().map(|(name, value)| [name, value.to_string().replace("null", "none")]);
    print_line(format_table(rows))
}

/// Returns once every shard uses the controller's retention periods.
async fn wait_for_shards(session: &Session) -> Result<()> {
    let deadline = Instant::now() + session.timeout.unwrap_or(DEFAULT_WAIT_TIMEOUT);
    while let shard_count @ 1.. = session.client.list_garbage_holds().await?.unconfirmed_shard_count {
        if Instant::now() >= deadline {
            let message =
                format!("the settings are stored, but {shard_count} shards have yet to confirm them");
            return Err(Error::new(ErrorCode::OutcomeUnknown, message).into());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
