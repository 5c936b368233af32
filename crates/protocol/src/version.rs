//! The versions that let two releases run in one cluster. docs/operations/upgrades.md has the rules for adding one.
//!
//! A build decodes everything from [`MIN_WIRE_VERSION`] to [`WIRE_VERSION`].
//! A node sends and stores nothing newer than the *cluster version*, which the controller replicates, and raises only
//! once every node supports it.

use std::net::IpAddr;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{ClusterId, Error, NodeId};

/// The newest version of client messages, peer messages, heartbeats and log entries that this build understands, and the
/// version of a new cluster.
pub const WIRE_VERSION: u32 = 8;
/// The oldest version that this build works with.
pub const MIN_WIRE_VERSION: u32 = 6;
pub const SUPPORTED_VERSIONS: RangeInclusive<u32> = MIN_WIRE_VERSION..=WIRE_VERSION;

/// What a program may use only from some version on. Code tests a feature, never a version's number.
///
/// Variants are in the order of their versions: those after `NamedCredentials` require version 8.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Feature {
    /// Follows the wire version of a connection's other end, not the cluster version.
    TaggedMessages,
    /// Release 0.3.0 abandons its disk if it reads one.
    TaggedRows,
    /// Release 0.3.0 decodes such a membership, but its rollback check trusts a restored member of the same zone.
    SameZoneStandbys,
    /// Release 0.3.0 asserts that no learner is added before a promotion is confirmed.
    LearnerDuringPromotion,
    /// [`crate::CatalogQuery`], and the messages that keep the copies of the catalog current for it.
    CatalogQueries,
    FailureDomains,
    LargeRegistry,
    /// Nodes report the starts that they have seen of each other, without which no boot marker ends a wait.
    BootMarker,
    /// `cluster_id` in the configuration of an added node. Release 0.3.0 refuses the field.
    ConfiguredClusterId,
    /// A start may use the copies of the identity and the manifest. Release 0.3.0 leaves them outdated.
    FileCopies,
    /// The conditions and mutations that version 6 lacks, and the fingerprints of relocated bytes in a record's row.
    SafeEdits,
    /// `update_bucket`, and the descriptors in a reconciliation.
    BucketSettings,
    BulkScans,
    /// It needs the names of bucket IDs.
    HotKeys,
    /// The usage counters of shards, and quotas.
    Usage,
    /// Also the commit clock in a shard's machine state.
    ChangeFeed,
    RecoveryEpochs,
    /// A fence raises the version of the node that stores it.
    RecoveryFences,
    /// Also the retention periods as cluster settings.
    GarbageHolds,
    /// [`crate::WriteOutcome::MarkerDeleted`].
    MarkerOutcomes,
    NamedCredentials,
    /// Arbiters store the incarnations that rely on a suspension, and nodes tell each other of their peers' restarts.
    IncarnationReports,
    /// Nodes refuse a proxy whose wire version is below the cluster version, because it drops the fields that it does not know.
    CurrentProxies,
    /// The inventory gets every credential, and not only the changed ones. Release 0.4.0 refuses the field.
    RecordedCredentials,
    /// [`crate::Condition::IfUnchanged`], the fingerprints of relocated bytes in exports and backups, and the expiry of
    /// another cluster's request IDs.
    SafeRestores,
    /// A peer frame may be divided, so that control messages pass between its parts.
    FrameFragments,
    /// Nodes fetch map changes from each other, and compare digests before they exchange registries.
    PeerSync,
    /// A leader keeps a replaced extra copy until the new one is complete, and reports it.
    ExtraCopyReplacement,
    /// The log record with what a replica knows about the other voters, by which it grants a tail after a restart.
    VoterEvidence,
    /// A voter and the standby in its zone answer each other's rollback checks before either is complete.
    ProvisionalAnswers,
    /// A split commits on standbys or a tail, after two complete voters have acknowledged its preparation.
    PreparedSplits,
}

impl Feature {
    pub const fn get_min_version(self) -> u32 {
        if self as u8 <= Feature::NamedCredentials as u8 { 7 } else { 8 }
    }

    #[inline]
    pub const fn is_enabled(self, version: u32) -> bool {
        version >= self.get_min_version()
    }

    /// Fails unless the feature is enabled. `subject` names what needs it, such as an operation or a field.
    pub fn check_enabled(self, cluster_version: u32, subject: &str) -> Result<(), Error> {
        self.is_enabled(cluster_version).then_some(()).ok_or_else(|| {
            Error::invalid_argument(format!(
                "cluster_version is {cluster_version}; {subject} requires {}. Upgrade every node, then run `zonemeta admin upgrade`",
                self.get_min_version()
            ))
        })
    }
}

/// A receiver ignores fields that a later version appends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// The first field in every version.
    pub wire_version: u32,
    pub min_wire_version: u32,
    /// As far as the sender knows. It restricts only connections between nodes.
    pub cluster_version: u32,
    /// `None` until the sender knows its cluster. Two different IDs end the connection.
    pub cluster_id: Option<ClusterId>,
    /// `None` for a client. A node that opens a connection with its ID sends peer messages on it.
    pub node_id: Option<NodeId>,
    /// From a node: a connected proxy with a lower wire version. It follows the other fields, from version 8 on.
    #[serde(skip)]
    pub outdated_proxy: Option<IpAddr>,
}

impl Hello {
    pub const fn new(cluster_id: Option<ClusterId>, node_id: Option<NodeId>) -> Hello {
        Hello {
            wire_version: WIRE_VERSION,
            min_wire_version: MIN_WIRE_VERSION,
            cluster_version: MIN_WIRE_VERSION,
            cluster_id,
            node_id,
            outdated_proxy: None,
        }
    }

    #[inline]
    pub fn reads_tagged_messages(&self) -> bool {
        Feature::TaggedMessages.is_enabled(self.wire_version)
    }

    /// Whether the sender is a node that runs at a cluster version below [`MIN_WIRE_VERSION`].
    pub fn is_unmigrated_member(&self) -> bool {
        self.node_id.is_some() && self.cluster_id.is_some() && self.cluster_version < MIN_WIRE_VERSION
    }

    /// Returns the versions that the sender can use with the sender of `other`.
    pub fn get_usable_versions(&self, other: &Hello) -> RangeInclusive<u32> {
        let are_nodes = self.node_id.is_some() && other.node_id.is_some();
        self.min_wire_version.max(if are_nodes { self.cluster_version } else { 0 })..=self.wire_version
    }
}
