//! Group commit: everything that queued during one sync shares the next.

use std::collections::BTreeMap;

use bytes::Bytes;
use zonemeta_node::{Input, LogWriter};
use zonemeta_storage::{IoScheduler, StorageResult};

use crate::host::Host;
use crate::lifecycle::termination::Terminator;
use crate::threads::work_queue::WorkQueue;

/// The queue of these needs no bound of its own, because each worker bounds its unsynced bytes.
pub(crate) enum LogCommand {
    Append { worker_index: usize, number: u64, record: Bytes },
    Release { worker_index: usize, sequence: u64 },
}

#[derive(Default)]
struct Group {
    records: Vec<Bytes>,
    /// The number of each worker's last record.
    numbers: BTreeMap<usize, u64>,
    releases: Vec<(usize, u64)>,
}

pub(crate) fn run_log(
    mut log: LogWriter,
    commands: &WorkQueue<LogCommand>,
    host: &Host,
    terminator: &Terminator,
) -> ! {
    loop {
        let mut group = Group::default();
        commands.take_items().into_iter().for_each(|command| group.add_command(command));
        terminator.park_if_stopping();
        if let Err(error) = group.commit(&mut log, host) {
            terminator.handle_storage_error(error);
        }
    }
}

impl Group {
    fn add_command(&mut self, command: LogCommand) {
        match command {
            LogCommand::Append { worker_index, number, record } => {
                self.records.push(record);
                self.numbers.insert(worker_index, number);
            }
            LogCommand::Release { worker_index, sequence } => self.releases.push((worker_index, sequence)),
        }
    }

    /// Releases come last: one may depend on a record before it, and a later release is always safe.
    fn commit(self, log: &mut LogWriter, host: &Host) -> StorageResult<()> {
        if !self.records.is_empty() {
            let size_bytes = self.records.iter().map(|record| record.len() as u64).sum();
            let (scheduler, worker_count) = (&host.process.scheduler, host.inboxes.len());
            scheduler
                .update_scheduler(|scheduler, now| scheduler.start_log_sync(now, size_bytes, worker_count));
            let position = log.append(&self.records)?;
            let latency = scheduler.update_scheduler(IoScheduler::finish_log_sync);
            let metrics = host.get_metrics();
            metrics.log_sync_seconds.observe(latency.as_secs_f64());
            metrics.log_bytes.inc_by(size_bytes);
            for (worker_index, number) in self.numbers {
                host.inboxes[worker_index].push_completions([Input::LogSynced { number, position }]);
            }
        }
        self.releases.into_iter().try_for_each(|(worker_index, sequence)| log.release(worker_index, sequence))
    }
}
