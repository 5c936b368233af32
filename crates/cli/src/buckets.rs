//! `zonemeta bucket`.

use anyhow::Result;
use zonemeta_protocol::{BucketOptions, BucketSummary, BucketUpdate, ListBucketPage, Output};

use crate::output::format_table_with_header;
use crate::session::Session;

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
        } => {
            let options = BucketOptions { versioning, version_floor, stripe_depth, change_retention_s };
            session.client.create_bucket_with_options(&bucket, stripe_count, options).await?;
            session.print_result(Output::Done, &format!("created bucket {bucket}"))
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
        BucketCommand::Update { bucket, versioning, change_retention_s } => {
            let update = BucketUpdate { versioning: versioning.then_some(true), change_retention_s };
            print_bucket(session, session.client.update_bucket(&bucket, update).await?)
        }
    }
}

fn print_bucket(session: &Session, bucket: BucketSummary) -> Result<()> {
    let table = format_buckets(std::slice::from_ref(&bucket));
    session.print_result(Output::Bucket(bucket), &table)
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
