//! Private network and mount namespaces, which confine the firewall rules, routes and mounts.

use std::net::UdpSocket;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;

use anyhow::{Context, Result, ensure};
use rustix::mount::{MountPropagationFlags, mount_change};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use crate::check_errno;

pub(crate) const NETWORK_NAMESPACE_PATH: &str = "/proc/thread-self/ns/net";

/// The result of [`enter_namespaces`]. The default value stands for the machine's namespaces, in
/// which the testbed creates no firewall rule, route or mount.
#[derive(Clone, Copy, Debug, Default)]
pub struct Namespaces {
    private_network_inode: Option<u64>,
}

impl Namespaces {
    pub fn is_private(&self) -> bool {
        self.private_network_inode.is_some()
    }

    /// Fails unless the calling thread is inside the private namespaces.
    pub(crate) fn check_private(&self) -> Result<()> {
        let inode = self.private_network_inode.context("private namespaces require root (CAP_SYS_ADMIN)")?;
        ensure!(
            get_network_inode()? == inode,
            "the calling thread was not started after enter_namespaces by the thread that called it"
        );
        Ok(())
    }
}

/// Moves the calling thread, and the threads that it starts later, into new network and mount
/// namespaces. Does nothing without the privilege. The namespaces serve one testbed at a time.
pub fn enter_namespaces() -> Result<Namespaces> {
    // SAFETY: the flags do not include `FILES`, so all threads still share the descriptor table.
    if unsafe { unshare_unsafe(UnshareFlags::NEWNET | UnshareFlags::NEWNS) }.is_err() {
        return Ok(Namespaces::default());
    }
    // Slave propagation keeps our mounts private without pinning those that the machine unmounts.
    mount_change("/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)
        .context("cannot disable mount propagation")?;
    enable_loopback().context("cannot enable the loopback interface")?;
    Ok(Namespaces { private_network_inode: Some(get_network_inode()?) })
}

fn get_network_inode() -> Result<u64> {
    Ok(std::fs::metadata(NETWORK_NAMESPACE_PATH).context("cannot identify the network namespace")?.ino())
}

fn enable_loopback() -> std::io::Result<()> {
    let socket = UdpSocket::bind("0.0.0.0:0")?;
    // SAFETY: all-zero bytes are a valid `ifreq`.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    request.ifr_name[..2].copy_from_slice(&b"lo".map(|byte| byte as libc::c_char));
    request.ifr_ifru.ifru_flags = libc::IFF_UP as libc::c_short;
    // SAFETY: SIOCSIFFLAGS reads one `ifreq`.
    check_errno(unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCSIFFLAGS as _, &request) }).map(drop)
}
