//! How the liveness thread waits for datagrams.
//!
//! It normally sleeps, and heartbeats collect in the socket's buffer. Foreign datagrams could fill that buffer
//! meanwhile, so while any arrive, each datagram wakes the thread.

use std::net::UdpSocket;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, poll};
use zonemeta_protocol::MonotonicTime;

const POLLING_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct ReceiveWait {
    polling_until: MonotonicTime,
}

impl ReceiveWait {
    pub fn record_refusal(&mut self, now: MonotonicTime) {
        self.polling_until = now + POLLING_DURATION;
    }

    pub fn wait_for_datagrams(&self, now: MonotonicTime, socket: &UdpSocket, timeout: Duration) {
        if now < self.polling_until {
            let timeout = timeout.try_into().expect("timeout fits a timespec");
            _ = poll(&mut [PollFd::new(socket, PollFlags::IN)], Some(&timeout));
        } else {
            std::thread::sleep(timeout);
        }
    }
}

#[cfg(test)]
mod tests {
    use zonemeta_transport::read_monotonic_clock;

    use super::*;

    #[test]
    fn wake_for_each_datagram_only_after_refusal() {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.send_to(b"foreign", socket.local_addr().unwrap()).unwrap();
        let (mut wait, refused_at) = (ReceiveWait::default(), read_monotonic_clock());
        wait.record_refusal(refused_at);
        for (age, timeout_ms, expected) in [(Duration::ZERO, 30_000, true), (POLLING_DURATION, 20, false)] {
            let (started_at, timeout) = (read_monotonic_clock(), Duration::from_millis(timeout_ms));
            wait.wait_for_datagrams(refused_at + age, &socket, timeout);
            assert_eq!(read_monotonic_clock() - started_at < timeout, expected, "age={age:?}");
        }
    }
}
