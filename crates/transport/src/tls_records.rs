//! The record protocol of TLS 1.3 (RFC 8446, section 5), for a connection whose handshake rustls has completed.
//!
//! rustls spreads a connection over 8 KiB in several allocations, whose addresses it does not expose. With thousands of
//! connections, their cache misses cost several times as much as the cipher (`journal/tls-records.md`). Here a
//! direction is one value that can be prefetched. ring provides the cipher, and rustls derives every key.

use std::io;

use ring::aead::{self, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use rustls::kernel::KernelConnection;
use rustls::{
    AlertDescription, ConnectionTrafficSecrets, ContentType, Error, ExtractedSecrets, HandshakeType,
    InvalidMessage, PeerMisbehaved, Side,
};
use zonemeta_memory::prefetch_value;

pub(crate) const RECORD_HEADER_BYTES: usize = 5;
/// The content type and the version of every encrypted record.
const HEADER_PREFIX: [u8; 3] = [23, 3, 3];
const MAX_CONTENT_BYTES: usize = 1 << 14;
const MAX_CIPHERTEXT_BYTES: usize = MAX_CONTENT_BYTES + 256;
/// That of all three cipher suites.
const TAG_BYTES: usize = 16;
/// A `KeyUpdate` message that requests none in return.
const KEY_UPDATE_MESSAGE: [u8; 5] = [24, 0, 0, 1, 0];
/// At the level of a warning.
const CLOSE_NOTIFY_ALERT: [u8; 2] = [1, 0];
const FATAL_ALERT_LEVEL: u8 = 2;
/// The most consecutive records without application data. With the record size, it also bounds a handshake message.
const MAX_CONTROL_RECORD_COUNT: u8 = 32;

/// A [`KernelConnection`] of either side.
trait KeySchedule: Send + Sync {
    fn update_sending_key(&mut self) -> Result<TrafficKey, Error>;
    fn update_receiving_key(&mut self) -> Result<TrafficKey, Error>;
}

impl<D: Send + Sync> KeySchedule for KernelConnection<D> {
    fn update_sending_key(&mut self) -> Result<TrafficKey, Error> {
        TrafficKey::new(self.update_tx_secret()?)
    }

    fn update_receiving_key(&mut self) -> Result<TrafficKey, Error> {
        TrafficKey::new(self.update_rx_secret()?)
    }
}

struct TrafficKey {
    key: LessSafeKey,
    iv: [u8; NONCE_LEN],
    /// That of the next record.
    sequence_number: u64,
}

impl TrafficKey {
    fn new((sequence_number, secrets): (u64, ConnectionTrafficSecrets)) -> Result<TrafficKey, Error> {
        let build_error = || Error::General("the cipher suite is not supported".into());
        let (algorithm, key, iv) = match &secrets {
            ConnectionTrafficSecrets::Aes128Gcm { key, iv } => (&aead::AES_128_GCM, key, iv),
            ConnectionTrafficSecrets::Aes256Gcm { key, iv } => (&aead::AES_256_GCM, key, iv),
            ConnectionTrafficSecrets::Chacha20Poly1305 { key, iv } => (&aead::CHACHA20_POLY1305, key, iv),
            _ => return Err(build_error()),
        };
        Ok(TrafficKey {
            key: LessSafeKey::new(UnboundKey::new(algorithm, key.as_ref()).map_err(|_| build_error())?),
            iv: iv.as_ref().try_into().map_err(|_| build_error())?,
            sequence_number,
        })
    }

    fn take_nonce(&mut self) -> Nonce {
        let mut nonce = self.iv;
        let suffix = nonce.last_chunk_mut().expect("a nonce is longer than a sequence number");
        *suffix = (u64::from_be_bytes(*suffix) ^ self.sequence_number).to_be_bytes();
        self.sequence_number = self.sequence_number.checked_add(1).expect("2^64 records take centuries");
        Nonce::assume_unique_for_key(nonce)
    }
}

/// After an error it can only encrypt an alert. The order of the fields keeps those of each direction adjacent.
#[repr(C)]
pub(crate) struct RecordLayer {
    sending_key: TrafficKey,
    state: SharedState,
    receiving_key: TrafficKey,
    key_schedule: Box<dyn KeySchedule>,
}

struct SharedState {
    side: Side,
    /// The cipher's confidentiality limit: the records that one key may encrypt.
    max_record_count: u64,
    is_key_update_requested: bool,
    /// Whether `close_notify` has arrived.
    is_closed: bool,
    control_record_count: u8,
    partial_record: Vec<u8>,
    partial_handshake_message: Vec<u8>,
}

impl RecordLayer {
    pub fn new<D: Send + Sync + 'static>(
        side: Side,
        (secrets, connection): (ExtractedSecrets, KernelConnection<D>),
    ) -> Result<RecordLayer, Error> {
        let suite = connection.negotiated_cipher_suite().tls13();
        let suite = suite.ok_or_else(|| Error::General("the TLS version is not 1.3".into()))?;
        Ok(RecordLayer {
            sending_key: TrafficKey::new(secrets.tx)?,
            state: SharedState {
                side,
                max_record_count: suite.common.confidentiality_limit,
                is_key_update_requested: false,
                is_closed: false,
                control_record_count: 0,
                partial_record: Vec::new(),
                partial_handshake_message: Vec::new(),
            },
            receiving_key: TrafficKey::new(secrets.rx)?,
            key_schedule: Box::new(connection),
        })
    }

    #[inline]
    pub fn prefetch_sending_key(&self) {
        prefetch_value(&self.sending_key);
        prefetch_value(&self.state);
    }

    #[inline]
    pub fn prefetch_receiving_key(&self) {
        prefetch_value(&self.state);
        prefetch_value(&self.receiving_key);
    }

    /// Whether the remote end has ended its direction with `close_notify`. Later bytes are ignored.
    pub fn is_closed(&self) -> bool {
        self.state.is_closed
    }

    /// Appends the records of `plaintext` to `records`. All of them must be sent, in the order of the calls.
    pub fn encrypt_bytes(&mut self, plaintext: &[u8], records: &mut Vec<u8>) -> io::Result<()> {
        for content in plaintext.chunks(MAX_CONTENT_BYTES) {
            // A key's last record is `KeyUpdate` or an alert.
            if self.sending_key.sequence_number + 1 >= self.state.max_record_count
                || self.state.is_key_update_requested
            {
                self.update_sending_key(records).map_err(convert_error)?;
            }
            self.encrypt_record(ContentType::ApplicationData, content, records);
        }
        Ok(())
    }

    /// Appends the last record of this direction to `records`.
    pub fn encrypt_close_notify(&mut self, records: &mut Vec<u8>) {
        self.encrypt_record(ContentType::Alert, &CLOSE_NOTIFY_ALERT, records);
    }

    /// Likewise, after `error` from [`RecordLayer::decrypt_bytes`]. A received alert gets no answer.
    pub fn encrypt_fatal_alert(&mut self, error: &io::Error, records: &mut Vec<u8>) {
        let description = match error.get_ref().and_then(|source| source.downcast_ref()) {
            Some(Error::AlertReceived(_)) => return,
            Some(Error::DecryptError) => AlertDescription::BadRecordMac,
            Some(Error::PeerSentOversizedRecord) => AlertDescription::RecordOverflow,
            _ => AlertDescription::UnexpectedMessage,
        };
        self.encrypt_record(ContentType::Alert, &[FATAL_ALERT_LEVEL, description.into()], records);
    }

    #[cold]
    fn update_sending_key(&mut self, records: &mut Vec<u8>) -> Result<(), Error> {
        let next_key = self.key_schedule.update_sending_key()?;
        self.encrypt_record(ContentType::Handshake, &KEY_UPDATE_MESSAGE, records);
        (self.sending_key, self.state.is_key_update_requested) = (next_key, false);
        Ok(())
    }

    fn encrypt_record(&mut self, content_type: ContentType, content: &[u8], records: &mut Vec<u8>) {
        let (start, ciphertext_bytes) = (records.len(), content.len() + 1 + TAG_BYTES);
        records.reserve(RECORD_HEADER_BYTES + ciphertext_bytes);
        records.extend_from_slice(&HEADER_PREFIX);
        records.extend_from_slice(&(ciphertext_bytes as u16).to_be_bytes());
        records.extend_from_slice(content);
        records.push(content_type.into());
        let (header, payload) = records[start..].split_at_mut(RECORD_HEADER_BYTES);
        let nonce = self.sending_key.take_nonce();
        let tag = self.sending_key.key.seal_in_place_separate_tag(nonce, Aad::from(header), payload);
        records.extend_from_slice(tag.expect("a record is within the cipher's size limit").as_ref());
    }

    /// Appends the application data of the records that `received` completes to `plaintext`, and overwrites `received`.
    pub fn decrypt_bytes(&mut self, mut received: &mut [u8], plaintext: &mut Vec<u8>) -> io::Result<()> {
        while !received.is_empty() && !self.state.is_closed {
            self.consume_bytes(&mut received, plaintext).map_err(convert_error)?;
        }
        Ok(())
    }

    /// Consumes `received` up to the end of a header or of a record.
    fn consume_bytes(&mut self, received: &mut &mut [u8], plaintext: &mut Vec<u8>) -> Result<(), Error> {
        let partial_record = &mut self.state.partial_record;
        if partial_record.is_empty()
            && let Some(record) = received.split_off_mut(..count_required_bytes(received)?)
        {
            return self.decrypt_record(record, plaintext);
        }
        let size_bytes = received.len().min(count_required_bytes(partial_record)? - partial_record.len());
        partial_record.extend_from_slice(received.split_off_mut(..size_bytes).expect("within its length"));
        if partial_record.len() < count_required_bytes(partial_record)? {
            return Ok(());
        }
        let mut record = std::mem::take(partial_record);
        self.decrypt_record(&mut record, plaintext)
    }

    fn decrypt_record(&mut self, record: &mut [u8], plaintext: &mut Vec<u8>) -> Result<(), Error> {
        let (header, payload) = record.split_at_mut(RECORD_HEADER_BYTES);
        let nonce = self.receiving_key.take_nonce();
        let padded_content = self.receiving_key.key.open_in_place(nonce, Aad::from(header), payload);
        let padded_content = padded_content.map_err(|_| Error::DecryptError)?;
        if padded_content.len() > MAX_CONTENT_BYTES + 1 {
            return Err(Error::PeerSentOversizedRecord);
        }
        let type_index = padded_content.iter().rposition(|&byte| byte != 0);
        let type_index = type_index.ok_or(PeerMisbehaved::IllegalTlsInnerPlaintext)?;
        let (content, content_type) = (&padded_content[..type_index], padded_content[type_index].into());
        if content_type != ContentType::Handshake && !self.state.partial_handshake_message.is_empty() {
            return Err(PeerMisbehaved::MessageInterleavedWithHandshakeMessage.into());
        }
        if content_type != ContentType::ApplicationData || content.is_empty() {
            return self.handle_control_record(content_type, content);
        }
        self.state.control_record_count = 0;
        plaintext.extend_from_slice(content);
        Ok(())
    }

    #[cold]
    fn handle_control_record(&mut self, content_type: ContentType, content: &[u8]) -> Result<(), Error> {
        if self.state.control_record_count == MAX_CONTROL_RECORD_COUNT {
            return Err(Error::General(format!(
                "over {MAX_CONTROL_RECORD_COUNT} consecutive TLS records have no application data"
            )));
        }
        self.state.control_record_count += 1;
        match (content_type, content) {
            (ContentType::ApplicationData, []) => {}
            (ContentType::Alert, &[_level, description]) => match description.into() {
                AlertDescription::CloseNotify => self.state.is_closed = true,
                AlertDescription::UserCanceled => {}
                description => return Err(Error::AlertReceived(description)),
            },
            (ContentType::Handshake, [_, ..]) => self.handle_handshake_bytes(content)?,
            _ => {
                let expect_types = vec![ContentType::ApplicationData];
                return Err(Error::InappropriateMessage { expect_types, got_type: content_type });
            }
        }
        Ok(())
    }

    fn handle_handshake_bytes(&mut self, content: &[u8]) -> Result<(), Error> {
        let bytes = [&std::mem::take(&mut self.state.partial_handshake_message), content].concat();
        let mut messages = &bytes[..];
        while let &[message_type, high, middle, low, ref suffix @ ..] = messages
            && let Some((body, suffix)) =
                suffix.split_at_checked(u32::from_be_bytes([0, high, middle, low]) as usize)
        {
            messages = suffix;
            match (message_type.into(), body) {
                // Session resumption is off.
                (HandshakeType::NewSessionTicket, _) if self.state.side == Side::Client => {}
                (HandshakeType::KeyUpdate, &[request @ (0 | 1)]) if messages.is_empty() => {
                    self.receiving_key = self.key_schedule.update_receiving_key()?;
                    self.state.is_key_update_requested |= request == 1;
                }
                (got_type, _) => {
                    let expect_types = vec![HandshakeType::KeyUpdate];
                    return Err(Error::InappropriateHandshakeMessage { expect_types, got_type });
                }
            }
        }
        self.state.partial_handshake_message = messages.to_vec();
        Ok(())
    }
}

/// Returns the size of the record that starts with `prefix`, if its header is complete.
pub(crate) fn parse_record_size(prefix: &[u8]) -> Option<usize> {
    let &[.., high, low] = prefix.first_chunk::<RECORD_HEADER_BYTES>()?;
    Some(RECORD_HEADER_BYTES + usize::from(u16::from_be_bytes([high, low])))
}

/// Returns the size of the encrypted record that starts with `prefix`, or that of its header while it is incomplete.
fn count_required_bytes(prefix: &[u8]) -> Result<usize, Error> {
    match parse_record_size(prefix) {
        None => Ok(RECORD_HEADER_BYTES),
        Some(_) if prefix[0] != HEADER_PREFIX[0] => Err(InvalidMessage::InvalidContentType.into()),
        Some(size_bytes) if size_bytes > RECORD_HEADER_BYTES + MAX_CIPHERTEXT_BYTES => {
            Err(Error::PeerSentOversizedRecord)
        }
        Some(size_bytes) => Ok(size_bytes),
    }
}

pub(crate) fn convert_error(error: Error) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}

#[cfg(test)]
mod tests;
