//! The operations on multipart uploads.

use std::collections::BTreeMap;

use zonemeta_protocol::{
    Error, ListParts, ListUploads, Mutation, Operation, Output, Part, PartPage, UploadCompletion, UploadPage,
    UploadWritten, WriteTarget, Written,
};

use crate::client::{Client, execute_typed};

impl Client {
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
}
