//! Writes buckets and their versions in listing order, so the last line of a file says where to resume.

use std::fs::{File, OpenOptions, TryLockError};
use std::io::{self, BufReader, BufWriter, Seek, SeekFrom, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use tokio::sync::mpsc;
use zonemeta_client::{Client, Options};
use zonemeta_protocol::{
    BucketInfo, ClusterId, Error, ErrorCode, Feature, ListObjects, ListVersions, MAX_PARTITION_COUNT,
    ObjectVersion, Partition, Timestamp, VersionPage,
};
use zonemeta_storage::OsFileSystem;

use super::floors::{Source, fetch_export_floor};
use super::format::{
    Bucket, FORMAT_VERSION, HOLD_FORMAT_VERSION, Header, Line, LineReader, MIN_FORMAT_VERSION, Object,
    PREVIOUS_FORMAT_VERSION, encode_creation_token,
};
use super::hold::ExportHold;
use super::outcomes::fetch_latest_request_time;
use super::progress::Progress;
use super::{DEFAULT_TIMEOUT, RETRY_DELAY, get_error_code, is_transient, read_wall_clock, repeat_request};
use crate::catalog::list_buckets;
use crate::holds::parse_hold_duration;
use crate::output::{OutputError, format_json, print_notice};
use crate::session::Session;

/// Pages of up to 4 MiB between the listing and the writer.
const QUEUED_PAGE_COUNT: usize = 4;
const BUFFER_BYTES: usize = 1 << 20;

#[derive(clap::Args)]
pub struct ExportArguments {
    /// The file to create, or - for standard output
    file: PathBuf,
    /// Export only this bucket. Repeatable
    #[arg(long = "bucket", value_name = "BUCKET", conflicts_with = "resume")]
    buckets: Vec<String>,
    /// Export only this result of `zonemeta partitions`, in no order. Several processes can share an export that way
    #[arg(long, conflicts_with_all = ["buckets", "resume"])]
    partition: Option<String>,
    /// Continue an interrupted export in FILE
    #[arg(long)]
    resume: bool,
    /// Keep the exported bytes from being collected for this long after the export ends or is interrupted
    #[arg(long, value_name = "DURATION", default_value = "24h", value_parser = parse_hold_duration, conflicts_with = "resume")]
    hold: u64,
    /// Hold no garbage. An import then needs --assume-bytes-exist
    #[arg(long, conflicts_with_all = ["hold", "resume"])]
    no_hold: bool,
}

pub(super) struct SourceBucket {
    pub name: String,
    pub info: BucketInfo,
    pub export_floor: u64,
}

/// What a file holds already.
#[derive(Clone, Default)]
struct ResumePoint {
    size_bytes: u64,
    object_count: u64,
    bucket: String,
    has_bucket_line: bool,
    /// The last key and version of `bucket`.
    last_object: Option<(String, u64)>,
}

pub async fn export_objects(session: &Session, mut arguments: ExportArguments) -> Result<()> {
    let timeout = session.timeout.unwrap_or(DEFAULT_TIMEOUT);
    let client = session.client.with_timeout(timeout);
    if let Some(partition) = &arguments.partition {
        arguments.buckets.extend(Partition::decode(partition)?.bucket.map(|bucket| bucket.name));
        Feature::BulkScans.check_enabled(client.get_placement(None).await?.cluster_version, "--partition")?;
    }
    for bucket in &arguments.buckets {
        client.get_bucket(bucket).await?;
    }
    let buckets = list_source_buckets(session, Options::with_timeout(timeout)).await?;
    let (sender, receiver) = mpsc::channel(QUEUED_PAGE_COUNT);
    let (file, header, start, hold) = if arguments.resume {
        // A cluster below version 7 writes no source.
        let is_upgraded = Feature::GarbageHolds.is_enabled(client.get_placement(None).await?.cluster_version);
        let cluster_id = if is_upgraded { Some(session.fetch_cluster_id().await?) } else { None };
        let (file, header, start) = reopen_file(&arguments.file, &buckets, cluster_id)
            .with_context(|| format!("cannot resume {:?}", arguments.file))?;
        let hold = match &header.hold {
            Some(record) => Some(ExportHold::resume_hold(&client, timeout, record).await?),
            None => None,
        };
        (Some(file), header, start, hold)
    } else {
        let file = create_file(&arguments.file)?;
        let result = start_export(session, &client, timeout, &arguments).await;
        if result.is_err() && file.is_some() {
            std::fs::remove_file(&arguments.file)?;
        }
        let (header, hold) = result?;
        sender.send(vec![Line::Header(header.clone())]).await?;
        (file, header, ResumePoint::default(), hold)
    };
    if file.is_some() {
        OsFileSystem.sync_name(&arguments.file)?;
    }
    let writer = tokio::task::spawn_blocking(move || write_lines(file, receiver));
    let progress = Progress::new(start.object_count);
    let result = Exporter {
        client,
        timeout,
        sender,
        progress,
        object_count: start.object_count,
        format_version: header.format_version,
        latest_request_time: None,
    }
    .finish_export(buckets, &header, start, hold)
    .await;
    match writer.await? {
        Err(error) if arguments.file == Path::new("-") => return Err(OutputError(error).into()),
        written => written.with_context(|| format!("cannot write {:?}", arguments.file))?,
    }
    let (object_count, restorable_until) = result.inspect_err(|error| {
        if error.downcast_ref().is_none_or(|error: &Error| error.code != ErrorCode::PreconditionFailed) {
            let remedy = if header.partition.is_some() {
                "repeat it with a new file"
            } else {
                "continue it with --resume"
            };
            print_notice(format_args!("The export is incomplete; {remedy}."));
        }
    })?;
    match restorable_until {
        Some(time) => print_notice(format_args!("Exported {object_count} objects, restorable until {time}")),
        None => print_notice(format_args!(
            "Exported {object_count} objects without a garbage hold. A collector may delete their bytes, so an \
             import needs --assume-bytes-exist."
        )),
    }
    Ok(())
}

/// Returns the header of a new export, once its hold has started.
async fn start_export(
    session: &Session,
    client: &Client,
    timeout: Duration,
    arguments: &ExportArguments,
) -> Result<(Header, Option<ExportHold>)> {
    let (started_at, buckets) = (read_wall_clock(), arguments.buckets.clone());
    // Until `admin upgrade`, the cluster can return to a release that reads only the older format.
    let cluster_version = client.get_placement(None).await?.cluster_version;
    let is_upgraded = Feature::GarbageHolds.is_enabled(cluster_version);
    let format_version = match is_upgraded {
        true if Feature::SafeRestores.is_enabled(cluster_version) => FORMAT_VERSION,
        true => HOLD_FORMAT_VERSION,
        false => PREVIOUS_FORMAT_VERSION,
    };
    let mut hold = None;
    if is_upgraded && !arguments.no_hold {
        hold = ExportHold::create_hold(client, timeout, arguments.hold, &buckets).await?;
    }
    if hold.is_none() && !arguments.no_hold {
        let requirement = if is_upgraded { "the read-write role" } else { "`zonemeta admin upgrade`" };
        print_notice(format_args!("The export holds no garbage, because that needs {requirement}."));
    }
    let source = if is_upgraded { Some(Source::fetch(session).await?) } else { None };
    Ok((
        Header {
            is_possibly_outdated: false,
            format_version,
            started_at,
            buckets,
            partition: arguments.partition.clone(),
            source,
            hold: hold.as_ref().map(ExportHold::build_record),
        },
        hold,
    ))
}

/// Returns all buckets, sorted by name.
async fn list_source_buckets(session: &Session, options: Options) -> Result<Vec<SourceBucket>> {
    let buckets = list_buckets(&session.client, options).await?;
    let export_floor = fetch_export_floor(session, options).await?;
    Ok(buckets.into_iter().map(|(name, info)| SourceBucket { name, info, export_floor }).collect())
}

/// Returns `None` for standard output.
fn create_file(path: &Path) -> Result<Option<File>> {
    let open_file = || OpenOptions::new().write(true).create_new(true).mode(0o600).open(path);
    let file = (path != Path::new("-")).then(open_file).transpose();
    let file =
        file.with_context(|| format!("cannot create {path:?}; to continue an export, pass --resume"))?;
    // A `--resume` that gets the lock first finds no header, and releases it.
    file.iter().try_for_each(File::lock).with_context(|| format!("cannot lock {path:?}"))?;
    Ok(file)
}

pub(super) fn build_bucket_line(
    SourceBucket { name, info, export_floor }: &SourceBucket,
    has_token: bool,
) -> Bucket {
    Bucket {
        name: name.clone(),
        stripe_count: Some(info.layout.stripe_count),
        stripe_depth: Some(info.layout.stripe_depth).filter(|&depth| depth > 0),
        versioning: info.is_versioned,
        version_floor: *export_floor,
        creation_token: has_token.then(|| encode_creation_token(info)),
    }
}

/// After a failed write-back, Linux keeps the pages cached and marks them clean, so no later sync writes them.
fn evict_cached_pages(file: &File) -> io::Result<()> {
    // The advice leaves dirty pages in the cache.
    file.sync_all()?;
    Ok(rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?)
}

/// Removes a partly written last line, and all lines of the last bucket if `buckets` has other properties for that name.
fn reopen_file(
    path: &Path,
    buckets: &[SourceBucket],
    cluster_id: Option<ClusterId>,
) -> Result<(File, Header, ResumePoint)> {
    let mut file = OpenOptions::new().read(true).write(true).open(path)?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another export is still writing it; end that process first"),
        result => result.context("cannot lock it")?,
    }
    evict_cached_pages(&file)?;
    let mut reader = LineReader::new(BufReader::with_capacity(BUFFER_BYTES, &file));
    let (mut start, mut bucket_start, mut has_bucket_changed) =
        (ResumePoint::default(), ResumePoint::default(), false);
    loop {
        let line = reader.read_line();
        if !reader.get_raw_line().ends_with(b"\n") && !reader.has_ended {
            // Without a byte, the error is from the file system.
            line.map(drop)
                .or_else(|error| if reader.get_raw_line().is_empty() { Err(error) } else { Ok(()) })?;
            break;
        }
        match line? {
            Some(Line::Header(header)) => {
                ensure!(
                    header.partition.is_none(),
                    "it is the export of a partition; repeat that with a new file"
                );
                if let Some(source) = header.source.filter(|source| Some(source.cluster_id) != cluster_id) {
                    bail!("it is an export of cluster {}; expected one of this cluster", source.cluster_id);
                }
            }
            Some(Line::Bucket(bucket)) => {
                // A second line of a bucket only turns on its versioning.
                if bucket.name != start.bucket {
                    bucket_start = ResumePoint {
                        bucket: bucket.name.clone(),
                        has_bucket_line: false,
                        last_object: None,
                        ..start
                    };
                    start = ResumePoint { has_bucket_line: true, ..bucket_start.clone() };
                }
                let index = buckets.binary_search_by_key(&&bucket.name, |current| &current.name);
                has_bucket_changed = index.is_ok_and(|index| {
                    build_bucket_line(&buckets[index], bucket.creation_token.is_some()) != bucket
                });
            }
            Some(Line::Object(object)) => start.last_object = Some((object.key, object.version)),
            Some(Line::End { .. }) | None => bail!("the export is complete"),
        }
        (start.object_count, start.size_bytes) = (reader.object_count, reader.size_bytes);
    }
    let start = if has_bucket_changed { bucket_start } else { start };
    ensure!(start.size_bytes > 0, "it has no complete line");
    let header = reader.header.context("it has no header, so `zonemeta export` did not write it")?;
    file.set_len(start.size_bytes)?;
    file.seek(SeekFrom::End(0))?;
    Ok((file, header, start))
}

fn write_lines(file: Option<File>, mut receiver: mpsc::Receiver<Vec<Line>>) -> io::Result<()> {
    let (mut stdout, mut file_writer) = (io::stdout(), file.as_ref());
    let output: &mut dyn Write = file_writer.as_mut().map_or(&mut stdout, |file| file);
    let mut output = BufWriter::with_capacity(BUFFER_BYTES, output);
    while let Some(lines) = receiver.blocking_recv() {
        for line in lines {
            writeln!(output, "{}", format_json(&line))?;
        }
        output.flush()?;
    }
    file.iter().try_for_each(File::sync_all)
}

pub(super) struct Exporter {
    pub client: Client,
    pub timeout: Duration,
    pub sender: mpsc::Sender<Vec<Line>>,
    pub progress: Progress,
    pub object_count: u64,
    pub format_version: u32,
    latest_request_time: Option<Timestamp>,
}

impl Exporter {
    /// Writes all lines after `start`, and renews `hold` meanwhile. Returns the values of the `end` line.
    async fn finish_export(
        mut self,
        buckets: Vec<SourceBucket>,
        header: &Header,
        start: ResumePoint,
        hold: Option<ExportHold>,
    ) -> Result<(u64, Option<Timestamp>)> {
        let export = async {
            self.export_buckets(buckets, header, start).await?;
            if header.format_version > HOLD_FORMAT_VERSION {
                self.read_latest_request_time(header).await
            } else {
                Ok(())
            }
        };
        let restorable_until = match hold {
            None => export.await.map(|()| None)?,
            Some(hold) => {
                tokio::select! {
                    result = export => result?,
                    error = hold.renew_periodically() => return Err(error.into()),
                }
                Some(hold.finish_hold().await?)
            }
        };
        let (object_count, latest_request_time) = (self.object_count, self.latest_request_time);
        self.sender.send(vec![Line::End { object_count, restorable_until, latest_request_time }]).await?;
        Ok((object_count, restorable_until))
    }

    /// Asks only the shards that the export has needed.
    async fn read_latest_request_time(&mut self, header: &Header) -> Result<()> {
        let mut partitions = Vec::from_iter(header.partition.clone());
        let names = header
            .buckets
            .iter()
            .map(|name| Some(&name[..]))
            .chain(header.buckets.is_empty().then_some(None));
        for name in names.filter(|_| header.partition.is_none()) {
            let list_partitions =
                async || self.client.list_partitions(name, MAX_PARTITION_COUNT as u64).await;
            match repeat_request(self.timeout, list_partitions).await {
                Err(error) if get_error_code(&error) == Some(ErrorCode::NoSuchBucket) => {}
                result => partitions.extend(result?),
            }
        }
        self.latest_request_time =
            Some(fetch_latest_request_time(&self.client, self.timeout, &partitions).await?);
        Ok(())
    }

    async fn export_buckets(
        &mut self,
        buckets: Vec<SourceBucket>,
        header: &Header,
        mut start: ResumePoint,
    ) -> Result<()> {
        let buckets = buckets
            .into_iter()
            .filter(|bucket| header.buckets.is_empty() || header.buckets.contains(&bucket.name));
        if let Some(partition) = &header.partition {
            return self.export_partition(partition, buckets).await;
        }
        for bucket in buckets.filter(|bucket| bucket.name >= start.bucket) {
            let last_object = start.last_object.take().filter(|_| bucket.name == start.bucket);
            let line = build_bucket_line(&bucket, header.format_version > MIN_FORMAT_VERSION);
            if bucket.name != start.bucket || !start.has_bucket_line {
                self.sender.send(vec![Line::Bucket(line.clone())]).await?;
            }
            self.export_versions(&bucket, line, last_object).await?;
        }
        Ok(())
    }

    /// Returns `None` if the name of `bucket` now belongs to another bucket, whose versions need not fit its line.
    async fn read_page(
        &self,
        bucket: &SourceBucket,
        request: ListVersions,
    ) -> Result<Option<VersionPage>, Error> {
        let page = self.client.list_versions(request).await?;
        let current = self.client.get_bucket(&bucket.name).await?;
        Ok((current.created_at == bucket.info.created_at).then_some(page))
    }

    async fn export_versions(
        &mut self,
        source: &SourceBucket,
        mut bucket_line: Bucket,
        last_object: Option<(String, u64)>,
    ) -> Result<()> {
        let bucket = &source.name;
        let (start_after, start_after_version) = last_object.unzip();
        let listing = ListObjects {
            bucket: bucket.clone(),
            start_after: start_after.unwrap_or_default(),
            ..ListObjects::default()
        };
        let mut request = ListVersions { listing, start_after_version, include_content: true };
        let mut deadline = Instant::now() + self.timeout;
        loop {
            let page = match self.read_page(source, request.clone()).await {
                // Only an empty bucket can be deleted.
                Err(error) if error.code == ErrorCode::NoSuchBucket => return Ok(()),
                Err(error) if is_transient(&error) && Instant::now() < deadline => {
                    tokio::time::sleep(RETRY_DELAY).await;
                    continue;
                }
                result => result?,
            };
            let Some(page) = page else { return Ok(()) };
            // Shards keep versions before `get_bucket` shows an update, so only the page can tell.
            if !bucket_line.versioning
                && page.versions.iter().any(|version| !version.is_latest || version.is_delete_marker)
            {
                bucket_line.versioning = true;
                self.sender.send(vec![Line::Bucket(bucket_line.clone())]).await?;
            }
            self.object_count += page.versions.len() as u64;
            let build_line = |version: ObjectVersion| {
                Line::Object(Object::new(bucket.clone(), version, self.format_version))
            };
            self.sender.send(page.versions.into_iter().map(build_line).collect()).await?;
            self.progress.print_if_due(self.object_count, format_args!("in bucket {bucket}"));
            let Some(token) = page.next_continuation_token else { return Ok(()) };
            request.listing.continuation_token = Some(token);
            deadline = Instant::now() + self.timeout;
        }
    }
}
