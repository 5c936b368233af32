//! Writes the log to standard error on its own thread, so that a blocked pipe or disk blocks no other.

use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

/// Further lines are dropped.
const MAX_QUEUED_LINE_COUNT: usize = 1024;
/// Below the time after which a worker counts as hung.
const WRITE_TIMEOUT: Duration = Duration::from_secs(1);

/// A caller waits for its line, because the process may exit next. After a timeout, none waits until the queue is empty.
pub struct LogWriter {
    /// Each line with a sender that is dropped once it is written.
    lines: mpsc::SyncSender<(Vec<u8>, mpsc::Sender<()>)>,
    is_blocked: Arc<AtomicBool>,
}

impl LogWriter {
    pub fn start() -> io::Result<Arc<LogWriter>> {
        let (lines, receiver) = mpsc::sync_channel(MAX_QUEUED_LINE_COUNT);
        let writer = LogWriter { lines, is_blocked: Arc::default() };
        let is_blocked = writer.is_blocked.clone();
        std::thread::Builder::new().name("log-writer".into()).spawn(move || {
            while let Ok(first) = receiver.recv() {
                for (line, _completion) in std::iter::once(first).chain(receiver.try_iter()) {
                    _ = io::stderr().write_all(&line);
                }
                is_blocked.store(false, Ordering::Relaxed);
            }
        })?;
        Ok(Arc::new(writer))
    }
}

impl Write for &LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let (sender, completion) = mpsc::channel();
        if self.lines.try_send((line.to_vec(), sender)).is_ok()
            && !self.is_blocked.load(Ordering::Relaxed)
            && completion.recv_timeout(WRITE_TIMEOUT) == Err(mpsc::RecvTimeoutError::Timeout)
        {
            self.is_blocked.store(true, Ordering::Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
