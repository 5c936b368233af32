//! Waits for sockets, for other threads and for a deadline, in one system call.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, CreateFlags, Event, EventData, EventFlags};
use rustix::event::{EventfdFlags, Timespec, eventfd};
use rustix::io::retry_on_intr;
use zonemeta_protocol::MonotonicTime;

use crate::clock::{arm_timer, create_timer};

const WAKER_TOKEN: u64 = u64::MAX;
const TIMER_TOKEN: u64 = u64::MAX - 1;
const MAX_EVENT_COUNT: usize = 4096;

/// Ends the wait of a [`Poller`], from any thread.
pub struct Waker(OwnedFd);

impl Waker {
    pub fn new() -> io::Result<Waker> {
        Ok(Waker(eventfd(0, EventfdFlags::NONBLOCK | EventfdFlags::CLOEXEC)?))
    }

    /// Each write is an edge, so the counter is never read. It cannot reach its limit of 2^64.
    pub fn wake_poller(&self) {
        rustix::io::write(&self.0, &1u64.to_ne_bytes()).expect("an eventfd accepts an increment of 1");
    }
}

impl AsFd for Waker {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// A change of a socket's state. Each is reported once.
#[derive(Clone, Copy, Debug)]
pub struct SocketEvent {
    pub token: u64,
    /// Also set with `is_closed`.
    pub is_readable: bool,
    pub is_writable: bool,
    /// Reads end with an error once the received bytes are consumed.
    pub is_closed: bool,
}

/// An edge-triggered epoll instance. Its deadlines use a timerfd, because its own timeout counts milliseconds.
pub struct Poller {
    descriptor: OwnedFd,
    timer: OwnedFd,
    armed_deadline: Option<MonotonicTime>,
    events: Vec<Event>,
}

impl Poller {
    pub fn new(waker: &Waker) -> io::Result<Poller> {
        let (descriptor, timer) = (epoll::create(CreateFlags::CLOEXEC)?, create_timer()?);
        for (source, token) in [(&waker.0, WAKER_TOKEN), (&timer, TIMER_TOKEN)] {
            epoll::add(&descriptor, source, EventData::new_u64(token), EventFlags::IN | EventFlags::ET)?;
        }
        Ok(Poller { descriptor, timer, armed_deadline: None, events: Vec::with_capacity(MAX_EVENT_COUNT) })
    }

    /// Closing the socket removes it.
    pub fn add_socket(&self, socket: impl AsFd, token: u64) -> io::Result<()> {
        assert!(token < TIMER_TOKEN, "token {token} is reserved");
        let flags = EventFlags::IN | EventFlags::OUT | EventFlags::RDHUP | EventFlags::ET;
        Ok(epoll::add(&self.descriptor, socket, EventData::new_u64(token), flags)?)
    }

    /// Returns at once if `deadline` is `None`, and may return before it. A timer that is armed for an earlier
    /// time stays armed, so a caller that is usually woken before its deadline rarely sets it.
    pub fn wait_for_events(
        &mut self,
        deadline: Option<MonotonicTime>,
    ) -> io::Result<impl Iterator<Item = SocketEvent>> {
        if let Some(deadline) = deadline
            && self.armed_deadline.is_none_or(|armed_deadline| deadline < armed_deadline)
        {
            // A time of zero would disarm the timer.
            arm_timer(&self.timer, deadline.max(MonotonicTime(1)))?;
            self.armed_deadline = Some(deadline);
        }
        let timeout = deadline.is_none().then(Timespec::default);
        self.events.clear();
        retry_on_intr(|| epoll::wait(&self.descriptor, spare_capacity(&mut self.events), timeout.as_ref()))?;
        if self.events.iter().any(|event| event.data.u64() == TIMER_TOKEN) {
            self.armed_deadline = None;
        }
        Ok(self.events.iter().filter_map(|&Event { flags, data, .. }| {
            let is_closed = flags.intersects(EventFlags::RDHUP | EventFlags::HUP | EventFlags::ERR);
            (data.u64() < TIMER_TOKEN).then(|| SocketEvent {
                token: data.u64(),
                is_readable: is_closed || flags.contains(EventFlags::IN),
                is_writable: is_closed || flags.contains(EventFlags::OUT),
                is_closed,
            })
        }))
    }
}
