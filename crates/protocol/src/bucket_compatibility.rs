//! Translates between descriptors and the messages and rows of 0.3.0, which hold only a bucket's status.
//!
//! Whatever those can express is still sent and stored in their form. Anything else requires cluster version 7,
//! and a leader proposes no such row before that.

use crate::codec::{self, DecodeError, Tagged};
use crate::{
    BucketCommand, BucketDescriptor, BucketId, BucketLayout, BucketRequest, BucketState, BucketStatus,
    DescriptorPage, Reconciliation, ShardRequest,
};

/// No deletion has this attempt, so [`ShardRequest::SetBucketState`] uses it for two other commands.
pub const PROBE_ATTEMPT: u64 = 0;
const PROBE_EMPTINESS: BucketStatus = BucketStatus { attempt: PROBE_ATTEMPT, state: BucketState::Fenced };
const EXTEND_RETENTION: BucketStatus = BucketStatus { attempt: PROBE_ATTEMPT, state: BucketState::Open };

impl BucketDescriptor {
    pub fn has_only_status(&self) -> bool {
        *self == self.status.into()
    }

    pub fn encode_row(&self, bucket_id: BucketId) -> Vec<u8> {
        let mut value = codec::encode_stored(&(bucket_id, self.status));
        if !self.has_only_status() {
            codec::encode_stored_into(&Tagged(self.clone()), &mut value);
        }
        value
    }

    pub fn decode_row(value: &[u8]) -> Result<(BucketId, BucketDescriptor), DecodeError> {
        let ((bucket_id, status), remainder): ((_, BucketStatus), _) = codec::decode_prefix(value)?;
        Ok((
            bucket_id,
            if remainder.is_empty() { status.into() } else { codec::decode::<Tagged<_>>(remainder)?.0 },
        ))
    }
}

impl From<BucketRequest> for ShardRequest {
    fn from(request: BucketRequest) -> ShardRequest {
        let BucketStatus { attempt, state } = match &request.command {
            BucketCommand::ProbeEmptiness => PROBE_EMPTINESS,
            BucketCommand::ExtendRetention => EXTEND_RETENTION,
            BucketCommand::MergeDescriptor(descriptor) if descriptor.has_only_status() => descriptor.status,
            _ => return ShardRequest::Bucket(Box::new(request)),
        };
        ShardRequest::SetBucketState { position: request.position, layout: request.layout, attempt, state }
    }
}

impl BucketCommand {
    /// Translates the fields of [`ShardRequest::SetBucketState`].
    pub fn from_state_change(attempt: u64, state: BucketState) -> BucketCommand {
        match (BucketStatus { attempt, state }) {
            PROBE_EMPTINESS => BucketCommand::ProbeEmptiness,
            EXTEND_RETENTION => BucketCommand::ExtendRetention,
            status => BucketCommand::MergeDescriptor(status.into()),
        }
    }
}

impl Reconciliation {
    /// Replaces `page` below cluster version 7.
    pub fn set_deletions<'a>(
        &mut self,
        descriptors: impl Iterator<Item = &'a (BucketLayout, BucketDescriptor)>,
    ) {
        self.deletions = descriptors
            .map(|(layout, BucketDescriptor { status, .. })| (*layout, status.attempt, status.state))
            .collect();
    }

    /// Returns `page`, or the translation of `deletions`.
    pub fn take_page(&mut self) -> DescriptorPage {
        let translate_deletion = |(layout, attempt, state)| (layout, BucketStatus { attempt, state }.into());
        self.page.descriptors.extend(self.deletions.drain(..).map(translate_deletion));
        std::mem::take(&mut self.page)
    }
}
