//! The events of one key.

use serde::{Deserialize, Serialize};
use zonemeta_protocol::codec;

use crate::collector::{Conflict, summarize_event};
use crate::interval::Interval;
use crate::{EventSummary, ObjectCall, ViolationKind};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct KeyEvent {
    pub interval: Interval,
    pub call: KeyCall,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum KeyCall {
    Object(ObjectCall),
    /// A page contained the key.
    Listed {
        version: u64,
        summary_digest: u64,
    },
    /// A listing covered the key and contained neither it nor its common prefix.
    Unlisted {
        has_common_prefix: bool,
    },
    /// The call in `call_interval` showed that the key's bucket did not exist.
    BucketAbsent {
        call_interval: Interval,
    },
}

impl KeyEvent {
    pub fn build_summary(&self) -> EventSummary {
        let description = match self.call {
            KeyCall::Object(call) => call.to_string(),
            KeyCall::Listed { version, summary_digest } => {
                format!("list_objects: version={version} content={summary_digest:016x}")
            }
            KeyCall::Unlisted { .. } => "list_objects: absent".to_owned(),
            KeyCall::BucketAbsent { call_interval } => {
                return summarize_event(call_interval, "the bucket was deleted or absent");
            }
        };
        summarize_event(self.interval, description)
    }
}

pub fn build_conflict<'a>(
    kind: ViolationKind,
    message: impl Into<String>,
    events: impl IntoIterator<Item = &'a KeyEvent>,
) -> Conflict {
    Conflict::new(kind, message, events.into_iter().map(KeyEvent::build_summary))
}

/// Concatenated encoded events, which take less than half the memory of a `Vec<KeyEvent>`.
#[derive(Default)]
pub struct KeyLog(Vec<u8>);

impl KeyLog {
    pub fn append_event(&mut self, event: &KeyEvent) {
        codec::encode_into(event, &mut self.0);
    }

    /// Returns the events in an order that does not depend on the order of insertion.
    pub fn decode_events(&self) -> Vec<KeyEvent> {
        let mut events = Vec::new();
        let mut bytes = self.0.as_slice();
        while !bytes.is_empty() {
            let (event, remainder): (KeyEvent, _) =
                codec::decode_prefix(bytes).expect("a key log holds only encoded events");
            events.push((event, &bytes[..bytes.len() - remainder.len()]));
            bytes = remainder;
        }
        events.sort_unstable_by_key(|&(event, encoding)| (event.interval, encoding));
        events.into_iter().map(|(event, _)| event).collect()
    }
}
