//! Process-wide concerns: threads, signals, exit and restart.

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::Context;
use rustix::process::{Signal, parent_process_death_signal, set_parent_process_death_signal};
use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};
use zonemeta_liveness::HEARTBEAT_INTERVAL;

use crate::host::ProcessState;

/// A worker transfers ten leaders per second, and leads 24 shards after a zone loss.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(8);
/// How long a drained node keeps redirecting clients and finishing HTTP requests.
const REDIRECT_TIME: Duration = Duration::from_millis(200);

/// Read at startup, because the link no longer names a file once an upgrade has replaced the executable.
static EXECUTABLE_PATH: LazyLock<PathBuf> =
    LazyLock::new(|| std::env::current_exe().unwrap_or_else(|_| "/proc/self/exe".into()));

/// Read at startup, because it belongs to the main thread and any thread may restart the process.
static PARENT_DEATH_SIGNAL: LazyLock<Option<Signal>> =
    LazyLock::new(|| parent_process_death_signal().ok().flatten());

/// Makes a panic in any thread or task abort the process, and SIGTERM and SIGINT end it.
///
/// Everything that a node has acknowledged is durable, so an exit is safe at any time. The first signal runs
/// `drain`, which spares clients a failover. A second one ends it at once.
pub(crate) fn install_handlers(drain: impl Future<Output = ()> + Send + 'static) -> anyhow::Result<()> {
    LazyLock::force(&EXECUTABLE_PATH);
    LazyLock::force(&PARENT_DEATH_SIGNAL);
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report_panic(panic);
        std::process::abort();
    }));

    let runtime = build_runtime()?;
    let (mut terminate, mut interrupt) = {
        let _context = runtime.enter();
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?)
    };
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
                _ = tokio::time::timeout(DRAIN_TIMEOUT, drain) => {}
            }
        });
        exit_process(0)
    })
}

/// Lets the node transfer its leaders away.
pub(crate) async fn drain_node(process: Arc<ProcessState>) {
    process.is_draining.store(true, Ordering::Relaxed);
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

pub(crate) fn exit_with_error(error: anyhow::Error) -> ! {
    tracing::error!("the node stops: {error:#}");
    exit_process(1)
}

/// Skips the exit handlers, which would free state that the running threads use.
fn exit_process(status: i32) -> ! {
    // SAFETY: `_exit` has no preconditions.
    unsafe { libc::_exit(status) }
}

/// Runs the same command under the same process ID. Sockets and the directory lock close on exec.
pub(crate) fn restart_process() -> ! {
    _ = set_parent_process_death_signal(*PARENT_DEATH_SIGNAL);
    let mut arguments = std::env::args_os();
    let error = std::process::Command::new(&*EXECUTABLE_PATH)
        .arg0(arguments.next().unwrap_or_default())
        .args(arguments)
        .exec();
    exit_with_error(anyhow::Error::from(error).context(format!("cannot execute {:?}", *EXECUTABLE_PATH)))
}
