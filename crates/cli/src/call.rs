//! `zonemeta call`, which runs any operation of the HTTP API.

use std::io::Read;

use anyhow::{Context, Result};
use zonemeta_http::{Caller, execute_call, parse_request};
use zonemeta_protocol::limits::{MAX_REQUEST_BYTES, validate_range};

use crate::output::print_json;
use crate::session::Session;

pub async fn call_operation(session: &Session, name: &str) -> Result<()> {
    let mut body = Vec::new();
    std::io::stdin()
        .take(MAX_REQUEST_BYTES as u64 + 1)
        .read_to_end(&mut body)
        .context("cannot read standard input")?;
    validate_range("standard input length in bytes", body.len(), 0, MAX_REQUEST_BYTES)?;
    let (call, timeout) = parse_request(name, &body)?;
    // The nodes check the role of the certificate.
    print_json(
        &execute_call(&session.client, &Caller::LOCAL, call, session.timeout.unwrap_or(timeout)).await?,
    )
}
