//! `zonemeta bucket`.

use anyhow::Result;
use zonemeta_protocol::Output;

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
    },
    /// List all buckets
    List,
    /// Delete an empty bucket
    Delete {
        /// The bucket name
        bucket: String,
    },
}

pub async fn run_bucket_command(session: &Session, command: BucketCommand) -> Result<()> {
    match command {
        BucketCommand::Create { bucket, stripe_count } => {
            session.client.create_bucket(&bucket, stripe_count).await?;
            session.print_result(Output::Done, &format!("created bucket {bucket}"))
        }
        BucketCommand::Delete { bucket } => {
            session.client.delete_bucket(&bucket).await?;
            session.print_result(Output::Done, &format!("deleted bucket {bucket}"))
        }
        BucketCommand::List => {
            let buckets = session.client.list_buckets().await?;
            let rows = buckets.iter().map(|bucket| {
                [bucket.name.clone(), bucket.stripe_count.to_string(), bucket.created_at.to_string()]
            });
            let table = format_table_with_header(["NAME", "STRIPES", "CREATED"], rows);
            session.print_result(Output::Buckets(buckets), &table)
        }
    }
}
