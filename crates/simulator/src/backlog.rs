//! A run of its own: a burst of writes exceeds the bandwidth of one node's peer links, and another zone is then lost.
//! Every shard must accept writes within 10 s, although the remaining two voters still have a backlog between them.

use std::time::Duration;

use zonemeta_client::Options;
use zonemeta_protocol::{Condition, Operation};

use crate::clients::Caller;
use crate::process::StopKind;
use crate::random::Random;
use crate::scenario::{Scenario, ZONE_COUNT};
use crate::time::{MILLISECOND, Nanos, SECOND};
use crate::world::{CheckResult, World, get_node_id};

const BURST_BUCKET: &str = "burst";
const PADDING_BYTES: usize = 5000;
/// Exceeds the queue of a link.
const MAX_BURST_BYTES: usize = 24 << 20;
const MAX_BURST_DURATION: Nanos = 15 * SECOND;

impl World {
    pub fn create_for_backlog(seed: u64) -> World {
        let mut random = Random::new(seed);
        let scenario = Scenario {
            upgrade_time: None,
            node_count: ZONE_COUNT,
            initial_node_count: ZONE_COUNT,
            shards_per_node: 2,
            has_default_tunables: true,
            faults_start_time: 0,
            faults_duration: 0,
            reconfiguration_interval: None,
            final_outage_zone: None,
            ..Scenario::generate(&mut random)
        };
        World::from_scenario(scenario, random)
    }

    pub fn run_backlog(&mut self) -> CheckResult {
        tracing::info!("{:?}", self.scenario);
        self.schedule_first_events();
        self.wait_for_recovery()?;
        let creation = self.generate_bucket_creation(BURST_BUCKET);
        let _exists = self.execute_operation(creation)?;
        self.run_under_load(World::lose_zone_after_burst)
    }

    fn lose_zone_after_burst(&mut self) -> CheckResult {
        let limited_node = self.random.draw_index(ZONE_COUNT);
        let bytes_per_second = self.random.draw_log_uniform(300_000..=2_000_000);
        tracing::info!("FAULT {bytes_per_second} bytes/s on the links of node {}", get_node_id(limited_node));
        self.network.limit_byte_rate(limited_node, bytes_per_second, Nanos::MAX);
        self.write_burst()?;
        let delay = self.random.draw_log_uniform(MILLISECOND..=SECOND);
        self.run_until(self.get_time() + delay, |_| false)?;

        let lost_node = (limited_node + 1 + self.random.draw_index(ZONE_COUNT - 1)) % ZONE_COUNT;
        tracing::info!("FAULT zone_loss_after_burst of node {}", get_node_id(lost_node));
        self.faults.add_count("zone_loss_after_burst", 1);
        self.keep_node_stopped(lost_node, StopKind::PowerLoss);
        self.write_to_every_shard()?;

        self.network.limit_byte_rate(limited_node, bytes_per_second, self.get_time());
        self.machines[lost_node].conditions.powered_off_until = 0;
        Ok(())
    }

    /// Ignores the results, because overload may reject any put.
    fn write_burst(&mut self) -> CheckResult {
        let (deadline, client) = (self.get_time() + MAX_BURST_DURATION, self.workload.clients[0]);
        let (batch_count, key_count) =
            (self.random.choose_item(&[16, 64]), self.random.choose_item(&[64, 999]));
        for batch_index in 0..MAX_BURST_BYTES / PADDING_BYTES / batch_count {
            for index in 0..batch_count {
                let key = format!("key-{}", (batch_index * batch_count + index) % key_count);
                let mut operation = self.generate_put(BURST_BUCKET, &key, Condition::None);
                if let Operation::PutObject(put) = &mut operation {
                    put.content.metadata.insert("padding".into(), "x".repeat(PADDING_BYTES));
                }
                let options = Options::with_timeout(Duration::from_secs(2));
                self.submit_operation(client, operation, options, Caller::Probe);
            }
            self.run_until(Nanos::MAX, |world| world.clients.probe_results.len() == batch_count)?;
            let results = std::mem::take(&mut self.clients.probe_results);
            let put_count = results.iter().filter(|(_, result)| result.is_ok()).count();
            self.activity.add_count("burst_puts", put_count as u64);
            if self.get_time() >= deadline {
                break;
            }
        }
        Ok(())
    }
}
