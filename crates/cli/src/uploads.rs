//! `zonemeta upload`.

use anyhow::Result;
use zonemeta_protocol::{
    Condition, HexBytes, ListParts, ListUploads, Output, Part, PartReference, UploadCompletion, UploadWritten,
};

use crate::listing::{PrefixArguments, format_entries};
use crate::objects::{
    BytesArguments, ConditionArguments, MetadataArguments, ObjectName, TargetArguments, format_fields,
    format_location, print_written,
};
use crate::session::Session;

#[derive(clap::Subcommand)]
pub enum UploadCommand {
    /// Start an upload, and print its ID
    Create {
        #[command(flatten)]
        target: TargetArguments,
        #[command(flatten)]
        metadata: MetadataArguments,
    },
    /// Add or replace a part
    PutPart {
        #[command(flatten)]
        upload: UploadArguments,
        /// 1 to 10000
        part_number: u32,
        #[command(flatten)]
        bytes: BytesArguments,
    },
    /// Publish parts as the record of the key; the other parts become garbage
    Complete {
        #[command(flatten)]
        upload: UploadArguments,
        /// A part and its checksum in hexadecimal, in ascending order. Repeatable
        #[arg(long = "part", value_name = "NUMBER:CHECKSUM", value_parser = parse_part_reference, required = true)]
        parts: Vec<PartReference>,
        /// The checksum of the whole object, up to 64 bytes in hexadecimal
        #[arg(long, value_name = "HEX")]
        checksum: HexBytes,
        #[command(flatten)]
        condition: ConditionArguments,
    },
    /// End an upload; its parts become garbage
    Abort(UploadArguments),
    /// List the open uploads of a bucket
    List(PrefixArguments),
    /// List the parts of an upload
    Parts {
        #[command(flatten)]
        name: ObjectName,
        /// The ID that `upload create` printed
        upload_id: u64,
    },
}

#[derive(clap::Args)]
pub struct UploadArguments {
    #[command(flatten)]
    target: TargetArguments,
    /// The ID that `upload create` printed
    upload_id: u64,
}

pub async fn run_upload_command(session: &Session, command: UploadCommand) -> Result<()> {
    let client = &session.client;
    match command {
        UploadCommand::Create { target, metadata } => print_upload(
            session,
            client.create_upload(target.into_target(Condition::None), metadata.into_map()?).await?,
        ),
        UploadCommand::PutPart {
            upload,
            part_number,
            bytes: BytesArguments { size, checksum, locations },
        } => {
            let part = Part { part_number, size, checksum, locations };
            print_upload(
                session,
                client.put_part(upload.target.into_target(Condition::None), upload.upload_id, part).await?,
            )
        }
        UploadCommand::Complete { upload, parts, checksum, condition } => {
            let completion = UploadCompletion { upload_id: upload.upload_id, parts, checksum };
            print_written(
                session,
                client
                    .complete_upload(upload.target.into_target(condition.into_condition()?), completion)
                    .await?,
            )
        }
        UploadCommand::Abort(upload) => print_upload(
            session,
            client.abort_upload(upload.target.into_target(Condition::None), upload.upload_id).await?,
        ),
        UploadCommand::List(listing) => {
            list_uploads(session, ListUploads { listing: listing.into(), start_after_upload_id: None }).await
        }
        UploadCommand::Parts { name: ObjectName { bucket, key }, upload_id } => {
            list_parts(session, ListParts { bucket, key, upload_id, ..ListParts::default() }).await
        }
    }
}

fn print_upload(session: &Session, written: UploadWritten) -> Result<()> {
    let text = format_fields([
        ("upload_id", written.upload_id.to_string()),
        ("request_id", written.request_id.to_string()),
    ]);
    session.print_result(Output::UploadWritten(written), &text)
}

async fn list_uploads(session: &Session, mut request: ListUploads) -> Result<()> {
    loop {
        let page = session.client.list_uploads(request.clone()).await?;
        request.listing.continuation_token.clone_from(&page.next_continuation_token);
        let uploads = page
            .uploads
            .iter()
            .map(|upload| (&upload.key, format!("{}  {:>25}", upload.created_at, upload.upload_id)));
        let text = format_entries(uploads, &page.common_prefixes);
        session.print_page(Output::Uploads(page), &text)?;
        if request.listing.continuation_token.is_none() {
            return Ok(());
        }
    }
}

async fn list_parts(session: &Session, mut request: ListParts) -> Result<()> {
    loop {
        let page = session.client.list_parts(request.clone()).await?;
        let last_number = page.parts.last().map(|part| part.part_number).filter(|_| page.is_truncated);
        let lines = page.parts.iter().map(|part| {
            let locations: Vec<String> = part.locations.iter().map(format_location).collect();
            format!(
                "{:>5}  {:>13}  {}  {}\n",
                part.part_number,
                part.size,
                part.checksum,
                locations.join(",")
            )
        });
        let text: String = lines.collect();
        session.print_page(Output::Parts(page), &text)?;
        let Some(last_number) = last_number else { return Ok(()) };
        request.start_after_part_number = last_number;
    }
}

fn parse_part_reference(text: &str) -> Result<PartReference, String> {
    let (number, checksum) = text.split_once(':').ok_or("expected NUMBER:CHECKSUM")?;
    Ok(PartReference {
        part_number: number
            .parse()
            .map_err(|_| format!("NUMBER is {number:?}; expected a positive integer"))?,
        checksum: checksum.parse().map_err(|error| format!("CHECKSUM is {checksum:?}; {error}"))?,
    })
}
