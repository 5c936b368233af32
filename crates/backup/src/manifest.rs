//! The JSON files that describe a backup. Each names only files that were durable before it was written.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;
use zonemeta_protocol::{Error, Timestamp};

use crate::{FeedProgress, ScanProgress, describe_damage};

const FORMAT_VERSION: u32 = 1;
/// This many change files of one level are merged into one of the next.
const MERGE_FILE_COUNT: usize = 32;
/// A change file of this size is never merged.
const FINAL_FILE_BYTES: u64 = 16 << 20;

/// What the processes of one generation agree on. It is written once.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Plan {
    pub hold_id: u64,
    pub hold_name: String,
    pub hold_duration_s: u64,
    pub restorable_until: Timestamp,
    pub started_at: Timestamp,
    /// The previous generation has the changes up to this time, and this one has the later ones. `None` after a gap.
    pub previous_end: Option<Timestamp>,
    /// The hold of the latest complete scan that these changes continue. Release 0.4.0 omits it.
    #[serde(default)]
    pub previous_hold_id: Option<u64>,
    /// Above every version that the source had assigned.
    pub version_floor: u64,
    /// The partitions of each share.
    pub shares: Vec<Vec<String>>,
}

/// The durable progress of one share. Each version is created once under its sequence number, and has all the progress of
/// its predecessor. The highest counts, so neither a second writer nor a delayed request can remove a restorable time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    /// Its own, so that a file from another share or backup is detected.
    pub name: String,
    /// 0 if it was never stored, or by release 0.4.0, which only replaces the file `name`.
    #[serde(default)]
    pub sequence: u64,
    pub hold_id: u64,
    /// By partition.
    pub scans: Vec<ScanProgress>,
    pub feeds: Vec<FeedProgress>,
    /// In commit order.
    pub change_files: Vec<FileRecord>,
    /// Share 0 also records the catalog, up to this version.
    pub catalog_version: u64,
    /// When it first had all of the catalog.
    pub catalog_time: Timestamp,
    /// By hold ID, also for an earlier generation.
    pub restorable_until: BTreeMap<u64, Timestamp>,
    /// The disjoint periods in which a shard dated its changes too late, because its clock had been ahead.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub clock_leads: Vec<Range<Timestamp>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileRecord {
    pub name: String,
    pub size_bytes: u64,
    /// XXH3, in hexadecimal.
    pub checksum: String,
    /// How often its changes were merged.
    pub level: u8,
}

impl Plan {
    /// Gives each of up to `share_count` shares consecutive partitions.
    pub fn divide_partitions(partitions: &[String], share_count: usize) -> Vec<Vec<String>> {
        let share_count = share_count.min(partitions.len());
        let get_start = |index: usize| index * partitions.len() / share_count;
        (0..share_count).map(|index| partitions[get_start(index)..get_start(index + 1)].to_vec()).collect()
    }
}

pub fn format_generation_directory(generation: u64) -> String {
    format!("{generation:08}")
}

pub fn format_plan_name(generation: u64) -> String {
    format!("{}/plan.json", format_generation_directory(generation))
}

pub fn format_manifest_name(generation: u64, share_index: usize) -> String {
    format!("{}/manifest-{share_index}.json", format_generation_directory(generation))
}

impl Manifest {
    pub fn new(generation: u64, plan: &Plan, share_index: usize) -> Manifest {
        let partition_count = plan.shares[share_index].len();
        let feed = FeedProgress { resolved_time: plan.previous_end, ..FeedProgress::default() };
        Manifest {
            name: format_manifest_name(generation, share_index),
            hold_id: plan.hold_id,
            scans: vec![ScanProgress::default(); partition_count],
            feeds: vec![feed; partition_count],
            ..Manifest::default()
        }
    }

    /// Decodes a later version of this manifest from the file `name`.
    pub fn decode_update(&self, name: &str, bytes: &[u8]) -> Result<Manifest, Error> {
        let manifest: Manifest = decode_document(name, bytes)?;
        let get_identity = |manifest: &Manifest| {
            (manifest.name.clone(), manifest.hold_id, manifest.scans.len(), manifest.feeds.len())
        };
        if get_identity(&manifest) != get_identity(self) {
            return Err(describe_damage(name, "it belongs to another share or plan"));
        }
        Ok(manifest)
    }

    /// Makes this manifest a successor of `stored`, which another writer has stored since `base`, the predecessor of this one.
    ///
    /// Any scan is valid with any sequence of change files, because each sequence starts before every scan.
    pub fn merge_stored(&mut self, stored: Manifest, base: &Manifest) {
        let has_only_own_changes = (&stored.change_files, stored.catalog_time)
            == (&base.change_files, base.catalog_time)
            && stored.find_resolved_time() <= self.find_resolved_time();
        let other = if has_only_own_changes {
            self.sequence = stored.sequence;
            stored
        } else {
            let other = std::mem::replace(self, stored);
            self.feeds
                .iter_mut()
                .zip(&other.feeds)
                .for_each(|(feed, own)| feed.backlog_end = own.backlog_end);
            other
        };
        self.merge_scans_and_expiries(other);
    }

    /// Adds the progress that release 0.4.0 has made after a rollback.
    pub fn merge_unsequenced(&mut self, mut other: Manifest) {
        if other.find_resolved_time() > self.find_resolved_time() {
            other.sequence = self.sequence;
            std::mem::swap(self, &mut other);
        }
        self.merge_scans_and_expiries(other);
    }

    pub fn add_clock_lead(&mut self, mut period: Range<Timestamp>) {
        let (start, end) = (period.start, period.end);
        for other in self.clock_leads.extract_if(.., |other| other.start <= end && start <= other.end) {
            period = period.start.min(other.start)..period.end.max(other.end);
        }
        self.clock_leads.push(period);
    }

    fn merge_scans_and_expiries(&mut self, other: Manifest) {
        other.clock_leads.into_iter().for_each(|period| self.add_clock_lead(period));
        self.scans.iter_mut().zip(other.scans).for_each(|(scan, other)| scan.merge_progress(other));
        for (hold_id, time) in other.restorable_until {
            let latest = self.restorable_until.entry(hold_id).or_default();
            *latest = time.max(*latest);
        }
    }

    /// Whether some process has stored it.
    pub fn is_started(&self) -> bool {
        self.sequence > 0 || self.feeds.iter().any(|feed| feed.cursor.is_some())
    }

    /// Returns the latest time that the scan saw, once it is complete.
    pub fn find_scan_time(&self) -> Option<Timestamp> {
        self.scans
            .iter()
            .try_fold(self.catalog_time, |time, scan| scan.is_complete.then(|| time.max(scan.time)))
    }

    /// Returns the time up to which `change_files` have every change.
    pub fn find_resolved_time(&self) -> Option<Timestamp> {
        self.feeds.iter().map(|feed| feed.resolved_time).min().flatten()
    }

    pub fn compute_max_revision(&self) -> u64 {
        let revisions = self.scans.iter().map(|scan| scan.max_revision);
        revisions.chain(self.feeds.iter().map(|feed| feed.max_revision)).max().unwrap_or(0)
    }

    pub fn iter_files(&self) -> impl Iterator<Item = &FileRecord> {
        self.scans.iter().flat_map(|scan| &scan.files).chain(&self.change_files)
    }

    /// Returns the index from which the change files should become one. That bounds the manifest, and a restore's reads.
    pub fn find_merge_start(&self) -> Option<usize> {
        let level = self.change_files.last()?.level;
        let is_mergeable = |file: &&FileRecord| file.level == level && file.size_bytes < FINAL_FILE_BYTES;
        let (count, size_bytes) = (self.change_files.iter().rev().take_while(is_mergeable))
            .fold((0, 0), |(count, size_bytes), file| (count + 1, size_bytes + file.size_bytes));
        (count >= MERGE_FILE_COUNT || size_bytes >= FINAL_FILE_BYTES).then(|| self.change_files.len() - count)
    }
}

impl FileRecord {
    pub fn new(name: String, bytes: &[u8]) -> FileRecord {
        FileRecord { name, size_bytes: bytes.len() as u64, checksum: format_checksum(bytes), level: 0 }
    }

    pub fn verify_bytes(&self, bytes: &[u8]) -> Result<(), Error> {
        let (size_bytes, checksum) = (bytes.len() as u64, format_checksum(bytes));
        if (size_bytes, &checksum) != (self.size_bytes, &self.checksum) {
            let reason = format!(
                "it has {size_bytes} bytes with checksum {checksum}; expected {} with {}",
                self.size_bytes, self.checksum
            );
            return Err(describe_damage(&self.name, reason));
        }
        Ok(())
    }
}

fn format_checksum(bytes: &[u8]) -> String {
    format!("{:016x}", xxh3_64(bytes))
}

/// The first line of a document. The second is its content.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct DocumentHeader {
    format_version: u32,
    checksum: String,
}

pub fn encode_document(content: &impl Serialize) -> Vec<u8> {
    let content = encode_line(content);
    let header = DocumentHeader { format_version: FORMAT_VERSION, checksum: format_checksum(&content) };
    [encode_line(&header), content].concat()
}

pub(crate) fn encode_line(value: &impl Serialize) -> Vec<u8> {
    let mut line = serde_json::to_vec(value).expect("every map key is a string or an integer");
    line.push(b'\n');
    line
}

pub fn decode_document<T: DeserializeOwned>(name: &str, bytes: &[u8]) -> Result<T, Error> {
    let (header, content) =
        bytes.split_at(bytes.iter().position(|&byte| byte == b'\n').map_or(0, |index| index + 1));
    let DocumentHeader { format_version, checksum } =
        serde_json::from_slice(header).map_err(|error| describe_damage(name, error))?;
    if format_version != FORMAT_VERSION {
        return Err(Error::invalid_argument(format!(
            "format_version of {name} is {format_version}; this build reads {FORMAT_VERSION}"
        )));
    } else if checksum != format_checksum(content) {
        return Err(describe_damage(
            name,
            format!("its checksum is {}; expected {checksum}", format_checksum(content)),
        ));
    }
    serde_json::from_slice(content).map_err(|error| describe_damage(name, error))
}
