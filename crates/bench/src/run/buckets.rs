//! Before time 0: the buckets and the probe keys. Process 0 creates the buckets, and the others wait for them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use zonemeta_protocol::limits::MAX_STRIPE_COUNT;
use zonemeta_protocol::{
    BucketLayout, ClusterMap, ClusterStatus, ControlRequest, ControlResponse, Operation,
};

use super::Run;
use crate::generator::session::{UNTIMED_OPTIONS, execute_operations};

/// One bucket reaches at most [`MAX_STRIPE_COUNT`] shards.
const MAX_PROBE_BUCKET_COUNT: usize = 512;
const BUCKET_WAIT_TIMEOUT: Duration = Duration::from_secs(300);
const BUCKET_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The name ends in `.N`, so it differs from the `-N` of every group's bucket.
pub(super) fn format_probe_bucket(bucket_prefix: &str, bucket_index: usize) -> String {
    format!("{bucket_prefix}probes.{bucket_index}")
}

impl Run<'_> {
    pub(super) fn prepare_buckets(&mut self, status: &ClusterStatus) -> Result<()> {
        let names: BTreeSet<String> =
            self.datasets.iter().flat_map(|dataset| dataset.bucket_names.iter().cloned()).collect();
        let node_id = status.controller.leader.context("the controller has no leader")?;
        let map = self.cluster.runtime.block_on(self.cluster.fetch_map(node_id, UNTIMED_OPTIONS))?;
        if self.plan.share.process_index == 0 && self.run_index == 0 {
            self.create_buckets(&names, &map)?;
        }
        let mut layouts = self.wait_for_buckets(&names)?;
        for name in (0..).map(|index| format_probe_bucket(&self.plan.bucket_prefix, index)) {
            let Some(layout) = layouts.remove(&name) else { break };
            self.probe_keys.add_probe_bucket(name, layout);
        }
        for (name, layout) in layouts.into_iter().filter(|(name, _)| names.contains(name)) {
            self.probe_keys.add_workload_bucket(name, layout);
        }
        self.probe_keys.follow_map(&map);
        Ok(())
    }

    /// Creates the probe buckets first, so that they are complete once the workload's buckets exist.
    fn create_buckets(&mut self, names: &BTreeSet<String>, map: &ClusterMap) -> Result<()> {
        // The checker takes every key to be absent until the history writes it.
        let existing = self.list_layouts()?;
        let first_probe_bucket = format_probe_bucket(&self.plan.bucket_prefix, 0);
        if let Some(name) =
            names.iter().chain([&first_probe_bucket]).find(|name| existing.contains_key(*name))
        {
            bail!("bucket {name:?} already exists; choose an unused --bucket-prefix");
        }
        for index in 0..MAX_PROBE_BUCKET_COUNT {
            let name = format_probe_bucket(&self.plan.bucket_prefix, index);
            self.execute_creations([&name], Some(MAX_STRIPE_COUNT))?;
            let layout = self.find_layout(&name)?.context("a new bucket was deleted")?;
            self.probe_keys.add_probe_bucket(name, layout);
            if self.probe_keys.has_enough_probe_buckets(map) {
                break;
            }
        }
        let started_at = Instant::now();
        self.execute_creations(names, None)?;
        eprintln!("created {} buckets in {:.1?}", names.len(), started_at.elapsed());
        Ok(())
    }

    fn execute_creations<'a>(
        &mut self,
        names: impl IntoIterator<Item = &'a String>,
        stripe_count: Option<u16>,
    ) -> Result<u64> {
        let stripe_depths: BTreeMap<String, u8> = self
            .datasets
            .iter()
            .flat_map(|dataset| {
                dataset
                    .bucket_names
                    .iter()
                    .filter_map(|name| dataset.group.stripe_depth.map(|depth| (name.clone(), depth)))
            })
            .collect();
        let creations = names.into_iter().map(|name| Operation::CreateBucket {
            bucket: name.clone(),
            stripe_count,
            options: zonemeta_protocol::BucketOptions {
                stripe_depth: stripe_depths.get(name).copied().unwrap_or(0),
                ..Default::default()
            },
        });
        let max_pending_count = self.get_max_pending_count();
        self.probe_worker
            .run_phase(async |worker| execute_operations(worker, 0, max_pending_count, creations).await)
    }

    fn wait_for_buckets(&self, names: &BTreeSet<String>) -> Result<BTreeMap<String, BucketLayout>> {
        let deadline = Instant::now() + BUCKET_WAIT_TIMEOUT;
        // The buckets are created in order. Hundreds of processes that poll the whole list would saturate the controller.
        let mut missing_name = names.last();
        while let Some(name) = missing_name {
            if self.find_layout(name)?.is_some() {
                let layouts = self.list_layouts()?;
                missing_name = names.iter().find(|name| !layouts.contains_key(*name));
                if missing_name.is_none() {
                    return Ok(layouts);
                }
            }
            ensure!(
                Instant::now() < deadline,
                "bucket {name:?} does not exist after {BUCKET_WAIT_TIMEOUT:?}; expected process 0 to create it"
            );
            std::thread::sleep(BUCKET_POLL_INTERVAL);
        }
        self.list_layouts()
    }

    fn call_controller(&self, request: ControlRequest) -> Result<ControlResponse> {
        self.cluster.runtime.block_on(self.cluster.call_controller(request, UNTIMED_OPTIONS))
    }

    fn find_layout(&self, name: &str) -> Result<Option<BucketLayout>> {
        match self.call_controller(ControlRequest::GetBucket { name: name.to_owned() })? {
            ControlResponse::Entry(entry) => Ok(entry.current.map(|bucket| bucket.layout)),
            response => bail!("GetBucket returned {response:?}"),
        }
    }

    /// Returns every bucket of the cluster, by name.
    fn list_layouts(&self) -> Result<BTreeMap<String, BucketLayout>> {
        let (mut layouts, mut start_after) = (BTreeMap::new(), String::new());
        loop {
            let response = self.call_controller(ControlRequest::ListBuckets { start_after })?;
            let ControlResponse::Entries(entries) = response else {
                bail!("ListBuckets returned {response:?}")
            };
            let Some(last_entry) = entries.last() else { return Ok(layouts) };
            start_after = last_entry.name.clone();
            layouts.extend(entries.into_iter().filter_map(|entry| Some((entry.name, entry.current?.layout))));
        }
    }
}
