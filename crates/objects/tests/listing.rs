//! Safety rule 12: real shards, listed through the client's merge, agree with a sorted map.

mod common;

use std::collections::{BTreeMap, BTreeSet};

use common::*;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use zonemeta_client::ListingMerge;
use zonemeta_protocol::limits::MAX_KEY_BYTES;
use zonemeta_protocol::*;
use zonemeta_storage::memory::EngineFaults;

const SEED_COUNT: u64 = 300;
const LISTINGS_PER_SEED: usize = 20;
/// The extremes of each UTF-8 length, and the neighbours of the usual delimiter.
const CHARACTERS: [char; 14] = [
    '\0',
    '\u{1}',
    '.',
    '/',
    '0',
    'a',
    'b',
    '\u{7F}',
    '\u{80}',
    '\u{7FF}',
    '\u{800}',
    '\u{FFFF}',
    '\u{10000}',
    char::MAX,
];

/// A key or common prefix, and the version if it is an object.
type Entry = (String, Option<u64>);

struct Cluster {
    random: Xoshiro256PlusPlus,
    /// Few characters, so that keys share prefixes and delimiters overlap themselves.
    alphabet: Vec<char>,
    layout: BucketLayout,
    shards: Vec<Shard>,
    versions: BTreeMap<String, u64>,
}

impl Cluster {
    fn new(seed: u64) -> Cluster {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut alphabet = [&CHARACTERS[..], &random.random::<[char; 2]>()].concat();
        alphabet.shuffle(&mut random);
        alphabet.truncate(random.random_range(2..6));
        let stripe_count = *[1, 1, 2, 3, 16, 40].choose(&mut random).unwrap();
        let layout = BucketLayout::new(BucketId(random.random_range(2..1000)), stripe_count);
        let mut cluster = Cluster { random, alphabet, layout, shards: Vec::new(), versions: BTreeMap::new() };
        cluster.create_shards();
        for _ in 0..cluster.random.random_range(0..200) {
            cluster.write_random_key();
        }
        cluster
    }

    /// Cuts the positions between slots and inside stripes.
    fn create_shards(&mut self) {
        let mut bounds = BTreeSet::from([Position::from_slot(0), Position::from_slot(SLOT_COUNT)]);
        for _ in 0..self.random.random_range(0..6) {
            bounds.insert(Position::from_slot(self.random.random_range(0..SLOT_COUNT)));
            let key = self.generate_text(0, 4);
            bounds.insert(self.layout.locate_key(&key));
        }
        let incomplete_probability = *[0.0, 0.05, 0.7].choose(&mut self.random).unwrap();
        for (start, end) in bounds.iter().cloned().zip(bounds.iter().skip(1).cloned()) {
            let shard = Shard::with_range(PositionRange { start, end }, self.random.random());
            shard.engine.set_faults(EngineFaults { incomplete_probability, ..EngineFaults::default() });
            self.shards.push(shard);
        }
    }

    fn generate_text(&mut self, min_length: usize, max_length: usize) -> String {
        let length = self.random.random_range(min_length..=max_length);
        (0..length).map(|_| *self.alphabet.choose(&mut self.random).unwrap()).collect()
    }

    fn generate_key(&mut self) -> String {
        let mut key = self.generate_text(1, 6);
        if self.random.random_bool(0.02) {
            key.push_str(&"a".repeat(MAX_KEY_BYTES - key.len()));
        }
        key
    }

    fn find_shard(&mut self, position: &Position) -> &mut Shard {
        self.shards.iter_mut().find(|shard| shard.descriptor.range.contains(position)).unwrap()
    }

    fn execute_write(&mut self, position: Position, mutation: Mutation) -> u64 {
        let shard = self.find_shard(&position);
        let (first_slot, bucket_id, _) = position.split().unwrap();
        let stripes = Stripes { first_slot, count: 1, depth: 0 };
        let write = WriteRequest {
            signature: SigningKey::default().sign_bucket(bucket_id, stripes, 0, false),
            is_recreated: false,
            bucket_created_at_s: 0,
            position,
            uuid: shard.generate_uuid(),
            condition: Condition::None,
            mutation,
            version_base: 0,
            is_versioned: false,
        };
        get_version(shard.execute_request(ShardRequest::Write(write)))
    }

    /// Returns the key that it wrote.
    fn write_random_key(&mut self) -> String {
        let key = self.generate_key();
        let position = self.layout.locate_key(&key);
        match self.random.random_range(0..10) {
            0 => {
                // The adjacent buckets of the same slot must stay invisible.
                let (slot, bucket_id, encoded_key) = position.split().unwrap();
                for id in [bucket_id.0 - 1, bucket_id.0 + 1] {
                    self.execute_write(Position::new(slot, BucketId(id), encoded_key), build_mutation(&[]));
                }
            }
            1 | 2 => {
                self.execute_write(position, Mutation::Delete);
                self.versions.remove(&key);
            }
            _ => {
                let version = self.execute_write(position, build_mutation(&[]));
                self.versions.insert(key.clone(), version);
            }
        }
        key
    }

    fn generate_listing(&mut self) -> ListObjects {
        let prefix = if self.random.random() { self.generate_text(1, 2) } else { String::new() };
        let start_after = match self.random.random_range(0..5) {
            0 => self.generate_key(),
            1 => prefix.clone() + &self.generate_text(0, 4),
            2 => self.versions.keys().nth(self.random.random_range(0..50)).cloned().unwrap_or_default(),
            _ => String::new(),
        };
        let delimiter = self.generate_text(0, 3);
        ListObjects { bucket: "bucket".to_owned(), prefix, delimiter, start_after, ..ListObjects::default() }
    }

    fn fetch_page(&mut self, request: &ListObjects) -> Page {
        let mut merge = ListingMerge::new(self.layout, request).unwrap();
        loop {
            let mut scans: Vec<_> = std::iter::from_fn(|| merge.poll_scan()).collect();
            if let Some(page) = merge.take_page() {
                return page;
            }
            scans.shuffle(&mut self.random);
            for (stripe_index, scan) in scans {
                merge.handle_scan(stripe_index, execute_scan(self.find_shard(&scan.range.start), scan));
            }
        }
    }

    /// Follows continuation tokens to the end, with a random size for each page.
    fn list_entries(
        &mut self,
        request: &ListObjects,
        mut after_page: impl FnMut(&mut Cluster),
    ) -> Vec<Entry> {
        let mut request = request.clone();
        let mut entries = Vec::new();
        loop {
            let max_keys = *[1, 2, 3, 7, 30, 1000].choose(&mut self.random).unwrap();
            request.max_keys = Some(max_keys);
            let page = self.fetch_page(&request);
            assert!(page.objects.is_sorted_by_key(|object| &object.key) && page.common_prefixes.is_sorted());
            let objects = page.objects.into_iter().map(|object| (object.key, Some(object.version)));
            let mut page_entries: Vec<Entry> =
                objects.chain(page.common_prefixes.into_iter().map(|key| (key, None))).collect();
            assert!(page_entries.len() <= max_keys as usize);
            page_entries.sort();
            entries.extend(page_entries);
            if page.next_continuation_token.is_none() {
                return entries;
            }
            assert_ne!(page.next_continuation_token, request.continuation_token, "the token did not advance");
            request.continuation_token = page.next_continuation_token;
            after_page(self);
        }
    }
}

/// Also checks the bound that the scan reports.
fn execute_scan(shard: &mut Shard, scan: ScanRequest) -> ScanResponse {
    let answer = shard.execute_request(ShardRequest::Scan(scan.clone()));
    let Ok(Reply::Scan(response)) = answer else { panic!("{scan:?} returned {answer:?}") };
    assert!(
        scan.range.start < response.reached && response.reached <= scan.range.end,
        "{scan:?}: {response:?}"
    );
    assert!(response.entries.len() <= scan.max_entries as usize);
    response
}

/// The rules of S3's ListObjectsV2.
fn list_model(versions: &BTreeMap<String, u64>, request: &ListObjects) -> Vec<Entry> {
    let ListObjects { prefix, delimiter, start_after, .. } = request;
    let mut entries = BTreeSet::new();
    for (key, version) in versions {
        let Some(remainder) = key.strip_prefix(prefix) else { continue };
        entries.insert(match remainder.split_once(delimiter) {
            Some((component, _)) if !delimiter.is_empty() => {
                (format!("{prefix}{component}{delimiter}"), None)
            }
            _ => (key.clone(), Some(*version)),
        });
    }
    entries.into_iter().filter(|(key, _)| key > start_after).collect()
}

#[test]
fn rule_12_listing_agrees_with_the_model() {
    let (mut object_count, mut prefix_count) = (0, 0);
    for seed in 0..SEED_COUNT {
        let mut cluster = Cluster::new(seed);
        for _ in 0..LISTINGS_PER_SEED {
            let request = cluster.generate_listing();
            let entries = cluster.list_entries(&request, |_| {});
            assert_eq!(entries, list_model(&cluster.versions, &request), "seed {seed}: {request:?}");
            object_count += entries.iter().filter(|(_, version)| version.is_some()).count();
            prefix_count += entries.iter().filter(|(_, version)| version.is_none()).count();
        }
    }
    println!("compared {object_count} objects and {prefix_count} common prefixes");
    assert!(object_count > 10_000 && prefix_count > 10_000);
}

#[test]
fn rule_12_lists_unchanged_keys_exactly_once_during_writes() {
    for seed in 0..SEED_COUNT {
        let mut cluster = Cluster::new(seed);
        let request = cluster.generate_listing();
        let mut unchanged_versions = cluster.versions.clone();
        let entries = cluster.list_entries(&request, |cluster| {
            unchanged_versions.remove(&cluster.write_random_key());
        });
        assert!(entries.is_sorted_by(|left, right| left.0 < right.0), "seed {seed}: {entries:?}");
        for entry in list_model(&unchanged_versions, &request) {
            assert!(entries.contains(&entry), "seed {seed}: {request:?} omitted {entry:?}");
        }
    }
}

#[test]
fn rule_12_bounds_the_rows_bytes_and_seeks_of_a_scan() {
    let large_locations: Vec<Location> = (0..8000).map(build_location).collect();
    let cases = [(1100, &[][..], "", 1000), (40, &large_locations[..], "", 30), (300, &[][..], "/", 256)];
    for (key_count, locations, delimiter, max_entry_count) in cases {
        let layout = BucketLayout { stripe_count: 1, ..LAYOUT };
        let mut cluster = Cluster { layout, shards: vec![Shard::new()], ..Cluster::new(0) };
        for index in 0..key_count {
            cluster.execute_write(layout.locate_key(&format!("{index}/key")), build_mutation(locations));
        }
        let range = layout.iter_stripe_ranges().next().unwrap();
        let scan = ScanRequest {
            range,
            prefix_length: 0,
            delimiter: delimiter.to_owned(),
            max_entries: u32::MAX,
            max_content_bytes: u32::MAX,
            kind: Default::default(),
        };
        let entry_count = execute_scan(&mut cluster.shards[0], scan).entries.len();
        assert!((1..=max_entry_count).contains(&entry_count), "entry_count is {entry_count}");
        let request = ListObjects { delimiter: delimiter.to_owned(), ..ListObjects::default() };
        assert_eq!(cluster.list_entries(&request, |_| {}).len(), key_count);
    }
}

#[test]
fn scan_omits_uncommitted_objects() {
    let mut shard = Shard::new();
    let uuid = shard.generate_uuid();
    shard.submit_request(build_put("key", uuid, &[]));
    shard.take_proposals();
    let range = LAYOUT.iter_stripe_ranges().find(|range| range.contains(&LAYOUT.locate_key("key"))).unwrap();
    let scan = ScanRequest {
        range: range.clone(),
        prefix_length: 0,
        delimiter: String::new(),
        max_entries: 1,
        max_content_bytes: u32::MAX,
        kind: Default::default(),
    };
    let reply_id = shard.submit_request(ShardRequest::Scan(scan.clone()));
    shard.finish_reads();
    assert_eq!(
        shard.take_answer(reply_id),
        Ok(Reply::Scan(ScanResponse { is_size_limited: false, entries: Vec::new(), reached: range.end }))
    );
    shard.commit_proposals();
    assert_eq!(execute_scan(&mut shard, scan).entries.len(), 1);
}

#[test]
fn fetch_no_more_entries_after_a_scan_that_ends_at_an_empty_shard() {
    let mut merge =
        ListingMerge::new(BucketLayout { stripe_count: 16, ..LAYOUT }, &ListObjects::default()).unwrap();
    let scans: Vec<_> = std::iter::from_fn(|| merge.poll_scan()).collect();
    for (stripe_index, scan) in &scans {
        let reached = Position([&scan.range.start.0[..], b"m"].concat().into());
        merge.handle_scan(
            *stripe_index,
            ScanResponse { is_size_limited: false, entries: Vec::new(), reached },
        );
    }
    assert_eq!(merge.poll_scan().unwrap().1.max_entries, scans[0].1.max_entries);
}

#[test]
fn list_exactly_the_applied_records_while_writes_race_with_cached_scans() {
    let layout = BucketLayout { stripe_count: 1, ..LAYOUT };
    let keys = ["d/", "d/a/1", "d/a/2", "d/b/1", "d/c", "d/d/1", "d/e/f/1", "e/1"];
    let (mut shard, mut random) = (Shard::new(), rand::rngs::SmallRng::seed_from_u64(0));
    let (mut unapplied, mut applied) = (std::collections::VecDeque::new(), std::collections::BTreeSet::new());
    for _ in 0..100_000 {
        let key = keys[random.random_range(0..keys.len())];
        match random.random_range(0..10) {
            0 => {
                let is_put = random.random_ratio(1, 3);
                let mutation = if is_put { build_mutation(&[]) } else { Mutation::Delete };
                let ShardRequest::Write(write) =
                    build_write(key, shard.generate_uuid(), Condition::None, mutation)
                else {
                    unreachable!()
                };
                shard.submit_request(ShardRequest::Write(WriteRequest {
                    signature: SigningKey::default().sign_bucket(layout.bucket_id, layout.into(), 0, false),
                    position: layout.locate_key(key),
                    ..write
                }));
                shard.take_proposals();
                unapplied.push_back((key, is_put));
            }
            1..3 => {
                let Some((key, is_put)) = unapplied.pop_front() else { continue };
                _ = if is_put { applied.insert(key) } else { applied.remove(key) };
                shard.write_proposal();
                shard.report_applied();
            }
            _ => {
                let (prefix, delimiter) =
                    (["", "d/"][random.random_range(0..2)], ["", "/"][random.random_range(0..2)]);
                let start = [prefix, prefix, "d/a/2", "d/b/"][random.random_range(0..4)];
                let end = Position([&layout.locate_key(prefix).0[..], &[0xFF]].concat().into());
                let max_entries = [1, 2, 100, 1000][random.random_range(0..4)];
                shard.set_miss_probability(0.5);
                let reply_id = shard.submit_request(ShardRequest::Scan(ScanRequest {
                    range: PositionRange { start: layout.locate_key(start), end },
                    prefix_length: prefix.len() as u16,
                    delimiter: delimiter.into(),
                    max_entries,
                    max_content_bytes: 0,
                    kind: ScanKind::Objects,
                }));
                shard.set_miss_probability(0.0);
                if !shard.read_jobs.is_empty() && random.random() {
                    // Its result arrives after later writes.
                    shard.run_read_job(0);
                    continue;
                }
                shard.finish_reads();
                let listed_keys = applied.iter().filter(|key| key.starts_with(prefix) && **key >= start);
                let mut expected: Vec<_> = listed_keys
                    .map(|key| match key[prefix.len()..].find('/') {
                        Some(offset) if !delimiter.is_empty() => &key[..=prefix.len() + offset],
                        _ => key,
                    })
                    .collect();
                expected.dedup();
                expected.truncate(max_entries as usize);
                let Ok(Reply::Scan(response)) = shard.take_answer(reply_id) else {
                    panic!("the scan failed")
                };
                assert_eq!(response.entries.iter().map(ListEntry::get_key).collect::<Vec<_>>(), expected);
            }
        }
    }
}
