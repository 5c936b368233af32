//! The columns of the table of operations.

use serde::Serialize;

use crate::limits::{
    MAX_PAGE_ENTRIES, MAX_REQUEST_CONTENT_BYTES, validate_bucket_name, validate_key, validate_range,
};
use crate::{Error, Position, RequestId, SLOT_COUNT, ShardRequest, codec};

pub(super) const LIST_ENTRY_BYTES: usize = 128;

/// What an operation reads or changes. Memory is shared fairly among buckets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target<'a> {
    /// A bucket, a key, and the request ID that the operation carries.
    Key(&'a str, &'a str, Option<&'a RequestId>),
    Bucket(&'a str),
    /// All buckets.
    Catalog,
    Cluster,
}

impl<'a> Target<'a> {
    #[inline]
    pub fn get_bucket(self) -> Option<&'a str> {
        match self {
            Target::Key(bucket, ..) | Target::Bucket(bucket) => Some(bucket),
            Target::Catalog | Target::Cluster => None,
        }
    }

    #[inline]
    pub fn get_key(self) -> Option<&'a str> {
        if let Target::Key(_, key, _) = self { Some(key) } else { None }
    }

    pub(super) fn validate(self) -> Result<(), Error> {
        self.get_bucket().map_or(Ok(()), validate_bucket_name)?;
        self.get_key().map_or(Ok(()), validate_key)?;
        let Target::Key(bucket, key, Some(request_id)) = self else { return Ok(()) };
        validate_range("UUID version of request_id", request_id.uuid.get_version_num(), 7, 7)?;
        if request_id.bucket != bucket || request_id.key != key {
            // Bounds the length of the message.
            Target::Key(&request_id.bucket, &request_id.key, None).validate()?;
            return Err(Error::invalid_argument(format!(
                "request_id names bucket {:?} and key {:?}; expected bucket {bucket:?} and key {key:?}",
                request_id.bucket, request_id.key
            )));
        }
        Ok(())
    }
}

/// How a client of proxies sends an operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProxyRouting {
    /// With a hash of its bucket and key, which stands for the shard that the client does not know.
    ByKey,
    Any,
    /// It has no request ID, so it is not sent again once a proxy may have executed it.
    Unrepeatable,
    /// Part of an operator's command, which a proxy serves even while it is not ready.
    Command,
    /// The result can exceed the size limit of a response, so the client requests each page.
    Paged,
}

/// The memory that an operation takes in a client while it runs, beyond a fixed overhead.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OperationMemory {
    /// What the operation owns.
    pub request_bytes: usize,
    /// With `request_bytes`, the cost that counts toward a client's `max_outstanding_bytes`.
    pub typical_result_bytes: usize,
    /// The upper bound that an HTTP or gRPC server reserves.
    pub max_result_bytes: usize,
}

impl OperationMemory {
    /// The state of an operation, its call and its copy.
    pub const TYPICAL_OVERHEAD_BYTES: usize = 1 << 10;
    /// The same with a result other than a large record or a page.
    pub const MAX_OVERHEAD_BYTES: usize = 3 << 10;

    pub(super) const NONE: Self = Self::from_request(0);
    /// The calls to the stripes of a bucket.
    pub(super) const STRIPE_CALLS: Self = Self { max_result_bytes: 256 << 10, ..Self::NONE };
    /// A page with locations and metadata, and the scans of one round.
    pub(super) const CONTENT_PAGE: Self = Self {
        request_bytes: 0,
        typical_result_bytes: MAX_PAGE_ENTRIES as usize * 4 * LIST_ENTRY_BYTES,
        max_result_bytes: 10 << 20,
    };
    /// Such a page from one shard.
    pub(super) const PART_PAGE: Self =
        Self { max_result_bytes: Self::CONTENT_PAGE.max_result_bytes / 4, ..Self::CONTENT_PAGE };
    /// Such a page whose entries also have their keys.
    pub(super) const BULK_PAGE: Self = Self { max_result_bytes: 4 << 20, ..Self::CONTENT_PAGE };
    pub(super) const STATUS: Self = Self { max_result_bytes: 10 << 20, ..Self::NONE };
    pub(super) const BUCKET_PAGE: Self = Self { max_result_bytes: 2 << 20, ..Self::NONE };
    /// `list_buckets` without pages takes 250 bytes per bucket. This exceeds any share, so one runs at a time.
    pub(super) const CATALOG: Self = Self { max_result_bytes: 1 << 30, ..Self::NONE };

    pub(super) const fn from_request(request_bytes: usize) -> Self {
        Self { request_bytes, typical_result_bytes: 0, max_result_bytes: 0 }
    }
}

/// Defines one method of `Operation` for each column, so a caller evaluates only the column that it needs.
macro_rules! define_operation_table {
    ($($($variant:ident $fields:tt)|+ =>
        $name:expr, $access:expr, $routing:expr, $target:expr, $memory:expr, $validation:expr;
    )*) => {
        #[allow(unused_variables, reason = "each column uses some of a row's fields")]
        impl Operation {
            pub fn get_name(&self) -> &'static str {
                match self { $($(Self::$variant $fields)|+ => $name,)* }
            }

            pub fn get_access(&self) -> Access {
                use Access::*;
                match self { $($(Self::$variant $fields)|+ => $access,)* }
            }

            pub fn get_proxy_routing(&self) -> ProxyRouting {
                use ProxyRouting::*;
                match self { $($(Self::$variant $fields)|+ => $routing,)* }
            }

            #[inline]
            pub fn get_target(&self) -> Target<'_> {
                use Target::*;
                match self { $($(Self::$variant $fields)|+ => $target,)* }
            }

            pub fn estimate_memory(&self) -> OperationMemory {
                use OperationMemory as Memory;
                let mut memory = match self { $($(Self::$variant $fields)|+ => $memory,)* };
                memory.request_bytes += self.get_target().get_key().map_or(0, str::len);
                memory
            }

            pub fn validate(&self) -> Result<(), Error> {
                self.get_target().validate()?;
                match self { $($(Self::$variant $fields)|+ => $validation,)* }
            }
        }
    };
}
pub(super) use define_operation_table;

pub(super) fn validate_page_size(parameter: &str, entry_count: Option<u32>) -> Result<(), Error> {
    validate_range(parameter, entry_count.unwrap_or(1), 1, MAX_PAGE_ENTRIES)
}

pub(super) fn validate_encoded_size(content: &(impl Serialize + ?Sized)) -> Result<(), Error> {
    validate_range(
        "encoded request size in bytes",
        codec::encode(content).len(),
        0,
        MAX_REQUEST_CONTENT_BYTES,
    )
}

pub(super) fn validate_shard_call(request: &ShardRequest) -> Result<(), Error> {
    validate_encoded_size(request)?;
    // No shard would ever accept a position outside the key space.
    if let Some(position) = request.get_position()
        && !(Position::from_slot(0)..Position::from_slot(SLOT_COUNT)).contains(position)
    {
        let start = &position.0[..position.0.len().min(16)];
        return Err(Error::invalid_argument(format!(
            "position starts with {start:?}; expected one within the key space"
        )));
    }
    Ok(())
}
