//! What a log line needs of an operation after the client has taken it.

use arrayvec::ArrayString;
use zonemeta_protocol::Operation;
use zonemeta_protocol::limits::MAX_BUCKET_NAME_BYTES;

#[derive(Clone, Copy, Debug)]
pub struct OperationLabel {
    pub name: &'static str,
    /// Not validated yet.
    pub bucket: ArrayString<MAX_BUCKET_NAME_BYTES>,
}

impl OperationLabel {
    /// Returns `None` for an operation without a bucket, or with a name that is too long.
    #[inline]
    pub fn from_operation(operation: &Operation) -> Option<OperationLabel> {
        let bucket = ArrayString::from(operation.get_target().get_bucket()?).ok()?;
        Some(OperationLabel { name: operation.get_name(), bucket })
    }
}
