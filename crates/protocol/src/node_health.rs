//! The verdict on whether a node works, and since when.

use std::time::Duration;

/// One observer's verdict at one instant. A node derives it for its peers from their heartbeats, and the controller for
/// every node from its load reports. It is neither stored nor sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum NodeHealth {
    /// Neither live nor down: the node or its observer has started too recently.
    #[default]
    Unknown,
    /// Live, and never seen down.
    Live,
    /// Live for this long, after having been down.
    Recovered(Duration),
    /// Down for this long.
    Down(Duration),
    /// Down for at least this long. The observer has never seen its process live, so the start is unknown.
    NeverLive(Duration),
}

impl NodeHealth {
    pub fn is_live(self) -> bool {
        self.is_live_for(Duration::ZERO)
    }

    /// A node that was never seen down counts as live for any `min_duration`.
    pub fn is_live_for(self, min_duration: Duration) -> bool {
        match self {
            NodeHealth::Recovered(duration) => duration >= min_duration,
            health => health == NodeHealth::Live,
        }
    }

    pub fn is_down(self) -> bool {
        self.find_downtime().is_some()
    }

    pub fn is_down_for(self, min_duration: Duration) -> bool {
        self.find_downtime().is_some_and(|duration| duration >= min_duration)
    }

    /// Returns `None` unless the node is down.
    pub fn find_downtime(self) -> Option<Duration> {
        match self {
            NodeHealth::Down(duration) | NodeHealth::NeverLive(duration) => Some(duration),
            NodeHealth::Unknown | NodeHealth::Live | NodeHealth::Recovered(_) => None,
        }
    }
}
