//! External programs: system utilities, and the processes that perform cleanup.

use std::env;
use std::ffi::OsStr;
use std::io::{Seek, Write};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::fs::{MemfdFlags, memfd_create};

/// Searches `PATH` and the `sbin` directories, which `PATH` often omits.
pub(crate) fn find_program(name: &str) -> Result<PathBuf> {
    env::split_paths(&env::var_os("PATH").unwrap_or_default())
        .chain(["/usr/sbin", "/sbin"].map(PathBuf::from))
        .map(|directory| directory.join(name))
        .find(|path| path.is_file())
        .with_context(|| format!("the program {name} is not installed"))
}

/// Runs a system utility to completion, with `input` as its standard input, and returns its output.
pub(crate) fn run_program(name: &str, arguments: &[&str], input: &str) -> Result<String> {
    let mut input_file = std::fs::File::from(memfd_create("input", MemfdFlags::CLOEXEC)?);
    input_file.write_all(input.as_bytes())?;
    input_file.rewind()?;
    // In its own process group, the utility does not receive the terminal's SIGINT.
    let output = Command::new(find_program(name)?)
        .args(arguments)
        .stdin(input_file)
        .process_group(0)
        .output()
        .with_context(|| format!("cannot run {name}"))?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{name} {} failed: {}", arguments.join(" "), message.trim());
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

/// Returns a command that runs the shell `script` with the positional parameters added to it.
pub(crate) fn create_shell_command(script: &str) -> Command {
    let mut command = Command::new("/bin/sh");
    command.args(["-c", script, "zonemeta-testbed"]);
    command
}

/// A shell process that runs a script when the guard is dropped or this process terminates.
///
/// Both events close the shell's standard input, so one mechanism covers errors, panics and every
/// signal including SIGKILL, without signal handlers. The shell leads its own process group.
pub(crate) struct CleanupGuard(Child);

impl CleanupGuard {
    pub fn spawn(script: &str, parameters: &[&OsStr]) -> Result<Self> {
        Self::spawn_with_descriptor(script, parameters, Stdio::null())
    }

    /// Keeps `descriptor` open, as the shell's standard output, until the script has finished.
    pub fn spawn_with_descriptor(script: &str, parameters: &[&OsStr], descriptor: Stdio) -> Result<Self> {
        create_shell_command(&format!("trap '' HUP INT TERM; read -r line; {script}"))
            .args(parameters)
            .stdin(Stdio::piped())
            .stdout(descriptor)
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()
            .map(Self)
            .context("cannot start a cleanup process")
    }

    pub fn get_process_group(&self) -> i32 {
        self.0.id() as i32
    }
}

impl Drop for CleanupGuard {
    fn drop(&mut self) {
        // `wait` closes the standard input first.
        let _ = self.0.wait();
    }
}
