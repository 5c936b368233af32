//! The operations on the record or a version of one key.

use zonemeta_protocol::codec::Tagged;
use zonemeta_protocol::{
    DeleteObject, Error, Imported, ImportedVersion, MetadataUpdate, Mutation, Operation, Outcome, Output,
    PutObject, Record, Relocation, RequestId, Revised, WriteTarget, Written,
};

use crate::client::{Client, execute_typed};

impl Client {
    pub async fn put_object(&self, request: PutObject) -> Result<Written, Error> {
        execute_typed!(self, Operation::PutObject(request), Output::Written)
    }

    /// An absent key is `no_such_key`.
    pub async fn get_object(&self, bucket: &str, key: &str) -> Result<Record, Error> {
        let operation = Operation::GetObject { bucket: bucket.to_owned(), key: key.to_owned() };
        execute_typed!(self, operation, Output::Record)
    }

    /// An absent version or a delete marker is `no_such_key`.
    pub async fn get_version(&self, bucket: &str, key: &str, version: u64) -> Result<Record, Error> {
        let operation = Operation::GetVersion { bucket: bucket.to_owned(), key: key.to_owned(), version };
        execute_typed!(self, operation, Output::Record)
    }

    /// Returns `version`, or else the latest one, and whether that is a delete marker.
    pub async fn get_record_or_marker(
        &self,
        bucket: &str,
        key: &str,
        version: Option<u64>,
    ) -> Result<(Record, bool), Error> {
        let operation =
            Operation::GetRecordOrMarker { bucket: bucket.to_owned(), key: key.to_owned(), version };
        match self.execute(operation, self.options).await? {
            Output::Record(record) => Ok((record, false)),
            Output::DeleteMarker(marker) => Ok((marker.record, true)),
            _ => Err(crate::errors::build_protocol_error("Record or DeleteMarker")),
        }
    }

    pub async fn delete_object(&self, request: DeleteObject) -> Result<Written, Error> {
        execute_typed!(self, Operation::DeleteObject(request), Output::Written)
    }

    /// Removes a version or a delete marker permanently.
    pub async fn delete_version(&self, target: WriteTarget, version: u64) -> Result<Written, Error> {
        execute_typed!(
            self,
            Operation::from_mutation(target, Mutation::DeleteVersion { version }),
            Output::Written
        )
    }

    pub async fn relocate_object(
        &self,
        target: WriteTarget,
        relocation: Relocation,
    ) -> Result<Revised, Error> {
        execute_typed!(
            self,
            Operation::from_mutation(target, Mutation::Relocate(relocation)),
            Output::Revised
        )
    }

    /// An absent key is `no_such_key`, unless the condition of `target` fails first.
    pub async fn update_metadata(
        &self,
        target: WriteTarget,
        update: MetadataUpdate,
    ) -> Result<Revised, Error> {
        let mutation = Mutation::UpdateMetadata(Tagged(update));
        execute_typed!(self, Operation::from_mutation(target, mutation), Output::Revised)
    }

    pub async fn import_object(
        &self,
        target: WriteTarget,
        version: ImportedVersion,
    ) -> Result<Imported, Error> {
        execute_typed!(
            self,
            Operation::from_mutation(target, Mutation::Import(version.into())),
            Output::Imported
        )
    }

    /// Fences `request_id` if its write has not committed, so that the answer is final.
    pub async fn get_outcome(&self, request_id: RequestId) -> Result<Outcome, Error> {
        execute_typed!(self, Operation::GetOutcome { request_id }, Output::Outcome)
    }
}
