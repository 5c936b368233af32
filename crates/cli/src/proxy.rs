//! `zonemeta proxy` and `zonemeta admin add-proxy`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use zonemeta_provisioning::NodeGenerator;
use zonemeta_server::{DEFAULT_SLOW_REQUEST_MS, MAX_SLOW_REQUEST_MS, ProxyConfig};
use zonemeta_transport::{Identity, Role};

use crate::node::LogArguments;
use crate::output::{print_json, print_line, quote_shell_word};
use crate::session::ClientArguments;

#[derive(clap::Args)]
pub struct ProxyArguments {
    /// Where the native protocol listens
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7300")]
    listen_address: String,
    /// Where HTTP/JSON, gRPC, /health and /metrics listen
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7301")]
    http_address: String,
    /// Where /health and /health/live also listen, without TLS
    #[arg(long, value_name = "HOST:PORT")]
    health_address: Option<String>,
    /// Each thread has its own connections to the nodes [default: one per core]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=256))]
    threads: Option<u16>,
    /// The latency from which a call is logged
    #[arg(long, value_name = "MS", default_value_t = DEFAULT_SLOW_REQUEST_MS)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=MAX_SLOW_REQUEST_MS))]
    slow_request_ms: u64,
    /// For benchmarks: requests to nodes outside this zone are delayed by --testing-zone-rtt-us
    #[arg(long, hide = true)]
    testing_zone: Option<String>,
    #[arg(long, hide = true, default_value_t = 0)]
    testing_zone_rtt_us: u32,
    #[command(flatten)]
    log: LogArguments,
}

#[derive(clap::Args)]
pub struct AddProxyArguments {
    /// The output directory of `zonemeta admin init`
    #[arg(long, value_name = "DIR")]
    output_dir: PathBuf,
    /// The highest role that a caller has through the proxy: read-only, read-write or administrator
    #[arg(long, default_value = "read-write", value_parser = parse_role)]
    role: Role,
    /// The name or IP address at which callers reach the proxies, such as localhost for sidecars
    host: String,
}

fn parse_role(text: &str) -> Result<Role, &'static str> {
    let mut roles = Identity::CLIENTS.into_iter().map(Identity::get_role);
    roles.find(|role| role.as_str() == text).ok_or("expected read-only, read-write or administrator")
}

pub fn run_proxy(arguments: ProxyArguments, client: &ClientArguments) -> Result<()> {
    let ProxyArguments {
        listen_address,
        http_address,
        health_address,
        threads,
        slow_request_ms,
        log,
        testing_zone,
        testing_zone_rtt_us,
    } = arguments;
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let (mut client, thread_count) = (client.build_config()?, threads.map_or(core_count, usize::from));
    (client.zone, client.zone_round_trip) = (testing_zone, Duration::from_micros(testing_zone_rtt_us.into()));
    log.install_subscriber()?;
    zonemeta_server::run_proxy(ProxyConfig {
        client,
        listen_address,
        http_address,
        health_address,
        thread_count,
        slow_call_threshold: Duration::from_millis(slow_request_ms),
    })
}

pub fn add_proxy(arguments: &AddProxyArguments, is_json: bool) -> Result<()> {
    let directory =
        NodeGenerator::open(&arguments.output_dir, true)?.write_proxy(arguments.role, &arguments.host)?;
    if is_json {
        return print_json(&serde_json::json!({ "directory": directory }));
    }
    print_line(format_args!(
        "Copy the credentials to each proxy's host, and run there:\n\n  zonemeta proxy --credentials {} --endpoint NODES",
        quote_shell_word(&directory.to_string_lossy())
    ))
}
