//! Divides a worker's time. Each round evaluates requests up to a fixed cost, so peer frames and completions
//! wait for at most one round. The other requests queue fairly, for a limited time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use zonemeta_protocol::{Flow, MonotonicTime, Now, ShardRequest};

use super::budget::{Budget, Charge};
use super::fair_queue::FairQueue;
use super::{AdmissionFilter, Arrival, REQUEST_OVERHEAD_BYTES};

const MAX_QUEUE_BYTES: usize = 8 << 20;
/// A request is rejected once it has waited for a quarter of its timeout, within these limits, or for all of it. With
/// thousands of buckets, even a bucket's only request can wait longer than the lower limit for its turn.
const MAX_QUEUE_DELAYS: [Duration; 2] = [Duration::from_millis(100), Duration::from_millis(400)];
const TIMEOUT_PER_QUEUE_DELAY: u32 = 4;
/// A bucket with more queued bytes waits for its own requests, so the lower limit applies.
const MAX_LIGHT_BUCKET_BYTES: usize = 64 << 10;
/// A shorter delay is a burst, which the queue absorbs. A longer one makes the admission filter limit the flow.
const OVERLOAD_DELAY: Duration = Duration::from_millis(50);
/// A burst waits in order of arrival, which costs far less than the fair queue, until it exceeds one of these.
const MAX_BURST_DELAY: Duration = Duration::from_millis(20);
const MAX_BURST_BYTES: usize = 2 << 20;
/// A flow's limit ends when no round has left it a backlog for this long.
const LIMIT_HOLD_TIME: Duration = Duration::from_millis(100);
/// A limited flow may queue this multiple of what the last round served it, plus one request. The multiple
/// is both its queue delay in rounds and the factor by which its share can grow per round.
const QUEUED_ROUND_COUNT: usize = 2;

/// The weight that the served ratio gives to all earlier rounds.
const RATIO_DECAY_FACTOR: f64 = 0.9;

/// A flow that the admission filter limits.
#[derive(Default)]
struct LimitedFlow {
    served_count: usize,
    queued_count: usize,
    limited_until: MonotonicTime,
}

/// What happens to a request that leaves the queue.
pub(crate) enum QueueDecision {
    Evaluate(Arrival),
    Reject(Arrival),
}

pub(crate) struct RequestQueue {
    round_cost: usize,
    /// The cost of the requests that the current round has evaluated.
    used_cost: usize,
    /// At most one of `burst` and `requests` has items.
    burst: VecDeque<Arrival>,
    burst_bytes: usize,
    requests: FairQueue<Arrival>,
    queued_bytes: Budget,
    limited_flows: FxHashMap<Flow, LimitedFlow>,
    admission_filter: Option<Arc<AdmissionFilter>>,
    /// The requests of limited flows that reached the admission filter and that were served, with exponential decay.
    offered_count: f64,
    served_count: f64,
}

impl RequestQueue {
    pub fn new(round_cost: usize) -> RequestQueue {
        RequestQueue {
            round_cost,
            used_cost: 0,
            burst: VecDeque::new(),
            burst_bytes: 0,
            requests: FairQueue::new(),
            queued_bytes: Budget::default(),
            limited_flows: FxHashMap::default(),
            admission_filter: None,
            offered_count: 0.0,
            served_count: 0.0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.burst.is_empty() && self.requests.is_empty()
    }

    pub fn get_admission_filter(&self) -> Option<Arc<AdmissionFilter>> {
        self.admission_filter.clone()
    }

    /// Returns `None` if the request was queued.
    pub fn push_request(&mut self, now: MonotonicTime, arrival: Arrival) -> Option<QueueDecision> {
        if is_expired(now, &arrival, &self.queued_bytes) {
            return Some(QueueDecision::Reject(arrival));
        }
        if self.requests.is_empty() && self.admission_filter.is_none() {
            if self.burst.is_empty() && self.used_cost < self.round_cost {
                self.used_cost += estimate_cost(&arrival);
                return Some(QueueDecision::Evaluate(arrival));
            }
            let burst_bytes = self.burst_bytes + get_queue_charge(&arrival).amount;
            if burst_bytes <= MAX_BURST_BYTES {
                self.burst_bytes = burst_bytes;
                self.burst.push_back(arrival);
                return None;
            }
        }
        self.end_burst();
        if !self.queued_bytes.has_capacity(arrival.flow, MAX_QUEUE_BYTES) {
            return Some(QueueDecision::Reject(arrival));
        }
        self.queued_bytes.add_charge(get_queue_charge(&arrival));
        self.requests.push_item(arrival.flow, arrival);
        None
    }

    fn end_burst(&mut self) {
        self.burst_bytes = 0;
        for arrival in self.burst.drain(..) {
            self.queued_bytes.add_charge(get_queue_charge(&arrival));
            self.requests.push_item(arrival.flow, arrival);
        }
    }

    /// Returns `None` once the queue is empty or the round has used its cost.
    pub fn pop_request(&mut self, now: MonotonicTime) -> Option<QueueDecision> {
        if self.used_cost >= self.round_cost {
            return None;
        }
        let get_cost = |arrival: &Arrival| {
            if is_expired(now, arrival, &self.queued_bytes) { 0 } else { estimate_cost(arrival) }
        };
        let (cost, arrival) = if let Some(arrival) = self.burst.pop_front() {
            self.burst_bytes -= get_queue_charge(&arrival).amount;
            (get_cost(&arrival), arrival)
        } else {
            let (arrival, cost) = self.requests.pop_item(get_cost)?;
            self.queued_bytes.release_charge(get_queue_charge(&arrival));
            (cost, arrival)
        };
        self.used_cost += cost;
        if cost == 0 {
            return Some(QueueDecision::Reject(arrival));
        }
        self.limited_flows.entry(arrival.flow).and_modify(|limited| limited.served_count += 1);
        Some(QueueDecision::Evaluate(arrival))
    }

    pub fn finish_round(&mut self, Now { monotonic: now, wall_ms }: Now) {
        self.used_cost = 0;
        if self.burst.front().is_some_and(|oldest| now - oldest.received_at >= MAX_BURST_DELAY) {
            self.end_burst();
        }
        let served_ratio = self.update_served_ratio();
        for (flow, oldest, queued_count) in self.requests.iter_flows() {
            if now - oldest.received_at > OVERLOAD_DELAY || self.limited_flows.contains_key(&flow) {
                let limited = self.limited_flows.entry(flow).or_default();
                (limited.queued_count, limited.limited_until) = (queued_count, now + LIMIT_HOLD_TIME);
            }
        }
        self.limited_flows.retain(|_, limited| now < limited.limited_until);
        self.admission_filter = (!self.limited_flows.is_empty()).then(|| {
            let credits = self.limited_flows.iter_mut().map(|(&flow, limited)| {
                let max_count = QUEUED_ROUND_COUNT * std::mem::take(&mut limited.served_count) + 1;
                (flow, max_count.saturating_sub(std::mem::take(&mut limited.queued_count)))
            });
            Arc::new(AdmissionFilter::new(credits, served_ratio, wall_ms))
        });
    }

    /// Returns the recent fraction of the limited flows' requests that were served.
    fn update_served_ratio(&mut self) -> f64 {
        let Some(admission_filter) = &self.admission_filter else { return 1.0 };
        let served_count: usize = self.limited_flows.values().map(|limited| limited.served_count).sum();
        self.served_count = self.served_count * RATIO_DECAY_FACTOR + served_count as f64;
        self.offered_count =
            self.offered_count * RATIO_DECAY_FACTOR + admission_filter.count_requests() as f64;
        (self.served_count + 1.0) / (self.offered_count + 1.0)
    }
}

fn is_expired(now: MonotonicTime, arrival: &Arrival, queued_bytes: &Budget) -> bool {
    let (delay, [lower_limit, upper_limit]) = (now - arrival.received_at, MAX_QUEUE_DELAYS);
    delay > lower_limit.min(arrival.timeout)
        && (delay > upper_limit.min(arrival.timeout / TIMEOUT_PER_QUEUE_DELAY)
            || queued_bytes.get_bucket_usage(arrival.flow.bucket_id) > MAX_LIGHT_BUCKET_BYTES)
}

fn get_queue_charge(arrival: &Arrival) -> Charge {
    Charge { flow: arrival.flow, amount: arrival.size_bytes + REQUEST_OVERHEAD_BYTES }
}

/// Returns the request's processor time on all replicas, in units of one cached get. At least 1.
pub(crate) fn estimate_cost(arrival: &Arrival) -> usize {
    match &arrival.request {
        ShardRequest::Scan(scan) => 4 + scan.max_entries.min(1000) as usize / 8,
        ShardRequest::ReadChangeLog(request) => 4 + request.max_changes.min(1000) as usize / 16,
        request if request.is_mutation() => 4 + arrival.size_bytes / 512,
        _ => 1,
    }
}

#[cfg(test)]
mod tests {
    use zonemeta_protocol::RequestHeader;

    use super::*;
    use crate::admission::tests::{build_flow, build_get, convert_ms};

    const ROUND_COST: usize = 100;
    const ROUND_MS: u64 = 10;

    #[derive(Debug, Default, PartialEq)]
    struct Counts {
        evaluated: usize,
        /// By the queue, after decoding.
        rejected: usize,
        filtered: usize,
        max_delay: Duration,
    }

    fn build_header(flow: Flow, listing_hash: Option<u32>) -> RequestHeader {
        RequestHeader { id: 1, timeout_ms: 0, flow, listing_hash }
    }

    /// Runs rounds in which bucket `i` sends `request_counts[i]` gets, and returns each bucket's results.
    fn run_rounds<const N: usize>(
        queue: &mut RequestQueue,
        round_indexes: std::ops::Range<u64>,
        request_counts: [usize; N],
    ) -> [Counts; N] {
        let mut counts = std::array::from_fn(|_| Counts::default());
        for now in round_indexes.map(|index| convert_ms(index * ROUND_MS)) {
            let (admission_filter, mut decisions) = (queue.get_admission_filter(), Vec::new());
            for (bucket_index, request_count) in request_counts.into_iter().enumerate() {
                let flow = build_flow(bucket_index as u32, 1);
                for _ in 0..request_count {
                    match admission_filter.as_ref().is_none_or(|admission_filter| {
                        admission_filter.take_credit(&build_header(flow, None))
                    }) {
                        true => decisions.extend(queue.push_request(now, build_get(flow, now))),
                        false => counts[bucket_index].filtered += 1,
                    }
                }
            }
            decisions.extend(std::iter::from_fn(|| queue.pop_request(now)));
            queue.finish_round(Now { monotonic: now, wall_ms: now.0 / 1_000_000 });
            for decision in decisions {
                let (QueueDecision::Evaluate(arrival) | QueueDecision::Reject(arrival)) = &decision;
                let counts = &mut counts[arrival.flow.bucket_id.0 as usize];
                if let QueueDecision::Evaluate(_) = decision {
                    counts.evaluated += 1;
                    counts.max_delay = counts.max_delay.max(now - arrival.received_at);
                } else {
                    counts.rejected += 1;
                }
            }
        }
        counts
    }

    #[test]
    fn absorb_a_burst_without_rejections() {
        let mut queue = RequestQueue::new(ROUND_COST);
        let [burst] = run_rounds(&mut queue, 0..1, [5 * ROUND_COST]);
        let [later] = run_rounds(&mut queue, 1..20, [ROUND_COST / 2]);
        assert_eq!(burst.evaluated, ROUND_COST);
        assert_eq!((later.rejected, later.filtered), (0, 0));
        assert!(queue.is_empty());
    }

    #[test]
    fn reject_only_the_flooded_bucket_and_only_at_the_admission_filter() {
        let mut queue = RequestQueue::new(ROUND_COST);
        let [_, onset] = run_rounds(&mut queue, 0..30, [800, 30]);
        assert_eq!((onset.rejected, onset.filtered), (0, 0));
        let [flooded, other] = run_rounds(&mut queue, 30..130, [800, 30]);
        assert_eq!(other, Counts { evaluated: 3000, ..Counts::default() });
        assert_eq!((flooded.evaluated, flooded.rejected), (7000, 0));
        assert!(flooded.max_delay < OVERLOAD_DELAY, "{flooded:?}");

        run_rounds(&mut queue, 130..145, [30, 30]);
        assert!(queue.is_empty() && queue.get_admission_filter().is_none());
    }

    #[test]
    fn admit_the_same_listings_on_every_worker_and_others_in_the_next_second() {
        let list_admitted = |request_count, round_count| {
            let mut queue = RequestQueue::new(ROUND_COST);
            run_rounds(&mut queue, 0..round_count, [request_count]);
            let admission_filter = queue.get_admission_filter().unwrap();
            let is_admitted = |index: &u32| {
                admission_filter.take_credit(&build_header(build_flow(0, 1), Some(index << 24)))
            };
            (0..256).filter(is_admitted).collect::<Vec<u32>>()
        };
        let (half, quarter) = (list_admitted(2 * ROUND_COST, 90), list_admitted(4 * ROUND_COST, 80));
        assert!(half.len().abs_diff(128) <= 2 && quarter.len().abs_diff(64) <= 2, "{half:?} {quarter:?}");
        assert!(quarter.iter().all(|index| half.contains(index)));
        assert!(list_admitted(4 * ROUND_COST, 180).iter().all(|index| !quarter.contains(index)));
    }

    #[test]
    fn serve_each_light_bucket_although_a_turn_of_all_takes_200_ms() {
        const BUCKET_COUNT: usize = 20 * ROUND_COST;
        let mut queue = RequestQueue::new(ROUND_COST);
        let first_counts = run_rounds(&mut queue, 0..1, [1; BUCKET_COUNT]);
        let later_counts = run_rounds(&mut queue, 1..30, [0; BUCKET_COUNT]);
        let evaluated_count: usize =
            first_counts.iter().chain(&later_counts).map(|counts| counts.evaluated).sum();
        assert_eq!(evaluated_count, BUCKET_COUNT);
    }

    #[test]
    fn limit_the_queue_delay_by_the_timeout() {
        for (timeout_ms, max_delay_ms) in [(50, 50), (200, 100), (1000, 250), (60_000, 400)] {
            let timeout = Duration::from_millis(timeout_ms);
            let arrival = Arrival { timeout, ..build_get(build_flow(1, 1), convert_ms(0)) };
            let results = [max_delay_ms, max_delay_ms + 1]
                .map(|time_ms| is_expired(convert_ms(time_ms), &arrival, &Budget::default()));
            assert_eq!(results, [false, true], "timeout_ms={timeout_ms}");
        }
    }

    #[test]
    fn reject_a_request_that_is_queued_beyond_its_timeout() {
        let (mut queue, flow) = (RequestQueue::new(1), build_flow(1, 1));
        let build_arrival =
            || Arrival { timeout: Duration::from_millis(5), ..build_get(flow, convert_ms(0)) };
        assert!(matches!(
            queue.push_request(convert_ms(5), build_arrival()),
            Some(QueueDecision::Evaluate(_))
        ));
        assert!(queue.push_request(convert_ms(5), build_arrival()).is_none());
        queue.finish_round(Now { monotonic: convert_ms(5), wall_ms: 0 });
        assert!(matches!(queue.pop_request(convert_ms(6)), Some(QueueDecision::Reject(_))));
        assert!(matches!(queue.push_request(convert_ms(6), build_arrival()), Some(QueueDecision::Reject(_))));
    }

    #[test]
    fn bound_the_queued_bytes_without_an_admission_filter() {
        let (mut queue, now) = (RequestQueue::new(1), convert_ms(0));
        let build_arrival = |flow| Arrival { size_bytes: 1 << 20, ..build_get(flow, now) };
        let decisions = (0..100).map(|_| queue.push_request(now, build_arrival(build_flow(1, 1))));
        assert_eq!(decisions.filter(Option::is_none).count(), MAX_QUEUE_BYTES >> 20);
        assert!(queue.push_request(now, build_arrival(build_flow(2, 1))).is_none());
    }
}
