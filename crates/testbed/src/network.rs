//! Node addresses and packet filtering.
//!
//! Each node runs under its own user ID, and a routing rule for that ID makes the node's address
//! the source of every connection that it opens. Addresses alone then identify both ends of every
//! packet, including the ACK, FIN and RST segments that the kernel generates without a process.
//! Clients keep the default source address, 127.0.0.1.

use std::fs::File;
use std::net::Ipv4Addr;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use anyhow::{Context, Result};

use crate::command::{find_program, run_program};
use crate::namespaces::{NETWORK_NAMESPACE_PATH, Namespaces};
use crate::packet_limits::set_packet_limits;
use crate::settings::{Action, Environment, Fault};

/// Start of a range that neither Debian nor systemd allocates.
const FIRST_USER_ID: u32 = 60_600;
/// Creating the table first makes its deletion idempotent.
const DELETE_TABLE: &str = "table ip testbed\ndelete table ip testbed\n";

pub(crate) fn get_user_id(node_index: usize) -> u32 {
    FIRST_USER_ID + node_index as u32
}

/// Binds an abstract socket: a lock per network namespace that leaves no file behind.
fn lock_subnet(number: u8) -> std::io::Result<UnixDatagram> {
    UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(format!("zonemeta-testbed-{number}"))?)
}

/// A loopback /24 subnet that no other testbed in the network namespace uses.
pub(crate) struct Subnet {
    number: u8,
    _lock: UnixDatagram,
}

impl Subnet {
    pub fn reserve() -> Result<Self> {
        (0..=u8::MAX)
            .find_map(|number| Some(Self { number, _lock: lock_subnet(number).ok()? }))
            .context("all 256 subnets of 127.77.0.0/16 are used by other testbeds")
    }

    pub fn get_address(&self, node_index: usize) -> Ipv4Addr {
        Ipv4Addr::new(127, 77, self.number, node_index as u8 + 1)
    }
}

pub(crate) struct Firewall {
    namespaces: Namespaces,
    addresses: Vec<Ipv4Addr>,
    /// The network namespace, locked exclusively.
    lock: File,
}

impl Firewall {
    pub fn create(namespaces: Namespaces, addresses: Vec<Ipv4Addr>) -> Result<Self> {
        namespaces.check_private()?;
        find_program("setpriv")?;
        let lock = File::open(NETWORK_NAMESPACE_PATH)?;
        lock.try_lock().context("another testbed is running in these namespaces")?;
        let firewall = Self { namespaces, addresses, lock };
        replace_routes(&firewall.addresses)?;
        firewall.set_faults(&[])?;
        Ok(firewall)
    }

    /// Atomically replaces the rules by those of `faults`. Without rules no hook is registered, so
    /// packets cost nothing extra.
    pub fn set_faults(&self, faults: &[&Fault]) -> Result<()> {
        self.namespaces.check_private()?;
        let rules: String = faults.iter().map(|fault| self.format_rules(fault)).collect();
        let mut script = DELETE_TABLE.to_owned();
        if !rules.is_empty() {
            // A drop in the output hook would return an error to the sender.
            let hook = "type filter hook input priority 0;";
            script += &format!("table ip testbed {{\nchain input {{\n{hook}\n{rules}}}\n}}\n");
        }
        run_program("nft", &["-f", "-"], &script).map(drop)
    }

    pub fn set_packet_limits(&self, environment: &Environment) -> Result<()> {
        self.namespaces.check_private()?;
        set_packet_limits(environment, &self.addresses)
    }

    fn format_rules(&self, fault: &Fault) -> String {
        let targets = self.format_set(&fault.get_targets(self.addresses.len()));
        match fault.action {
            Action::Kill | Action::Wipe => format!("ip saddr {targets} drop\nip daddr {targets} drop\n"),
            Action::Partition => {
                let peers = self.format_set(&fault.get_peers(self.addresses.len()));
                let mut rules = format!("ip saddr {targets} ip daddr {peers} drop\n");
                if fault.one_way != Some(true) {
                    rules += &format!("ip saddr {peers} ip daddr {targets} drop\n");
                }
                rules
            }
            Action::PacketLoss => {
                let verdict =
                    format!("numgen random mod 100 offset 1 <= {} drop", fault.loss_percent.unwrap_or(0));
                format!("ip saddr {targets} {verdict}\nip saddr != {targets} ip daddr {targets} {verdict}\n")
            }
            Action::Restart | Action::Stop | Action::Pause | Action::SlowDisk => String::new(),
        }
    }

    fn format_set(&self, node_indexes: &[usize]) -> String {
        let addresses: Vec<_> = node_indexes.iter().map(|&index| self.addresses[index].to_string()).collect();
        format!("{{ {} }}", addresses.join(", "))
    }
}

impl Drop for Firewall {
    fn drop(&mut self) {
        // The next testbed replaces the routes, and the namespace's destruction removes them.
        let _ = self.set_faults(&[]);
        // Closing is not enough: a child that another thread has forked shares the descriptor until its `exec`.
        let _ = self.lock.unlock();
    }
}

/// Replaces all routing rules. The per-node rules must precede the lookup in the `local` table.
fn replace_routes(addresses: &[Ipv4Addr]) -> Result<()> {
    let mut script = String::from("rule flush\nrule add preference 2 lookup local\n");
    // The default rule for `local` survives `rule flush`, but a previous testbed may have deleted it.
    if run_program("ip", &["rule", "list"], "")?.starts_with("0:") {
        script += "rule delete preference 0\n";
    }
    for (index, address) in addresses.iter().enumerate() {
        let user_id = get_user_id(index);
        script += &format!("route replace local 127.0.0.0/8 dev lo src {address} table {user_id}\n");
        script += &format!("rule add preference 1 uidrange {user_id}-{user_id} lookup {user_id}\n");
    }
    run_program("ip", &["-batch", "-"], &script).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn release_the_lock_while_its_descriptor_is_shared() {
        let namespaces = crate::enter_namespaces().unwrap();
        let result = Firewall::create(namespaces, Vec::new());
        assert_eq!(result.is_ok(), namespaces.is_private());
        let Ok(firewall) = result else { return };
        let _inherited = firewall.lock.try_clone().unwrap();
        assert!(Firewall::create(namespaces, Vec::new()).is_err());
        drop(firewall);
        Firewall::create(namespaces, Vec::new()).unwrap();
    }
}
