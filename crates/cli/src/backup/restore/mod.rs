//! `zonemeta restore`. It checks the backup, and then either fills another cluster or undoes changes in the source.

mod buckets;
mod in_place;
mod keys;
mod loading;
mod reader;
mod source_buckets;
mod undo;
mod watermarks;

use std::cell::RefCell;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::Serialize;
use zonemeta_backup::{Interval, MAX_CLOCK_LEAD_MS};
use zonemeta_client::{Client, Options};
use zonemeta_protocol::limits::validate_bucket_name;
use zonemeta_protocol::{
    BucketUpdate, Error, ErrorCode, Feature, Mutation, Operation, Output, Quota, Timestamp, WriteTarget,
};

pub use self::loading::RESTORE_HOLD_PREFIX;
use self::reader::BackupReader;
pub use self::watermarks::fetch_watermark;
use self::watermarks::{ProcessStart, Watermarks};
use super::floors::SourceArguments;
use super::format::HoldRecord;
use super::location::{IDENTITY_NAME, Identity, Location};
use super::processes::ProcessArguments;
use super::progress::Progress;
use super::restorability::HoldChecker;
use super::{DEFAULT_TIMEOUT, RETRY_DELAY, get_error_code, is_transient, read_wall_clock, repeat_request};
use crate::output::{print_json, print_line, print_notice};
use crate::scan::parse_time;
use crate::session::Session;

#[derive(clap::Args)]
pub struct RestoreArguments {
    /// The directory or the S3 URL of `zonemeta backup`
    location: String,
    /// The RFC 3339 time to restore [default: the latest in the backup]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    as_of: Option<Timestamp>,
    /// Restore only this bucket
    #[arg(long, value_name = "NAME")]
    bucket: Option<String>,
    /// Restore only the keys with this prefix
    #[arg(
        long,
        requires = "bucket",
        default_value = "",
        hide_default_value = true,
        allow_hyphen_values = true
    )]
    prefix: String,
    /// In the source cluster: leave the keys whose last change is not after this time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    changed_after: Option<Timestamp>,
    /// In the source cluster: leave the keys whose last change is not before this time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    changed_before: Option<Timestamp>,
    /// In the source cluster: delete the keys that did not exist at --as-of
    #[arg(long)]
    delete_newer: bool,
    /// In the source cluster: delete only those of them that are older, as after `admin recover` has lost their delete
    #[arg(long)]
    delete_revived: bool,
    /// In the source cluster: also restore into the bucket that has replaced the backed-up one of this name. Repeatable
    #[arg(long = "restore-bucket", value_name = "NAME")]
    replaced_buckets: Vec<String>,
    /// Compare the times of the other options with `committed_at`, although a shard's clock was ahead then
    #[arg(long)]
    by_commit_clock: bool,
    /// Check the backup and count the writes, without making any
    #[arg(long)]
    dry_run: bool,
    /// State that every location still holds its bytes, although the backup's garbage hold has ended
    #[arg(long)]
    assume_bytes_exist: bool,
    /// Verify only the scan files that this process restores, because a dry run has verified all
    #[arg(long)]
    verify_own_files: bool,
    #[command(flatten)]
    source: SourceArguments,
    #[command(flatten)]
    processes: ProcessArguments,
}

/// Of versions in another cluster, and of keys in the source.
#[derive(Default, Serialize)]
struct Counts {
    restored_count: u64,
    /// Needed no write.
    unchanged_count: u64,
    deleted_count: u64,
    /// Left because of `--changed-after` or `--changed-before`.
    unselected_count: u64,
    /// Left for lack of `--delete-newer`.
    newer_count: u64,
    /// Left for lack of `--delete-revived`.
    revived_count: u64,
    /// Left because another client wrote them during the restore.
    conflict_count: u64,
    /// Left because their put would undo a relocation, or in another cluster because their tombstones are discarded.
    refused_count: u64,
    /// Left because their last delete can be either an expiry or a client's.
    expired_count: u64,
    /// Of buckets: left for lack of `--restore-bucket` or `--assume-bytes-exist`.
    refused_bucket_count: u64,
}

struct RestoreJob<'a> {
    session: &'a Session,
    client: &'a Client,
    timeout: Duration,
    arguments: &'a RestoreArguments,
    identity: &'a Identity,
    as_of: Timestamp,
    is_source: bool,
    reader: BackupReader<'a>,
    /// Of the intervals after gaps, for their relocations.
    later_readers: Vec<BackupReader<'a>>,
    counts: RefCell<Counts>,
    progress: RefCell<Progress>,
}

pub async fn run_restore(session: &Session, arguments: RestoreArguments) -> Result<()> {
    let process_start = ProcessStart::read_clocks();
    validate_arguments(&arguments)?;
    let timeout = session.timeout.unwrap_or(DEFAULT_TIMEOUT);
    let session = &Session { client: session.client.with_timeout(timeout), ..session.clone() };
    let (client, location) = (&session.client, &Location::open(&arguments.location, false, timeout)?);
    let identity: Identity = location.read_identity().await?.ok_or_else(|| {
        Error::invalid_argument(format!(
            "LOCATION {:?} has no {IDENTITY_NAME}; expected a backup",
            arguments.location
        ))
    })?;
    let placement = repeat_request(timeout, async || client.get_placement(None).await).await?;
    Feature::GarbageHolds.check_enabled(placement.cluster_version, "`zonemeta restore`")?;
    let is_source = repeat_request(timeout, async || session.fetch_cluster_id().await).await?
        == identity.source.cluster_id;
    if !is_source {
        Feature::SafeRestores
            .check_enabled(placement.cluster_version, "the restore of another cluster's backup")?;
    }
    let watermarks = match is_source {
        true => Some(Watermarks::fetch(client, timeout, placement.cluster_version, process_start).await?),
        false => None,
    };
    let backup = location.read_backup().await?;
    let now = repeat_request(timeout, async || client.list_garbage_holds().await).await?.current_time;
    let interval = backup.select_interval(arguments.as_of, is_source.then_some(now))?;
    let interval = backup.replace_expired_interval(interval, now);
    check_clock_leads(&arguments, &interval, watermarks.as_ref().map(Watermarks::find_latest_time), now)?;
    let check_hold = async |restorable_until| {
        if arguments.assume_bytes_exist {
            return Ok(());
        }
        let checker = HoldChecker { session: session.clone(), arguments: arguments.source.clone() };
        let plan = &interval.generations[0].plan;
        let record = HoldRecord { hold_id: plan.hold_id, name: plan.hold_name.clone(), restorable_until };
        repeat_request(timeout, async || checker.check_backup(&identity, &record).await).await
    };
    check_hold(interval.restorable_until).await?;
    if !is_source && !arguments.dry_run {
        // A missing --source-inventory must not cost a pass over the files.
        let mut floors = loading::build_floors(session, &arguments, &identity)?;
        repeat_request(timeout, async || floors.find_source_epoch(interval.compute_version_floor()).await)
            .await?;
    }
    let as_of = arguments.as_of.unwrap_or(interval.end);
    let verified_by = arguments.verify_own_files.then_some(arguments.processes);
    let mut reader = BackupReader::verify_files(location, interval, verified_by).await?;
    if as_of == interval.end && !arguments.by_commit_clock {
        reader.extended_end = find_extended_end(&reader, is_source)?;
    }
    let mut later_readers = Vec::new();
    for later in backup.list_later_intervals(&interval) {
        match BackupReader::verify_files(location, later, verified_by).await {
            Ok(reader) => later_readers.push(reader),
            Err(error) if get_error_code(&error) == Some(ErrorCode::PreconditionFailed) => {
                print_notice(format_args!("Ignoring the relocations from {} on: {error}", later.start))
            }
            Err(error) => return Err(error),
        }
    }
    let (counts, progress) = (RefCell::default(), Progress::new(0).into());
    let job = RestoreJob {
        session,
        client,
        timeout,
        arguments: &arguments,
        identity: &identity,
        as_of,
        is_source,
        reader,
        later_readers,
        counts,
        progress,
    };
    let result = match &watermarks {
        Some(watermarks) => job.undo_changes(watermarks).await,
        None => job.load_cluster().await,
    };
    let result = async {
        result?;
        // A running backup has extended the time meanwhile.
        let restorable_until =
            location.read_backup().await?.compute_restorable_until(&interval.generations[0].plan);
        check_hold(restorable_until.max(interval.restorable_until)).await
    };
    result.await.inspect_err(|_| job.report_interruption(watermarks.as_ref()))?;
    job.print_summary()?;
    Ok(job.check_completeness()?)
}

/// Fails if an option names a time at which a shard dated its changes too late. Earlier writes would count as later ones.
fn check_clock_leads(
    arguments: &RestoreArguments,
    interval: &Interval<'_>,
    shard_time: Option<Timestamp>,
    now: Timestamp,
) -> Result<(), Error> {
    let mut periods = Vec::from_iter(interval.iter_clock_leads().cloned());
    let now = now.max(read_wall_clock());
    periods.extend(
        shard_time.filter(|time| time.0 > now.0 + MAX_CLOCK_LEAD_MS).map(|time| interval.end.min(now)..time),
    );
    let times = [
        ("--as-of", arguments.as_of.filter(|&time| time != interval.end)),
        ("--changed-after", arguments.changed_after),
        ("--changed-before", arguments.changed_before),
    ];
    for (option, time) in times.into_iter().filter_map(|(option, time)| Some((option, time?))) {
        if let Some(period) =
            periods.iter().find(|period| period.contains(&time) && !arguments.by_commit_clock)
        {
            return Err(describe_clock_lead(option, time, period));
        }
    }
    Ok(())
}

/// A shard whose clock is ahead dates writes from before the end of the backup after it. Returns the time of the last one.
/// In the source, the cluster's own changes continue at that end, so the restore is refused.
fn find_extended_end(reader: &BackupReader<'_>, is_source: bool) -> Result<Option<Timestamp>, Error> {
    let end_time = reader.interval.end;
    let latest_time =
        reader.change_times.values().map(|&(_, time)| time).max().filter(|&time| time > end_time);
    let period = reader.interval.iter_clock_leads().find(|period| period.contains(&end_time));
    match latest_time.zip(period) {
        Some((_, period)) if is_source => {
            Err(describe_clock_lead("the backup's latest time", end_time, period))
        }
        lead => Ok(lead.map(|(time, _)| time)),
    }
}

fn describe_clock_lead(subject: &str, time: Timestamp, Range { start, end }: &Range<Timestamp>) -> Error {
    let message = format!(
        "{subject} is {time}, and a shard's clock was ahead between {start} and {end}, so earlier writes can have a later \
         committed_at; expected another time, or one from the change feed with --by-commit-clock"
    );
    Error::new(ErrorCode::PreconditionFailed, message)
}

fn validate_arguments(arguments: &RestoreArguments) -> Result<(), Error> {
    arguments.processes.validate()?;
    if let Some((after, before)) =
        arguments.changed_after.zip(arguments.changed_before).filter(|(after, before)| after >= before)
    {
        return Err(Error::invalid_argument(format!(
            "--changed-before is {before}; expected a time after --changed-after, {after}"
        )));
    }
    arguments.bucket.iter().chain(&arguments.replaced_buckets).try_for_each(|name| validate_bucket_name(name))
}

impl RestoreJob<'_> {
    fn get_options(&self) -> Options {
        Options::with_timeout(self.timeout)
    }

    /// Returns the `committed_at` up to which changes are restored.
    fn get_restored_time(&self) -> Timestamp {
        self.reader.extended_end.unwrap_or(self.as_of)
    }

    async fn fetch_time(&self) -> Result<Timestamp> {
        Ok(repeat_request(self.timeout, async || self.client.list_garbage_holds().await).await?.current_time)
    }

    fn is_bucket_selected(&self, name: &str) -> bool {
        self.arguments.bucket.as_ref().is_none_or(|selected| selected == name)
    }

    fn describe_missing_bucket(&self) -> Option<Error> {
        let (name, as_of) = (self.arguments.bucket.as_ref()?, self.as_of);
        Some(Error::new(
            ErrorCode::NoSuchBucket,
            format!("--bucket is {name:?}, and the backup has no such bucket at {as_of}"),
        ))
    }

    /// Thousands of these futures exist at once, so the rare paths are boxed.
    async fn write_key(
        &self,
        creation_token: u64,
        target: WriteTarget,
        mutation: Mutation,
    ) -> Result<Output> {
        let operation =
            Box::new(Operation::WriteToBucket { creation_token, target, mutation: Box::new(mutation) });
        match self.client.start_operation(Operation::clone(&operation), self.get_options()).await {
            Ok(output) => Ok(output),
            Err(error) => Box::pin(self.repeat_write(*operation, error)).await,
        }
    }

    /// Keeps the request ID of an attempt that may have committed, so a condition fails only for another client's write.
    async fn repeat_write(&self, mut operation: Operation, mut error: Error) -> Result<Output> {
        let deadline = Instant::now() + self.timeout;
        while Instant::now() < deadline
            && let Operation::WriteToBucket { target, mutation, .. } = &mut operation
        {
            target.request_id = error.request_id.clone().or(target.request_id.take());
            if error.code == ErrorCode::QuotaExceeded && matches!(**mutation, Mutation::Import(_)) {
                // A process that has finished has set the quota, which the source can have exceeded. This one sets it again.
                let update = BucketUpdate { quota: Some(Quota::default()), ..BucketUpdate::default() };
                self.update_bucket(&target.bucket, update).await?;
            } else if error.code == ErrorCode::RequestExpired {
                // The local clock can be behind the time below which this restore has expired the request IDs.
                target.request_id = None;
            } else if !is_transient(&error) {
                break;
            }
            tokio::time::sleep(RETRY_DELAY).await;
            match self.client.execute(operation.clone(), self.get_options()).await {
                Ok(output) => return Ok(output),
                Err(next_error) => error = next_error,
            }
        }
        Err(error.into())
    }

    fn add_count(&self, select_count: fn(&mut Counts) -> &mut u64) {
        let mut counts = self.counts.borrow_mut();
        *select_count(&mut counts) += 1;
        let total_count = counts.restored_count + counts.unchanged_count + counts.deleted_count;
        self.progress.borrow_mut().print_if_due(total_count, format_args!("as of {}", self.as_of));
    }

    /// Fails if something does not have its state at `as_of`, although no option has excluded it.
    fn check_completeness(&self) -> Result<(), Error> {
        let Counts { refused_count, revived_count, expired_count, refused_bucket_count, .. } =
            *self.counts.borrow();
        let refusal = match self.is_source {
            true => "keys are not restored, because their puts would undo a relocation",
            false => {
                "versions are not restored, because a client may have deleted them since an earlier restore"
            }
        };
        let problems = [
            (refused_count > 0).then(|| format!("{refused_count} {refusal}")),
            (expired_count > 0).then(|| format!(
                "{expired_count} keys are not restored, because a client may have deleted them; if a lifecycle rule has, \
                 repeat the command with a --changed-before after that"
            )),
            (refused_bucket_count > 0).then(|| format!(
                "{refused_bucket_count} buckets are not restored, for the reasons above"
            )),
            (revived_count > 0).then(|| format!(
                "{revived_count} keys did not exist at --as-of, and have an older record, which may name collected bytes; \
                 unless they were imported since, pass --delete-revived"
            )),
        ];
        let problems = Vec::from_iter(problems.into_iter().flatten());
        if problems.is_empty() {
            Ok(())
        } else {
            Err(Error::new(ErrorCode::PreconditionFailed, problems.join("; ")))
        }
    }

    fn report_interruption(&self, watermarks: Option<&Watermarks>) {
        let Counts { restored_count, deleted_count, .. } = *self.counts.borrow();
        if !self.arguments.dry_run && restored_count + deleted_count > 0 {
            print_notice(format_args!(
                "Restored {restored_count} objects and deleted {deleted_count} before the error. To continue, repeat the command with --as-of {}.",
                self.as_of
            ));
            if let Some(time) = watermarks.map(|watermarks| Timestamp(watermarks.find_latest_time().0 + 1)) {
                print_notice(format_args!(
                    "To keep the writes since its start, pass a --changed-before of at most {time}."
                ));
            }
        }
    }

    fn print_summary(&self) -> Result<()> {
        #[derive(Serialize)]
        struct Summary<'a> {
            as_of: Timestamp,
            start_time: Timestamp,
            end_time: Timestamp,
            is_in_place: bool,
            is_dry_run: bool,
            #[serde(flatten)]
            counts: &'a Counts,
        }
        let (as_of, counts, is_dry_run) = (self.as_of, &*self.counts.borrow(), self.arguments.dry_run);
        let Interval { start: start_time, end: end_time, .. } = self.reader.interval;
        if self.session.is_json {
            return print_json(&Summary {
                as_of,
                start_time,
                end_time,
                is_in_place: self.is_source,
                is_dry_run,
                counts,
            });
        }
        let Counts {
            restored_count,
            unchanged_count,
            deleted_count,
            unselected_count,
            newer_count,
            conflict_count,
            ..
        } = counts;
        let [restored, deleted] =
            if is_dry_run { ["Would restore", "delete"] } else { ["Restored", "deleted"] };
        if self.is_source {
            return print_line(format_args!(
                "{restored} {restored_count} keys as of {as_of}, and {deleted} {deleted_count}. Left alone: {unchanged_count} with \
                 the same content, {unselected_count} whose last change is outside the selected times, {newer_count} newer ones \
                 (see --delete-newer), and {conflict_count} that were written meanwhile"
            ));
        }
        print_line(format_args!(
            "{restored} {restored_count} versions as of {as_of}; {unchanged_count} were present, or have been replaced or deleted here"
        ))
    }
}
