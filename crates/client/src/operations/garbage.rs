//! The listing and the acknowledgement of garbage.

use zonemeta_protocol::{Error, GarbagePage, ListGarbage, Operation, Output};

use crate::client::{Client, execute_typed};

impl Client {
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
