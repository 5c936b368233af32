//! Serves control requests from memory.
//!
//! Memory includes uncommitted changes. Every response waits until the proposals before it are applied, so
//! none exposes one.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use zonemeta_protocol::limits::{MAX_INTEGER, validate_bucket_name, validate_range};
use zonemeta_protocol::{
    BucketId, CatalogEntry, ClusterMap, ControlRequest, ControlResponse, Error, MonotonicTime, Operation,
    Rejection, Reply, ShardRequest, Timestamp, codec,
};
use zonemeta_replication::{MachineContext, Proposal, ReadOutput, StateMachine, Ticket};
use zonemeta_storage::{StorageResult, WriteBatchBuilder};

use crate::catalog::Catalog;
use crate::rows::{self, Row, StoredState};

/// How long a deletion attempt may stay unfinished before the controller resumes it, and resumes it again.
const RESUME_DELAY: Duration = Duration::from_secs(2);
/// Each resumption contacts every shard of a bucket.
const MAX_RESUMPTIONS_PER_TICK: usize = 16;
const MAX_PROPOSAL_BYTES: usize = 512 << 10;

type Response = (Ticket, Result<Reply, Rejection>);

enum LoadState {
    NotStarted,
    /// Holds the requests that have arrived meanwhile.
    Loading(Vec<(Ticket, ControlRequest)>),
    Loaded,
}

pub struct ControlMachine {
    load_state: LoadState,
    map: Arc<ClusterMap>,
    catalog: Catalog,
    /// When to resume each unfinished deletion attempt, by bucket name.
    resumptions: BTreeMap<String, (MonotonicTime, BucketId)>,
    /// The proposals that replication has not taken yet.
    batches: VecDeque<WriteBatchBuilder>,
    /// The responses that wait for each unapplied proposal, including those in `batches`.
    waiting_responses: VecDeque<Vec<Response>>,
}

impl ControlMachine {
    /// `initial_map` is stored if the controller has no map yet.
    pub fn new(initial_map: Arc<ClusterMap>, machine_state: &[u8]) -> StorageResult<ControlMachine> {
        let mut catalog = Catalog::default();
        if !machine_state.is_empty() {
            catalog.counters = codec::decode(machine_state)?;
        }
        Ok(ControlMachine {
            load_state: LoadState::NotStarted,
            map: initial_map,
            catalog,
            resumptions: BTreeMap::new(),
            batches: VecDeque::new(),
            waiting_responses: VecDeque::new(),
        })
    }

    fn start_loading(&mut self, context: &mut MachineContext<'_>) {
        if matches!(self.load_state, LoadState::NotStarted) {
            self.load_state = LoadState::Loading(Vec::new());
            context.effects.reads.push(Box::new(|reader| Ok(Box::new(rows::load_state(reader)?))));
        }
    }

    fn serve_request(&mut self, context: &mut MachineContext<'_>, ticket: Ticket, request: ControlRequest) {
        let result = match self.evaluate_request(context, request) {
            Ok(response) => Ok(Reply::Control(Box::new(response))),
            Err(error) => Err(Rejection::InvalidArgument(error.message)),
        };
        self.waiting_responses.back_mut().unwrap_or(&mut context.effects.responses).push((ticket, result));
    }

    fn evaluate_request(
        &mut self,
        context: &MachineContext<'_>,
        request: ControlRequest,
    ) -> Result<ControlResponse, Error> {
        let catalog = &mut self.catalog;
        let (name, change) = match &request {
            ControlRequest::GetMap => return Ok(ControlResponse::Map(ClusterMap::clone(&self.map))),
            ControlRequest::ListBuckets { start_after } => {
                return Ok(ControlResponse::Entries(catalog.list_buckets(start_after)));
            }
            ControlRequest::ListChanges { after_version } => {
                return Ok(ControlResponse::Entries(catalog.list_changes(*after_version)));
            }
            ControlRequest::GetBucket { name } => (name, None),
            ControlRequest::CreateBucket { name, stripe_count, creation_token, options } => {
                validate_bucket_name(name)?;
                let created_at = Timestamp(context.now.wall_ms);
                (name, catalog.create_bucket(name, *stripe_count, *creation_token, *options, created_at)?)
            }
            ControlRequest::BeginDeletion { name, bucket_id, last_attempt } => {
                (name, catalog.begin_deletion(name, *bucket_id, *last_attempt))
            }
            ControlRequest::DecideDeletion { name, bucket_id, attempt, is_empty, max_version_counter } => {
                validate_range("max_version_counter", *max_version_counter, 0, MAX_INTEGER)?;
                (name, catalog.decide_deletion(name, *bucket_id, *attempt, *is_empty, *max_version_counter))
            }
            ControlRequest::PurgeBucket { name, bucket_id, horizon_ms } => {
                validate_range("horizon_ms", *horizon_ms, 0, context.median_clock.latest_ms)?;
                (name, catalog.purge_bucket(name, *bucket_id, *horizon_ms))
            }
            ControlRequest::FinishDeletion { name, bucket_id, attempt } => {
                (name, catalog.finish_deletion(name, *bucket_id, *attempt))
            }
        };
        if let Some(entry) = change {
            self.write_row(rows::encode_entry(&entry));
            self.insert_entry(context.now.monotonic, entry);
        } else {
            validate_bucket_name(name)?;
        }
        Ok(ControlResponse::Entry(self.catalog.get_entry(name)))
    }

    fn insert_entry(&mut self, now: MonotonicTime, entry: CatalogEntry) {
        if let Some(bucket) = entry.current.as_ref().filter(|bucket| bucket.deletion_phase.is_some()) {
            self.resumptions
                .entry(entry.name.clone())
                .or_insert((now + RESUME_DELAY, bucket.layout.bucket_id));
        } else {
            self.resumptions.remove(&entry.name);
        }
        self.catalog.insert_entry(entry);
    }

    fn write_row(&mut self, (key, value): Row) {
        let mut batch = self
            .batches
            .pop_back_if(|batch| batch.get_size_bytes() < MAX_PROPOSAL_BYTES)
            .unwrap_or_else(|| {
                self.waiting_responses.push_back(Vec::new());
                WriteBatchBuilder::default()
            });
        batch.put_row(&key, &value);
        self.batches.push_back(batch);
    }
}

impl StateMachine for ControlMachine {
    fn handle_request(
        &mut self,
        context: &mut MachineContext<'_>,
        ticket: Ticket,
        request: ShardRequest,
    ) -> StorageResult<()> {
        let ShardRequest::Control(request) = request else {
            let message = "shard_id is 0, the controller; expected an object shard".to_owned();
            context.effects.responses.push((ticket, Err(Rejection::InvalidArgument(message))));
            return Ok(());
        };
        self.start_loading(context);
        match &mut self.load_state {
            LoadState::Loading(requests) => requests.push((ticket, request)),
            _ => self.serve_request(context, ticket, request),
        }
        Ok(())
    }

    fn handle_read_output(
        &mut self,
        context: &mut MachineContext<'_>,
        output: ReadOutput,
    ) -> StorageResult<()> {
        let stored =
            output.downcast::<StoredState>().expect("the controller's only read job loads its state");
        match stored.map {
            Some(map) => self.map = Arc::new(map),
            None => rows::encode_map(&Arc::clone(&self.map)).for_each(|row| self.write_row(row)),
        }
        for entry in stored.entries {
            self.insert_entry(context.now.monotonic, entry);
        }
        if let LoadState::Loading(requests) = std::mem::replace(&mut self.load_state, LoadState::Loaded) {
            for (ticket, request) in requests {
                self.serve_request(context, ticket, request);
            }
        }
        Ok(())
    }

    /// The counters may be ahead of the batch. If later batches are lost, that only skips IDs and versions.
    fn take_proposal(&mut self, _context: &mut MachineContext<'_>) -> Option<Proposal> {
        let batch = self.batches.pop_front()?.take_batch();
        Some(Proposal { batch, machine_state: codec::encode(&self.catalog.counters).into() })
    }

    fn handle_applied(&mut self, context: &mut MachineContext<'_>) -> StorageResult<()> {
        let responses = self.waiting_responses.pop_front().expect("handle_applied follows take_proposal");
        context.effects.responses.extend(responses);
        Ok(())
    }

    fn handle_tick(&mut self, context: &mut MachineContext<'_>) -> StorageResult<()> {
        self.start_loading(context);
        let now = context.now.monotonic;
        context.effects.operations.extend(self.catalog.poll_purges());
        let mut overdue: Vec<_> = self.resumptions.iter_mut().filter(|(_, (time, _))| *time <= now).collect();
        // Oldest first, so that attempts that cannot finish do not starve the others.
        overdue.sort_by_key(|(_, (time, _))| *time);
        for (name, (time, bucket_id)) in overdue.into_iter().take(MAX_RESUMPTIONS_PER_TICK) {
            *time = now + RESUME_DELAY;
            let operation = Operation::ResumeBucketDeletion { bucket: name.clone(), bucket_id: *bucket_id };
            context.effects.operations.push(operation);
        }
        Ok(())
    }
}
