//! Resolves host names through a cache that the whole process shares.
//!
//! The system's resolver takes 5 s or more when its first server is in a lost zone, which is longer than any dial
//! lasts. A lookup therefore runs on a thread of its own and outlives its caller. A name that has resolved once is
//! answered without a long wait while it is refreshed, and keeps its addresses if the refresh fails. A name that has
//! not gets a second, hedged lookup, which passes a silent server sooner.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tokio::sync::watch;

const REFRESH_INTERVAL: Duration = Duration::from_secs(2);
/// A name that has never resolved may belong to a host that is starting.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// Only a use refreshes a name, so its addresses can be of any age. This is far less than a client waits for a dial.
const MAX_REFRESH_WAIT: Duration = Duration::from_millis(50);
const HEDGE_DELAY: Duration = Duration::from_millis(250);
const PREFETCH_CONCURRENCY: usize = 32;
/// Each name has at most one lookup and its hedge, so this bounds the threads too. It is twice the largest cluster.
const MAX_NAME_COUNT: usize = 2 * zonemeta_protocol::MAX_NODE_COUNT;

static RESOLVER: Resolver = Resolver::new(|host| Ok((host, 0).to_socket_addrs()?.map(|a| a.ip()).collect()));

/// Resolves `address`, a `host:port`. Once a lookup of the name has finished, waits only briefly for the next.
pub async fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    RESOLVER.resolve_address(address).await
}

/// Like [`resolve_address`], but fails with [`io::ErrorKind::WouldBlock`] instead of waiting.
pub fn find_cached_addresses(address: &str) -> io::Result<Vec<SocketAddr>> {
    RESOLVER.find_cached_addresses(address)
}

/// Looks up the names in `addresses` that were never used, so that a later failure of the resolver delays no dial.
pub async fn prefetch_addresses(addresses: Vec<String>) {
    let names = addresses.iter().filter(|address| address.parse::<SocketAddr>().is_err());
    let hosts = Vec::from_iter(names.filter_map(|address| Some(split_address(address).ok()?.0)));
    for hosts in hosts.chunks(PREFETCH_CONCURRENCY) {
        let new_hosts = hosts.iter().filter(|host| !RESOLVER.contains_host(host));
        for resolution in Vec::from_iter(new_hosts.map(|host| RESOLVER.refresh_host(host))) {
            _ = resolution.subscribe().wait_for(|resolution| resolution.result.is_some()).await;
        }
    }
}

#[derive(Default)]
struct Resolution {
    /// The latest success, or the latest error if there was none.
    result: Option<Result<Vec<IpAddr>, String>>,
    is_running: bool,
    refresh_at: Option<Instant>,
}

impl Resolution {
    fn has_addresses(&self) -> bool {
        matches!(self.result, Some(Ok(_)))
    }

    fn finish_lookup(&mut self, result: io::Result<Vec<IpAddr>>) {
        if result.is_ok() || !self.has_addresses() {
            self.result = Some(result.map_err(|error| error.to_string()));
        }
        let interval = if self.has_addresses() { REFRESH_INTERVAL } else { RETRY_INTERVAL };
        (self.is_running, self.refresh_at) = (false, Some(Instant::now() + interval));
    }
}

struct Resolver {
    look_up_host: fn(&str) -> io::Result<Vec<IpAddr>>,
    hedge_delay: Duration,
    resolutions: Mutex<BTreeMap<String, Arc<watch::Sender<Resolution>>>>,
}

impl Resolver {
    const fn new(look_up_host: fn(&str) -> io::Result<Vec<IpAddr>>) -> Resolver {
        Resolver { look_up_host, hedge_delay: HEDGE_DELAY, resolutions: Mutex::new(BTreeMap::new()) }
    }

    async fn resolve_address(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if address.parse::<SocketAddr>().is_err() {
            let mut resolution = self.refresh_host(split_address(address)?.0).subscribe();
            _ = resolution.wait_for(|resolution| resolution.result.is_some()).await;
            let refresh = resolution.wait_for(|resolution| !resolution.is_running);
            _ = tokio::time::timeout(MAX_REFRESH_WAIT, refresh).await;
        }
        self.find_cached_addresses(address)
    }

    fn contains_host(&self, host: &str) -> bool {
        self.resolutions.lock().expect("no holder panics").contains_key(host)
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
            let hedge_delay = self.hedge_delay;
            let run_lookup = move || {
                let (_lookup_guard, lookup_end) = channel::<()>();
                if !sender.borrow().has_addresses() {
                    let (sender, host) = (sender.clone(), host.clone());
                    let run_hedge = move || {
                        if lookup_end.recv_timeout(hedge_delay) == Err(RecvTimeoutError::Timeout) {
                            hedge_lookup(|| look_up_host(&host), &sender);
                        }
                    };
                    _ = std::thread::Builder::new().name("resolver".into()).spawn(run_hedge);
                }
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

/// Repeats a lookup that is still running, with a short timeout per name server. Only a success
/// counts, because the first lookup may still get an answer from a slow server.
fn hedge_lookup(
    look_up_host: impl FnOnce() -> io::Result<Vec<IpAddr>>,
    resolution: &watch::Sender<Resolution>,
) {
    if shorten_name_server_timeout()
        && let Ok(ips) = look_up_host()
    {
        resolution.send_modify(|state| {
            if !state.has_addresses() {
                state.result = Some(Ok(ips));
            }
        });
    }
}

/// Has the effect of `options timeout:1` in `resolv.conf`, on the current thread only. Returns whether it succeeded.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
fn shorten_name_server_timeout() -> bool {
    unsafe extern "C" {
        /// Returns the thread's `_res` of resolver(3). Its first field is `retrans`, the timeout in seconds.
        fn __res_state() -> *mut libc::c_int;
    }
    // SAFETY: `_res` is thread-local, and applications may change `retrans` after `res_init`.
    unsafe {
        let is_initialized = libc::res_init() == 0;
        if is_initialized {
            *__res_state() = 1;
        }
        is_initialized
    }
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
fn shorten_name_server_timeout() -> bool {
    false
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
        let mut resolver = Resolver::new(|_| {
            LOOKUP_END.wait();
            match LOOKUP_COUNT.fetch_add(1, Ordering::SeqCst) {
                0 => Ok(vec![[192, 0, 2, 1].into()]),
                _ => Err(io::Error::other("no server")),
            }
        });
        resolver.hedge_delay = Duration::MAX;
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

    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[tokio::test]
    async fn use_only_success_of_hedged_lookup() {
        static LOOKUP_COUNT: AtomicUsize = AtomicUsize::new(0);
        let resolver = Resolver::new(|_| match LOOKUP_COUNT.fetch_add(1, Ordering::SeqCst) {
            0 => loop {
                std::thread::park();
            },
            _ => Ok(vec![[192, 0, 2, 1].into()]),
        });
        let resolution = tokio::time::timeout(Duration::from_secs(60), resolver.resolve_address("db.test:1"));
        assert_eq!(resolution.await.unwrap().unwrap(), ["192.0.2.1:1".parse().unwrap()]);

        let resolution = watch::Sender::default();
        hedge_lookup(|| Err(io::Error::other("no server")), &resolution);
        assert!(resolution.borrow().result.is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn wait_briefly_for_refresh_of_stale_name() {
        let resolver = Resolver::new(|_| Ok(vec![[192, 0, 2, 1].into()]));
        resolver.resolve_address("db.test:1").await.unwrap();
        let resolution = resolver.refresh_host("db.test");
        resolution.subscribe().wait_for(|state| !state.is_running).await.unwrap();
        resolution.send_modify(|state| state.is_running = true);
        tokio::spawn(async move {
            tokio::time::sleep(Duration::from_millis(10)).await;
            resolution.send_modify(|state| state.finish_lookup(Ok(vec![[192, 0, 2, 2].into()])));
        });
        assert_eq!(resolver.resolve_address("db.test:1").await.unwrap(), ["192.0.2.2:1".parse().unwrap()]);
    }
}
