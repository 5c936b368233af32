//! `zonemeta partitions`, `zonemeta scan` and `zonemeta check-volumes`.

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use zonemeta_protocol::{
    MAX_PARTITION_COUNT, ObjectFilter, Output, ScanEntry, ScanItem, ScanObjects, Timestamp,
};

use crate::objects::format_location;
use crate::output::{escape_value, print_notice};
use crate::session::Session;

#[derive(clap::Subcommand)]
pub enum ScanCommand {
    /// Print disjoint partitions that cover a bucket or all buckets, for parallel jobs
    Partitions {
        /// The bucket name [default: all buckets]
        bucket: Option<String>,
        /// Print at most this many. There is at most one per shard
        #[arg(long, value_name = "COUNT")]
        max_count: u64,
    },
    /// Print every version and part, in no particular order
    Scan {
        /// The bucket name [default: all buckets]
        #[arg(conflicts_with = "partition")]
        bucket: Option<String>,
        /// Scan only this result of `zonemeta partitions`
        #[arg(long)]
        partition: Option<String>,
        /// Print only entries with a location on one of these volumes
        #[arg(long, value_name = "ID", value_delimiter = ',')]
        volume_ids: Vec<u64>,
        #[command(flatten)]
        options: ScanOptions,
    },
    /// Check that no version, part or unacknowledged garbage of any bucket is on some volumes. Prints what is, and fails
    CheckVolumes {
        /// The volumes to check
        #[arg(required = true, value_name = "ID", value_delimiter = ',')]
        volume_ids: Vec<u64>,
        /// An RFC 3339 time. No request ID of a write to these volumes has a later one
        #[arg(long, value_name = "TIME", value_parser = parse_time)]
        sealed_at: Timestamp,
        #[command(flatten)]
        options: ScanOptions,
    },
}

#[derive(clap::Args)]
pub struct ScanOptions {
    /// How many partitions to scan at once
    #[arg(long, value_name = "COUNT", default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..))]
    concurrency: u16,
}

pub fn parse_time(text: &str) -> serde_json::Result<Timestamp> {
    serde_json::from_value(text.into())
}

pub async fn run_scan_command(session: &Session, command: ScanCommand) -> Result<()> {
    let list_partitions =
        async |bucket| session.client.list_partitions(bucket, MAX_PARTITION_COUNT as u64).await;
    match command {
        ScanCommand::Partitions { bucket, max_count } => {
            let partitions = session.client.list_partitions(bucket.as_deref(), max_count).await?;
            let text = partitions.join("\n");
            session.print_result(Output::Partitions(partitions), &text)
        }
        ScanCommand::Scan { ref bucket, partition, volume_ids, options } => {
            let partitions = match partition {
                Some(partition) => vec![partition],
                None => list_partitions(bucket.as_deref()).await?,
            };
            print_entries(
                session,
                partitions,
                ObjectFilter { volume_ids, sealed_at: None, ..Default::default() },
                &options,
            )
            .await
            .map(drop)
        }
        ScanCommand::CheckVolumes { volume_ids, sealed_at, options } => {
            let filter = ObjectFilter { volume_ids, sealed_at: Some(sealed_at), ..Default::default() };
            let entry_count = print_entries(session, list_partitions(None).await?, filter, &options).await?;
            ensure!(
                entry_count == 0,
                "{entry_count} versions, parts or garbage entries are on the volumes; expected 0"
            );
            print_notice("the volumes are empty");
            Ok(())
        }
    }
}

/// Returns the number of entries.
async fn print_entries(
    session: &Session,
    partitions: Vec<String>,
    filter: ObjectFilter,
    options: &ScanOptions,
) -> Result<usize> {
    let scans = stream::iter(partitions).map(|partition| {
        print_partition(session, ScanObjects { partition, filter: filter.clone(), ..ScanObjects::default() })
    });
    scans
        .buffer_unordered(options.concurrency.into())
        .try_fold(0, async |total, count| Ok(total + count))
        .await
}

async fn print_partition(session: &Session, mut request: ScanObjects) -> Result<usize> {
    let mut entry_count = 0;
    loop {
        let page = session.client.scan_objects(request.clone()).await?;
        request.continuation_token.clone_from(&page.next_continuation_token);
        entry_count += page.entries.len();
        let text: String = page.entries.iter().filter(|_| !session.is_json).map(format_entry).collect();
        session.print_page(Output::Scan(page), &text)?;
        if request.continuation_token.is_none() {
            return Ok(entry_count);
        }
    }
}

fn format_entry(entry: &ScanEntry) -> String {
    let kind = match &entry.item {
        ScanItem::Version { is_delete_marker: true, record, .. } => format!("marker={}", record.version),
        ScanItem::Version { record, .. } => {
            format!("version={},revision={}", record.version, record.revision)
        }
        ScanItem::Part { upload_id, part } => format!("upload={upload_id},part={}", part.part_number),
        ScanItem::Garbage { .. } => "garbage".to_owned(),
    };
    let locations: Vec<String> = entry.item.get_locations().iter().map(format_location).collect();
    format!("{}  {kind}  {}  {}\n", entry.bucket, locations.join(","), escape_value(&entry.key))
}
