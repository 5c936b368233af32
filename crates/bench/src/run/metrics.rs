//! Samples the nodes' metrics, and counts the elections and leadership transfers after time 0 from them.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use serde::Serialize;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use zonemeta_testbed::{Action, Fault, Testbed};
use zonemeta_transport::{NODE_SERVER_NAME, TlsContext};

/// Without the prefix `zonemeta_`.
const METRIC_NAMES: [&str; 12] = [
    "elections_total",
    "transfers_total",
    "ready",
    "under_replicated_shards",
    "log_bytes_total",
    "catch_up_bytes_total",
    "peer_received_bytes_total",
    "background_budget_bytes_per_second",
    "max_partition_runs",
    "compaction_debt_bytes",
    "lifecycle_expiries_total",
    "lifecycle_lag_seconds",
];
const MAX_RESPONSE_BYTES: u64 = 16 << 20;
/// Ends before the next progress line, also if a node is silent.
const SCRAPE_TIMEOUT: Duration = Duration::from_millis(800);
const FIRST_SCRAPE_TIMEOUT: Duration = Duration::from_secs(30);

type Metrics = BTreeMap<&'static str, u64>;

#[derive(Clone, Debug, Serialize)]
pub struct MetricSample {
    pub unix_time_s: f64,
    /// By node index. Empty for a node that did not answer.
    pub nodes: Vec<Metrics>,
}

/// A node's counter restarts from 0 with its process. The elections that a process wins between its last
/// scrape and its end are not counted.
pub struct MetricScraper<'a> {
    testbed: &'a Testbed,
    tls: Option<TlsContext>,
    faults: &'a [Fault],
    initial_counts: Counts,
    /// By node index and the number of times that the node has been stopped.
    counts: BTreeMap<(usize, usize), Counts>,
    /// One per call of [`Self::scrape_nodes`].
    pub samples: Vec<MetricSample>,
}

/// Elections and transfers.
type Counts = [u64; 2];

fn extract_counts(metrics: &Metrics) -> Result<Counts> {
    let get_count = |name| metrics.get(name).copied().with_context(|| format!("the response has no {name}"));
    Ok([get_count("elections_total")?, get_count("transfers_total")?])
}

fn sum_counts(counts: &BTreeMap<(usize, usize), Counts>) -> Counts {
    [0, 1].map(|index| counts.values().map(|counts| counts[index]).sum())
}

impl<'a> MetricScraper<'a> {
    pub async fn start(
        testbed: &'a Testbed,
        tls: Option<TlsContext>,
        initial_node_count: usize,
        faults: &'a [Fault],
    ) -> Result<MetricScraper<'a>> {
        let mut counts = BTreeMap::new();
        for (node_index, node) in testbed.get_nodes()[..initial_node_count].iter().enumerate() {
            let count = fetch_metrics(node.http_address, tls.clone(), FIRST_SCRAPE_TIMEOUT)
                .await
                .and_then(|metrics| extract_counts(&metrics));
            counts
                .insert((node_index, 0), count.with_context(|| format!("GET /metrics of node {}", node.id))?);
        }
        Ok(MetricScraper {
            testbed,
            tls,
            faults,
            initial_counts: sum_counts(&counts),
            counts,
            samples: Vec::new(),
        })
    }

    /// Returns the count of all elections, and the count of transfers among them.
    pub fn count_elections(&self) -> [u64; 2] {
        let counts = sum_counts(&self.counts);
        [0, 1].map(|index| counts[index] - self.initial_counts[index])
    }

    pub async fn scrape_nodes(&mut self) {
        let stop_counts = self.count_stops();
        let addresses = self.testbed.get_nodes().iter().map(|node| node.http_address);
        let scrapes: Vec<_> = addresses
            .map(|address| tokio::spawn(fetch_metrics(address, self.tls.clone(), SCRAPE_TIMEOUT)))
            .collect();
        let unix_time_s = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
        let mut nodes = Vec::new();
        for scrape in scrapes {
            nodes.push(scrape.await.ok().and_then(Result::ok).unwrap_or_default());
        }
        // A response may belong to either process if the node was stopped meanwhile.
        for (node_index, stop_count) in self.count_stops().into_iter().enumerate() {
            if let Ok(count) = extract_counts(&nodes[node_index])
                && stop_count == stop_counts[node_index]
            {
                let highest_count = self.counts.entry((node_index, stop_count)).or_default();
                *highest_count = count.max(*highest_count);
            }
        }
        self.samples.push(MetricSample { unix_time_s, nodes });
    }

    /// Returns how often a fault has ended each node's process.
    fn count_stops(&self) -> Vec<usize> {
        let mut stop_counts = vec![0; self.testbed.get_nodes().len()];
        for event in &self.testbed.get_fault_events() {
            let fault = &self.faults[event.fault_index];
            // A process that got SIGTERM keeps answering while it drains.
            let has_ended = match fault.action {
                Action::Kill | Action::Wipe | Action::Restart => !event.is_revert,
                Action::Stop => event.is_revert,
                Action::Pause | Action::Partition | Action::SlowDisk | Action::PacketLoss => false,
            };
            if has_ended {
                fault.get_targets(stop_counts.len()).into_iter().for_each(|index| stop_counts[index] += 1);
            }
        }
        stop_counts
    }
}

async fn request_metrics(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    address: SocketAddr,
) -> Result<String> {
    // With HTTP/1.0 the body is not chunked, and it ends with the connection.
    stream.write_all(format!("GET /metrics HTTP/1.0\r\nHost: {address}\r\n\r\n").as_bytes()).await?;
    stream.flush().await?;
    let mut response = String::new();
    stream.take(MAX_RESPONSE_BYTES).read_to_string(&mut response).await?;
    Ok(response)
}

async fn fetch_metrics(address: SocketAddr, tls: Option<TlsContext>, limit: Duration) -> Result<Metrics> {
    let fetch_response = async {
        let stream = TcpStream::connect(address).await?;
        let Some(tls) = tls else { return request_metrics(stream, address).await };
        request_metrics(tls.get_connector().connect(NODE_SERVER_NAME.try_into()?, stream).await?, address)
            .await
    };
    let response = timeout(limit, fetch_response).await??;
    let find_metric = |name: &'static str| {
        let mut values =
            response.lines().filter_map(|line| line.strip_prefix("zonemeta_")?.strip_prefix(name));
        values.find_map(|value| Some((name, value.trim().parse().ok()?)))
    };
    Ok(METRIC_NAMES.into_iter().filter_map(find_metric).collect())
}
