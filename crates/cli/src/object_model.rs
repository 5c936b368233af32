//! The commands for versions, relocation, garbage and batches.

use std::io::Read;

use anyhow::{Context, Result};
use zonemeta_http::{execute_call, parse_request};
use zonemeta_protocol::limits::{MAX_BATCH_ITEMS, MAX_REQUEST_BYTES, validate_range};
use zonemeta_protocol::{Condition, ListGarbage, ListVersions, Location, ObjectVersion, Output, Relocation};
use zonemeta_transport::Role;

use crate::listing::{PrefixArguments, format_entries};
use crate::objects::{LOCATION_SYNTAX, TargetArguments, format_fields, format_location, parse_location};
use crate::output::{escape_value, print_json};
use crate::session::Session;
use crate::uploads::{UploadCommand, run_upload_command};

#[derive(clap::Subcommand)]
pub enum ObjectModelCommand {
    /// List all versions and delete markers, newest first for each key
    Versions {
        #[command(flatten)]
        listing: PrefixArguments,
        /// With --json, include locations and metadata
        #[arg(long)]
        include_content: bool,
    },
    /// Replace the locations of a record, and keep its version
    Relocate(RelocateArguments),
    /// Create, complete, abort and list multipart uploads
    #[command(subcommand)]
    Upload(UploadCommand),
    /// List and acknowledge locations that no record references any more
    #[command(subcommand)]
    Garbage(GarbageCommand),
    /// Run an operation of the HTTP API, such as a batch, with the JSON body on standard input
    Call {
        /// The name of the operation, such as batch_put_objects
        operation: String,
    },
}

#[derive(clap::Args)]
pub struct RelocateArguments {
    #[command(flatten)]
    target: TargetArguments,
    /// Fail unless the record has this revision
    #[arg(long, value_name = "REVISION")]
    if_revision: u64,
    /// Where the bytes are stored now; BLOB_ID is hexadecimal. Repeatable
    #[arg(long = "location", value_name = LOCATION_SYNTAX, value_parser = parse_location, required = true)]
    locations: Vec<Location>,
    /// The version to relocate [default: the current one]
    #[arg(long)]
    version: Option<u64>,
}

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

pub async fn run_command(session: &Session, command: ObjectModelCommand) -> Result<()> {
    match command {
        ObjectModelCommand::Versions { listing, include_content } => {
            list_versions(
                session,
                ListVersions { listing: listing.into(), start_after_version: None, include_content },
            )
            .await
        }
        ObjectModelCommand::Relocate(arguments) => relocate_object(session, arguments).await,
        ObjectModelCommand::Upload(command) => run_upload_command(session, command).await,
        ObjectModelCommand::Garbage(GarbageCommand::List { bucket, min_age_ms }) => {
            list_garbage(session, ListGarbage { bucket, min_age_ms, ..ListGarbage::default() }).await
        }
        ObjectModelCommand::Garbage(GarbageCommand::Acknowledge { bucket, garbage_ids }) => {
            for chunk in garbage_ids.chunks(MAX_BATCH_ITEMS) {
                session.client.acknowledge_garbage(&bucket, chunk.to_vec()).await?;
            }
            session.print_result(Output::Done, &format!("acknowledged {} entries", garbage_ids.len()))
        }
        ObjectModelCommand::Call { operation } => call_operation(session, &operation).await,
    }
}

async fn list_versions(session: &Session, mut request: ListVersions) -> Result<()> {
    loop {
        let page = session.client.list_versions(request.clone()).await?;
        request.listing.continuation_token.clone_from(&page.next_continuation_token);
        let text = format_entries(
            page.versions.iter().map(|version| (&version.key, format_version(version))),
            &page.common_prefixes,
        );
        session.print_page(Output::Versions(page), &text)?;
        if request.listing.continuation_token.is_none() {
            return Ok(());
        }
    }
}

fn format_version(ObjectVersion { is_latest, is_delete_marker, record, .. }: &ObjectVersion) -> String {
    let size = if *is_delete_marker { "DELETED".to_owned() } else { record.content.size.to_string() };
    let version = format!("{}v{}", if *is_latest { "*" } else { "" }, record.version);
    format!("{}  {size:>13}  {version:>10}", record.modified_at)
}

async fn relocate_object(session: &Session, arguments: RelocateArguments) -> Result<()> {
    let RelocateArguments { target, if_revision, locations, version } = arguments;
    let relocation = Relocation { version, if_revision, locations };
    let relocated = session.client.relocate_object(target.into_target(Condition::None), relocation).await?;
    let text = format_fields([
        ("revision", relocated.revision.to_string()),
        ("request_id", relocated.request_id.to_string()),
    ]);
    session.print_result(Output::Relocated(relocated), &text)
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

async fn call_operation(session: &Session, name: &str) -> Result<()> {
    let mut body = Vec::new();
    std::io::stdin()
        .take(MAX_REQUEST_BYTES as u64 + 1)
        .read_to_end(&mut body)
        .context("cannot read standard input")?;
    validate_range("standard input length in bytes", body.len(), 0, MAX_REQUEST_BYTES)?;
    let (call, timeout) = parse_request(name, &body)?;
    // The nodes check the role of the certificate.
    print_json(
        &execute_call(&session.client, Role::Administrator, call, session.timeout.unwrap_or(timeout)).await?,
    )
}
