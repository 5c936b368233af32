//! Consumers of the change feed of the model's buckets. They run at different speeds, lose pages and change clients.

use zonemeta_checker::{check_change_pages, group_changes};
use zonemeta_protocol::{
    BucketLayout, Change, ChangePage, Error, ErrorCode, NodeId, Operation, Output, Partition,
    PartitionBucket, Position, PositionRange, ReadChanges, ReplicaStatus, SLOT_COUNT, Timestamp,
};
use zonemeta_replication::row_keys::{CHANGE_LOG_SUFFIX, encode_shard_key};

use super::RECREATED_BUCKET;
use crate::clients::Caller;
use crate::faults::MAX_CLOCK_ERROR_MS;
use crate::random::Random;
use crate::scenario::Scenario;
use crate::time::{Nanos, SECOND};
use crate::workload::Submission;
use crate::world::{CheckResult, World, get_node_index};

const MAX_CONSUMER_COUNT: usize = 5;
/// No change expires within a run.
pub(super) const LONG_RETENTION_S: u64 = 3600;
/// Longer than the timeout of any read.
const DRAIN_TIMEOUT: Nanos = 10 * SECOND;
/// What a shard keeps of its log while a voter's disk is full, by the engine's estimate.
const MIN_LOG_BYTES: u64 = 256 << 10;
/// A leader can count a disk as full for this long after it has space again.
const FULLNESS_DELAY: Nanos = 3 * SECOND;

#[derive(Default)]
pub(super) struct FeedWorkload {
    /// Of every bucket of the model. 0 for a run without consumers.
    pub retention_s: u64,
    consumers: Vec<Consumer>,
    /// Until this time, a leader may count a disk as full.
    full_until: Nanos,
    /// The ranges of the shards whose log has exceeded [`MIN_LOG_BYTES`] before `full_until`.
    cut_ranges: Vec<PositionRange>,
}

#[derive(Default)]
struct Consumer {
    /// The first request.
    request: ReadChanges,
    pages: Vec<ChangePage>,
    poll_probability: f64,
    is_reading: bool,
    /// The error that has stopped it.
    error: Option<Error>,
}

impl Consumer {
    fn new(partition: &Partition, start_time: Option<Timestamp>) -> Consumer {
        let request = ReadChanges { partition: partition.encode(), start_time, ..ReadChanges::default() };
        Consumer { request, ..Consumer::default() }
    }

    fn build_request(&self, random: &mut Random) -> ReadChanges {
        let cursor = self.pages.last().map(|page| page.cursor.clone());
        let start_time = self.request.start_time.filter(|_| cursor.is_none());
        let max_changes = random.choose_item(&[None, None, Some(0), Some(1), Some(7)]);
        ReadChanges { cursor, start_time, max_changes, ..self.request.clone() }
    }
}

impl FeedWorkload {
    pub fn generate(scenario: &Scenario, random: &mut Random) -> FeedWorkload {
        let retention_s = random.choose_item(&[0, 2, LONG_RETENTION_S, LONG_RETENTION_S, LONG_RETENTION_S]);
        FeedWorkload { retention_s: scenario.upgrade_time.map_or(retention_s, |_| 0), ..Default::default() }
    }
}

fn build_operation(request: ReadChanges) -> Operation {
    Operation::ReadChanges(Box::new(request))
}

impl World {
    /// Sometimes adds a consumer, and lets each idle one read with its own probability.
    pub fn poll_change_feeds(&mut self) {
        if self.model.feed.retention_s == 0 || !self.model.is_enabled() {
            return;
        }
        let (wall_ms, consumers) = (self.get_wall_ms(), &mut self.model.feed.consumers);
        if consumers.is_empty() {
            consumers.push(Consumer {
                poll_probability: 0.3,
                ..Consumer::new(&Partition::new(None), Some(Timestamp(0)))
            });
        } else if consumers.len() < MAX_CONSUMER_COUNT && self.random.draw_bool(0.02) {
            let start_time = Timestamp(wall_ms + 1000 - self.random.draw_uniform(0..=5000));
            let poll_probability = self.random.choose_item(&[0.002, 0.02, 0.2]);
            consumers.push(Consumer {
                poll_probability,
                ..Consumer::new(&Partition::new(None), Some(start_time))
            });
        }
        for index in 0..consumers.len() {
            let consumer = &mut self.model.feed.consumers[index];
            if !consumer.is_reading
                && consumer.error.is_none()
                && self.random.draw_bool(consumer.poll_probability)
            {
                consumer.is_reading = true;
                let wait_ms = self.random.choose_item(&[0, 0, 250]);
                let request = ReadChanges { wait_ms, ..consumer.build_request(&mut self.random) };
                let (client, options) =
                    (self.random.choose_item(&self.workload.clients), self.generate_options());
                let (operation, invoked_at) = (build_operation(request), self.get_time());
                let submission =
                    Submission { operation: operation.clone(), invoked_at, consumer_index: Some(index) };
                self.submit_operation(client, operation, options, Caller::Application(Box::new(submission)));
            }
        }
    }

    pub fn record_change_page(&mut self, index: usize, result: Result<Output, Error>) {
        tracing::debug!("consumer {index} reads {result:?}");
        let consumer = &mut self.model.feed.consumers[index];
        consumer.is_reading = false;
        match result {
            // A consumer that crashes before it stores the cursor reads the previous one again.
            Ok(Output::Changes(page)) => consumer.pages.extend(self.random.draw_bool(0.9).then_some(page)),
            Ok(output) => unreachable!("read_changes returned {output:?}"),
            Err(error) => consumer.error = (error.code != ErrorCode::RetryLater).then_some(error),
        }
    }

    /// Lets every consumer catch up, adds late ones, and requires that all have read the same changes. Returns the pages of
    /// the first consumer, which has all changes, unless it has expired. No write may be in progress.
    pub(super) fn check_consumers(&mut self) -> Result<Option<Vec<ChangePage>>, String> {
        let is_drained =
            |world: &World| world.model.feed.consumers.iter().all(|consumer| !consumer.is_reading);
        if !self.run_until(self.get_time() + DRAIN_TIMEOUT, is_drained)? {
            return Err("a read of the change feed outlasted its timeout".to_owned());
        }
        let mut consumers = std::mem::take(&mut self.model.feed.consumers);
        if consumers.is_empty() {
            return Ok(None);
        }
        let layouts = self.fetch_model_layouts()?;
        consumers.extend(self.build_late_consumers(&layouts));
        for consumer in &mut consumers {
            self.drain_consumer(consumer)?;
            check_change_pages(&consumer.pages).map_err(|violation| format!("change feed: {violation}"))?;
        }
        let reference = consumers.remove(0);
        if reference.error.is_some() {
            return Ok(None);
        }
        consumers.iter().try_for_each(|consumer| compare_changes(consumer, &reference.pages))?;
        let change_count = reference.pages.iter().map(|page| page.changes.len() as u64).sum();
        self.activity.add_count("feed_changes_replayed", change_count);
        Ok(Some(reference.pages))
    }

    /// Returns the buckets that were created only once.
    fn fetch_model_layouts(&mut self) -> Result<Vec<(&'static str, BucketLayout)>, String> {
        let mut layouts = Vec::new();
        for name in Vec::from_iter(self.model.buckets.iter().map(|bucket| bucket.name)) {
            // A creation whose outcome is unknown can still be sending its settings.
            self.wait_for_update(name)?;
            let bucket = self.fetch_entry(name)?.current.filter(|_| name != RECREATED_BUCKET);
            layouts.extend(bucket.map(|bucket| (name, bucket.layout)));
        }
        Ok(layouts)
    }

    /// Returns consumers that read two partitions of each bucket from its beginning, through every split.
    fn build_late_consumers(&mut self, layouts: &[(&str, BucketLayout)]) -> Vec<Consumer> {
        let mut consumers = Vec::new();
        for &(name, layout) in layouts {
            let bucket = Some(PartitionBucket { name: name.to_owned(), layout });
            let bounds = [Position::from_slot(0), layout.locate_key("a/1"), Position::from_slot(SLOT_COUNT)];
            for pair in bounds.windows(2) {
                let range = PositionRange { start: pair[0].clone(), end: pair[1].clone() };
                let start_time =
                    (self.may_lose_changes() || self.random.draw_bool(0.5)).then_some(Timestamp(0));
                consumers.push(Consumer::new(&Partition { bucket: bucket.clone(), range }, start_time));
            }
        }
        consumers
    }

    pub fn record_full_disk(&mut self, end_time: Nanos) {
        self.model.feed.full_until = self.model.feed.full_until.max(end_time + FULLNESS_DELAY);
    }

    /// Call at each check of the invariants.
    pub fn measure_change_logs(&mut self, leaders: &[&(NodeId, ReplicaStatus)]) {
        let feed = &self.model.feed;
        if feed.retention_s < LONG_RETENTION_S || self.get_time() >= feed.full_until {
            return;
        }
        let is_oversized = |(node_id, status): &&&(NodeId, ReplicaStatus)| {
            let [start, end] = [CHANGE_LOG_SUFFIX, CHANGE_LOG_SUFFIX + 1]
                .map(|suffix| encode_shard_key(status.shard_id, &[suffix]));
            let member = self.machines[get_node_index(*node_id)].get_member();
            member.is_some_and(|member| member.engine.estimate_size_bytes(&start, &end) > MIN_LOG_BYTES)
        };
        let ranges = leaders.iter().filter(is_oversized).map(|(_, status)| status.descriptor.range.clone());
        let new_ranges = Vec::from_iter(ranges.filter(|range| !feed.cut_ranges.contains(range)));
        self.activity.add_count("feeds_oversized_on_full_disk", new_ranges.len() as u64);
        self.model.feed.cut_ranges.extend(new_ranges);
    }

    pub(super) fn may_lose_changes(&self) -> bool {
        self.model.feed.retention_s < LONG_RETENTION_S || !self.model.feed.cut_ranges.is_empty()
    }

    fn may_cursor_expire(&self, consumer: &Consumer) -> bool {
        let partition = Partition::decode(&consumer.request.partition).expect("the partition is unaltered");
        self.model.feed.retention_s < LONG_RETENTION_S
            || self.model.feed.cut_ranges.iter().any(|range| range.intersect(&partition.range).is_some())
    }

    /// Reads until an empty page has resolved every change, and requires that this page is recent.
    fn drain_consumer(&mut self, consumer: &mut Consumer) -> CheckResult {
        let (start_time, start_ms) = (self.get_time(), self.get_wall_ms());
        while consumer.error.is_none() {
            let request = consumer.build_request(&mut self.random);
            let is_unlimited = request.max_changes.is_none();
            match self.execute_operation(build_operation(request))? {
                Ok(Output::Changes(page)) => consumer.pages.push(page),
                result => consumer.error = result.err(),
            }
            let last_time =
                consumer.pages.iter().flat_map(|page| &page.changes).map(|change| change.committed_at).max();
            let min_time = last_time.max(Some(Timestamp(start_ms - 2 * MAX_CLOCK_ERROR_MS)));
            if consumer.error.is_none()
                && is_unlimited
                && consumer
                    .pages
                    .last()
                    .is_some_and(|page| page.changes.is_empty() && Some(page.resolved_time) >= min_time)
            {
                self.activity.add_count("feed_consumers_completed", 1);
                return Ok(());
            } else if self.get_time() > start_time + 6 * DRAIN_TIMEOUT {
                return Err(format!(
                    "the change feed does not resolve {min_time:?}: {:?}",
                    consumer.pages.last()
                ));
            }
        }
        self.activity.add_count("feed_consumers_expired", 1);
        let is_expected =
            |error: &Error| error.code == ErrorCode::CursorExpired && self.may_cursor_expire(consumer);
        match &consumer.error {
            Some(error) if !is_expected(error) => Err(format!("{:?} ended with {error}", consumer.request)),
            _ => Ok(()),
        }
    }

    /// Returns a read that continues at the present, unless the cluster is not upgraded.
    pub fn fetch_change_cursor(&mut self) -> Result<Option<ReadChanges>, String> {
        let request = Consumer::new(&Partition::new(None), Some(Timestamp(self.get_wall_ms()))).request;
        Ok(match self.execute_operation(build_operation(request.clone()))? {
            Ok(Output::Changes(page)) => {
                Some(ReadChanges { cursor: Some(page.cursor), start_time: None, ..request })
            }
            _ => None,
        })
    }

    /// Requires that a cursor from before a recovery has expired, and that a new reader can start.
    pub fn check_cursor_after_recovery(&mut self, request: ReadChanges) -> CheckResult {
        let result = self.execute_operation(build_operation(request.clone()))?;
        if self.invariants.has_recovered_shard()
            && !result.as_ref().is_err_and(|error| error.code == ErrorCode::CursorExpired)
        {
            return Err(format!(
                "a cursor from before the recovery returned {result:?}; expected cursor_expired"
            ));
        }
        self.fetch_output(build_operation(ReadChanges { cursor: None, ..request })).map(drop)
    }
}

/// Requires that `consumer` has read exactly its part of `all_pages`. An expired one must have a prefix of each key's
/// changes that reaches its last resolved time.
fn compare_changes(consumer: &Consumer, all_pages: &[ChangePage]) -> CheckResult {
    let partition = Partition::decode(&consumer.request.partition).expect("the partition is valid");
    let is_selected = |change: &&Change| {
        Some(change.committed_at) >= consumer.request.start_time
            && partition.bucket.as_ref().is_none_or(|bucket| {
                bucket.name == change.bucket && partition.contains(&bucket.layout.locate_key(&change.key))
            })
    };
    let resolved_time = consumer.pages.last().map(|page| page.resolved_time);
    let may_be_unread =
        |change: &&Change| consumer.error.is_some() && Some(change.committed_at) > resolved_time;
    let mut read_changes = group_changes(&consumer.pages);
    for (key, mut expected) in group_changes(all_pages) {
        expected.retain(is_selected);
        let found = read_changes.remove(&key).unwrap_or_default();
        if !expected.strip_prefix(&found[..]).is_some_and(|unread| unread.iter().all(may_be_unread)) {
            return Err(format!(
                "{:?} has read {found:?} for {key:?}; expected {expected:?}",
                consumer.request
            ));
        }
    }
    read_changes
        .first_key_value()
        .map_or(Ok(()), |extra| Err(format!("only one consumer has read {extra:?}")))
}
