//! The network. It carries each Raft message as its own packet, so that a rule can select one.

use std::collections::BTreeMap;
use std::time::Duration;

use zonemeta_liveness::{Heartbeat, Witness};
use zonemeta_node::PeerFrame;
use zonemeta_protocol::{NodeId, ShardId, codec};
use zonemeta_replication::ShardMessage;

macro_rules! define_kinds {
    ($($name:ident),*) => {
        /// Apart from the first two, the names are those of the messages' `Debug` output.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Kind { NodeHeartbeat, Keepalive, $($name),* }

        /// `text` has a message's name after `prefix`.
        fn parse_kind(text: &str, prefix: &str) -> Option<Kind> {
            let name = text.split_once(prefix)?.1.split(|c: char| !c.is_alphabetic()).next()?;
            let name = name.trim_start_matches("Versioned").trim_start_matches("Fenced").trim_end_matches("WithRange");
            [$((stringify!($name), Kind::$name)),*].iter().find(|kind| kind.0 == name).map(|kind| kind.1)
        }
    };
}

define_kinds! {
    Fence, Append, AppendResponse, Heartbeat, HeartbeatResponse, PreVote, PreVoteResponse, Vote, VoteResponse,
    ConfirmLeader, LeaderConfirmed, Relay,
    TimeoutNow, CheckLeader, Release, RequestSnapshot, SnapshotOffer, SnapshotChunk, SnapshotAcknowledgement,
    SnapshotAcceptance, SnapshotEnd, SnapshotRefusal, MissingVoter, CreateVoter, CreateStandby, CheckMembership, Removed, Rollback, Tail, StandbyAppend, StandbyResponse,
    RowRequest, RowResponse, ScrubRequest, ScrubResponse, Arbitration, Probe, Fragment, SpaceGrant, Proposal, Request,
    Response
}

/// The encoding of a [`PeerFrame`] that carries replication messages, after its variant, version and fence digest.
type ReplicationFrame = (Witness, Vec<ShardMessage>);

#[derive(Clone, Copy, Debug)]
pub struct Header {
    pub sent_at: Duration,
    pub from: NodeId,
    pub to: NodeId,
    pub kind: Kind,
    pub shard_id: Option<ShardId>,
    pub is_to_standby: bool,
}

impl Header {
    pub fn is_message(&self, shard_id: ShardId, kind: Kind) -> bool {
        self.shard_id == Some(shard_id) && self.kind == kind
    }

    pub fn has_endpoint(&self, node_id: NodeId) -> bool {
        self.from == node_id || self.to == node_id
    }
}

#[derive(Clone)]
pub struct Packet {
    pub header: Header,
    pub bytes: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RuleId(usize);

struct Rule {
    is_selected: Box<dyn Fn(&Header) -> bool>,
    is_delivered: bool,
    packets: Vec<Packet>,
}

/// Delivers a packet in the next step, unless a rule holds it.
#[derive(Default)]
pub struct Network {
    /// Every packet sent, delivered or not.
    pub trace: Vec<Header>,
    /// Added to the latency of every packet.
    pub delay: Duration,
    /// Limits `delay` to the packets of one node.
    pub delayed_node: Option<NodeId>,
    /// Added to the latency of every packet but heartbeats, for each sender and receiver.
    pub frame_delays: BTreeMap<(NodeId, NodeId), Duration>,
    /// By sender and receiver, the bytes of frames per step, and the unused rest.
    byte_rates: BTreeMap<(NodeId, NodeId), (usize, usize)>,
    pub(super) in_flight: Vec<Packet>,
    rules: BTreeMap<RuleId, Rule>,
    rule_count: usize,
}

impl Network {
    /// Selected packets are lost unless [`Network::release_packets`] is called.
    pub fn hold_packets(&mut self, is_selected: impl Fn(&Header) -> bool + 'static) -> RuleId {
        self.add_rule(Rule { is_selected: Box::new(is_selected), is_delivered: false, packets: Vec::new() })
    }

    /// Selected packets are delivered, and again by [`Network::release_packets`].
    pub fn copy_packets(&mut self, is_selected: impl Fn(&Header) -> bool + 'static) -> RuleId {
        self.add_rule(Rule { is_selected: Box::new(is_selected), is_delivered: true, packets: Vec::new() })
    }

    pub fn hold_messages(&mut self, shard_id: ShardId, kind: Kind) -> RuleId {
        self.hold_packets(move |header| header.is_message(shard_id, kind))
    }

    pub fn isolate_node(&mut self, node_id: NodeId) -> RuleId {
        self.hold_packets(move |header| header.has_endpoint(node_id))
    }

    /// The nodes still reach each other.
    pub fn isolate_nodes<const N: usize>(&mut self, node_ids: [NodeId; N]) -> RuleId {
        self.hold_packets(move |header| node_ids.contains(&header.from) != node_ids.contains(&header.to))
    }

    pub fn cut_link(&mut self, first: NodeId, second: NodeId) -> RuleId {
        self.hold_packets(move |header| header.has_endpoint(first) && header.has_endpoint(second))
    }

    /// Holds the shard's messages to and from the node, which otherwise looks healthy.
    pub fn isolate_replica(&mut self, shard_id: ShardId, node_id: NodeId) -> RuleId {
        self.hold_packets(move |header| header.shard_id == Some(shard_id) && header.has_endpoint(node_id))
    }

    /// Passes the frames of one direction through a queue without a bound. Heartbeats bypass it.
    pub fn limit_byte_rate(&mut self, from: NodeId, to: NodeId, bytes_per_second: usize) {
        self.byte_rates.insert((from, to), (bytes_per_second / 1000, 0));
    }

    pub(super) fn take_due_packets(&mut self, time: Duration) -> Vec<Packet> {
        let mut packets = self.take_undelayed_packets(time);
        for (&link, (step_bytes, credit_bytes)) in &mut self.byte_rates {
            *credit_bytes += *step_bytes;
            let mut is_blocked = false;
            let queued = Vec::from_iter(packets.extract_if(.., |Packet { header, bytes }| {
                if (header.from, header.to) != link || header.kind == Kind::NodeHeartbeat {
                    return false;
                }
                is_blocked |= bytes.len() > *credit_bytes;
                *credit_bytes -= if is_blocked { 0 } else { bytes.len() };
                is_blocked
            }));
            *credit_bytes *= usize::from(is_blocked);
            self.in_flight.splice(..0, queued);
        }
        packets
    }

    fn take_undelayed_packets(&mut self, time: Duration) -> Vec<Packet> {
        let is_due = |Packet { header, .. }: &mut Packet| {
            let is_delayed = self.delayed_node.is_none_or(|id| header.has_endpoint(id));
            let frame_delay = self
                .frame_delays
                .get(&(header.from, header.to))
                .filter(|_| header.kind != Kind::NodeHeartbeat);
            header.sent_at + self.delay * is_delayed.into() + frame_delay.copied().unwrap_or_default() <= time
        };
        self.in_flight.extract_if(.., is_due).collect()
    }

    fn add_rule(&mut self, rule: Rule) -> RuleId {
        self.rule_count += 1;
        self.rules.insert(RuleId(self.rule_count), rule);
        RuleId(self.rule_count)
    }

    pub fn get_packets(&self, rule_id: RuleId) -> &[Packet] {
        &self.rules[&rule_id].packets
    }

    /// Delivers the packets that the rule has collected, in order and regardless of any rule.
    pub fn release_packets(&mut self, rule_id: RuleId) {
        let packets = &mut self.rules.get_mut(&rule_id).expect("the rule exists").packets;
        assert!(!packets.is_empty(), "{rule_id:?} has selected no packet");
        self.in_flight.append(packets);
    }

    /// Like [`Network::release_packets`], for those that were sent before `time`, if any.
    pub fn release_packets_until(&mut self, rule_id: RuleId, time: Duration) {
        let packets = &mut self.rules.get_mut(&rule_id).expect("the rule exists").packets;
        self.in_flight.extend(packets.extract_if(.., |packet| packet.header.sent_at < time));
    }

    pub fn remove_rule(&mut self, rule_id: RuleId) {
        self.rules.remove(&rule_id);
    }

    pub fn remove_all_rules(&mut self) {
        self.rules.clear();
    }

    pub(super) fn send_heartbeat(&mut self, sent_at: Duration, heartbeat: &Heartbeat) {
        let (from, to) = (heartbeat.from, heartbeat.to);
        let header =
            Header { sent_at, from, to, kind: Kind::NodeHeartbeat, shard_id: None, is_to_standby: false };
        self.send_packet(header, codec::encode_message(heartbeat));
    }

    pub(super) fn send_frame(&mut self, sent_at: Duration, from: NodeId, to: NodeId, frame: &PeerFrame) {
        let header =
            Header { sent_at, from, to, kind: Kind::Keepalive, shard_id: None, is_to_standby: false };
        let bytes = codec::encode_message(frame);
        let text = describe_start(frame);
        if let Some(kind) = parse_kind(&text, "PeerFrame(Join(").or_else(|| parse_kind(&text, "PeerFrame(")) {
            return self.send_packet(Header { kind, ..header }, bytes);
        }
        let integer_count = if text.starts_with("PeerFrame(Fenced") { 3 } else { 2 };
        let body =
            (0..integer_count).fold(&bytes[..], |body, _| codec::decode_prefix::<u64>(body).unwrap().1);
        let prefix = &bytes[..bytes.len() - body.len()];
        let (sender, messages): ReplicationFrame = codec::decode_message(body).unwrap();
        if messages.is_empty() {
            return self.send_packet(header, bytes);
        }
        for message in messages {
            let text = describe_start(&message);
            let kind = parse_kind(&text, "kind: ").or_else(|| parse_kind(&text, "body: "));
            let kind = kind.unwrap_or_else(|| panic!("Kind has no variant for {text}"));
            let (shard_id, is_to_standby) = (Some(message.shard_id), message.to.is_standby());
            let header = Header { kind, shard_id, is_to_standby, ..header };
            self.send_packet(header, [prefix, &codec::encode_message(&(sender, vec![message]))].concat());
        }
    }

    fn send_packet(&mut self, header: Header, bytes: Vec<u8>) {
        self.trace.push(header);
        let packet = Packet { header, bytes };
        let mut is_delivered = true;
        for rule in self.rules.values_mut().filter(|rule| (rule.is_selected)(&header)) {
            rule.packets.push(packet.clone());
            is_delivered &= rule.is_delivered;
        }
        self.in_flight.extend(is_delivered.then_some(packet));
    }
}

/// Returns the start of the `Debug` output, without formatting the payload that follows.
fn describe_start(value: &impl std::fmt::Debug) -> String {
    let mut buffer = [0; 160];
    // The only possible error is the end of `buffer`.
    let _ = std::io::Write::write_fmt(&mut &mut buffer[..], format_args!("{value:?}"));
    String::from_utf8_lossy(&buffer).into_owned()
}
