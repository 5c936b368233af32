//! Resolves host names through a cache that the whole process shares.
//!
//! The system's resolver takes 5 s or more when its first server is in a lost zone, which is longer than any dial
//! lasts. A lookup therefore runs on a thread of its own and outlives its caller. A name that has resolved once is
//! answered at once while it is refreshed, and keeps its addresses if the refresh fails.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tokio::sync::watch;

const REFRESH_INTERVAL: Duration = Duration::from_secs(2);
/// A name that has never resolved may belong to a host that is starting.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// Each name has at most one lookup, so this bounds the threads too. It is twice the largest cluster.
const MAX_NAME_COUNT: usize = 2 * zonemeta_protocol::MAX_NODE_COUNT;

static RESOLVER: Resolver = Resolver::new(|host| Ok((host, 0).to_socket_addrs()?.map(|a| a.ip()).collect()));

/// Resolves `address`, a `host:port`. Waits only if no lookup of the name has finished yet.
pub async fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    RESOLVER.resolve_address(address).await
}

/// Like [`resolve_address`], but fails with [`io::ErrorKind::WouldBlock`] instead of waiting.
pub fn find_cached_addresses(address: &str) -> io::Result<Vec<SocketAddr>> {
    RESOLVER.find_cached_addresses(address)
}

#[derive(Default)]
struct Resolution {
    /// The latest success, or the latest error if there was none.
    result: Option<Result<Vec<IpAddr>, String>>,
    is_running: bool,
    refresh_at: Option<Instant>,
}

impl Resolution {
    fn finish_lookup(&mut self, result: io::Result<Vec<IpAddr>>) {
        if result.is_ok() || !matches!(self.result, Some(Ok(_))) {
            self.result = Some(result.map_err(|error| error.to_string()));
        }
        let interval = if matches!(self.result, Some(Ok(_))) { REFRESH_INTERVAL } else { RETRY_INTERVAL };
        (self.is_running, self.refresh_at) = (false, Some(Instant::now() + interval));
    }
}

struct Resolver {
    look_up_host: fn(&str) -> io::Result<Vec<IpAddr>>,
    resolutions: Mutex<BTreeMap<String, Arc<watch::Sender<Resolution>>>>,
}

impl Resolver {
    const fn new(look_up_host: fn(&str) -> io::Result<Vec<IpAddr>>) -> Resolver {
        Resolver { look_up_host, resolutions: Mutex::new(BTreeMap::new()) }
    }

    async fn resolve_address(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        match self.find_cached_addresses(address) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                let resolution = self.refresh_host(split_address(address)?.0);
                _ = resolution.subscribe().wait_for(|resolution| resolution.result.is_some()).await;
                self.find_cached_addresses(address)
            }
            result => result,
        }
    }

    fn find_cached_addresses(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(literal) = address.parse() {
            return Ok(vec![literal]);
        }
        let (host, port) = split_address(address)?;
        match &self.refresh_host(host).borrow().result {
            Some(Ok(ips)) => Ok(ips.iter().map(|&ip| SocketAddr::new(ip, port)).collect()),
            Some(Err(message)) => Err(io::Error::other(format!("cannot resolve {host:?}: {message}"))),
            None => Err(io::ErrorKind::WouldBlock.into()),
        }
    }

    /// Starts a lookup if one is due.
    fn refresh_host(&self, host: &str) -> Arc<watch::Sender<Resolution>> {
        let mut resolutions = self.resolutions.lock().expect("no holder panics");
        if resolutions.len() >= MAX_NAME_COUNT && !resolutions.contains_key(host) {
            resolutions.retain(|_, resolution| resolution.borrow().is_running);
        }
        let resolution = resolutions.entry(host.to_owned()).or_default().clone();
        drop(resolutions);
        let is_due = resolution.send_if_modified(|state| {
            state.refresh_at <= Some(Instant::now()) && !std::mem::replace(&mut state.is_running, true)
        });
        if is_due {
            let (sender, host, look_up_host) = (resolution.clone(), host.to_owned(), self.look_up_host);
            let run_lookup = move || {
                let result = look_up_host(&host);
                sender.send_modify(|state| state.finish_lookup(result));
            };
            if let Err(error) = std::thread::Builder::new().name("resolver".into()).spawn(run_lookup) {
                resolution.send_modify(|state| state.finish_lookup(Err(error)));
            }
        }
        resolution
    }
}

fn split_address(address: &str) -> io::Result<(&str, u16)> {
    zonemeta_protocol::split_address("address", address).map_err(|error| io::Error::other(error.message))
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;

    #[tokio::test]
    async fn finish_lookup_of_cancelled_caller_and_keep_it_while_refresh_hangs_or_fails() {
        static LOOKUP_END: Barrier = Barrier::new(2);
        static LOOKUP_COUNT: AtomicUsize = AtomicUsize::new(0);
        let resolver = Resolver::new(|_| {
            LOOKUP_END.wait();
            match LOOKUP_COUNT.fetch_add(1, Ordering::SeqCst) {
                0 => Ok(vec![[192, 0, 2, 1].into()]),
                _ => Err(io::Error::other("no server")),
            }
        });
        for _ in 0..3 {
            let resolution = resolver.resolve_address("db.test:1");
            tokio::time::timeout(Duration::from_millis(10), resolution).await.unwrap_err();
        }
        LOOKUP_END.wait();
        let expected = ["192.0.2.1:2".parse().unwrap()];
        assert_eq!(resolver.resolve_address("db.test:2").await.unwrap(), expected);

        let resolution = resolver.refresh_host("db.test");
        resolution.send_modify(|state| state.refresh_at = None);
        assert_eq!(resolver.resolve_address("db.test:2").await.unwrap(), expected);
        LOOKUP_END.wait();
        resolution.subscribe().wait_for(|state| !state.is_running).await.unwrap();
        assert_eq!(LOOKUP_COUNT.load(Ordering::SeqCst), 2);
        assert_eq!(resolver.find_cached_addresses("db.test:2").unwrap(), expected);
    }
}
