//! Counts the memory of a connection that no request's permit covers: large headers, and the HTTP/2 streams of errors,
//! health checks, metrics and reflection. A client that sends or reads nothing more can keep thousands of them.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::body::{Body, Bytes, HttpBody};
use axum::response::Response;
use http_body_util::BodyExt;
use zonemeta_protocol::{Error, ErrorCode};

use crate::budgets::get_budgets;
use crate::shared_budget::Reservation;
use crate::{Connection, MetadataService, PATH_PREFIX};

/// A connection's own share covers ordinary headers and a health check.
const UNRESERVED_BYTES: usize = 16 << 10;
/// A stream of gRPC's health or reflection service, with its buffers.
const AUXILIARY_STREAM_BYTES: usize = 12 << 10;
/// A stream whose error waits for its flow control window.
const FAILED_STREAM_BYTES: usize = 3 << 10;
const QUEUED_FRAME_BYTES: usize = 1 << 10;

/// The share of one connection in the class of streams.
pub struct StreamReservation {
    connection: Arc<Connection>,
    reservation: Reservation<'static>,
    /// The part of `reservation` for which the connection is closed.
    required_bytes: usize,
}

impl StreamReservation {
    pub fn new(connection: Arc<Connection>) -> StreamReservation {
        let reservation = get_budgets().body_reader.streams.create_reservation(&connection.usage);
        StreamReservation { connection, reservation, required_bytes: 0 }
    }

    /// Covers every [`StreamCharge`] and `header_bytes`, and fails if those have grown beyond the limits. Also covers
    /// `queued_bytes`, and returns whether those may grow.
    pub fn update_size(&mut self, header_bytes: usize, queued_bytes: usize) -> Result<bool, Error> {
        let (budget, caller) = (&get_budgets().body_reader.streams, &self.connection.usage);
        let required_bytes =
            (header_bytes + self.connection.stream_bytes.load(Relaxed)).saturating_sub(UNRESERVED_BYTES);
        if required_bytes > self.required_bytes {
            budget.check_capacity(caller, required_bytes - self.required_bytes).map_err(
                |(scope, limit)| {
                    let message =
                        format!("headers and streams of this {scope} reached the limit of {limit} bytes");
                    Error::new(ErrorCode::RetryLater, message)
                },
            )?;
        }
        self.required_bytes = required_bytes;
        self.reservation.set_size(required_bytes + queued_bytes);
        Ok(queued_bytes == 0 || budget.is_half_available(caller))
    }
}

/// Counts toward the [`StreamReservation`] of its connection until it is dropped.
pub struct StreamCharge {
    connection: Arc<Connection>,
    size_bytes: usize,
}

impl StreamCharge {
    /// For an HTTP/2 request to `path`. An operation has a permit instead.
    pub fn new(connection: &Arc<Connection>, path: &str) -> StreamCharge {
        let is_operation = path.starts_with(PATH_PREFIX) || MetadataService::find_method_name(path).is_some();
        StreamCharge::with_size(connection, if is_operation { 0 } else { AUXILIARY_STREAM_BYTES })
    }

    fn with_size(connection: &Arc<Connection>, size_bytes: usize) -> StreamCharge {
        if size_bytes > 0 {
            connection.stream_bytes.fetch_add(size_bytes, Relaxed);
        }
        StreamCharge { connection: connection.clone(), size_bytes }
    }

    /// Keeps the charge, and adds that of the body, until `response` is sent. The result of an operation has its permit.
    pub fn cover_response(self, response: Response) -> Response {
        if (self.size_bytes == 0 && response.status().is_success()) || response.body().is_end_stream() {
            return response;
        }
        let charge = StreamCharge::with_size(&self.connection, self.size_bytes.max(FAILED_STREAM_BYTES));
        let cover_data = move |data: Bytes| {
            let _charge = StreamCharge::with_size(&charge.connection, QUEUED_FRAME_BYTES + data.len());
            Bytes::from_owner(ChargedData { data, _charge })
        };
        response.map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&cover_data))))
    }
}

impl Drop for StreamCharge {
    fn drop(&mut self) {
        if self.size_bytes > 0 {
            self.connection.stream_bytes.fetch_sub(self.size_bytes, Relaxed);
        }
    }
}

/// hyper passes a whole frame to the queue of the `h2` crate, which drops it after its last byte.
struct ChargedData {
    data: Bytes,
    _charge: StreamCharge,
}

impl AsRef<[u8]> for ChargedData {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}
