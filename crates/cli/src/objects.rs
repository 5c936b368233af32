//! The commands on one object: `put`, `get`, `delete`, `relocate`, `outcome` and `locate`.

use std::collections::BTreeMap;

use anyhow::Result;
use zonemeta_http::RecordBody;
use zonemeta_protocol::{
    Condition, ConditionFields, DeleteObject, Error, HexBytes, Location, MetadataUpdate, ObjectContent,
    Outcome, Output, PutObject, Record, Relocation, RequestId, Revised, WriteTarget, Written,
};

use crate::output::{escape_value, format_table, print_json, print_line};
use crate::session::Session;

#[derive(clap::Subcommand)]
pub enum ObjectCommand {
    /// Create or replace the record of an object
    Put(PutArguments),
    /// Print the record of an object
    Get(GetArguments),
    /// Delete the record of an object
    Delete(DeleteArguments),
    /// Replace the locations of a record, and keep its version
    Relocate(RelocateArguments),
    /// Set and remove metadata entries of a record, and keep its version and locations
    UpdateMetadata(UpdateMetadataArguments),
    /// Look up whether a write committed, and abort it if it has not
    Outcome(OutcomeArguments),
    /// Print the ID of the shard that holds a key
    Locate(ObjectName),
}

pub async fn run_object_command(session: &Session, command: ObjectCommand) -> Result<()> {
    match command {
        ObjectCommand::Put(arguments) => put_object(session, arguments).await,
        ObjectCommand::Get(arguments) => get_object(session, arguments).await,
        ObjectCommand::Delete(arguments) => delete_object(session, arguments).await,
        ObjectCommand::Relocate(arguments) => relocate_object(session, arguments).await,
        ObjectCommand::UpdateMetadata(arguments) => update_metadata(session, arguments).await,
        ObjectCommand::Outcome(arguments) => get_outcome(session, arguments).await,
        ObjectCommand::Locate(name) => locate_key(session, name).await,
    }
}

#[derive(clap::Args)]
pub struct ObjectName {
    /// The bucket name
    pub bucket: String,
    /// 1 to 1024 bytes of UTF-8
    pub key: String,
}

pub const LOCATION_SYNTAX: &str = "VOLUME_ID:BLOB_ID[:OFFSET[:LENGTH]]";

#[derive(clap::Args)]
pub struct TargetArguments {
    #[command(flatten)]
    name: ObjectName,
    /// Repeating a write with the same ID returns the first result [default: a new ID]
    #[arg(long, value_name = "UUIDV7:BUCKET/KEY")]
    request_id: Option<RequestId>,
}

impl TargetArguments {
    pub fn into_target(self, condition: Condition) -> WriteTarget {
        WriteTarget { bucket: self.name.bucket, key: self.name.key, condition, request_id: self.request_id }
    }
}

#[derive(clap::Args)]
pub struct ConditionArguments {
    /// Fail unless the key exists with this version
    #[arg(long, value_name = "VERSION")]
    if_version: Option<u64>,
    /// Fail unless the record has this revision
    #[arg(long, value_name = "REVISION")]
    if_revision: Option<u64>,
    /// Fail if the key exists
    #[arg(long, conflicts_with_all = ["if_version", "if_revision"])]
    if_absent: bool,
}

impl ConditionArguments {
    pub fn into_condition(self) -> Result<Condition, Error> {
        let ConditionArguments { if_version, if_revision, if_absent } = self;
        ConditionFields { if_absent, if_version, if_revision, if_latest_version: None }.into_condition()
    }
}

#[derive(clap::Args)]
pub struct BytesArguments {
    /// The size in bytes
    #[arg(long, value_name = "BYTES")]
    pub size: u64,
    /// The checksum, up to 64 bytes in hexadecimal
    #[arg(long, value_name = "HEX")]
    pub checksum: HexBytes,
    /// Where the bytes are stored; BLOB_ID is hexadecimal. Repeatable
    #[arg(long = "location", value_name = LOCATION_SYNTAX, value_parser = parse_location)]
    pub locations: Vec<Location>,
}

#[derive(clap::Args)]
pub struct MetadataArguments {
    /// A metadata entry. Repeatable
    #[arg(long, value_name = "NAME=VALUE", value_parser = parse_metadata_entry)]
    metadata: Vec<(String, String)>,
}

impl MetadataArguments {
    pub fn into_map(self) -> Result<BTreeMap<String, String>, Error> {
        collect_entries("--metadata", self.metadata)
    }
}

fn collect_entries(flag: &str, entries: Vec<(String, String)>) -> Result<BTreeMap<String, String>, Error> {
    let mut metadata = BTreeMap::new();
    for (name, value) in entries {
        if metadata.contains_key(&name) {
            return Err(Error::invalid_argument(format!("{flag} repeats the name {name:?}")));
        }
        metadata.insert(name, value);
    }
    Ok(metadata)
}

#[derive(clap::Args)]
pub struct PutArguments {
    #[command(flatten)]
    target: TargetArguments,
    #[command(flatten)]
    bytes: BytesArguments,
    #[command(flatten)]
    metadata: MetadataArguments,
    #[command(flatten)]
    condition: ConditionArguments,
}

#[derive(clap::Args)]
pub struct GetArguments {
    #[command(flatten)]
    name: ObjectName,
    /// The version to print [default: the current one]
    #[arg(long)]
    version: Option<u64>,
    /// Print a delete marker instead of failing
    #[arg(long)]
    include_delete_marker: bool,
}

#[derive(clap::Args)]
pub struct DeleteArguments {
    #[command(flatten)]
    target: TargetArguments,
    /// Fail unless the key exists with this version
    #[arg(long, value_name = "VERSION")]
    if_version: Option<u64>,
    /// Fail unless the record, or the one that --version names, has this revision
    #[arg(long, value_name = "REVISION")]
    if_revision: Option<u64>,
    /// Fail unless this is the key's newest version or delete marker
    #[arg(long, value_name = "VERSION", conflicts_with_all = ["if_version", "if_revision"])]
    if_latest_version: Option<u64>,
    /// Remove this version or delete marker permanently
    #[arg(long)]
    version: Option<u64>,
}

#[derive(clap::Args)]
pub struct OutcomeArguments {
    /// The request ID of a write: UUIDV7:BUCKET/KEY
    request_id: RequestId,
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

#[derive(clap::Args)]
pub struct UpdateMetadataArguments {
    #[command(flatten)]
    target: TargetArguments,
    /// An entry to add or replace. Repeatable
    #[arg(long, value_name = "NAME=VALUE", value_parser = parse_metadata_entry)]
    set: Vec<(String, String)>,
    /// The name of an entry to remove. Repeatable
    #[arg(long, value_name = "NAME")]
    remove: Vec<String>,
    /// Fail unless the key exists with this version
    #[arg(long, value_name = "VERSION")]
    if_version: Option<u64>,
    /// Fail unless the record has this revision
    #[arg(long, value_name = "REVISION")]
    if_revision: Option<u64>,
}

async fn put_object(session: &Session, arguments: PutArguments) -> Result<()> {
    let BytesArguments { size, checksum, locations } = arguments.bytes;
    let content = ObjectContent { size, checksum, locations, metadata: arguments.metadata.into_map()? };
    let WriteTarget { bucket, key, condition, request_id } =
        arguments.target.into_target(arguments.condition.into_condition()?);
    let request = PutObject { bucket, key, content, condition, request_id };
    print_written(session, session.client.put_object(request).await?)
}

async fn delete_object(session: &Session, arguments: DeleteArguments) -> Result<()> {
    let DeleteArguments { target, if_version, if_revision, if_latest_version, version } = arguments;
    let fields = ConditionFields { if_absent: false, if_version, if_revision, if_latest_version };
    let written = match (version, target.into_target(fields.into_condition()?)) {
        (Some(version), target) => session.client.delete_version(target, version).await?,
        (None, WriteTarget { bucket, key, condition, request_id }) => {
            session.client.delete_object(DeleteObject { bucket, key, condition, request_id }).await?
        }
    };
    print_written(session, written)
}

async fn get_object(session: &Session, arguments: GetArguments) -> Result<()> {
    let GetArguments { name: ObjectName { bucket, key }, version, include_delete_marker } = arguments;
    let (record, is_delete_marker) = match version {
        _ if include_delete_marker => session.client.get_record_or_marker(&bucket, &key, version).await?,
        Some(version) => (session.client.get_version(&bucket, &key, version).await?, false),
        None => (session.client.get_object(&bucket, &key).await?, false),
    };
    if session.is_json {
        print_json(&RecordBody::new(key, record, is_delete_marker))
    } else {
        print_line(format_record(&key, &record, is_delete_marker))
    }
}

async fn relocate_object(session: &Session, arguments: RelocateArguments) -> Result<()> {
    let RelocateArguments { target, if_revision, locations, version } = arguments;
    let relocation = Relocation { version, if_revision, locations };
    print_revised(
        session,
        session.client.relocate_object(target.into_target(Condition::None), relocation).await?,
    )
}

async fn update_metadata(session: &Session, arguments: UpdateMetadataArguments) -> Result<()> {
    let UpdateMetadataArguments { target, set, remove, if_version, if_revision } = arguments;
    let condition =
        ConditionFields { if_version, if_revision, ..ConditionFields::default() }.into_condition()?;
    let update = MetadataUpdate { set: collect_entries("--set", set)?, remove };
    print_revised(session, session.client.update_metadata(target.into_target(condition), update).await?)
}

async fn get_outcome(session: &Session, arguments: OutcomeArguments) -> Result<()> {
    let outcome = session.client.get_outcome(arguments.request_id).await?;
    let text = match outcome {
        Outcome::Committed { version, revision } => {
            format!("committed: version {version}, revision {revision}")
        }
        Outcome::NotCommitted => "not_committed: the write did not commit and never will".to_owned(),
        Outcome::Expired => "expired: the request ID is older than the outcome retention period".to_owned(),
    };
    session.print_result(Output::Outcome(outcome), &text)
}

async fn locate_key(session: &Session, name: ObjectName) -> Result<()> {
    let shard_id = session.client.locate_key(&name.bucket, &name.key).await?;
    session.print_result(Output::Shard(shard_id), &format!("shard {shard_id}"))
}

pub fn print_written(session: &Session, written: Written) -> Result<()> {
    let fields = [("version", written.version.to_string()), ("request_id", written.request_id.to_string())];
    session.print_result(Output::Written(written), &format_fields(fields))
}

fn print_revised(session: &Session, revised: Revised) -> Result<()> {
    let fields = [("revision", revised.revision.to_string()), ("request_id", revised.request_id.to_string())];
    session.print_result(Output::Revised(revised), &format_fields(fields))
}

fn format_record(key: &str, record: &Record, is_delete_marker: bool) -> String {
    let content = &record.content;
    let mut fields = vec![
        ("key", key.to_owned()),
        ("version", record.version.to_string()),
        ("revision", record.revision.to_string()),
        ("size", content.size.to_string()),
        ("checksum", content.checksum.to_string()),
        ("modified_at", record.modified_at.to_string()),
    ];
    fields.extend(is_delete_marker.then(|| ("is_delete_marker", true.to_string())));
    fields.extend(content.locations.iter().map(|location| ("location", format_location(location))));
    fields.extend(content.metadata.iter().map(|(name, value)| ("metadata", format!("{name}={value}"))));
    format_fields(fields)
}

pub fn format_fields(fields: impl IntoIterator<Item = (&'static str, String)>) -> String {
    format_table(fields.into_iter().map(|(name, value)| [name.to_owned(), escape_value(&value).into_owned()]))
}

/// The inverse of [`parse_location`].
pub fn format_location(Location { volume_id, blob_id, offset, length }: &Location) -> String {
    match (offset, length) {
        (None, None) => format!("{volume_id}:{blob_id}"),
        (Some(offset), None) => format!("{volume_id}:{blob_id}:{offset}"),
        (None, Some(length)) => format!("{volume_id}:{blob_id}::{length}"),
        (Some(offset), Some(length)) => format!("{volume_id}:{blob_id}:{offset}:{length}"),
    }
}

pub fn parse_location(text: &str) -> Result<Location, String> {
    let fields: Vec<&str> = text.split(':').collect();
    if !(2..=4).contains(&fields.len()) {
        return Err(format!("expected {LOCATION_SYNTAX}"));
    }
    let parse_integer = |name: &str, field: &str| {
        field.parse::<u64>().map_err(|_| format!("{name} is {field:?}; expected a non-negative integer"))
    };
    let parse_optional = |name: &str, index: usize| {
        fields
            .get(index)
            .filter(|field| !field.is_empty())
            .map(|field| parse_integer(name, field))
            .transpose()
    };
    Ok(Location {
        volume_id: parse_integer("VOLUME_ID", fields[0])?,
        blob_id: fields[1].parse().map_err(|error| format!("BLOB_ID is {:?}; {error}", fields[1]))?,
        offset: parse_optional("OFFSET", 2)?,
        length: parse_optional("LENGTH", 3)?,
    })
}

fn parse_metadata_entry(text: &str) -> Result<(String, String), String> {
    let (name, value) = text.split_once('=').ok_or("expected NAME=VALUE")?;
    Ok((name.to_owned(), value.to_owned()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_trip_locations() {
        for text in ["4:a1b2", "4:a1b2:0", "4:a1b2::9", "4:a1b2:7:9"] {
            assert_eq!(format_location(&parse_location(text).unwrap()), text);
        }
    }

    #[test]
    fn name_invalid_location_field() {
        for (text, expected) in
            [("4", "VOLUME_ID:"), ("x:00", "VOLUME_ID is"), ("4:0", "BLOB_ID is"), ("4:00:-1", "OFFSET is")]
        {
            let message = parse_location(text).unwrap_err();
            assert!(message.contains(expected), "{text}: {message}");
        }
    }
}
