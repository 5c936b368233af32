//! `zonemeta bucket`.

use anyhow::Result;
use zonemeta_protocol::{
    BucketOptions, BucketSummary, BucketUpdate, LifecycleRule, LifecycleRules, ListBucketPage, Output, Quota,
    QuotaLimit,
};

use crate::expiry_preview::preview_expiry;
use crate::output::{format_table_with_header, print_json, print_line};
use crate::session::Session;

const RULES_HELP: &str = "All lifecycle rules of the bucket, such as '[{\"prefix\": \"logs/\", \"expire_after_s\": 86400}]'. \
    A rule can also have id, noncurrent_after_s, abort_uploads_after_s and is_paused";

/// One limit of a quota. `None` is no limit.
#[derive(Clone, Copy)]
pub struct Limit(Option<u64>);

fn parse_limit(text: &str) -> Result<Limit, std::num::ParseIntError> {
    (text != "none").then(|| text.parse()).transpose().map(Limit)
}

fn parse_rules(text: &str) -> serde_json::Result<LifecycleRules> {
    // Windows editors and PowerShell write a byte order mark.
    serde_json::from_str(text.strip_prefix('\u{feff}').unwrap_or(text))
}

#[derive(clap::Subcommand)]
pub enum BucketCommand {
    /// Create a bucket
    Create {
        /// 3 to 63 characters of a-z, 0-9, '.' and '-'
        bucket: String,
        /// The number of ranges that keys are hashed over, from 1 to 1024 [default: 16]
        #[arg(long, value_name = "COUNT")]
        stripe_count: Option<u16>,
        /// Keep keys that agree through this many slashes in one stripe; 0 hashes whole keys
        #[arg(long, value_name = "COUNT", default_value_t = 0)]
        stripe_depth: u8,
        /// Keep the previous versions of each key
        #[arg(long)]
        versioning: bool,
        /// Assign only versions above this one, to restore a backup
        #[arg(long, value_name = "VERSION", default_value_t = 0)]
        version_floor: u64,
        /// Record each change in the change feed, and keep it for this long
        #[arg(long, value_name = "SECONDS", default_value_t = 0)]
        change_retention_s: u64,
        #[arg(long, value_name = "JSON", help = RULES_HELP, value_parser = parse_rules)]
        lifecycle_rules: Option<LifecycleRules>,
        /// Refuse writes that add objects beyond this count
        #[arg(long, value_name = "COUNT")]
        max_objects: Option<u64>,
        /// Refuse writes that add bytes beyond this size
        #[arg(long, value_name = "BYTES")]
        max_bytes: Option<u64>,
    },
    /// Print the properties of a bucket
    Get {
        /// The bucket name
        bucket: String,
    },
    /// Change the settings of a bucket
    #[command(group = clap::ArgGroup::new("settings").required(true).multiple(true))]
    Update {
        /// The bucket name
        bucket: String,
        /// Keep the previous versions of each key from now on. This cannot be undone
        #[arg(long, group = "settings")]
        versioning: bool,
        /// Keep each change in the change feed for this long; 0 turns the feed off
        #[arg(long, value_name = "SECONDS", group = "settings")]
        change_retention_s: Option<u64>,
        #[arg(long, value_name = "JSON", group = "settings", help = RULES_HELP, value_parser = parse_rules)]
        lifecycle_rules: Option<LifecycleRules>,
        /// Only count what --lifecycle-rules would expire at once
        #[arg(long, requires = "lifecycle_rules")]
        dry_run: bool,
        /// Set --lifecycle-rules without that count, even if existing records expire at once
        #[arg(long, requires = "lifecycle_rules", conflicts_with = "dry_run")]
        expire_existing: bool,
        /// Refuse writes that add objects beyond this count; "none" removes the limit
        #[arg(long, value_name = "COUNT", group = "settings", value_parser = parse_limit)]
        max_objects: Option<Limit>,
        /// Refuse writes that add bytes beyond this size; "none" removes the limit
        #[arg(long, value_name = "BYTES", group = "settings", value_parser = parse_limit)]
        max_bytes: Option<Limit>,
    },
    /// Print the number and the size of the objects, versions and parts of a bucket
    Usage {
        /// The bucket name
        bucket: String,
        /// Count only the keys with this prefix, which needs a scan of them
        #[arg(long, default_value = "", hide_default_value = true)]
        prefix: String,
    },
    /// List all buckets, or one page of them
    List {
        /// The size of the page, from 1 to 1000
        #[arg(long, value_name = "COUNT")]
        max_buckets: Option<u32>,
        /// Continue after the page that printed this token
        #[arg(long, value_name = "TOKEN")]
        continuation_token: Option<String>,
    },
    /// Delete an empty bucket
    Delete {
        /// The bucket name
        bucket: String,
    },
}

pub async fn run_bucket_command(session: &Session, command: BucketCommand) -> Result<()> {
    match command {
        BucketCommand::Create {
            bucket,
            stripe_count,
            stripe_depth,
            versioning,
            version_floor,
            change_retention_s,
            lifecycle_rules,
            max_objects,
            max_bytes,
        } => {
            let options = BucketOptions {
                versioning,
                version_floor,
                stripe_depth,
                change_retention_s,
                lifecycle_rules: lifecycle_rules.unwrap_or_default(),
                quota: Quota { max_objects, max_bytes },
                is_restored: false,
            };
            session.client.create_bucket_with_options(&bucket, stripe_count, options).await?;
            session.print_result(Output::Done, &format!("created bucket {bucket}"))
        }
        BucketCommand::Usage { bucket, prefix } => {
            let usage = session.client.get_usage(&bucket, &prefix).await?;
            let rows = [
                ["objects".to_owned(), usage.object_count.to_string(), usage.object_bytes.to_string()],
                [
                    "noncurrent versions".to_owned(),
                    usage.noncurrent_count.to_string(),
                    usage.noncurrent_bytes.to_string(),
                ],
                ["delete markers".to_owned(), usage.delete_marker_count.to_string(), "-".to_owned()],
                ["open uploads".to_owned(), "-".to_owned(), usage.upload_bytes.to_string()],
            ];
            session.print_result(
                Output::Usage(usage),
                &format_table_with_header(["KIND", "COUNT", "BYTES"], rows),
            )
        }
        BucketCommand::Delete { bucket } => {
            session.client.delete_bucket(&bucket).await?;
            session.print_result(Output::Done, &format!("deleted bucket {bucket}"))
        }
        BucketCommand::List { max_buckets: None, continuation_token: None } => {
            let buckets = session.client.list_buckets().await?;
            let table = format_buckets(&buckets);
            session.print_result(Output::Buckets(buckets), &table)
        }
        BucketCommand::List { max_buckets, continuation_token } => {
            let page =
                session.client.list_bucket_page(ListBucketPage { continuation_token, max_buckets }).await?;
            let mut text = format_buckets(&page.buckets);
            if let Some(token) = &page.next_continuation_token {
                text += &format!("\nmore buckets follow; continue with --continuation-token {token}");
            }
            session.print_result(Output::BucketPage(page), &text)
        }
        BucketCommand::Get { bucket } => print_bucket(session, session.client.get_bucket(&bucket).await?),
        BucketCommand::Update {
            bucket,
            versioning,
            change_retention_s,
            lifecycle_rules,
            dry_run,
            expire_existing,
            max_objects,
            max_bytes,
        } => {
            if let Some(rules) = lifecycle_rules.as_ref().filter(|_| !expire_existing) {
                let preview = preview_expiry(&session.client, &bucket, &rules.0).await?;
                if dry_run {
                    return if session.is_json { print_json(&preview) } else { print_line(&preview) };
                }
                anyhow::ensure!(
                    preview.is_empty(),
                    "{preview}. Nothing was changed; add --expire-existing to set them"
                );
            }
            let (quota, quota_limit) = match (max_objects, max_bytes) {
                (Some(Limit(max_objects)), Some(Limit(max_bytes))) => {
                    (Some(Quota { max_objects, max_bytes }), None)
                }
                (Some(Limit(count)), None) => (None, Some(QuotaLimit::MaxObjects(count))),
                (None, limit) => (None, limit.map(|Limit(size_bytes)| QuotaLimit::MaxBytes(size_bytes))),
            };
            let update = BucketUpdate {
                versioning: versioning.then_some(true),
                change_retention_s,
                lifecycle_rules,
                quota,
                quota_limit,
            };
            print_bucket(session, session.client.update_bucket(&bucket, update).await?)
        }
    }
}

fn print_bucket(session: &Session, bucket: BucketSummary) -> Result<()> {
    let mut text = format_buckets(std::slice::from_ref(&bucket));
    if let Some(Quota { max_objects, max_bytes }) = bucket.quota {
        let row = [max_objects, max_bytes].map(format_optional);
        text += &format!("\n\n{}", format_table_with_header(["MAX OBJECTS", "MAX BYTES"], [row]));
    }
    if !bucket.lifecycle_rules.is_empty() {
        text += &format!("\n\n{}", format_rules(&bucket.lifecycle_rules));
    }
    session.print_result(Output::Bucket(bucket), &text)
}

fn format_optional(value: Option<u64>) -> String {
    value.map_or_else(|| "-".to_owned(), |value| value.to_string())
}

fn format_rules(rules: &[LifecycleRule]) -> String {
    let rows = rules.iter().map(|rule| {
        let [expire, noncurrent, abort] =
            [rule.expire_after_s, rule.noncurrent_after_s, rule.abort_uploads_after_s].map(format_optional);
        let id = rule.id.escape_debug().to_string();
        [format!("{:?}", rule.prefix), expire, noncurrent, abort, rule.is_paused.to_string(), id]
    });
    format_table_with_header(
        [
            "RULE PREFIX",
            "EXPIRE AFTER (s)",
            "NONCURRENT AFTER (s)",
            "ABORT UPLOADS AFTER (s)",
            "PAUSED",
            "ID",
        ],
        rows,
    )
}

fn format_buckets(buckets: &[BucketSummary]) -> String {
    let rows = buckets.iter().map(
        |BucketSummary {
             name,
             stripe_count,
             stripe_depth,
             versioning,
             created_at,
             change_retention_s,
             ..
         }| {
            [
                name.clone(),
                stripe_count.to_string(),
                created_at.to_string(),
                versioning.to_string(),
                stripe_depth.to_string(),
                if *change_retention_s > 0 { format!("{change_retention_s} s") } else { "off".to_owned() },
            ]
        },
    );
    format_table_with_header(
        ["NAME", "STRIPES", "CREATED", "VERSIONING", "STRIPE DEPTH", "CHANGE FEED"],
        rows,
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_rules_after_a_byte_order_mark() {
        let expected = LifecycleRule { expire_after_s: Some(5), ..Default::default() };
        assert_eq!(parse_rules("\u{feff}[{\"expire_after_s\": 5}]").unwrap().0, [expected]);
    }
}
