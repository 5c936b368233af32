//! The commands on one object: `put`, `get`, `delete`, `outcome` and `locate`.

use std::collections::BTreeMap;

use anyhow::Result;
use zonemeta_http::SuccessBody;
use zonemeta_protocol::{
    Condition, DeleteObject, Error, HexBytes, Location, ObjectContent, Outcome, Output, PutObject, Record,
    RequestId, Written,
};

use crate::output::{escape_value, format_table, print_json, print_line};
use crate::session::Session;

#[derive(clap::Args)]
pub struct ObjectName {
    /// The bucket name
    pub bucket: String,
    /// 1 to 1024 bytes of UTF-8
    pub key: String,
}

#[derive(clap::Args)]
struct WriteArguments {
    #[command(flatten)]
    name: ObjectName,
    /// Fail unless the key exists with this version
    #[arg(long, value_name = "VERSION")]
    if_version: Option<u64>,
    /// Repeating a write with the same ID returns the first result [default: a new ID]
    #[arg(long, value_name = "UUIDV7:BUCKET/KEY")]
    request_id: Option<RequestId>,
}

#[derive(clap::Args)]
pub struct PutArguments {
    /// The size of the object in bytes
    #[arg(long, value_name = "BYTES")]
    size: u64,
    /// The checksum of the object, up to 64 bytes in hexadecimal
    #[arg(long, value_name = "HEX")]
    checksum: HexBytes,
    /// Where the bytes are stored; BLOB_ID is hexadecimal. Repeatable
    #[arg(long = "location", value_name = "VOLUME_ID:BLOB_ID[:OFFSET[:LENGTH]]", value_parser = parse_location)]
    locations: Vec<Location>,
    /// A metadata entry. Repeatable
    #[arg(long, value_name = "NAME=VALUE", value_parser = parse_metadata_entry)]
    metadata: Vec<(String, String)>,
    /// Fail if the key exists
    #[arg(long, conflicts_with = "if_version")]
    if_absent: bool,
    #[command(flatten)]
    write: WriteArguments,
}

#[derive(clap::Args)]
pub struct DeleteArguments {
    #[command(flatten)]
    write: WriteArguments,
}

#[derive(clap::Args)]
pub struct OutcomeArguments {
    /// The request ID of a put or delete: UUIDV7:BUCKET/KEY
    request_id: RequestId,
}

pub async fn put_object(session: &Session, arguments: PutArguments) -> Result<()> {
    let PutArguments { size, checksum, locations, metadata, if_absent, write } = arguments;
    let WriteArguments { name: ObjectName { bucket, key }, if_version, request_id } = write;
    let content = ObjectContent { size, checksum, locations, metadata: collect_metadata(metadata)? };
    let condition = if if_absent {
        Condition::IfAbsent
    } else {
        if_version.map_or(Condition::None, Condition::IfVersion)
    };
    let request = PutObject { bucket, key, content, condition, request_id };
    print_written(session, session.client.put_object(request).await?)
}

pub async fn delete_object(session: &Session, arguments: DeleteArguments) -> Result<()> {
    let WriteArguments { name: ObjectName { bucket, key }, if_version, request_id } = arguments.write;
    let condition = if_version.map_or(Condition::None, Condition::IfVersion);
    let request = DeleteObject { bucket, key, condition, request_id };
    print_written(session, session.client.delete_object(request).await?)
}

pub async fn get_object(session: &Session, name: ObjectName) -> Result<()> {
    let record = session.client.get_object(&name.bucket, &name.key).await?;
    if session.is_json {
        print_json(&SuccessBody::from_output(Output::Record(record), name.key))
    } else {
        print_line(format_record(&name.key, &record))
    }
}

pub async fn get_outcome(session: &Session, arguments: OutcomeArguments) -> Result<()> {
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

pub async fn locate_key(session: &Session, name: ObjectName) -> Result<()> {
    let shard_id = session.client.locate_key(&name.bucket, &name.key).await?;
    session.print_result(Output::Shard(shard_id), &format!("shard {shard_id}"))
}

fn print_written(session: &Session, written: Written) -> Result<()> {
    let fields = [("version", written.version.to_string()), ("request_id", written.request_id.to_string())];
    session.print_result(Output::Written(written), &format_fields(fields))
}

fn format_record(key: &str, record: &Record) -> String {
    let content = &record.content;
    let mut fields = vec![
        ("key", key.to_owned()),
        ("version", record.version.to_string()),
        ("revision", record.revision.to_string()),
        ("size", content.size.to_string()),
        ("checksum", content.checksum.to_string()),
        ("modified_at", record.modified_at.to_string()),
    ];
    fields.extend(content.locations.iter().map(|location| ("location", format_location(location))));
    fields.extend(content.metadata.iter().map(|(name, value)| ("metadata", format!("{name}={value}"))));
    format_fields(fields)
}

fn format_fields(fields: impl IntoIterator<Item = (&'static str, String)>) -> String {
    format_table(fields.into_iter().map(|(name, value)| [name.to_owned(), escape_value(&value).into_owned()]))
}

/// The inverse of [`parse_location`].
fn format_location(Location { volume_id, blob_id, offset, length }: &Location) -> String {
    match (offset, length) {
        (None, None) => format!("{volume_id}:{blob_id}"),
        (Some(offset), None) => format!("{volume_id}:{blob_id}:{offset}"),
        (None, Some(length)) => format!("{volume_id}:{blob_id}::{length}"),
        (Some(offset), Some(length)) => format!("{volume_id}:{blob_id}:{offset}:{length}"),
    }
}

fn parse_location(text: &str) -> Result<Location, String> {
    let fields: Vec<&str> = text.split(':').collect();
    if !(2..=4).contains(&fields.len()) {
        return Err("expected VOLUME_ID:BLOB_ID[:OFFSET[:LENGTH]]".to_owned());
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

fn collect_metadata(entries: Vec<(String, String)>) -> Result<BTreeMap<String, String>, Error> {
    let mut metadata = BTreeMap::new();
    for (name, value) in entries {
        if metadata.contains_key(&name) {
            return Err(Error::invalid_argument(format!("--metadata repeats the name {name:?}")));
        }
        metadata.insert(name, value);
    }
    Ok(metadata)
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
