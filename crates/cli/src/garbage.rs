//! `zonemeta garbage`.

use anyhow::Result;
use zonemeta_protocol::limits::MAX_BATCH_ITEMS;
use zonemeta_protocol::{Error, GarbagePage, ListGarbage, ListPartitionGarbage, Output};

use crate::objects::format_location;
use crate::output::escape_value;
use crate::session::Session;

#[derive(clap::Subcommand)]
pub enum GarbageCommand {
    /// Print each entry's ID, locations and key
    List {
        /// The bucket name, which may be deleted
        #[arg(required_unless_present = "partition", conflicts_with = "partition")]
        bucket: Option<String>,
        /// List this result of `zonemeta partitions`, and print each entry's bucket first
        #[arg(long)]
        partition: Option<String>,
        /// List entries of at least this age. A low value can list bytes that a reader still uses [default: the
        /// grace period]
        #[arg(long, value_name = "MILLISECONDS")]
        min_age_ms: Option<u64>,
    },
    /// Remove entries whose bytes are deleted
    Acknowledge {
        /// The bucket name, which may be deleted
        bucket: String,
        /// The IDs that `garbage list` printed
        #[arg(required = true)]
        garbage_ids: Vec<String>,
    },
}

pub async fn run_garbage_command(session: &Session, command: GarbageCommand) -> Result<()> {
    match command {
        GarbageCommand::List { bucket, partition, min_age_ms } => {
            let list_page = async |continuation_token| match partition.clone() {
                Some(partition) => {
                    let request =
                        ListPartitionGarbage { partition, min_age_ms, max_entries: None, continuation_token };
                    session.client.list_partition_garbage(request).await
                }
                None => {
                    let bucket = bucket.clone().expect("clap requires bucket or partition");
                    session
                        .client
                        .list_garbage(ListGarbage {
                            bucket,
                            min_age_ms,
                            max_entries: None,
                            continuation_token,
                        })
                        .await
                }
            };
            print_garbage(session, list_page).await
        }
        GarbageCommand::Acknowledge { bucket, garbage_ids } => {
            for chunk in garbage_ids.chunks(MAX_BATCH_ITEMS) {
                session.client.acknowledge_garbage(&bucket, chunk.to_vec()).await?;
            }
            session.print_result(Output::Done, &format!("acknowledged {} entries", garbage_ids.len()))
        }
    }
}

async fn print_garbage(
    session: &Session,
    list_page: impl AsyncFn(Option<String>) -> Result<GarbagePage, Error>,
) -> Result<()> {
    let mut continuation_token = None;
    loop {
        let page = list_page(continuation_token).await?;
        continuation_token = page.next_continuation_token.clone();
        let lines = page.entries.iter().map(|entry| {
            let locations: Vec<String> = entry.locations.iter().map(format_location).collect();
            let bucket = entry.bucket.as_ref().map_or(String::new(), |bucket| format!("{bucket}  "));
            format!("{bucket}{}  {}  {}\n", entry.garbage_id, locations.join(","), escape_value(&entry.key))
        });
        let text: String = lines.collect();
        session.print_page(Output::Garbage(page), &text)?;
        if continuation_token.is_none() {
            return Ok(());
        }
    }
}
