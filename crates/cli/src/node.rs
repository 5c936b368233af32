//! `zonemeta node`.

use std::io::{IsTerminal, stderr};
use std::path::PathBuf;

use anyhow::Result;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;
use zonemeta_server::NodeConfig;

use crate::log_writer::LogWriter;

#[derive(clap::Args)]
pub struct NodeArguments {
    /// The node's TOML configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Overrides data_directory
    #[arg(long, value_name = "DIR")]
    data_directory: Option<PathBuf>,
    /// Overrides runtime_dir, which holds the boot marker
    #[arg(long, value_name = "DIR")]
    runtime_dir: Option<PathBuf>,
    /// Overrides health_address, where /health and /health/live also listen, without TLS
    #[arg(long, value_name = "HOST:PORT")]
    health_address: Option<String>,
    #[command(flatten)]
    log: LogArguments,
}

#[derive(clap::Args)]
pub struct LogArguments {
    /// The format of the log on standard error
    #[arg(long, value_enum, default_value = "text")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    /// One object per line
    Json,
}

pub fn run_node(arguments: &NodeArguments) -> Result<()> {
    let mut config = NodeConfig::load(&arguments.config)?;
    let resolve_path = |path: &Option<PathBuf>| path.as_ref().map(std::path::absolute).transpose();
    config.data_directory = resolve_path(&arguments.data_directory)?.unwrap_or(config.data_directory);
    config.runtime_dir = resolve_path(&arguments.runtime_dir)?.or(config.runtime_dir);
    config.health_address = arguments.health_address.clone().or(config.health_address);
    arguments.log.install_subscriber()?;
    zonemeta_server::run_node(config)
}

impl LogArguments {
    /// Logs to standard error, filtered by `RUST_LOG`.
    pub fn install_subscriber(&self) -> Result<()> {
        let subscriber = tracing_subscriber::fmt()
            .with_env_filter(
                EnvFilter::builder().with_default_directive(LevelFilter::INFO.into()).from_env_lossy(),
            )
            .with_ansi(stderr().is_terminal())
            .with_writer(LogWriter::start()?)
            // The subscriber reports a failed write with `eprintln!`, which panics when the log's disk is full.
            .log_internal_errors(false);
        match self.log_format {
            LogFormat::Text => subscriber.init(),
            LogFormat::Json => subscriber.json().flatten_event(true).init(),
        }
        Ok(())
    }
}
