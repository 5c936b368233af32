//! `zonemeta garbage`.

use anyhow::Result;
use zonemeta_protocol::limits::MAX_BATCH_ITEMS;
use zonemeta_protocol::{ListGarbage, Output};

use crate::objects::format_location;
use crate::output::escape_value;
use crate::session::Session;

#[derive(clap::Subcommand)]
pub enum GarbageCommand {
    /// Print each entry's ID, locations and key
    List {
        /// The bucket name, which may be deleted
        bucket: String,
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
        GarbageCommand::List { bucket, min_age_ms } => {
            list_garbage(session, ListGarbage { bucket, min_age_ms, ..ListGarbage::default() }).await
        }
        GarbageCommand::Acknowledge { bucket, garbage_ids } => {
            for chunk in garbage_ids.chunks(MAX_BATCH_ITEMS) {
                session.client.acknowledge_garbage(&bucket, chunk.to_vec()).await?;
            }
            session.print_result(Output::Done, &format!("acknowledged {} entries", garbage_ids.len()))
        }
    }
}

async fn list_garbage(session: &Session, mut request: ListGarbage) -> Result<()> {
    loop {
        let page = session.client.list_garbage(request.clone()).await?;
        request.continuation_token.clone_from(&page.next_continuation_token);
        let lines = page.entries.iter().map(|entry| {
            let locations: Vec<String> = entry.locations.iter().map(format_location).collect();
            format!("{}  {}  {}\n", entry.garbage_id, locations.join(","), escape_value(&entry.key))
        });
        let text: String = lines.collect();
        session.print_page(Output::Garbage(page), &text)?;
        if request.continuation_token.is_none() {
            return Ok(());
        }
    }
}
