//! After recovery: resolves every write, lists the model's buckets and checks their histories.

use std::time::Duration;

use zonemeta_checker::{
    BucketContents, check_change_feed, check_commit_times, check_garbage_holds, check_object_model,
    get_request_id, group_changes,
};
use zonemeta_client::Options;
use zonemeta_protocol::{
    CatalogEntry, ControlRequest, ControlResponse, Error, ErrorCode, GarbageEntry, ListGarbage, ListObjects,
    ListParts, ListUploads, ListVersions, Mutation, Operation, Output, Reply, WriteTarget,
};

use super::operations::build_write;
use super::{EXPIRING_BUCKET, RECREATED_BUCKET, UPDATED_BUCKET};
use crate::faults::MAX_CLOCK_ERROR_MS;
use crate::time::{Nanos, ORIGIN_WALL_MS, SECOND};
use crate::world::{CheckResult, World};

const OPERATION_TIMEOUT: Nanos = 15 * SECOND;
/// Exceeds the number of clients, each of which may hold a connection to a stopped process.
const MAX_ATTEMPT_COUNT: usize = 7;
/// Only runs with at most this outcome retention wait for the purge of a deleted bucket.
const MAX_PURGED_RETENTION: Duration = Duration::from_secs(10);
/// Covers the retention, the sweep of the outcomes and the controller's doubling delay.
const PURGE_TIMEOUT: Nanos = 150 * SECOND;

impl World {
    pub fn check_model_buckets(&mut self) -> CheckResult {
        self.release_all_holds()?;
        for index in 0..self.model.buckets.len() {
            // An unfinished deletion would otherwise remove the bucket after its creation has failed.
            if self.model.buckets[index].name == RECREATED_BUCKET {
                let _is_deleted =
                    self.execute_operation(Operation::DeleteBucket { bucket: RECREATED_BUCKET.into() })?;
            }
            let creation = self.model.buckets[index].build_creation(&mut self.random);
            let _exists = self.execute_operation(creation)?;
        }
        for write in self.model.unresolved_writes.clone() {
            let request_id = get_request_id(&write).expect("every write has a request ID").clone();
            self.fetch_output(Operation::GetOutcome { request_id })?;
        }
        let expired_until = self.finish_expiry()?;
        let change_pages = self.check_consumers()?;
        let backup = self.finish_backup()?;
        for index in 0..self.model.buckets.len() {
            let name = self.model.buckets[index].name;
            if name == UPDATED_BUCKET {
                let is_versioned = self.wait_for_update(name)?;
                self.activity.add_count("model_buckets_updated", is_versioned.into());
            }
            let contents = self.fetch_contents(name)?;
            let history = &mut self.model.buckets[index].history;
            // Faults can delay the upgrade of a node until the end of the run.
            history.upgraded_at.0 = self.scenario.upgrade_time.map_or(0, |_| u64::MAX);
            history.min_expiry_age =
                self.scenario.outcome_retention - Duration::from_millis(2 * MAX_CLOCK_ERROR_MS);
            history.final_contents = contents.clone();
            if let Some(pages) = &change_pages {
                check_commit_times(
                    name,
                    history,
                    &group_changes(pages),
                    ORIGIN_WALL_MS,
                    2 * MAX_CLOCK_ERROR_MS,
                )?;
            }
            if name == EXPIRING_BUCKET {
                // The reference model has no expiry.
                change_pages.iter().try_for_each(|pages| self.check_expiries(index, pages, expired_until))?;
                continue;
            }
            let describe_violation = |violation| format!("bucket {name}: {violation}");
            let report = check_object_model(history).map_err(describe_violation)?;
            let held_count =
                check_garbage_holds(&self.model.holds.calls, name, history).map_err(describe_violation)?;
            if let Some(pages) = &change_pages {
                check_change_feed(name, history, &group_changes(pages)).map_err(describe_violation)?;
            }
            if let Some(backup) = &backup {
                self.check_restores(backup, name, &contents, change_pages.as_deref())
                    .map_err(describe_violation)?;
            }
            self.activity.add_count("model_locations_held", held_count);
            self.activity.add_count("model_keys_linearized", report.linearized_key_count);
            self.activity.add_count("model_keys_unresolved", report.unresolved_key_count);
            self.check_bucket_scans(index, &contents).map_err(describe_violation)?;
            self.check_usage(name)?;
            if name == RECREATED_BUCKET && self.scenario.outcome_retention <= MAX_PURGED_RETENTION {
                self.resolve_acknowledgements(index)?;
                self.check_purge(name, contents)?;
            }
        }
        Ok(())
    }

    /// Repeats `operation` while its outcome is unknown.
    pub fn execute_operation(&mut self, operation: Operation) -> Result<Result<Output, Error>, String> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            self.workload.results = Some(Vec::new());
            let options = Options::with_timeout(Duration::from_nanos(OPERATION_TIMEOUT));
            self.submit_application_operation(operation.clone(), options);
            self.run_until(self.get_time() + 2 * OPERATION_TIMEOUT, |world| {
                world.workload.outstanding_count == 0
            })?;
            match self.workload.results.take().unwrap_or_default().pop() {
                Some((_, Err(error))) if error.code == ErrorCode::OutcomeUnknown => {}
                Some((_, result)) => return Ok(result),
                None => break,
            }
        }
        Err(format!("no service after the faults: {operation:?} has no definitive result"))
    }

    pub fn fetch_output(&mut self, operation: Operation) -> Result<Output, String> {
        let result = self.execute_operation(operation.clone())?;
        result.map_err(|error| format!("no service after the faults: {operation:?} returned {error}"))
    }

    /// Follows the tokens of a listing with a random page size.
    fn fetch_pages(
        &mut self,
        bucket: &str,
        build_operation: fn(ListObjects) -> Operation,
    ) -> Result<Vec<Output>, String> {
        let max_keys = self.random.choose_item(&[None, Some(1), Some(4)]);
        let mut listing = ListObjects { bucket: bucket.into(), max_keys, ..ListObjects::default() };
        let mut pages = Vec::new();
        loop {
            let page = self.fetch_output(build_operation(listing.clone()))?;
            listing.continuation_token = match &page {
                Output::Versions(page) => page.next_continuation_token.clone(),
                Output::Uploads(page) => page.next_continuation_token.clone(),
                Output::Garbage(page) => page.next_continuation_token.clone(),
                _ => None,
            };
            pages.push(page);
            if listing.continuation_token.is_none() {
                return Ok(pages);
            }
        }
    }

    pub fn fetch_contents(&mut self, bucket: &str) -> Result<BucketContents, String> {
        let mut pages = self.fetch_pages(bucket, |listing| {
            Operation::ListVersions(Box::new(ListVersions {
                listing,
                start_after_version: None,
                include_content: true,
            }))
        })?;
        pages.extend(self.fetch_pages(bucket, |listing| {
            Operation::ListUploads(Box::new(ListUploads { listing, start_after_upload_id: None }))
        })?);
        let mut contents =
            BucketContents { garbage: self.fetch_garbage(bucket)?, ..BucketContents::default() };
        for page in pages {
            match page {
                Output::Versions(page) => contents.versions.extend(page.versions),
                Output::Uploads(page) => {
                    contents.uploads.extend(page.uploads.into_iter().map(|upload| (upload, Vec::new())))
                }
                _ => {}
            }
        }
        for (upload, parts) in &mut contents.uploads {
            let (bucket, key) = (bucket.into(), upload.key.clone());
            let request = ListParts { bucket, key, upload_id: upload.upload_id, ..ListParts::default() };
            if let Output::Parts(page) = self.fetch_output(Operation::ListParts(request))? {
                *parts = page.parts;
            }
        }
        Ok(contents)
    }

    pub fn fetch_garbage(&mut self, bucket: &str) -> Result<Vec<GarbageEntry>, String> {
        if self.has_partitions() && self.random.draw_bool(0.5) {
            return self.fetch_partition_garbage(bucket);
        }
        let pages =
            self.fetch_pages(bucket, |ListObjects { bucket, max_keys, continuation_token, .. }| {
                Operation::ListGarbage(ListGarbage {
                    bucket,
                    min_age_ms: Some(0),
                    max_entries: max_keys,
                    continuation_token,
                })
            })?;
        let entries = pages
            .into_iter()
            .flat_map(|page| if let Output::Garbage(page) = page { page.entries } else { Vec::new() });
        Ok(entries.collect())
    }

    /// Requires that an interrupted update finishes by itself. Returns whether the bucket then has versioning.
    pub fn wait_for_update(&mut self, bucket: &str) -> Result<bool, String> {
        let deadline = self.get_time() + OPERATION_TIMEOUT;
        while self.fetch_entry(bucket)?.updates.pending.is_some() {
            if self.get_time() > deadline {
                return Err(format!("the update of bucket {bucket} is still pending"));
            }
            self.run_until(self.get_time() + SECOND, |_| false)?;
        }
        let output = self.fetch_output(Operation::GetBucket { bucket: bucket.into() })?;
        Ok(matches!(output, Output::Bucket(summary) if summary.versioning))
    }

    pub fn fetch_entry(&mut self, bucket: &str) -> Result<CatalogEntry, String> {
        let output = self.fetch_output(ControlRequest::GetBucket { name: bucket.into() }.into())?;
        if let Output::Reply(reply) = &output
            && let Reply::Control(response) = &**reply
            && let ControlResponse::Entry(entry) = &**response
        {
            return Ok(entry.clone());
        }
        Err(format!("reading the catalog returned {output:?}; expected an entry"))
    }

    /// Repeats each acknowledgement whose outcome is unknown, so that no delayed copy removes garbage later.
    fn resolve_acknowledgements(&mut self, bucket_index: usize) -> CheckResult {
        let calls = self.model.buckets[bucket_index].history.calls.iter();
        let operations: Vec<_> = calls
            .filter(|call| matches!(call.operation, Operation::AcknowledgeGarbage { .. }))
            .filter(|call| call.result.as_ref().is_err_and(|error| error.code == ErrorCode::OutcomeUnknown))
            .map(|call| call.operation.clone())
            .collect();
        operations.into_iter().try_for_each(|operation| self.fetch_output(operation).map(drop))
    }

    /// Empties and deletes the bucket. Its garbage must outlive it, and then it must leave the catalog, unless its feed
    /// still has changes.
    fn check_purge(&mut self, bucket: &str, contents: BucketContents) -> CheckResult {
        let versions = contents
            .versions
            .iter()
            .map(|entry| (&entry.key, Mutation::DeleteVersion { version: entry.record.version }));
        let uploads = contents
            .uploads
            .iter()
            .map(|(upload, _)| (&upload.key, Mutation::AbortUpload { upload_id: upload.upload_id }));
        for (key, mutation) in versions.chain(uploads) {
            let wall_ms = self.get_wall_ms();
            let write = build_write(&mut self.random, wall_ms, WriteTarget::new(bucket, key), mutation);
            self.fetch_output(write)?;
        }
        let garbage = self.fetch_garbage(bucket)?;
        let deletion = self.execute_operation(Operation::DeleteBucket { bucket: bucket.into() })?;
        if deletion.as_ref().is_err_and(|error| error.code != ErrorCode::NoSuchBucket) {
            return Err(format!("deleting the emptied bucket {bucket} returned {deletion:?}"));
        }
        self.run_until(self.get_time() + 20 * SECOND, |_| false)?;
        // A node may still be acknowledging a row that it found empty, whose locations a later row holds too.
        let collect_locations = |entries: Vec<GarbageEntry>| -> std::collections::BTreeSet<_> {
            entries.into_iter().flat_map(|entry| std::iter::repeat(entry.key).zip(entry.locations)).collect()
        };
        if !garbage.is_empty()
            && collect_locations(self.fetch_garbage(bucket)?) != collect_locations(garbage.clone())
        {
            return Err(format!("the garbage of bucket {bucket} changed after its deletion"));
        }
        // Without garbage the bucket may be purged already.
        if !garbage.is_empty() {
            let garbage_ids = garbage.into_iter().map(|entry| entry.garbage_id).collect();
            self.fetch_output(Operation::AcknowledgeGarbage { bucket: bucket.into(), garbage_ids })?;
        }
        let deadline = self.get_time() + PURGE_TIMEOUT;
        if self.model.feed.retention_s == super::change_feed::LONG_RETENTION_S {
            self.run_until(deadline, |_| false)?;
            let has_changes = !contents.versions.is_empty() && !self.may_lose_changes();
            if has_changes && self.fetch_entry(bucket)?.deleted.is_empty() {
                return Err(format!(
                    "the deleted bucket {bucket} has left the catalog before its changes have expired"
                ));
            }
            return Ok(());
        }
        // A delayed creation can have added a current bucket.
        while !self.fetch_entry(bucket)?.deleted.is_empty() {
            if self.get_time() > deadline {
                return Err(format!("the deleted bucket {bucket} is still in the catalog"));
            }
            self.run_until(self.get_time() + SECOND, |_| false)?;
        }
        self.activity.add_count("model_buckets_purged", 1);
        Ok(())
    }
}
