//! Lifecycle configurations. zonemeta expires the records, and the collector deletes their files.

use s3s::dto::*;
use s3s::{S3Result, s3_error};
use zonemeta_protocol::{BucketUpdate, LifecycleRule as StoredRule};

use crate::conversion::convert_error;
use crate::gateway::Gateway;

const SECONDS_PER_DAY: u64 = 86_400;

fn parse_days(element: &str, days: Option<i32>) -> S3Result<u64> {
    match days {
        Some(days @ 1..) => Ok(days as u64 * SECONDS_PER_DAY),
        Some(days) => Err(s3_error!(InvalidArgument, "{element} is {days}; expected at least 1")),
        None => Err(s3_error!(MalformedXML, "{element} is missing")),
    }
}

/// Refuses every condition that it cannot evaluate, because the rule would expire more without it.
fn parse_rule(rule: LifecycleRule) -> S3Result<StoredRule> {
    if rule.filter.is_none() && rule.prefix.is_none() {
        return Err(s3_error!(
            MalformedXML,
            "a rule has no Filter; expected an empty one to select every key"
        ));
    }
    let filter = rule.filter.unwrap_or_default();
    let expiration = rule.expiration.unwrap_or_default();
    let noncurrent = rule.noncurrent_version_expiration;
    let unsupported = [
        ("Transition", rule.transitions.is_some()),
        ("NoncurrentVersionTransition", rule.noncurrent_version_transitions.is_some()),
        ("And", filter.and.is_some()),
        ("Tag", filter.tag.is_some()),
        ("ObjectSizeGreaterThan", filter.object_size_greater_than.is_some()),
        ("ObjectSizeLessThan", filter.object_size_less_than.is_some()),
        ("Date", expiration.date.is_some()),
        (
            "NewerNoncurrentVersions",
            noncurrent.as_ref().is_some_and(|rule| rule.newer_noncurrent_versions.is_some()),
        ),
        (
            "ExpiredObjectDeleteMarker without NoncurrentDays",
            expiration.expired_object_delete_marker == Some(true) && noncurrent.is_none(),
        ),
    ];
    if let Some((element, _)) = unsupported.iter().find(|(_, is_present)| *is_present) {
        return Err(s3_error!(NotImplemented, "{element} is not supported in a lifecycle rule"));
    }
    if filter.prefix.is_some() && rule.prefix.is_some() {
        return Err(s3_error!(MalformedXML, "a rule has both Prefix and Filter; expected one"));
    }
    let is_paused = match rule.status.as_str() {
        ExpirationStatus::ENABLED => false,
        ExpirationStatus::DISABLED => true,
        status => return Err(s3_error!(MalformedXML, "Status is {status:?}; expected Enabled or Disabled")),
    };
    Ok(StoredRule {
        id: rule.id.unwrap_or_default(),
        prefix: filter.prefix.or(rule.prefix).unwrap_or_default(),
        expire_after_s: expiration.days.map(|days| parse_days("Days", Some(days))).transpose()?,
        noncurrent_after_s: noncurrent
            .map(|rule| parse_days("NoncurrentDays", rule.noncurrent_days))
            .transpose()?,
        abort_uploads_after_s: (rule.abort_incomplete_multipart_upload)
            .map(|rule| parse_days("DaysAfterInitiation", rule.days_after_initiation))
            .transpose()?,
        is_paused,
    })
}

/// Rounds up the ages that were set in seconds.
fn format_rule(rule: StoredRule) -> LifecycleRule {
    let count_days = |age_s: u64| Some(age_s.div_ceil(SECONDS_PER_DAY) as i32);
    let status = if rule.is_paused { ExpirationStatus::DISABLED } else { ExpirationStatus::ENABLED };
    LifecycleRule {
        id: Some(rule.id).filter(|id| !id.is_empty()),
        filter: Some(LifecycleRuleFilter { prefix: Some(rule.prefix), ..Default::default() }),
        status: ExpirationStatus::from_static(status),
        expiration: (rule.expire_after_s)
            .map(|age_s| LifecycleExpiration { days: count_days(age_s), ..Default::default() }),
        noncurrent_version_expiration: (rule.noncurrent_after_s).map(|age_s| NoncurrentVersionExpiration {
            noncurrent_days: count_days(age_s),
            ..Default::default()
        }),
        abort_incomplete_multipart_upload: (rule.abort_uploads_after_s)
            .map(|age_s| AbortIncompleteMultipartUpload { days_after_initiation: count_days(age_s) }),
        prefix: None,
        transitions: None,
        noncurrent_version_transitions: None,
    }
}

impl Gateway {
    pub async fn handle_get_lifecycle(
        &self,
        bucket: &str,
    ) -> S3Result<GetBucketLifecycleConfigurationOutput> {
        let rules = self.client.get_bucket(bucket).await.map_err(convert_error)?.lifecycle_rules;
        if rules.is_empty() {
            return Err(s3_error!(NoSuchLifecycleConfiguration));
        }
        let rules = Some(rules.into_iter().map(format_rule).collect());
        Ok(GetBucketLifecycleConfigurationOutput { rules, ..Default::default() })
    }

    pub async fn handle_put_lifecycle(&self, input: PutBucketLifecycleConfigurationInput) -> S3Result<()> {
        let rules =
            input.lifecycle_configuration.map(|configuration| configuration.rules).unwrap_or_default();
        if rules.is_empty() {
            return Err(s3_error!(MalformedXML, "LifecycleConfiguration has no Rule"));
        }
        self.replace_rules(&input.bucket, rules.into_iter().map(parse_rule).collect::<S3Result<_>>()?).await
    }

    pub async fn replace_rules(&self, bucket: &str, rules: Vec<StoredRule>) -> S3Result<()> {
        self.register_bucket(bucket).await?;
        let update = BucketUpdate { lifecycle_rules: Some(rules.into()), ..Default::default() };
        self.client.update_bucket(bucket, update).await.map(drop).map_err(convert_error)
    }
}
