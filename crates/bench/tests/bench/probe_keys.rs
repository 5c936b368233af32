use zonemeta_bench::probe_keys::ProbeKeys;
use zonemeta_bench::share::Share;
use zonemeta_protocol::{
    BucketId, BucketLayout, ClusterId, ClusterMap, Position, PositionRange, SLOT_COUNT, ShardDescriptor,
    ShardId, encode_key,
};

const PROCESS_COUNT: usize = 3;
const LAYOUT: BucketLayout = BucketLayout::new(BucketId(1000), 16);

/// Returns a map of `shard_count` even shards that is also split at `split_keys` of one stripe of [`LAYOUT`].
fn build_map(shard_count: u32, split_keys: &[&str]) -> ClusterMap {
    let even = (0..shard_count).map(|index| Position::from_slot(index * SLOT_COUNT / shard_count));
    let splits =
        split_keys.iter().map(|key| Position::new(LAYOUT.get_slot(3), LAYOUT.bucket_id, &encode_key(key)));
    let mut starts: Vec<(Position, u64)> = even.chain(splits).zip(1..).collect();
    starts.sort();
    starts.push((Position::from_slot(SLOT_COUNT), 0));
    let shards = starts.array_windows().map(|[(start, id), (end, _)]| ShardDescriptor {
        id: ShardId(*id),
        range: PositionRange { start: start.clone(), end: end.clone() },
        ..ShardDescriptor::default()
    });
    let controller = ShardDescriptor::default();
    ClusterMap {
        cluster_id: ClusterId(1),
        version: 1,
        nodes: Vec::new(),
        controller,
        shards: shards.collect(),
        ..ClusterMap::default()
    }
}

fn create_processes(map: &ClusterMap) -> Vec<ProbeKeys> {
    let create_process = |process_index| {
        let mut keys = ProbeKeys::new(Share { process_index, process_count: PROCESS_COUNT });
        keys.add_workload_bucket("photos".to_owned(), LAYOUT);
        for id in 1..512 {
            if !keys.has_enough_probe_buckets(map) {
                keys.add_probe_bucket(format!("probes.{id}"), BucketLayout::new(BucketId(id), 1024));
            }
        }
        keys
    };
    (0..PROCESS_COUNT).map(create_process).collect()
}

fn assert_one_key_per_shard(processes: &mut [ProbeKeys], map: &ClusterMap) {
    processes.iter_mut().for_each(|keys| keys.follow_map(map));
    for shard in &map.shards {
        let keys: Vec<_> = processes.iter().filter_map(|keys| keys.current.get(&shard.id)).collect();
        assert!(keys.len() == 1 && shard.range.contains(&keys[0].position), "{shard:?} has {keys:?}");
    }
}

#[test]
fn probe_each_of_9600_shards_from_one_process() {
    let map = build_map(9600, &[]);
    assert_one_key_per_shard(&mut create_processes(&map), &map);
}

#[test]
fn probe_the_children_of_splits_outside_other_processes_listings() {
    let map = build_map(48, &[]);
    let mut processes = create_processes(&map);
    let split_keys = ["p001/7", "p001/8", "p000/a", "p002", "p002/u/1", "p002/u/2"];
    for split_count in 0..=split_keys.len() {
        assert_one_key_per_shard(&mut processes, &build_map(48, &split_keys[..split_count]));
    }
    for (process_index, keys) in processes.iter().enumerate() {
        let is_foreign = |key: &str| {
            key.starts_with("p00") && key.contains('/') && !key.starts_with(&format!("p00{process_index}/"))
        };
        assert!(!keys.iter_keys().any(|key| is_foreign(&key.key)));
    }
}
