//! Which times a backup can restore, and from which generations.

use std::ops::Range;

use zonemeta_protocol::{Error, ErrorCode, RecoveryEpoch, Timestamp};

use crate::{Manifest, Plan};

#[derive(Clone, Debug)]
pub struct Generation {
    pub number: u64,
    pub plan: Plan,
    /// By share. One without a file has no progress.
    pub manifests: Vec<Manifest>,
    /// Why it may have had more progress than `manifests` show. If the plan is affected, that has no shares.
    pub damage: Option<Error>,
}

#[derive(Clone, Debug, Default)]
pub struct Backup {
    /// By number.
    pub generations: Vec<Generation>,
}

/// The times that one scan can restore.
#[derive(Clone, Copy, Debug)]
pub struct Interval<'a> {
    /// The generation of the scan, and those that continue its changes without a gap.
    pub generations: &'a [Generation],
    pub start: Timestamp,
    pub end: Timestamp,
    pub restorable_until: Timestamp,
}

impl Generation {
    pub fn new(number: u64, plan: Plan) -> Generation {
        let manifests = (0..plan.shares.len()).map(|index| Manifest::new(number, &plan, index)).collect();
        Generation { number, plan, manifests, damage: None }
    }

    /// Returns the latest time that the scan saw, once every share has completed it.
    pub fn find_scan_time(&self) -> Option<Timestamp> {
        let start = self.plan.previous_end.unwrap_or_default();
        self.manifests.iter().try_fold(start, |time, manifest| Some(time.max(manifest.find_scan_time()?)))
    }

    pub fn find_resolved_time(&self) -> Option<Timestamp> {
        self.manifests.iter().map(Manifest::find_resolved_time).min().flatten()
    }

    /// Whether it can restore some time by itself.
    pub fn is_complete(&self) -> bool {
        self.find_scan_time().is_some_and(|time| Some(time) <= self.find_resolved_time())
    }

    fn is_continued_by(&self, next: &Generation) -> bool {
        next.number == self.number + 1
            && next.plan.previous_end.is_some_and(|time| Some(time) <= self.find_resolved_time())
    }
}

impl Backup {
    /// Returns the latest expiry that any process has recorded for the hold of `plan`.
    pub fn compute_restorable_until(&self, plan: &Plan) -> Timestamp {
        let manifests = self.generations.iter().flat_map(|generation| &generation.manifests);
        let times = manifests.filter_map(|manifest| manifest.restorable_until.get(&plan.hold_id).copied());
        times.fold(plan.restorable_until, Timestamp::max)
    }

    /// Oldest first. They can overlap.
    pub fn list_intervals(&self) -> Vec<Interval<'_>> {
        let chains = self.generations.chunk_by(Generation::is_continued_by);
        let suffixes = chains.flat_map(|chain| (0..chain.len()).map(move |index| &chain[index..]));
        let intervals = suffixes.filter_map(|generations| {
            // A new generation can be behind its predecessor.
            let (end, last_index) = generations.iter().map(Generation::find_resolved_time).zip(0..).max()?;
            let (start, end, generations) =
                (generations[0].find_scan_time()?, end?, &generations[..=last_index]);
            let restorable_until = self.compute_restorable_until(&generations[0].plan);
            (start <= end).then_some(Interval { generations, start, end, restorable_until })
        });
        intervals.collect()
    }

    /// Returns the longest interval between each two gaps after `interval`.
    pub fn list_later_intervals(&self, interval: &Interval<'_>) -> Vec<Interval<'_>> {
        let mut intervals = self.list_intervals();
        intervals.retain(|later| later.end > interval.end);
        intervals.dedup_by_key(|later| later.end);
        intervals
    }

    /// Returns the interval with the latest scan that restores `as_of`, which defaults to the latest time. `present` extends
    /// the last interval, for a restore that reads the source's later changes.
    pub fn select_interval(
        &self,
        as_of: Option<Timestamp>,
        present: Option<Timestamp>,
    ) -> Result<Interval<'_>, Error> {
        let intervals = self.list_intervals();
        let Some(&latest) = intervals.last() else {
            return Err(self.find_damage(0).cloned().unwrap_or_else(|| self.describe_incompleteness()));
        };
        if as_of.is_none()
            && let Some(damage) = self.find_damage(latest.generations[0].number)
        {
            let message = format!(
                "{}; its latest time is unknown, and the last one that --as-of can restore is {}",
                damage.message, latest.end
            );
            return Err(Error::new(damage.code, message));
        }
        let Some(as_of) = as_of.filter(|&time| time <= latest.end || Some(time) > present) else {
            return Ok(latest);
        };
        let mut candidates = intervals.iter().rev();
        candidates.find(|interval| (interval.start..=interval.end).contains(&as_of)).copied().ok_or_else(
            || {
                let chains = intervals.chunk_by(|earlier, later| earlier.end == later.end);
                let texts = Vec::from_iter(
                    chains.map(|chain| format!("from {} to {}", chain[0].start, chain[0].end)),
                );
                let message = format!("--as-of is {as_of}; expected a time {}", texts.join(", or "));
                match self.find_damage(0) {
                    Some(damage) => Error::new(damage.code, format!("{message}, because {}", damage.message)),
                    None => Error::invalid_argument(message),
                }
            },
        )
    }

    /// Returns `interval`, or if its hold has expired at `now`, that of an earlier scan that has a longer hold and all its times.
    pub fn replace_expired_interval<'a>(&'a self, interval: Interval<'a>, now: Timestamp) -> Interval<'a> {
        let is_usable = |other: &Interval<'_>| {
            other.generations[0].number <= interval.generations[0].number
                && (other.start <= interval.start && interval.end <= other.end)
                && now <= other.restorable_until
        };
        self.list_intervals().into_iter().rfind(is_usable).unwrap_or(interval)
    }

    /// Returns the latest damage from the generation `min_number` on.
    fn find_damage(&self, min_number: u64) -> Option<&Error> {
        let generations = self.generations.iter().rev();
        generations
            .take_while(|generation| generation.number >= min_number)
            .find_map(|generation| generation.damage.as_ref())
    }

    fn describe_incompleteness(&self) -> Error {
        let manifests = self.generations.last().map_or(&[][..], |generation| &generation.manifests);
        let cause = match manifests.iter().find(|manifest| manifest.find_scan_time().is_none()) {
            Some(manifest) => format!("{} is missing or has an unfinished scan", manifest.name),
            None if manifests.is_empty() => "it has no plan.json".to_owned(),
            None => "its changes end before its scan".to_owned(),
        };
        let message =
            format!("the backup is incomplete: {cause}; repeat `zonemeta backup` with every --process-index");
        Error::new(ErrorCode::PreconditionFailed, message)
    }
}

impl Interval<'_> {
    /// Returns a floor above the epochs of all versions that the source is known to have assigned.
    pub fn compute_version_floor(&self) -> u64 {
        let floors = self.generations.iter().flat_map(|generation| {
            let epochs = generation
                .manifests
                .iter()
                .map(|manifest| RecoveryEpoch::from_version(manifest.compute_max_revision()));
            epochs.map(|epoch| epoch.get_versions().end() + 1).chain([generation.plan.version_floor])
        });
        floors.max().unwrap_or(0)
    }

    /// See [`Manifest::clock_leads`].
    pub fn iter_clock_leads(&self) -> impl Iterator<Item = &Range<Timestamp>> {
        let manifests = self.generations.iter().flat_map(|generation| &generation.manifests);
        manifests.flat_map(|manifest| &manifest.clock_leads)
    }

    /// Returns the time of the latest request ID of its writes.
    pub fn find_latest_request_time(&self) -> Timestamp {
        let manifests = self.generations.iter().flat_map(|generation| &generation.manifests);
        let feeds = manifests.flat_map(|manifest| &manifest.feeds);
        feeds.map(|feed| feed.latest_request_time).max().unwrap_or_default()
    }

    /// Returns the time up to which the changes of the generation at `index` count. Its files can have later ones, which
    /// the next generation or the source has too.
    pub fn get_change_end(&self, index: usize) -> Timestamp {
        self.generations.get(index + 1).and_then(|next| next.plan.previous_end).unwrap_or(self.end)
    }
}
