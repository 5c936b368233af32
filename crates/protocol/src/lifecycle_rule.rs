//! The rules by which a bucket's versions and uploads expire.

use std::ops::Deref;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::limits::{
    MAX_KEY_BYTES, MAX_LIFECYCLE_AGE_S, MAX_LIFECYCLE_ID_BYTES, MAX_LIFECYCLE_RULE_COUNT,
    MAX_LIFECYCLE_TEXT_BYTES, validate_range,
};
use crate::position::has_prefix;
use crate::{Error, Interner, codec};

/// Bounds a rule without its ID and prefix, in memory and in the tagged encoding.
const RULE_OVERHEAD_BYTES: usize = 136;

/// Of several rules that cover a key, the shortest age applies. Requires the tagged encoding.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self", default, deny_unknown_fields)]
pub struct LifecycleRule {
    /// A label for people. It has no effect.
    #[serde(skip_serializing_if = "String::is_empty", deserialize_with = "codec::deserialize_nullable")]
    pub id: String,
    /// The rule covers the keys that start with this.
    #[serde(skip_serializing_if = "String::is_empty", deserialize_with = "codec::deserialize_nullable")]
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
    #[serde(skip_serializing_if = "std::ops::Not::not", deserialize_with = "codec::deserialize_nullable")]
    pub is_paused: bool,
}

codec::require_json_object!(LifecycleRule, Serialize);

impl LifecycleRule {
    pub fn validate_rules(rules: &[LifecycleRule]) -> Result<(), Error> {
        validate_range("the count of lifecycle_rules", rules.len(), 0, MAX_LIFECYCLE_RULE_COUNT)?;
        for (index, rule) in rules.iter().enumerate() {
            let name = format!("lifecycle_rules[{index}]");
            validate_range(&format!("{name}.prefix length in bytes"), rule.prefix.len(), 0, MAX_KEY_BYTES)?;
            validate_range(&format!("{name}.id length in bytes"), rule.id.len(), 0, MAX_LIFECYCLE_ID_BYTES)?;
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
        let text_bytes = rules.iter().map(|rule| rule.id.len() + rule.prefix.len()).sum();
        validate_range(
            "the total id and prefix bytes of lifecycle_rules",
            text_bytes,
            0,
            MAX_LIFECYCLE_TEXT_BYTES,
        )
    }

    pub fn estimate_size_bytes(rules: &[LifecycleRule]) -> usize {
        rules.iter().map(|rule| RULE_OVERHEAD_BYTES + rule.id.len() + rule.prefix.len()).sum()
    }
}

/// The shortest ages among the rules that cover a key and are not paused. `u64::MAX` stands for none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LifecycleAges {
    pub record_ms: u64,
    pub noncurrent_ms: u64,
    pub upload_ms: u64,
}

impl LifecycleAges {
    /// `encoded_key` is the result of [`crate::encode_key`].
    pub fn from_encoded_key(rules: &[LifecycleRule], encoded_key: &[u8]) -> LifecycleAges {
        let mut ages = LifecycleAges { record_ms: u64::MAX, noncurrent_ms: u64::MAX, upload_ms: u64::MAX };
        let convert_age = |age_s: Option<u64>| age_s.map_or(u64::MAX, |age_s| age_s.saturating_mul(1000));
        for rule in rules.iter().filter(|rule| !rule.is_paused && has_prefix(encoded_key, &rule.prefix)) {
            ages.record_ms = ages.record_ms.min(convert_age(rule.expire_after_s));
            ages.noncurrent_ms = ages.noncurrent_ms.min(convert_age(rule.noncurrent_after_s));
            ages.upload_ms = ages.upload_ms.min(convert_age(rule.abort_uploads_after_s));
        }
        ages
    }

    /// Returns the age at which a delete marker is removed if it is the only version of its key.
    pub fn get_marker_ms(&self) -> u64 {
        self.record_ms.min(self.noncurrent_ms)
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

static RULE_LISTS: Interner<Box<[LifecycleRule]>> = Interner::new();

/// The rules of a bucket, encoded as a sequence. The catalog, the caches and the shards of a process share one copy.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct SharedRules(Option<Arc<Box<[LifecycleRule]>>>);

impl SharedRules {
    pub const EMPTY: SharedRules = SharedRules(None);
}

impl Deref for SharedRules {
    type Target = [LifecycleRule];

    #[inline]
    fn deref(&self) -> &[LifecycleRule] {
        self.0.as_ref().map_or(&[], |rules| rules)
    }
}

impl<'a> IntoIterator for &'a SharedRules {
    type Item = &'a LifecycleRule;
    type IntoIter = std::slice::Iter<'a, LifecycleRule>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl From<Vec<LifecycleRule>> for SharedRules {
    fn from(rules: Vec<LifecycleRule>) -> SharedRules {
        SharedRules((!rules.is_empty()).then(|| RULE_LISTS.intern_value(rules.into())))
    }
}

impl FromIterator<LifecycleRule> for SharedRules {
    fn from_iter<I: IntoIterator<Item = LifecycleRule>>(rules: I) -> SharedRules {
        Vec::from_iter(rules).into()
    }
}

impl Serialize for SharedRules {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self[..].serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for SharedRules {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<SharedRules, D::Error> {
        Vec::deserialize(deserializer).map(SharedRules::from)
    }
}
