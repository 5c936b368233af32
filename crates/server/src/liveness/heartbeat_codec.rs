//! The heartbeat datagram: the wire version and the heartbeat, then, with TLS, their HMAC-SHA256.
//!
//! A replayed datagram is a delayed duplicate, which liveness tolerates.

use std::path::Path;

use anyhow::{Context, ensure};
use ring::hmac;
use serde::Serialize;
use serde::de::DeserializeOwned;
use zonemeta_protocol::codec;

/// Changes only with the encoding of a heartbeat, so that two releases can exchange them.
const HEARTBEAT_VERSION: u32 = 5;

const KEY_BYTES: usize = 32;
const TAG_BYTES: usize = 32;

/// The default has no key, and neither writes nor expects a tag.
#[derive(Default)]
pub(crate) struct HeartbeatCodec {
    /// The first signs and any verifies, so that a rolling restart can replace a key.
    keys: Vec<hmac::Key>,
}

impl HeartbeatCodec {
    /// Reads one hexadecimal key per line.
    pub fn load(path: &Path) -> anyhow::Result<HeartbeatCodec> {
        let text =
            std::fs::read_to_string(path).with_context(|| format!("cannot read heartbeat_key {path:?}"))?;
        HeartbeatCodec::parse_keys(&text).with_context(|| format!("invalid heartbeat_key {path:?}"))
    }

    fn parse_keys(text: &str) -> anyhow::Result<HeartbeatCodec> {
        let parse_key = |line: &str| {
            let mut key = [0; KEY_BYTES];
            hex::decode_to_slice(line, &mut key).ok().map(|()| hmac::Key::new(hmac::HMAC_SHA256, &key))
        };
        let keys: Vec<_> = text.split_whitespace().map(parse_key).collect::<Option<_>>().unwrap_or_default();
        ensure!(!keys.is_empty(), "expected one or more lines of {} hexadecimal digits", 2 * KEY_BYTES);
        Ok(HeartbeatCodec { keys })
    }

    pub fn encode_datagram<T: Serialize>(&self, heartbeat: &T) -> Vec<u8> {
        let mut datagram = codec::encode(&(HEARTBEAT_VERSION, heartbeat));
        if let Some(key) = self.keys.first() {
            datagram.extend_from_slice(hmac::sign(key, &datagram).as_ref());
        }
        datagram
    }

    /// Returns `None` for a forged or malformed datagram. Nothing is parsed before the tag is verified.
    pub fn decode_datagram<T: DeserializeOwned>(&self, datagram: &[u8]) -> Option<T> {
        let (version, heartbeat) = codec::decode_prefix::<u32>(self.verify_tag(datagram)?).ok()?;
        (version == HEARTBEAT_VERSION).then(|| codec::decode(heartbeat).ok())?
    }

    fn verify_tag<'a>(&self, datagram: &'a [u8]) -> Option<&'a [u8]> {
        if self.keys.is_empty() {
            return Some(datagram);
        }
        let (payload, tag) = datagram.split_last_chunk::<TAG_BYTES>()?;
        self.keys.iter().any(|key| hmac::verify(key, payload, tag).is_ok()).then_some(payload)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_codec(key_digits: &[&str]) -> HeartbeatCodec {
        let lines: Vec<_> = key_digits.iter().map(|digit| digit.repeat(2 * KEY_BYTES)).collect();
        HeartbeatCodec::parse_keys(&lines.join("\n")).unwrap()
    }

    #[test]
    fn accept_only_datagrams_under_a_listed_key() {
        let datagram = build_codec(&["1", "2"]).encode_datagram(&7u64);
        assert_eq!(build_codec(&["3", "1"]).decode_datagram(&datagram), Some(7u64));
        assert_eq!(build_codec(&["2"]).decode_datagram::<u64>(&datagram), None);
        let unsigned = HeartbeatCodec::default().encode_datagram(&7u64);
        assert_eq!(build_codec(&["1"]).decode_datagram::<u64>(&unsigned), None);
    }

    #[test]
    fn refuse_every_bit_flip_and_truncation() {
        let codec = build_codec(&["1"]);
        let datagram = codec.encode_datagram(&7u64);
        for bit_index in 0..8 * datagram.len() {
            let mut forged = datagram.clone();
            forged[bit_index / 8] ^= 1 << (bit_index % 8);
            assert_eq!(codec.decode_datagram::<u64>(&forged), None);
            assert_eq!(codec.decode_datagram::<u64>(&datagram[..bit_index / 8]), None);
        }
    }

    #[test]
    fn refuse_empty_and_short_key_files() {
        assert!(["", "\n", "abcd"].iter().all(|text| HeartbeatCodec::parse_keys(text).is_err()));
    }
}
