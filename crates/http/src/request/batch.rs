//! Parses each request of a batch by itself, so that an invalid one fails no other.

use std::fmt;

use serde::de::{Deserialize, Deserializer, SeqAccess, Visitor};
use serde_json::value::RawValue;
use zonemeta_protocol::Error;
use zonemeta_protocol::limits::{MAX_BATCH_ITEMS, validate_range};

use super::{ApiRequest, decode_object};
use crate::Call;
use crate::grpc::Convert;

pub(crate) struct BatchRequests<T> {
    /// The first [`MAX_BATCH_ITEMS`].
    requests: Vec<Result<T, Error>>,
    request_count: usize,
}

impl<T: ApiRequest> BatchRequests<T> {
    pub fn into_call(self) -> Result<Call, Error> {
        validate_range("requests count", self.request_count, 0, MAX_BATCH_ITEMS)?;
        let build_operation = |request: T| {
            if request.get_timeout_ms().is_some() {
                return Err(Error::invalid_argument("timeout_ms is set; expected it only beside requests"));
            }
            match request.into_call()? {
                Call::Single(operation) => Ok(*operation),
                Call::Batch(_) => unreachable!("no batch type holds batches"),
            }
        };
        Ok(Call::Batch(self.requests.into_iter().map(|request| build_operation(request?)).collect()))
    }
}

impl<S: Convert<T>, T> Convert<BatchRequests<T>> for Vec<S> {
    fn convert(self) -> Result<BatchRequests<T>, Error> {
        let request_count = self.len();
        Ok(BatchRequests {
            requests: self.into_iter().take(MAX_BATCH_ITEMS).map(S::convert).collect(),
            request_count,
        })
    }
}

impl<'de, T: ApiRequest> Deserialize<'de> for BatchRequests<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(BatchRequests { requests: Vec::new(), request_count: 0 })
    }
}

impl<'de, T: ApiRequest> Visitor<'de> for BatchRequests<T> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a sequence")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut sequence: A) -> Result<Self, A::Error> {
        while let Some(body) = sequence.next_element::<&RawValue>()? {
            self.request_count += 1;
            if self.request_count <= MAX_BATCH_ITEMS {
                self.requests.push(decode_object(body.get().as_bytes()));
            }
        }
        Ok(self)
    }
}
