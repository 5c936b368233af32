//! The encoding of operations and their outputs between a client and a proxy.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{self, DecodeError};
use crate::{GarbageEntry, GarbagePage, ObjectSummary, Operation, Outcome, Page, UploadPage, UploadSummary};

/// An operation can contain a request, so a request that contained a decoded operation could nest without limit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodedOperation(Bytes);

impl EncodedOperation {
    pub fn new(operation: &Operation) -> EncodedOperation {
        EncodedOperation(codec::encode_message(&ForwardedOperation(operation)).into())
    }

    pub fn decode_operation(&self) -> Result<Operation, DecodeError> {
        codec::decode_message(&self.0)
    }
}

/// Tagged only where a proxy of version 6 must refuse it.
struct ForwardedOperation<'a>(&'a Operation);

impl Serialize for ForwardedOperation<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if !crate::version_6::has_operation(self.0) {
            codec::request_tagging();
        }
        self.0.serialize(serializer)
    }
}

// The types' own implementations are for JSON. They omit or tag fields, which a positional encoding cannot.

#[derive(Serialize, Deserialize)]
#[serde(remote = "Page")]
pub(crate) struct BinaryPage {
    objects: Vec<ObjectSummary>,
    common_prefixes: Vec<String>,
    next_continuation_token: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "UploadPage")]
pub(crate) struct BinaryUploadPage {
    uploads: Vec<UploadSummary>,
    common_prefixes: Vec<String>,
    next_continuation_token: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "GarbagePage")]
pub(crate) struct BinaryGarbagePage {
    entries: Vec<GarbageEntry>,
    next_continuation_token: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Outcome")]
pub(crate) enum BinaryOutcome {
    Committed { version: u64, revision: u64 },
    NotCommitted,
    Expired,
}
