//! Authorizes and executes a parsed request. Nothing here depends on HTTP, so other interfaces can share it.

use std::time::Duration;

use zonemeta_client::{Client, Options};
use zonemeta_protocol::{Error, Operation};
use zonemeta_transport::Role;

use crate::response::{BatchResult, SuccessBody};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Call {
    /// Boxed, because every future on a call's path holds a copy of its arguments.
    Single(Box<Operation>),
    /// Each operation has a result of its own.
    Batch(Vec<Operation>),
}

impl From<Operation> for Call {
    fn from(operation: Operation) -> Call {
        Call::Single(Box::new(operation))
    }
}

impl Call {
    pub(crate) fn get_operations(&self) -> &[Operation] {
        match self {
            Call::Single(operation) => std::slice::from_ref(operation),
            Call::Batch(operations) => operations,
        }
    }

    pub(crate) fn is_read(&self) -> bool {
        self.get_operations().iter().all(Operation::is_read)
    }
}

pub async fn execute_call(
    client: &Client,
    role: Role,
    call: Call,
    timeout: Duration,
) -> Result<SuccessBody, Error> {
    let options = Options::with_timeout(timeout);
    match call {
        Call::Single(operation) => {
            role.authorize_operation(&operation)?;
            let key = get_read_key(&operation);
            let output = client.start_operation(*{ operation }, options);
            Ok(SuccessBody::from_output(output.await?, key))
        }
        Call::Batch(operations) => {
            operations.iter().try_for_each(|operation| role.authorize_operation(operation))?;
            let keys: Vec<String> = operations.iter().map(get_read_key).collect();
            let results = Box::pin(client.execute_batch(operations, options)).await?.into_iter().zip(keys);
            let results = results.map(|(result, key)| match result {
                Ok(output) => BatchResult::Success(SuccessBody::from_output(output, key)),
                Err(error) => BatchResult::Failure(error.into()),
            });
            Ok(SuccessBody::Batch { results: results.collect() })
        }
    }
}

/// Returns the key of an operation that returns a record, and an empty string otherwise.
fn get_read_key(operation: &Operation) -> String {
    match operation {
        Operation::GetObject { key, .. } | Operation::GetVersion { key, .. } => key.clone(),
        _ => String::new(),
    }
}
