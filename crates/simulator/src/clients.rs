//! Hosts each `ClientCore`: those of applications, and the one inside each node process.
//!
//! Requests and responses are lost and reordered individually, which covers everything that TCP
//! connections can do. They are never duplicated: a rejection promises that its copy was not executed.

use std::collections::BTreeMap;

use zonemeta_client::{
    ClientCore, ConnectionId, CoreSettings, Disconnect, Effect, OperationId, Options, TrafficCounter,
};
use zonemeta_node::Input;
use zonemeta_protocol::{DelayClass, Error, ErrorCode, Now, Operation, Output, Request, Response};

use crate::capacity::HANDSHAKE_MESSAGE_COUNT;
use crate::network::{Channel, Link, PacedWriter};
use crate::scenario::{format_address, parse_address};
use crate::threads::Message;
use crate::time::{Clock, MILLISECOND, Nanos, SECOND, Wakeups};
use crate::workload::Submission;
use crate::world::{Event, World};

const MAX_ENDPOINT_COUNT: usize = 18;

const RETRANSMISSION_DELAYS: std::ops::RangeInclusive<Nanos> = SECOND..=3 * SECOND;

pub enum ClientEvent {
    Wakeup,
    /// Sends a request that waited for its connection's handshake, or for its retransmission.
    Send(ConnectionId, Request),
    RetransmitResponse(ConnectionId, Response),
    Response(ConnectionId, Response),
    Disconnect(ConnectionId, Disconnect),
}

/// Who receives the result of an operation.
pub enum Caller {
    Application(Box<Submission>),
    Worker(usize, Option<zonemeta_node::Exchange>),
    Operator,
    /// Has the index of a step of the backup.
    Backup(usize),
    /// Ignores the result.
    Reconfiguration,
    /// The result goes to `Clients::probe_results`.
    Probe,
    /// The result is counted in `Clients::traffic_results`.
    Traffic {
        is_write: bool,
        is_bucket_missing: bool,
        repetition: Option<Box<Repetition>>,
    },
}

/// A call that the application repeats at once if it fails.
pub struct Repetition {
    pub operation: Operation,
    pub options: Options,
    pub remaining_count: u32,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct ResultCounts {
    pub succeeded: u64,
    pub retry_later: u64,
    /// Every other failure.
    pub timed_out: u64,
}

/// A connection, open or closed. Nodes know it by its index.
#[derive(Clone, Copy)]
struct Connection {
    client: usize,
    client_host: usize,
    id: ConnectionId,
    node: usize,
    process_number: u32,
    established_time: Nanos,
    requests: PacedWriter,
    responses: PacedWriter,
    /// The requests that the node has received and not answered.
    unanswered_count: u32,
}

struct Client {
    core: ClientCore,
    host: usize,
    wakeups: Wakeups,
    callers: BTreeMap<OperationId, Caller>,
    /// The index of each established connection.
    connections: BTreeMap<ConnectionId, usize>,
}

#[derive(Default)]
pub struct Clients {
    /// `None` once the client's process has stopped.
    clients: Vec<Option<Client>>,
    connections: Vec<Connection>,
    /// With their finish times.
    pub probe_results: Vec<(Nanos, Result<Output, Error>)>,
    /// Of lookups and of writes.
    pub traffic_results: [ResultCounts; 2],
    pub traffic: TrafficCounter,
    /// Whether a lost request or response is sent again while its connection is open.
    pub has_retransmissions: bool,
    /// Whether both ends of a connection use Nagle's algorithm while its client asks for that.
    pub has_coalescing: bool,
}

impl Clients {
    pub fn remove_client(&mut self, client: usize) {
        self.clients[client] = None;
    }

    /// Removes the client of a process that will resume. Returns the failures of its exchanges, each with its worker's index.
    pub fn remove_paused_client(&mut self, client: usize) -> Vec<(usize, Input)> {
        let callers = self.clients[client].take().into_iter().flat_map(|client| client.callers.into_values());
        let build_failure = |caller| {
            let Caller::Worker(worker, Some(exchange)) = caller else { return None };
            let error = Error::new(ErrorCode::RetryLater, "the process was paused".to_owned());
            Some((worker, Input::ExchangeResult(exchange, Err(error))))
        };
        callers.filter_map(build_failure).collect()
    }

    fn get_client(&mut self, client: usize) -> &mut Client {
        self.clients[client].as_mut().expect("the client's process runs")
    }
}

impl World {
    /// Returns the index of a new client on `host`.
    pub fn add_client(&mut self, host: usize) -> usize {
        self.add_configured_client(host, CoreSettings::new)
    }

    /// `build_settings` takes the endpoints.
    pub fn add_configured_client(
        &mut self,
        host: usize,
        build_settings: fn(Vec<String>) -> CoreSettings,
    ) -> usize {
        let mut endpoints: Vec<String> = (0..self.machines.len()).map(format_address).collect();
        self.random.shuffle_items(&mut endpoints);
        endpoints.truncate(MAX_ENDPOINT_COUNT);
        self.clients.clients.push(Some(Client {
            core: ClientCore::new(build_settings(endpoints), self.random.draw_seed()),
            host,
            wakeups: Wakeups::default(),
            callers: BTreeMap::new(),
            connections: BTreeMap::new(),
        }));
        self.clients.clients.len() - 1
    }

    /// Application clients have true clocks.
    fn get_client_clock(&mut self, client: usize) -> Clock {
        self.machines
            .get(self.clients.get_client(client).host)
            .map_or(Clock::new(0, 0), |machine| machine.clock)
    }

    fn read_client_time(&mut self, client: usize) -> Now {
        self.get_client_clock(client).read_time(self.get_time())
    }

    pub fn submit_operation(
        &mut self,
        client: usize,
        operation: Operation,
        options: Options,
        caller: Caller,
    ) {
        let now = self.read_client_time(client);
        let state = self.clients.get_client(client);
        state.callers.insert(state.core.submit(now, operation, options), caller);
        self.run_client_effects(client);
    }

    pub fn handle_client_event(&mut self, client: usize, event: ClientEvent) {
        if self.clients.clients[client].is_none() {
            return;
        }
        let now = self.read_client_time(client);
        let state = self.clients.get_client(client);
        match event {
            ClientEvent::Wakeup => {
                state.wakeups.remove_earliest();
                state.core.handle_timers(now);
            }
            ClientEvent::Send(connection, request) => {
                self.run_client_effect(client, Effect::Send { connection, request })
            }
            ClientEvent::RetransmitResponse(id, response) => {
                if let Some(&index) = state.connections.get(&id) {
                    self.transmit_response(index, response);
                }
            }
            ClientEvent::Response(id, response) => state.core.handle_response(now, id, response),
            ClientEvent::Disconnect(id, disconnect) => {
                state.connections.remove(&id);
                state.core.handle_disconnect(now, id, disconnect);
            }
        }
        self.run_client_effects(client);
    }

    fn run_client_effects(&mut self, client: usize) {
        while let Some(effect) = self.clients.get_client(client).core.poll_effect() {
            self.clients.traffic.record_effect(&effect);
            self.run_client_effect(client, effect);
        }
        let (clock, time) = (self.get_client_clock(client), self.get_time());
        let state = self.clients.get_client(client);
        if let Some(deadline) =
            state.core.get_deadline().map(|deadline| clock.convert_deadline(deadline).max(time))
            && state.wakeups.add_wakeup(deadline)
        {
            self.queue.schedule_at(deadline, Event::Client { client, event: ClientEvent::Wakeup });
        }
    }

    fn run_client_effect(&mut self, client: usize, effect: Effect) {
        let state = self.clients.get_client(client);
        match effect {
            Effect::Connect { connection, address, .. } => {
                self.open_connection(client, connection, parse_address(&address));
            }
            Effect::Send { connection, request } => {
                if let Some(&index) = state.connections.get(&connection) {
                    self.send_request(index, request);
                }
            }
            Effect::Close { connection } => drop(state.connections.remove(&connection)),
            Effect::Resolve { .. } => {}
            Effect::Finished { operation, result, attempts } => {
                let node = state.host;
                match state.callers.remove(&operation).expect("an operation finishes once") {
                    Caller::Application(submission) => self.record_result(*submission, result),
                    Caller::Operator => self.operator.handle_result(result),
                    Caller::Backup(index) => self.record_backup_result(index, result),
                    Caller::Reconfiguration => {}
                    Caller::Probe => self.clients.probe_results.push((self.queue.get_time(), result)),
                    Caller::Traffic { is_write, is_bucket_missing, repetition: Some(mut repetition) }
                        if repetition.remaining_count > 0
                            && result.as_ref().is_err_and(|error| {
                                matches!(error.code, ErrorCode::RetryLater | ErrorCode::OutcomeUnknown)
                            }) =>
                    {
                        repetition.remaining_count -= 1;
                        let (operation, options) = (repetition.operation.clone(), repetition.options);
                        let caller =
                            Caller::Traffic { is_write, is_bucket_missing, repetition: Some(repetition) };
                        self.submit_operation(client, operation, options, caller);
                    }
                    Caller::Traffic { is_write, is_bucket_missing, .. } => {
                        let counts = &mut self.clients.traffic_results[usize::from(is_write)];
                        match result.map_err(|error| error.code) {
                            Ok(_) | Err(ErrorCode::NoSuchKey) => counts.succeeded += 1,
                            Err(ErrorCode::NoSuchBucket) if is_bucket_missing => counts.succeeded += 1,
                            Err(ErrorCode::RetryLater) if !attempts.is_last_timed_out => {
                                counts.retry_later += 1
                            }
                            Err(_) => counts.timed_out += 1,
                        }
                    }
                    Caller::Worker(_, None) => {}
                    Caller::Worker(worker, Some(exchange)) => {
                        self.send_to_worker(node, worker, Input::ExchangeResult(exchange, result))
                    }
                }
            }
        }
    }

    fn open_connection(&mut self, client: usize, id: ConnectionId, node: usize) {
        let machine = &mut self.machines[node];
        if machine.get_member().is_none() {
            let disconnect = Disconnect::NeverConnected("connection refused".into());
            let event = ClientEvent::Disconnect(id, disconnect);
            return self.queue.schedule_after(MILLISECOND, Event::Client { client, event });
        }
        let index = self.clients.connections.len();
        let state = self.clients.get_client(client);
        state.connections.insert(id, index);
        let (time, client_host) = (self.queue.get_time(), state.host);
        let established_time = (self.network)
            .start_handshake(Link { channel: Channel::Data, from: client_host, to: node }, time)
            .inspect(|_| machine.processors[0].add_items(time, HANDSHAKE_MESSAGE_COUNT))
            .unwrap_or(time);
        let process_number = machine.process_number;
        let connection = Connection {
            client,
            client_host,
            id,
            node,
            process_number,
            established_time,
            requests: PacedWriter::default(),
            responses: PacedWriter::default(),
            unanswered_count: 0,
        };
        self.clients.connections.push(connection);
    }

    fn send_request(&mut self, connection_index: usize, request: Request) {
        let Connection { client, client_host, id, node, established_time, .. } =
            self.clients.connections[connection_index];
        if self.get_time() < established_time {
            let event = ClientEvent::Send(id, request);
            return self.queue.schedule_at(established_time, Event::Client { client, event });
        }
        let link = Link { channel: Channel::Data, from: client_host, to: node };
        let (time, is_concurrent) = (self.get_time(), self.clients.get_client(client).callers.len() > 1);
        let is_coalescing =
            self.clients.has_coalescing && self.clients.get_client(client).core.should_coalesce_packets();
        let Connection { requests, responses, .. } = &mut self.clients.connections[connection_index];
        (requests.is_coalescing, responses.is_coalescing) = (is_coalescing, is_coalescing);
        (requests.timeout_ms, responses.timeout_ms) = (request.timeout_ms, request.timeout_ms);
        let send_packet = || self.network.draw_delivery_time(link, time, &mut self.random);
        match requests.write_message(time, DelayClass::from_request(&request), is_concurrent, send_packet) {
            Some(time) => {
                let message = Message::Request { connection_index, request: self.transcode_request(request) };
                self.queue.schedule_at(time, Event::Message { node, message });
            }
            None => self.schedule_retransmission(client, ClientEvent::Send(id, request)),
        }
    }

    fn schedule_retransmission(&mut self, client: usize, event: ClientEvent) {
        if self.clients.has_retransmissions {
            self.queue.schedule_after(
                self.random.draw_uniform(RETRANSMISSION_DELAYS),
                Event::Client { client, event },
            );
        }
    }

    /// Returns whether the connection's process still runs, and resets the connection otherwise.
    pub fn accept_request(&mut self, connection_index: usize) -> bool {
        let Connection { node, process_number, .. } = self.clients.connections[connection_index];
        self.clients.connections[connection_index].unanswered_count += 1;
        let is_open = self.machines[node].process_number == process_number;
        if !is_open {
            self.reset_connection(connection_index);
        }
        is_open
    }

    pub fn send_response(&mut self, connection_index: usize, response: Response) {
        self.clients.connections[connection_index].unanswered_count -= 1;
        let response = self.transcode_response(response);
        self.transmit_response(connection_index, response);
    }

    fn transmit_response(&mut self, connection_index: usize, response: Response) {
        let (time, connection) = (self.get_time(), &mut self.clients.connections[connection_index]);
        let Connection { client, client_host, id, node, unanswered_count, .. } = *connection;
        connection.requests.max_delay_ms = response.request_interval_ms;
        connection.responses.max_delay_ms = response.request_interval_ms;
        let send_packet = || {
            let link = Link { channel: Channel::Data, from: node, to: client_host };
            let delivery_time = self.network.draw_delivery_time(link, time, &mut self.random)?;
            self.network.send_acknowledgement(Link { from: client_host, to: node, ..link }, time);
            Some(delivery_time)
        };
        match connection.responses.write_message(
            time,
            DelayClass::from_response(&response),
            unanswered_count > 0,
            send_packet,
        ) {
            Some(time) => self
                .queue
                .schedule_at(time, Event::Client { client, event: ClientEvent::Response(id, response) }),
            None => self.schedule_retransmission(client, ClientEvent::RetransmitResponse(id, response)),
        }
    }

    /// Resets the connections to the current process of `node`.
    pub fn reset_connections(&mut self, node: usize) {
        let open_indexes =
            self.clients.clients.iter().flatten().flat_map(|client| client.connections.values());
        let indexes: Vec<usize> =
            open_indexes.copied().filter(|&index| self.clients.connections[index].node == node).collect();
        indexes.into_iter().for_each(|index| self.reset_connection(index));
    }

    fn reset_connection(&mut self, connection_index: usize) {
        let Connection { client, client_host, id, node, .. } = self.clients.connections[connection_index];
        let event = ClientEvent::Disconnect(id, Disconnect::Lost);
        let link = Link { channel: Channel::Data, from: node, to: client_host };
        if let Some(time) = self.network.draw_delivery_time(link, self.get_time(), &mut self.random) {
            self.queue.schedule_at(time, Event::Client { client, event });
        }
    }
}
