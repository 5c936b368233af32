//! Writes the audit log for a client that sends its requests directly to the workers.

use std::net::IpAddr;
use std::time::Duration;

use zonemeta_protocol::{AuditEntry, MonotonicTime, RequestBody};
use zonemeta_transport::Identity;

/// A client polls a split or a bootstrap with equal requests. They share one line for this long.
const REPETITION_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct ConnectionAudit {
    pub identity: Identity,
    address: IpAddr,
    last_line: Option<(MonotonicTime, AuditEntry)>,
}

impl ConnectionAudit {
    pub fn new(identity: Identity, address: IpAddr) -> ConnectionAudit {
        ConnectionAudit { identity, address, last_line: None }
    }

    #[inline]
    pub fn record_request(&mut self, now: MonotonicTime, body: &RequestBody) {
        if let Some(entry) = body.build_audit_entry() {
            self.write_line(now, body, entry);
        }
    }

    #[cold]
    fn write_line(&mut self, now: MonotonicTime, body: &RequestBody, entry: AuditEntry) {
        let is_repetition = self.last_line.as_ref().is_some_and(|(written_at, last_entry)| {
            now - *written_at < REPETITION_INTERVAL && *last_entry == entry
        });
        if !is_repetition && self.identity.get_role().authorize_request(body).is_ok() {
            self.last_line = Some((now, entry.clone()));
            zonemeta_http::write_audit_line(&self.identity, self.address, entry);
        }
    }
}
