//! The objects of a workload. A key is a function of the seed, the group and the object's index, so the
//! generator stores no keys.

use std::ops::Range;

use std::collections::BTreeMap;

use anyhow::Result;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt, SeedableRng};
use rand_distr::Zipf;
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zonemeta_protocol::{HexBytes, Location, ObjectContent};

use crate::workload::key_template::KeyTemplate;
use crate::workload::words::generate_text;
use crate::workload::{Group, MetadataFormat, RecordShape, Workload, scale_quantity};

pub const MISSING_SUFFIX: &str = ".missing";
const CONTENT_TYPES: [&str; 4] = ["image/jpeg", "image/png", "image/heic", "video/quicktime"];
const BASE64_ALPHABET: &[u8; 64] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";

/// A named algorithm, so that a seed gives the same run on every platform.
pub type Random = Xoshiro256PlusPlus;

/// Derives the seed of the independent random stream `name`.
pub fn derive_seed(seed: u64, name: &str) -> u64 {
    xxh3_64_with_seed(name.as_bytes(), seed)
}

/// Returns the random stream with number `index` of `seed`.
pub fn derive_random(seed: u64, index: u64) -> Random {
    Random::seed_from_u64(xxh3_64_with_seed(&index.to_le_bytes(), seed))
}

/// The objects of one group.
#[derive(Debug)]
pub struct GroupDataset {
    pub group: Group,
    pub preload_count: u64,
    /// The objects that exist at time 0.
    pub initial_indexes: Range<u64>,
    pub bucket_names: Vec<String>,
    bucket_ranks: Zipf<f64>,
    template: KeyTemplate,
    seed: u64,
}

/// Returns one dataset per group of a validated workload.
pub fn build_datasets(workload: &Workload, node_count: usize) -> Result<Vec<GroupDataset>> {
    let object_count = scale_quantity(workload.objects_per_node, node_count) as f64;
    let total_weight: f64 = workload.groups.iter().map(|group| group.preload_weight).sum();
    // Rounding the cumulative share makes the groups' counts add up to `object_count`.
    let (mut cumulative_weight, mut assigned_count) = (0.0, 0);
    let mut datasets = Vec::new();
    for group in &workload.groups {
        cumulative_weight += group.preload_weight;
        let share = if total_weight > 0.0 { cumulative_weight / total_weight } else { 0.0 };
        let preload_count = (object_count * share).round() as u64 - assigned_count;
        assigned_count += preload_count;
        let seed = derive_seed(workload.seed, &format!("keys/{}", group.name));
        datasets.push(GroupDataset {
            group: group.clone(),
            preload_count,
            initial_indexes: 0..preload_count,
            bucket_names: (0..group.bucket_count).map(|index| group.format_bucket_name(index)).collect(),
            bucket_ranks: Zipf::new(f64::from(group.bucket_count), group.bucket_skew)?,
            template: KeyTemplate::parse(&group.key_template, node_count, seed)?,
            seed,
        });
    }
    Ok(datasets)
}

impl GroupDataset {
    /// Returns the bucket and key of the object with `object_index`.
    pub fn locate_object(&self, object_index: u64) -> (&str, String) {
        let part_count = u64::from(self.group.part_count.unwrap_or(1));
        let asset_index = object_index / part_count;
        let mut random = derive_random(self.seed, asset_index);
        let bucket_rank = (random.sample(self.bucket_ranks) as usize).min(self.bucket_names.len());
        let key = self.template.expand_key(asset_index, object_index % part_count, &mut random);
        (&self.bucket_names[bucket_rank - 1], key)
    }
}

/// Returns the content of one put.
pub fn generate_content(shape: RecordShape, content_seed: u64) -> ObjectContent {
    let random = &mut Random::seed_from_u64(content_seed);
    let location_count = random.random_range(shape.location_count[0]..=shape.location_count[1]);
    let metadata_length = random.random_range(shape.metadata_bytes[0]..=shape.metadata_bytes[1]);
    let metadata = match shape.metadata_format {
        MetadataFormat::Base64 => generate_base64_metadata(metadata_length as usize, random),
        MetadataFormat::Text => generate_text_metadata(metadata_length as usize, random),
    };
    ObjectContent {
        size: random.random_range(0..1 << 40),
        checksum: generate_bytes::<32>(random),
        locations: (0..location_count)
            .map(|_| Location {
                volume_id: random.next_u32().into(),
                blob_id: generate_bytes::<16>(random),
                offset: None,
                length: None,
            })
            .collect(),
        metadata,
    }
}

fn generate_base64_metadata(size_bytes: usize, random: &mut Random) -> BTreeMap<String, String> {
    let mut value = vec![0; size_bytes];
    random.fill_bytes(&mut value);
    value.iter_mut().for_each(|byte| *byte = BASE64_ALPHABET[usize::from(*byte & 63)]);
    [("data".to_owned(), String::from_utf8(value).expect("BASE64_ALPHABET is ASCII"))].into()
}

/// `size_bytes` counts the values.
fn generate_text_metadata(size_bytes: usize, random: &mut Random) -> BTreeMap<String, String> {
    let content_type = CONTENT_TYPES[random.random_range(0..CONTENT_TYPES.len())];
    let text_bytes = size_bytes.saturating_sub(content_type.len());
    [
        ("album".to_owned(), generate_text(text_bytes / 3, random)),
        ("content-type".to_owned(), content_type.to_owned()),
        ("title".to_owned(), generate_text(text_bytes - text_bytes / 3, random)),
    ]
    .into()
}

fn generate_bytes<const LENGTH: usize>(random: &mut Random) -> HexBytes {
    let mut bytes = [0; LENGTH];
    random.fill_bytes(&mut bytes);
    HexBytes::from(&bytes[..])
}

/// Returns `key` through its slash number `prefix_depth`, or through its last slash if it has fewer.
pub fn get_list_prefix(key: &str, prefix_depth: u32) -> &str {
    let last_slash = key.match_indices('/').take(prefix_depth as usize).last();
    &key[..last_slash.map_or(0, |(index, _)| index + 1)]
}

/// Iterates over one worker's share of the first `object_counts[group_index]` objects of each group, as
/// `(group_index, object_index)`.
pub fn iter_worker_objects(
    object_counts: &[u64],
    worker_index: usize,
    worker_count: usize,
) -> impl Iterator<Item = (usize, u64)> {
    object_counts.iter().enumerate().flat_map(move |(group_index, &object_count)| {
        (worker_index as u64..object_count).step_by(worker_count).map(move |index| (group_index, index))
    })
}
