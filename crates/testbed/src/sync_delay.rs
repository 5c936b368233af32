//! Delays a process's `fsync` and `fdatasync` calls with seccomp user notification, which needs
//! no cooperation from the process or its libraries and survives `exec`.

use std::collections::BTreeSet;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::{check_errno, lock_mutex};

/// The delay of one node, shared with the thread that responds to its system calls.
#[derive(Clone, Default)]
pub(crate) struct SyncDelay(Arc<Mutex<Duration>>);

impl SyncDelay {
    /// Verifies on a temporary thread that the kernel supports the filter.
    pub fn create() -> Result<Self> {
        thread::spawn(install_filter).join().expect("install_filter does not panic")?;
        Ok(Self::default())
    }

    /// Applies to the calls that start from now on.
    pub fn set_delay(&self, delay: Duration) {
        *lock_mutex(&self.0) = delay;
    }

    /// Starts a thread that serves `listener` until every task that has the filter has exited.
    pub fn spawn_responder(&self, listener: OwnedFd) -> io::Result<()> {
        let delay = self.clone();
        thread::Builder::new()
            .name("sync-delay".into())
            .spawn(move || delay.run_responder(&listener))
            .map(drop)
    }

    /// Concurrent calls wait concurrently, so each one gains exactly one delay.
    fn run_responder(&self, listener: &OwnedFd) {
        let mut pending_calls = BTreeSet::<(Instant, u64)>::new();
        loop {
            let now = Instant::now();
            for (_, id) in pending_calls.extract_if(..=(now, u64::MAX), |_| true) {
                resume_call(listener, id);
            }
            let timeout = pending_calls.first().and_then(|(due, _)| Timespec::try_from(*due - now).ok());
            let mut descriptors = [PollFd::new(listener, PollFlags::IN)];
            // An interrupted poll reports no event and is repeated.
            let _ = poll(&mut descriptors, timeout.as_ref());
            let events = descriptors[0].revents();
            if events.contains(PollFlags::HUP) {
                return;
            }
            if events.contains(PollFlags::IN)
                && let Ok(id) = receive_call(listener)
            {
                pending_calls.insert((Instant::now() + *lock_mutex(&self.0), id));
            }
        }
    }
}

/// Installs the filter on the calling thread, whose child processes inherit it. Returns the
/// listener descriptor. The filter is not a sandbox, so it does not check the architecture.
pub(crate) fn install_filter() -> Result<OwnedFd> {
    let mut instructions = [
        (BPF_LD | BPF_W | BPF_ABS, 0, std::mem::offset_of!(libc::seccomp_data, nr) as u32),
        (BPF_JMP | BPF_JEQ | BPF_K, 2, libc::SYS_fsync as u32),
        (BPF_JMP | BPF_JEQ | BPF_K, 1, libc::SYS_fdatasync as u32),
        (BPF_RET | BPF_K, 0, libc::SECCOMP_RET_ALLOW),
        (BPF_RET | BPF_K, 0, libc::SECCOMP_RET_USER_NOTIF),
    ]
    .map(|(code, jt, k)| libc::sock_filter { code: code as u16, jt, jf: 0, k });
    let program = libc::sock_fprog { len: instructions.len() as u16, filter: instructions.as_mut_ptr() };
    // Without SPEC_ALLOW, older kernels enable speculation mitigations that slow the whole node.
    let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    rustix::thread::set_no_new_privs(true)?;
    // SAFETY: `program` points to `instructions`, which outlives the call.
    let result = unsafe { libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &program) };
    let descriptor = check_errno(result).context("cannot install a seccomp notification filter")?;
    // SAFETY: the system call returned a new descriptor that nothing else owns.
    Ok(unsafe { OwnedFd::from_raw_fd(descriptor as i32) })
}

/// Fails if a signal interrupted the call, which the kernel then restarts with a new ID.
fn receive_call(listener: &OwnedFd) -> io::Result<u64> {
    // SAFETY: all-zero bytes are a valid `seccomp_notif`, and the kernel requires them.
    let mut notification: libc::seccomp_notif = unsafe { std::mem::zeroed() };
    // SAFETY: SECCOMP_IOCTL_NOTIF_RECV writes one `seccomp_notif`.
    check_errno(unsafe {
        libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_RECV, &mut notification)
    })?;
    Ok(notification.id)
}

/// Lets the kernel execute the call. Has no effect if a signal interrupted it.
fn resume_call(listener: &OwnedFd, id: u64) {
    let flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32;
    let response = libc::seccomp_notif_resp { id, val: 0, error: 0, flags };
    // SAFETY: SECCOMP_IOCTL_NOTIF_SEND reads one `seccomp_notif_resp`.
    unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &response) };
}
