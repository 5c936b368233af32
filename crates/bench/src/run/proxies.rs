//! The proxies through which a run sends its load. Like the clients, they suffer no fault.

use std::fs::{self, File};
use std::net::{TcpListener, TcpStream};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Signal, set_parent_process_death_signal};
use zonemeta_client::ClientConfig;
use zonemeta_testbed::{Testbed, TestbedSettings, set_thread_affinity};

use crate::arguments::ProxyArguments;
use crate::generator::GrpcTarget;

const START_TIMEOUT: Duration = Duration::from_secs(60);
const HOST: &str = "127.0.0.1";

pub struct Proxy {
    pub address: String,
    /// Set if the scheduled load uses gRPC.
    pub grpc: Option<GrpcTarget>,
    /// `None` for a proxy that the run did not start.
    process: Option<Child>,
}

/// Gives each proxy the last of the generator's cores, and the calling thread the rest. The proxies end with that
/// thread. Proxy `i` is in the zone of node `i`.
pub fn start_proxies(
    arguments: &ProxyArguments,
    settings: &TestbedSettings,
    testbed: &Testbed,
    config: &ClientConfig,
) -> Result<Vec<Proxy>> {
    let (cores, cores_per_proxy) = (testbed.get_generator_cores(), usize::from(arguments.cores_per_proxy));
    let core_count = arguments.count_cores();
    let proxy_cores: Vec<usize> = cores.iter().rev().cycle().take(core_count).copied().collect();
    let generator_cores = if core_count < cores.len() { &cores[..cores.len() - core_count] } else { cores };
    let mut proxies = Vec::new();
    for (cores, node) in proxy_cores.chunks(cores_per_proxy).zip(testbed.get_nodes().iter().cycle()) {
        set_thread_affinity(cores)?;
        let mut command = Command::new(&settings.program);
        command.args([
            "proxy",
            "--endpoint",
            &config.core.endpoints.join(","),
            "--testing-zone",
            &node.zone_name,
        ]);
        command.args(["--testing-zone-rtt-us", &config.zone_round_trip.as_micros().to_string()]);
        if let Some(directory) = &settings.credentials_directory {
            command.arg("--credentials").arg(generate_credentials(&settings.program, directory)?);
        }
        command.stderr(File::create(
            settings.output_directory.join(format!("proxy-{}.log", proxies.len() + 1)),
        )?);
        proxies.push(Proxy::spawn_process(command, arguments)?);
    }
    set_thread_affinity(generator_cores)?;
    proxies.iter_mut().try_for_each(Proxy::wait_for_listener)?;
    Ok(proxies)
}

fn generate_credentials(program: &Path, output_directory: &Path) -> Result<String> {
    let arguments = ["admin", "add-proxy", HOST, "--json", "--role", "administrator", "--output-dir"];
    let output = Command::new(program).args(arguments).arg(output_directory).output()?;
    let result: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
    result["directory"]
        .as_str()
        .map(str::to_owned)
        .with_context(|| format!("admin add-proxy failed: {output:?}"))
}

impl Proxy {
    pub fn from_address(address: String) -> Proxy {
        Proxy { address, grpc: None, process: None }
    }

    fn spawn_process(mut command: Command, arguments: &ProxyArguments) -> Result<Proxy> {
        let listeners = (TcpListener::bind((HOST, 0))?, TcpListener::bind((HOST, 0))?);
        let (address, http_address) =
            (listeners.0.local_addr()?.to_string(), listeners.1.local_addr()?.to_string());
        drop(listeners);
        command.args(["--listen-address", &address, "--http-address", &http_address]);
        // SAFETY: the closure makes one system call, and neither allocates nor locks.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        let grpc = arguments
            .grpc
            .then_some(GrpcTarget { address: http_address, is_streaming: arguments.stream_calls });
        Ok(Proxy { address, grpc, process: Some(command.spawn()?) })
    }

    fn wait_for_listener(&mut self) -> Result<()> {
        let deadline = Instant::now() + START_TIMEOUT;
        while TcpStream::connect(&self.address).is_err() {
            let exit_status = self.process.as_mut().map_or(Ok(None), Child::try_wait)?;
            let is_starting = exit_status.is_none() && Instant::now() < deadline;
            ensure!(is_starting, "the proxy at {} did not start; see its log", self.address);
            std::thread::sleep(Duration::from_millis(10));
        }
        Ok(())
    }

    pub fn read_cpu_time(&self) -> Result<Duration> {
        let Some(process) = &self.process else { return Ok(Duration::ZERO) };
        let read_thread = |entry: std::io::Result<fs::DirEntry>| {
            let statistics = fs::read_to_string(entry?.path().join("schedstat"))?;
            Ok(Duration::from_nanos(statistics.split(' ').next().unwrap_or_default().parse()?))
        };
        fs::read_dir(format!("/proc/{}/task", process.id()))?.map(read_thread).sum()
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        if let Some(process) = &mut self.process {
            _ = process.kill();
            _ = process.wait();
        }
    }
}
