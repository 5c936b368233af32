//! The options that all client commands share, and the client that they configure.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::task::JoinSet;
use zonemeta_client::{Client, ClientConfig, ClientTls, Options};
use zonemeta_http::{DEFAULT_TIMEOUT_MS, MAX_TIMEOUT_MS, SuccessBody};
use zonemeta_protocol::{ClusterId, Error, ErrorCode, Output};
use zonemeta_provisioning::INVENTORY_FILE_NAME;
use zonemeta_transport::{TlsFiles, connect_addresses, resolve_address};

use crate::dev;
use crate::output::{print_json, print_line, print_text};

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Client options")]
pub struct ClientArguments {
    /// Addresses of any nodes, separated by commas [default: the local cluster of `zonemeta dev`]
    #[arg(long = "endpoint", env = "ZONEMETA_ENDPOINT", value_name = "HOST:PORT", global = true)]
    #[arg(value_delimiter = ',')]
    pub endpoints: Vec<String>,
    /// Connect with TLS, using an identity directory that `zonemeta admin init` generated
    #[arg(long, env = "ZONEMETA_CREDENTIALS", value_name = "DIR", global = true)]
    credentials: Option<PathBuf>,
    /// Use only this cluster [default: that of --credentials, or else that of most endpoints]
    #[arg(long, env = "ZONEMETA_CLUSTER_ID", value_name = "ID", global = true)]
    cluster_id: Option<u64>,
    /// The cluster's inventory, for `admin` commands [default: inventory.toml beside the --credentials directory, or
    /// else in zonemeta-data]
    #[arg(long, env = "ZONEMETA_INVENTORY", value_name = "FILE", global = true)]
    pub inventory: Option<PathBuf>,
    /// Print the JSON of the HTTP API
    #[arg(long, global = true)]
    pub json: bool,
    /// Timeout of each operation, such as 500ms or 30s [default: 5s; for `admin verify` and `admin bootstrap`, 60s]
    #[arg(long, value_name = "DURATION", value_parser = parse_timeout, global = true)]
    pub timeout: Option<Duration>,
}

#[derive(Clone)]
pub struct Session {
    pub client: Client,
    pub is_json: bool,
    pub tls: Option<ClientTls>,
    /// The value of `--timeout`, if given.
    pub timeout: Option<Duration>,
    pub inventory_path: PathBuf,
    pub is_inventory_named: bool,
}

impl ClientArguments {
    pub fn get_inventory_path(&self) -> PathBuf {
        let directory = match &self.credentials {
            Some(credentials) => credentials.join(".."),
            None => Path::new(dev::DEFAULT_DIRECTORY).into(),
        };
        self.inventory.clone().unwrap_or_else(|| directory.join(INVENTORY_FILE_NAME))
    }

    pub fn build_config(&self) -> Result<ClientConfig> {
        let mut config = ClientConfig::new(select_endpoints(&self.endpoints)?);
        config.options =
            Options::with_timeout(self.timeout.unwrap_or(Duration::from_millis(DEFAULT_TIMEOUT_MS)));
        if let Some(directory) = &self.credentials {
            let tls = ClientTls::load(&TlsFiles::from_directory(directory));
            config.tls = Some(tls.with_context(|| format!("cannot load --credentials {directory:?}"))?);
        }
        if let Some(cluster_id) = self.cluster_id.map(ClusterId) {
            config
                .tls
                .as_ref()
                .map(|tls| tls.bind_cluster(cluster_id))
                .transpose()
                .context("invalid --cluster-id")?;
            config = config.with_cluster_id(cluster_id);
        }
        Ok(config)
    }
}

impl Session {
    pub async fn connect(arguments: &ClientArguments) -> Result<Session> {
        let config = arguments.build_config()?;
        probe_endpoints(&config.core.endpoints, config.options.timeout).await?;
        Ok(Session {
            tls: config.tls.clone(),
            client: Client::new(config)?,
            is_json: arguments.json,
            timeout: arguments.timeout,
            inventory_path: arguments.get_inventory_path(),
            is_inventory_named: arguments.inventory.is_some(),
        })
    }

    /// Prints `output` with `--json`, and `text` without it.
    pub fn print_result(&self, output: Output, text: &str) -> Result<()> {
        if self.is_json {
            print_json(&SuccessBody::from_output(output, String::new()))
        } else {
            print_line(text)
        }
    }

    /// Like [`Session::print_result`], for a page whose `lines` each end with a newline.
    pub fn print_page(&self, output: Output, lines: &str) -> Result<()> {
        if self.is_json { self.print_result(output, lines) } else { print_text(lines) }
    }
}

fn select_endpoints(arguments: &[String]) -> Result<Vec<String>, Error> {
    let endpoints: Vec<&str> = arguments.iter().flat_map(|argument| argument.split_whitespace()).collect();
    if endpoints.is_empty() {
        return Ok(dev::get_default_endpoints());
    }
    endpoints.into_iter().map(validate_endpoint).collect()
}

fn validate_endpoint(endpoint: &str) -> Result<String, Error> {
    match endpoint.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok() => {
            Ok(endpoint.to_owned())
        }
        _ => Err(Error::invalid_argument(format!(
            "endpoint is {endpoint:?}; expected HOST:PORT of a node's address, not of its HTTP address"
        ))),
    }
}

/// Fails at once if no endpoint accepts a connection. The client would retry until its timeout.
async fn probe_endpoints(endpoints: &[String], timeout: Duration) -> Result<(), Error> {
    let mut probes = JoinSet::new();
    for endpoint in endpoints {
        let endpoint = endpoint.clone();
        probes.spawn(async move {
            // The resolver has timeouts of its own, and the client reuses its result.
            let addresses =
                resolve_address(&endpoint).await.map_err(|error| format!("{endpoint}: {error}"))?;
            match tokio::time::timeout(timeout, connect_addresses(addresses)).await {
                Ok(Ok(_)) => Ok(()),
                Ok(Err(error)) => Err(format!("{endpoint}: {error}")),
                Err(_) => Err(format!("{endpoint}: timed out after {timeout:?}")),
            }
        });
    }
    let mut failures = Vec::new();
    while let Some(result) = probes.join_next().await {
        match result.expect("a probe neither panics nor is cancelled") {
            Ok(()) => return Ok(()),
            Err(failure) => failures.push(failure),
        }
    }
    failures.sort();
    let message = format!(
        "no node is reachable ({}); start a local cluster with `zonemeta dev`, or set --endpoint",
        failures.join(", ")
    );
    Err(Error::new(ErrorCode::RetryLater, message))
}

fn parse_timeout(text: &str) -> Result<Duration, String> {
    let limits = Duration::from_millis(1)..=Duration::from_millis(MAX_TIMEOUT_MS);
    let duration = text.parse::<jiff::SignedDuration>().ok().and_then(|duration| duration.try_into().ok());
    duration.filter(|duration| limits.contains(duration)).ok_or_else(|| {
        format!("expected a duration with a unit, from {:?} to {:?}", limits.start(), limits.end())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn require_timeout_unit_and_range() {
        assert_eq!(parse_timeout("500ms"), Ok(Duration::from_millis(500)));
        assert_eq!(parse_timeout("1.5s"), Ok(Duration::from_millis(1500)));
        assert_eq!(parse_timeout("2m"), Ok(Duration::from_secs(120)));
        for text in ["5", "0s", "-1s", "11m", ""] {
            assert!(parse_timeout(text).is_err(), "{text}");
        }
    }

    #[test]
    fn default_to_one_local_endpoint_per_zone() {
        let expected = ["127.0.0.1:7400", "127.0.0.1:7404", "127.0.0.1:7408"];
        assert_eq!(select_endpoints(&[]).unwrap(), expected);
        assert_eq!(select_endpoints(&[String::new()]).unwrap(), expected);
    }

    #[test]
    fn reject_endpoints_without_host_and_port() {
        assert_eq!(select_endpoints(&[" [::1]:7400".into()]).unwrap(), ["[::1]:7400"]);
        for endpoint in ["localhost", ":7400", "localhost:70000", "http://localhost:7401"] {
            assert!(select_endpoints(&[endpoint.into()]).is_err(), "{endpoint}");
        }
    }
}
