//! The datagrams of one connection, without I/O.
//!
//! The frames that one side sends as datagrams form a byte stream. The receiver accepts only the datagram at the
//! stream's next offset, which excludes replays. No datagram is sent twice, so its offset is also its nonce. After a
//! loss, the sender *falls back*: it writes all unacknowledged bytes to the connection, and the receiver skips those
//! that it has. Only the client has a timer, and each side answers the other's fallback with its own.

use std::net::{IpAddr, SocketAddr};

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};

use super::{DatagramOutbox, MAX_DATAGRAM_BYTES};
use crate::frame_buffer::{FrameBuffer, append_control_frame};
use crate::{FRAME_HEADER_BYTES, TransportError};

/// The first byte, which no heartbeat starts with. The second selects the node's socket.
pub const DATAGRAM_MARKER: u8 = 0xD7;
/// Those two bytes, the kind, the receiver's token, the offset and the acknowledged offset.
const HEADER_BYTES: usize = 27;
const TAG_BYTES: usize = 16;
const MAX_PAYLOAD_BYTES: usize = MAX_DATAGRAM_BYTES - HEADER_BYTES - TAG_BYTES;
/// TCP's initial window. Further frames use the connection, which has congestion control.
const MAX_UNACKNOWLEDGED_BYTES: usize = 10 * MAX_PAYLOAD_BYTES;
const RETAINED_BUFFER_BYTES: usize = 2 * MAX_PAYLOAD_BYTES;
const KEY_LABEL: &[u8] = b"EXPERIMENTAL zonemeta datagrams";

/// The kinds of datagrams. A probe has a counter in place of the offset, and the node echoes it.
const FRAMES: u8 = 0;
const PROBE: u8 = 1;
/// The kinds of control frames. An offer has the node's token and the index of its socket. A fallback has an offset
/// and the frames from there on.
const OFFER: u8 = 0;
const FALLBACK: u8 = 1;

#[derive(Clone, Copy)]
struct Header {
    socket_index: u8,
    kind: u8,
    token: u64,
    offset: u64,
    acknowledged_offset: u64,
}

impl Header {
    fn parse(datagram: &[u8]) -> Option<Header> {
        let (&[DATAGRAM_MARKER, socket_index, kind], numbers) = datagram.split_first_chunk()? else {
            return None;
        };
        let [token, offset, acknowledged_offset] =
            numbers.as_chunks().0.first_chunk()?.map(u64::from_le_bytes);
        Some(Header { socket_index, kind, token, offset, acknowledged_offset })
    }

    fn append_bytes(self, output: &mut Vec<u8>) {
        output.extend([DATAGRAM_MARKER, self.socket_index, self.kind]);
        output.extend_from_slice(
            [self.token, self.offset, self.acknowledged_offset].map(u64::to_le_bytes).as_flattened(),
        );
    }

    fn build_nonce(self, is_from_node: bool) -> Nonce {
        let mut nonce = [is_from_node.into(), self.kind, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];
        nonce[4..].copy_from_slice(&self.offset.to_le_bytes());
        Nonce::assume_unique_for_key(nonce)
    }
}

/// Returns the token under which the receiver knows the datagram's connection. It is not authenticated yet.
pub fn find_receiver_token(datagram: &[u8]) -> Option<u64> {
    Header::parse(datagram).map(|header| header.token)
}

pub struct DatagramChannel {
    /// ChaCha20-Poly1305 has no limit on the number of messages, so a key is never replaced.
    key: LessSafeKey,
    is_node: bool,
    local_token: u64,
    /// The remote end's token, and the index of the node's socket. A client has them from the node's offer.
    remote: Option<(u64, u8)>,
    /// Always has the connection's IP address, which TCP has validated. A node takes the port from the latest datagram.
    remote_address: SocketAddr,
    /// Whether a datagram of frames has left a client, or reached a node, since the local end's latest fallback.
    is_active: bool,
    /// For a client, whether a datagram has returned since its latest fallback. For a node, whether the latest request came
    /// in a datagram: the answer to any other saves the packet of its acknowledgement by using the connection.
    is_usable: bool,
    probe_count: u64,
    /// The stream from `unacknowledged_offset` to its end.
    unacknowledged: Vec<u8>,
    unacknowledged_offset: u64,
    received_offset: u64,
    pub(crate) input: FrameBuffer,
}

impl DatagramChannel {
    /// Returns `None` if the TLS library exports no key.
    pub(crate) fn from_tls(
        tls: &rustls::Connection,
        local_token: u64,
        remote_address: SocketAddr,
    ) -> Option<DatagramChannel> {
        let secret = tls.export_keying_material([0; 32], KEY_LABEL, None).ok()?;
        Some(DatagramChannel::new(
            &secret,
            matches!(tls, rustls::Connection::Server(_)),
            local_token,
            remote_address,
        ))
    }

    fn new(
        secret: &[u8; 32],
        is_node: bool,
        local_token: u64,
        remote_address: SocketAddr,
    ) -> DatagramChannel {
        DatagramChannel {
            key: LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, secret).expect("the key has 32 bytes")),
            is_node,
            local_token,
            remote: None,
            remote_address,
            is_active: false,
            is_usable: false,
            probe_count: 0,
            unacknowledged: Vec::new(),
            unacknowledged_offset: 0,
            received_offset: 0,
            input: FrameBuffer::new(MAX_PAYLOAD_BYTES),
        }
    }

    /// For a node. Appends its offer to the connection's `output`.
    pub(crate) fn send_offer(&mut self, client_token: u64, socket_index: u8, output: &mut Vec<u8>) {
        self.remote = Some((client_token, socket_index));
        append_control_frame(output, &[&[OFFER], &self.local_token.to_le_bytes(), &[socket_index]]);
    }

    /// Whether a frame that is unanswered may have been lost.
    pub fn is_active(&self) -> bool {
        self.is_active
    }

    pub fn needs_probe(&self) -> bool {
        !self.is_usable
    }

    /// Returns `None` until the node has made its offer.
    pub fn find_remote_ip(&self) -> Option<IpAddr> {
        self.remote.map(|_| self.remote_address.ip())
    }

    /// For a client. No request is sent where datagrams do not pass, because its loss would delay it.
    pub fn send_probe(&mut self, outbox: &mut DatagramOutbox) {
        self.probe_count += 1;
        self.seal_datagram(PROBE, self.probe_count, 0, &[], outbox);
    }

    /// For a client whose datagrams reach other nodes.
    pub fn skip_probe(&mut self) {
        self.is_usable = self.remote.is_some();
    }

    /// For a client that has an answer to every request.
    pub fn discard_unacknowledged_frames(&mut self) {
        self.acknowledge_frames(u64::MAX);
    }

    /// Returns false if `frames` must use the connection.
    pub(crate) fn send_frames(&mut self, frames: &[u8], outbox: &mut DatagramOutbox) -> bool {
        let fits = (1..=MAX_PAYLOAD_BYTES).contains(&frames.len())
            && self.unacknowledged.len() + frames.len() <= MAX_UNACKNOWLEDGED_BYTES;
        if !(fits && self.is_usable) {
            return false;
        }
        let offset = self.unacknowledged_offset + self.unacknowledged.len() as u64;
        self.seal_datagram(FRAMES, offset, self.received_offset, frames, outbox);
        self.unacknowledged.extend_from_slice(frames);
        self.is_active = true;
        true
    }

    fn seal_datagram(
        &self,
        kind: u8,
        offset: u64,
        acknowledged_offset: u64,
        payload: &[u8],
        outbox: &mut DatagramOutbox,
    ) {
        let Some((token, socket_index)) = self.remote else { return };
        let header = Header { socket_index, kind, token, offset, acknowledged_offset };
        outbox.push_datagram(self.local_token, self.remote_address, |bytes| {
            let start = bytes.len();
            header.append_bytes(bytes);
            bytes.extend_from_slice(payload);
            let (aad, payload) = bytes[start..].split_at_mut(HEADER_BYTES);
            let tag = self.key.seal_in_place_separate_tag(
                header.build_nonce(self.is_node),
                Aad::from(aad),
                payload,
            );
            bytes.extend_from_slice(tag.expect("a datagram is below the cipher's limit").as_ref());
        });
    }

    /// Adds the datagram's frames to `input`, and returns whether it had any. Ignores a forged or replayed one. After a gap,
    /// it appends a fallback to the connection's `output`.
    pub(crate) fn receive_datagram(
        &mut self,
        source: SocketAddr,
        datagram: &mut [u8],
        outbox: &mut DatagramOutbox,
        output: &mut Vec<u8>,
    ) -> bool {
        // A node with several addresses may answer from another one.
        let is_source_valid =
            !self.is_node || source.ip().to_canonical() == self.remote_address.ip().to_canonical();
        let Some(header) = Header::parse(datagram).filter(|_| is_source_valid) else { return false };
        let (aad, sealed) = datagram.split_at_mut(HEADER_BYTES);
        let Ok(payload) = self.key.open_in_place(header.build_nonce(!self.is_node), Aad::from(aad), sealed)
        else {
            return false;
        };
        match header.kind {
            PROBE if self.is_node && header.offset > self.probe_count => {
                (self.probe_count, self.remote_address) = (header.offset, source);
                self.seal_datagram(PROBE, header.offset, 0, &[], outbox);
            }
            PROBE if !self.is_node => self.is_usable |= header.offset == self.probe_count,
            FRAMES if header.offset >= self.received_offset => {
                if self.is_node {
                    (self.is_active, self.remote_address) = (true, source);
                }
                self.acknowledge_frames(header.acknowledged_offset);
                if header.offset > self.received_offset {
                    self.fall_back(output);
                    return false;
                }
                (self.received_offset, self.is_usable) = (self.received_offset + payload.len() as u64, true);
                self.input.discard_consumed_bytes();
                self.input.bytes.extend_from_slice(payload);
                return true;
            }
            _ => {}
        }
        false
    }

    fn acknowledge_frames(&mut self, offset: u64) {
        let size_bytes =
            offset.saturating_sub(self.unacknowledged_offset).min(self.unacknowledged.len() as u64);
        self.unacknowledged.drain(..size_bytes as usize);
        self.unacknowledged.shrink_to(RETAINED_BUFFER_BYTES);
        self.unacknowledged_offset += size_bytes;
    }

    pub(crate) fn record_connection_frame(&mut self) {
        self.is_usable &= !self.is_node;
    }

    /// Appends a fallback to the connection's `output`, unless the previous one has covered all datagrams.
    pub(crate) fn fall_back(&mut self, output: &mut Vec<u8>) {
        if std::mem::take(&mut self.is_active) {
            append_control_frame(
                output,
                &[&[FALLBACK], &self.unacknowledged_offset.to_le_bytes(), &self.unacknowledged],
            );
            self.discard_unacknowledged_frames();
            // A late echo of an earlier probe proves nothing.
            self.probe_count += u64::from(!self.is_node);
            self.is_usable = false;
        }
    }

    /// Returns how many bytes at the end of `payload` are frames that have not been received yet.
    pub(crate) fn handle_control_frame(
        &mut self,
        payload: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<usize, TransportError> {
        let parts = payload.split_first().and_then(|(&kind, rest)| Some((kind, rest.split_first_chunk()?)));
        match parts.map(|(kind, (number, rest))| (kind, u64::from_le_bytes(*number), rest)) {
            Some((OFFER, token, &[socket_index])) if self.remote.is_none() => {
                self.remote = Some((token, socket_index));
                Ok(0)
            }
            Some((FALLBACK, offset, frames)) if offset <= self.received_offset => {
                let new_bytes = (offset + frames.len() as u64).saturating_sub(self.received_offset);
                self.received_offset += new_bytes;
                // The client needs no answer to its fallback unless it may lack something.
                if self.is_node && self.unacknowledged.is_empty() {
                    (self.is_active, self.is_usable) = (false, false);
                }
                self.fall_back(output);
                Ok(new_bytes as usize)
            }
            _ => Err(TransportError::InvalidControlFrame),
        }
    }
}

const _: () = assert!(FRAME_HEADER_BYTES + 9 + MAX_UNACKNOWLEDGED_BYTES < u16::MAX as usize);

#[cfg(test)]
mod tests;
