//! Version listings, imports and the limits of uploads. The simulator checks the other writes against a model.

mod common;

use std::collections::{BTreeMap, BTreeSet};

use common::*;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use zonemeta_objects::rows::{PART_FAMILY, UPLOAD_FAMILY};
use zonemeta_protocol::limits::{MAX_IMPORTED_COUNTER, MAX_KEY_BYTES, MAX_PART_COUNT};
use zonemeta_protocol::*;
use zonemeta_storage::memory::EngineFaults;

const NOT_IMPORTED: WriteOutcome = WriteOutcome::Failed(WriteFailure::NotImported);

fn execute_mutation(shard: &mut Shard, key: &str, is_versioned: bool, mutation: Mutation) -> Answer {
    let request = build_write(key, shard.generate_uuid(), Condition::None, mutation);
    shard.execute_request(set_bucket_properties(request, 0, is_versioned))
}

/// Returns whether each version of each key is a delete marker.
fn write_random_versions(
    shard: &mut Shard,
    random: &mut SmallRng,
    keys: &[&str],
) -> BTreeMap<String, BTreeMap<u64, bool>> {
    let mut model: BTreeMap<String, BTreeMap<u64, bool>> = BTreeMap::new();
    for _ in 0..60 {
        let key = *keys.choose(random).unwrap();
        let versions = model.entry(key.to_owned()).or_default();
        let existing = versions.keys().rev().nth(random.random_range(0..8)).copied();
        if let Some(version) = existing {
            get_version(execute_mutation(shard, key, true, Mutation::DeleteVersion { version }));
            versions.remove(&version);
        } else {
            let is_marker = random.random_bool(0.3);
            let mutation = if is_marker { Mutation::Delete } else { build_mutation(&[]) };
            versions.insert(get_version(execute_mutation(shard, key, true, mutation)), is_marker);
        }
    }
    model
}

#[test]
fn list_every_version_once_across_pages_and_incomplete_scans() {
    let keys = ["a", "a\0", "a/", "a/1", "a/2/x", "a0", "b/1", "b/2", "é"];
    for seed in 0..500 {
        let (mut shard, random) = (Shard::new(), &mut SmallRng::seed_from_u64(seed));
        let model = write_random_versions(&mut shard, random, &keys);
        shard.engine.set_faults(EngineFaults {
            incomplete_probability: *[0.0, 0.5].choose(random).unwrap(),
            ..EngineFaults::default()
        });
        let (prefix, delimiter) =
            (*["", "a", "a/"].choose(random).unwrap(), *["", "/"].choose(random).unwrap());
        let start_after = *["", "", "a", "a0"].choose(random).unwrap();
        let start_after_version = random.random_bool(0.5).then(|| random.random_range(0..60));
        let (mut expected, mut expected_prefixes) = (Vec::new(), BTreeSet::new());
        for (key, versions) in
            model.iter().filter(|(key, _)| key.starts_with(prefix) && key.as_str() >= start_after)
        {
            let offset = key[prefix.len()..].find(delimiter).filter(|_| !delimiter.is_empty());
            for (index, (&version, &is_marker)) in versions.iter().rev().enumerate() {
                if let Some(offset) = offset {
                    expected_prefixes.insert(key[..=prefix.len() + offset].to_owned());
                } else if key != start_after || start_after_version.is_some_and(|start| version < start) {
                    expected.push((key.clone(), version, index == 0, is_marker));
                }
            }
        }
        let request = ListObjects {
            prefix: prefix.into(),
            delimiter: delimiter.into(),
            start_after: start_after.into(),
            max_keys: *[None, Some(1), Some(3)].choose(random).unwrap(),
            ..ListObjects::default()
        };
        let page = list_all_versions(&mut shard, LAYOUT, request, start_after_version);
        let listed = page
            .versions
            .into_iter()
            .map(|entry| (entry.key, entry.record.version, entry.is_latest, entry.is_delete_marker));
        assert_eq!(listed.collect::<Vec<_>>(), expected, "seed={seed}");
        assert_eq!(page.common_prefixes, Vec::from_iter(expected_prefixes), "seed={seed}");
    }
}

#[test]
fn list_every_large_record_in_pages_of_bounded_size() {
    let mut shard = Shard::new();
    let locations: Vec<_> = (0..10_000).map(build_location).collect();
    let keys: Vec<String> = (10..40).map(|index| index.to_string()).collect();
    for key in &keys {
        shard.put_object(key, &locations);
    }
    let page = list_all_versions(&mut shard, LAYOUT, ListObjects::default(), None);
    assert!(page.versions.iter().map(|entry| &entry.key).eq(&keys));
    assert!(page.versions.iter().all(|entry| entry.record.content.locations == locations));
}

#[test]
fn count_long_keys_toward_the_size_of_a_page() {
    let mut shard = Shard::new();
    let metadata = [("name".to_owned(), "v".repeat(4000))].into();
    let mutation = Mutation::Put(ObjectContent { metadata, ..ObjectContent::default() });
    for index in 0..1200 {
        get_version(execute_mutation(&mut shard, &format!("{index:01024}"), false, mutation.clone()));
    }
    assert_eq!(list_all_versions(&mut shard, LAYOUT, ListObjects::default(), None).versions.len(), 1200);
}

fn build_import(version: u64, modified_at_ms: u64) -> Mutation {
    let record = Record {
        version,
        revision: version + 5,
        modified_at: Timestamp(modified_at_ms),
        content: ObjectContent::default(),
    };
    Mutation::Import(ImportedVersion { record, ..Default::default() }.into())
}

#[test]
fn import_once_and_keep_later_versions_above_it() {
    let mut shard = Shard::new();
    assert_eq!(get_version(execute_mutation(&mut shard, "key", false, build_import(1000, 7))), 1000);
    let record = shard.get_record("key").unwrap();
    assert_eq!((record.version, record.revision, record.modified_at), (1000, 1005, Timestamp(7)));
    assert_eq!(execute_mutation(&mut shard, "key", false, build_import(1000, 7)), build_answer(NOT_IMPORTED));
    // The source's clock stepped back between its two writes.
    assert_eq!(get_version(execute_mutation(&mut shard, "key", false, build_import(1001, 6))), 1001);
    shard.change_leader();
    assert!(shard.put_object("key", &[]).1 > 1006);
}

#[test]
fn skip_an_import_that_is_older_than_a_put_or_a_delete() {
    for (is_versioned, mutation) in
        [false, true].into_iter().flat_map(|flag| [(flag, build_mutation(&[])), (flag, Mutation::Delete)])
    {
        let mut shard = Shard::new();
        get_version(execute_mutation(&mut shard, "key", is_versioned, mutation));
        let older = execute_mutation(&mut shard, "key", is_versioned, build_import(1000, START_MS - 1));
        assert_eq!(older, build_answer(NOT_IMPORTED));
        assert_eq!(
            get_version(execute_mutation(&mut shard, "key", is_versioned, build_import(1000, START_MS + 1))),
            1000
        );
    }
}

#[test]
fn reject_an_import_that_would_exhaust_the_shard_counter() {
    assert_invalid(
        execute_mutation(&mut Shard::new(), "key", false, build_import(MAX_IMPORTED_COUNTER, 0)),
        "admin advance-epoch",
    );
}

/// `PreconditionFailed` would tell the caller that the upload is still open.
#[test]
fn report_closed_upload_before_failed_condition() {
    let mut shard = Shard::new();
    get_version(execute_mutation(&mut shard, "key", false, build_mutation(&[])));
    let creation = Mutation::CreateUpload { metadata: BTreeMap::new() };
    let upload_id = get_version(execute_mutation(&mut shard, "key", false, creation));
    let complete_upload = |shard: &mut Shard| {
        let parts = vec![PartReference { part_number: 1, checksum: HexBytes::default() }];
        let completion = Box::new(UploadCompletion { upload_id, parts, checksum: HexBytes::default() });
        let uuid = shard.generate_uuid();
        shard.execute_request(build_write(
            "key",
            uuid,
            Condition::IfAbsent,
            Mutation::CompleteUpload(completion),
        ))
    };
    assert_eq!(complete_upload(&mut shard), build_answer(WriteOutcome::PreconditionFailed));
    get_version(execute_mutation(&mut shard, "key", false, Mutation::AbortUpload { upload_id }));
    assert_eq!(complete_upload(&mut shard), build_answer(WriteOutcome::Failed(WriteFailure::NoSuchUpload)));
}

#[test]
fn complete_an_upload_of_the_maximum_size_in_one_bounded_entry() {
    let (mut shard, key) = (Shard::new(), "k".repeat(MAX_KEY_BYTES));
    let upload_id = get_version(execute_mutation(
        &mut shard,
        &key,
        false,
        Mutation::CreateUpload { metadata: BTreeMap::new() },
    ));
    let build_part = |part_number: u32, location_count| {
        let locations = vec![build_location(part_number.into()); location_count];
        Mutation::PutPart {
            upload_id,
            part: Box::new(Part { part_number, size: 2, locations, ..Part::default() }),
        }
    };
    for part_number in 1..=MAX_PART_COUNT {
        get_version(execute_mutation(&mut shard, &key, false, build_part(part_number, 1)));
    }
    let failure = WriteOutcome::Failed(WriteFailure::TooManyLocations { location_count: 10_001 });
    assert_eq!(execute_mutation(&mut shard, &key, false, build_part(1, 2)), build_answer(failure));

    let parts =
        (2..=MAX_PART_COUNT).map(|part_number| PartReference { part_number, checksum: HexBytes::default() });
    let completion = UploadCompletion { upload_id, parts: parts.collect(), checksum: HexBytes::default() };
    let uuid = shard.generate_uuid();
    shard.submit_request(build_write(
        &key,
        uuid,
        Condition::None,
        Mutation::CompleteUpload(Box::new(completion)),
    ));
    shard.finish_reads();
    shard.take_proposals();
    assert!(shard.proposals.len() == 1 && shard.proposals[0].batch.0.len() < 1 << 20);
    shard.commit_proposals();
    let content = shard.get_record(&key).unwrap().content;
    assert_eq!((content.size, content.locations), (19_998, (2..=10_000).map(build_location).collect()));
    assert_eq!([UPLOAD_FAMILY, PART_FAMILY].map(|family| shard.list_rows(family).len()), [0, 0]);
    assert_eq!(shard.list_garbage(), [build_location(1)]);
}

#[test]
fn restore_a_version_whose_bytes_may_be_collected_only_on_request() {
    for is_versioned in [false, true] {
        let mut shard = Shard::new();
        shard.put_object("key", &[build_location(1)]);
        let record = shard.get_record("key").unwrap();
        let import_record = |shard: &mut Shard, record: &Record, restore_deleted| {
            let import = ImportedVersion { record: record.clone(), restore_deleted, ..Default::default() };
            execute_mutation(shard, "key", is_versioned, Mutation::Import(import.into()))
        };
        let (uuid, mutation) = (shard.generate_uuid(), Mutation::DeleteVersion { version: record.version });
        let deletion =
            set_bucket_properties(build_write("key", uuid, Condition::None, mutation), 0, is_versioned);
        get_version(shard.execute_request(deletion));
        shard.advance_time(2 * RETENTION_MS);
        shard.run_ticks(2);
        let refusal = build_answer(WriteOutcome::Failed(WriteFailure::MayBeCollected));
        assert_eq!(import_record(&mut shard, &record, false), refusal);

        let position = LAYOUT.locate_key("key");
        shard.execute_request(ShardRequest::AcknowledgeGarbage { position: position.clone(), uuid }).unwrap();
        assert_eq!(shard.list_garbage(), []);
        assert_eq!(import_record(&mut shard, &record, false), refusal);
        shard.change_leader();
        assert_eq!(import_record(&mut shard, &record, false), refusal);
        shard.become_child(position);
        assert_eq!(import_record(&mut shard, &record, false), refusal);
        assert_eq!(shard.get_record("key"), None);

        assert_eq!(get_version(import_record(&mut shard, &record, true)), record.version);
        let content = ObjectContent { locations: vec![build_location(2)], ..ObjectContent::default() };
        let never_released = Record { version: 2, revision: 2, modified_at: Timestamp(1), content };
        assert_eq!(get_version(import_record(&mut shard, &never_released, false)), 2);
    }
}

#[test]
fn refuse_a_version_that_may_have_been_collected_before_the_upgrade() {
    let mut shard = Shard::new();
    // Advances the counter and leaves no garbage row or collected bounds, like a collection under disk format 4.
    let (_, legacy_version) = shard.put_object("other", &[]);
    shard.restart_from_legacy_state();
    let (_, new_version) = shard.put_object("other", &[]);
    shard.advance_time(RETENTION_MS);
    shard.change_leader();
    let mut import_version = |key, version, created_at_ms: u64, restore_deleted| {
        let content = ObjectContent { locations: vec![build_location(1)], ..ObjectContent::default() };
        let record = Record { version, revision: version, modified_at: Timestamp(START_MS), content };
        let import =
            ImportedVersion { record, is_delete_marker: false, restore_deleted, ..Default::default() }.into();
        let mut request = build_write(key, shard.generate_uuid(), Condition::None, Mutation::Import(import));
        if let ShardRequest::Write(write) = &mut request {
            write.bucket_created_at_s = (created_at_ms / 1000) as u32;
        }
        shard.execute_request(request)
    };
    let refusal = build_answer(WriteOutcome::Failed(WriteFailure::MayBeCollected));
    assert_eq!(import_version("a", legacy_version, START_MS, false), refusal);
    assert_eq!(get_version(import_version("a", legacy_version, START_MS, true)), legacy_version);
    // That format left no tombstone, so a later version may name collected bytes too.
    assert_eq!(import_version("b", new_version, START_MS, false), refusal);
    assert_eq!(
        get_version(import_version("c", legacy_version, START_MS + RETENTION_MS, false)),
        legacy_version
    );
}

/// A recovery that erases a damaged block leaves such a key.
#[test]
fn list_no_version_as_latest_whose_key_has_lost_its_record() {
    let mut shard = Shard::new();
    for _ in 0..3 {
        let put = build_put("key", shard.generate_uuid(), &[]);
        get_version(shard.execute_request(set_bucket_properties(put, 0, true)));
    }
    let mut builder = zonemeta_storage::WriteBatchBuilder::default();
    builder.delete_row(&[&[zonemeta_objects::rows::RECORD_FAMILY], &LAYOUT.locate_key("key").0[..]].concat());
    zonemeta_storage::Engine::write(&*shard.engine, &[builder.take_batch()]).unwrap();
    shard.change_leader();
    assert_eq!(shard.get_record("key"), None);
    for max_keys in [1, 1000] {
        let request = ListObjects { max_keys: Some(max_keys), ..ListObjects::default() };
        let versions = list_all_versions(&mut shard, LAYOUT, request, None).versions;
        assert_eq!(Vec::from_iter(versions.iter().map(|version| version.is_latest)), [false, false]);
    }
}
