//! One module for each family of operations, with its endpoints, request bodies and gRPC conversions.

mod buckets;
mod changes;
mod cluster;
mod garbage;
mod holds;
mod listings;
mod objects;
pub(crate) mod partitions;
mod uploads;

use std::time::Duration;

use zonemeta_protocol::Error;

pub use self::changes::ChangePageBody;
pub(crate) use self::changes::wait_for_change;
use crate::Call;
use crate::grpc::Method;

/// Searched in order, so the frequent operations come first.
const FAMILIES: &[&[Endpoint]] = &[
    objects::ENDPOINTS,
    listings::ENDPOINTS,
    uploads::ENDPOINTS,
    partitions::ENDPOINTS,
    garbage::ENDPOINTS,
    changes::ENDPOINTS,
    holds::ENDPOINTS,
    buckets::ENDPOINTS,
    cluster::ENDPOINTS,
];

/// Returns a call and its timeout.
type Parser = fn(&[u8]) -> Result<(Call, Duration), Error>;

pub(crate) struct Endpoint {
    /// As in `POST /v1/<name>`.
    pub name: &'static str,
    pub parse_json: Parser,
    /// `None` if gRPC lacks the operation.
    pub method: Option<Method>,
}

pub(crate) fn iter_endpoints() -> impl Iterator<Item = &'static Endpoint> {
    FAMILIES.iter().copied().flatten()
}

/// Defines `ENDPOINTS`. A row has the HTTP name and the request body. For gRPC it continues with the method, its
/// response message, a pattern for the variant of [`crate::SuccessBody`], and the value that converts to the message.
macro_rules! define_endpoints {
    ($($name:literal($request:ident) $(, $method:ident -> $response:ident: $body:pat => $value:expr)?;)*) => {
        pub(super) const ENDPOINTS: &[super::Endpoint] = &[$(super::Endpoint {
            name: $name,
            parse_json: $crate::request::parse_body::<$request>,
            method: define_endpoints!(@method $request $(, $method, $response, $body, $value)?),
        }),*];
    };
    (@method $request:ident) => { None };
    (@method $request:ident, $method:ident, $response:ident, $body:pat, $value:expr) => {
        Some($crate::grpc::Method {
            name: stringify!($method),
            decode_request: $crate::grpc::decode_call::<proto::$request, $request>,
            encode_response: |body| {
                use $crate::SuccessBody::*;
                let $body = body else { unreachable!("{} returned {body:?}", stringify!($method)) };
                $crate::grpc::Convert::convert($value).map($crate::grpc::encode_message::<proto::$response>)
            },
        })
    };
}
use define_endpoints;
