//! Dialing, accepting and the `Hello` exchange.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::sockopt;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use zonemeta_protocol::limits::MAX_REQUEST_BYTES;
use zonemeta_protocol::{ClusterId, Hello, SUPPORTED_VERSIONS, codec};

use crate::connector::{connect_addresses, record_handshake};
use crate::frame_buffer::FrameBuffer;
use crate::frame_writer::encode_frame;
use crate::tls::{parse_cluster_id, parse_identity};
use crate::tls_handshake::{AuthenticatedStream, accept_tls, connect_tls};
use crate::tls_stream::TlsStream;
use crate::{FrameReader, FrameSocket, Identity, MAX_RESPONSE_BYTES, Role, TlsContext, TransportError};

const MAX_HELLO_BYTES: usize = 256;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Keepalive probes close an idle connection whose remote host has vanished.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(30);
/// Closes a connection whose remote end has stopped reading, or stopped answering probes. Connections outlast a
/// partition of a minute, so that its end needs no handshakes.
const USER_TIMEOUT: Duration = Duration::from_secs(90);
/// A connection with unacknowledged data resumes at most this long after a partition, instead of after as long again.
const MAX_RETRANSMISSION_TIMEOUT_MS: libc::c_int = 3000;
/// From `linux/tcp.h` of Linux 6.15.
const TCP_RTO_MAX_MS: libc::c_int = 44;
/// The first two bytes of a TLS alert record and of a handshake record, as a little-endian integer.
const TLS_RECORD_PREFIXES: [u16; 2] = [0x0315, 0x0316];

pub type ReadHalf = Box<dyn AsyncRead + Send + Sync + Unpin>;
pub type WriteHalf = Box<dyn AsyncWrite + Send + Sync + Unpin>;

/// An authenticated byte stream.
pub struct Stream {
    pub read_half: ReadHalf,
    pub write_half: WriteHalf,
    /// From the remote certificate; `None` without TLS.
    pub identity: Option<Identity>,
}

/// A stream on which both sides have sent compatible [`Hello`]s.
pub struct Connection {
    /// Accepts frames of up to [`MAX_RESPONSE_BYTES`] after [`dial`], and [`MAX_REQUEST_BYTES`] after [`accept`].
    pub reader: FrameReader,
    /// The sink for [`crate::FrameWriter::write_frames`].
    pub write_half: WriteHalf,
    /// With TLS, its `node_id`, if set, matches the remote certificate.
    pub remote_hello: Hello,
    /// `None` without TLS.
    pub remote_identity: Option<Identity>,
}

#[derive(Clone, Debug)]
pub struct DialOptions {
    pub tls: Option<TlsContext>,
    /// Covers the TCP handshake with all resolved addresses.
    pub connect_timeout: Duration,
    /// Covers each of name resolution, the TLS handshake and the `Hello` exchange.
    pub handshake_timeout: Duration,
    /// `TCP_USER_TIMEOUT`: the connection fails when sent data stays unacknowledged for this long.
    pub user_timeout: Duration,
}

impl Default for DialOptions {
    fn default() -> DialOptions {
        DialOptions {
            tls: None,
            connect_timeout: Duration::from_secs(1),
            handshake_timeout: HANDSHAKE_TIMEOUT,
            user_timeout: USER_TIMEOUT,
        }
    }
}

/// A socket after the TLS handshake, if there is one.
enum Socket {
    Tcp(TcpStream),
    Tls(TlsStream, Identity),
}

/// A socket after the `Hello` exchange.
pub struct Handshake {
    socket: Socket,
    buffer: FrameBuffer,
    remote_hello: Hello,
}

/// Connects to the node at `address`, a `host:port`. With TLS, the remote certificate must be a node's.
pub async fn dial(address: &str, hello: &Hello, options: &DialOptions) -> Result<Connection, TransportError> {
    run_dialing_handshake(address, hello, options).await.map(Handshake::into_connection)
}

/// Like [`dial`], but the result is not bound to the runtime.
pub async fn dial_frame_socket(
    address: &str,
    hello: &Hello,
    options: &DialOptions,
) -> Result<FrameSocket, TransportError> {
    run_dialing_handshake(address, hello, options).await?.into_frame_socket()
}

/// Runs the listening side's handshakes, in bounded time.
pub async fn accept(
    socket: TcpStream,
    hello: &Hello,
    tls: Option<&TlsContext>,
) -> Result<Connection, TransportError> {
    accept_handshake(socket, hello, tls).await.map(Handshake::into_connection)
}

/// Like [`accept`], without the `Hello` exchange, for HTTP.
pub async fn accept_stream(socket: TcpStream, tls: Option<&TlsContext>) -> Result<Stream, TransportError> {
    authenticate_accepted_socket(socket, tls).await.map(Socket::into_stream)
}

/// Like [`dial`], without the `Hello` exchange, for HTTP.
pub async fn dial_stream(address: &str, options: &DialOptions) -> Result<Stream, TransportError> {
    dial_socket(address, options).await.map(|(socket, _)| socket.into_stream())
}

async fn run_dialing_handshake(
    address: &str,
    hello: &Hello,
    options: &DialOptions,
) -> Result<Handshake, TransportError> {
    let (socket, socket_address) = dial_socket(address, options).await?;
    let exchange = exchange_hellos(socket, hello, MAX_RESPONSE_BYTES);
    let handshake = run_with_timeout("the handshake", options.handshake_timeout, exchange).await?;
    record_handshake(socket_address);
    Ok(handshake)
}

async fn dial_socket(address: &str, options: &DialOptions) -> Result<(Socket, SocketAddr), TransportError> {
    let (socket, socket_address) = connect_socket(address, options).await?;
    configure_socket(&socket, options.user_timeout)?;
    run_with_timeout("the TLS handshake", options.handshake_timeout, async {
        let socket = match &options.tls {
            None => Socket::Tcp(socket),
            Some(tls) => Socket::from_tls(connect_tls(socket, tls.get_client_config()).await?, tls)?,
        };
        if let Some(identity) = socket.get_identity().filter(|identity| !identity.is_server()) {
            let message = format!("the remote certificate is for {identity}; expected a node or a proxy");
            return Err(TransportError::Unauthenticated(message));
        }
        Ok((socket, socket_address))
    })
    .await
}

/// Like [`accept`], for a listener that selects the kind of connection by the remote identity.
pub async fn accept_handshake(
    socket: TcpStream,
    hello: &Hello,
    tls: Option<&TlsContext>,
) -> Result<Handshake, TransportError> {
    let socket = authenticate_accepted_socket(socket, tls).await?;
    run_with_timeout("the handshake", HANDSHAKE_TIMEOUT, exchange_hellos(socket, hello, MAX_REQUEST_BYTES))
        .await
}

async fn authenticate_accepted_socket(
    socket: TcpStream,
    tls: Option<&TlsContext>,
) -> Result<Socket, TransportError> {
    configure_socket(&socket, USER_TIMEOUT)?;
    let Some(tls) = tls else { return Ok(Socket::Tcp(socket)) };
    // A dialer that timed out in the accept queue costs no signature, so a long queue cannot sustain itself.
    if is_closed_by_remote(&socket) {
        return Err(TransportError::Closed);
    }
    run_with_timeout("the TLS handshake", HANDSHAKE_TIMEOUT, async {
        Socket::from_tls(accept_tls(socket, tls.get_server_config()).await?, tls)
    })
    .await
}

fn is_closed_by_remote(socket: &TcpStream) -> bool {
    poll(&mut [PollFd::new(socket, PollFlags::RDHUP)], Some(&Timespec::default())) == Ok(1)
}

impl Socket {
    /// HTTP and gRPC have no `Hello`, so only this check keeps their callers from another cluster under the same CA.
    fn from_tls(
        (stream, certificate): AuthenticatedStream,
        tls: &TlsContext,
    ) -> Result<Socket, TransportError> {
        let (identity, cluster_id) = certificate
            .as_ref()
            .ok_or_else(|| "the remote end sent no certificate".to_owned())
            .and_then(|certificate| Ok((parse_identity(certificate)?, parse_cluster_id(certificate)?)))
            .map_err(TransportError::Unauthenticated)?;
        compare_cluster_ids(tls.get_cluster_id(), cluster_id)?;
        Ok(Socket::Tls(stream, identity))
    }

    fn get_identity(&self) -> Option<Identity> {
        match self {
            Socket::Tcp(_) => None,
            Socket::Tls(_, identity) => Some(*identity),
        }
    }

    fn into_stream(self) -> Stream {
        let identity = self.get_identity();
        match self {
            Socket::Tcp(socket) => {
                let (read_half, write_half) = socket.into_split();
                Stream { read_half: Box::new(read_half), write_half: Box::new(write_half), identity }
            }
            Socket::Tls(stream, _) => {
                let (read_half, write_half) = tokio::io::split(stream);
                Stream { read_half: Box::new(read_half), write_half: Box::new(write_half), identity }
            }
        }
    }
}

impl Handshake {
    pub fn get_identity(&self) -> Option<Identity> {
        self.socket.get_identity()
    }

    /// Moves the socket to the current runtime, and returns its new descriptor.
    pub fn register_socket(&mut self) -> io::Result<RawFd> {
        let socket = match &mut self.socket {
            Socket::Tcp(socket) => socket,
            Socket::Tls(stream, _) => &mut stream.socket,
        };
        *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
        Ok(socket.as_raw_fd())
    }

    pub fn into_connection(self) -> Connection {
        let Stream { read_half, write_half, identity } = self.socket.into_stream();
        let reader = FrameReader::with_buffer(read_half, self.buffer);
        Connection { reader, write_half, remote_hello: self.remote_hello, remote_identity: identity }
    }

    /// The result is not bound to the runtime.
    pub fn into_frame_socket(mut self) -> Result<FrameSocket, TransportError> {
        let remote_role = Role::from_identity(self.socket.get_identity());
        let (socket, tls) = match self.socket {
            Socket::Tcp(socket) => (socket, None),
            Socket::Tls(stream, _) => {
                let (socket, records) = stream.into_parts(&mut self.buffer.bytes)?;
                (socket, Some(records))
            }
        };
        Ok(FrameSocket::new(socket.into_std()?, tls, self.buffer, self.remote_hello, remote_role))
    }
}

async fn connect_socket(
    address: &str,
    options: &DialOptions,
) -> Result<(TcpStream, SocketAddr), TransportError> {
    let resolution = async { Ok(crate::resolve_address(address).await?) };
    let addresses = run_with_timeout("name resolution", options.handshake_timeout, resolution).await?;
    let connection = async { Ok(connect_addresses(addresses).await?) };
    let socket = run_with_timeout("connecting", options.connect_timeout, connection).await?;
    let socket_address = socket.peer_addr()?;
    // Dialing an unused local port can connect the socket to itself, which would block that node's restart.
    if socket.local_addr()? == socket_address {
        sockopt::set_socket_linger(&socket, Some(Duration::ZERO)).map_err(io::Error::from)?;
        return Err(io::Error::from(io::ErrorKind::ConnectionRefused).into());
    }
    Ok((socket, socket_address))
}

fn configure_socket(socket: &TcpStream, user_timeout: Duration) -> io::Result<()> {
    socket.set_nodelay(true)?;
    set_user_timeout(socket, user_timeout)?;
    limit_retransmission_timeout(socket);
    sockopt::set_socket_keepalive(socket, true)?;
    sockopt::set_tcp_keepidle(socket, KEEPALIVE_INTERVAL)?;
    Ok(sockopt::set_tcp_keepintvl(socket, KEEPALIVE_INTERVAL)?)
}

/// An older kernel rejects the option, and keeps its limit of 120 s.
fn limit_retransmission_timeout(socket: &TcpStream) {
    let timeout_ms = MAX_RETRANSMISSION_TIMEOUT_MS;
    let (value, size_bytes) = ((&raw const timeout_ms).cast(), size_of_val(&timeout_ms) as libc::socklen_t);
    // SAFETY: `value` points to `size_bytes` readable bytes.
    unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MAX_MS, value, size_bytes) };
}

pub(crate) fn set_user_timeout(socket: impl AsFd, user_timeout: Duration) -> io::Result<()> {
    Ok(sockopt::set_tcp_user_timeout(socket, u32::try_from(user_timeout.as_millis()).unwrap_or(u32::MAX))?)
}

async fn exchange_hellos(
    mut socket: Socket,
    hello: &Hello,
    max_frame_bytes: usize,
) -> Result<Handshake, TransportError> {
    let (remote_hello, mut buffer) = match &mut socket {
        Socket::Tcp(socket) => send_and_read_hello(socket, hello).await?,
        Socket::Tls(stream, _) => send_and_read_hello(stream, hello).await?,
    };
    validate_hello(hello, &remote_hello, socket.get_identity())?;
    buffer.max_frame_bytes = max_frame_bytes;
    Ok(Handshake { socket, buffer, remote_hello })
}

/// Each side sends before it checks, so both can report a mismatch.
async fn send_and_read_hello(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    hello: &Hello,
) -> Result<(Hello, FrameBuffer), TransportError> {
    send_hello(&mut stream, hello).await?;
    let mut reader = FrameReader::new(stream, MAX_HELLO_BYTES);
    Ok((read_hello(&mut reader).await?, reader.buffer))
}

async fn send_hello(stream: &mut (impl AsyncWrite + Unpin), hello: &Hello) -> io::Result<()> {
    let mut frame = Vec::new();
    encode_frame(&(hello, hello.outdated_proxy), &mut frame);
    stream.write_all(&frame).await?;
    stream.flush().await
}

async fn read_hello(reader: &mut FrameReader<impl AsyncRead + Unpin>) -> Result<Hello, TransportError> {
    let payload = reader.read_frame().await.map_err(|error| match error {
        TransportError::FrameTooLarge { size_bytes, .. }
            if TLS_RECORD_PREFIXES.contains(&(size_bytes as u16)) =>
        {
            TransportError::Unauthenticated("the remote end uses TLS; this end has no certificate".into())
        }
        error => error,
    })?;
    let version = codec::decode_prefix::<u32>(payload)?.0;
    match codec::decode_prefix(payload) {
        Ok((hello, suffix)) if version >= *SUPPORTED_VERSIONS.start() => Ok(Hello {
            outdated_proxy: codec::decode_prefix(suffix).map_or(None, |(address, _)| address),
            ..hello
        }),
        Err(error) if SUPPORTED_VERSIONS.contains(&version) => Err(error.into()),
        _ => Err(TransportError::WireVersion(format!("{version}; expected {SUPPORTED_VERSIONS:?}"))),
    }
}

fn validate_hello(local: &Hello, remote: &Hello, identity: Option<Identity>) -> Result<(), TransportError> {
    let (local_versions, remote_versions) =
        (local.get_usable_versions(remote), remote.get_usable_versions(local));
    if local_versions.start().max(remote_versions.start()) > local_versions.end().min(remote_versions.end()) {
        return Err(TransportError::WireVersion(format!("{remote_versions:?}; expected {local_versions:?}")));
    }
    // It would adopt this node's version without migrating its data.
    if local.node_id.is_some() && remote.is_unmigrated_member() {
        return Err(TransportError::WireVersion(format!(
            "{} for its cluster; expected {local_versions:?}",
            remote.cluster_version
        )));
    }
    compare_cluster_ids(local.cluster_id, remote.cluster_id)?;
    if let (Some(node_id), Some(identity)) = (remote.node_id, identity)
        && identity != Identity::Node(node_id)
    {
        return Err(TransportError::Unauthenticated(format!(
            "the remote node_id is {node_id}, but its certificate is for {identity}"
        )));
    }
    Ok(())
}

fn compare_cluster_ids(local: Option<ClusterId>, remote: Option<ClusterId>) -> Result<(), TransportError> {
    match local.zip(remote) {
        Some((local, remote)) if local != remote => Err(TransportError::ForeignCluster { local, remote }),
        _ => Ok(()),
    }
}

async fn run_with_timeout<T>(
    stage: &'static str,
    timeout: Duration,
    future: impl Future<Output = Result<T, TransportError>>,
) -> Result<T, TransportError> {
    tokio::time::timeout(timeout, future).await.map_err(|_| TransportError::Timeout { stage, timeout })?
}
