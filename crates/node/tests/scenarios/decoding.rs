//! Seeded mutations of real frames, heartbeats, snapshot chunks, log records and request IDs. No decoder may
//! panic.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use zonemeta_liveness::Heartbeat;
use zonemeta_node::{PeerFrame, WorkerAssignment};
use zonemeta_protocol::{ErrorCode, RequestId, build_uuid, codec, limits};
use zonemeta_replication::LogReplay;
use zonemeta_storage::memory::MemoryEngine;
use zonemeta_storage::{Engine, WriteBatch, WriteBatchBuilder};

use crate::catch_up::restart_after_missed_writes;
use crate::harness::*;

const MUTATION_COUNT: usize = 20_000;

/// Returns a cluster that has bootstrapped, sent a snapshot and replaced a replica, and its packets by kind.
fn record_traffic() -> (Cluster, BTreeMap<Kind, Vec<Vec<u8>>>) {
    let mut cluster = Cluster::new(0, force_snapshots);
    let rule = cluster.network.copy_packets(|_| true);
    cluster.wait_for_health();
    let [.., third] = cluster.get_preferred_nodes(SHARD);
    restart_after_missed_writes(&mut cluster, third);
    cluster.wait_for_message(SHARD, Kind::SnapshotEnd);
    cluster[third].wipe_disk();
    cluster.wait_for_health();
    let mut packets: BTreeMap<Kind, Vec<Vec<u8>>> = BTreeMap::new();
    for Packet { header, bytes } in cluster.network.get_packets(rule) {
        packets.entry(header.kind).or_default().push(bytes.clone());
    }
    (cluster, packets)
}

fn mutate_bytes(rng: &mut SmallRng, bytes: &mut Vec<u8>) {
    for _ in 0..rng.random_range(1..4) {
        if bytes.is_empty() {
            return;
        }
        let index = rng.random_range(0..bytes.len());
        match rng.random_range(0..5) {
            0 => bytes[index] ^= 1 << rng.random_range(0..8),
            1 => bytes[index] = rng.random(),
            2 => bytes.truncate(index),
            3 => drop(bytes.remove(index)),
            // The largest value of a length, an index or a term.
            _ => drop(bytes.splice(index..=index, codec::encode(&u64::MAX))),
        }
    }
}

/// `decode` returns whether it accepted the input. It must accept all of `samples`, and some mutations.
fn fuzz_decoder(samples: &[Vec<u8>], mut decode: impl FnMut(&[u8]) -> bool) {
    assert!(samples.iter().all(|sample| decode(sample)));
    let mut rng = SmallRng::seed_from_u64(1);
    let mut accepted_count = 0;
    for sample in samples.iter().cycle().take(MUTATION_COUNT) {
        let mut bytes = sample.clone();
        mutate_bytes(&mut rng, &mut bytes);
        accepted_count += usize::from(decode(&bytes));
    }
    assert!((1..MUTATION_COUNT).contains(&accepted_count), "{accepted_count} mutations were accepted");
}

#[test]
fn refuse_too_many_positions_while_decoding() {
    use zonemeta_protocol::{MAX_POSITION_COUNT, RequestBody, codec};
    for count in [MAX_POSITION_COUNT, MAX_POSITION_COUNT + 1] {
        let bytes = codec::encode(&RequestBody::GetShards { positions: vec![Default::default(); count] });
        assert_eq!(codec::decode::<RequestBody>(&bytes).is_ok(), count == MAX_POSITION_COUNT);
    }
}

#[test]
fn decode_mutated_frames_and_heartbeats() {
    let (_, mut packets) = record_traffic();
    fuzz_decoder(&packets.remove(&Kind::NodeHeartbeat).unwrap(), |bytes| {
        codec::decode::<Heartbeat>(bytes).is_ok()
    });
    assert!(
        [Kind::Response, Kind::SnapshotOffer, Kind::SnapshotChunk]
            .iter()
            .all(|kind| packets.contains_key(kind))
    );
    for samples in packets.values() {
        fuzz_decoder(samples, |bytes| {
            let Ok(frame) = codec::decode::<PeerFrame>(bytes) else { return false };
            assert_eq!(codec::decode(&codec::encode(&frame)).as_ref(), Ok(&frame));
            frame.split_by_worker(&WorkerAssignment::new(3)).iter().all(|(worker_index, _)| *worker_index < 3)
        });
    }
}

#[test]
fn apply_mutated_write_batches_entirely_or_not_at_all() {
    let mut builder = WriteBatchBuilder::default();
    builder.delete_range(b"a", b"z");
    builder.put_row(b"key", &[7; 200]);
    builder.delete_row(b"other");
    builder.put_row(b"", b"");
    fuzz_decoder(&[builder.take_batch().0.to_vec()], |bytes| {
        let (engine, batch) = (MemoryEngine::default(), WriteBatch(bytes.to_vec().into()));
        let is_valid = batch.iter_changes().all(|change| change.is_ok());
        assert_eq!(engine.write(&[batch]).is_ok(), is_valid);
        assert!(is_valid || zonemeta_storage::RowReader::get(&engine, b"key").unwrap().is_none());
        is_valid
    });
}

#[test]
fn replay_mutated_log_records() {
    let (cluster, _) = record_traffic();
    let [leader, ..] = cluster.get_preferred_nodes(SHARD);
    let engine = cluster[leader].get_node().unwrap().engine.clone();
    // A mutated write is followed by valid ones, which then meet an unexpected log.
    let records = &cluster[leader].log_records;
    let prefixes = [1, 4, 12, records.len()].map(|count| records[..count].concat());
    fuzz_decoder(&prefixes, |bytes| {
        let mut replay = LogReplay::default();
        let is_decoded = replay.replay_write(bytes).is_ok();
        is_decoded && replay.into_replicas(&*engine).is_ok()
    });
}

#[test]
fn parse_mutated_request_ids() {
    let uuid = build_uuid(1_800_000_000_000, [7; 10]);
    let keys =
        ["k".to_owned(), "a:b/\u{e9}\u{10ffff}\0/".to_owned(), "\u{e9}".repeat(limits::MAX_KEY_BYTES / 2)];
    let samples = keys.map(|key| format!("{uuid}:photos/{key}").into_bytes());
    fuzz_decoder(&samples, |bytes| {
        let text = String::from_utf8_lossy(bytes);
        match text.parse::<RequestId>() {
            Ok(id) => {
                assert_eq!(id.uuid.get_version_num(), 7);
                assert!(limits::validate_bucket_name(&id.bucket).and(limits::validate_key(&id.key)).is_ok());
                assert!(text.ends_with(&format!(":{}/{}", id.bucket, id.key)), "{text:?} became {id}");
                assert_eq!(id.to_string().parse(), Ok(id));
                true
            }
            Err(error) => {
                assert!(error.code == ErrorCode::InvalidArgument && error.message.len() < 1500, "{error}");
                assert!(!error.message.contains(char::is_control), "{error:?}");
                false
            }
        }
    });
}
