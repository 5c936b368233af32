//! Imports the lines of a file, with a bounded window of writes in flight.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use zonemeta_client::{Client, Completion, Options};
use zonemeta_protocol::{BucketOptions, ErrorCode, Mutation, Operation, Output, WriteTarget};

use super::DEFAULT_TIMEOUT;
use super::format::{Bucket, Line, LineReader, Object};
use super::progress::Progress;
use crate::output::{print_json, print_line, print_notice};
use crate::session::Session;

/// The size of the lines from the oldest unfinished one on.
const MAX_WINDOW_BYTES: usize = 32 << 20;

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
}

pub async fn import_objects(session: &Session, arguments: ImportArguments) -> Result<()> {
    let timeout = session.timeout.unwrap_or(DEFAULT_TIMEOUT);
    let input: Box<dyn io::Read + Send> = match &*arguments.file {
        path if path == Path::new("-") => Box::new(io::stdin()),
        path => Box::new(File::open(path).with_context(|| format!("cannot open {path:?}"))?),
    };
    let (sender, completions) = mpsc::unbounded_channel();
    let mut importer = Importer {
        client: session.client.with_timeout(timeout),
        options: Options::with_timeout(timeout),
        sender,
        completions,
        window: VecDeque::new(),
        window_bytes: 0,
        in_flight_count: 0,
        next_line: arguments.start_line,
        imported_count: 0,
        skipped_count: 0,
        progress: Progress::new(0),
    };
    // Parsing has its own thread, and the client runs on this one.
    let (importer, result) = tokio::task::spawn_blocking(move || {
        let result =
            importer.import_lines(LineReader::new(BufReader::with_capacity(1 << 20, input)), &arguments);
        let result = importer.wait_for_window(0, 0).and(result);
        (importer, result)
    })
    .await?;
    let Importer { imported_count, skipped_count, .. } = importer;
    result.inspect_err(|_| {
        print_notice(format_args!(
            "The import is incomplete; continue it with --start-line {}.",
            importer.find_resume_line()
        ))
    })?;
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
    is_finished: bool,
}

struct Importer {
    client: Client,
    options: Options,
    sender: mpsc::UnboundedSender<Completion>,
    completions: mpsc::UnboundedReceiver<Completion>,
    /// In file order. The first is unfinished.
    window: VecDeque<PendingLine>,
    window_bytes: usize,
    in_flight_count: usize,
    /// The first line that has not been started.
    next_line: u64,
    imported_count: u64,
    skipped_count: u64,
    progress: Progress,
}

impl Importer {
    fn import_lines(
        &mut self,
        mut reader: LineReader<impl BufRead>,
        arguments: &ImportArguments,
    ) -> Result<()> {
        while let Some(line) = reader.read_line()? {
            let line_number = reader.line_number;
            match line {
                _ if line_number < arguments.start_line => continue,
                Line::Header(_) | Line::End { .. } => {}
                Line::Bucket(bucket) => {
                    let result = Handle::current().block_on(create_bucket(&self.client, bucket));
                    result.map_err(|error| name_line(line_number, error))?
                }
                Line::Object(object) => {
                    self.wait_for_window(usize::from(arguments.concurrency) - 1, MAX_WINDOW_BYTES)?;
                    self.submit_object(line_number, reader.get_raw_line().len(), object);
                }
            }
            self.next_line = line_number + 1;
        }
        ensure!(
            reader.header.is_none() || reader.has_ended,
            "the file ends at line {} without an `end` line, so the export is incomplete",
            reader.line_number
        );
        Ok(())
    }

    fn submit_object(&mut self, line_number: u64, size_bytes: usize, object: Object) {
        let (bucket, key, version) = object.into_import();
        let operation =
            Operation::from_mutation(WriteTarget::new(bucket, key), Mutation::Import(Box::new(version)));
        self.client.submit(operation, self.options, line_number, &self.sender);
        self.window.push_back(PendingLine { line_number, size_bytes, is_finished: false });
        self.window_bytes += size_bytes;
        self.in_flight_count += 1;
    }

    /// After a failure, waits for all writes and returns the error of the earliest line.
    fn wait_for_window(&mut self, max_count: usize, max_bytes: usize) -> Result<()> {
        let mut failures = Vec::new();
        while self.in_flight_count > 0
            && (self.in_flight_count > max_count || self.window_bytes > max_bytes || !failures.is_empty())
        {
            let Completion { tag, result, .. } =
                self.completions.blocking_recv().expect("the importer holds a sender");
            self.in_flight_count -= 1;
            match result {
                Ok(output) => self.finish_line(tag, output),
                Err(error) => failures.push((tag, error)),
            }
        }
        let earliest = failures.into_iter().min_by_key(|&(line_number, _)| line_number);
        earliest.map_or(Ok(()), |(line_number, error)| Err(name_line(line_number, error.into())))
    }

    fn finish_line(&mut self, line_number: u64, output: Output) {
        let is_imported = matches!(output, Output::Imported(imported) if imported.is_imported);
        *if is_imported { &mut self.imported_count } else { &mut self.skipped_count } += 1;
        let index = self.window.partition_point(|line| line.line_number < line_number);
        self.window[index].is_finished = true;
        while let Some(line) = self.window.pop_front_if(|line| line.is_finished) {
            self.window_bytes -= line.size_bytes;
        }
        let resume_line = self.find_resume_line();
        self.progress.print_if_due(
            self.imported_count + self.skipped_count,
            format_args!("complete before line {resume_line}"),
        );
    }

    fn find_resume_line(&self) -> u64 {
        self.window.front().map_or(self.next_line, |line| line.line_number)
    }
}

/// Keeps an operation's error code, which decides the exit code. An import can be repeated, so no request ID is needed.
fn name_line(line_number: u64, error: anyhow::Error) -> anyhow::Error {
    match error.downcast::<zonemeta_protocol::Error>() {
        Ok(error) => {
            zonemeta_protocol::Error::new(error.code, format!("line {line_number}: {}", error.message)).into()
        }
        Err(error) => error.context(format!("line {line_number}")),
    }
}

async fn create_bucket(
    client: &Client,
    Bucket { name, stripe_count, versioning, version_floor }: Bucket,
) -> Result<()> {
    match client
        .create_bucket_with_options(&name, stripe_count, BucketOptions { versioning, version_floor })
        .await
    {
        Err(error) if error.code == ErrorCode::BucketExists => {}
        result => return Ok(result?),
    }
    let existing = client.get_bucket(&name).await?;
    ensure!(
        existing.versioning == versioning,
        "bucket {name:?} exists with versioning={}; expected {versioning}",
        existing.versioning
    );
    if existing.version_floor < version_floor {
        print_notice(format_args!(
            "Bucket {name} exists with a lower version_floor, so keys that the file lacks keep this cluster's versions."
        ));
    }
    Ok(())
}
