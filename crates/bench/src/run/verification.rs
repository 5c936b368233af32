//! After the schedule: outcome lookups, the read-back and the comparison of replicas.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use zonemeta_client::Client;
use zonemeta_protocol::{ErrorCode, NodeId, Operation, ShardId, ShardVerification};
use zonemeta_testbed::Action;

use super::Run;
use super::cluster::{iter_groups, list_active_faults};
use crate::dataset::iter_worker_objects;
use crate::generator::audit::resolve_writes;
use crate::generator::session::execute_operations;
use crate::generator::{WorkerState, run_parallel_phase};
use crate::probe_keys::ProbeKey;
use crate::report::{Report, Violation};
use crate::workload::ZONE_COUNT;

/// Allows for a wiped replica that is still receiving its snapshot.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(120);

impl Run<'_> {
    pub(super) fn verify_cluster(&mut self, object_counts: &[u64], report: &mut Report) -> Result<()> {
        let mut faulty_nodes = self.list_faulty_nodes();
        if let Some(testbed) = self.cluster.testbed {
            // Without an answer from any node, there is no quorum either.
            let status = self.cluster.runtime.block_on(self.cluster.fetch_status());
            let has_quorum = status.is_ok_and(|status| {
                iter_groups(&status).all(|shard| {
                    let faulty_count =
                        shard.voters.iter().filter(|node_id| faulty_nodes.contains(node_id)).count();
                    2 * faulty_count < shard.voters.len().max(ZONE_COUNT)
                })
            });
            if has_quorum {
                testbed.remove_limits()?;
            } else {
                eprintln!("reverting the faults, because a shard has no quorum");
                testbed.restore_nodes()?;
                faulty_nodes.clear();
                report.verification.were_faults_reverted = true;
            }
        }
        self.cluster.wait_for_service()?;
        report.verification.audit_operation_count = self.resolve_all_writes()?;
        report.verification.read_back_key_count = self.read_back_keys(object_counts)?;
        let status = self.cluster.wait_for_service()?;
        if self.cluster.testbed.is_none() {
            faulty_nodes.extend(status.nodes.iter().filter(|node| !node.is_live).map(|node| node.id));
        }
        let shard_ids = iter_groups(&status)
            .filter(|shard| self.plan.share.owns_number(shard.id.0))
            .filter(|shard| shard.voters.iter().all(|node_id| !faulty_nodes.contains(node_id)))
            .map(|shard| shard.id);
        self.cluster.runtime.block_on(self.compare_replicas(&shard_ids.collect::<Vec<_>>(), report))
    }

    /// Returns the nodes that have exited, or that an active fault stops or partitions.
    fn list_faulty_nodes(&self) -> BTreeSet<NodeId> {
        let Some(testbed) = self.cluster.testbed else { return BTreeSet::new() };
        list_active_faults(testbed, &self.plan.workload.faults)
            .into_iter()
            .filter(|fault| fault.action != Action::SlowDisk)
            .flat_map(|fault| fault.get_targets(self.plan.node_count))
            .map(|index| testbed.get_nodes()[index].id)
            .chain(testbed.get_unexpected_exits().iter().map(|exit| exit.node_id))
            .map(|id| NodeId(id as u16))
            .collect()
    }

    fn resolve_all_writes(&mut self) -> Result<u64> {
        let max_pending_count = self.get_max_pending_count();
        let resolve_worker = async |worker: &mut WorkerState| resolve_writes(worker, max_pending_count).await;
        let counts = run_parallel_phase(&mut self.load_workers, resolve_worker)?;
        Ok(counts.iter().sum::<u64>() + self.probe_worker.run_phase(resolve_worker)?)
    }

    /// Gets every sampled key that was ever written, so that the checker sees each lost write and delete.
    fn read_back_keys(&mut self, object_counts: &[u64]) -> Result<u64> {
        eprintln!("reading back {} objects", object_counts.iter().sum::<u64>());
        let max_pending_count = self.get_max_pending_count();
        let (datasets, probe_keys, sample) = (&self.datasets, &self.probe_keys, self.plan.key_sample);
        let counts = run_parallel_phase(&mut self.load_workers, async |worker: &mut WorkerState| {
            let objects = iter_worker_objects(object_counts, worker.index, worker.worker_count);
            let gets = objects.filter_map(|(group_index, object_index)| {
                let (bucket, key) = datasets[group_index].locate_object(object_index);
                sample.contains_key(&key).then(|| Operation::GetObject { bucket: bucket.to_owned(), key })
            });
            let probe_gets = probe_keys
                .iter_keys()
                .skip(worker.index)
                .step_by(worker.worker_count)
                .map(ProbeKey::build_get);
            execute_operations(worker, 0, max_pending_count, gets.chain(probe_gets)).await
        })?;
        Ok(counts.iter().sum())
    }

    async fn compare_replicas(&self, shard_ids: &[ShardId], report: &mut Report) -> Result<()> {
        for batch in shard_ids.chunks(self.plan.node_count) {
            let start_task = |&shard_id| tokio::spawn(fetch_digests(self.cluster.client.clone(), shard_id));
            for task in batch.iter().map(start_task).collect::<Vec<_>>() {
                let Some(verification) = task.await?? else {
                    eprintln!("replicas are not compared, because that needs administrator credentials");
                    return Ok(());
                };
                report.verification.compared_shard_count += 1;
                if has_different_digests(&verification) {
                    report.violations.push(Violation::ReplicaDivergence(verification));
                }
            }
        }
        Ok(())
    }
}

fn has_different_digests(verification: &ShardVerification) -> bool {
    let mut digests = verification.replicas.iter().filter_map(|(_, digest)| *digest);
    digests.next().is_some_and(|first| digests.any(|digest| digest != first))
}

/// Repeats the verification until every replica answers or two differ. Returns `None` if it is not permitted.
async fn fetch_digests(client: Client, shard_id: ShardId) -> Result<Option<ShardVerification>> {
    let deadline = Instant::now() + COMPARISON_TIMEOUT;
    loop {
        let result = client.verify_shard(shard_id).await;
        match &result {
            Ok(verification) => {
                let digest_count =
                    verification.replicas.iter().filter(|(_, digest)| digest.is_some()).count();
                if digest_count >= ZONE_COUNT || has_different_digests(verification) {
                    return Ok(result.ok());
                }
            }
            Err(error) if error.code == ErrorCode::PermissionDenied => return Ok(None),
            Err(_) => {}
        }
        if Instant::now() > deadline {
            bail!(
                "shard {shard_id} has fewer than {ZONE_COUNT} replica digests after {COMPARISON_TIMEOUT:?}: {result:?}"
            );
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}
