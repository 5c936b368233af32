//! Which generations no restore needs any more.

use zonemeta_protocol::{ERA_SHIFT, GarbageHold, HoldState, Timestamp};

use crate::{Backup, Generation, Plan};

impl Plan {
    /// Whether one of `holds` may keep the bytes of this generation. A recovery's hold replaces those that it may have lost.
    pub fn is_held(&self, holds: &[GarbageHold]) -> bool {
        holds.iter().any(|hold| {
            hold.hold_id == self.hold_id
                || (hold.state == HoldState::Recovery
                    && hold.hold_id >> ERA_SHIFT > self.hold_id >> ERA_SHIFT)
        })
    }
}

impl Backup {
    fn is_expired(&self, plan: &Plan, holds: &[GarbageHold], now: Timestamp) -> bool {
        !plan.is_held(holds) && self.compute_restorable_until(plan) < now
    }

    /// Returns the generations whose scan can never complete. Only their changes can still continue an earlier scan.
    pub fn list_abandoned_scans(&self, holds: &[GarbageHold], now: Timestamp) -> Vec<&Generation> {
        let is_abandoned = |generation: &&Generation| {
            generation.damage.is_none()
                && generation.find_scan_time().is_none()
                && self.is_expired(&generation.plan, holds, now)
        };
        self.generations.iter().rev().skip(1).filter(is_abandoned).collect()
    }

    /// Oldest first. The last complete generation is never among them, because `--assume-bytes-exist` can restore it.
    pub fn list_expired_generations(&self, holds: &[GarbageHold], now: Timestamp) -> Vec<&Generation> {
        let is_usable = |generation: &Generation| generation.is_complete() && generation.damage.is_none();
        let candidates = &self.generations[..self.generations.iter().rposition(is_usable).unwrap_or(0)];
        let has_plan = |generation: &Generation| !generation.plan.shares.is_empty();
        let is_expired = |generation: &&Generation| {
            // One whose plan is damaged expires with the next.
            let mut others = self.generations.iter();
            let next = others.find(|other| other.number >= generation.number && has_plan(other));
            next.is_some_and(|next| self.is_expired(&next.plan, holds, now))
        };
        // A retained generation needs the later changes up to the next gap.
        let chains = candidates.chunk_by(|generation, next| {
            next.number == generation.number + 1 && (next.plan.previous_end.is_some() || !has_plan(next))
        });
        chains.flat_map(|chain| chain.iter().take_while(is_expired)).collect()
    }
}
