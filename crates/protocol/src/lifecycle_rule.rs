//! The rules by which a bucket's versions and uploads expire.

use serde::{Deserialize, Deserializer, Serialize};

use crate::limits::{
    MAX_KEY_BYTES, MAX_LIFECYCLE_AGE_S, MAX_LIFECYCLE_PREFIX_BYTES, MAX_LIFECYCLE_RULE_COUNT, validate_range,
};
use crate::{Error, codec};

/// Bounds a rule without its prefix, in memory and in the tagged encoding.
const RULE_OVERHEAD_BYTES: usize = 112;

/// Of several rules that cover a key, the shortest age applies. Requires the tagged encoding.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LifecycleRule {
    /// The rule covers the keys that start with this.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub prefix: String,
    /// Deletes a current record at this age. In a versioned bucket, that adds a delete marker.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expire_after_s: Option<u64>,
    /// Deletes a version this long after it became noncurrent.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub noncurrent_after_s: Option<u64>,
    /// Aborts an upload this long after its creation.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub abort_uploads_after_s: Option<u64>,
    /// A paused rule expires nothing.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_paused: bool,
}

impl LifecycleRule {
    pub fn validate_rules(rules: &[LifecycleRule]) -> Result<(), Error> {
        validate_range("the count of lifecycle_rules", rules.len(), 0, MAX_LIFECYCLE_RULE_COUNT)?;
        for (index, rule) in rules.iter().enumerate() {
            let name = format!("lifecycle_rules[{index}]");
            validate_range(&format!("{name}.prefix length in bytes"), rule.prefix.len(), 0, MAX_KEY_BYTES)?;
            let ages = [
                ("expire_after_s", rule.expire_after_s),
                ("noncurrent_after_s", rule.noncurrent_after_s),
                ("abort_uploads_after_s", rule.abort_uploads_after_s),
            ];
            for (field, age_s) in ages {
                validate_range(&format!("{name}.{field}"), age_s.unwrap_or(1), 1, MAX_LIFECYCLE_AGE_S)?;
            }
            if ages.iter().all(|(_, age_s)| age_s.is_none()) {
                return Err(Error::invalid_argument(format!(
                    "{name} has no age; expected expire_after_s, noncurrent_after_s or abort_uploads_after_s"
                )));
            }
        }
        let prefix_bytes = rules.iter().map(|rule| rule.prefix.len()).sum();
        validate_range(
            "the total prefix bytes of lifecycle_rules",
            prefix_bytes,
            0,
            MAX_LIFECYCLE_PREFIX_BYTES,
        )
    }

    pub fn estimate_size_bytes(rules: &[LifecycleRule]) -> usize {
        rules.iter().map(|rule| RULE_OVERHEAD_BYTES + rule.prefix.len()).sum()
    }
}

/// The rules of a request, decoded in bounded memory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(transparent)]
pub struct LifecycleRules(pub Vec<LifecycleRule>);

impl<'de> Deserialize<'de> for LifecycleRules {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<LifecycleRules, D::Error> {
        codec::deserialize_truncated::<MAX_LIFECYCLE_RULE_COUNT, _, _>(deserializer).map(LifecycleRules)
    }
}

impl From<Vec<LifecycleRule>> for LifecycleRules {
    fn from(rules: Vec<LifecycleRule>) -> LifecycleRules {
        LifecycleRules(rules)
    }
}
