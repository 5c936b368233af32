//! A [`RecordLayer`] as an asynchronous byte stream.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::tls_records::RecordLayer;

/// The most that one read receives, and that one write encrypts.
const CHUNK_BYTES: usize = 32 << 10;

/// A write may leave records in a buffer, until the next write or flush. An idle stream has no buffer.
pub(crate) struct TlsStream {
    pub socket: TcpStream,
    records: Box<RecordLayer>,
    /// Decrypted bytes, of which the first `read_bytes` have been returned.
    plaintext: Vec<u8>,
    read_bytes: usize,
    /// The failure that follows `plaintext`. Reads return it once, and its kind from then on.
    read_error: Option<io::Error>,
    unwritten_records: Vec<u8>,
    is_shut_down: bool,
}

impl TlsStream {
    /// `received` has the bytes that followed the handshake.
    pub fn new(socket: TcpStream, records: RecordLayer, mut received: Vec<u8>) -> io::Result<TlsStream> {
        let (mut records, mut plaintext) = (Box::new(records), Vec::new());
        records.decrypt_bytes(&mut received, &mut plaintext)?;
        Ok(TlsStream {
            socket,
            records,
            plaintext,
            read_bytes: 0,
            read_error: None,
            unwritten_records: Vec::new(),
            is_shut_down: false,
        })
    }

    /// Requires a flush since the last write. Appends the decrypted bytes that no read has returned to `plaintext`.
    pub fn into_parts(self, plaintext: &mut Vec<u8>) -> io::Result<(TcpStream, Box<RecordLayer>)> {
        // The alert that has answered it may be unwritten.
        self.read_error.map_or(Ok(()), Err)?;
        assert!(self.unwritten_records.is_empty(), "the stream was not flushed");
        plaintext.extend_from_slice(&self.plaintext[self.read_bytes..]);
        Ok((self.socket, self.records))
    }

    /// Ends the sending direction without `close_notify`. The write does not wait, because another task may be waiting to write.
    fn send_fatal_alert(&mut self, error: &io::Error) {
        if !std::mem::replace(&mut self.is_shut_down, true) {
            self.records.encrypt_fatal_alert(error, &mut self.unwritten_records);
            self.unwritten_records.drain(..self.socket.try_write(&self.unwritten_records).unwrap_or(0));
        }
    }
}

impl AsyncRead for TlsStream {
    /// An end without `close_notify` is an error, because an attacker can cause it.
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, output: &mut ReadBuf) -> Poll<io::Result<()>> {
        let stream = self.get_mut();
        while stream.plaintext.is_empty() && !stream.records.is_closed() {
            if let Some(error) = &mut stream.read_error {
                return Poll::Ready(Err(std::mem::replace(error, error.kind().into())));
            }
            let mut storage = [MaybeUninit::uninit(); CHUNK_BYTES];
            let mut received = ReadBuf::uninit(&mut storage);
            ready!(Pin::new(&mut stream.socket).poll_read(context, &mut received))?;
            stream.read_error = match received.filled_mut() {
                [] => Some(io::ErrorKind::UnexpectedEof.into()),
                received => {
                    let result = stream.records.decrypt_bytes(received, &mut stream.plaintext);
                    result.inspect_err(|error| stream.send_fatal_alert(error)).err()
                }
            };
        }
        let size_bytes = output.remaining().min(stream.plaintext.len() - stream.read_bytes);
        output.put_slice(&stream.plaintext[stream.read_bytes..][..size_bytes]);
        stream.read_bytes += size_bytes;
        if stream.read_bytes == stream.plaintext.len() {
            (stream.plaintext, stream.read_bytes) = (Vec::new(), 0);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for TlsStream {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        if self.is_shut_down {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        ready!(self.as_mut().poll_flush(context))?;
        let (stream, size_bytes) = (&mut *self, bytes.len().min(CHUNK_BYTES));
        stream.records.encrypt_bytes(&bytes[..size_bytes], &mut stream.unwritten_records)?;
        _ = self.poll_flush(context)?;
        Poll::Ready(Ok(size_bytes))
    }

    /// The slices share a record and a packet.
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        ready!(self.as_mut().poll_flush(context))?;
        let mut bytes = Vec::new();
        for slice in slices {
            bytes.extend_from_slice(&slice[..slice.len().min(CHUNK_BYTES - bytes.len())]);
        }
        self.poll_write(context, &bytes)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let TlsStream { socket, unwritten_records, .. } = self.get_mut();
        while !unwritten_records.is_empty() {
            match ready!(Pin::new(&mut *socket).poll_write(context, unwritten_records))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                size_bytes => *unwritten_records = unwritten_records[size_bytes..].to_vec(),
            }
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let stream = &mut *self;
        if !std::mem::replace(&mut stream.is_shut_down, true) {
            stream.records.encrypt_close_notify(&mut stream.unwritten_records);
        }
        ready!(self.as_mut().poll_flush(context))?;
        match ready!(Pin::new(&mut self.socket).poll_shutdown(context)) {
            // The remote end may reset the connection as soon as it has `close_notify`.
            Err(error) if error.kind() == io::ErrorKind::NotConnected => Poll::Ready(Ok(())),
            result => Poll::Ready(result),
        }
    }
}
