//! Process-wide concerns: threads, signals, exit and restart.

use std::os::unix::process::CommandExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Once};
use std::time::Duration;

use anyhow::Context;
use rustix::process::{parent_process_death_signal, set_parent_process_death_signal};
use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};
use zonemeta_liveness::HEARTBEAT_INTERVAL;

use crate::frontend::{CLOSE_TIMEOUT, close_http_connections};
use crate::host::ProcessState;

/// A worker transfers ten leaders per second, and leads 24 shards after a zone loss.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(8);
/// How long a drained node keeps redirecting clients.
const REDIRECT_TIME: Duration = Duration::from_millis(200);
/// Bounds the report of a panic, which blocks while standard error does.
const PANIC_REPORT_TIMEOUT: Duration = Duration::from_secs(2);
const STOP_SIGNALS: [libc::c_int; 2] = [libc::SIGTERM, libc::SIGINT];

static RESTART_REQUEST: Once = Once::new();
/// Set in the signal handler itself, because the `signals` thread may not run before a restart.
static HAS_STOP_SIGNAL: AtomicBool = AtomicBool::new(false);
static PANIC: Once = Once::new();

/// Makes a panic in any thread or task abort the process, and SIGTERM and SIGINT end it.
///
/// Everything that a node has acknowledged is durable, so an exit is safe at any time. The first signal runs
/// `drain`, which spares clients a failover, and then finishes the HTTP requests. A second one ends it at once.
pub(crate) fn install_handlers(drain: impl Future<Output = ()> + Send + 'static) -> anyhow::Result<()> {
    start_restart_thread()?;
    spawn_thread("panic-timeout".into(), || {
        PANIC.wait();
        std::thread::sleep(PANIC_REPORT_TIMEOUT);
        std::process::abort()
    })?;
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        PANIC.call_once(|| {});
        report_panic(panic);
        // Tokio panics if it cannot start a thread. `PANIC_REPORT_TIMEOUT` also bounds this wait.
        if RESTART_REQUEST.is_completed() {
            restart_process();
        }
        std::process::abort();
    }));

    let runtime = build_runtime()?;
    let (mut terminate, mut interrupt) = {
        let _context = runtime.enter();
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?)
    };
    for number in STOP_SIGNALS {
        // SAFETY: An atomic store is async-signal-safe.
        unsafe { signal_hook_registry::register(number, || HAS_STOP_SIGNAL.store(true, Ordering::SeqCst)) }?;
    }
    spawn_thread("signals".into(), move || {
        let mut receive_signal = async || {
            tokio::select! {
                _ = terminate.recv() => {}
                _ = interrupt.recv() => {}
            }
        };
        runtime.block_on(async {
            receive_signal().await;
            tracing::info!("stopping on a signal");
            tokio::select! {
                () = receive_signal() => {}
                _ = tokio::time::timeout(DRAIN_TIMEOUT, drain_and_close(drain)) => {}
            }
        });
        exit_process(0)
    })
}

/// A drain that takes all of [`DRAIN_TIMEOUT`] overlaps the closing, so that the HTTP requests are still answered.
async fn drain_and_close(drain: impl Future<Output = ()>) {
    let mut drain = std::pin::pin!(drain);
    match tokio::time::timeout(DRAIN_TIMEOUT - CLOSE_TIMEOUT, &mut drain).await {
        Ok(()) => close_http_connections().await,
        Err(_) => _ = tokio::join!(drain, close_http_connections()),
    }
}

/// Lets the node transfer its leaders away.
pub(crate) async fn drain_node(process: Arc<ProcessState>) {
    process.is_draining.store(true, Ordering::Relaxed);
    process.proxy.get().inspect(|proxy| proxy.start_draining());
    while !process.metrics.is_drained() {
        tokio::time::sleep(HEARTBEAT_INTERVAL).await;
    }
    tokio::time::sleep(REDIRECT_TIME).await;
}

pub(crate) fn build_runtime() -> std::io::Result<Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()
}

/// Starts a thread whose failure ends the process.
pub(crate) fn spawn_thread(
    name: String,
    body: impl FnOnce() -> anyhow::Result<()> + Send + 'static,
) -> anyhow::Result<()> {
    let thread = std::thread::Builder::new().name(name.clone());
    thread
        .spawn(|| body().unwrap_or_else(|error| exit_with_error(error)))
        .with_context(|| format!("cannot start thread {name}"))?;
    Ok(())
}

/// A requested restart takes precedence, because it can cause `error`: Linux starts no thread during `execve`.
pub(crate) fn exit_with_error(error: anyhow::Error) -> ! {
    if RESTART_REQUEST.is_completed() {
        tracing::warn!("an error occurred while the node restarts: {error:#}");
        restart_process();
    }
    log_error_and_exit(error)
}

fn log_error_and_exit(error: anyhow::Error) -> ! {
    tracing::error!("the node stops: {error:#}");
    exit_process(1)
}

/// Skips the exit handlers, which would free state that the running threads use.
fn exit_process(status: i32) -> ! {
    // SAFETY: `_exit` has no preconditions.
    unsafe { libc::_exit(status) }
}

/// Runs the same command under the same process ID. Sockets and the directory lock close on exec.
/// After SIGTERM or SIGINT, exits with status 0 instead.
pub(crate) fn restart_process() -> ! {
    RESTART_REQUEST.call_once(|| {});
    loop {
        std::thread::park();
    }
}

/// `execve` passes the nice value and the time slice of its caller to every thread of the new program. Only a thread
/// that still has those of the main thread may therefore call it.
fn start_restart_thread() -> anyhow::Result<()> {
    // The link no longer names a file once an upgrade has replaced the executable.
    let executable_path = std::env::current_exe().unwrap_or_else(|_| "/proc/self/exe".into());
    // A new thread does not inherit it.
    let parent_death_signal = parent_process_death_signal().ok().flatten();
    spawn_thread("restart".into(), move || {
        RESTART_REQUEST.wait();
        // The new program would not know of a signal that this one has handled.
        for number in STOP_SIGNALS {
            // SAFETY: The default action needs no handler.
            unsafe { libc::signal(number, libc::SIG_DFL) };
        }
        if HAS_STOP_SIGNAL.load(Ordering::SeqCst) {
            exit_process(0);
        }
        _ = set_parent_process_death_signal(parent_death_signal);
        let mut arguments = std::env::args_os();
        let mut command = std::process::Command::new(&executable_path);
        let error = command.arg0(arguments.next().unwrap_or_default()).args(arguments).exec();
        log_error_and_exit(anyhow::Error::from(error).context(format!("cannot execute {executable_path:?}")))
    })
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::Stdio;
    use std::time::Instant;

    use rustix::process::{Resource, Rlimit, getpriority_process, setpriority_process, setrlimit};

    use super::*;

    /// Runs itself in a child process, whose standard error is a pipe that nothing reads.
    #[test]
    fn abort_after_panic_while_standard_error_is_blocked() {
        const CHILD_VARIABLE: &str = "ZONEMETA_TEST_PANIC";
        if std::env::var_os(CHILD_VARIABLE).is_some() {
            setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
            install_handlers(async {}).unwrap();
            panic!("{}", "x".repeat(4 << 20));
        }
        let mut child = std::process::Command::new(std::env::current_exe().unwrap())
            .args(["--nocapture", "abort_after_panic_while_standard_error_is_blocked"])
            .env(CHILD_VARIABLE, "1")
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let deadline = Instant::now() + Duration::from_secs(30);
        while child.try_wait().unwrap().is_none() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(20));
        }
        _ = child.kill();
        assert_eq!(child.wait().unwrap().signal(), Some(libc::SIGABRT));
    }

    /// Runs itself in a child process, in which a thread fails between the request for a restart and its `execve`.
    #[test]
    fn restart_although_a_thread_fails_after_the_request() {
        const PATH_VARIABLE: &str = "ZONEMETA_TEST_RESTART_MARKER";
        let Some(path) = std::env::var_os(PATH_VARIABLE) else {
            let file = tempfile::NamedTempFile::new().unwrap();
            let mut command = std::process::Command::new(std::env::current_exe().unwrap());
            command.arg("restart_although_a_thread_fails_after_the_request").env(PATH_VARIABLE, file.path());
            return assert_eq!(command.output().unwrap().status.code(), Some(0));
        };
        // Only the first start finds the file.
        if std::fs::remove_file(path).is_ok() {
            RESTART_REQUEST.call_once(|| {});
            spawn_thread("failing".into(), || anyhow::bail!("cannot start thread")).unwrap();
            std::thread::sleep(Duration::from_millis(500));
            start_restart_thread().unwrap();
            restart_process();
        }
    }

    /// Runs itself in a child process, which requests a restart while it drains.
    #[test]
    fn exit_instead_of_restarting_after_a_signal() {
        const PATH_VARIABLE: &str = "ZONEMETA_TEST_SIGNAL_MARKER";
        let Some(path) = std::env::var_os(PATH_VARIABLE) else {
            let file = tempfile::NamedTempFile::new().unwrap();
            let mut command = std::process::Command::new(std::env::current_exe().unwrap());
            command.arg("exit_instead_of_restarting_after_a_signal").env(PATH_VARIABLE, file.path());
            return assert_eq!(command.output().unwrap().status.code(), Some(0));
        };
        std::fs::remove_file(path).expect("the process starts only once");
        install_handlers(std::future::pending()).unwrap();
        // SAFETY: `raise` has no preconditions. It returns after the signal's handler.
        unsafe { libc::raise(libc::SIGTERM) };
        restart_process();
    }

    /// Runs itself in a child process, which appends its nice value to a file before and after one restart.
    #[test]
    fn keep_priority_when_background_thread_restarts_process() {
        const PATH_VARIABLE: &str = "ZONEMETA_TEST_NICE_VALUES";
        let line = format!("{}\n", getpriority_process(None).unwrap());
        let Some(path) = std::env::var_os(PATH_VARIABLE) else {
            let file = tempfile::NamedTempFile::new().unwrap();
            let mut command = std::process::Command::new(std::env::current_exe().unwrap());
            command
                .arg("keep_priority_when_background_thread_restarts_process")
                .env(PATH_VARIABLE, file.path());
            assert!(command.output().unwrap().status.success());
            return assert_eq!(std::fs::read_to_string(&file).unwrap(), line.repeat(2));
        };
        let earlier_lines = std::fs::read_to_string(&path).unwrap();
        std::fs::write(path, format!("{earlier_lines}{line}")).unwrap();
        if earlier_lines.is_empty() {
            install_handlers(async {}).unwrap();
            setpriority_process(None, 19).unwrap();
            restart_process();
        }
    }
}
