//! The state of fetching the map, and the assembly of its pages.

use std::time::Duration;

use zonemeta_protocol::{
    ClusterMap, Error, MonotonicTime, Position, PositionRange, SLOT_COUNT, ShardDescriptor,
};

use crate::errors::build_protocol_error;

const MAX_BACKOFF_FACTOR: u32 = 16;
const MAX_REFRESH_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct MapFetch {
    pub is_running: bool,
    pub next_refresh_at: MonotonicTime,
    refresh_interval: Duration,
    /// Set while no node is responsive.
    pub probe_at: Option<MonotonicTime>,
    /// The pages of the first map so far, and the start of the next.
    pub partial: Option<(ClusterMap, Position)>,
}

impl MapFetch {
    /// Call at each refresh. While the need for one persists, the cause is an outage and not a stale map, so the
    /// interval doubles.
    pub fn schedule_refresh(&mut self, now: MonotonicTime, min_interval: Duration) {
        let max_interval = (MAX_BACKOFF_FACTOR * min_interval).min(MAX_REFRESH_INTERVAL);
        let is_repeated = now - self.next_refresh_at < max_interval;
        self.refresh_interval = if is_repeated { 2 * self.refresh_interval } else { min_interval }
            .max(min_interval)
            .min(max_interval);
        self.next_refresh_at = now + self.refresh_interval;
    }

    /// Returns the map after its last page. Pages may come from different nodes, so their ranges may overlap.
    pub fn add_page(&mut self, mut page: ClusterMap) -> Result<Option<ClusterMap>, Error> {
        let last = page.shards.last().filter(|_| !page.nodes.is_empty());
        let last = last.ok_or_else(|| build_protocol_error("a map with nodes and shards"))?;
        let remainder = last.next_id.map(|id| ShardDescriptor {
            id,
            range: PositionRange { start: last.range.end.clone(), end: Position::from_slot(SLOT_COUNT) },
            nodes: last.nodes.clone(),
            ..ShardDescriptor::default()
        });
        let next_start = remainder.as_ref().map(|remainder| remainder.range.start.clone());
        let map = match self.partial.take() {
            None => {
                page.shards.extend(remainder);
                page
            }
            Some((mut map, _)) => {
                page.shards.into_iter().for_each(|shard| _ = map.merge_descriptor(shard));
                map
            }
        };
        let Some(next_start) = next_start else { return Ok(Some(map)) };
        self.partial = Some((map, next_start));
        Ok(None)
    }
}
