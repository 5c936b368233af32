//! Child processes, ports and polling.

use std::ffi::OsStr;
use std::fs;
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use serde_json::Value;
use tokio::net::TcpSocket;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_zonemeta");
/// Detects a hang on a busy machine. It is not a performance target.
pub const TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Polls `check` until it succeeds. Panics with its last error after [`TIMEOUT`].
#[track_caller]
pub fn wait_until<T>(mut check: impl FnMut() -> Result<T, String>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match check() {
            Ok(value) => return value,
            Err(reason) => assert!(Instant::now() < deadline, "timed out after {TIMEOUT:?}: {reason}"),
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// The parent of the nodes' runtime directories, and the shell that removes it when this process exits.
pub static RUNTIME_DIRECTORY: LazyLock<(PathBuf, Child)> = LazyLock::new(|| {
    let path = tempfile::TempDir::with_prefix_in("zonemeta-test-", "/dev/shm").unwrap().keep();
    let mut command = Command::new("sh");
    command.args(["-c", r#"read -r _; rm -rf "$0""#]).arg(&path).stdin(Stdio::piped()).process_group(0);
    (path, command.spawn().unwrap())
});

/// Returns a command that does not inherit the developer's client settings.
pub fn build_command(program: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new(program);
    command
        .env("RUNTIME_DIRECTORY", &RUNTIME_DIRECTORY.0)
        .env_remove("ZONEMETA_ENDPOINT")
        .env_remove("ZONEMETA_CREDENTIALS")
        .env_remove("ZONEMETA_INVENTORY")
        .env_remove("ZONEMETA_CLUSTER_ID");
    command
}

#[derive(Debug)]
pub struct CommandOutput {
    pub exit_code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

pub fn run_command(command: &mut Command) -> CommandOutput {
    let output = command.output().unwrap();
    CommandOutput {
        exit_code: output.status.code(),
        stdout: String::from_utf8(output.stdout).unwrap(),
        stderr: String::from_utf8(output.stderr).unwrap(),
    }
}

/// Repeats `command` after `outcome_unknown`, which replaces a refusal if another copy of the request is unanswered.
pub fn run_until_decided(command: &mut Command) -> CommandOutput {
    wait_until(|| {
        let output = run_command(command);
        if output.exit_code == Some(6) { Err(output.stderr) } else { Ok(output) }
    })
}

impl CommandOutput {
    /// Returns standard output.
    #[track_caller]
    pub fn expect_success(self) -> String {
        assert_eq!(self.exit_code, Some(0), "{self:?}");
        self.stdout
    }

    #[track_caller]
    pub fn expect_json(self) -> Value {
        serde_json::from_str(&self.expect_success()).unwrap()
    }

    #[track_caller]
    pub fn expect_failure(&self, exit_code: i32, message_part: &str) {
        assert!(self.exit_code == Some(exit_code) && self.stderr.contains(message_part), "{self:?}");
    }
}

/// Kills and reaps the child when dropped.
pub struct ChildGuard(pub Child);

impl ChildGuard {
    pub fn stop_with_signal(&mut self, signal: Signal) -> ExitStatus {
        send_signal(self.0.id(), signal);
        wait_until(|| self.0.try_wait().unwrap().ok_or_else(|| format!("still running after {signal:?}")))
    }
}

impl Drop for ChildGuard {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

pub fn send_signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// Also true for a process that has exited and is not reaped.
pub fn is_process_present(pid: u32) -> bool {
    test_kill_process(Pid::from_raw(pid as i32).unwrap()).is_ok()
}

/// Waits until no thread of the process is in another state than `state`, as in `/proc/PID/stat`. A signal takes
/// effect after `kill` returns, and on each thread separately.
pub fn wait_for_thread_states(pid: u32, state: char) {
    wait_until(|| {
        let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
        let mut statuses = threads.flat_map(|thread| fs::read_to_string(thread.path().join("stat")));
        statuses.find(|status| !status.contains(&format!(") {state} "))).map_or(Ok(()), Err)
    });
}

/// Free ports below the ephemeral range. A listener on the last one, which no node uses, keeps concurrent tests
/// from choosing the range while its nodes are down.
pub struct PortRange {
    pub base_port: u16,
    _reservation: TcpListener,
}

impl PortRange {
    const PORT_COUNT: u16 = 32;

    pub fn reserve() -> PortRange {
        wait_until(|| {
            let base_port = rand::random_range(320..1000) * Self::PORT_COUNT;
            Self::try_reserve(base_port).map_err(|error| error.to_string())
        })
    }

    fn try_reserve(base_port: u16) -> std::io::Result<PortRange> {
        let last_port = base_port + Self::PORT_COUNT - 1;
        let reservation = TcpListener::bind(("127.0.0.1", last_port))?;
        for port in base_port..last_port {
            // A child that another thread spawns holds this socket until its exec. A listener would block the port.
            let socket = TcpSocket::new_v4()?;
            socket.set_reuseaddr(true)?;
            socket.bind(([127, 0, 0, 1], port).into())?;
        }
        Ok(PortRange { base_port, _reservation: reservation })
    }
}
