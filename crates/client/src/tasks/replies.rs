//! Unwraps the replies of the controller.

use zonemeta_protocol::{CatalogEntry, ControlResponse, Error, Reply};

use crate::errors::build_protocol_error;
use crate::routing::call::Failure;

pub(crate) fn expect_control_response(reply: Result<Reply, Failure>) -> Result<ControlResponse, Error> {
    match reply.map_err(Failure::into_error)? {
        Reply::Control(response) => Ok(*response),
        _ => Err(build_protocol_error("Control")),
    }
}

pub(crate) fn expect_entry(reply: Result<Reply, Failure>) -> Result<CatalogEntry, Error> {
    match expect_control_response(reply)? {
        ControlResponse::Entry(entry) => Ok(entry),
        _ => Err(build_protocol_error("Entry")),
    }
}
