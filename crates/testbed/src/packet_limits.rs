//! Limits packet rates with HTB classes on the loopback interface.

use std::net::Ipv4Addr;

use anyhow::Result;

use crate::command::run_program;
use crate::settings::Environment;

/// HTB limits bytes, so every packet is charged this many, whatever its size.
const PACKET_SIZE_BYTES: u64 = 60_000;
const BURST_PACKET_COUNT: u64 = 50;
const DEFAULT_QUEUE_LENGTH: u64 = 1000;
/// Replacing the queueing discipline first makes its deletion idempotent.
const DELETE_QUEUES: &str = "qdisc replace dev lo root handle 2: pfifo\nqdisc delete dev lo root\n";

/// A packet passes one queue: the shared one, or else its receiver's, or its sender's if a client receives it.
pub(crate) fn set_packet_limits(environment: &Environment, addresses: &[Ipv4Addr]) -> Result<()> {
    let queue_length = environment.packet_queue_length.unwrap_or(DEFAULT_QUEUE_LENGTH);
    let format_queue = |class: usize, packets_per_s: u64| {
        let (rate, burst) = (packets_per_s * PACKET_SIZE_BYTES * 8, BURST_PACKET_COUNT * PACKET_SIZE_BYTES);
        format!(
            "class add dev lo parent 1: classid 1:{class:x} htb rate {rate}bit burst {burst} cburst {burst} \
             mpu {PACKET_SIZE_BYTES} quantum {PACKET_SIZE_BYTES}\n\
             qdisc add dev lo parent 1:{class:x} pfifo limit {queue_length}\n"
        )
    };
    let mut script = DELETE_QUEUES.to_owned();
    if let Some(packets_per_s) = environment.network_packets_per_s {
        script += "qdisc add dev lo root handle 1: htb default 1\n";
        script += &format_queue(1, packets_per_s);
    }
    if let Some(packets_per_s) = environment.node_packets_per_s {
        script += "qdisc add dev lo root handle 1: htb\n";
        for (class, address) in (1..).zip(addresses) {
            script += &format_queue(class, packets_per_s);
            for (priority, side) in [(1, "dst"), (2, "src")] {
                script += &format!(
                    "filter add dev lo parent 1: protocol ip prio {priority} u32 match ip {side} {address}/32 \
                     flowid 1:{class:x}\n"
                );
            }
        }
    }
    run_program("tc", &["-batch", "-"], &script).map(drop)
}
