//! Evaluates `If-Match`, `If-None-Match` and the conditions on the modification time.

use http::{HeaderMap, HeaderName, HeaderValue, header};
use s3s::dto::{self, ETagCondition};
use s3s::{S3Result, s3_error};
use zonemeta_protocol::{Condition, Record, Timestamp, WriteTarget};

use crate::conversion::{convert_error, convert_time, format_etag};
use crate::gateway::Gateway;

/// See RFC 9110, section 8.8.3.2.
#[derive(Clone, Copy, PartialEq)]
enum Comparison {
    /// For `If-Match`. A weak ETag never matches.
    Strong,
    /// For `If-None-Match`.
    Weak,
}

/// s3s parses a list of ETags as one, whose value contains the inner quotes.
fn matches_etag(condition: &ETagCondition, record: &Record, comparison: Comparison) -> bool {
    let Some(list) = condition.as_etag() else { return true };
    let current = format_etag(&record.content.checksum);
    let first_prefix = if list.as_weak().is_some() { "W/" } else { "" };
    let fields = Vec::from_iter([first_prefix].into_iter().chain(list.value().split('"')));
    fields.as_chunks().0.iter().any(|&[prefix, etag]| {
        etag == current.value() && (comparison == Comparison::Weak || !prefix.ends_with("W/"))
    })
}

/// The conditions of a get, a head or a copy source.
pub struct ReadConditions {
    pub if_match: Option<ETagCondition>,
    pub if_none_match: Option<ETagCondition>,
    pub if_modified_since: Option<dto::Timestamp>,
    pub if_unmodified_since: Option<dto::Timestamp>,
}

impl ReadConditions {
    /// A condition on the ETag overrides the corresponding one on the time, as in RFC 9110, section 13.2.2.
    pub fn check_record(&self, record: &Record) -> S3Result<()> {
        // HTTP dates have whole seconds.
        let modified_at = convert_time(Timestamp(record.modified_at.0 / 1000 * 1000));
        let is_unchanged =
            |etag: &Option<ETagCondition>, since: &Option<dto::Timestamp>, comparison| match etag {
                Some(condition) => Some(matches_etag(condition, record, comparison)),
                None => since.as_ref().map(|since| modified_at <= *since),
            };
        if is_unchanged(&self.if_match, &self.if_unmodified_since, Comparison::Strong) == Some(false) {
            return Err(s3_error!(PreconditionFailed, "If-Match or If-Unmodified-Since does not hold"));
        }
        if is_unchanged(&self.if_none_match, &self.if_modified_since, Comparison::Weak) == Some(true) {
            let etag = format_etag(&record.content.checksum).to_http_header();
            let mut error = s3_error!(NotModified);
            error.set_headers(etag.into_iter().map(|etag| (header::ETAG, etag)).collect());
            return Err(error);
        }
        Ok(())
    }
}

/// Evaluates `If-Range`. A date never matches, because two versions can share a second.
pub fn is_range_current(if_range: Option<&HeaderValue>, record: &Record) -> bool {
    if_range.is_none_or(|expected| {
        format_etag(&record.content.checksum).to_http_header().is_ok_and(|etag| etag == expected)
    })
}

pub enum WriteCondition {
    None,
    IfAbsent,
    IfMatch(ETagCondition),
}

impl WriteCondition {
    /// Reads the headers, because the `CopyObjectInput` of s3s lacks them.
    pub fn from_headers(headers: &HeaderMap) -> S3Result<WriteCondition> {
        let parse_header = |name: HeaderName| {
            let Some(value) = headers.get(&name) else { return Ok(None) };
            ETagCondition::parse_http_header(value.as_bytes())
                .map(Some)
                .map_err(|_| s3_error!(InvalidArgument, "{name} is {value:?}; expected one ETag or *"))
        };
        match (parse_header(header::IF_MATCH)?, parse_header(header::IF_NONE_MATCH)?) {
            (None, None) => Ok(WriteCondition::None),
            (None, Some(ETagCondition::Any)) => Ok(WriteCondition::IfAbsent),
            (Some(condition), None) => Ok(WriteCondition::IfMatch(condition)),
            _ => Err(s3_error!(NotImplemented, "a write takes either If-Match or If-None-Match: *")),
        }
    }
}

impl Gateway {
    /// zonemeta compares versions, not ETags. `If-Match` therefore reads the record, and makes the write
    /// conditional on its version. Call this after the body has arrived, to keep conflicts rare.
    pub async fn build_target(
        &self,
        bucket: &str,
        key: &str,
        condition: WriteCondition,
    ) -> S3Result<WriteTarget> {
        let condition = match condition {
            WriteCondition::None => Condition::None,
            WriteCondition::IfAbsent => Condition::IfAbsent,
            WriteCondition::IfMatch(expected) => {
                let record = self.client.get_object(bucket, key).await.map_err(convert_error)?;
                if !matches_etag(&expected, &record, Comparison::Strong) {
                    return Err(s3_error!(PreconditionFailed, "If-Match differs from the current ETag"));
                }
                Condition::IfVersion(record.version)
            }
        };
        Ok(WriteTarget { condition, ..WriteTarget::new(bucket, key) })
    }
}
