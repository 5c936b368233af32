//! `zonemeta admin verify`.

use std::collections::BTreeSet;
use std::num::NonZeroU64;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, stream};
use serde::Serialize;
use zonemeta_client::Options;
use zonemeta_protocol::{Error, ErrorCode, NodeId, Operation, Output, ReplicaDigest, ShardId};

use crate::output::{escape_message, print_json, print_line};
use crate::session::Session;
use crate::status::{format_shard_id, iter_groups};

/// Each replica reads all rows of the shard, which takes longer than an ordinary operation.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct VerifyArguments {
    /// Verify only this shard; 0 is the controller [default: all]
    #[arg(long, value_name = "ID")]
    shard: Option<u64>,
    /// The number of shards to verify concurrently
    #[arg(long, value_name = "COUNT", default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..=256))]
    concurrency: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Verdict {
    Consistent,
    /// Two replicas reported different digests.
    Mismatch,
    /// A replica has found damaged blocks, which it repairs.
    Damaged,
    /// At least one replica reported no digest.
    Incomplete,
}

#[derive(Serialize)]
struct ShardReport {
    shard_id: ShardId,
    result: Verdict,
    replicas: Vec<ReplicaReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<String>,
}

#[derive(Serialize)]
struct ReplicaReport {
    node_id: NodeId,
    #[serde(flatten)]
    digest: Option<DigestReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    damaged_range_count: Option<NonZeroU64>,
}

#[derive(PartialEq, Eq, Serialize)]
struct DigestReport {
    log_index: u64,
    row_count: u64,
    /// Hexadecimal, because a JSON number does not represent 64 bits exactly.
    digest: String,
}

pub async fn verify_shards(session: &Session, arguments: &VerifyArguments) -> Result<()> {
    let list_shards = async || match arguments.shard {
        Some(shard_id) => Ok(vec![ShardId(shard_id)]),
        None => Ok(iter_groups(&session.client.get_status().await?).map(|shard| shard.id).collect()),
    };
    let mut reports = Vec::new();
    let verify_batch = async |shard_ids: Vec<ShardId>| {
        let mut results = stream::iter(shard_ids)
            .map(|shard_id| verify_shard(session, shard_id))
            .buffered(arguments.concurrency.into());
        while let Some(report) = results.next().await.transpose()? {
            if !session.is_json && (report.result != Verdict::Consistent || arguments.shard.is_some()) {
                print_line(report.format_details())?;
            }
            reports.push(report);
        }
        Ok(())
    };
    visit_all_shards(list_shards, verify_batch).await?;
    let [consistent_count, mismatch_count, damaged_count, incomplete_count] =
        [Verdict::Consistent, Verdict::Mismatch, Verdict::Damaged, Verdict::Incomplete]
            .map(|verdict| reports.iter().filter(|report| report.result == verdict).count());
    if session.is_json {
        print_json(&serde_json::json!({ "shards": reports }))?;
    } else {
        print_line(format_args!("{consistent_count} of {} shards are consistent", reports.len()))?;
    }
    ensure!(
        consistent_count == reports.len(),
        "verification failed: {mismatch_count} shards have differing replicas, {damaged_count} have damaged blocks, \
         {incomplete_count} lack a digest"
    );
    Ok(())
}

/// Repeats `list_shards` until it has no unvisited shard, because a split before a shard's turn moves rows to a new one.
async fn visit_all_shards(
    mut list_shards: impl AsyncFnMut() -> Result<Vec<ShardId>>,
    mut visit_batch: impl AsyncFnMut(Vec<ShardId>) -> Result<()>,
) -> Result<()> {
    let mut visited_ids = BTreeSet::new();
    loop {
        let mut shard_ids = list_shards().await?;
        shard_ids.retain(|&shard_id| visited_ids.insert(shard_id));
        if shard_ids.is_empty() {
            return Ok(());
        }
        visit_batch(shard_ids).await?;
    }
}

/// An unavailable shard gives an incomplete report. Any other error applies to all shards and is returned.
async fn verify_shard(session: &Session, shard_id: ShardId) -> Result<ShardReport, Error> {
    let options = Options::with_timeout(session.timeout.unwrap_or(DEFAULT_TIMEOUT));
    match session.client.execute(Operation::VerifyShard { shard_id }, options).await {
        Ok(Output::Verification(verification)) => Ok(ShardReport::new(shard_id, verification.replicas)),
        Ok(output) => unreachable!("VerifyShard returned {output:?}"),
        Err(error) if matches!(error.code, ErrorCode::RetryLater | ErrorCode::OutcomeUnknown) => {
            Ok(ShardReport { error: Some(error.to_string()), ..ShardReport::new(shard_id, Vec::new()) })
        }
        Err(error) => Err(error),
    }
}

impl ShardReport {
    fn new(shard_id: ShardId, replicas: Vec<(NodeId, Option<ReplicaDigest>)>) -> ShardReport {
        let is_intact = |digest: &ReplicaDigest| digest.damaged_range_count == 0;
        let digests: Vec<ReplicaDigest> =
            replicas.iter().filter_map(|(_, digest)| digest.filter(is_intact)).collect();
        let result = if digests.windows(2).any(|pair| pair[0] != pair[1]) {
            Verdict::Mismatch
        } else if !replicas.iter().flat_map(|(_, digest)| digest).all(is_intact) {
            Verdict::Damaged
        } else if digests.is_empty() || digests.len() < replicas.len() {
            Verdict::Incomplete
        } else {
            Verdict::Consistent
        };
        let describe_digest = |ReplicaDigest { log_index, row_count, digest, .. }| DigestReport {
            log_index,
            row_count,
            digest: format!("{digest:016x}"),
        };
        let replicas = replicas
            .into_iter()
            .map(|(node_id, digest)| ReplicaReport {
                node_id,
                digest: digest.filter(is_intact).map(describe_digest),
                damaged_range_count: digest.and_then(|digest| NonZeroU64::new(digest.damaged_range_count)),
            })
            .collect();
        ShardReport { shard_id, result, replicas, error: None }
    }

    fn format_details(&self) -> String {
        let verdict = match self.result {
            Verdict::Consistent => "consistent",
            Verdict::Mismatch => "mismatch",
            Verdict::Damaged => "damaged",
            Verdict::Incomplete => "incomplete",
        };
        let mut lines = vec![format!("shard {}: {verdict}", format_shard_id(self.shard_id))];
        lines.extend(self.error.as_deref().map(escape_message));
        lines.extend(self.replicas.iter().map(
            |ReplicaReport { node_id, digest, damaged_range_count }| match (digest, damaged_range_count) {
                (Some(DigestReport { log_index, row_count, digest }), _) => {
                    format!("node {node_id}: digest {digest} of {row_count} rows at log index {log_index}")
                }
                (None, Some(count)) => format!("node {node_id}: repairing {count} damaged ranges"),
                (None, None) => format!("node {node_id}: no digest before the timeout"),
            },
        ));
        lines.join("\n  ")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn classify_digests(digests: &[Option<u64>]) -> Verdict {
        let build_digest =
            |digest| ReplicaDigest { log_index: 9, row_count: 2, digest, damaged_range_count: 0 };
        let replicas = (1..).map(NodeId).zip(digests.iter().map(|digest| digest.map(build_digest))).collect();
        ShardReport::new(ShardId(1), replicas).result
    }

    #[tokio::test]
    async fn visit_shards_that_are_split_off_during_a_verification() {
        let mut listings = [&[0, 1][..], &[0, 1, 2], &[0, 1, 3, 2], &[0, 1, 3, 2]].into_iter();
        let list_shards = async || Ok(listings.next().unwrap().iter().copied().map(ShardId).collect());
        let mut visited_ids = Vec::new();
        let visit_batch = async |shard_ids| {
            visited_ids.extend::<Vec<_>>(shard_ids);
            Ok(())
        };
        visit_all_shards(list_shards, visit_batch).await.unwrap();
        assert_eq!(visited_ids, [0, 1, 2, 3].map(ShardId));
    }

    #[test]
    fn require_equal_digests_from_all_replicas() {
        assert_eq!(classify_digests(&[Some(1), Some(1), Some(1)]), Verdict::Consistent);
        assert_eq!(classify_digests(&[Some(1), Some(1), Some(2)]), Verdict::Mismatch);
        assert_eq!(classify_digests(&[Some(1), None, Some(2)]), Verdict::Mismatch);
        assert_eq!(classify_digests(&[Some(1), None, Some(1)]), Verdict::Incomplete);
        assert_eq!(classify_digests(&[]), Verdict::Incomplete);
    }
}
