//! Reading the change feed.

use std::time::Duration;

use serde::Serialize;
use tokio::time::Instant;
use zonemeta_protocol::limits::MAX_PAGE_ENTRIES;
use zonemeta_protocol::{
    Change, ChangePage, ChangeType, Error, MAX_CHANGE_WAIT_MS, Operation, ReadChanges, Timestamp,
};

use super::define_endpoints;
use crate::budgets::get_budgets;
use crate::grpc::{convert_fields, convert_values, proto};
use crate::request::{define_request, narrow_integer};
use crate::{Call, Connection, RecordBody, SuccessBody, execute_call};

/// A wait holds memory for about the duration of its first poll. The client spaces the later ones.
const FIRST_POLL_TIME: Duration = Duration::from_millis(20);

define_endpoints! {
    "read_changes"(ReadChangesRequest), ReadChanges -> ChangePage: Changes(page) => page;
}

define_request! {
    ReadChangesRequest {
        partition: String,
        cursor: Option<String>,
        start_time: Option<Timestamp>,
        max_changes: Option<u64>,
        wait_ms: Option<u64>,
    } => {
        let max_changes = narrow_integer("max_changes", max_changes, 0, MAX_PAGE_ENTRIES)?;
        let wait_ms = narrow_integer("wait_ms", wait_ms, 0, MAX_CHANGE_WAIT_MS)?.unwrap_or(0);
        Operation::ReadChanges(Box::new(ReadChanges { partition, cursor, start_time, max_changes, wait_ms, hold_id: None }))
    }
}

/// Does the waiting of `read` without holding the memory of a page. Returns the call that then reads the page, and reduces
/// `timeout` by the elapsed time.
pub(crate) async fn wait_for_change(
    connection: &Connection,
    read: ReadChanges,
    timeout: &mut Duration,
) -> Result<Call, Error> {
    let deadline = Instant::now() + *timeout;
    let build_call = |read| Call::from(Operation::ReadChanges(Box::new(read)));
    let call = build_call(ReadChanges { max_changes: Some(0), ..read.clone() });
    let permits = get_budgets().call_memory.reserve_memory(&call, timeout).await?;
    let release_permits = async {
        tokio::time::sleep(FIRST_POLL_TIME).await;
        drop(permits);
        std::future::pending().await
    };
    let result = tokio::select! {
        result = execute_call(&connection.client, &connection.caller, call, *timeout) => result,
        result = release_permits => result,
    };
    let SuccessBody::Changes(page) = result? else {
        unreachable!("read_changes returns a page of changes");
    };
    *timeout = deadline.saturating_duration_since(Instant::now());
    Ok(build_call(ReadChanges { cursor: Some(page.cursor), start_time: None, wait_ms: 0, ..read }))
}

#[derive(Debug, Serialize)]
pub struct ChangePageBody {
    pub changes: Vec<ChangeBody>,
    pub cursor: String,
    pub resolved_time: Timestamp,
}

#[derive(Debug, Serialize)]
pub struct ChangeBody {
    bucket: String,
    bucket_id: u32,
    key: String,
    r#type: ChangeType,
    version: u64,
    committed_at: Timestamp,
    modified_at: Timestamp,
    is_latest: bool,
    is_delete_marker: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    replaced_version: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    record: Option<RecordBody>,
    #[serde(skip_serializing_if = "Option::is_none")]
    promoted_record: Option<RecordBody>,
}

impl From<ChangePage> for ChangePageBody {
    fn from(ChangePage { changes, cursor, resolved_time, .. }: ChangePage) -> ChangePageBody {
        ChangePageBody { changes: changes.into_iter().map(ChangeBody::from).collect(), cursor, resolved_time }
    }
}

impl From<Change> for ChangeBody {
    fn from(change: Change) -> ChangeBody {
        let build_body = |record| RecordBody::new(change.key.clone(), record, false);
        ChangeBody {
            record: change.record.map(build_body),
            promoted_record: change.promoted_record.map(|record| build_body(*record)),
            bucket: change.bucket,
            bucket_id: change.bucket_id.0,
            key: change.key,
            r#type: change.change_type,
            version: change.version,
            committed_at: change.committed_at,
            modified_at: change.modified_at,
            is_latest: change.is_latest,
            is_delete_marker: change.is_delete_marker,
            replaced_version: change.replaced_version,
        }
    }
}

convert_values! {
    ChangeType => String: |change_type| change_type.as_str().to_owned();
    prost_types::Timestamp => Timestamp: |time| crate::grpc::convert_timestamp(Some(time))?;
}

convert_fields! {
    ChangePageBody => proto::ChangePage { changes, cursor, resolved_time }
    ChangeBody => proto::Change {
        bucket, bucket_id, key, r#type, version, committed_at, modified_at, is_latest, is_delete_marker,
        replaced_version, record, promoted_record
    }
}
