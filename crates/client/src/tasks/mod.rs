//! One state machine per kind of operation. A task starts calls and catalog lookups, and consumes their
//! results until it has an output.

mod broadcast;
mod bucket_list;
mod bucket_names;
mod bucket_summary;
mod bucket_update;
mod call;
mod catalog;
mod change_cursor;
mod changes;
pub(crate) mod context;
mod deletion;
pub(crate) mod event;
mod forward;
pub(crate) mod garbage;
mod garbage_filter;
mod holds;
mod list;
mod locate;
pub(crate) mod object;
pub(crate) mod object_scan;
mod outcome_search;
pub(crate) mod partition_garbage;
mod partitions;
mod ping;
mod purge;
mod replica_status_query;
pub(crate) mod replies;
mod resolver;
mod scan_limit;
mod scan_sender;
mod split;
mod status;
pub(crate) mod task;
mod verification;
mod write_result;
