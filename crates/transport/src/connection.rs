//! Dialing, accepting and the `Hello` exchange.

use std::io;
use std::time::Duration;

use rustix::net::sockopt;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;
use zonemeta_protocol::limits::MAX_REQUEST_BYTES;
use zonemeta_protocol::{Hello, WIRE_VERSION, codec};

use crate::frame_writer::encode_frame;
use crate::tls::parse_identity;
use crate::{FrameReader, Identity, MAX_RESPONSE_BYTES, NODE_SERVER_NAME, Role, TlsContext, TransportError};

const MAX_HELLO_BYTES: usize = 256;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Keepalive probes close an idle connection whose remote host has vanished.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);
/// Closes an accepted connection whose remote end has stopped reading, or stopped answering probes.
const ACCEPTED_USER_TIMEOUT: Duration = Duration::from_secs(40);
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
    pub remote_role: Role,
}

#[derive(Clone, Debug)]
pub struct DialOptions {
    pub tls: Option<TlsContext>,
    /// Covers the TCP handshake with one resolved address.
    pub connect_timeout: Duration,
    /// Covers name resolution, and separately the TLS handshake with the `Hello` exchange.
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
            user_timeout: Duration::from_secs(10),
        }
    }
}

/// Connects to the node at `address`, a `host:port`. With TLS, the remote certificate must be a node's.
pub async fn dial(address: &str, hello: &Hello, options: &DialOptions) -> Result<Connection, TransportError> {
    let socket = connect_socket(address, options).await?;
    configure_socket(&socket, options.user_timeout)?;
    run_with_timeout("the handshake", options.handshake_timeout, async {
        let stream = match &options.tls {
            None => Stream::from_tcp(socket),
            Some(tls) => {
                let server_name = ServerName::try_from(NODE_SERVER_NAME).expect("a valid DNS name");
                Stream::from_tls(tls.get_connector().connect(server_name, socket).await?.into())?
            }
        };
        if let Some(identity) = stream.identity.filter(|identity| identity.get_role() != Role::Node) {
            let message = format!("the remote certificate is for {identity}; expected a node");
            return Err(TransportError::Unauthenticated(message));
        }
        exchange_hellos(stream, hello, MAX_RESPONSE_BYTES).await
    })
    .await
}

/// Runs the listening side's handshakes, in bounded time.
pub async fn accept(
    socket: TcpStream,
    hello: &Hello,
    tls: Option<&TlsContext>,
) -> Result<Connection, TransportError> {
    let stream = accept_stream(socket, tls).await?;
    run_with_timeout("the handshake", HANDSHAKE_TIMEOUT, exchange_hellos(stream, hello, MAX_REQUEST_BYTES))
        .await
}

/// Like [`accept`], without the `Hello` exchange, for HTTP.
pub async fn accept_stream(socket: TcpStream, tls: Option<&TlsContext>) -> Result<Stream, TransportError> {
    configure_socket(&socket, ACCEPTED_USER_TIMEOUT)?;
    let Some(tls) = tls else { return Ok(Stream::from_tcp(socket)) };
    run_with_timeout("the TLS handshake", HANDSHAKE_TIMEOUT, async {
        Stream::from_tls(tls.get_acceptor().accept(socket).await?.into())
    })
    .await
}

impl Stream {
    /// Without TLS a node listens only on loopback, and every caller is an administrator.
    pub fn get_role(&self) -> Role {
        self.identity.map_or(Role::Administrator, Identity::get_role)
    }

    fn from_tcp(socket: TcpStream) -> Stream {
        let (read_half, write_half) = socket.into_split();
        Stream { read_half: Box::new(read_half), write_half: Box::new(write_half), identity: None }
    }

    fn from_tls(stream: TlsStream<TcpStream>) -> Result<Stream, TransportError> {
        let certificate = stream.get_ref().1.peer_certificates().and_then(|chain| chain.first());
        let identity = certificate
            .ok_or_else(|| "the remote end sent no certificate".to_owned())
            .and_then(parse_identity)
            .map_err(TransportError::Unauthenticated)?;
        let (read_half, write_half) = tokio::io::split(stream);
        Ok(Stream {
            read_half: Box::new(read_half),
            write_half: Box::new(write_half),
            identity: Some(identity),
        })
    }
}

async fn connect_socket(address: &str, options: &DialOptions) -> Result<TcpStream, TransportError> {
    let resolution = async { Ok(tokio::net::lookup_host(address).await?) };
    let mut result = Err(io::Error::other(format!("{address:?} resolves to no IP address")).into());
    for socket_address in run_with_timeout("name resolution", options.handshake_timeout, resolution).await? {
        let connection = async { Ok(TcpStream::connect(socket_address).await?) };
        result = run_with_timeout("connecting", options.connect_timeout, connection).await;
        if result.is_ok() {
            break;
        }
    }
    let socket = result?;
    // Dialing an unused local port can connect the socket to itself, which would block that node's restart.
    if socket.local_addr()? == socket.peer_addr()? {
        sockopt::set_socket_linger(&socket, Some(Duration::ZERO)).map_err(io::Error::from)?;
        return Err(io::Error::from(io::ErrorKind::ConnectionRefused).into());
    }
    Ok(socket)
}

fn configure_socket(socket: &TcpStream, user_timeout: Duration) -> io::Result<()> {
    socket.set_nodelay(true)?;
    sockopt::set_tcp_user_timeout(socket, u32::try_from(user_timeout.as_millis()).unwrap_or(u32::MAX))?;
    sockopt::set_socket_keepalive(socket, true)?;
    sockopt::set_tcp_keepidle(socket, KEEPALIVE_INTERVAL)?;
    Ok(sockopt::set_tcp_keepintvl(socket, KEEPALIVE_INTERVAL)?)
}

/// Each side sends before it checks, so both can report a mismatch.
async fn exchange_hellos(
    mut stream: Stream,
    hello: &Hello,
    max_frame_bytes: usize,
) -> Result<Connection, TransportError> {
    let mut frame = Vec::new();
    encode_frame(hello, &mut frame);
    stream.write_half.write_all(&frame).await?;
    stream.write_half.flush().await?;

    let remote_role = stream.get_role();
    let mut reader = FrameReader::new(stream.read_half, MAX_HELLO_BYTES);
    let remote_hello = read_hello(&mut reader).await?;
    validate_hello(hello, &remote_hello, stream.identity)?;
    reader.set_max_frame_bytes(max_frame_bytes);
    Ok(Connection { reader, write_half: stream.write_half, remote_hello, remote_role })
}

async fn read_hello(reader: &mut FrameReader) -> Result<Hello, TransportError> {
    let payload = reader.read_frame().await.map_err(|error| match error {
        TransportError::FrameTooLarge { size_bytes, .. }
            if TLS_RECORD_PREFIXES.contains(&(size_bytes as u16)) =>
        {
            TransportError::Unauthenticated("the remote end uses TLS; this end has no certificate".into())
        }
        error => error,
    })?;
    match codec::decode_prefix::<u32>(payload)?.0 {
        WIRE_VERSION => Ok(codec::decode(payload)?),
        wire_version => Err(TransportError::WireVersion(wire_version)),
    }
}

fn validate_hello(local: &Hello, remote: &Hello, identity: Option<Identity>) -> Result<(), TransportError> {
    if let (Some(local), Some(remote)) = (local.cluster_id, remote.cluster_id)
        && local != remote
    {
        return Err(TransportError::ForeignCluster { local, remote });
    }
    if let (Some(node_id), Some(identity)) = (remote.node_id, identity)
        && identity != Identity::Node(node_id)
    {
        return Err(TransportError::Unauthenticated(format!(
            "the remote node_id is {node_id}, but its certificate is for {identity}"
        )));
    }
    Ok(())
}

async fn run_with_timeout<T>(
    stage: &'static str,
    timeout: Duration,
    future: impl Future<Output = Result<T, TransportError>>,
) -> Result<T, TransportError> {
    tokio::time::timeout(timeout, future).await.map_err(|_| TransportError::Timeout { stage, timeout })?
}
