//! A run: faults under load, then recovery, then the final checks.

use std::time::Duration;

use zonemeta_checker::{CheckOptions, check_events};
use zonemeta_client::Options;
use zonemeta_protocol::{Condition, ErrorCode, ListObjects, Operation, Output, ShardVerification};

use crate::faults::{FaultEvent, MAX_CLOCK_ERROR_MS};
use crate::time::{MILLISECOND, Nanos, ORIGIN_WALL_MS, SECOND};
use crate::workload::{KEYS, QuotaWorkload, STABLE_BUCKET, TRANSIENT_BUCKET};
use crate::world::{CheckResult, Event, World};

/// From the end of the faults until every shard has a serving leader and three voters.
const RECOVERY_TIMEOUT: Nanos = 30 * SECOND;
const FINAL_OPERATION_TIMEOUT: Nanos = 15 * SECOND;
/// Exceeds the number of clients, each of which may hold a connection to a stopped process.
const MAX_RETRY_COUNT: u32 = 6;
/// A put or an outcome lookup is repeated only until the nodes have measured their free space again.
pub const MAX_PUT_RETRY_COUNT: u32 = 2;
const MAX_FINAL_LOOKUP_COUNT: usize = 32;

impl World {
    pub fn run_phases(&mut self) -> CheckResult {
        tracing::info!("{:?}", self.scenario);
        self.workload.quota = QuotaWorkload::generate(&mut self.random);
        self.schedule_first_events();
        self.run_until(self.faults_end_time, |_| false)?;
        let result = self
            .run_zone_outage()
            .and_then(|()| self.wait_for_recovery())
            .and_then(|()| self.check_orphaned_rows())
            .and_then(|()| self.run_final_operations())
            .and_then(|()| self.check_model_buckets())
            .and_then(|()| self.check_usage_and_quota());
        // A wrong answer is reported in preference to the unavailability that may follow from it. The
        // checker needs the result of every write.
        if self.workload.outstanding_count == 0 {
            self.check_history()?;
        }
        result
            .and_then(|()| self.run_lasting_fault_phase())
            .and_then(|()| self.run_full_disk_phase())
            .and_then(|()| self.run_quorum_loss_phase())
    }

    pub fn schedule_first_events(&mut self) {
        for node in 0..self.machines.len() {
            self.queue
                .schedule_at(self.random.draw_uniform(0..=200 * MILLISECOND), Event::StartProcess { node });
        }
        let hosts = self.machines.len()..self.network.get_host_count();
        self.workload.clients = hosts.map(|host| self.add_client(host)).collect();
        self.queue.schedule_at(500 * MILLISECOND, Event::SubmitOperations);
        self.queue.schedule_at(self.scenario.faults_start_time, Event::Fault(FaultEvent::InjectNext));
        self.queue.schedule_at(SECOND, Event::Reconfigure);
        self.queue.schedule_at(0, Event::CheckInvariants);
    }

    pub fn wait_for_recovery(&mut self) -> CheckResult {
        tracing::info!("faults have ended");
        let start_time = self.get_time();
        let is_recovered =
            |world: &World| world.invariants.healthy_at > start_time && world.workload.outstanding_count == 0;
        if self.run_until(start_time + RECOVERY_TIMEOUT, is_recovered)? {
            return Ok(());
        }
        let (count, state) = (self.workload.outstanding_count, self.describe_unhealthy_state());
        Err(format!("no recovery after the faults, with {count} unfinished operations: {state}"))
    }

    pub fn run_final_operations(&mut self) -> CheckResult {
        let creations = [STABLE_BUCKET, TRANSIENT_BUCKET].map(|bucket| self.generate_bucket_creation(bucket));
        self.run_operations(creations.into(), MAX_RETRY_COUNT)?;
        let mut keys: Vec<_> =
            KEYS[..self.scenario.key_count].iter().map(|&key| (STABLE_BUCKET, key)).collect();
        keys.push((TRANSIENT_BUCKET, KEYS[0]));

        let lookups = self.workload.unresolved_ids.iter().rev().take(MAX_FINAL_LOOKUP_COUNT).cloned();
        let mut reads: Vec<_> = lookups.map(|request_id| Operation::GetOutcome { request_id }).collect();
        reads.extend(
            keys.iter().map(|&(bucket, key)| Operation::GetObject { bucket: bucket.into(), key: key.into() }),
        );
        reads
            .push(Operation::ListObjects(ListObjects { bucket: STABLE_BUCKET.into(), ..Default::default() }));
        self.run_operations(reads, MAX_PUT_RETRY_COUNT)?;
        let puts = keys.iter().map(|(bucket, key)| self.generate_put(bucket, key, Condition::None)).collect();
        self.run_operations(puts, MAX_PUT_RETRY_COUNT)?;

        let shards = self.invariants.list_shard_ids().map(|shard_id| Operation::VerifyShard { shard_id });
        self.run_operations(shards.collect(), MAX_RETRY_COUNT)
    }

    /// Runs `operations` concurrently. Each must have a definitive result.
    pub fn run_operations(&mut self, operations: Vec<Operation>, retry_count: u32) -> CheckResult {
        self.workload.results = Some(Vec::new());
        let options = Options::with_timeout(Duration::from_nanos(FINAL_OPERATION_TIMEOUT));
        operations.into_iter().for_each(|operation| self.submit_application_operation(operation, options));
        let deadline = self.get_time() + 2 * FINAL_OPERATION_TIMEOUT;
        if !self.run_until(deadline, |world| world.workload.outstanding_count == 0)? {
            return Err(format!("{} operations outlasted their timeout", self.workload.outstanding_count));
        }
        let mut repeated_operations = Vec::new();
        for (operation, result) in self.workload.results.take().unwrap_or_default() {
            match result {
                // The verification can be the first read of a corrupted table. The rows must then be repaired.
                Ok(Output::Verification(verification))
                    if retry_count > 0
                        && self.faults.0.get("file_corruption") > Some(&0)
                        && verification.replicas.iter().any(|(_, digest)| {
                            digest.is_some_and(|digest| digest.damaged_range_count > 0)
                        }) =>
                {
                    repeated_operations.push(operation)
                }
                Ok(Output::Verification(verification)) => {
                    check_digests_agree(&verification)?;
                    // A replica that a snapshot takes past the verification's log index has no digest.
                    if verification.replicas.iter().any(|(_, digest)| digest.is_none()) {
                        if retry_count == 0 {
                            return Err(format!("replica digests are missing: {verification:?}"));
                        }
                        repeated_operations.push(operation)
                    }
                }
                Ok(_) => {}
                Err(error) => match error.code {
                    ErrorCode::NoSuchKey | ErrorCode::NoSuchBucket | ErrorCode::BucketExists => {}
                    // Nodes measure their free space once per second.
                    ErrorCode::InsufficientStorage if retry_count > 0 => repeated_operations.push(operation),
                    // After a lost connection, a delayed copy could still create a bucket that exists now.
                    ErrorCode::OutcomeUnknown
                        if retry_count > 0 && matches!(operation, Operation::CreateBucket { .. }) =>
                    {
                        repeated_operations.push(operation)
                    }
                    _ => return Err(format!("no service after the faults: {operation:?} returned {error}")),
                },
            }
        }
        if repeated_operations.is_empty() {
            return Ok(());
        }
        self.run_until(self.get_time() + SECOND, |_| false)?;
        self.run_operations(repeated_operations, retry_count - 1)
    }

    pub fn check_history(&mut self) -> CheckResult {
        let options = CheckOptions {
            max_violation_count: 1,
            min_expiry_age: self.scenario.outcome_retention - Duration::from_millis(2 * MAX_CLOCK_ERROR_MS),
            origin_wall_ms: Some(ORIGIN_WALL_MS),
        };
        let report = check_events(&self.workload.history, &options);
        report.violations.first().map_or(Ok(()), |violation| Err(format!("history: {violation}")))
    }
}

fn check_digests_agree(verification: &ShardVerification) -> CheckResult {
    let digests: Vec<_> = verification.replicas.iter().filter_map(|(_, digest)| *digest).collect();
    if digests.iter().all(|digest| *digest == digests[0]) {
        return Ok(());
    }
    Err(format!("replica digests differ: {verification:?}"))
}
