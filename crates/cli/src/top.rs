//! `zonemeta admin top`.

use anyhow::Result;
use zonemeta_protocol::{BucketId, HotKeys, MAX_HOT_ENTRY_COUNT, Output};

use crate::output::{escape_value, format_table_with_header};
use crate::session::Session;
use crate::status::format_node_ids;

#[derive(clap::Args)]
pub struct TopArguments {
    /// How many buckets, and how many keys, to print
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u8).range(1..=MAX_HOT_ENTRY_COUNT as i64))]
    count: u8,
}

pub async fn print_hot_keys(session: &Session, arguments: &TopArguments) -> Result<()> {
    let mut hot_keys = session.client.get_hot_keys().await?;
    hot_keys.retain_hottest(arguments.count.into(), arguments.count.into());
    let text = format_hot_keys(&hot_keys);
    session.print_result(Output::HotKeys(Box::new(hot_keys)), &text)
}

fn format_hot_keys(HotKeys { window_s, keys, buckets, missing_nodes }: &HotKeys) -> String {
    let format_rate = |count: u64| format!("{:.1}", count as f64 / *window_s as f64);
    let bucket_rows = buckets.iter().map(|bucket| {
        let [reads, writes, scans, rejections] =
            [bucket.read_count, bucket.write_count, bucket.scan_count, bucket.rejection_count]
                .map(format_rate);
        [reads, writes, scans, rejections, format_bucket(bucket.bucket.as_deref(), bucket.bucket_id)]
    });
    let key_rows = keys.iter().map(|key| {
        [
            format_rate(key.read_count),
            format_rate(key.write_count),
            key.node_id.to_string(),
            key.shard_id.to_string(),
            format_bucket(key.bucket.as_deref(), key.bucket_id),
            escape_value(&key.key).into_owned(),
        ]
    });
    let mut sections = match (buckets.is_empty(), keys.is_empty()) {
        (true, _) => vec![format!("No bucket had a request in the last {window_s} s")],
        (false, has_no_keys) => vec![
            format_table_with_header(["READS/S", "WRITES/S", "SCANS/S", "REJECTED/S", "BUCKET"], bucket_rows),
            match has_no_keys {
                true => "No key stands out".to_owned(),
                false => format_table_with_header(
                    ["READS/S", "WRITES/S", "NODE", "SHARD", "BUCKET", "KEY"],
                    key_rows,
                ),
            },
            format!("Estimated from samples of the last {window_s} s"),
        ],
    };
    if !missing_nodes.is_empty() {
        sections.push(format!(
            "These nodes did not answer, and are not counted: {}",
            format_node_ids(missing_nodes)
        ));
    }
    sections.join("\n\n")
}

fn format_bucket(name: Option<&str>, bucket_id: BucketId) -> String {
    name.map_or_else(|| format!("(ID {})", bucket_id.0), |name| escape_value(name).into_owned())
}
