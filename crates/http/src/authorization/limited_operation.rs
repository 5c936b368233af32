//! The operations of a named credential for which a bucket's name in the request is not enough.

use std::time::Instant;

use zonemeta_client::{Client, Options, find_garbage_bucket_id};
use zonemeta_protocol::limits::MAX_PAGE_ENTRIES;
use zonemeta_protocol::{
    BucketId, BucketPage, ControlRequest, ControlResponse, Error, ErrorCode, Grant, Operation, Output,
    Partition, Scope,
};

use super::Caller;
use super::directory::{build_reply_error, call_controller};

impl Caller {
    /// Requires that [`Caller::authorize_operation`] has returned [`super::Execution::Limited`].
    pub async fn execute_limited_operation(
        &self,
        client: &Client,
        mut operation: Operation,
        options: Options,
    ) -> Result<Output, Error> {
        let (name, directory) = self.credential.as_ref().expect("only a named credential is limited");
        let (grant, started_at) = (directory.find_grant(name)?, Instant::now());
        operation.validate()?;
        let mut binding = None;
        match operation.find_scope()? {
            _ if grant.has_all_buckets => {}
            Scope::BucketList => return list_buckets(client, &grant, operation, options).await,
            Scope::Partition(bucket) => {
                let bucket_ids = vec![bucket.layout.bucket_id];
                if !find_foreign_ids(client, &grant, &bucket.name, bucket_ids, options).await?.is_empty() {
                    let message = format!("the bucket {:?} of the partition does not exist", bucket.name);
                    return Err(Error::new(ErrorCode::NoSuchBucket, message));
                }
                // A partition can also cover the other buckets of its name.
                binding = grant.bindings.get(&bucket.name).cloned();
            }
            _ => {
                let Operation::AcknowledgeGarbage { bucket, garbage_ids } = &mut operation else {
                    return Err(self.build_cluster_denial(operation.get_name()));
                };
                let bucket_ids =
                    garbage_ids.iter().filter_map(|id| find_garbage_bucket_id(bucket, id)).collect();
                let foreign_ids = find_foreign_ids(client, &grant, bucket, bucket_ids, options).await?;
                // No error, because the repetition of an acknowledgement can follow the purge of its bucket.
                garbage_ids.retain(|id| {
                    find_garbage_bucket_id(bucket, id).is_none_or(|id| !foreign_ids.contains(&id))
                });
            }
        }
        let waiting_partition = match &operation {
            Operation::ReadChanges(read) => Some(Partition::decode(&read.partition)?),
            _ => None,
        };
        if let Some(binding) = binding {
            operation = Operation::Bound { binding, operation: Box::new(operation) };
        }
        let options = Options { timeout: options.timeout.saturating_sub(started_at.elapsed()), ..options };
        let output = tokio::select! {
            biased;
            output = client.execute(operation, options) => output?,
            () = self.wait_for_revocation(), if waiting_partition.is_some() => {
                return Err(directory.find_grant(name).err().unwrap_or_else(build_reply_error));
            }
        };
        // The grant may have ended during the wait for a change.
        match waiting_partition.map(|partition| partition.bucket) {
            Some(Some(bucket)) => self.authorize_bucket(&*directory.find_grant(name)?, &bucket.name)?,
            Some(None) if !directory.find_grant(name)?.has_all_buckets => {
                return Err(self.build_cluster_denial("this read_changes"));
            }
            _ => {}
        }
        Ok(output)
    }
}

/// Returns those of `bucket_ids` that are not among the buckets of `name` that `grant` covers.
async fn find_foreign_ids(
    client: &Client,
    grant: &Grant,
    name: &str,
    mut bucket_ids: Vec<BucketId>,
    options: Options,
) -> Result<Vec<BucketId>, Error> {
    let binding = grant.bindings.get(name);
    bucket_ids.retain(|bucket_id| binding.is_none_or(|binding| !binding.bucket_ids.contains(bucket_id)));
    if !bucket_ids.is_empty() && binding.is_none_or(|binding| binding.min_next_id.is_some()) {
        let request = ControlRequest::GetBucket { name: name.to_owned() };
        let ControlResponse::Entry(entry) = call_controller(client, request, options).await? else {
            return Err(build_reply_error());
        };
        let is_covered =
            |&bucket_id: &BucketId| binding.is_none_or(|binding| binding.contains_id(&entry, bucket_id));
        let own_ids = std::collections::BTreeSet::from_iter(entry.iter_bucket_ids().filter(is_covered));
        bucket_ids.retain(|bucket_id| !own_ids.contains(bucket_id));
    }
    Ok(bucket_ids)
}

/// Gets each bucket of `grant`, so that the cost does not depend on those of other tenants.
async fn list_buckets(
    client: &Client,
    grant: &Grant,
    operation: Operation,
    options: Options,
) -> Result<Output, Error> {
    let page = if let Operation::ListBucketPage(page) = operation { Some(page) } else { None };
    let start_after = page.as_ref().and_then(|page| page.continuation_token.as_ref());
    let names = grant.buckets.iter().filter(|&name| Some(name) > start_after);
    let names = std::collections::BTreeSet::from_iter(names);
    let build_lookup = |name: &String| {
        let lookup = Operation::GetBucket { bucket: name.clone() };
        match grant.bindings.get(name).cloned() {
            Some(binding) => Operation::Bound { binding, operation: Box::new(lookup) },
            None => lookup,
        }
    };
    let lookups = names.into_iter().map(build_lookup).collect();
    let mut buckets = Vec::new();
    for result in client.execute_batch(lookups, options).await? {
        match result {
            Ok(Output::Bucket(bucket)) => buckets.push(bucket),
            Ok(output) => unreachable!("get_bucket returned {output:?}"),
            Err(error) if matches!(error.code, ErrorCode::NoSuchBucket | ErrorCode::PermissionDenied) => {}
            Err(error) => return Err(error),
        }
    }
    let Some(page) = page else { return Ok(Output::Buckets(buckets)) };
    let max_count = page.max_buckets.unwrap_or(MAX_PAGE_ENTRIES) as usize;
    let next_continuation_token = (buckets.len() > max_count).then(|| buckets[max_count - 1].name.clone());
    buckets.truncate(max_count);
    Ok(Output::BucketPage(BucketPage { buckets, next_continuation_token }))
}
