//! Turns the state machine's reads into jobs for the read pool.

use std::sync::Arc;

use zonemeta_protocol::{BucketId, Flow, MonotonicTime, ShardId};

use super::Service;
use crate::Job;
use crate::admission::EffectBuffer;
use crate::effect::{JobResult, catch_damage};
use crate::read_job::RequestJob;

impl Service {
    pub(super) fn start_reads(
        &mut self,
        now: MonotonicTime,
        shard_id: ShardId,
        current_flow: Option<Flow>,
        effect_buffer: &mut EffectBuffer,
    ) {
        let service_id = self.id;
        let shard_flow = Flow { shard_id, bucket_id: BucketId(0) };
        for read in self.machine_effects.reads.drain(..) {
            let permit = Some(effect_buffer.start_read_job(now, current_flow.unwrap_or(shard_flow)));
            effect_buffer.read_batch.add_job(Job::new(true, move |engine| {
                Ok(JobResult::Read {
                    shard_id,
                    service_id,
                    reply_id: None,
                    output: catch_damage(read(engine))?,
                    permit,
                })
            }));
        }
        for output in self.machine_effects.bulk_permit_requests.drain(..).map(Some) {
            let result = JobResult::Read { shard_id, service_id, reply_id: None, output, permit: None };
            effect_buffer.bulk_reads.queue_permit_request(result);
        }
        for read in self.machine_effects.bulk_reads.drain(..) {
            effect_buffer.bulk_reads.queue_background_job(Box::new(move |engine| {
                Ok(JobResult::Read {
                    shard_id,
                    service_id,
                    reply_id: None,
                    output: catch_damage(read(engine))?,
                    permit: None,
                })
            }));
        }
        for read in self.machine_effects.request_reads.drain(..) {
            // The caller is gone if it was rejected while no quorum answered.
            let pending = self.callers.find_request(read.reply_id);
            let (flow, queue_deadline) = match pending {
                Some(pending) => (pending.caller.charge.flow, pending.queue_deadline),
                None => (shard_flow, now),
            };
            let long_read_tokens = Arc::downgrade(&self.long_read_tokens);
            let job = RequestJob {
                read,
                flow,
                service_id,
                queue_deadline,
                long_read_tokens,
                long_read_token: None,
            };
            if pending.is_some_and(|pending| pending.caller.is_bulk_scan) {
                effect_buffer.bulk_reads.queue_job(job);
                continue;
            }
            let permit = effect_buffer.start_read_job(now, flow);
            effect_buffer.read_batch.add_job(Job::from_request(job, permit));
        }
    }
}
