//! The lines of an export file, and a reader that names the line of an error.

use std::collections::BTreeMap;
use std::io::{BufRead, Read};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::{Deserialize, Serialize};
use zonemeta_protocol::{
    BucketInfo, HexBytes, ImportedVersion, Location, ObjectContent, ObjectVersion, Record, Timestamp,
};

pub const FORMAT_VERSION: u32 = 4;
/// The newest format that 0.4.0 reads. Its objects have no `relocated_bytes`.
pub const HOLD_FORMAT_VERSION: u32 = 3;
/// The newest format that 0.3.0 reads. It has no garbage hold.
pub const PREVIOUS_FORMAT_VERSION: u32 = 2;
/// The only format that 0.1.0 and 0.2.0 read. It lacks [`Bucket::creation_token`].
pub const MIN_FORMAT_VERSION: u32 = 1;
/// Twice the JSON of the largest record.
const MAX_LINE_BYTES: u64 = 8 << 20;

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Line {
    /// Optional. A file that has it must finish with `End`.
    Header(Header),
    Bucket(Bucket),
    Object(Object),
    End {
        object_count: u64,
        /// Supersedes [`HoldRecord::restorable_until`].
        #[serde(skip_serializing_if = "Option::is_none")]
        restorable_until: Option<Timestamp>,
        /// That of the latest request ID that the source had executed. From format 4 on.
        #[serde(skip_serializing_if = "Option::is_none")]
        latest_request_time: Option<Timestamp>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Header {
    pub format_version: u32,
    pub started_at: Timestamp,
    /// Empty for all.
    pub buckets: Vec<String>,
    /// The file has only the keys in it, in no order.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub partition: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hold: Option<HoldRecord>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub source: Option<super::floors::Source>,
    /// Set by `admin salvage`: a record may have been replaced or deleted long before `started_at`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_possibly_outdated: bool,
}

/// The garbage hold that the source had before the first object was read.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HoldRecord {
    pub hold_id: u64,
    pub name: String,
    pub restorable_until: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bucket {
    pub name: String,
    pub stripe_count: Option<u16>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stripe_depth: Option<u8>,
    #[serde(default)]
    pub versioning: bool,
    #[serde(default)]
    pub version_floor: u64,
    /// Distinguishes the exported bucket from all others of its name, in any cluster.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub creation_token: Option<HexBytes>,
}

pub fn encode_creation_token(bucket: &BucketInfo) -> HexBytes {
    HexBytes::from(&bucket.creation_token.to_be_bytes()[..])
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Object {
    pub bucket: String,
    pub key: String,
    pub version: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    revision: Option<u64>,
    modified_at: Timestamp,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_delete_marker: bool,
    size: u64,
    checksum: HexBytes,
    locations: Vec<Location>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    metadata: BTreeMap<String, String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub relocated_bytes: Option<HexBytes>,
}

impl Object {
    pub fn get_revision(&self) -> u64 {
        self.revision.unwrap_or(self.version)
    }

    pub fn new(bucket: String, version: ObjectVersion, format_version: u32) -> Object {
        let ObjectVersion { key, is_delete_marker, record, relocated_bytes, .. } = version;
        let is_exported = format_version > HOLD_FORMAT_VERSION && !relocated_bytes.is_empty();
        let Record { version, revision, modified_at, content } = record;
        let ObjectContent { size, checksum, locations, metadata } = content;
        let revision = (revision != version).then_some(revision);
        Object {
            bucket,
            key,
            version,
            revision,
            modified_at,
            is_delete_marker,
            size,
            checksum,
            locations,
            metadata,
            relocated_bytes: is_exported.then(|| relocated_bytes[..].into()),
        }
    }

    /// Returns the bucket, the key and the version.
    pub fn into_import(self, restore_deleted: bool) -> (String, String, ImportedVersion) {
        let Object { version, modified_at, is_delete_marker, size, checksum, locations, metadata, .. } = self;
        let content = ObjectContent { size, checksum, locations, metadata };
        let record = Record { version, revision: self.revision.unwrap_or(version), modified_at, content };
        let relocated_bytes = self.relocated_bytes.map(|bytes| bytes.0.to_vec()).unwrap_or_default().into();
        (
            self.bucket,
            self.key,
            ImportedVersion { record, is_delete_marker, relocated_bytes, restore_deleted },
        )
    }
}

/// Also checks the order of the lines, and the count in the last.
pub struct LineReader<R> {
    reader: R,
    buffer: Vec<u8>,
    /// Of the last line read, from 1.
    pub line_number: u64,
    /// Up to the end of that line.
    pub size_bytes: u64,
    pub object_count: u64,
    pub header: Option<Header>,
    pub has_ended: bool,
}

impl<R: BufRead> LineReader<R> {
    pub fn new(reader: R) -> Self {
        LineReader {
            reader,
            buffer: Vec::new(),
            line_number: 0,
            size_bytes: 0,
            object_count: 0,
            header: None,
            has_ended: false,
        }
    }

    /// Returns the bytes of the last line read, with its line end.
    pub fn get_raw_line(&self) -> &[u8] {
        &self.buffer
    }

    /// Skips blank lines.
    pub fn read_line(&mut self) -> Result<Option<Line>> {
        loop {
            self.buffer.clear();
            if self.reader.by_ref().take(MAX_LINE_BYTES + 1).read_until(b'\n', &mut self.buffer)? == 0 {
                return Ok(None);
            }
            self.line_number += 1;
            self.size_bytes += self.buffer.len() as u64;
            if let Some(line) =
                self.parse_line().with_context(|| format!("line {} is invalid", self.line_number))?
            {
                return Ok(Some(line));
            }
        }
    }

    fn parse_line(&mut self) -> Result<Option<Line>> {
        ensure!(self.buffer.len() as u64 <= MAX_LINE_BYTES, "it is longer than {MAX_LINE_BYTES} bytes");
        let text = std::str::from_utf8(&self.buffer).context("the file is not UTF-8, or is compressed")?;
        let text = text.trim_start_matches('\u{feff}').trim_ascii();
        if text.is_empty() {
            return Ok(None);
        }
        ensure!(!self.has_ended, "it follows the `end` line");
        let line = serde_json::from_str(text).map_err(|error| describe_json_error(text, &error))?;
        match &line {
            Line::Header(Header { format_version, .. })
                if !(MIN_FORMAT_VERSION..=FORMAT_VERSION).contains(format_version) =>
            {
                bail!(
                    "format_version is {format_version}; this build reads {MIN_FORMAT_VERSION} to {FORMAT_VERSION}"
                )
            }
            Line::Header(_) if self.header.is_some() => bail!("it is a second header"),
            Line::Header(header) => self.header = Some(header.clone()),
            Line::Bucket(_) => {}
            Line::Object(_) => self.object_count += 1,
            Line::End { object_count, .. } if *object_count != self.object_count => bail!(
                "object_count is {object_count}, but the file has {} objects; after editing an export, correct its `end` line",
                self.object_count
            ),
            Line::End { .. } => self.has_ended = true,
        }
        Ok(Some(line))
    }
}

/// Parses `text` again to find the field, because tracking the path would slow every valid line.
fn describe_json_error(text: &str, error: &serde_json::Error) -> anyhow::Error {
    // The parser counts lines within `text`, and may quote a whole value.
    let message = error.to_string().replace(" at line 1 column ", " at column ");
    match serde_path_to_error::deserialize::<_, Line>(&mut serde_json::Deserializer::from_str(text)) {
        Err(tracked) if error.is_data() => anyhow!("{message:.300}, in {:.300}", tracked.path().to_string()),
        _ => anyhow!("{message:.300}; expected one JSON object per line"),
    }
}
