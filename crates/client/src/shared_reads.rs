//! Lets concurrent callers share the reads of the whole cluster's state, which go to every node or to the controller.
//!
//! One read of each kind runs at a time. It serves the operations that were submitted before it began.

use std::collections::BTreeSet;

use zonemeta_protocol::{Operation, PlacementRequest};

use crate::keys::OperationKey;

#[derive(Clone, Copy)]
pub(crate) enum SharedRead {
    Status,
    Placement,
    HotKeys,
}

impl SharedRead {
    #[inline]
    pub fn from_operation(operation: &Operation) -> Option<SharedRead> {
        match operation {
            Operation::GetStatus => Some(SharedRead::Status),
            Operation::GetHotKeys => Some(SharedRead::HotKeys),
            Operation::CallShard { .. }
                if *operation == PlacementRequest::GetStatus { change: None }.into() =>
            {
                Some(SharedRead::Placement)
            }
            _ => None,
        }
    }
}

#[derive(Default)]
struct Readers {
    running: Option<OperationKey>,
    /// The operations that get the output of `running`.
    served: BTreeSet<OperationKey>,
    later: BTreeSet<OperationKey>,
}

#[derive(Default)]
pub(crate) struct SharedReads([Readers; 3]);

impl SharedReads {
    /// Returns whether the operation starts now.
    pub fn start_or_wait(&mut self, read: SharedRead, key: OperationKey) -> bool {
        let readers = &mut self.0[read as usize];
        let is_started = *readers.running.get_or_insert(key) == key;
        readers.later.extend((!is_started).then_some(key));
        is_started
    }

    /// Returns the operations that get the output of `key`, and the one to start next. An error is not shared, because it
    /// may result from a short timeout.
    pub fn remove_operation(
        &mut self,
        read: SharedRead,
        key: OperationKey,
        has_output: bool,
    ) -> (BTreeSet<OperationKey>, Option<OperationKey>) {
        let readers = &mut self.0[read as usize];
        if readers.running != Some(key) {
            readers.served.remove(&key);
            readers.later.remove(&key);
            return Default::default();
        }
        let Readers { mut served, mut later, .. } = std::mem::take(readers);
        if !has_output {
            later.append(&mut served);
        }
        (readers.running, readers.served) = (later.pop_first(), later);
        (served, readers.running)
    }
}
