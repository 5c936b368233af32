//! `zonemeta admin salvage`: writes the records of a stopped node as an export that is marked as possibly outdated.

use std::collections::BTreeMap;
use std::fs::OpenOptions;
use std::io::{BufWriter, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use zonemeta_protocol::{BucketId, CatalogEntry, RecoveryEpoch};
use zonemeta_server::SalvageSource;
use zonemeta_storage::OsFileSystem;

use super::export::{SourceBucket, build_bucket_line};
use super::floors::Source;
use super::format::{Bucket, FORMAT_VERSION, Header, Line, Object};
use super::read_wall_clock;
use crate::output::{escape_message, print_json, print_line, print_notice};

#[derive(clap::Args)]
pub struct SalvageArguments {
    /// A data directory, one of its disk-ID directories, or a file in its directory `superseded`
    source: PathBuf,
    /// The export to create
    file: PathBuf,
    /// Also apply the log entries whose commit is not recorded. Each was either acknowledged or never took effect
    #[arg(long)]
    include_unconfirmed: bool,
}

pub fn salvage_objects(arguments: &SalvageArguments, is_json: bool) -> Result<()> {
    let mut source = SalvageSource::open(&arguments.source, arguments.include_unconfirmed)
        .with_context(|| format!("cannot salvage {:?}", arguments.source))?;
    let path = &arguments.file;
    let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path);
    let mut writer = BufWriter::new(file.with_context(|| format!("cannot create {path:?}"))?);
    let object_count =
        write_export(&mut source, &mut writer).with_context(|| format!("{path:?} is incomplete"))?;
    let sync_result =
        writer.flush().and_then(|()| writer.get_ref().sync_all()).and_then(|()| OsFileSystem.sync_name(path));
    sync_result.with_context(|| format!("cannot write {path:?}"))?;

    print_report(arguments, &source, object_count, is_json)?;
    let table_count = source.unlisted_table_count;
    ensure!(
        table_count == 0,
        "{path:?} is valid, but omits the rows of {table_count} table files that no readable manifest lists; salvage another replica too"
    );
    Ok(())
}

fn print_report(
    arguments: &SalvageArguments,
    source: &SalvageSource,
    object_count: u64,
    is_json: bool,
) -> Result<()> {
    let report = source.salvage.report;
    if is_json {
        return print_json(&serde_json::json!({
            "object_count": object_count,
            "log_gap_count": report.log_gap_count,
            "damaged_range_count": report.damaged_range_count,
            "unconfirmed_entry_count": report.unconfirmed_entry_count,
            "unlisted_table_count": source.unlisted_table_count,
            "problems": source.problems,
        }));
    }
    source
        .problems
        .iter()
        .for_each(|problem| print_notice(format_args!("warning: {}", escape_message(problem))));
    print_line(format_args!(
        "Salvaged {object_count} objects, which may be outdated. Skipped {} gaps of the log and {} damaged key ranges. {} \
         unconfirmed log entries {}.",
        report.log_gap_count,
        report.damaged_range_count,
        report.unconfirmed_entry_count,
        if arguments.include_unconfirmed { "are included" } else { "need --include-unconfirmed" }
    ))
}

/// Returns the number of objects.
fn write_export(source: &mut SalvageSource, writer: &mut impl Write) -> Result<u64> {
    let mut write_line = |line: Line| {
        serde_json::to_writer(&mut *writer, &line)?;
        anyhow::Ok(writer.write_all(b"\n")?)
    };
    write_line(Line::Header(Header {
        partition: None,
        format_version: FORMAT_VERSION,
        started_at: read_wall_clock(),
        buckets: Vec::new(),
        hold: None,
        source: source.cluster_id.map(Source::new),
        is_possibly_outdated: true,
    }))?;
    let (buckets, mut object_count) = (describe_buckets(source)?, 0);
    buckets.values().try_for_each(|bucket| write_line(Line::Bucket(bucket.clone())))?;
    source.salvage.visit_versions(|bucket_id, version| {
        let bucket = buckets.get(&bucket_id).context("a read error has passed; repeat the command")?;
        object_count += 1;
        write_line(Line::Object(Object::new(bucket.name.clone(), version, FORMAT_VERSION)))
    })?;
    write_line(Line::End { object_count, restorable_until: None, latest_request_time: None })
        .map(|()| object_count)
}

/// Returns the line of each bucket that has a row. The node's catalog may be older than the rows, so it reads them all.
fn describe_buckets(source: &mut SalvageSource) -> Result<BTreeMap<BucketId, Bucket>> {
    let (mut has_history, mut max_revision) = (BTreeMap::<BucketId, bool>::new(), 0);
    source.salvage.visit_versions(|bucket_id, version| {
        *has_history.entry(bucket_id).or_default() |= !version.is_latest;
        max_revision = max_revision.max(version.record.revision);
        anyhow::Ok(())
    })?;
    let export_floor = RecoveryEpoch::from_version(max_revision).get_versions().end() + 1;
    let describe_entry = |CatalogEntry { name, current, .. }: &CatalogEntry| {
        let bucket = SourceBucket { name: name.clone(), info: current.clone()?, export_floor };
        Some((bucket.info.layout.bucket_id, build_bucket_line(&bucket, true)))
    };
    let mut current_buckets = BTreeMap::from_iter(source.catalog.iter().filter_map(describe_entry));
    let describe_bucket = |(bucket_id, has_history): (BucketId, bool)| {
        let bucket = current_buckets.remove(&bucket_id).unwrap_or_else(|| Bucket {
            name: format!("unknown-bucket-{bucket_id}"),
            stripe_count: None,
            stripe_depth: None,
            versioning: false,
            version_floor: export_floor,
            creation_token: None,
        });
        (bucket_id, Bucket { versioning: bucket.versioning || has_history, ..bucket })
    };
    Ok(has_history.into_iter().map(describe_bucket).collect())
}
