//! Finds the names of the bucket IDs in a page of a partition.

use std::collections::{BTreeMap, BTreeSet};

use zonemeta_protocol::{BucketId, CatalogQuery, ControlResponse, Error, Partition, Reply};

use super::context::Context;
use super::replies::expect_control_response;
use crate::errors::build_protocol_error;
use crate::routing::call::Failure;

#[derive(Default)]
pub(super) struct BucketNames(BTreeMap<BucketId, String>);

impl BucketNames {
    pub fn from_partition(partition: &Partition) -> BucketNames {
        BucketNames(
            partition.bucket.iter().map(|bucket| (bucket.layout.bucket_id, bucket.name.clone())).collect(),
        )
    }

    /// If a name is missing, starts a call for all of them, whose result is for [`BucketNames::from_reply`], and returns true.
    pub fn request_missing_names(
        &self,
        context: &mut Context,
        bucket_ids: impl Iterator<Item = BucketId>,
    ) -> bool {
        let bucket_ids = Vec::from_iter(BTreeSet::from_iter(bucket_ids));
        let is_missing = bucket_ids.iter().any(|bucket_id| !self.0.contains_key(bucket_id));
        if is_missing {
            context.start_call(0, CatalogQuery::FindNames { bucket_ids }.into());
        }
        is_missing
    }

    pub fn from_reply(reply: Result<Reply, Failure>) -> Result<BucketNames, Error> {
        match expect_control_response(reply)? {
            ControlResponse::Names(names) => Ok(BucketNames(names.into_iter().collect())),
            _ => Err(build_protocol_error("Names")),
        }
    }

    /// Returns `None` for a bucket that is purged, or that a recovery of the controller has lost.
    pub fn find_name(&self, bucket_id: BucketId) -> Option<&str> {
        self.0.get(&bucket_id).map(String::as_str)
    }
}
