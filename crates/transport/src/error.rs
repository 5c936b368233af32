//! The reasons why a connection ends.

use std::time::Duration;

use zonemeta_protocol::ClusterId;
use zonemeta_protocol::codec::DecodeError;

/// After any of these errors the connection is unusable.
#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    #[error("the remote end closed the connection")]
    Closed,
    #[error(transparent)]
    Io(std::io::Error),
    #[error("{stage} timed out after {timeout:?}")]
    Timeout { stage: &'static str, timeout: Duration },
    #[error("frame size is {size_bytes} bytes; expected at most {max_frame_bytes}")]
    FrameTooLarge { size_bytes: usize, max_frame_bytes: usize },
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error("the remote wire_version is {0}")]
    WireVersion(String),
    #[error("the remote cluster_id is {remote}; expected {local}")]
    ForeignCluster { local: ClusterId, remote: ClusterId },
    /// One side refused the other's certificate, or only one side uses TLS.
    #[error("authentication failed: {0}")]
    Unauthenticated(String),
}

impl From<std::io::Error> for TransportError {
    fn from(error: std::io::Error) -> TransportError {
        match error.get_ref().and_then(|source| source.downcast_ref::<rustls::Error>()) {
            Some(rustls::Error::InvalidMessage(_)) => {
                TransportError::Unauthenticated("the remote end does not use TLS".into())
            }
            Some(tls_error) => TransportError::Unauthenticated(tls_error.to_string()),
            None if error.kind() == std::io::ErrorKind::UnexpectedEof => TransportError::Closed,
            None => TransportError::Io(error),
        }
    }
}
