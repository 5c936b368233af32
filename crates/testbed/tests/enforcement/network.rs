use std::io::ErrorKind;
use std::net::{TcpStream, UdpSocket};
use std::thread;

use zonemeta_testbed::enter_namespaces;

use crate::fixture::{Fixture, SILENCE_INTERVAL, read_response, send_command, wait_until};

const NODE_COUNT: usize = 6;

fn list_links() -> impl Iterator<Item = (usize, usize)> {
    (0..NODE_COUNT).flat_map(|from| (0..NODE_COUNT).filter(move |&to| to != from).map(move |to| (from, to)))
}

/// The commands assert that no sender gets an error, even where its packets are dropped.
fn send_tags(fixture: &Fixture, phase: &str) {
    for (from, to) in list_links() {
        let address = fixture.testbed.get_nodes()[to].address;
        for protocol in ["tcp", "udp"] {
            fixture.run_command(from, &format!("send_{protocol} {address} {phase}-{protocol}-{from}"));
        }
    }
}

fn count_received_tags(fixture: &Fixture, phase: &str, (from, to): (usize, usize)) -> usize {
    let tags = fixture.query_node(to, "get_tags");
    ["tcp", "udp"].iter().filter(|protocol| tags.contains(&format!("{phase}-{protocol}-{from}"))).count()
}

fn check_delivery(fixture: &Fixture, phase: &str, is_dropped: impl Fn(usize, usize) -> bool) {
    send_tags(fixture, phase);
    for link in list_links().filter(|&(from, to)| !is_dropped(from, to)) {
        wait_until(&format!("{link:?} delivers {phase}"), || count_received_tags(fixture, phase, link) == 2);
    }
    thread::sleep(SILENCE_INTERVAL);
    for link in list_links().filter(|&(from, to)| is_dropped(from, to)) {
        assert_eq!(count_received_tags(fixture, phase, link), 0, "link {link:?} in phase {phase}");
    }
}

/// The test's own commands show that client traffic is unaffected.
fn check_partition(fixture: &Fixture, is_dropped: impl Fn(usize, usize) -> bool) {
    if !fixture.check_enforced("faults[0].action") {
        return;
    }
    check_delivery(fixture, "before", |_, _| false);
    fixture.apply_faults();
    check_delivery(fixture, "during", &is_dropped);
    // A handshake requires both directions, and a closed port must not answer with RST.
    let (from, to) = list_links().find(|&(from, to)| is_dropped(from, to)).unwrap();
    for (from, to) in [(from, to), (to, from)] {
        let node = &fixture.testbed.get_nodes()[to];
        for address in [node.address, node.http_address] {
            assert_eq!(
                fixture.query_node(from, &format!("connect {address}")),
                "error: connection timed out"
            );
        }
    }
    fixture.testbed.restore_nodes().unwrap();
    check_delivery(fixture, "after", |_, _| false);
}

#[test]
fn partition_zone_from_all_other_nodes() {
    let fixture = Fixture::start(NODE_COUNT, "faults = [{ at_s = 0, zone = 1, action = 'partition' }]");
    check_partition(&fixture, |from, to| (from % 3 == 1) != (to % 3 == 1));
}

#[test]
fn partition_node_from_peer_zone() {
    let workload = "faults = [{ at_s = 0, zone = 0, nodes = [1], peer_zone = 2, action = 'partition' }]";
    let fixture = Fixture::start(NODE_COUNT, workload);
    check_partition(&fixture, |from, to| (from == 3 && to % 3 == 2) || (to == 3 && from % 3 == 2));
}

#[test]
fn drop_only_sent_packets_in_one_way_partition() {
    let workload = "faults = [{ at_s = 0, zone = 2, nodes = [0], one_way = true, action = 'partition' }]";
    check_partition(&Fixture::start(NODE_COUNT, workload), |from, _| from == 2);
}

#[test]
fn remove_rules_before_next_testbed_in_same_namespaces() {
    let namespaces = enter_namespaces().unwrap();
    Fixture::start_in(namespaces, 3, "faults = [{ at_s = 0, zone = 1, action = 'kill' }]").apply_faults();
    let workload = "faults = [{ at_s = 0, zone = 0, nodes = [0], action = 'partition' }]";
    check_partition(&Fixture::start_in(namespaces, NODE_COUNT, workload), |from, to| from == 0 || to == 0);
}

#[test]
fn send_no_packet_after_kill() {
    let fixture = Fixture::start(3, "faults = [{ at_s = 0, zone = 0, action = 'kill' }]");
    if !fixture.check_enforced("faults[0].action") {
        return;
    }
    let address = fixture.testbed.get_nodes()[0].address;
    let accepted_by_node = fixture.connect_node(0);
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    fixture.run_command(0, &format!("send_tcp {} tag", listener.local_addr().unwrap()));
    let opened_by_node = listener.accept().unwrap().0;
    assert_eq!(read_response(&opened_by_node, SILENCE_INTERVAL).unwrap(), "add_tag tag");

    fixture.apply_faults();
    wait_until("the node exits", || !fixture.testbed.get_statistics()[0].is_running);
    for stream in [&accepted_by_node, &opened_by_node] {
        let error = send_command(stream, "get_pid", SILENCE_INTERVAL).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::WouldBlock);
    }
    let error = TcpStream::connect_timeout(&address, SILENCE_INTERVAL).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::TimedOut);
    assert_eq!(fixture.query_node(1, &format!("connect {address}")), "error: connection timed out");
    // An ICMP port-unreachable message would surface as ConnectionRefused.
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.connect(address).unwrap();
    socket.set_read_timeout(Some(SILENCE_INTERVAL)).unwrap();
    socket.send(b"tag").unwrap();
    // The exit of another test's child process can interrupt the call.
    let mut errors = std::iter::repeat_with(|| socket.recv(&mut [0]).unwrap_err().kind());
    assert_eq!(errors.find(|&kind| kind != ErrorKind::Interrupted), Some(ErrorKind::WouldBlock));

    fixture.testbed.restore_nodes().unwrap();
    assert_eq!(fixture.query_node(0, "get_tags"), "");
    assert!(fixture.testbed.get_unexpected_exits().is_empty());
}

fn send_burst(fixture: &Fixture, from: usize, to: usize, packet_count: usize) {
    let address = fixture.testbed.get_nodes()[to].address;
    fixture.run_command(from, &format!("send_burst {address} tag {packet_count}"));
}

fn count_tags(fixture: &Fixture, index: usize) -> usize {
    fixture.query_node(index, "get_tags").split_whitespace().count()
}

#[test]
fn drop_a_share_of_packets_in_both_directions() {
    let fixture =
        Fixture::start(3, "faults = [{ at_s = 0, zone = 0, action = 'packet_loss', loss_percent = 20 }]");
    if !fixture.check_enforced("faults[0].action") {
        return;
    }
    fixture.apply_faults();
    (0..3).for_each(|from| send_burst(&fixture, from, (from + 1) % 3, 150));
    fixture.testbed.restore_nodes().unwrap();
    wait_until("the link without loss delivers every packet", || count_tags(&fixture, 2) == 150);
    wait_until("most packets arrive", || (0..2).all(|index| count_tags(&fixture, index) >= 90));
    thread::sleep(SILENCE_INTERVAL);
    (0..2).for_each(|index| assert!(count_tags(&fixture, index) < 145, "node index {index}"));
}

#[test]
fn limit_the_packet_rate() {
    for field in ["node_packets_per_s", "network_packets_per_s"] {
        let fixture = Fixture::start(3, &format!("environment = {{ zone_rtt_ms = 0, {field} = 100 }}"));
        if !fixture.check_enforced(&format!("environment.{field}")) {
            return;
        }
        fixture.testbed.apply_limits().unwrap();
        let started_at = std::time::Instant::now();
        send_burst(&fixture, 0, 1, 150);
        wait_until("every packet arrives", || count_tags(&fixture, 1) == 150);
        // The first 50 packets are a burst.
        assert!(started_at.elapsed().as_secs_f64() > 0.95, "{field}: {:?}", started_at.elapsed());
    }
}
