//! The task that owns the socket to one node.

use std::convert::Infallible;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use zonemeta_protocol::limits::MAX_REQUEST_BYTES;
use zonemeta_protocol::{Error, ErrorCode, Hello, MonotonicTime, Request, Response};
use zonemeta_transport::{
    DialOptions, FrameReader, FrameSender, FrameWriter, SendError, TransportError, create_frame_queue, dial,
};

use crate::request_pacing::RequestPacer;
use crate::routing::PING_REQUEST_ID;
use crate::{ClientTls, ConnectionId, Disconnect};

/// The core closes a silent dial earlier, after a time that follows the round trip.
const DIAL_TIMEOUT: Duration = Duration::from_secs(20);

type EventSender = mpsc::Sender<(ConnectionId, ConnectionEvent)>;

pub(crate) enum ConnectionEvent {
    Received(Vec<Response>),
    /// The last event of a connection.
    Ended(Disconnect),
}

pub(crate) struct ConnectionSettings {
    pub address: String,
    pub hello: Hello,
    pub tls: Option<ClientTls>,
    /// Added to every request.
    pub delay: Duration,
    pub queue_capacity_bytes: usize,
}

/// Dropping the handle closes the connection.
pub(crate) struct ConnectionHandle {
    /// Everything that is queued when the task next runs goes out in one write.
    sender: FrameSender,
    pub pacer: RequestPacer,
    task: JoinHandle<()>,
}

impl ConnectionHandle {
    pub fn spawn_task(
        id: ConnectionId,
        settings: ConnectionSettings,
        events: EventSender,
    ) -> ConnectionHandle {
        let (sender, writer) = create_frame_queue(settings.queue_capacity_bytes.max(MAX_REQUEST_BYTES));
        let task = tokio::spawn(async move {
            let disconnect = run_connection(id, settings, writer, &events).await;
            drop(events.send((id, ConnectionEvent::Ended(disconnect))).await);
        });
        ConnectionHandle { sender, pacer: RequestPacer::default(), task }
    }

    /// See [`RequestPacer::compute_delay`] for `is_concurrent`.
    pub fn send_request(
        &mut self,
        now: MonotonicTime,
        request: &Request,
        is_concurrent: bool,
    ) -> Result<usize, SendError> {
        // A ping decides whether the node is suspect, so it never waits.
        let is_concurrent = is_concurrent && request.id != PING_REQUEST_ID;
        self.sender.send_message_within(request, self.pacer.compute_delay(now, request, is_concurrent))
    }
}

impl Drop for ConnectionHandle {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn run_connection(
    id: ConnectionId,
    settings: ConnectionSettings,
    writer: FrameWriter,
    events: &EventSender,
) -> Disconnect {
    let options = DialOptions {
        tls: settings.tls,
        connect_timeout: DIAL_TIMEOUT,
        handshake_timeout: DIAL_TIMEOUT,
        ..DialOptions::default()
    };
    let connection = match dial(&settings.address, &settings.hello, &options).await {
        Ok(connection) => connection,
        Err(error) => return classify_dial_error(&settings.address, &error),
    };
    tokio::select! {
        _ = writer.write_delayed_frames(connection.write_half, settings.delay) => Disconnect::Lost,
        _ = forward_responses(id, connection.reader, events) => Disconnect::Lost,
    }
}

async fn forward_responses(
    id: ConnectionId,
    mut reader: FrameReader,
    events: &EventSender,
) -> Result<Infallible, TransportError> {
    loop {
        reader.wait_for_frame().await?;
        let mut responses = Vec::new();
        while let Some((response, _)) = reader.take_message()? {
            responses.push(response);
        }
        events.send((id, ConnectionEvent::Received(responses))).await.map_err(|_| TransportError::Closed)?;
    }
}

fn classify_dial_error(address: &str, error: &TransportError) -> Disconnect {
    let code = match error {
        TransportError::Unauthenticated(_) => ErrorCode::Unauthenticated,
        TransportError::WireVersion(_) | TransportError::ForeignCluster { .. } => ErrorCode::InvalidArgument,
        TransportError::FrameTooLarge { .. } | TransportError::Malformed(_) => {
            let message = format!("endpoint {address} does not use the native protocol: {error}");
            return Disconnect::Refused(Error::invalid_argument(message));
        }
        _ => return Disconnect::NeverConnected(error.to_string()),
    };
    Disconnect::Refused(Error::new(code, format!("endpoint {address}: {error}")))
}
