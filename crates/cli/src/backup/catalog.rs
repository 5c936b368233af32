//! Reads catalog entries, which have the bucket IDs and creation tokens that the public API omits.

use anyhow::{Result, bail};
use zonemeta_client::{Client, Options};
use zonemeta_protocol::{CatalogEntry, ControlRequest, ControlResponse, Output, Reply};

pub async fn fetch_entry(client: &Client, options: Options, name: String) -> Result<CatalogEntry> {
    match call_controller(client, options, ControlRequest::GetBucket { name }).await? {
        ControlResponse::Entry(entry) => Ok(entry),
        _ => bail!("the controller sent a malformed reply to GetBucket"),
    }
}

/// Returns the next page of existing buckets by name, which is empty at the end.
pub async fn list_entries(
    client: &Client,
    options: Options,
    start_after: String,
) -> Result<Vec<CatalogEntry>> {
    match call_controller(client, options, ControlRequest::ListBuckets { start_after }).await? {
        ControlResponse::Entries(entries) => Ok(entries),
        _ => bail!("the controller sent a malformed reply to ListBuckets"),
    }
}

async fn call_controller(
    client: &Client,
    options: Options,
    request: ControlRequest,
) -> Result<ControlResponse> {
    if let Output::Reply(reply) = client.execute(request.into(), options).await?
        && let Reply::Control(response) = *reply
    {
        return Ok(*response);
    }
    bail!("the controller's reply is not a ControlResponse")
}
