//! The packed form of a record, which rows store and lookups return unchanged.
//!
//! Lengths and names come first, because neighboring rows mostly have the same ones and the engine stores a
//! shared prefix once. Integers are varints unless stated otherwise.
//!
//! | Part | Fields |
//! |---|---|
//! | Flags | One byte: [`HAS_CONTENT`], [`HAS_REVISION`], and the width of `modified_at` |
//! | [`Shape`] | Only with content, in postcard |
//! | Stamp | `modified_at` (big-endian), `version`, and `revision` if it differs |
//! | Content | `size`, checksum, locations, and the metadata's values in the order of their names |

use std::collections::BTreeMap;

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD as BASE64;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::codec::{self, DecodeError};
use crate::{HexBytes, Location, ObjectContent, Record, Timestamp};

/// Clear for a delete marker.
const HAS_CONTENT: u8 = 1;
const HAS_REVISION: u8 = 2;
const TIME_WIDTH_SHIFT: u32 = 2;
/// Shorter values would save at most three bytes, and are often in the base64 alphabet by coincidence.
const MIN_BASE64_LENGTH: usize = 17;

/// The fields of a record that the shard assigns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordStamp {
    pub version: u64,
    pub revision: u64,
    pub modified_at: Timestamp,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Shape<'a> {
    checksum_length: usize,
    locations: LocationShape,
    /// The names of the metadata. Each follows a varint: twice its length, plus one if its value is base64.
    #[serde(serialize_with = "serialize_bytes")]
    names: &'a [u8],
}

pub(crate) fn serialize_bytes<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum LocationShape {
    /// The locations are in postcard.
    Mixed,
    /// Each location is a big-endian volume ID and a blob ID, and has no offset or length.
    Uniform { count: u16, volume_width: u8, blob_length: u8 },
}

impl LocationShape {
    fn find_uniform(locations: &[Location]) -> Option<LocationShape> {
        let blob_length = locations.first()?.blob_id.0.len();
        let is_uniform = locations.iter().all(|location| {
            location.blob_id.0.len() == blob_length && location.offset.or(location.length).is_none()
        });
        is_uniform.then_some(LocationShape::Uniform {
            count: locations.len().try_into().ok()?,
            volume_width: compute_width(locations.iter().map(|location| location.volume_id).max()?),
            blob_length: blob_length.try_into().ok()?,
        })
    }
}

/// Returns the number of significant bytes, which is at least 1.
fn compute_width(integer: u64) -> u8 {
    (integer | 1).ilog2() as u8 / 8 + 1
}

fn append_integer(output: &mut Vec<u8>, integer: u64, width: u8) {
    output.extend_from_slice(&integer.to_be_bytes()[8 - usize::from(width)..]);
}

/// The last group of a base64 value stays text, because it may be incomplete or padded.
fn count_base64_groups(text_length: usize) -> usize {
    text_length.saturating_sub(1) / 4
}

/// Appends the length and the bytes of `value`. Returns whether it is base64, and so stored in 6 bits per character.
fn pack_value(value: &str, output: &mut SmallVec<[u8; 256]>) -> bool {
    append_varint(output, value.len());
    let (start, group_count) = (output.len(), count_base64_groups(value.len()));
    let (groups, mut text) = value.as_bytes().split_at(4 * group_count);
    output.resize(start + 3 * group_count, 0);
    let is_base64 =
        value.len() >= MIN_BASE64_LENGTH && BASE64.decode_slice(groups, &mut output[start..]).is_ok();
    if !is_base64 {
        output.truncate(start);
        text = value.as_bytes();
    }
    output.extend_from_slice(text);
    is_base64
}

fn append_varint(output: &mut SmallVec<[u8; 256]>, integer: usize) {
    output.extend_from_slice(
        postcard::to_slice(&integer, &mut [0; 10]).expect("a varint has at most 10 bytes"),
    );
}

/// Appends the packed form to `output`. A delete marker has no `content`.
pub fn pack_record(stamp: &RecordStamp, content: Option<&ObjectContent>, output: &mut Vec<u8>) {
    let (time_width, has_revision) = (compute_width(stamp.modified_at.0), stamp.revision != stamp.version);
    let append_stamp = |output: &mut Vec<u8>| {
        append_integer(output, stamp.modified_at.0, time_width);
        codec::encode_into(&stamp.version, output);
        if has_revision {
            codec::encode_into(&stamp.revision, output);
        }
    };
    let flags = u8::from(content.is_some()) * HAS_CONTENT + u8::from(has_revision) * HAS_REVISION;
    output.push(flags | time_width << TIME_WIDTH_SHIFT);
    let Some(content) = content else { return append_stamp(output) };
    let (mut names, mut values) = (SmallVec::new(), SmallVec::new());
    for (name, value) in &content.metadata {
        append_varint(&mut names, 2 * name.len() + usize::from(pack_value(value, &mut values)));
        names.extend_from_slice(name.as_bytes());
    }
    let locations = LocationShape::find_uniform(&content.locations).unwrap_or(LocationShape::Mixed);
    codec::encode_into(
        &Shape { checksum_length: content.checksum.0.len(), locations, names: &names },
        output,
    );
    append_stamp(output);
    codec::encode_into(&content.size, output);
    output.extend_from_slice(&content.checksum.0);
    match locations {
        LocationShape::Mixed => codec::encode_into(&content.locations, output),
        LocationShape::Uniform { volume_width, .. } => content.locations.iter().for_each(|location| {
            append_integer(output, location.volume_id, volume_width);
            output.extend_from_slice(&location.blob_id.0);
        }),
    }
    output.extend_from_slice(&values);
}

/// Returns `record` after a zero, which no packed record starts with, and [`crate::ObjectVersion::relocated_bytes`].
pub fn prepend_relocated_bytes(relocated_bytes: &[u8], record: &[u8]) -> Vec<u8> {
    [&codec::encode(&(0u8, relocated_bytes.len())), relocated_bytes, record].concat()
}

/// Inverts [`prepend_relocated_bytes`]. For a plain packed record, the first result is empty.
#[inline]
pub fn split_relocated_bytes(bytes: &[u8]) -> Result<(&[u8], &[u8]), DecodeError> {
    bytes.strip_prefix(&[0]).map_or(Ok((&[], bytes)), codec::decode_prefix)
}

/// The bytes that remain to be decoded.
#[derive(Clone, Copy)]
struct Input<'a>(&'a [u8]);

fn describe_error(reason: impl std::fmt::Debug) -> DecodeError {
    codec::describe_error::<Record>(reason)
}

impl<'a> Input<'a> {
    #[inline]
    fn take_field<T: Deserialize<'a>>(&mut self) -> Result<T, DecodeError> {
        let field;
        (field, self.0) = codec::decode_prefix(self.0)?;
        Ok(field)
    }

    #[inline]
    fn take_bytes(&mut self, length: usize) -> Result<&'a [u8], DecodeError> {
        self.0.split_off(..length).ok_or_else(|| describe_error(format_args!("{length} bytes are truncated")))
    }

    #[inline]
    fn take_integer(&mut self, width: u8) -> Result<u64, DecodeError> {
        if !(1..=8).contains(&width) {
            return Err(describe_error(format_args!("an integer has {width} bytes; expected 1 to 8")));
        }
        Ok(self.take_bytes(width.into())?.iter().fold(0, |integer, &byte| integer << 8 | u64::from(byte)))
    }

    fn take_size_and_checksum(&mut self, shape: Shape<'_>) -> Result<(u64, HexBytes), DecodeError> {
        Ok((self.take_field()?, self.take_bytes(shape.checksum_length)?.into()))
    }

    fn take_locations(&mut self, shape: Shape<'_>) -> Result<Vec<Location>, DecodeError> {
        let LocationShape::Uniform { count, volume_width, blob_length } = shape.locations else {
            return self.take_field();
        };
        let mut locations = Vec::with_capacity(self.0.len().min(count.into()));
        for _ in 0..count {
            let volume_id = self.take_integer(volume_width)?;
            let blob_id = self.take_bytes(blob_length.into())?.into();
            locations.push(Location { volume_id, blob_id, offset: None, length: None });
        }
        Ok(locations)
    }

    /// Takes `length` bytes of text, of which `group_count` groups of four are stored as three.
    fn take_text(&mut self, length: usize, group_count: usize) -> Result<String, DecodeError> {
        let (groups, remainder) = self.take_bytes(length - group_count)?.split_at(3 * group_count);
        let mut text = vec![0; length];
        let encoded_length = BASE64.encode_slice(groups, &mut text).map_err(describe_error)?;
        text[encoded_length..].copy_from_slice(remainder);
        String::from_utf8(text).map_err(|error| describe_error(error.utf8_error()))
    }

    fn take_metadata(&mut self, shape: Shape<'_>) -> Result<BTreeMap<String, String>, DecodeError> {
        let (mut names, mut metadata) = (Input(shape.names), BTreeMap::new());
        while !names.0.is_empty() {
            let (name_tag, length): (usize, usize) = (names.take_field()?, self.take_field()?);
            let group_count = if name_tag % 2 == 1 { count_base64_groups(length) } else { 0 };
            metadata.insert(names.take_text(name_tag / 2, 0)?, self.take_text(length, group_count)?);
        }
        Ok(metadata)
    }
}

/// A packed record, decoded up to its content. The content of a delete marker decodes as empty.
#[derive(Clone, Copy)]
pub struct PackedRecord<'a> {
    pub stamp: RecordStamp,
    content: Option<(Shape<'a>, Input<'a>)>,
}

impl<'a> PackedRecord<'a> {
    pub fn parse_bytes(bytes: &'a [u8]) -> Result<PackedRecord<'a>, DecodeError> {
        let mut input = Input(bytes);
        let flags: u8 = input.take_field()?;
        let shape = (flags & HAS_CONTENT != 0).then(|| input.take_field()).transpose()?;
        let modified_at = Timestamp(input.take_integer(flags >> TIME_WIDTH_SHIFT)?);
        let version = input.take_field()?;
        let revision = if flags & HAS_REVISION != 0 { input.take_field()? } else { version };
        let stamp = RecordStamp { version, revision, modified_at };
        Ok(PackedRecord { stamp, content: shape.map(|shape| (shape, input)) })
    }

    pub fn is_delete_marker(&self) -> bool {
        self.content.is_none()
    }

    /// Returns `None` for a delete marker.
    #[inline]
    pub fn decode_size(&self) -> Result<Option<u64>, DecodeError> {
        self.content.map(|(_, mut input)| input.take_field()).transpose()
    }

    pub fn decode_size_and_checksum(&self) -> Result<(u64, HexBytes), DecodeError> {
        let Some((shape, mut input)) = self.content else { return Ok(Default::default()) };
        input.take_size_and_checksum(shape)
    }

    /// Estimates the memory that the decoded content owns, without decoding it.
    pub fn estimate_content_bytes(&self) -> Result<usize, DecodeError> {
        let Some((shape, mut input)) = self.content else { return Ok(0) };
        let location_count: u16 = match shape.locations {
            LocationShape::Uniform { count, .. } => count,
            LocationShape::Mixed => input.take_size_and_checksum(shape).and_then(|_| input.take_field())?,
        };
        let metadata_bytes = shape.names.len() * size_of::<String>();
        Ok(usize::from(location_count) * size_of::<Location>() + metadata_bytes + input.0.len())
    }

    pub fn decode_locations(&self) -> Result<Vec<Location>, DecodeError> {
        let Some((shape, mut input)) = self.content else { return Ok(Vec::new()) };
        input.take_size_and_checksum(shape)?;
        input.take_locations(shape)
    }

    /// Passes the volume of each location to `visit`. Uniform locations need no allocation.
    #[inline]
    pub fn visit_volume_ids(&self, mut visit: impl FnMut(u64)) -> Result<(), DecodeError> {
        let Some((shape, mut input)) = self.content else { return Ok(()) };
        input.take_field::<u64>()?;
        input.take_bytes(shape.checksum_length)?;
        let LocationShape::Uniform { count, volume_width, blob_length } = shape.locations else {
            input.take_locations(shape)?.iter().for_each(|location| visit(location.volume_id));
            return Ok(());
        };
        for _ in 0..count {
            visit(input.take_integer(volume_width)?);
            input.take_bytes(blob_length.into())?;
        }
        Ok(())
    }

    pub fn decode_content(&self) -> Result<ObjectContent, DecodeError> {
        let Some((shape, mut input)) = self.content else { return Ok(ObjectContent::default()) };
        let (size, checksum) = input.take_size_and_checksum(shape)?;
        let (locations, metadata) = (input.take_locations(shape)?, input.take_metadata(shape)?);
        match input.0.len() {
            0 => Ok(ObjectContent { size, checksum, locations, metadata }),
            length => Err(describe_error(format_args!("{length} bytes follow the content"))),
        }
    }
}

impl Record {
    pub fn pack_bytes(&self) -> Vec<u8> {
        let (&Record { version, revision, modified_at, .. }, mut bytes) = (self, Vec::new());
        pack_record(&RecordStamp { version, revision, modified_at }, Some(&self.content), &mut bytes);
        bytes
    }

    pub fn unpack_bytes(bytes: &[u8]) -> Result<Record, DecodeError> {
        let record = PackedRecord::parse_bytes(bytes)?;
        let RecordStamp { version, revision, modified_at } = record.stamp;
        Ok(Record { version, revision, modified_at, content: record.decode_content()? })
    }
}
