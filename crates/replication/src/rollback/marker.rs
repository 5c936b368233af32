//! The boot marker: a file in memory that outlives the process but not the host, so no restore of a disk changes it.
//!
//! It holds the position of the log, and the replicas that were current. A disk that reaches the position has lost
//! nothing that this host wrote. The [`ObservedStarts`] of other nodes show that no copy has run on another host.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::{Mutex, MutexGuard};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zonemeta_liveness::{DiskHistory, ObservedStarts, ReportedStart, StoredLineages};
use zonemeta_protocol::{NodeId, PositionRange, codec};
use zonemeta_storage::{File, FileSystem};

use super::check::RollbackCheck;
use super::{ReplicaKey, is_split_from};
use crate::membership::Role;
use crate::membership::{Membership, ReplicaId};
use crate::quorum::StandbyPhase;
use crate::{Replica, ReplicaContext, Standbys};

/// Seeds the checksum, so a marker of another format counts as absent.
const FORMAT_VERSION: u64 = 2;
/// The file holds the log's sequence, then the checksum of the encoded [`MarkerState`], and then that state. The
/// [`StoredLineages`] follow in the same way. Their checksum is seeded with the first, because release 0.4.0 leaves them in place.
const CHECKSUM_OFFSET: u64 = size_of::<u64>() as u64;

#[derive(Clone, Serialize, Deserialize)]
struct MarkedReplica {
    /// The number of the latest incarnation in which the replica was current.
    last_number: u64,
    /// The number of the latest incarnation that the marker did not show to have the replica intact.
    first_number: u64,
    /// The children of later splits in this range are covered too. A standby has an empty range.
    range: PositionRange,
    /// A committed one.
    membership: Membership,
    /// The entry from before `range` last shrank. It covers the children that are not current yet.
    before_split: Option<Box<MarkedReplica>>,
}

/// Current replicas, for [`BootMarker::record_replicas`].
#[derive(Default)]
pub(super) struct MarkerUpdate(Vec<(ReplicaKey, MarkedReplica)>);

#[derive(Default, Serialize, Deserialize)]
struct MarkerState {
    /// The marker is valid if the disk's latest incarnation has one of these. There are two during a start.
    nonces: Vec<u64>,
    replicas: BTreeMap<ReplicaKey, MarkedReplica>,
    starts: ObservedStarts,
}

#[derive(Serialize, Deserialize)]
struct LineageSection(StoredLineages);

zonemeta_protocol::declare_stored_types!(
    "boot-marker",
    [MarkerState, LineageSection],
    nested_enums = [Role, StandbyPhase]
);

/// The default has no file, and so serves only its own process.
#[derive(Default)]
pub struct BootMarker {
    /// As the previous process left it.
    stored_sequence: u64,
    state: Mutex<MarkerState>,
    file: Mutex<Option<Box<dyn File>>>,
}

fn decode_marker(bytes: &[u8]) -> Option<(u64, MarkerState)> {
    let (sequence, rest) = bytes.split_first_chunk()?;
    let (mut state, checksum, rest) = decode_section::<MarkerState>(rest, FORMAT_VERSION)?;
    if let Some((LineageSection(lineages), ..)) = decode_section(rest, checksum) {
        state.starts.restore_lineages(lineages);
    }
    Some((u64::from_le_bytes(*sequence), state))
}

/// Returns the value, its checksum, and the bytes after it.
fn decode_section<T: DeserializeOwned>(bytes: &[u8], seed: u64) -> Option<(T, u64, &[u8])> {
    let (checksum, encoded) = bytes.split_first_chunk()?;
    // A longer state may have preceded this one.
    let (value, suffix) = codec::decode_prefix(encoded).ok()?;
    let expected = xxh3_64_with_seed(&encoded[..encoded.len() - suffix.len()], seed);
    (u64::from_le_bytes(*checksum) == expected).then_some((value, expected, suffix))
}

/// Returns the checksum.
fn append_section(bytes: &mut Vec<u8>, value: &impl codec::Stored, seed: u64) -> u64 {
    let encoded = codec::encode_stored(value);
    let checksum = xxh3_64_with_seed(&encoded, seed);
    bytes.extend(checksum.to_le_bytes().into_iter().chain(encoded));
    checksum
}

impl BootMarker {
    /// `path` must be in memory that a reboot erases, and no other process may use it.
    pub fn open(fs: &dyn FileSystem, path: &Path) -> io::Result<BootMarker> {
        path.parent().map_or(Ok(()), |directory| fs.create_directory(directory))?;
        let file = Some(fs.open_file(path)?).into();
        let (stored_sequence, state) = decode_marker(&fs.read_file(path)?).unwrap_or_default();
        Ok(BootMarker { stored_sequence, state: state.into(), file })
    }

    /// Discards the contents unless the disk is as the previous process left it. Call before the disk records the
    /// incarnation with `nonce`. `has_replica` selects the replicas and standbys on the disk.
    pub(super) fn prepare_start(
        &self,
        history: &DiskHistory,
        log_sequence: u64,
        nonce: u64,
        has_replica: impl Fn(ReplicaKey) -> bool,
    ) {
        let mut state = self.lock_state();
        let latest_nonce = history.get_latest_start().map(|start| start.incarnation.nonce);
        let valid_nonce = latest_nonce.filter(|latest_nonce| {
            state.nonces.contains(latest_nonce) && log_sequence >= self.stored_sequence
        });
        tracing::info!(has_boot_marker = valid_nonce.is_some(), "compared the disk with the boot marker");
        if valid_nonce.is_none() {
            *state = MarkerState::default();
        }
        state.nonces = valid_nonce.into_iter().chain([nonce]).collect();
        state.replicas.retain(|&key, _| has_replica(key));
        self.write_state(&state);
        self.record_log_sequence(log_sequence);
    }

    /// `history` ends with the new incarnation, and is durable.
    pub(super) fn complete_start(&self, history: &DiskHistory) {
        let mut state = self.lock_state();
        state.nonces = Vec::from_iter(history.get_latest_start().map(|start| start.incarnation.nonce));
        state.starts.record_local_start(history.clone());
        let first_numbers = state.replicas.values().map(|marked| marked.first_number).collect();
        let last_numbers = state.replicas.values().map(|marked| marked.last_number);
        let current_number = last_numbers.min().unwrap_or(state.starts.get_local_number());
        state.starts.prune_lineages(&first_numbers, current_number);
        self.write_state(&state);
    }

    /// Call after each sync of the log, before any worker learns of it.
    pub fn record_log_sequence(&self, sequence: u64) {
        self.write_bytes(0, &sequence.to_le_bytes());
    }

    /// Call once the log has synced all that was written before `update` was built.
    pub(super) fn record_replicas(&self, update: MarkerUpdate) {
        if update.0.is_empty() {
            return;
        }
        let mut state = self.lock_state();
        for ((shard_id, replica_id), mut marked) in update.0 {
            if let Some(mut previous) = state.replicas.remove(&(shard_id, replica_id)) {
                let earlier = previous.before_split.take();
                marked.before_split =
                    if previous.range == marked.range { earlier } else { Some(previous.into()) };
            }
            let shard_keys = (shard_id, ReplicaId(0))..=(shard_id, ReplicaId(u64::MAX));
            let is_replaced = |key: &ReplicaKey, _: &mut _| key.1.is_standby() == replica_id.is_standby();
            state.replicas.extract_if(shard_keys, is_replaced).for_each(drop);
            state.replicas.insert((shard_id, replica_id), marked);
        }
        self.write_state(&state);
    }

    /// `update` returns whether it has changed the stored state.
    pub(super) fn update_starts(&self, update: impl FnOnce(&mut ObservedStarts) -> bool) {
        let mut state = self.lock_state();
        if update(&mut state.starts) {
            self.write_state(&state);
        }
    }

    /// Returns the starts of `peer_id` for an answer of the replica `key`. What earlier processes observed is incomplete if
    /// a copy of this directory has run since, so it is included only while the replica `may_be_intact`.
    pub(super) fn list_starts(
        &self,
        key: ReplicaKey,
        may_be_intact: bool,
        peer_id: NodeId,
    ) -> Vec<ReportedStart> {
        let state = self.lock_state();
        state.starts.list_starts(peer_id, state.get_first_number(key, may_be_intact))
    }

    /// Whether the disk has all that the replica `key` has ever sent.
    pub(super) fn is_replica_intact(&self, key: ReplicaKey, check: &RollbackCheck) -> bool {
        let Some(range) = check.find_unsplit_range().filter(|_| !check.observed_starts.is_empty()) else {
            return false;
        };
        let state = self.lock_state();
        // A standby's entry has an empty range, so it covers no other shard.
        let candidates =
            if key.1.is_standby() { state.replicas.range(key..=key) } else { state.replicas.range(..) };
        let entries = candidates.flat_map(|(key, marked)| {
            marked.before_split.as_deref().into_iter().chain([marked]).map(move |marked| (key, marked))
        });
        let mut covering = entries.filter(|&(marked_key, marked)| {
            *marked_key == key || marked_key.1 == key.1 && is_split_from(range, &marked.range)
        });
        covering.any(|(_, marked)| {
            state.excludes_copies(key, check, &marked.membership, marked.last_number, |_| true)
        })
    }

    /// See [`MarkerState::excludes_copies`].
    pub(super) fn excludes_copies(
        &self,
        key: ReplicaKey,
        check: &RollbackCheck,
        membership: &Membership,
        number: u64,
        is_eligible: impl Fn(NodeId) -> bool,
    ) -> bool {
        self.lock_state().excludes_copies(key, check, membership, number, is_eligible)
    }

    pub(super) fn get_local_number(&self) -> u64 {
        self.lock_state().starts.get_local_number()
    }

    fn lock_state(&self) -> MutexGuard<'_, MarkerState> {
        self.state.lock().expect("a panic aborts the process")
    }

    fn write_state(&self, state: &MarkerState) {
        let mut bytes = Vec::new();
        let checksum = append_section(&mut bytes, state, FORMAT_VERSION);
        append_section(&mut bytes, &LineageSection(state.starts.export_lineages()), checksum);
        self.write_bytes(CHECKSUM_OFFSET, &bytes);
    }

    /// After an error, such as a full tmpfs, the process continues without a file.
    fn write_bytes(&self, offset: u64, bytes: &[u8]) {
        let mut slot = self.file.lock().expect("a panic aborts the process");
        if let Some(file) = slot.as_mut()
            && let Err(error) = file.write_at(offset, bytes)
        {
            tracing::error!(%error, "erasing the boot marker; the next start counts as one after a reboot");
            file.set_length(0).expect("an outdated boot marker must not remain");
            *slot = None;
        }
    }
}

impl MarkerState {
    /// Whether the members on the nodes that `is_eligible` selects show that no other copy of the replica `key` has passed
    /// a rollback check since the incarnation with `number`, in which it had `membership`.
    fn excludes_copies(
        &self,
        key: ReplicaKey,
        check: &RollbackCheck,
        membership: &Membership,
        number: u64,
        is_eligible: impl Fn(NodeId) -> bool,
    ) -> bool {
        check.requires_one_of(key.1, membership, |id| {
            let observed = check.observed_starts.get(&id).filter(|_| is_eligible(id.get_node_id()));
            observed.is_some_and(|list| self.starts.excludes_copies(id.get_node_id(), list, number))
        })
    }

    fn get_first_number(&self, key: ReplicaKey, is_intact: bool) -> u64 {
        let marked = self.replicas.get(&key).filter(|_| is_intact);
        marked.map_or(self.starts.get_local_number(), |marked| marked.first_number)
    }
}

impl ReplicaContext {
    /// Returns the current ones among `replicas` and `standbys` whose entry in the marker is missing or outdated.
    pub(super) fn build_marker_update<'a>(
        &self,
        replicas: impl Iterator<Item = &'a Replica>,
        standbys: &Standbys,
    ) -> MarkerUpdate {
        let state = self.rollback.marker.lock_state();
        let (last_number, mut update) = (state.starts.get_local_number(), MarkerUpdate::default());
        let mut add_replica = |key, membership: &Membership, compute_range: &dyn Fn() -> PositionRange| {
            let marked = state.replicas.get(&key).filter(|marked| marked.last_number == last_number);
            if marked.is_none_or(|marked| marked.membership != *membership) {
                let first_number = state.get_first_number(key, self.rollback.is_intact(key));
                let (range, membership) = (compute_range(), membership.clone());
                update.0.push((
                    key,
                    MarkedReplica { last_number, first_number, range, membership, before_split: None },
                ));
            }
        };
        for replica in replicas.filter(|replica| replica.is_current(self)) {
            let compute_range = || self.rollback.compute_covered_range(replica);
            add_replica(replica.get_key(), replica.get_membership(), &compute_range);
        }
        for (key, membership) in standbys.iter_current_memberships(self) {
            add_replica(key, membership, &PositionRange::default);
        }
        update
    }
}
