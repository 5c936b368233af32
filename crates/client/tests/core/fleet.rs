//! Many clients behind one packet queue, on virtual time. Nodes answer every request at once.
//!
//! A message costs a packet, and a response also an ACK. Like TCP, a sender repeats a message that is not
//! acknowledged within 200 ms, which costs two more packets each time.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::harness::*;

const SECOND_NS: u64 = 1_000_000_000;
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
}

/// The operations that were submitted in one second.
#[derive(Clone, Copy, Debug, Default)]
pub struct SecondCounts {
    pub offered: u64,
    pub succeeded: u64,
    pub timed_out: u64,
}

enum Event {
    Submission,
    Background,
    Retransmission,
    Timer(usize),
    Request(usize, ConnectionId, Box<Request>),
    Response(usize, ConnectionId, Box<Response>),
}

struct FleetClient {
    core: ClientCore,
    timer_ns: Option<u64>,
    submission_seconds: BTreeMap<OperationId, usize>,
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
        submission_seconds: BTreeMap::new(),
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

    fn handle_event(&mut self, event: Event) {
        let now = Now { monotonic: MonotonicTime(self.now_ns), wall_ms: 1_800_000_000_000 };
        let second = (self.now_ns / SECOND_NS) as usize;
        match event {
            Event::Submission | Event::Background if second >= self.settings.duration_s => {}
            Event::Submission => self.submit_operation(now, second),
            Event::Background => {
                self.queue_packets(
                    self.settings.background_packets_per_s * BACKGROUND_INTERVAL_NS / SECOND_NS,
                );
                self.schedule_event(self.now_ns + BACKGROUND_INTERVAL_NS, Event::Background);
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
                self.send_message(Event::Response(
                    index,
                    connection,
                    Response::new(request.id, Ok(reply)).into(),
                ));
            }
            Event::Response(index, connection, response) => {
                self.queue_packets(1);
                self.clients[index].core.handle_response(now, connection, *response);
                self.drain_effects(index);
            }
        }
    }

    fn submit_operation(&mut self, now: Now, second: usize) {
        let index = self.random.random_range(0..self.clients.len());
        let operation = build_slot_read(self.random.random());
        let client = &mut self.clients[index];
        let id = client.core.submit(now, operation, build_options(500, 4, RetryPolicy::Backoff));
        client.submission_seconds.insert(id, second);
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
                Effect::ChangeAddress { .. } => {}
                Effect::Send { connection, request } => {
                    self.send_message(Event::Request(index, connection, request.into()))
                }
                Effect::Finished { operation, result, attempts } => {
                    let counts =
                        &mut self.seconds[self.clients[index].submission_seconds.remove(&operation).unwrap()];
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
