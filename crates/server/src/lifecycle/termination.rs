//! Ends a member after a storage error or evidence that its disk was rolled back.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use zonemeta_node::Disk;
use zonemeta_storage::StorageError;

use crate::lifecycle::process::{exit_with_error, restart_process};
use crate::system::reserve_file::has_reserve_file;

pub(crate) struct Terminator {
    disk: Mutex<Disk>,
    is_stopping: AtomicBool,
}

impl Terminator {
    pub fn new(disk: Disk) -> Terminator {
        Terminator { disk: Mutex::new(disk), is_stopping: AtomicBool::new(false) }
    }

    /// Never returns once the disk is suspect. Threads call it before they send, answer or write.
    pub fn park_if_stopping(&self) {
        while self.is_stopping.load(Ordering::SeqCst) {
            std::thread::park();
        }
    }

    pub fn handle_storage_error(&self, error: StorageError) -> ! {
        match error {
            StorageError::Corruption(_) => self.abandon_disk(&error.to_string()),
            _ if error.is_out_of_space() && self.has_reserve() => {
                tracing::error!(%error, "the disk is full; restarting with the space of the reserve file");
                restart_process()
            }
            _ => exit_with_error(error.into()),
        }
    }

    fn has_reserve(&self) -> bool {
        self.disk.lock().unwrap().get_disk_directory().parent().is_some_and(has_reserve_file)
    }

    /// Stops the other threads, abandons the disk's contents and restarts the node, which then rejoins.
    pub fn abandon_disk(&self, reason: &str) -> ! {
        self.is_stopping.store(true, Ordering::SeqCst);
        // The lock is never released, so only the first caller proceeds.
        let disk = self.disk.lock().unwrap();
        tracing::error!(
            reason,
            "abandoning the disk's contents; the node restarts and rebuilds from its peers"
        );
        match disk.abandon() {
            Ok(()) => restart_process(),
            Err(error) => exit_with_error(anyhow::Error::from(error).context("cannot abandon the disk")),
        }
    }
}
