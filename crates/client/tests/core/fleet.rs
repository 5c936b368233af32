//! Many clients behind one packet queue, on virtual time. Nodes have no limit.
//!
//! A message costs a packet, and a response also an ACK. Like TCP, a sender repeats a message that is not
//! acknowledged within 200 ms, which costs two more packets each time.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::harness::*;

const SECOND_NS: u64 = 1_000_000_000;
const MILLISECOND_NS: u64 = SECOND_NS / 1000;
const RETRANSMISSION_TIMEOUT_NS: u64 = SECOND_NS / 5;
const BACKGROUND_INTERVAL_NS: u64 = SECOND_NS / 1000;

#[derive(Clone, Debug)]
pub struct FleetSettings {
    pub client_count: usize,
    pub node_count: u16,
    pub packets_per_s: u64,
    /// The traffic between nodes, which does not react to congestion.
    pub background_packets_per_s: u64,
    pub ops_per_s: u64,
    pub overload_ops_per_s: u64,
    pub overload_seconds: Range<usize>,
    pub duration_s: usize,
    /// Whether the application makes up to four calls of 500 ms without a delay, instead of one with four attempts.
    pub has_application_retries: bool,
    /// Whether client 0 reads every shard once a second, in place of its share of the load.
    pub has_probes: bool,
    /// The mean time between stalls of the queue, of 100 to 400 ms each, during the overload.
    pub stall_gap_ms: Option<u64>,
    pub service_time_ms: u16,
}

/// The operations that were submitted in one second.
#[derive(Clone, Debug, Default)]
pub struct SecondCounts {
    pub offered: u64,
    pub succeeded: u64,
    pub timed_out: u64,
    /// The slots of the probes that succeeded.
    pub probed_slots: Vec<u16>,
}

struct Submission {
    second: usize,
    slot: u16,
    is_probe: bool,
    call_count: u32,
}

enum Event {
    Submission,
    Probe(u16),
    Background,
    Stall,
    Service(usize, ConnectionId, Box<Response>),
    Retransmission,
    Timer(usize),
    Request(usize, ConnectionId, Box<Request>),
    Response(usize, ConnectionId, Box<Response>),
}

struct FleetClient {
    core: ClientCore,
    timer_ns: Option<u64>,
    submissions: BTreeMap<OperationId, Submission>,
}

struct Fleet {
    settings: FleetSettings,
    map: Arc<ClusterMap>,
    clients: Vec<FleetClient>,
    /// By time and sequence number.
    events: BTreeMap<(u64, u64), Event>,
    event_count: u64,
    now_ns: u64,
    queue_empty_at_ns: u64,
    random: Xoshiro256PlusPlus,
    seconds: Vec<SecondCounts>,
}

pub fn run_fleet(settings: &FleetSettings) -> Vec<SecondCounts> {
    let build_client = |seed| FleetClient {
        core: ClientCore::new(build_settings(), seed as u64),
        timer_ns: None,
        submissions: BTreeMap::new(),
    };
    let mut fleet = Fleet {
        settings: settings.clone(),
        map: Arc::new(build_large_map(settings.node_count)),
        clients: (0..settings.client_count).map(build_client).collect(),
        events: BTreeMap::from([((0, 0), Event::Submission), ((0, 1), Event::Background)]),
        event_count: 2,
        now_ns: 0,
        queue_empty_at_ns: 0,
        random: Xoshiro256PlusPlus::seed_from_u64(1),
        seconds: vec![SecondCounts::default(); settings.duration_s],
    };
    for second in (0..settings.duration_s).filter(|_| settings.has_probes) {
        let shard_count = u64::from(settings.node_count);
        for index in 0..shard_count {
            let slot = (u64::from(SLOT_COUNT) * index / shard_count) as u16;
            fleet.schedule_event(
                second as u64 * SECOND_NS + index * SECOND_NS / shard_count,
                Event::Probe(slot),
            );
        }
    }
    if settings.stall_gap_ms.is_some() {
        fleet.schedule_event(settings.overload_seconds.start as u64 * SECOND_NS, Event::Stall);
    }
    while let Some(((time_ns, _), event)) = fleet.events.pop_first() {
        fleet.now_ns = time_ns;
        fleet.handle_event(event);
    }
    fleet.seconds
}

impl Fleet {
    fn schedule_event(&mut self, time_ns: u64, event: Event) {
        self.event_count += 1;
        self.events.insert((time_ns, self.event_count), event);
    }

    fn get_now(&self) -> Now {
        Now { monotonic: MonotonicTime(self.now_ns), wall_ms: 1_800_000_000_000 }
    }

    fn handle_event(&mut self, event: Event) {
        let now = self.get_now();
        let second = (self.now_ns / SECOND_NS) as usize;
        match event {
            Event::Submission | Event::Background if second >= self.settings.duration_s => {}
            Event::Submission => self.submit_operation(second),
            Event::Probe(slot) => {
                self.start_call(0, Submission { second, slot, is_probe: true, call_count: 0 });
                self.drain_effects(0);
            }
            Event::Background => {
                self.queue_packets(
                    self.settings.background_packets_per_s * BACKGROUND_INTERVAL_NS / SECOND_NS,
                );
                self.schedule_event(self.now_ns + BACKGROUND_INTERVAL_NS, Event::Background);
            }
            Event::Stall if second >= self.settings.overload_seconds.end => {}
            Event::Stall => {
                let duration_ns = self.random.random_range(100..400) * MILLISECOND_NS;
                let gap_ns =
                    self.random.random_range(0..2 * self.settings.stall_gap_ms.unwrap()) * MILLISECOND_NS;
                self.queue_empty_at_ns = self.queue_empty_at_ns.max(self.now_ns) + duration_ns;
                self.schedule_event(self.now_ns + duration_ns + gap_ns, Event::Stall);
            }
            Event::Service(index, connection, response) => {
                self.send_message(Event::Response(index, connection, response))
            }
            Event::Retransmission => self.queue_packets(2),
            Event::Timer(index) => {
                if self.clients[index].timer_ns.take_if(|time_ns| *time_ns == self.now_ns).is_some() {
                    self.clients[index].core.handle_timers(now);
                    self.drain_effects(index);
                }
            }
            Event::Request(index, connection, request) => {
                let reply = match request.body {
                    RequestBody::GetMap { .. } | RequestBody::GetShards { .. } => {
                        Reply::Map(self.map.clone())
                    }
                    RequestBody::GetCachedBucket { .. } => {
                        Reply::CachedBucket(Some(build_entry(&[], Some(1)).into()))
                    }
                    RequestBody::Ping => Reply::Pong,
                    _ => Reply::Record(None),
                };
                let service_time_ms = self.settings.service_time_ms;
                let response = Box::new(Response { service_time_ms, ..Response::new(request.id, Ok(reply)) });
                match u64::from(service_time_ms) * MILLISECOND_NS {
                    0 => self.send_message(Event::Response(index, connection, response)),
                    delay_ns => self
                        .schedule_event(self.now_ns + delay_ns, Event::Service(index, connection, response)),
                }
            }
            Event::Response(index, connection, response) => {
                self.queue_packets(1);
                self.clients[index].core.handle_response(now, connection, *response);
                self.drain_effects(index);
            }
        }
    }

    fn start_call(&mut self, index: usize, mut submission: Submission) {
        let options = match self.settings.has_application_retries {
            true => Options::with_timeout(Duration::from_millis(500)),
            false => build_options(500, 4, RetryPolicy::Backoff),
        };
        submission.call_count += 1;
        let (now, client) = (self.get_now(), &mut self.clients[index]);
        let id = client.core.submit(now, build_slot_read(submission.slot), options);
        client.submissions.insert(id, submission);
    }

    fn submit_operation(&mut self, second: usize) {
        let (index, slot) = (
            self.random.random_range(self.settings.has_probes.into()..self.clients.len()),
            self.random.random(),
        );
        self.start_call(index, Submission { second, slot, is_probe: false, call_count: 0 });
        self.seconds[second].offered += 1;
        self.drain_effects(index);
        let is_overload = self.settings.overload_seconds.contains(&second);
        let rate = if is_overload { self.settings.overload_ops_per_s } else { self.settings.ops_per_s };
        self.schedule_event(self.now_ns + SECOND_NS / rate, Event::Submission);
    }

    fn queue_packets(&mut self, packet_count: u64) {
        self.queue_empty_at_ns =
            self.queue_empty_at_ns.max(self.now_ns) + packet_count * SECOND_NS / self.settings.packets_per_s;
    }

    fn send_message(&mut self, event: Event) {
        self.queue_packets(1);
        self.schedule_event(self.queue_empty_at_ns, event);
        let round_trip_ns = 2 * (self.queue_empty_at_ns - self.now_ns);
        let delays_ns = (1..).map(|number| ((1 << number) - 1) * RETRANSMISSION_TIMEOUT_NS);
        for delay_ns in delays_ns.take_while(|&delay_ns| delay_ns < round_trip_ns) {
            self.schedule_event(self.now_ns + delay_ns, Event::Retransmission);
        }
    }

    fn drain_effects(&mut self, index: usize) {
        while let Some(effect) = self.clients[index].core.poll_effect() {
            match effect {
                Effect::Connect { .. } | Effect::Close { .. } => self.queue_packets(3),
                Effect::Resolve { .. } => {}
                Effect::Send { connection, request } => {
                    self.send_message(Event::Request(index, connection, request.into()))
                }
                Effect::Finished { operation, result, attempts } => {
                    let submission = self.clients[index].submissions.remove(&operation).unwrap();
                    if result.is_err() && self.settings.has_application_retries && submission.call_count < 4 {
                        self.start_call(index, submission);
                        continue;
                    }
                    let counts = &mut self.seconds[submission.second];
                    if submission.is_probe {
                        counts.probed_slots.extend(result.is_ok().then_some(submission.slot));
                        continue;
                    }
                    counts.succeeded += u64::from(result.is_ok());
                    counts.timed_out += u64::from(result.is_err() && attempts.is_last_timed_out);
                }
            }
        }
        let client = &mut self.clients[index];
        if let Some(MonotonicTime(time_ns)) = client.core.get_deadline()
            && client.timer_ns.is_none_or(|timer_ns| time_ns < timer_ns)
        {
            client.timer_ns = Some(time_ns);
            self.schedule_event(time_ns, Event::Timer(index));
        }
    }
}
