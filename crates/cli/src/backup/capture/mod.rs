//! `zonemeta backup`. Its only state is in the backup's files, so it resumes after any failure by reading them.

mod cleanup;
mod generations;
mod shares;
mod validation;
mod writer;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};
use zonemeta_backup::Backup;
use zonemeta_client::{Client, Options};
use zonemeta_protocol::{ErrorCode, Feature, GarbageHolds, Operation, Output};

use self::writer::Ending;
use super::floors::Source;
use super::location::{Identity, Location};
use super::processes::ProcessArguments;
use super::{DEFAULT_TIMEOUT, get_error_code, repeat_request};
use crate::holds::parse_hold_duration;
use crate::output::{print_json, print_line, print_notice};
use crate::session::Session;

/// The delay before `--follow` continues after a failure.
const RESTART_DELAY: Duration = Duration::from_secs(1);
/// The shares of other processes that every process may read. Beyond them, requests would grow with the square of the processes.
const MAX_FOREIGN_SHARE_COUNT: usize = 16;

#[derive(clap::Args)]
pub struct BackupArguments {
    /// A directory, or s3://BUCKET/PREFIX. An existing backup of this cluster is continued
    location: String,
    /// Keep appending changes, until SIGINT or SIGTERM
    #[arg(long)]
    follow: bool,
    /// Keep each backed-up time restorable for at least this long [default: that of the existing backup, or 24h]
    #[arg(long, value_name = "DURATION", value_parser = parse_hold_duration)]
    hold: Option<u64>,
    /// Start a new scan after this long, so that older files and garbage can be released [default: that of --hold]
    #[arg(long, value_name = "DURATION", value_parser = parse_hold_duration)]
    scan_interval: Option<u64>,
    #[command(flatten)]
    processes: ProcessArguments,
}

struct BackupJob {
    session: Session,
    client: Client,
    timeout: Duration,
    arguments: BackupArguments,
    location: Location,
    identity: Identity,
    /// The shares of other processes that this one writes too.
    adopted_indexes: RefCell<BTreeSet<usize>>,
    /// Whether the process finishes once its scan is complete.
    is_stopping: Cell<bool>,
    /// Whether `--hold` has been compared with the existing backup.
    has_started: Cell<bool>,
}

pub async fn run_backup(session: &Session, arguments: BackupArguments) -> Result<()> {
    arguments.processes.validate()?;
    let timeout = session.timeout.unwrap_or(DEFAULT_TIMEOUT);
    let session = Session { client: session.client.with_timeout(timeout), ..session.clone() };
    let placement = repeat_request(timeout, async || session.client.get_placement(None).await).await?;
    Feature::ChangeFeed.check_enabled(placement.cluster_version, "`zonemeta backup`")?;
    let location = Location::open(&arguments.location, true, timeout)?;
    let source = repeat_request(timeout, async || Source::fetch(&session).await).await?;
    let identity = location.claim_identity(source).await?;
    let (client, is_stopping) = (session.client.clone(), Cell::new(!arguments.follow));
    let job = BackupJob {
        session,
        client,
        timeout,
        arguments,
        location,
        identity,
        adopted_indexes: RefCell::default(),
        is_stopping,
        has_started: false.into(),
    };
    if job.arguments.follow {
        let backup = tokio::select! {
            result = job.write_generations() => result?,
            result = job.handle_signals() => return result,
            result = job.delete_expired_generations_periodically() => match result {},
        };
        return job.print_summary(&backup);
    }
    // A full destination needs the space before the first write.
    job.delete_expired_generations().await;
    job.print_summary(&job.write_generations().await?)?;
    job.delete_expired_generations().await;
    Ok(())
}

impl BackupJob {
    fn owns_share(&self, index: usize) -> bool {
        self.arguments.processes.owns_index(index) || self.adopted_indexes.borrow().contains(&index)
    }

    /// Only this process reads all shares periodically, so requests grow linearly with the number of processes.
    fn is_coordinator(&self) -> bool {
        self.arguments.processes.process_index == 0
    }

    /// Whether this process reads every manifest at its start and its end, whatever the others do.
    fn reads_all_shares(&self) -> bool {
        let ProcessArguments { process_index, process_count, .. } = self.arguments.processes;
        process_count <= MAX_FOREIGN_SHARE_COUNT
            || self.is_coordinator()
            || process_index + 1 == process_count
    }

    /// Returns the stored generation that it has finished.
    async fn write_generations(&self) -> Result<Backup> {
        // The latest generation that cannot be continued.
        let mut broken_number = None;
        loop {
            let result = async {
                let backup = self.prepare_generation(broken_number).await?;
                let number = backup.generations.last().expect("a generation is prepared").number;
                anyhow::Ok((number, self.write_generation(backup).await?))
            };
            let error = match result.await {
                Ok((number, ending @ (Ending::Finished | Ending::OwnSharesFinished))) => {
                    let backup = self.validate_generation(number, matches!(ending, Ending::Finished)).await?;
                    // A restore prefers a later scan, so that scan must start after every time in `backup`.
                    if self.location.has_plan(number + 1).await? {
                        continue;
                    }
                    return Ok(backup);
                }
                Ok((_, Ending::Superseded)) => continue,
                Ok((_, Ending::Broken(error))) if broken_number.is_some() && self.is_stopping.get() => {
                    return Err(error);
                }
                Ok((number, Ending::Broken(error))) => {
                    print_notice(format_args!(
                        "Starting a new scan, after a gap in the restorable times: {error:#}"
                    ));
                    broken_number = Some(number);
                    continue;
                }
                Err(error) => error,
            };
            self.wait_before_retry(error).await?;
        }
    }

    /// Returns `error` if it is permanent, or the process is stopping.
    async fn wait_before_retry(&self, error: anyhow::Error) -> Result<()> {
        let is_permanent = get_error_code(&error)
            .is_some_and(|code| !matches!(code, ErrorCode::RetryLater | ErrorCode::OutcomeUnknown));
        if is_permanent || self.is_stopping.get() {
            return Err(error);
        }
        print_notice(format_args!("Retrying: {error:#}"));
        tokio::time::sleep(RESTART_DELAY).await;
        Ok(())
    }

    /// Repeats only `write`. A restart of the generation would abandon the files that no manifest names yet, which then fill
    /// a full destination again.
    async fn repeat_while_following(&self, write: impl AsyncFn() -> Result<()>) -> Result<()> {
        while let Err(error) = write().await {
            self.wait_before_retry(error).await?;
        }
        Ok(())
    }

    /// The first signal lets the process finish as without `--follow`, and the second ends it.
    async fn handle_signals(&self) -> Result<()> {
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        loop {
            tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
            anyhow::ensure!(
                !self.is_stopping.replace(true),
                "interrupted; repeat the command to continue the backup"
            );
            print_notice("Finishing the backup. A second signal interrupts it.");
        }
    }

    async fn execute_operation(&self, operation: Operation) -> Result<Output> {
        let options = Options::with_timeout(self.timeout);
        repeat_request(self.timeout, async || self.client.execute(operation.clone(), options).await).await
    }

    /// The result also has the cluster's time.
    async fn list_holds(&self) -> Result<GarbageHolds> {
        repeat_request(self.timeout, async || self.client.list_garbage_holds().await).await
    }

    fn print_summary(&self, backup: &Backup) -> Result<()> {
        let generation = backup.generations.last();
        let is_complete = generation.is_some_and(|generation| generation.is_complete());
        let scans = generation
            .iter()
            .flat_map(|generation| &generation.manifests)
            .flat_map(|manifest| &manifest.scans);
        let version_count: u64 = scans.map(|scan| scan.version_count).sum();
        let interval = backup.list_intervals().pop().filter(|_| is_complete);
        if self.session.is_json {
            return print_json(&json!({
                "is_complete": is_complete,
                "version_count": version_count,
                "start_time": interval.map(|interval| interval.start),
                "end_time": interval.map(|interval| interval.end),
                "restorable_until": interval.map(|interval| interval.restorable_until),
            }));
        }
        match interval {
            Some(interval) => print_line(format_args!(
                "Backed up {version_count} versions. Any time from {} to {} is restorable until {}",
                interval.start, interval.end, interval.restorable_until
            )),
            None => print_line("This process has finished. The backup is complete once the others have too."),
        }
    }
}
