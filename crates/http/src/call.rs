//! Authorizes and executes a parsed request. Nothing here depends on HTTP, so other interfaces can share it.

use std::time::Duration;

use zonemeta_client::{Client, Options};
use zonemeta_protocol::{Error, ErrorCode, Operation, ReadChanges};

use crate::authorization::{Caller, Execution};
use crate::response::{BatchResult, SuccessBody};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Call {
    /// Boxed, because every future on a call's path holds a copy of its arguments.
    Single(Box<Operation>),
    /// Each operation has a result of its own. An invalid request has it already.
    Batch(Vec<Result<Operation, Error>>),
}

impl From<Operation> for Call {
    fn from(operation: Operation) -> Call {
        Call::Single(Box::new(operation))
    }
}

impl Call {
    pub(crate) fn iter_operations(&self) -> impl Iterator<Item = &Operation> {
        let (single, batch) = match self {
            Call::Single(operation) => (Some(&**operation), &[][..]),
            Call::Batch(requests) => (None, &requests[..]),
        };
        single.into_iter().chain(batch.iter().flatten())
    }

    pub(crate) fn find_waiting_read(&self) -> Option<&ReadChanges> {
        match self {
            Call::Single(operation) if let Operation::ReadChanges(read) = &**operation => {
                (read.wait_ms > 0).then_some(read)
            }
            _ => None,
        }
    }

    pub(crate) fn is_read(&self) -> bool {
        self.iter_operations().all(Operation::is_read)
    }
}

pub async fn execute_call(
    client: &Client,
    caller: &Caller,
    call: Call,
    timeout: Duration,
) -> Result<SuccessBody, Error> {
    let options = Options::with_timeout(timeout);
    match call {
        Call::Single(mut operation) => {
            if caller.authorize_operation(&mut operation)? == Execution::Limited {
                let output = Box::pin(caller.execute_limited_operation(client, *operation, options)).await?;
                return Ok(SuccessBody::from_output(output, String::new()));
            }
            let key = get_read_key(&operation);
            let output = client.start_operation(*{ operation }, options);
            Ok(SuccessBody::from_output(output.await?, key))
        }
        Call::Batch(mut requests) => {
            for operation in requests.iter_mut().flatten() {
                if caller.authorize_operation(operation)? != Execution::Direct {
                    let message = format!("{caller} cannot send {} in a batch", operation.get_name());
                    return Err(Error::new(ErrorCode::PermissionDenied, message));
                }
            }
            let keys: Vec<_> = requests
                .iter()
                .map(|request| request.as_ref().map(get_read_key).map_err(Error::clone))
                .collect();
            let operations = requests.into_iter().flatten().collect();
            let mut outputs = Box::pin(client.execute_batch(operations, options)).await?.into_iter();
            let mut build_body = |key| {
                Ok(SuccessBody::from_output(outputs.next().expect("each operation has a result")?, key))
            };
            let results = keys.into_iter().map(|key| match key.and_then(&mut build_body) {
                Ok(body) => BatchResult::Success(body),
                Err(error) => BatchResult::Failure(error.into()),
            });
            Ok(SuccessBody::Batch { results: results.collect() })
        }
    }
}

/// Returns the key of an operation that returns a record, and an empty string otherwise.
fn get_read_key(operation: &Operation) -> String {
    match operation.get_unbound() {
        Operation::GetObject { key, .. }
        | Operation::GetVersion { key, .. }
        | Operation::GetRecordOrMarker { key, .. } => key.clone(),
        _ => String::new(),
    }
}
