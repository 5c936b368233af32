//! Digests of a replica's rows, for comparison with the other replicas at the same log index.

use xxhash_rust::xxh3::Xxh3;
use zonemeta_protocol::ReplicaDigest;
use zonemeta_storage::ScanStep;

use super::{JobOutput, JobResult, Replica};
use crate::command::Command;
use crate::{ReplicaContext, ReplicaJob, row_keys};

impl Replica {
    /// Requires a serving term. Returns the index at which every replica computes its digest.
    pub fn propose_verification(&mut self) -> u64 {
        self.propose_command(&Command::Verify)
    }

    /// The engine holds exactly the applied entries.
    pub(super) fn start_digest(&self, context: &mut ReplicaContext) {
        let reader = context.engine.clone().create_snapshot();
        let spans = row_keys::list_spans(&self.header.descriptor);
        let applied = self.applied.clone();
        let job: ReplicaJob = Box::new(move |_| {
            let mut hasher = Xxh3::new();
            let mut row_count = 0;
            hasher.update(&applied.machine_state);
            for (start, end) in &spans {
                reader.scan_fully(start, end, &mut |key, value| {
                    for bytes in [key, value] {
                        hasher.update(&(bytes.len() as u64).to_le_bytes());
                        hasher.update(bytes);
                    }
                    row_count += 1;
                    ScanStep::Continue
                })?;
            }
            let digest = ReplicaDigest { log_index: applied.entry.index, row_count, digest: hasher.digest() };
            Ok(JobOutput(JobResult::Verified(digest)))
        });
        context.jobs.push((self.get_shard_id(), self.header.replica_id, job));
    }

    pub(super) fn record_digest(&mut self, digest: ReplicaDigest) {
        if self.verification.is_none_or(|previous| previous.log_index < digest.log_index) {
            self.verification = Some(digest);
        }
    }
}
