//! Bounds the memory of a gRPC request before it is decoded.

use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use zonemeta_protocol::Error;
use zonemeta_protocol::limits::MAX_LOCATION_COUNT;

/// The compression flag and the length.
pub(super) const FRAME_HEADER_BYTES: usize = 5;
/// An empty repeated field takes 2 bytes encoded, and up to 250 decoded. This covers the locations and metadata
/// of the largest record.
const MAX_FIELD_COUNT: usize = 2 * MAX_LOCATION_COUNT;
/// In all requests of a batch together.
const MAX_BATCH_FIELD_COUNT: usize = 200_000;

pub(super) fn validate_field_counts(message: &[u8], is_batch: bool) -> Result<(), Error> {
    if message.len() <= MAX_FIELD_COUNT {
        return Ok(());
    }
    let validate_count = |fields: &mut dyn Iterator<Item = (u32, &[u8])>, limit| match fields.nth(limit) {
        Some(_) => {
            Err(Error::invalid_argument(format!("request has more than {limit} fields and list elements")))
        }
        None => Ok(()),
    };
    validate_count(&mut iter_fields(message), MAX_FIELD_COUNT)?;
    validate_count(
        &mut iter_fields(message).filter(|_| is_batch).flat_map(|(_, request)| iter_fields(request)),
        MAX_BATCH_FIELD_COUNT,
    )
}

/// Returns the size of the message that follows.
pub(super) fn parse_frame_header(header: [u8; FRAME_HEADER_BYTES]) -> Result<usize, Error> {
    match header {
        [0, length @ ..] => Ok(u32::from_be_bytes(length) as usize),
        [flag, ..] => {
            Err(Error::invalid_argument(format!("a message has the compression flag {flag}; expected 0")))
        }
    }
}

/// Returns the message of a request's whole body.
pub(super) fn get_single_message(frame: &[u8]) -> Result<&[u8], Error> {
    let Some((&header, message)) = frame.split_first_chunk() else {
        return Err(Error::invalid_argument("request lacks the header of a message"));
    };
    let (declared_bytes, body_bytes) = (parse_frame_header(header)?, message.len());
    if body_bytes != declared_bytes {
        return Err(Error::invalid_argument(format!(
            "request has {body_bytes} bytes after its header; expected one message of {declared_bytes} bytes"
        )));
    }
    Ok(message)
}

/// Yields the number of each field, and its encoded value without a length. Ends where the decoder would fail.
pub(super) fn iter_fields(message: &[u8]) -> Fields<'_> {
    Fields(message)
}

pub(super) struct Fields<'a>(&'a [u8]);

impl Fields<'_> {
    /// Stays false after a malformed field.
    pub fn is_at_end(&self) -> bool {
        self.0.is_empty()
    }
}

impl<'a> Iterator for Fields<'a> {
    type Item = (u32, &'a [u8]);

    fn next(&mut self) -> Option<Self::Item> {
        // The decoder would allocate an error.
        let mut rest = Some(self.0).filter(|rest| !rest.is_empty())?;
        let (tag, wire_type) = decode_key(&mut rest).ok()?;
        let length = if wire_type == WireType::LengthDelimited {
            usize::try_from(decode_varint(&mut rest).ok()?).ok()?
        } else {
            let mut end = rest;
            skip_field(wire_type, tag, &mut end, DecodeContext::default()).ok()?;
            rest.len() - end.len()
        };
        let value = rest.split_off(..length)?;
        self.0 = rest;
        Some((tag, value))
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;

    use super::*;
    use crate::grpc::proto::{BatchPutRequest, PutObjectRequest};

    fn encode_batch(request_count: usize, location_count: usize) -> Vec<u8> {
        let request =
            PutObjectRequest { locations: vec![Default::default(); location_count], ..Default::default() };
        let batch = BatchPutRequest { requests: vec![request; request_count], timeout_ms: Some(1) };
        let message = batch.encode_to_vec();
        [&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat()
    }

    #[test]
    fn reject_a_second_message() {
        let body = [encode_batch(0, 0), encode_batch(MAX_FIELD_COUNT, 0)].concat();
        assert!(get_single_message(&body).unwrap_err().message.contains("expected one message"));
    }

    #[test]
    fn limit_the_fields_of_a_batch() {
        assert_eq!(validate_field_counts(&encode_batch(1000, 200)[FRAME_HEADER_BYTES..], true), Ok(()));
        assert!(validate_field_counts(&encode_batch(1000, 201)[FRAME_HEADER_BYTES..], true).is_err());
        assert!(
            validate_field_counts(&encode_batch(MAX_FIELD_COUNT, 0)[FRAME_HEADER_BYTES..], true).is_err()
        );
    }
}
