//! A run of its own: a zone stays down for 20 outcome retentions while new objects replace old ones, on disks that
//! began half full. No write may be refused, and the space used must level off.

use std::time::Duration;

use zonemeta_protocol::{
    ClusterSettings, Condition, DeleteObject, ListGarbage, ObjectContent, Operation, Output, PutObject,
};
use zonemeta_storage::FileSystem;

use crate::disk::DATA_DIRECTORY;
use crate::process::StopKind;
use crate::random::Random;
use crate::scenario::{Scenario, ZONE_COUNT, get_zone};
use crate::time::{MILLISECOND, Nanos, SECOND};
use crate::world::{CheckResult, World};

const BUCKET: &str = "churn";
const STRIPE_COUNT: u16 = 24;
/// Of one delete per stripe.
const WARM_UP_BATCH_COUNT: u64 = 400;
const NODE_COUNT: usize = 6;
const OUTCOME_RETENTION: Nanos = 10 * SECOND;
const OUTAGE_RETENTION_COUNT: usize = 20;
/// For the writes of the outage at the lowest repair rate, 256 KiB/s.
const CATCH_UP_TIME: Nanos = 60 * SECOND;
const OBJECT_COUNT: u64 = 1000;
/// About twice the data of a node, which sizes its checkpoints and reserves by it.
const DISK_BYTES: u64 = 6 << 20;
const BATCH_SIZE: u64 = 5;
const BATCHES_PER_RETENTION: u64 = 20;
/// Long keys make large tombstones.
const KEY_WORD_COUNT: usize = 40;
const LOCATION_BYTES: usize = 3 << 10;

fn build_key(index: u64) -> String {
    let mut random = Random::new(index);
    (0..KEY_WORD_COUNT).map(|_| random.draw_seed().to_string()).collect()
}

fn build_deletion(index: u64) -> Operation {
    let (bucket, key, condition) = (BUCKET.into(), build_key(index), Condition::None);
    Operation::DeleteObject(DeleteObject { bucket, key, condition, request_id: None })
}

impl World {
    pub fn create_for_long_outage(seed: u64) -> World {
        let mut random = Random::new(seed);
        let scenario = Scenario {
            upgrade_time: None,
            node_count: NODE_COUNT,
            initial_node_count: NODE_COUNT,
            shards_per_node: 4,
            small_disk_bytes: Some(DISK_BYTES),
            outcome_retention: Duration::from_nanos(OUTCOME_RETENTION),
            network_latency: MILLISECOND,
            sync_latency: MILLISECOND,
            faults_start_time: 0,
            faults_duration: 0,
            reconfiguration_interval: None,
            cluster_settings: ClusterSettings {
                zone_repair_delay_s: Some(20),
                outcome_retention_s: Some((OUTCOME_RETENTION / SECOND) as _),
                garbage_grace_period_s: Some((OUTCOME_RETENTION / SECOND) as _),
                ..ClusterSettings::default()
            },
            final_outage_zone: None,
            ..Scenario::generate(&mut random)
        };
        World::from_scenario(scenario, random)
    }

    pub fn run_long_outage(&mut self) -> CheckResult {
        self.schedule_first_events();
        self.wait_for_recovery()?;
        let mut creation = self.generate_bucket_creation(BUCKET);
        if let Operation::CreateBucket { stripe_count, .. } = &mut creation {
            *stripe_count = Some(STRIPE_COUNT);
        }
        self.fetch_output(creation)?;
        self.exceed_permanent_tombstones()?;
        let mut next_index = 0;
        while next_index < OBJECT_COUNT * 3 / 2 {
            self.replace_objects(&mut next_index)?;
        }
        let zone = self.random.draw_index(ZONE_COUNT);
        for node in 0..NODE_COUNT {
            self.machines[node].disk.fs.set_capacity(2 * self.measure_used_bytes(node)?);
            if get_zone(node) == zone {
                self.keep_node_stopped(node, StopKind::PowerLoss);
            }
        }
        let mut totals = Vec::new();
        for _ in 0..OUTAGE_RETENTION_COUNT {
            self.replace_objects(&mut next_index)?;
            let survivors = (0..NODE_COUNT).filter(|&node| get_zone(node) != zone);
            totals.push(survivors.map(|node| self.measure_used_bytes(node)).sum::<Result<u64, _>>()?);
        }
        tracing::info!(?totals, "the survivors' used bytes");
        let quarter_sums =
            Vec::from_iter(totals.chunks(totals.len() / 4).map(|sizes| sizes.iter().sum::<u64>()));
        if quarter_sums[3] * 10 > quarter_sums[1] * 11 {
            return Err(format!("the survivors' used bytes do not level off: {totals:?}"));
        }
        self.machines.iter_mut().for_each(|machine| machine.conditions.powered_off_until = 0);
        let returned_at = self.get_time();
        self.run_until(returned_at + CATCH_UP_TIME, |world| world.invariants.healthy_at > returned_at)?;
        self.wait_for_recovery()?;
        self.run_final_operations()
    }

    pub fn measure_used_bytes(&self, node: usize) -> Result<u64, String> {
        let space = self.machines[node].disk.fs.get_space(DATA_DIRECTORY.as_ref());
        space.map(|space| space.total_bytes - space.available_bytes).map_err(|error| error.to_string())
    }

    /// A new stripe keeps its first import tombstones, with or without an outage. That growth would outlast this run.
    fn exceed_permanent_tombstones(&mut self) -> CheckResult {
        for batch in 0..WARM_UP_BATCH_COUNT {
            let indexes = (0..u64::from(STRIPE_COUNT)).map(|index| u64::MAX - (batch << 16) - index);
            self.run_operations(indexes.map(build_deletion).collect(), 0)?;
        }
        self.run_until(self.get_time() + 3 * OUTCOME_RETENTION, |_| false).map(drop)
    }

    /// Takes one outcome retention, and acknowledges the garbage.
    fn replace_objects(&mut self, next_index: &mut u64) -> CheckResult {
        for _ in 0..BATCHES_PER_RETENTION {
            let (end_time, mut writes) =
                (self.get_time() + OUTCOME_RETENTION / BATCHES_PER_RETENTION, Vec::new());
            for index in *next_index..*next_index + BATCH_SIZE {
                let locations = self.generate_large_locations(LOCATION_BYTES);
                writes.push(Operation::PutObject(PutObject {
                    bucket: BUCKET.into(),
                    key: build_key(index),
                    content: ObjectContent { locations, ..Default::default() },
                    condition: Condition::None,
                    request_id: None,
                }));
                writes.extend(index.checked_sub(OBJECT_COUNT).map(build_deletion));
            }
            *next_index += BATCH_SIZE;
            self.run_operations(writes, 0)?;
            let listing = ListGarbage { bucket: BUCKET.into(), min_age_ms: Some(0), ..Default::default() };
            if let Output::Garbage(page) = self.fetch_output(Operation::ListGarbage(listing))? {
                self.acknowledge_entries(BUCKET, page.entries)?;
            }
            self.run_until(end_time, |_| false)?;
        }
        Ok(())
    }
}
