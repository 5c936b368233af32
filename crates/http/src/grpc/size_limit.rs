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

/// Returns the message of a request's whole body.
pub(super) fn get_single_message(frame: &[u8]) -> Result<&[u8], Error> {
    let Some((&[0, length @ ..], message)) = frame.split_first_chunk::<FRAME_HEADER_BYTES>() else {
        return Err(Error::invalid_argument("request lacks the header of an uncompressed message"));
    };
    let (declared_bytes, body_bytes) = (u32::from_be_bytes(length), message.len());
    if body_bytes != declared_bytes as usize {
        return Err(Error::invalid_argument(format!(
            "request has {body_bytes} bytes after its header; expected one message of {declared_bytes} bytes"
        )));
    }
    Ok(message)
}

/// Yields the number of each field, and its content if it is length-delimited. Ends where the decoder would fail.
pub(super) fn iter_fields(mut message: &[u8]) -> impl Iterator<Item = (u32, &[u8])> {
    std::iter::from_fn(move || match decode_key(&mut message).ok()? {
        (tag, WireType::LengthDelimited) => {
            let length = decode_varint(&mut message).ok()?;
            Some((tag, message.split_off(..usize::try_from(length).ok()?)?))
        }
        (tag, wire_type) => {
            skip_field(wire_type, tag, &mut message, DecodeContext::default()).ok().map(|()| (tag, &[][..]))
        }
    })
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
