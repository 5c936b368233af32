//! What the core asks of its host, and what the host reports about connections.

use std::collections::VecDeque;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use zonemeta_protocol::{Error, NodeInfo, Now, Output, Request};

use crate::flow::budget::Budget;
use crate::flow::window::Window;
use crate::keys::{CallKey, OperationKey, PeerIndex};
use crate::options::AttemptCounts;
use crate::timer_wheel::TimerWheel;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct OperationId(pub u64);

/// Chosen by the core, and never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    /// Requests for this connection follow at once; the host queues them while it dials.
    /// `node` is `None` for an endpoint. If its `address` has a host name, the host dials only the first IP address.
    Connect {
        connection: ConnectionId,
        address: String,
        node: Option<NodeInfo>,
    },
    Send {
        connection: ConnectionId,
        request: Request,
    },
    /// The core ignores later inputs for this connection.
    Close {
        connection: ConnectionId,
    },
    /// The host passes the addresses of this `host:port` to [`crate::ClientCore::handle_resolution`]. It reports no
    /// failure, and may ignore the effect: the endpoint then keeps its peers.
    Resolve {
        endpoint: String,
    },
    /// Emitted exactly once per submitted operation.
    Finished {
        operation: OperationId,
        result: Result<Output, Error>,
        attempts: AttemptCounts,
    },
}

/// How a connection ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Disconnect {
    /// Dialing failed for this reason, and no request of the connection left the client.
    NeverConnected(String),
    /// As `NeverConnected`, but a retry would fail too. Operations fail with the error if every seed
    /// endpoint refuses.
    Refused(Error),
    /// Requests may have reached the node. Always safe to report.
    Lost,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Timer {
    Operation(OperationKey),
    Call(CallKey),
    Peer(PeerIndex),
    Window,
}

/// Time, randomness, flow control and output, shared by all parts of the core.
pub(crate) struct CoreContext {
    pub now: Now,
    pub random: Xoshiro256PlusPlus,
    pub timers: TimerWheel<Timer>,
    pub effects: VecDeque<Effect>,
    pub window: Window,
    pub budget: Budget,
    /// How long the host has recently kept an input waiting.
    pub scheduling_delay: Duration,
    has_retry_budget: bool,
}

impl CoreContext {
    pub fn new(seed: u64, has_retry_budget: bool) -> CoreContext {
        CoreContext {
            now: Now::default(),
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            timers: TimerWheel::new(),
            effects: VecDeque::new(),
            window: Window::new(),
            budget: Budget::default(),
            scheduling_delay: Duration::ZERO,
            has_retry_budget,
        }
    }

    /// Returns whether the budget had a token.
    pub fn withdraw_token(&mut self) -> bool {
        !self.has_retry_budget || self.budget.withdraw_token(self.now.monotonic, &self.window)
    }

    /// A response waits for the host to poll its socket, and then to run the core.
    pub fn get_local_delay(&self) -> Duration {
        2 * self.scheduling_delay
    }

    pub fn set_time(&mut self, now: Now) {
        self.now = now;
        self.timers.skip_idle_time(now.monotonic);
    }
}
