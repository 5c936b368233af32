//! Loads the state of answered calls into the processor's cache before their responses are handled.
//!
//! A proxy has thousands of calls in flight, so each response would wait for a chain of about 20 cache misses. One loop
//! per link of that chain overlaps the misses of all responses that arrive together.

use slotmap::KeyData;
use smallvec::SmallVec;
use zonemeta_protocol::{Response, ShardRequest};

use super::call::{CallRequest, Owner};
use super::router::Router;
use crate::keys::OperationKey;
use crate::prefetch::prefetch_value;

/// The responses that are prefetched together.
pub(crate) const PREFETCH_COUNT: usize = 16;
type Group<T> = SmallVec<[T; PREFETCH_COUNT]>;

impl Router {
    /// Returns the operations that own the calls.
    pub fn prefetch_calls(&self, responses: &[Response]) -> Group<OperationKey> {
        let copy_keys = responses.iter().map(|response| KeyData::from_ffi(response.id).into());
        let copy_keys: Group<_> = copy_keys.filter(|&key| self.copies.find_copy(key).is_some()).collect();
        let call_keys: Group<_> =
            copy_keys.into_iter().filter_map(|key| self.copies.prefetch_copy(key)).collect();
        let calls: Group<_> = call_keys
            .iter()
            .filter_map(|&key| self.calls.get(key))
            .inspect(|&call| prefetch_value(call))
            .collect();
        let mut operation_keys = Group::new();
        for call in calls {
            self.core_context.timers.prefetch_timer(call.timer);
            if let CallRequest::Positioned(request) = &call.request {
                // This loads the reference count.
                std::hint::black_box(request.get_position().map(|position| position.0.is_unique()));
                request.get_position().inspect(|position| prefetch_value(&position.0[..]));
                if let ShardRequest::Write(write) = request {
                    crate::tasks::object::prefetch_mutation(&write.mutation);
                }
            }
            if let Owner::Operation { key, .. } = call.owner {
                operation_keys.push(key);
            }
        }
        operation_keys
    }
}
