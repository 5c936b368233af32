//! Runs rustls's handshake on a socket, and passes its keys to a [`RecordLayer`].

use std::io;
use std::sync::Arc;

use rustls::client::{ClientConnectionData, UnbufferedClientConnection};
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use rustls::unbuffered::{
    ConnectionState, EncodeError, EncodeTlsData, UnbufferedConnectionCommon, UnbufferedStatus,
};
use rustls::{ClientConfig, ServerConfig, Side};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::NODE_SERVER_NAME;
use crate::tls_records::{RecordLayer, convert_error, parse_record_size};
use crate::tls_stream::TlsStream;

/// rustls keeps the records of a handshake message in the buffer until it is complete.
const MAX_BUFFERED_BYTES: usize = 64 << 10;
/// Covers a typical flight. Closing a socket with unread bytes resets it, which can discard an alert.
const READ_BYTES: usize = 4 << 10;

/// A stream, and the verified certificate of its remote end.
pub(crate) type AuthenticatedStream = (TlsStream, Option<CertificateDer<'static>>);

type ProcessRecords<D> =
    for<'c, 'i> fn(&'c mut UnbufferedConnectionCommon<D>, &'i mut [u8]) -> UnbufferedStatus<'c, 'i, D>;

pub(crate) async fn connect_tls(
    mut socket: TcpStream,
    config: Arc<ClientConfig>,
) -> io::Result<AuthenticatedStream> {
    let server_name = ServerName::try_from(NODE_SERVER_NAME).expect("a valid DNS name");
    let mut connection = UnbufferedClientConnection::new(config, server_name).map_err(convert_error)?;
    let process_records = UnbufferedConnectionCommon::<ClientConnectionData>::process_tls_records;
    let received = exchange_records(&mut socket, &mut connection, process_records).await?;
    let certificate = connection.peer_certificates().and_then(|chain| chain.first().cloned());
    let keys = connection.dangerous_into_kernel_connection();
    let records = keys.and_then(|keys| RecordLayer::new(Side::Client, keys)).map_err(convert_error)?;
    Ok((TlsStream::new(socket, records, received)?, certificate))
}

pub(crate) async fn accept_tls(
    mut socket: TcpStream,
    config: Arc<ServerConfig>,
) -> io::Result<AuthenticatedStream> {
    let mut connection = UnbufferedServerConnection::new(config).map_err(convert_error)?;
    let process_records = UnbufferedConnectionCommon::<ServerConnectionData>::process_tls_records;
    let received = exchange_records(&mut socket, &mut connection, process_records).await?;
    let certificate = connection.peer_certificates().and_then(|chain| chain.first().cloned());
    let keys = connection.dangerous_into_kernel_connection();
    let records = keys.and_then(|keys| RecordLayer::new(Side::Server, keys)).map_err(convert_error)?;
    Ok((TlsStream::new(socket, records, received)?, certificate))
}

/// Returns the bytes that have followed the handshake. rustls gets one record at a time, so it sees none of them.
async fn exchange_records<D>(
    socket: &mut TcpStream,
    connection: &mut UnbufferedConnectionCommon<D>,
    process_records: ProcessRecords<D>,
) -> io::Result<Vec<u8>> {
    let (mut input, mut output) = (Vec::new(), Vec::new());
    // The index in `input` at which the current record ends. The record may be incomplete.
    let mut record_end = 0;
    while connection.is_handshaking() || connection.wants_write() {
        let visible_bytes = record_end.min(input.len());
        let UnbufferedStatus { discard, state } = process_records(connection, &mut input[..visible_bytes]);
        let is_blocked =
            matches!(state, Ok(ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_)));
        match state {
            Ok(ConnectionState::EncodeTlsData(record)) => append_record(record, &mut output)?,
            Ok(ConnectionState::TransmitTlsData(records)) => records.done(),
            Ok(_) if is_blocked => {}
            Ok(_) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Err(error) => {
                // The alert tells the remote end the reason.
                while connection.wants_write()
                    && let Ok(ConnectionState::EncodeTlsData(record)) =
                        process_records(connection, &mut []).state
                {
                    append_record(record, &mut output)?;
                }
                _ = socket.write_all(&output).await;
                return Err(convert_error(error));
            }
        }
        input.drain(..discard);
        record_end -= discard;
        if !is_blocked || !connection.is_handshaking() {
            continue;
        } else if let Some(size_bytes) = input.get(record_end..).and_then(parse_record_size) {
            record_end += size_bytes;
        } else {
            socket.write_all(&std::mem::take(&mut output)).await?;
            receive_bytes(socket, &mut input).await?;
        }
    }
    socket.write_all(&output).await?;
    Ok(input)
}

async fn receive_bytes(socket: &mut TcpStream, input: &mut Vec<u8>) -> io::Result<()> {
    if input.len() >= MAX_BUFFERED_BYTES {
        let message = format!("a TLS handshake message exceeds {MAX_BUFFERED_BYTES} bytes");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    input.reserve(READ_BYTES);
    match socket.read_buf(input).await? {
        0 => Err(io::ErrorKind::UnexpectedEof.into()),
        _ => Ok(()),
    }
}

fn append_record<D>(mut record: EncodeTlsData<D>, output: &mut Vec<u8>) -> io::Result<()> {
    let start = output.len();
    if let Err(EncodeError::InsufficientSize(error)) = record.encode(&mut []) {
        output.resize(start + error.required_size, 0);
        record.encode(&mut output[start..]).map_err(io::Error::other)?;
    }
    Ok(())
}
