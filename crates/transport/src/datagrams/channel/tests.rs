use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::frame_buffer::take_next_frame;

const CLIENT_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 1)), 5000);

/// One end of a connection, and what it has sent that is still on its way.
struct End {
    channel: DatagramChannel,
    input: FrameBuffer,
    output: Vec<u8>,
    outbox: DatagramOutbox,
    datagrams: Vec<Vec<u8>>,
}

impl End {
    fn new(is_node: bool, secret: u8) -> End {
        let channel = DatagramChannel::new(&[secret; 32], is_node, 7 + u64::from(is_node), CLIENT_ADDRESS);
        let (input, outbox) = (FrameBuffer::new(1 << 20), DatagramOutbox::default());
        End { channel, input, output: Vec::new(), outbox, datagrams: Vec::new() }
    }

    fn send_frame(&mut self, id: u32, padding_bytes: usize) -> bool {
        let frame =
            [&(4 + padding_bytes as u32).to_le_bytes()[..], &id.to_le_bytes(), &vec![0; padding_bytes]]
                .concat();
        let is_datagram = self.channel.send_frames(&frame, &mut self.outbox);
        self.output.extend(frame.iter().filter(|_| !is_datagram));
        self.collect_datagrams();
        is_datagram
    }

    fn collect_datagrams(&mut self) {
        self.datagrams.extend(self.outbox.iter_datagrams().map(|(.., datagram)| datagram.to_vec()));
        self.outbox = DatagramOutbox::default();
    }

    fn receive_datagram(&mut self, source: SocketAddr, datagram: &[u8]) -> Vec<u32> {
        self.channel.receive_datagram(source, &mut datagram.to_vec(), &mut self.outbox, &mut self.output);
        self.collect_datagrams();
        self.take_ids()
    }

    fn receive_bytes(&mut self, sender: &mut End, max_bytes: usize) -> Vec<u32> {
        self.input.bytes.extend(sender.output.drain(..max_bytes.min(sender.output.len())));
        self.take_ids()
    }

    fn take_ids(&mut self) -> Vec<u32> {
        let take_id = || {
            let frame = take_next_frame(&mut self.input, &mut self.channel, &mut self.output).unwrap();
            frame.map(|payload| u32::from_le_bytes(*payload.first_chunk().unwrap()))
        };
        std::iter::from_fn(take_id).collect()
    }

    fn send_probe(&mut self) {
        self.channel.send_probe(&mut self.outbox);
        self.collect_datagrams();
    }
}

/// Returns the client and the node, after a probe.
fn connect_ends(secret: u8) -> [End; 2] {
    let (mut client, mut node) = (End::new(false, secret), End::new(true, secret));
    node.channel.send_offer(7, 1, &mut node.output);
    client.receive_bytes(&mut node, usize::MAX);
    assert!(client.channel.needs_probe() && !client.channel.send_frames(&[0; 8], &mut client.outbox));
    client.send_probe();
    node.receive_datagram(CLIENT_ADDRESS, &client.datagrams.remove(0));
    client.receive_datagram(CLIENT_ADDRESS, &node.datagrams.remove(0));
    [client, node]
}

#[test]
fn accept_no_forged_replayed_or_reflected_datagram() {
    let ([mut client, mut node], [_, mut other_node]) = (connect_ends(1), connect_ends(2));
    assert!(client.send_frame(0x5EC2E7, 10));
    let datagram = client.datagrams.remove(0);
    assert!(!datagram.windows(4).any(|window| window == 0x5EC2E7_u32.to_le_bytes()));
    for bit_index in 0..8 * datagram.len() {
        let mut forged = datagram.clone();
        forged[bit_index / 8] ^= 1 << (bit_index % 8);
        assert_eq!(node.receive_datagram(CLIENT_ADDRESS, &forged), []);
        assert_eq!(node.receive_datagram(CLIENT_ADDRESS, &datagram[..bit_index / 8]), []);
    }
    assert_eq!(other_node.receive_datagram(CLIENT_ADDRESS, &datagram), []);
    assert_eq!(client.receive_datagram(CLIENT_ADDRESS, &datagram), []);
    assert_eq!(node.receive_datagram(([192, 0, 2, 2], 5000).into(), &datagram), []);
    assert!(node.output.is_empty() && node.datagrams.is_empty() && !node.channel.is_active());

    assert_eq!(node.receive_datagram(CLIENT_ADDRESS, &datagram), [0x5EC2E7]);
    assert_eq!(node.receive_datagram(([192, 0, 2, 1], 6000).into(), &datagram), []);
    assert_eq!(node.channel.remote_address, CLIENT_ADDRESS);
}

#[test]
fn bound_the_unacknowledged_bytes() {
    let [mut client, _] = connect_ends(1);
    assert!(!client.send_frame(0, MAX_PAYLOAD_BYTES - 7));
    assert_eq!((0..20).filter(|&id| client.send_frame(id, MAX_PAYLOAD_BYTES - 8)).count(), 10);
    assert!(client.datagrams.iter().all(|datagram| datagram.len() == MAX_DATAGRAM_BYTES));
}

#[test]
fn refuse_invalid_control_frames() {
    let fallback_after_gap = [FALLBACK, 1, 0, 0, 0, 0, 0, 0, 0];
    for payload in [&[][..], &[FALLBACK, 0], &fallback_after_gap, &[OFFER; 10], &[2; 10]] {
        for mut end in connect_ends(1) {
            assert!(end.channel.handle_control_frame(payload, &mut Vec::new()).is_err(), "{payload:?}");
        }
    }
}

/// The network loses, duplicates, reorders and delays datagrams, and delivers the connection's bytes in pieces. The
/// client falls back at any time.
#[test]
fn deliver_every_request_and_response_exactly_once() {
    let (mut datagram_count, mut fallback_count) = (0, 0);
    for seed in 0..2000 {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let (loss_rate, [mut client, mut node]) = (random.random_range(0.0..0.3), connect_ends(1));
        let (mut sent_count, mut executed, mut unanswered, mut answered) =
            (0, Vec::new(), Vec::new(), Vec::new());
        let mut datagrams_by_nonce = std::collections::BTreeMap::new();
        for _ in 0..500 {
            let padding_bytes = if random.random_bool(0.1) { 2000 } else { random.random_range(0..1000) };
            let max_bytes = random.random_range(1..4000);
            let mut take_datagram = |random: &mut Xoshiro256PlusPlus, sender: &mut End| {
                let is_reordered = random.random_bool(loss_rate);
                let index =
                    if is_reordered { random.random_range(0..sender.datagrams.len().max(1)) } else { 0 };
                let datagram = (index < sender.datagrams.len()).then(|| sender.datagrams.remove(index))?;
                let nonce = *Header::parse(&datagram)?.build_nonce(sender.channel.is_node).as_ref();
                assert_eq!(*datagrams_by_nonce.entry(nonce).or_insert_with(|| datagram.clone()), datagram);
                sender.datagrams.extend(random.random_bool(0.1).then(|| datagram.clone()));
                Some(datagram).filter(|_| !random.random_bool(loss_rate))
            };
            let mut requests = Vec::new();
            match random.random_range(0..100) {
                0..15 => {
                    datagram_count += usize::from(client.send_frame(sent_count, padding_bytes));
                    sent_count += 1;
                }
                15..30 if !unanswered.is_empty() => {
                    let id = unanswered.swap_remove(random.random_range(0..unanswered.len()));
                    datagram_count += usize::from(node.send_frame(id, padding_bytes));
                }
                30..50 if let Some(datagram) = take_datagram(&mut random, &mut client) => {
                    requests = node.receive_datagram(CLIENT_ADDRESS, &datagram)
                }
                50..70 if let Some(datagram) = take_datagram(&mut random, &mut node) => {
                    answered.extend(client.receive_datagram(CLIENT_ADDRESS, &datagram))
                }
                70..80 => requests = node.receive_bytes(&mut client, max_bytes),
                80..90 => answered.extend(client.receive_bytes(&mut node, max_bytes)),
                90..97 if client.channel.needs_probe() => client.send_probe(),
                97 => client.channel.fall_back(&mut client.output),
                // A failed send.
                98 => node.channel.fall_back(&mut node.output),
                _ if answered.len() == sent_count as usize => client.channel.discard_unacknowledged_frames(),
                _ => {}
            }
            executed.extend(&requests);
            unanswered.extend(requests);
        }
        // From here on, every datagram is lost. The client's timer fires once.
        fallback_count += usize::from(client.channel.is_active());
        client.channel.fall_back(&mut client.output);
        while !(client.output.is_empty() && node.output.is_empty() && unanswered.is_empty()) {
            unanswered.drain(..).for_each(|id| _ = node.send_frame(id, 0));
            unanswered = node.receive_bytes(&mut client, usize::MAX);
            executed.extend(&unanswered);
            answered.extend(client.receive_bytes(&mut node, usize::MAX));
        }
        for mut ids in [executed, answered] {
            ids.sort_unstable();
            assert_eq!(ids, Vec::from_iter(0..sent_count), "seed={seed}");
        }
    }
    assert!(datagram_count > 10_000 && fallback_count > 100, "{datagram_count}, {fallback_count}");
}
