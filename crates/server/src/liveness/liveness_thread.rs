//! Drives [`Liveness`]. This thread does not log, because standard error may be a file on a stalled disk.

use std::sync::atomic::Ordering;

use crossbeam_channel::Receiver;
use zonemeta_liveness::{Liveness, WorkerReport};
use zonemeta_transport::read_clocks;

use crate::host::Host;
use crate::lifecycle::termination::Terminator;
use crate::liveness::heartbeat_socket::HeartbeatSocket;
use crate::monitoring::clock_error::ClockErrorEstimator;

/// Runs ahead of saturated workers. A real-time policy would let a flood of datagrams starve them.
const NICE_VALUE: i32 = -15;

/// Reports do not wake the thread: it runs at least once per heartbeat interval.
pub(crate) fn run_liveness(
    mut liveness: Liveness,
    mut socket: HeartbeatSocket,
    reports: &Receiver<WorkerReport>,
    host: &Host,
    terminator: &Terminator,
) -> anyhow::Result<()> {
    // This needs CAP_SYS_NICE. Without it, the scheduler still favors a thread that mostly sleeps.
    _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICE_VALUE);
    let handle_reports = |liveness: &mut Liveness| {
        reports.try_iter().for_each(|report| liveness.handle_report(read_clocks(), report));
    };
    let mut clock_error = ClockErrorEstimator::default();
    loop {
        socket.receive_heartbeats(|heartbeat| {
            handle_reports(&mut liveness);
            liveness.handle_heartbeat(read_clocks(), heartbeat);
        });
        handle_reports(&mut liveness);
        if host.process.is_draining.load(Ordering::Relaxed) {
            liveness.start_drain();
        }
        let output = liveness.poll(read_clocks());
        if let Some(rollback_evidence) = output.rollback_evidence {
            terminator.abandon_disk(&rollback_evidence);
        }
        terminator.park_if_stopping();
        // The view goes first, so that no reaction of a peer to these heartbeats reaches a worker before it.
        if let Some(view) = output.view {
            host.inboxes.iter().for_each(|inbox| inbox.publish_view(view.clone(), output.is_urgent));
        }
        socket.send_heartbeats(&output.heartbeats);
        if !output.heartbeats.is_empty() {
            clock_error.measure_error(read_clocks(), &liveness.get_view(), host.get_metrics());
            let queueing_delay = liveness.get_view().local_delay;
            host.get_metrics().network_delay.set(queueing_delay.as_millis() as i64);
        }
        socket.wait_for_round(liveness.get_deadline());
    }
}
