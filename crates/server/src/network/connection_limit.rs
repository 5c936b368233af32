//! Limits the client connections of one interface, so that no caller can take all of them.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::{Arc, Mutex};

use zonemeta_transport::Role;

/// A caller may hold this multiple of the free connections: one caller 8/9 of the limit, and two 16/17 together.
const FREE_COUNT_FACTOR: usize = 8;

/// A certificate states only a role, so the address tells callers apart.
pub(crate) type Caller = (IpAddr, Role);

pub(crate) struct ConnectionLimit {
    get_max_count: Box<dyn Fn() -> usize + Send + Sync>,
    counts: Mutex<ConnectionCounts>,
}

#[derive(Default)]
struct ConnectionCounts {
    total: usize,
    by_caller: HashMap<Caller, usize>,
}

/// Counts one connection until it is dropped.
pub(crate) struct ConnectionPermit(Arc<ConnectionLimit>, Caller);

impl ConnectionLimit {
    pub fn new(max_count: usize) -> Arc<ConnectionLimit> {
        ConnectionLimit::with_varying_count(move || max_count)
    }

    pub fn with_varying_count(
        get_max_count: impl Fn() -> usize + Send + Sync + 'static,
    ) -> Arc<ConnectionLimit> {
        Arc::new(ConnectionLimit { get_max_count: Box::new(get_max_count), counts: Mutex::default() })
    }

    /// Whether the limit has fallen below the number of open connections.
    pub fn is_exceeded(&self) -> bool {
        self.count_connections() > (self.get_max_count)()
    }

    pub fn count_connections(&self) -> usize {
        self.counts.lock().unwrap().total
    }

    /// The error is the warning to log for the closed connection.
    pub fn acquire_permit(self: &Arc<Self>, caller: Caller) -> Result<ConnectionPermit, String> {
        let (max_count, mut counts) = ((self.get_max_count)(), self.counts.lock().unwrap());
        let caller_count = counts.by_caller.get(&caller).copied().unwrap_or(0);
        if caller_count >= FREE_COUNT_FACTOR * max_count.saturating_sub(counts.total) {
            let (address, role) = caller;
            return Err(format!(
                "closed a connection at the limit of {max_count}; {caller_count} are from {address} with role {role}"
            ));
        }
        counts.total += 1;
        counts.by_caller.insert(caller, caller_count + 1);
        Ok(ConnectionPermit(self.clone(), caller))
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        let mut counts = self.0.counts.lock().unwrap();
        counts.total -= 1;
        if let Some(count @ 2..) = counts.by_caller.remove(&self.1) {
            counts.by_caller.insert(self.1, count - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn admit_other_callers_while_some_open_all_the_connections_that_they_can() {
        let limit = ConnectionLimit::new(900);
        let connect = |host, role| limit.acquire_permit((IpAddr::from([10, 0, 0, host]), role)).ok();
        let flood = |host| Vec::from_iter(std::iter::from_fn(|| connect(host, Role::ReadOnly)));
        let permits = [flood(1), flood(2)];
        assert_eq!(permits.each_ref().map(Vec::len), [800, 89]);
        assert!(connect(1, Role::Administrator).is_some() && connect(3, Role::ReadOnly).is_some());
        drop(permits);
        assert_eq!(limit.count_connections(), 0);
        assert!(limit.counts.lock().unwrap().by_caller.is_empty());
    }
}
