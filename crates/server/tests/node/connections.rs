//! Minimal clients of both interfaces, which send exactly what a test gives them.

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use zonemeta_protocol::{ClusterMap, Hello, Rejection, Reply, Request, RequestBody, Response, codec};
use zonemeta_transport::{Connection, DialOptions, TlsContext, TransportError, dial};

use crate::cluster::TEST_TIMEOUT;

pub const CLIENT_HELLO: Hello = Hello::new(None, None);

pub fn build_frame(payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_le_bytes(), payload].concat()
}

/// Only a request that wire version 6 has can be positional.
pub fn encode_request(body: RequestBody) -> Vec<u8> {
    let encode = if body.is_convertible_to_version_6() { codec::encode } else { codec::encode_message };
    encode(&Request { id: 1, timeout_ms: 2000, body })
}

pub struct NativeConnection(pub Connection);

impl NativeConnection {
    pub async fn open(address: &str, tls: Option<TlsContext>) -> Result<NativeConnection, TransportError> {
        NativeConnection::open_with_hello(address, tls, &CLIENT_HELLO).await
    }

    pub async fn open_with_hello(
        address: &str,
        tls: Option<TlsContext>,
        hello: &Hello,
    ) -> Result<NativeConnection, TransportError> {
        let options = DialOptions { tls, user_timeout: TEST_TIMEOUT, ..DialOptions::default() };
        dial(address, hello, &options).await.map(NativeConnection)
    }

    /// Ignores errors, because the node may close the connection at any byte.
    pub async fn send_bytes(&mut self, bytes: &[u8]) {
        _ = self.0.write_half.write_all(bytes).await;
        _ = self.0.write_half.flush().await;
    }

    pub async fn read_response(&mut self) -> Result<Response, TransportError> {
        tokio::time::timeout(TEST_TIMEOUT, self.0.reader.read_message())
            .await
            .expect("no response and no close")
    }

    pub async fn send_request(&mut self, body: RequestBody) -> Result<Reply, Rejection> {
        self.send_bytes(&build_frame(&encode_request(body))).await;
        self.read_response().await.unwrap().result
    }

    pub async fn fetch_map(&mut self) -> ClusterMap {
        match self
            .send_request(RequestBody::GetMap { start: Default::default(), max_shard_count: u32::MAX })
            .await
        {
            Ok(Reply::Map(map)) => ClusterMap::clone(&map),
            result => panic!("GetMap returned {result:?}"),
        }
    }

    pub async fn assert_closed(&mut self) {
        let result = self.read_response().await;
        assert!(matches!(result, Err(TransportError::Closed | TransportError::Io(_))), "{result:?}");
    }
}

/// `target` is a method and a path. Verifies the host as curl does. Returns the status and the whole response.
pub async fn send_http_request(
    address: &str,
    tls: Option<&TlsContext>,
    target: &str,
    body: &str,
) -> Option<(u16, String)> {
    let request = format!(
        "{target} HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\nContent-Type: application/json\r\n\
         Content-Length: {}\r\n\r\n{body}",
        body.len()
    );
    let socket = TcpStream::connect(address).await.ok()?;
    let host = socket.peer_addr().ok()?.ip();
    match tls {
        None => exchange_http(socket, &request).await,
        Some(tls) => {
            exchange_http(tls.get_connector().connect(host.into(), socket).await.ok()?, &request).await
        }
    }
}

pub async fn exchange_http(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    request: &str,
) -> Option<(u16, String)> {
    _ = stream.write_all(request.as_bytes()).await;
    _ = stream.flush().await;
    let mut response = Vec::new();
    _ = tokio::time::timeout(TEST_TIMEOUT, stream.read_to_end(&mut response))
        .await
        .expect("the connection stayed open");
    let response = String::from_utf8(response).ok()?;
    Some((response.strip_prefix("HTTP/1.1 ")?.get(..3)?.parse().ok()?, response))
}
