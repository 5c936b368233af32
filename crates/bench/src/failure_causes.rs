//! Counts the failed operations of each second by their error message, which names the limit that rejected them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Maps a message, with each number replaced by `N`, to its counts by scheduled second.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FailureCauses(BTreeMap<String, BTreeMap<usize, u64>>);

impl FailureCauses {
    pub fn record_failure(&mut self, second: usize, message: &str) {
        let mut cause = String::with_capacity(message.len());
        let mut is_in_number = false;
        for character in message.chars() {
            let was_in_number = std::mem::replace(&mut is_in_number, character.is_ascii_digit());
            match (was_in_number, is_in_number) {
                (_, false) => cause.push(character),
                (false, true) => cause.push('N'),
                (true, true) => {}
            }
        }
        *self.0.entry(cause).or_default().entry(second).or_default() += 1;
    }

    pub fn add_causes(&mut self, other: &FailureCauses) {
        for (cause, counts) in &other.0 {
            let totals = self.0.entry(cause.clone()).or_default();
            counts.iter().for_each(|(&second, count)| *totals.entry(second).or_default() += count);
        }
    }

    /// Returns each cause with its count over all seconds, the most frequent first.
    pub fn list_totals(&self) -> Vec<(&str, u64)> {
        let mut totals: Vec<_> =
            self.0.iter().map(|(cause, counts)| (cause.as_str(), counts.values().sum())).collect();
        totals.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
        totals
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn add_messages_that_differ_only_in_numbers() {
        let [mut first, mut second] = [(); 2].map(|()| FailureCauses::default());
        first.record_failure(0, "attempt 4 timed out");
        first.record_failure(1, "db1:7400 is overloaded");
        second.record_failure(1, "db23:7402 is overloaded");
        first.add_causes(&second);
        assert_eq!(first.list_totals(), [("dbN:N is overloaded", 2), ("attempt N timed out", 1)]);
        assert_eq!(first.0["dbN:N is overloaded"], BTreeMap::from([(1, 2)]));
    }
}
