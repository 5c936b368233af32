//! Imports the lines of a file, with a bounded window of writes in flight.

use std::collections::{HashMap, VecDeque};
use std::fs::File;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use zonemeta_client::{Client, Completion, Options};
use zonemeta_protocol::limits::validate_range;
use zonemeta_protocol::{
    BucketInfo, BucketLayout, BucketOptions, BucketUpdate, Error, ErrorCode, Feature, Mutation, Operation,
    Output, Timestamp, WriteTarget,
};

use super::floors::{ImportFloors, Source, SourceArguments};
use super::format::{Bucket, Header, Line, LineReader, Object, encode_creation_token};
use super::outcomes::RequestExpiry;
use super::progress::Progress;
use super::range::{RangeArguments, RangeFilter};
use super::restorability::{HoldChecker, read_final_time};
use super::retention::extend_retention;
use super::retirement::record_source;
use super::{DEFAULT_TIMEOUT, RETRY_DELAY, is_transient, repeat_request};
use crate::catalog::{fetch_bucket, fetch_entry};
use crate::output::{print_json, print_line, print_notice};
use crate::session::Session;

/// The size of the lines from the oldest unfinished one on.
const MAX_WINDOW_BYTES: usize = 32 << 20;
/// A key commits one version per round trip, so a longer queue would time out on a slow disk.
const MAX_IN_FLIGHT_PER_KEY: u8 = 64;

#[derive(clap::Args)]
pub struct ImportArguments {
    /// The file to read, or - for standard input
    file: PathBuf,
    /// Skip the lines before this one, to continue an interrupted import
    #[arg(long, value_name = "LINE", default_value_t = 1)]
    start_line: u64,
    /// Writes in flight. Lower it to leave more capacity to other clients
    #[arg(long, value_name = "COUNT", default_value_t = 4096, value_parser = clap::value_parser!(u16).range(1..=32768))]
    concurrency: u16,
    /// Also restore versions that may have been deleted here
    #[arg(long)]
    restore_deleted: bool,
    /// State that every location still holds its bytes, although no garbage hold has kept them
    #[arg(long)]
    assume_bytes_exist: bool,
    /// Accept a file of `admin salvage`, whose records may have been replaced or deleted
    #[arg(long)]
    accept_outdated: bool,
    #[command(flatten)]
    source: SourceArguments,
    #[command(flatten)]
    range: RangeArguments,
}

pub async fn import_objects(session: &Session, arguments: ImportArguments) -> Result<()> {
    let timeout = session.timeout.unwrap_or(DEFAULT_TIMEOUT);
    let (final_time, input): (_, Box<dyn io::Read + Send>) = match &*arguments.file {
        path if path == Path::new("-") => (None, Box::new(io::stdin())),
        path => {
            let file = File::open(path).with_context(|| format!("cannot open {path:?}"))?;
            (read_final_time(&file), Box::new(file))
        }
    };
    let is_stream = !arguments.file.is_file();
    let (sender, completions) = mpsc::unbounded_channel();
    let current_bucket = watch::Sender::default();
    tokio::spawn(extend_retention(session.client.clone(), current_bucket.subscribe()));
    let client = session.client.with_timeout(timeout);
    let placement = repeat_request(timeout, async || client.get_placement(None).await).await?;
    let mut importer = Importer {
        request_expiry: RequestExpiry::fetch(&client, timeout, None).await?,
        foreign_layouts: HashMap::new(),
        is_partition: false,
        has_header: false,
        cluster_version: placement.cluster_version,
        client,
        options: Options::with_timeout(timeout),
        restore_deleted: arguments.restore_deleted,
        filter: RangeFilter::new(
            session.client.with_timeout(timeout),
            Options::with_timeout(timeout),
            arguments.range.clone(),
        )
        .await?,
        floors: ImportFloors::new(session, &arguments.source)?,
        hold_checker: HoldChecker { session: session.clone(), arguments: arguments.source.clone() },
        checked_header: None,
        final_time,
        latest_request_time: Timestamp::default(),
        creation_tokens: HashMap::new(),
        skipped_buckets: HashMap::new(),
        newest_marker: None,
        current_bucket,
        sender,
        completions,
        window: VecDeque::new(),
        window_bytes: 0,
        in_flight_count: 0,
        key_counts: vec![0; 1 << u16::BITS],
        next_line: arguments.start_line,
        imported_count: 0,
        skipped_count: 0,
        refused_count: 0,
        first_refused_line: u64::MAX,
        finished_at: Instant::now(),
        progress: Progress::new(0),
    };
    // Parsing has its own thread, and the client runs on this one.
    let (importer, result) = tokio::task::spawn_blocking(move || {
        let result =
            importer.import_lines(LineReader::new(BufReader::with_capacity(1 << 20, input)), &arguments);
        let result = importer.wait_for_window(0, 0).and(result);
        let result = result.and_then(|()| importer.expire_later_requests(is_stream));
        (importer, result)
    })
    .await?;
    let Importer { imported_count, skipped_count, refused_count, .. } = importer;
    result.inspect_err(|_| {
        print_notice(format_args!(
            "The import is incomplete; continue it with --start-line {}.",
            importer.find_resume_line()
        ))
    })?;
    if let Some(header) = &importer.checked_header {
        let result = importer.hold_checker.check_export(header, importer.final_time).await;
        result.inspect_err(|_| {
            print_notice(format_args!(
                "Imported {imported_count} objects, but cannot confirm that their bytes exist."
            ))
        })?;
    }
    if let Some(filter) = &importer.filter {
        let result = filter.check_buckets();
        result.inspect_err(|_| print_notice(format_args!("Imported {imported_count} objects")))?;
    }
    if refused_count > 0 {
        let message = format!(
            "imported {imported_count} objects, skipped {skipped_count}, and refused {refused_count} that may have \
             been deleted and their bytes collected; pass --restore-deleted if their locations hold their bytes. \
             {}",
            zonemeta_protocol::UNRECORDED_DELETES_NOTE
        );
        return Err(Error::new(ErrorCode::PreconditionFailed, message).into());
    }
    if session.is_json {
        return print_json(
            &serde_json::json!({ "imported_count": imported_count, "skipped_count": skipped_count }),
        );
    }
    print_line(format_args!(
        "Imported {imported_count} objects; skipped {skipped_count} that were present or superseded"
    ))
}

struct PendingLine {
    line_number: u64,
    size_bytes: usize,
    key_hash: usize,
    /// `None` once it is finished.
    operation: Option<Operation>,
    /// Follows `operation`, and imports the delete marker above its version again. A lifecycle rule can have removed that
    /// while it was the key's only version, and `restore_deleted` ignores its tombstone.
    marker_import: Option<Box<Operation>>,
    is_counted: bool,
}

struct Importer {
    client: Client,
    options: Options,
    restore_deleted: bool,
    /// As of the start of the import.
    request_expiry: Option<RequestExpiry>,
    /// By name: the buckets that receive the objects of another bucket.
    foreign_layouts: HashMap<String, BucketLayout>,
    cluster_version: u32,
    /// Whether zonemeta has written the file, so that its records have had request IDs.
    has_header: bool,
    /// Whether the file is the export of a partition.
    is_partition: bool,
    filter: Option<RangeFilter>,
    floors: ImportFloors,
    hold_checker: HoldChecker,
    /// The header whose hold must last until the import ends.
    checked_header: Option<Header>,
    /// The `restorable_until` of the `end` line.
    final_time: Option<Timestamp>,
    /// That of the `end` line, once it is read.
    latest_request_time: Timestamp,
    /// Without a `filter`, the bucket that each name had at its `bucket` line, or else at its first object.
    creation_tokens: HashMap<String, u64>,
    /// Each `bucket` line before `--start-line`. The name may have another bucket by now.
    skipped_buckets: HashMap<String, Bucket>,
    /// With `restore_deleted`: the newest delete marker among the adjacent lines of the latest key.
    newest_marker: Option<Object>,
    /// That of the latest `object` line.
    current_bucket: watch::Sender<String>,
    sender: mpsc::UnboundedSender<Completion>,
    completions: mpsc::UnboundedReceiver<Completion>,
    /// In file order. The first is unfinished.
    window: VecDeque<PendingLine>,
    window_bytes: usize,
    in_flight_count: usize,
    /// The number of unfinished lines, by 16-bit hash of their key.
    key_counts: Vec<u8>,
    /// The first line that has not been started.
    next_line: u64,
    imported_count: u64,
    skipped_count: u64,
    /// The lines whose bytes may have been collected.
    refused_count: u64,
    /// A continuation must start at or before this line, so that its exit code reports the refusal.
    first_refused_line: u64,
    /// When a write last succeeded.
    finished_at: Instant,
    progress: Progress,
}

impl Importer {
    fn import_lines(
        &mut self,
        mut reader: LineReader<impl BufRead>,
        arguments: &ImportArguments,
    ) -> Result<()> {
        let mut previous_bucket: Option<Bucket> = None;
        while let Some(line) = reader.read_line()? {
            let line_number = reader.line_number;
            self.check_hold(&line, arguments)?;
            if let Line::Header(header) = &line {
                self.floors.record_header(header.source.as_ref())?;
                self.is_partition = header.partition.is_some();
                self.has_header = true;
                header.source.iter().try_for_each(|source| self.record_foreign_source(source, arguments))?;
            }
            if let Line::Bucket(bucket) = &line
                && previous_bucket
                    .replace(bucket.clone())
                    .is_some_and(|previous| turns_on_versioning(&previous, bucket))
                && line_number >= arguments.start_line
                && self.filter.is_none()
            {
                self.turn_on_versioning(&bucket.name)
                    .map_err(|error| add_line_context(line_number, error))?;
            }
            if let (Some(filter), Line::Bucket(bucket)) = (&mut self.filter, &line) {
                filter.record_bucket(bucket);
            }
            if let (true, Line::Object(object)) = (self.restore_deleted, &line)
                && !self.newest_marker.as_ref().is_some_and(|marker| {
                    (&marker.bucket, &marker.key) == (&object.bucket, &object.key)
                        && marker.version > object.version
                })
            {
                self.newest_marker = object.is_delete_marker.then(|| object.clone());
            }
            match line {
                Line::Bucket(bucket) if line_number < arguments.start_line => {
                    self.skipped_buckets.insert(bucket.name.clone(), bucket);
                    continue;
                }
                _ if line_number < arguments.start_line => continue,
                Line::Header(_) | Line::End { .. } => {}
                Line::Bucket(_) if self.filter.is_some() => {}
                Line::Bucket(bucket) => {
                    self.prepare_bucket(bucket).map_err(|error| add_line_context(line_number, error))?
                }
                Line::Object(object) => {
                    let result = self.select_bucket(line_number, &object);
                    if let Some(creation_token) =
                        result.map_err(|error| add_line_context(line_number, error))?
                    {
                        self.wait_for_window(usize::from(arguments.concurrency) - 1, MAX_WINDOW_BYTES)?;
                        self.submit_object(line_number, reader.get_raw_line().len(), creation_token, object)?;
                    }
                }
            }
            self.next_line = line_number + 1;
        }
        ensure!(reader.line_number > 0, "the file is empty; expected JSON Lines");
        validate_range("--start-line", arguments.start_line, 0, reader.line_number + 1)
            .inspect_err(|_| self.next_line = 1)?;
        ensure!(
            reader.header.is_none() || reader.has_ended,
            "the file ends at line {} without an `end` line, so the export is incomplete",
            reader.line_number
        );
        Ok(())
    }

    fn record_foreign_source(&self, source: &Source, arguments: &ImportArguments) -> Result<()> {
        let session = &self.hold_checker.session;
        Handle::current().block_on(repeat_request(self.options.timeout, async || {
            if source.cluster_id != session.fetch_cluster_id().await? {
                record_source(session, &source.apply_arguments(&arguments.source)?).await?;
                print_notice(
                    "Run `zonemeta admin holds retire-source` before a collector deletes imported bytes. The source's \
                     backups and exports name them too.",
                );
            }
            anyhow::Ok(())
        }))
    }

    /// Below cluster version 8, a node of an earlier release can lead a shard, now or after a rollback. It would answer
    /// `not_committed` for the request IDs of a bucket that is not in the catalog.
    fn check_cluster_version(&self, line: &Bucket) -> Result<()> {
        if !self.has_header || Feature::SafeRestores.is_enabled(self.cluster_version) {
            return Ok(());
        }
        let entry = Handle::current().block_on(fetch_entry(&self.client, self.options, line.name.clone()))?;
        let mut buckets = entry.current.iter().chain(&entry.deleted);
        if !buckets.any(|bucket| line.creation_token == Some(encode_creation_token(bucket))) {
            Feature::SafeRestores.check_enabled(
                self.cluster_version,
                "the import of a bucket that this cluster's catalog lacks",
            )?;
        }
        Ok(())
    }

    fn prepare_bucket(&mut self, line: Bucket) -> Result<()> {
        self.check_cluster_version(&line)?;
        let (name, exported_token) = (line.name.clone(), line.creation_token.clone());
        let (bucket, are_requests_expired) = Handle::current().block_on(create_bucket(
            &self.client,
            self.options,
            &mut self.floors,
            self.is_partition,
            line,
        ))?;
        if exported_token != Some(encode_creation_token(&bucket)) {
            self.foreign_layouts.insert(name.clone(), bucket.layout);
            if !are_requests_expired {
                self.expire_requests(self.request_expiry, bucket.layout)?;
            }
        }
        self.creation_tokens.insert(name, bucket.creation_token);
        Ok(())
    }

    fn expire_requests(&self, expiry: Option<RequestExpiry>, layout: BucketLayout) -> Result<()> {
        let Some(expiry) = expiry else { return Ok(()) };
        Handle::current().block_on(expiry.expire_requests(&self.client, self.options.timeout, layout))
    }

    /// The source can have request IDs from after the start of the import: a caller's clock was ahead, or the export is behind
    /// a pipe.
    fn expire_later_requests(&self, is_stream: bool) -> Result<()> {
        let time = self.latest_request_time;
        if !is_stream && self.request_expiry.is_none_or(|expiry| time < expiry.time) {
            return Ok(());
        }
        let mut layouts = Vec::from_iter(self.foreign_layouts.values().copied());
        for line in self
            .skipped_buckets
            .values()
            .filter(|line| !self.creation_tokens.contains_key(&line.name) && self.filter.is_none())
        {
            let entry =
                Handle::current().block_on(fetch_entry(&self.client, self.options, line.name.clone()))?;
            let foreign =
                entry.current.filter(|bucket| line.creation_token != Some(encode_creation_token(bucket)));
            layouts.extend(foreign.map(|bucket| bucket.layout));
        }
        if layouts.is_empty() {
            return Ok(());
        }
        let max_time = (!is_stream).then_some(Timestamp(time.0 + 1));
        let expiry = Handle::current().block_on(RequestExpiry::fetch_after(
            &self.client,
            self.options.timeout,
            time,
            max_time,
        ))?;
        layouts.into_iter().try_for_each(|layout| self.expire_requests(expiry, layout))
    }

    /// Changes no bucket that has replaced the one with the earlier lines.
    fn turn_on_versioning(&self, name: &str) -> Result<()> {
        Handle::current().block_on(async {
            let current = fetch_bucket(&self.client, self.options, name).await?;
            if self.creation_tokens.get(name).is_some_and(|&token| token != current.creation_token) {
                return Err(Error::new(
                    ErrorCode::NoSuchBucket,
                    format!("bucket {name:?} was deleted during the import"),
                )
                .into());
            }
            let update = BucketUpdate { versioning: Some(true), ..Default::default() };
            self.client
                .execute(Operation::UpdateBucket { bucket: name.to_owned(), update }, self.options)
                .await?;
            Ok(())
        })
    }

    /// Also sees the lines before `--start-line`.
    fn check_hold(&mut self, line: &Line, arguments: &ImportArguments) -> Result<()> {
        match line {
            Line::Header(header) if header.is_possibly_outdated && !arguments.accept_outdated => {
                let message = "the file was salvaged, so its records may have been replaced or deleted; pass --accept-outdated";
                return Err(Error::new(ErrorCode::PreconditionFailed, message).into());
            }
            Line::Header(header) if !arguments.assume_bytes_exist => {
                Handle::current().block_on(self.hold_checker.check_export(header, self.final_time))?;
                self.checked_header = Some(header.clone());
            }
            Line::End { restorable_until, latest_request_time, .. } => {
                (self.final_time, self.latest_request_time) =
                    (*restorable_until, latest_request_time.unwrap_or_default());
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns the `creation_token` of the bucket that must receive `object`, or `None` if the filter excludes it.
    /// Can block at the first object of each bucket.
    fn select_bucket(&mut self, line_number: u64, object: &Object) -> Result<Option<u64>> {
        let name = &object.bucket;
        if let Some(filter) = &mut self.filter {
            return Handle::current().block_on(filter.select_key(line_number, name, &object.key));
        }
        if !self.creation_tokens.contains_key(name) {
            let bucket = Handle::current().block_on(fetch_bucket(&self.client, self.options, name))?;
            let line = self.skipped_buckets.get(name);
            line.map_or(Ok(()), |line| self.check_cluster_version(line))?;
            check_versioning(name, &bucket, line.is_some_and(|line| line.versioning))?;
            if line.is_none_or(|line| line.creation_token != Some(encode_creation_token(&bucket))) {
                self.foreign_layouts.insert(name.clone(), bucket.layout);
                self.expire_requests(self.request_expiry, bucket.layout)?;
            }
            self.creation_tokens.insert(name.clone(), bucket.creation_token);
        }
        Ok(Some(self.creation_tokens[name]))
    }

    fn submit_object(
        &mut self,
        line_number: u64,
        size_bytes: usize,
        creation_token: u64,
        object: Object,
    ) -> Result<()> {
        if self.floors.needs_later_epoch(object.get_revision()) {
            let result = Handle::current().block_on(self.floors.prepare_revision(object.get_revision()));
            result.map_err(|error| add_line_context(line_number, error))?;
        }
        let Object { bucket, key, .. } = &object;
        if *self.current_bucket.borrow() != *bucket {
            self.current_bucket.send_replace(bucket.clone());
        }
        let key_hash = usize::from(BuildHasherDefault::<DefaultHasher>::new().hash_one((bucket, key)) as u16);
        while self.key_counts[key_hash] >= MAX_IN_FLIGHT_PER_KEY {
            self.wait_for_window(self.in_flight_count - 1, MAX_WINDOW_BYTES)?;
        }
        self.key_counts[key_hash] += 1;
        let marker = self.newest_marker.as_ref().filter(|_| !object.is_delete_marker);
        let marker_import = marker.map(|marker| Box::new(self.build_import(creation_token, marker.clone())));
        let operation = self.build_import(creation_token, object);
        self.client.submit(operation.clone(), self.options, line_number, &self.sender);
        self.window.push_back(PendingLine {
            line_number,
            size_bytes,
            key_hash,
            operation: Some(operation),
            marker_import,
            is_counted: false,
        });
        self.window_bytes += size_bytes;
        self.in_flight_count += 1;
        Ok(())
    }

    fn build_import(&self, creation_token: u64, mut object: Object) -> Operation {
        object.relocated_bytes.take_if(|_| !Feature::SafeEdits.is_enabled(self.cluster_version));
        let (bucket, key, version) = object.into_import(self.restore_deleted);
        let (target, mutation) = (WriteTarget::new(bucket, key), Box::new(Mutation::Import(version.into())));
        Operation::WriteToBucket { creation_token, target, mutation }
    }

    /// After a failure, waits for all writes. Then repeats those that failed, or returns the earliest line's error.
    fn wait_for_window(&mut self, max_count: usize, max_bytes: usize) -> Result<()> {
        let mut failures = Vec::new();
        while self.in_flight_count > max_count || (self.in_flight_count > 0 && self.window_bytes > max_bytes)
        {
            self.receive_completion(&mut failures);
            if !failures.is_empty() {
                while self.in_flight_count > 0 {
                    self.receive_completion(&mut failures);
                }
                self.repeat_lines(std::mem::take(&mut failures))?;
            }
        }
        Ok(())
    }

    fn receive_completion(&mut self, failures: &mut Vec<(u64, Error)>) {
        let Completion { tag, result, .. } =
            self.completions.blocking_recv().expect("the importer holds a sender");
        self.in_flight_count -= 1;
        let index = self.find_window_index(tag);
        match result {
            Ok(_) if self.window[index].is_counted => {}
            Ok(Output::Imported(imported)) if imported.is_imported => self.imported_count += 1,
            Ok(_) => self.skipped_count += 1,
            Err(error) if error.code == ErrorCode::PreconditionFailed => {
                print_notice(format_args!(
                    "Refused line {tag}: it may have been deleted, or its bytes may have been collected."
                ));
                self.refused_count += 1;
                self.first_refused_line = self.first_refused_line.min(tag);
            }
            Err(error) if error.code == ErrorCode::NoSuchBucket => {
                let message = "its bucket was deleted during the import; no later bucket of that name received an object";
                return failures.push((tag, Error::new(error.code, message)));
            }
            Err(error) => return failures.push((tag, error)),
        }
        let line = &mut self.window[index];
        let Some(operation) = line.marker_import.take() else { return self.finish_line(tag) };
        self.client.submit(Operation::clone(&operation), self.options, tag, &self.sender);
        (line.operation, line.is_counted) = (Some(*operation), true);
        self.in_flight_count += 1;
    }

    /// The client's retry budget can end an operation long before its timeout.
    fn repeat_lines(&mut self, failures: Vec<(u64, Error)>) -> Result<()> {
        let is_stalled = self.finished_at.elapsed() >= self.options.timeout;
        let permanent = failures.iter().filter(|(_, error)| is_stalled || !is_transient(error));
        if let Some((line_number, error)) = permanent.min_by_key(|(line_number, _)| line_number) {
            return Err(add_line_context(*line_number, error.clone().into()));
        }
        std::thread::sleep(RETRY_DELAY);
        for (line_number, _) in failures {
            let operation = self.window[self.find_window_index(line_number)].operation.clone();
            self.client.submit(
                operation.expect("the line is unfinished"),
                self.options,
                line_number,
                &self.sender,
            );
            self.in_flight_count += 1;
        }
        Ok(())
    }

    fn finish_line(&mut self, line_number: u64) {
        let index = self.find_window_index(line_number);
        self.window[index].operation = None;
        self.key_counts[self.window[index].key_hash] -= 1;
        self.finished_at = Instant::now();
        while let Some(line) = self.window.pop_front_if(|line| line.operation.is_none()) {
            self.window_bytes -= line.size_bytes;
        }
        let resume_line = self.find_resume_line();
        self.progress.print_if_due(
            self.imported_count + self.skipped_count,
            format_args!("complete before line {resume_line}"),
        );
    }

    fn find_window_index(&self, line_number: u64) -> usize {
        self.window.partition_point(|line| line.line_number < line_number)
    }

    fn find_resume_line(&self) -> u64 {
        let unfinished_line = self.window.front().map_or(self.next_line, |line| line.line_number);
        let refused_bucket_line = self.filter.as_ref().map_or(u64::MAX, |filter| filter.first_refused_line);
        unfinished_line.min(self.first_refused_line).min(refused_bucket_line)
    }
}

/// Keeps an operation's error code, which decides the exit code. An import can be repeated, so no request ID is needed.
fn add_line_context(line_number: u64, error: anyhow::Error) -> anyhow::Error {
    match error.downcast::<Error>() {
        Ok(error) => Error::new(error.code, format!("line {line_number}: {}", error.message)).into(),
        Err(error) => error.context(format!("line {line_number}")),
    }
}

/// Whether an export wrote `line` because versioning was turned on while it read the bucket of `previous`.
fn turns_on_versioning(previous: &Bucket, line: &Bucket) -> bool {
    line.versioning
        && line.creation_token.is_some()
        && *previous == Bucket { versioning: false, ..line.clone() }
}

/// Versioning may have been turned on since the export, but a history needs it.
fn check_versioning(name: &str, bucket: &BucketInfo, versioning: bool) -> Result<()> {
    ensure!(
        bucket.is_versioned || !versioning,
        "bucket {name:?} exists with versioning={}; expected {versioning}",
        bucket.is_versioned
    );
    Ok(())
}

/// Returns the bucket whose options it has checked, and whether its creation has just expired the earlier request IDs.
async fn create_bucket(
    client: &Client,
    call_options: Options,
    floors: &mut ImportFloors,
    is_partition: bool,
    Bucket { name, stripe_count, stripe_depth, versioning, version_floor, creation_token }: Bucket,
) -> Result<(BucketInfo, bool)> {
    let current = fetch_entry(client, call_options, name.clone()).await?.current;
    let is_exported_bucket =
        current.is_some_and(|bucket| Some(encode_creation_token(&bucket)) == creation_token);
    let version_floor = if is_exported_bucket { 0 } else { floors.prepare_floor(version_floor).await? };
    let options = BucketOptions {
        versioning,
        version_floor,
        stripe_depth: stripe_depth.unwrap_or(0),
        is_restored: true,
        ..Default::default()
    };
    let creation = Operation::CreateBucket { bucket: name.clone(), stripe_count, options };
    let result = client.execute(creation, call_options).await;
    let are_requests_expired = result.is_ok();
    let mut existing = match result {
        Ok(_) | Err(Error { code: ErrorCode::BucketExists, .. }) => {
            fetch_bucket(client, call_options, &name).await?
        }
        // This code replaces `bucket_exists` while a copy of the request is unanswered.
        Err(error) if error.code == ErrorCode::OutcomeUnknown => {
            fetch_bucket(client, call_options, &name).await.or(Err(error))?
        }
        Err(error) => return Err(error.into()),
    };
    if versioning && !existing.is_versioned && is_partition && existing.version_base >= version_floor {
        // The export of another partition can have created it before the source's versioning was turned on.
        let update = BucketUpdate { versioning: Some(true), ..Default::default() };
        client.execute(Operation::UpdateBucket { bucket: name.clone(), update }, call_options).await?;
        existing.is_versioned = true;
    }
    check_versioning(&name, &existing, versioning)?;
    if existing.version_base < version_floor && !floors.is_floor_passed(version_floor) {
        print_notice(format_args!(
            "Bucket {name} exists with a lower version_floor, so keys that the file lacks keep this cluster's versions."
        ));
    }
    Ok((existing, are_requests_expired))
}
