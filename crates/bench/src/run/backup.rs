//! Runs `zonemeta backup --follow` beside the schedule, and verifies its files afterwards.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Output, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tokio::process::{Child, Command};

use super::cluster::Cluster;
use crate::generator::load::LoadContext;

/// How the command line reaches the run's cluster.
pub struct CommandLine {
    pub program: PathBuf,
    pub arguments: Vec<std::ffi::OsString>,
}

pub(super) struct RunningBackup {
    process: Child,
    /// Removed with the run, because it is about as large as the cluster's records.
    directory: tempfile::TempDir,
    restore: Command,
}

impl CommandLine {
    fn build_command(&self, name: &str, location: &Path, log: File) -> Command {
        let mut command = Command::new(&self.program);
        command.arg(name).arg(location).args(&self.arguments).arg("--json");
        command.stdout(Stdio::piped()).stderr(log).kill_on_drop(true);
        command
    }
}

/// Returns `None` if the workload has no backup.
pub(super) async fn start_backup(
    cluster: &Cluster<'_>,
    context: &LoadContext<'_>,
) -> Result<Option<RunningBackup>> {
    let Some((backup, command_line)) = context.plan.workload.backup.zip(cluster.command_line.as_ref()) else {
        return Ok(None);
    };
    let output_directory = &context.plan.output_directory;
    let (directory, log) =
        (tempfile::tempdir_in(output_directory)?, File::create(output_directory.join("backup.log"))?);
    let mut restore = command_line.build_command("restore", directory.path(), log.try_clone()?);
    restore.arg("--dry-run");
    tokio::time::sleep_until((context.origin + Duration::from_secs_f64(backup.start_s)).into()).await;
    let process = command_line.build_command("backup", directory.path(), log).arg("--follow").spawn()?;
    Ok(Some(RunningBackup { process, directory, restore }))
}

impl RunningBackup {
    /// Lets the scan finish, and returns the command's summary.
    pub async fn finish_backup(mut self) -> Result<Value> {
        let pid =
            self.process.id().and_then(|id| Pid::from_raw(id as i32)).context("the backup has exited")?;
        kill_process(pid, Signal::TERM)?;
        let summary = parse_summary(self.process.wait_with_output().await?)?;
        parse_summary(self.restore.output().await?)?;
        self.directory.close()?;
        Ok(summary)
    }
}

fn parse_summary(output: Output) -> Result<Value> {
    ensure!(
        output.status.success(),
        "the backup or its dry run ended with {}; see backup.log",
        output.status
    );
    Ok(serde_json::from_slice(&output.stdout)?)
}
