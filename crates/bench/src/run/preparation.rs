//! Before time 0: the preload and the clients' connections.

use std::time::Instant;

use anyhow::Result;
use rand::Rng;
use zonemeta_protocol::{ClusterChange, ClusterStatus, Condition, Operation, RequestBody};

use super::Run;
use crate::dataset::{derive_random, derive_seed, generate_content, iter_worker_objects};
use crate::generator::session::{UNTIMED_OPTIONS, execute_operations};
use crate::generator::{WorkerState, WriteBuilder, run_parallel_phase};
use crate::probe_keys::ProbeKey;

/// A client caches this many buckets of each group before time 0, the most popular ones.
const MAX_WARM_BUCKET_COUNT: usize = 256;

impl Run<'_> {
    pub(super) fn prepare_cluster(&mut self, status: &ClusterStatus) -> Result<()> {
        if let Some(settings) = self.plan.workload.cluster.filter(|_| self.cluster.testbed.is_some()) {
            let client = self.cluster.client.with_timeout(UNTIMED_OPTIONS.timeout);
            self.cluster.runtime.block_on(client.change_cluster(ClusterChange::Configure(settings)))?;
        }
        let disk_directory = self.plan.disk_directory.as_deref();
        disk_directory.map_or(Ok(()), |directory| self.load_stored_objects(directory))?;
        self.prepare_buckets(status)?;
        self.preload_objects()?;
        disk_directory.map_or(Ok(()), |directory| self.save_stored_objects(directory))?;
        self.preload_expiring_bucket()?;
        self.turn_on_feeds()?;
        self.warm_clients(status)
    }

    fn turn_on_feeds(&self) -> Result<()> {
        let Some(feed) = self.plan.workload.feed else { return Ok(()) };
        let client = self.cluster.client.with_timeout(UNTIMED_OPTIONS.timeout);
        for name in self.datasets.iter().flat_map(|dataset| &dataset.bucket_names) {
            let update = zonemeta_protocol::BucketUpdate {
                change_retention_s: Some(feed.retention_s),
                ..Default::default()
            };
            self.cluster.runtime.block_on(client.update_bucket(name, update))?;
        }
        Ok(())
    }

    /// After an earlier run, writes only the sampled keys, whose state the checker must know.
    fn preload_objects(&mut self) -> Result<()> {
        let counts: Vec<u64> = self.datasets.iter().map(|dataset| dataset.initial_indexes.end).collect();
        let object_count: u64 = counts.iter().sum();
        eprintln!("preloading {object_count} objects");
        let (started_at, max_pending_count) = (Instant::now(), self.get_max_pending_count());
        let seeds: Vec<u64> = (self.datasets.iter())
            .map(|dataset| derive_seed(self.plan.workload.seed, &format!("preload/{}", dataset.group.name)))
            .collect();
        let (datasets, sample, is_first_run) = (&self.datasets, self.plan.key_sample, self.run_index == 0);
        run_parallel_phase(&mut self.load_workers, async |worker: &mut WorkerState| {
            let mut writes = WriteBuilder::new();
            let objects = iter_worker_objects(&counts, worker.index, worker.worker_count);
            let puts = objects.filter_map(|(group_index, object_index)| {
                let dataset = &datasets[group_index];
                let (bucket, key) = dataset.locate_object(object_index);
                (is_first_run || sample.contains_key(&key)).then(|| {
                    let content_seed = derive_random(seeds[group_index], object_index).next_u64();
                    let content = generate_content(dataset.group.record, content_seed);
                    writes.build_put(bucket, key, content, Condition::None)
                })
            });
            execute_operations(worker, 0, max_pending_count, puts).await
        })?;
        eprintln!("preloaded {object_count} objects in {:.1?}", started_at.elapsed());
        Ok(())
    }

    /// Makes every client connect to every node and cache the buckets, as a long-lived client has.
    fn warm_clients(&mut self, status: &ClusterStatus) -> Result<()> {
        let pings = (status.nodes.iter().filter(|node| node.is_live))
            .map(|node| Operation::CallNode { node_id: node.id, body: Box::new(RequestBody::Ping) });
        let buckets =
            self.datasets.iter().flat_map(|dataset| dataset.bucket_names.iter().take(MAX_WARM_BUCKET_COUNT));
        let gets: Vec<Operation> = buckets
            .map(|bucket| Operation::GetObject { bucket: bucket.clone(), key: "warm-up".to_owned() })
            .chain(self.probe_keys.iter_keys().map(ProbeKey::build_get))
            .chain(pings)
            .collect();
        let max_pending_count = self.get_max_pending_count();
        let warm_worker = async |worker: &mut WorkerState| {
            for client_index in 0..worker.clients.len() {
                execute_operations(worker, client_index, max_pending_count, gets.iter().cloned()).await?;
            }
            Ok(())
        };
        run_parallel_phase(&mut self.load_workers, warm_worker)?;
        self.probe_worker.run_phase(warm_worker)
    }
}
