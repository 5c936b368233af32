//! The fields of a request that admission control needs, read without decoding or allocating.

use xxhash_rust::xxh3::xxh3_64;

use crate::{BucketId, Position, ShardId, ShardRequest};

/// The unit of fairness: the requests of one bucket to one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Flow {
    pub shard_id: ShardId,
    /// 0 for a request without a position, and for a quota check.
    pub bucket_id: BucketId,
}

impl Flow {
    pub fn new(shard_id: ShardId, request: &ShardRequest) -> Flow {
        let position = request.get_position().filter(|_| !request.is_quota_check()).and_then(Position::split);
        Flow { shard_id, bucket_id: position.map_or(BucketId(0), |(_, bucket_id, _)| bucket_id) }
    }
}

/// The start of an encoded [`crate::Request`] that has a position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestHeader {
    pub id: u64,
    pub timeout_ms: u32,
    pub flow: Flow,
    /// For a scan, a hash of its start without the slot. The first scans of one listing share it.
    pub listing_hash: Option<u32>,
}

/// The index of `ShardRequest::Scan`.
const SCAN_VARIANT_INDEX: u64 = 3;
/// The index of `RequestBody::Shard`.
const SHARD_BODY_INDEX: u64 = 0;
/// The encoding of each variant of [`ShardRequest`] below this index starts with a position.
const POSITIONED_VARIANT_COUNT: u64 = 6;

impl RequestHeader {
    /// Returns `None` for a tagged request, and for one without a position. A result does not imply that `payload` decodes.
    #[inline]
    pub fn parse(mut payload: &[u8]) -> Option<RequestHeader> {
        if crate::codec::is_tagged(payload) {
            return None;
        }
        let mut take_field = || take_varint(&mut payload);
        let (id, timeout_ms) = (take_field()?, take_field()?.try_into().ok()?);
        take_field().filter(|&index| index == SHARD_BODY_INDEX)?;
        let shard_id = ShardId(take_field()?);
        let variant_index = take_field().filter(|&index| index < POSITIONED_VARIANT_COUNT)?;
        let position_bytes = usize::try_from(take_field()?).ok()?;
        let after_slot = payload.get(size_of::<u16>()..position_bytes)?;
        let bucket_id = BucketId(u32::from_be_bytes(*after_slot.first_chunk()?));
        let listing_hash = (variant_index == SCAN_VARIANT_INDEX).then(|| xxh3_64(after_slot) as u32);
        Some(RequestHeader { id, timeout_ms, flow: Flow { shard_id, bucket_id }, listing_hash })
    }
}

/// Returns the ID of the [`crate::Request`] whose encoding starts with `prefix`.
pub fn parse_request_id(mut prefix: &[u8]) -> Option<u64> {
    match crate::codec::is_tagged(prefix) {
        true => crate::codec::decode_first_field(prefix, "id"),
        false => take_varint(&mut prefix),
    }
}

#[inline]
fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *bytes.split_off_first()?;
        value |= u64::from(byte & 0x7F) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Condition, Mutation, PositionRange, Request, RequestBody, ScanRequest, Uuid, WriteRequest, codec,
    };

    #[test]
    fn parse_the_id_from_the_start_of_either_encoding() {
        for id in [0, 127, 128, 1 << 40, u64::MAX] {
            let request = Request {
                id,
                timeout_ms: 1,
                body: RequestBody::ListCachedBuckets { start_after: "a".into(), after_version: 0 },
            };
            let (positional, tagged) = (codec::encode(&request), codec::encode_message(&request));
            assert!(codec::is_tagged(&tagged));
            assert_eq!([&positional[..], &tagged[..16]].map(parse_request_id), [Some(id); 2]);
        }
    }

    #[test]
    fn parse_the_same_fields_as_the_decoder() {
        let (position, uuid) = (Position::new(7, BucketId(0x0102_0304), &[b'k'; 200]), Uuid::max());
        let position_bytes = position.0.clone();
        let range = PositionRange { start: position.clone(), end: Position::from_slot(8) };
        let requests = [
            ShardRequest::Get { position: position.clone() },
            ShardRequest::GetOutcome { position: position.clone(), uuid },
            ShardRequest::Scan(ScanRequest {
                range,
                prefix_length: 0,
                delimiter: "/".into(),
                max_entries: 1,
                max_content_bytes: 0,
                kind: Default::default(),
            }),
            ShardRequest::Write(WriteRequest {
                position,
                uuid,
                condition: Condition::None,
                mutation: Mutation::Delete,
                version_base: 0,
                is_versioned: false,
                signature: Default::default(),
                is_recreated: false,
                bucket_created_at_s: 0,
            }),
        ];
        for (request, id) in requests.into_iter().zip([0, 127, 128, u64::MAX]) {
            let flow = Flow { shard_id: ShardId(id), bucket_id: BucketId(0x0102_0304) };
            assert_eq!(Flow::new(flow.shard_id, &request), flow);
            let listing_hash =
                matches!(request, ShardRequest::Scan(_)).then(|| xxh3_64(&position_bytes[2..]) as u32);
            let body = RequestBody::Shard(flow.shard_id, request);
            let payload = codec::encode(&Request { id, timeout_ms: u32::MAX, body });
            assert_eq!(
                RequestHeader::parse(&payload),
                Some(RequestHeader { id, timeout_ms: u32::MAX, flow, listing_hash })
            );
            assert!((0..200).all(|length| RequestHeader::parse(&payload[..length]).is_none()));
        }
    }

    #[test]
    fn separate_a_quota_check_from_the_flow_of_its_bucket() {
        use crate::BucketCommand::{GetQuotaUsage, GetUsage, StartQuotaCheck, StoreQuotaVerdict};
        let (position, layout) =
            (Position::new(0, BucketId(7), &[]), crate::BucketLayout::new(BucketId(7), 1));
        let commands = [
            GetUsage { min_count_era: 0 },
            GetQuotaUsage { min_count_era: 0 },
            StartQuotaCheck,
            StoreQuotaVerdict(Box::default()),
        ];
        let requests = commands
            .map(|command| crate::BucketRequest { position: position.clone(), layout, command }.into());
        assert_eq!(requests.map(|request| Flow::new(ShardId(1), &request).bucket_id.0), [7, 0, 0, 0]);
    }

    #[test]
    fn ignore_requests_without_a_position() {
        let bodies = [
            RequestBody::GetCachedBucket { name: "\0".repeat(100) },
            RequestBody::Shard(ShardId(1), ShardRequest::StartVerification),
            RequestBody::Shard(ShardId(1), ShardRequest::Get { position: Position::default() }),
        ];
        for body in bodies {
            assert_eq!(RequestHeader::parse(&codec::encode(&Request { id: 1, timeout_ms: 1, body })), None);
        }
        assert_eq!(RequestHeader::parse(&[0xFF; 100]), None);
    }
}
