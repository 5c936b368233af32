//! Binds sockets and accepts connections, for both interfaces.

use std::collections::VecDeque;
use std::net::{SocketAddr, TcpListener, TcpStream, ToSocketAddrs};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::time::Duration;

use anyhow::{Context, ensure};
use rustix::net::{AddressFamily, SocketFlags, SocketType, socket_with, sockopt};
use rustix::process::{Resource, getrlimit};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};
use zonemeta_transport::TransportError;

use crate::monitoring::log_limiter::LogLimiter;

const LISTEN_BACKLOG: i32 = 4096;
/// Per listener. Beyond it the oldest handshake is cancelled, so stalled ones cannot lock out a peer.
const MAX_HANDSHAKE_COUNT: u32 = 512;
/// The handshakes of a listener take at most this fraction of `RLIMIT_NOFILE`.
const HANDSHAKE_DESCRIPTOR_DIVISOR: u32 = 16;
/// No accepted socket keeps one of this last fraction of the descriptors. They are for the log and the engine.
const RESERVED_DESCRIPTOR_DIVISOR: u32 = 8;
/// A younger handshake is not cancelled. New connections wait in the kernel's backlog, which takes at most 8 s to pass.
/// With fewer than [`MAX_HANDSHAKE_COUNT`] handshakes, the time is shorter in proportion, down to a quarter.
const MIN_HANDSHAKE_TIME: Duration = Duration::from_secs(1);
/// Gives other tasks time to release descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(20);

/// Resolves `address`, the value of `parameter`. Without TLS it must be a loopback address.
pub(crate) fn resolve_listen_address(
    parameter: &str,
    address: &str,
    has_tls: bool,
) -> anyhow::Result<SocketAddr> {
    let describe_error = || format!("cannot resolve {parameter} {address:?}");
    let resolved = address.to_socket_addrs().with_context(describe_error)?;
    let resolved = resolved.min_by_key(SocketAddr::is_ipv6).with_context(describe_error)?;
    ensure!(
        has_tls || resolved.ip().is_loopback(),
        "{parameter} is {address:?}, which is not a loopback address, and [tls] is missing; \
         generate a configuration with `zonemeta admin init`"
    );
    Ok(resolved)
}

pub(crate) fn bind_listener(address: SocketAddr) -> anyhow::Result<TcpListener> {
    let socket = bind_socket(address, SocketType::STREAM)
        .with_context(|| format!("cannot listen on {address} (TCP)"))?;
    rustix::net::listen(&socket, LISTEN_BACKLOG)?;
    Ok(socket.into())
}

/// Returns a non-blocking socket. `[::]` covers IPv4 whatever the system's default, and also without IPv6.
pub(crate) fn bind_socket(address: SocketAddr, socket_type: SocketType) -> rustix::io::Result<OwnedFd> {
    let family = if address.is_ipv6() { AddressFamily::INET6 } else { AddressFamily::INET };
    let is_dual_stack = address.is_ipv6() && address.ip().is_unspecified();
    let socket = match socket_with(family, socket_type, SocketFlags::CLOEXEC | SocketFlags::NONBLOCK, None) {
        Err(rustix::io::Errno::AFNOSUPPORT) if is_dual_stack => {
            return bind_socket(([0; 4], address.port()).into(), socket_type);
        }
        result => result?,
    };
    if is_dual_stack {
        sockopt::set_ipv6_v6only(&socket, false)?;
    }
    sockopt::set_socket_reuseaddr(&socket, socket_type == SocketType::STREAM)?;
    rustix::net::bind(&socket, &address)?;
    Ok(socket)
}

/// A connection that is not authenticated yet, and not bound to a runtime.
pub(crate) struct AcceptedSocket {
    pub remote_address: SocketAddr,
    socket: TcpStream,
    cancellation: oneshot::Receiver<()>,
}

impl AsRawFd for AcceptedSocket {
    fn as_raw_fd(&self) -> RawFd {
        self.socket.as_raw_fd()
    }
}

impl AcceptedSocket {
    /// Registers the socket with the current runtime and runs `handshake` on it.
    pub async fn run_handshake<T, F: Future<Output = Result<T, TransportError>>>(
        self,
        handshake: impl FnOnce(tokio::net::TcpStream) -> F,
    ) -> Result<T, TransportError> {
        tokio::select! {
            biased;
            result = handshake(tokio::net::TcpStream::from_std(self.socket)?) => result,
            _ = self.cancellation => Err(TransportError::Closed),
        }
    }
}

/// Passes each new connection to `handle_socket`, and yields to the runtime after every `batch_size` of them. Returns only
/// if `listener` cannot be registered.
pub(crate) async fn accept_sockets(
    listener: &TcpListener,
    batch_size: u32,
    mut handle_socket: impl FnMut(AcceptedSocket),
) -> anyhow::Result<()> {
    let listener = tokio::net::TcpListener::from_std(listener.try_clone()?)?;
    let mut handshakes = VecDeque::<(Instant, oneshot::Sender<()>)>::new();
    let descriptor_limit =
        getrlimit(Resource::Nofile).current.and_then(|limit| limit.try_into().ok()).unwrap_or(u32::MAX);
    let first_reserved_descriptor = descriptor_limit - descriptor_limit / RESERVED_DESCRIPTOR_DIVISOR;
    let max_handshake_count = (descriptor_limit / HANDSHAKE_DESCRIPTOR_DIVISOR).clamp(1, MAX_HANDSHAKE_COUNT);
    let min_handshake_time =
        (MIN_HANDSHAKE_TIME * max_handshake_count / MAX_HANDSHAKE_COUNT).max(MIN_HANDSHAKE_TIME / 4);
    let log_limiter = LogLimiter::default();
    let mut batch_index = 0;
    loop {
        // Handshakes in progress advance before others start, so that a burst completes in order of arrival.
        if batch_index == 0 {
            tokio::task::yield_now().await;
        }
        batch_index = (batch_index + 1) % batch_size;
        let accepted = listener.accept().await;
        match accepted.and_then(|(socket, remote_address)| Ok((socket.into_std()?, remote_address))) {
            // The kernel assigns the lowest free descriptor, so all lower ones are in use.
            Ok((socket, _)) if socket.as_raw_fd().cast_unsigned() >= first_reserved_descriptor => {
                log_limiter.log_warning(format_args!(
                    "closed a connection near the RLIMIT_NOFILE of {descriptor_limit}"
                ));
            }
            Ok((socket, remote_address)) => {
                handshakes.retain(|(_, handshake)| !handshake.is_closed());
                if handshakes.len() == max_handshake_count as usize
                    && let Some((started_at, mut oldest)) = handshakes.pop_front()
                {
                    _ = timeout_at(started_at + min_handshake_time, oldest.closed()).await;
                }
                let (handshake, cancellation) = oneshot::channel();
                handshakes.push_back((Instant::now(), handshake));
                handle_socket(AcceptedSocket { remote_address, socket, cancellation });
            }
            Err(error) => {
                tracing::debug!("cannot accept a connection: {error}");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::pin::pin;
    use std::task::Poll;

    use super::*;

    #[tokio::test]
    async fn accept_one_batch_of_connections_per_poll() {
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        let sockets = Vec::from_iter((0..40).map(|_| TcpStream::connect(address).unwrap()));
        let (accepted_count, mut max_batch_size) = (Cell::new(0), 0);
        let mut acceptor =
            pin!(accept_sockets(&listener, 8, |_| accepted_count.set(accepted_count.get() + 1)));
        let poll_acceptor = |context: &mut std::task::Context| {
            let previous_count = accepted_count.get();
            assert!(acceptor.as_mut().poll(context).is_pending());
            max_batch_size = max_batch_size.max(accepted_count.get() - previous_count);
            if accepted_count.get() == sockets.len() { Poll::Ready(()) } else { Poll::Pending }
        };
        std::future::poll_fn(poll_acceptor).await;
        assert_eq!(max_batch_size, 8);
    }
}
