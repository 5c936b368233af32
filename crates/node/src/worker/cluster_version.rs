//! How a node follows the cluster version. It stores a new version before it handles anything of that version, so an
//! older build refuses its data directory, and never takes a newer log entry for corruption.

use zonemeta_protocol::NodeId;
use zonemeta_storage::StorageResult;

use super::Worker;
use crate::effect::JobResult;
use crate::{Effect, Job, PeerFrame};

/// Further frames are dropped, like those of a lost connection.
const MAX_HELD_BYTES: usize = 4 << 20;

#[derive(Default)]
pub(super) struct VersionChange {
    /// The highest version that this worker has started a job to store.
    version: u32,
    /// The frames that wait for that job.
    held_frames: Vec<(NodeId, PeerFrame)>,
    held_bytes: usize,
}

impl Worker {
    pub(super) fn adopt_cluster_version(&mut self, version: u32) {
        if version <= self.node.map.get_cluster_version().max(self.version_change.version) {
            return;
        }
        self.version_change.version = version;
        let node = self.node.clone();
        self.effect_buffer.effects.push(Effect::Run(Job::new(true, move |_| {
            node.map.raise_cluster_version(&node.disk, version)?;
            Ok(JobResult::Done)
        })));
    }

    /// Returns `frame`, or holds it until this node has stored its sender's cluster version.
    pub(super) fn admit_frame_version(&mut self, from: NodeId, mut frame: PeerFrame) -> Option<PeerFrame> {
        let (cluster_version, _) = frame.get_requirements();
        let must_wait = cluster_version > self.node.map.get_cluster_version()
            || !self.version_change.held_frames.is_empty();
        let Some(messages) = frame.find_messages_mut().filter(|_| must_wait) else { return Some(frame) };
        self.adopt_cluster_version(cluster_version);
        let change = &mut self.version_change;
        if change.held_bytes < MAX_HELD_BYTES {
            let message_bytes: usize = messages.iter().map(|message| message.estimate_size_bytes()).sum();
            change.held_bytes += size_of::<PeerFrame>() + message_bytes;
            change.held_frames.push((from, frame));
        }
        None
    }

    /// Also passes the stored version to the replicas.
    pub(super) fn release_held_frames(&mut self) -> StorageResult<()> {
        self.context.cluster_version = self.node.map.get_cluster_version();
        let change = &mut self.version_change;
        if change.held_frames.is_empty() || change.version > self.context.cluster_version {
            return Ok(());
        }
        change.held_bytes = 0;
        std::mem::take(&mut change.held_frames)
            .into_iter()
            .try_for_each(|(from, frame)| self.handle_frame(from, frame))
    }
}
