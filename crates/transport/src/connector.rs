//! Chooses among the IP addresses of a host name, for a caller that has one connection to it, such as to a node.
//!
//! A client closes a silent dial long before the dial's own timeouts. A silent address must therefore neither delay the
//! others, nor come first in the next dial.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use tokio::net::TcpStream;
use tokio::task::JoinSet;

/// The wait for one address before the next is tried as well.
const ATTEMPT_DELAY: Duration = Duration::from_millis(100);
/// After this time, an address that has completed no handshake returns to its position in the resolver's order.
const DEMOTION_TIME: Duration = Duration::from_secs(30);

/// The start of the latest attempt at each address, until [`record_handshake`].
static UNCONFIRMED_ATTEMPTS: Mutex<BTreeMap<SocketAddr, Instant>> = Mutex::new(BTreeMap::new());

/// Returns the first TCP connection to any of `addresses`, or the last error. Until the caller calls
/// `record_handshake`, later calls prefer the other addresses, because the kernel also accepts for a hung process.
pub async fn connect_addresses(mut addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    if let [address] = addresses[..] {
        return TcpStream::connect(address).await;
    }
    {
        let mut attempts = UNCONFIRMED_ATTEMPTS.lock().expect("no holder panics");
        attempts.retain(|_, started_at| started_at.elapsed() < DEMOTION_TIME);
        addresses.sort_by_key(|address| attempts.get(address));
    }
    let (mut addresses, mut connections) = (addresses.into_iter(), JoinSet::new());
    let mut last_error = io::Error::other("the host name resolves to no IP address");
    loop {
        if let Some(address) = addresses.next() {
            record_attempt(address);
            connections.spawn(async move { (address, TcpStream::connect(address).await) });
        }
        tokio::select! {
            biased;
            result = connections.join_next() => match result.transpose()? {
                Some((address, Ok(socket))) => {
                    // With a long round trip, later attempts have started too.
                    record_attempt(address);
                    return Ok(socket);
                }
                Some((_, Err(error))) => last_error = error,
                None => return Err(last_error),
            },
            () = tokio::time::sleep(ATTEMPT_DELAY), if addresses.len() > 0 => {}
        }
    }
}

fn record_attempt(address: SocketAddr) {
    UNCONFIRMED_ATTEMPTS.lock().expect("no holder panics").insert(address, Instant::now());
}

/// Records that the process at `address` has answered.
pub(crate) fn record_handshake(address: SocketAddr) {
    UNCONFIRMED_ATTEMPTS.lock().expect("no holder panics").remove(&address);
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    async fn connect_and_get_peer(addresses: &[SocketAddr]) -> SocketAddr {
        let connection = tokio::time::timeout(Duration::from_secs(20), connect_addresses(addresses.to_vec()));
        connection.await.unwrap().unwrap().peer_addr().unwrap()
    }

    #[tokio::test]
    async fn connect_to_second_address_while_first_is_silent() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.2:0".parse().unwrap()).unwrap();
        // The kernel drops each SYN while the accept queue is full.
        let silent = socket.listen(0).unwrap();
        let _queued = TcpStream::connect(silent.local_addr().unwrap()).await.unwrap();
        let live = TcpListener::bind("127.0.0.2:0").await.unwrap();
        let addresses = [silent.local_addr().unwrap(), live.local_addr().unwrap()];
        assert_eq!(connect_and_get_peer(&addresses).await, addresses[1]);
    }

    #[tokio::test]
    async fn leave_address_that_completes_no_handshake() {
        let hung = TcpListener::bind("127.0.0.3:0").await.unwrap();
        let live = TcpListener::bind("127.0.0.3:0").await.unwrap();
        let addresses = [hung.local_addr().unwrap(), live.local_addr().unwrap()];
        assert_eq!(connect_and_get_peer(&addresses).await, addresses[0]);
        for _ in 0..2 {
            assert_eq!(connect_and_get_peer(&addresses).await, addresses[1]);
            record_handshake(addresses[1]);
        }
    }
}
