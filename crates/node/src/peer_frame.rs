//! The unit that one node sends to another. It batches the messages of all shards.

use serde::{Deserialize, Serialize, Serializer};
use zonemeta_liveness::{ArbitrationMessage, Incarnation, Probe, Witness};
use zonemeta_protocol::{MIN_WIRE_VERSION, codec};
use zonemeta_replication::{MAX_ENTRY_BYTES, ShardMessage};

use crate::WorkerAssignment;
use crate::join::JoinMessage;
use crate::link::Fragment;
use crate::worker::FenceMessage;
use crate::worker::{RelayId, RelayMessage};

/// A frame ends with the message that takes it past this size.
pub(crate) const TARGET_PEER_FRAME_BYTES: usize = 256 << 10;
/// Leaves room for an entry with the largest record and the largest superseded record.
pub const MAX_PEER_FRAME_BYTES: usize = 8 << 20;
const _: () = assert!(MAX_ENTRY_BYTES + 2 * TARGET_PEER_FRAME_BYTES <= MAX_PEER_FRAME_BYTES);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerFrame(pub(crate) FrameBody);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum FrameBody {
    /// `sender` covers every vote and acknowledgement in `messages`, so a node that relies on one has
    /// witnessed its log position. A frame without messages is a keepalive.
    Replication {
        sender: Witness,
        messages: Vec<ShardMessage>,
    },
    Join(JoinMessage),
    Arbitration(ArbitrationMessage),
    Relay(Vec<(RelayId, RelayMessage)>),
    Fence(FenceMessage),
    /// The form in which `Replication` is sent. The receiver handles it once it has stored `cluster_version`.
    VersionedReplication {
        cluster_version: u32,
        sender: Witness,
        messages: Vec<ShardMessage>,
    },
    Probe(Probe),
    /// The bytes that the receiver may write to shards with a voter on the sender until the next
    /// grant. `None` lifts the limit.
    SpaceGrant(Option<u32>),
    /// Replaces `VersionedReplication` once the sender has the fence of a recovery.
    FencedReplication {
        cluster_version: u32,
        fence_digest: u64,
        sender: Witness,
        messages: Vec<ShardMessage>,
    },
    /// Replaces `Arbitration` likewise.
    FencedArbitration {
        fence_digest: u64,
        message: ArbitrationMessage,
    },
    Fragment(Fragment),
}

/// What a frame of replication says about its sender.
#[derive(Clone, Copy)]
pub(crate) struct FrameHeader {
    pub cluster_version: u32,
    pub fence_digest: u64,
    pub sender: Witness,
}

impl FrameHeader {
    pub fn build_frame(self, messages: Vec<ShardMessage>) -> PeerFrame {
        PeerFrame::build_replication(self.cluster_version, self.fence_digest, self.sender, messages)
    }
}

struct PreparedFrame<'a> {
    frame: &'a PeerFrame,
    is_tagged: bool,
}

impl Serialize for PreparedFrame<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.is_tagged && !codec::has_names(serializer.is_human_readable()) {
            codec::request_tagging();
            return serializer.serialize_unit();
        }
        self.frame.serialize(serializer)
    }
}

impl PeerFrame {
    pub(crate) fn build_replication(
        cluster_version: u32,
        fence_digest: u64,
        sender: Witness,
        messages: Vec<ShardMessage>,
    ) -> PeerFrame {
        PeerFrame(match fence_digest {
            0 => FrameBody::VersionedReplication { cluster_version, sender, messages },
            _ => FrameBody::FencedReplication { cluster_version, fence_digest, sender, messages },
        })
    }

    pub(crate) fn build_arbitration(fence_digest: u64, message: ArbitrationMessage) -> PeerFrame {
        PeerFrame(match fence_digest {
            0 => FrameBody::Arbitration(message),
            _ => FrameBody::FencedArbitration { fence_digest, message },
        })
    }

    /// Returns the cluster version that the receiver needs, and the digest of the fences that it must have.
    #[inline]
    pub(crate) fn get_requirements(&self) -> (u32, u64) {
        match self.0 {
            FrameBody::VersionedReplication { cluster_version, .. } => (cluster_version, 0),
            FrameBody::FencedReplication { cluster_version, fence_digest, .. } => {
                (cluster_version, fence_digest)
            }
            FrameBody::FencedArbitration { fence_digest, .. } => (MIN_WIRE_VERSION, fence_digest),
            _ => (MIN_WIRE_VERSION, 0),
        }
    }

    /// Returns `None` unless this is a frame of replication.
    pub(crate) fn find_messages_mut(&mut self) -> Option<&mut Vec<ShardMessage>> {
        match &mut self.0 {
            FrameBody::Replication { messages, .. }
            | FrameBody::VersionedReplication { messages, .. }
            | FrameBody::FencedReplication { messages, .. } => Some(messages),
            _ => None,
        }
    }

    /// Returns `None` unless this is a frame of replication.
    pub fn get_sender_incarnation(&self) -> Option<Incarnation> {
        match &self.0 {
            FrameBody::Replication { sender, .. }
            | FrameBody::VersionedReplication { sender, .. }
            | FrameBody::FencedReplication { sender, .. } => Some(sender.incarnation),
            _ => None,
        }
    }

    /// Returns a value with the encoding of this frame, for [`codec::encode_message`]. It saves the positional pass of a
    /// frame that is known to be tagged.
    pub fn prepare_encoding(&self) -> impl Serialize {
        let is_tagged = matches!(&self.0, FrameBody::Relay(messages)
            if messages.iter().any(|(_, message)| !message.is_on_hot_path()));
        PreparedFrame { frame: self, is_tagged }
    }

    pub fn is_join_message(&self) -> bool {
        matches!(self.0, FrameBody::Join(_))
    }

    /// Whether the sender measures when the peer reads this frame, which must then not depend on later ones.
    pub fn is_timed_marker(&self) -> bool {
        matches!(self.0, FrameBody::Probe(probe)
            if probe.find_marker().is_some_and(|marker| marker.is_urgent) && probe.build_response().is_some())
    }

    /// Returns each worker's part of the frame, with the worker's index.
    pub fn split_by_worker(self, assignment: &WorkerAssignment) -> Vec<(usize, PeerFrame)> {
        let worker_count = assignment.get_worker_count();
        let (cluster_version, fence_digest) = self.get_requirements();
        let find_worker = |shard_id, is_to_standby| match is_to_standby {
            true => assignment.find_standby_worker(shard_id),
            false => assignment.find_shard_worker(shard_id),
        };
        match self.0 {
            FrameBody::Replication { sender, messages }
            | FrameBody::VersionedReplication { sender, messages, .. }
            | FrameBody::FencedReplication { sender, messages, .. }
                if worker_count > 1 && !messages.is_empty() =>
            {
                let mut parts = vec![Vec::new(); worker_count];
                for message in messages {
                    parts[find_worker(message.shard_id, message.to.is_standby())].push(message);
                }
                let parts = parts.into_iter().enumerate().filter(|(_, messages)| !messages.is_empty());
                parts
                    .map(|(index, messages)| {
                        (index, PeerFrame::build_replication(cluster_version, fence_digest, sender, messages))
                    })
                    .collect()
            }
            FrameBody::Relay(messages) if worker_count > 1 => {
                let build_part = |(id, message): (RelayId, _)| {
                    (
                        assignment.find_shard_worker(id.shard_id),
                        PeerFrame(FrameBody::Relay(vec![(id, message)])),
                    )
                };
                messages.into_iter().map(build_part).collect()
            }
            FrameBody::Probe(probe) => vec![(usize::from(probe.worker_index) % worker_count, self)],
            FrameBody::Fragment(ref fragment) => {
                vec![(find_worker(fragment.shard_id, fragment.is_to_standby), self)]
            }
            body => vec![(crate::DUTY_WORKER_INDEX, PeerFrame(body))],
        }
    }
}
