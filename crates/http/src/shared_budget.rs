//! A class of the memory pool, of which one caller cannot take all, however many connections it opens.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::atomic::{AtomicIsize, AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock, Mutex, Weak};

use zonemeta_memory::MemoryAccount;
use zonemeta_transport::{Role, StallHistory};

/// What the connections of one address and role hold. A certificate states only a role.
#[derive(Debug, Default)]
pub struct CallerUsage {
    pub(crate) request_bytes: AtomicUsize,
    pub(crate) body_bytes: AtomicUsize,
    pub(crate) unsent_bytes: AtomicUsize,
    pub(crate) stream_bytes: AtomicUsize,
    pub stalls: StallHistory,
}

pub fn get_caller_usage(address: IpAddr, role: Role) -> Arc<CallerUsage> {
    type Callers = HashMap<(IpAddr, Role), Weak<CallerUsage>>;
    static CALLERS: LazyLock<Mutex<Callers>> = LazyLock::new(Mutex::default);
    let mut callers = CALLERS.lock().unwrap();
    callers.get(&(address, role)).and_then(Weak::upgrade).unwrap_or_else(|| {
        if callers.len() == callers.capacity() {
            callers.retain(|_, usage| usage.strong_count() > 0);
        }
        let usage = Arc::default();
        callers.insert((address, role), Arc::downgrade(&usage));
        usage
    })
}

#[derive(Debug)]
pub(crate) struct SharedBudget {
    pub account: MemoryAccount,
    min_remainder_bytes: usize,
    /// What callers hold beyond the highest limit of one caller. It denies nothing to the others. It is negative for a
    /// moment if a release overtakes another thread's addition.
    excess_bytes: AtomicIsize,
    select_usage: fn(&CallerUsage) -> &AtomicUsize,
}

/// The limit that was reached: whose it is, and its bytes.
pub(crate) type ReachedLimit = (&'static str, usize);

impl SharedBudget {
    /// One caller leaves the others an eighth of the account's limit, or `min_remainder_bytes` up to half of it.
    pub fn new(
        account: MemoryAccount,
        min_remainder_bytes: usize,
        select_usage: fn(&CallerUsage) -> &AtomicUsize,
    ) -> SharedBudget {
        SharedBudget { account, min_remainder_bytes, excess_bytes: AtomicIsize::new(0), select_usage }
    }

    pub fn get_total(&self) -> usize {
        self.account
            .get_used_bytes()
            .saturating_sub(self.excess_bytes.load(Ordering::Relaxed).max(0) as usize)
    }

    pub fn compute_caller_limit(&self, limit_bytes: usize) -> usize {
        limit_bytes - self.min_remainder_bytes.clamp(limit_bytes / 8, limit_bytes / 2)
    }

    /// Fails unless `size_bytes` more fit into the limits of `caller` and of the node.
    pub fn check_capacity(&self, caller: &CallerUsage, size_bytes: usize) -> Result<(), ReachedLimit> {
        let limit_bytes = self.account.get_limit_bytes();
        let caller_limit_bytes = self.compute_caller_limit(limit_bytes);
        if (self.select_usage)(caller).load(Ordering::Relaxed) + size_bytes > caller_limit_bytes {
            return Err(("address and role", caller_limit_bytes));
        }
        if self.get_total() + size_bytes > limit_bytes { Err(("node", limit_bytes)) } else { Ok(()) }
    }

    /// For memory that is optional, so that it leaves room for the rest.
    pub fn is_half_available(&self, caller: &CallerUsage) -> bool {
        self.check_capacity(caller, self.account.get_limit_bytes() / 2).is_ok()
    }

    pub fn create_reservation(&self, caller: &Arc<CallerUsage>) -> Reservation<'_> {
        Reservation {
            budget: self,
            caller: caller.clone(),
            memory: zonemeta_memory::Reservation::new(&self.account),
        }
    }

    fn count_excess_bytes(&self, usage_bytes: usize) -> isize {
        usage_bytes.saturating_sub(self.compute_caller_limit(self.account.get_max_bytes())) as isize
    }
}

/// Counts toward its caller and its account until it is dropped.
#[derive(Debug)]
pub(crate) struct Reservation<'a> {
    budget: &'a SharedBudget,
    caller: Arc<CallerUsage>,
    memory: zonemeta_memory::Reservation<&'a MemoryAccount>,
}

impl Reservation<'_> {
    /// `other` has the same budget and caller.
    pub fn merge_reservation(&mut self, mut other: Self) {
        self.memory.merge_reservation(&mut other.memory);
    }

    /// It may also grow where the account guarantees that, while its caller's other reservations are within their limit.
    pub fn raise_size(&mut self, size_bytes: usize) -> Result<(), ReachedLimit> {
        let (budget, own_bytes) = (self.budget, self.memory.get_size_bytes());
        if size_bytes > own_bytes {
            budget.check_capacity(&self.caller, size_bytes - own_bytes).or_else(|reached_limit| {
                let other_bytes = (budget.select_usage)(&self.caller).load(Ordering::Relaxed) - own_bytes;
                let limit_bytes = budget.compute_caller_limit(budget.account.get_limit_bytes());
                (other_bytes <= limit_bytes && budget.account.guarantees_growth(own_bytes))
                    .then_some(())
                    .ok_or(reached_limit)
            })?;
            self.set_size(size_bytes);
        }
        Ok(())
    }

    /// Ignores the limits.
    pub fn set_size(&mut self, size_bytes: usize) {
        // `fetch_add` wraps too, so this also subtracts.
        let (budget, difference) = (self.budget, size_bytes.wrapping_sub(self.memory.get_size_bytes()));
        if difference == 0 {
            return;
        }
        self.memory.set_size(size_bytes);
        let usage_bytes = (budget.select_usage)(&self.caller).fetch_add(difference, Ordering::Relaxed);
        let excess_bytes = budget.count_excess_bytes(usage_bytes.wrapping_add(difference))
            - budget.count_excess_bytes(usage_bytes);
        if excess_bytes != 0 {
            budget.excess_bytes.fetch_add(excess_bytes, Ordering::Relaxed);
        }
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.set_size(0);
    }
}
