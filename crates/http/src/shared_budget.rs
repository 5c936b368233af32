//! A budget of the process, of which one caller cannot take all, however many connections it opens.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::atomic::{AtomicIsize, AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock, Mutex, Weak};

use zonemeta_transport::Role;

/// What the connections of one address and role hold. A certificate states only a role.
#[derive(Debug, Default)]
pub(crate) struct CallerUsage {
    pub request_count: AtomicUsize,
    pub body_bytes: AtomicUsize,
    pub unsent_bytes: AtomicUsize,
}

pub(crate) fn get_caller_usage(address: IpAddr, role: Role) -> Arc<CallerUsage> {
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
    pub limit: usize,
    caller_limit: usize,
    /// The sum of each caller's usage up to `caller_limit`, so that its excess denies nothing to the others. It is
    /// negative for a moment if a release overtakes another thread's addition.
    total: AtomicIsize,
    select_usage: fn(&CallerUsage) -> &AtomicUsize,
}

/// The limit that was reached: whose it is, and its value.
pub(crate) type ReachedLimit = (&'static str, usize);

impl SharedBudget {
    /// Leaves an eighth of `limit`, and at least `min_remainder`, to the other callers.
    pub fn new(
        limit: usize,
        min_remainder: usize,
        select_usage: fn(&CallerUsage) -> &AtomicUsize,
    ) -> SharedBudget {
        let caller_limit = limit - min_remainder.max(limit / 8);
        SharedBudget { limit, caller_limit, total: AtomicIsize::new(0), select_usage }
    }

    pub fn get_total(&self) -> usize {
        self.total.load(Ordering::Relaxed).max(0) as usize
    }

    /// Fails unless `amount` more fits into the limits of `caller` and of the node.
    pub fn check_capacity(&self, caller: &CallerUsage, amount: usize) -> Result<(), ReachedLimit> {
        if (self.select_usage)(caller).load(Ordering::Relaxed) + amount > self.caller_limit {
            return Err(("address and role", self.caller_limit));
        }
        if self.get_total() + amount > self.limit { Err(("node", self.limit)) } else { Ok(()) }
    }

    /// Ignores the limits.
    pub fn add_usage(&self, caller: &CallerUsage, amount: usize) {
        let previous = (self.select_usage)(caller).fetch_add(amount, Ordering::Relaxed);
        self.total.fetch_add(self.limit_amount(previous, amount), Ordering::Relaxed);
    }

    pub fn remove_usage(&self, caller: &CallerUsage, amount: usize) {
        let remaining = (self.select_usage)(caller).fetch_sub(amount, Ordering::Relaxed) - amount;
        self.total.fetch_sub(self.limit_amount(remaining, amount), Ordering::Relaxed);
    }

    /// Returns the part of `amount` that is within `caller_limit`, on top of `usage`.
    fn limit_amount(&self, usage: usize, amount: usize) -> isize {
        amount.min(self.caller_limit.saturating_sub(usage)) as isize
    }

    pub fn create_reservation(&self, caller: &Arc<CallerUsage>) -> Reservation<'_> {
        Reservation { budget: self, caller: caller.clone(), amount: 0 }
    }
}

/// Counts toward a budget until it is dropped.
#[derive(Debug)]
pub(crate) struct Reservation<'a> {
    budget: &'a SharedBudget,
    caller: Arc<CallerUsage>,
    amount: usize,
}

impl Reservation<'_> {
    /// `other` has the same budget and caller.
    pub fn merge_reservation(&mut self, mut other: Self) {
        self.amount += std::mem::take(&mut other.amount);
    }

    /// Each thread that calls this at the same time can exceed the limits by one increase.
    pub fn raise_amount(&mut self, amount: usize) -> Result<(), ReachedLimit> {
        if let missing_amount @ 1.. = amount.saturating_sub(self.amount) {
            self.budget.check_capacity(&self.caller, missing_amount)?;
            self.budget.add_usage(&self.caller, missing_amount);
            self.amount = amount;
        }
        Ok(())
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        if self.amount > 0 {
            self.budget.remove_usage(&self.caller, self.amount);
        }
    }
}
