//! The typed methods for versions, relocation, import, multipart uploads and garbage.

use std::collections::BTreeMap;

use zonemeta_protocol::limits::{MAX_VERSION_FLOOR, validate_range};
use zonemeta_protocol::{
    BucketOptions, BucketSummary, Error, GarbagePage, Imported, ImportedVersion, ListGarbage, ListParts,
    ListUploads, ListVersions, Mutation, Operation, Output, Part, PartPage, Record, Relocation, Revised,
    UploadCompletion, UploadPage, UploadWritten, VersionPage, WriteTarget, Written,
};

use crate::client::{Client, execute_typed};

impl Client {
    pub async fn create_bucket_with_options(
        &self,
        bucket: &str,
        stripe_count: Option<u16>,
        options: BucketOptions,
    ) -> Result<(), Error> {
        validate_range("version_floor", options.version_floor, 0, MAX_VERSION_FLOOR)?;
        let operation = Operation::CreateBucket { bucket: bucket.to_owned(), stripe_count, options };
        self.execute(operation, self.options).await.map(drop)
    }

    pub async fn get_bucket(&self, bucket: &str) -> Result<BucketSummary, Error> {
        execute_typed!(self, Operation::GetBucket { bucket: bucket.to_owned() }, Output::Bucket)
    }

    /// An absent version or a delete marker is `no_such_key`.
    pub async fn get_version(&self, bucket: &str, key: &str, version: u64) -> Result<Record, Error> {
        let operation = Operation::GetVersion { bucket: bucket.to_owned(), key: key.to_owned(), version };
        execute_typed!(self, operation, Output::Record)
    }

    /// Removes a version or a delete marker permanently.
    pub async fn delete_version(&self, target: WriteTarget, version: u64) -> Result<Written, Error> {
        execute_typed!(
            self,
            Operation::from_mutation(target, Mutation::DeleteVersion { version }),
            Output::Written
        )
    }

    /// Returns one page.
    pub async fn list_versions(&self, request: ListVersions) -> Result<VersionPage, Error> {
        execute_typed!(self, Operation::ListVersions(Box::new(request)), Output::Versions)
    }

    pub async fn relocate_object(
        &self,
        target: WriteTarget,
        relocation: Relocation,
    ) -> Result<Revised, Error> {
        execute_typed!(
            self,
            Operation::from_mutation(target, Mutation::Relocate(relocation)),
            Output::Relocated
        )
    }

    pub async fn import_object(
        &self,
        target: WriteTarget,
        version: ImportedVersion,
    ) -> Result<Imported, Error> {
        execute_typed!(
            self,
            Operation::from_mutation(target, Mutation::Import(Box::new(version))),
            Output::Imported
        )
    }

    pub async fn create_upload(
        &self,
        target: WriteTarget,
        metadata: BTreeMap<String, String>,
    ) -> Result<UploadWritten, Error> {
        execute_typed!(
            self,
            Operation::from_mutation(target, Mutation::CreateUpload { metadata }),
            Output::UploadWritten
        )
    }

    pub async fn put_part(
        &self,
        target: WriteTarget,
        upload_id: u64,
        part: Part,
    ) -> Result<UploadWritten, Error> {
        let mutation = Mutation::PutPart { upload_id, part: Box::new(part) };
        execute_typed!(self, Operation::from_mutation(target, mutation), Output::UploadWritten)
    }

    pub async fn complete_upload(
        &self,
        target: WriteTarget,
        completion: UploadCompletion,
    ) -> Result<Written, Error> {
        let mutation = Mutation::CompleteUpload(Box::new(completion));
        execute_typed!(self, Operation::from_mutation(target, mutation), Output::Written)
    }

    pub async fn abort_upload(&self, target: WriteTarget, upload_id: u64) -> Result<UploadWritten, Error> {
        execute_typed!(
            self,
            Operation::from_mutation(target, Mutation::AbortUpload { upload_id }),
            Output::UploadWritten
        )
    }

    /// Returns one page.
    pub async fn list_uploads(&self, request: ListUploads) -> Result<UploadPage, Error> {
        execute_typed!(self, Operation::ListUploads(Box::new(request)), Output::Uploads)
    }

    /// Returns one page.
    pub async fn list_parts(&self, request: ListParts) -> Result<PartPage, Error> {
        execute_typed!(self, Operation::ListParts(request), Output::Parts)
    }

    /// Returns one page.
    pub async fn list_garbage(&self, request: ListGarbage) -> Result<GarbagePage, Error> {
        execute_typed!(self, Operation::ListGarbage(request), Output::Garbage)
    }

    /// Removes entries whose bytes are deleted. It is idempotent: after any error, repeat it.
    pub async fn acknowledge_garbage(&self, bucket: &str, garbage_ids: Vec<String>) -> Result<(), Error> {
        let operation = Operation::AcknowledgeGarbage { bucket: bucket.to_owned(), garbage_ids };
        self.execute(operation, self.options).await.map(drop)
    }
}
