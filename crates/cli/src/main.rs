//! The `zonemeta` binary: a node, a local cluster and the command-line client.

mod backup;
mod bootstrap;
mod buckets;
mod call;
mod catalog;
mod changes;
mod configure;
mod credentials;
mod dev;
mod epochs;
mod expiry_preview;
mod failure;
mod garbage;
mod holds;
mod init;
mod inventory;
mod listing;
mod log_writer;
mod membership;
mod node;
mod objects;
mod output;
mod placement;
mod proxy;
mod recover;
mod scan;
mod session;
mod signals;
mod status;
mod top;
mod upgrade;
mod uploads;
mod verify;
mod waive;

use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand};

use zonemeta_protocol::NodeMode;

use crate::session::{ClientArguments, Session};

#[global_allocator]
// SAFETY: This is the global allocator.
static ALLOCATOR: zonemeta_memory::CachingAllocator<zonemeta_server::PurgingAllocator> =
    unsafe { zonemeta_memory::CachingAllocator::new(zonemeta_server::PurgingAllocator) };

/// An object metadata store that survives the loss of a zone.
#[derive(Parser)]
#[command(name = "zonemeta", version, after_help = failure::EXIT_CODE_HELP)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(Subcommand)]
enum Command {
    /// Run a local three-zone cluster in the foreground
    Dev(dev::DevArguments),
    /// Run one node
    Node(node::NodeArguments),
    /// Serve the native protocol, HTTP/JSON and gRPC on behalf of a cluster
    Proxy(proxy::ProxyArguments),
    /// Create, list and delete buckets
    #[command(subcommand)]
    Bucket(buckets::BucketCommand),
    #[command(flatten)]
    Object(objects::ObjectCommand),
    /// List the objects of a bucket in key order
    List(listing::ListArguments),
    /// List all versions and delete markers, newest first for each key
    Versions(listing::VersionsArguments),
    #[command(flatten)]
    Scan(scan::ScanCommand),
    /// Print the changes of one bucket or of all, in commit order for each key
    Changes(changes::ChangesArguments),
    /// Create, complete, abort and list multipart uploads
    #[command(subcommand)]
    Upload(uploads::UploadCommand),
    /// List and acknowledge locations that no record references any more
    #[command(subcommand)]
    Garbage(garbage::GarbageCommand),
    /// Run an operation of the HTTP API, such as a batch, with the JSON body on standard input
    Call {
        /// The name of the operation, such as batch_put_objects
        operation: String,
    },
    /// Back up all buckets to a directory or to S3, for a restore to a point in time
    Backup(backup::BackupArguments),
    /// Restore a backup into an empty cluster, or undo changes in the cluster that it is from
    Restore(backup::RestoreArguments),
    /// Write buckets and their objects as JSON Lines
    Export(backup::ExportArguments),
    /// Create the buckets and objects of a JSON Lines file
    Import(backup::ImportArguments),
    /// Print the state of the nodes and shards
    Status(status::StatusArguments),
    /// Print a script that completes commands in a shell
    Completions { shell: clap_complete::Shell },
    /// Set up, change and check a cluster
    #[command(subcommand)]
    Admin(AdminCommand),
}

#[derive(Subcommand)]
enum AdminCommand {
    /// Generate the CA, certificates and node configurations of a new cluster
    Init(init::InitArguments),
    /// Create the cluster of an inventory, once all its nodes run
    Bootstrap,
    /// Reissue the certificates that `admin init` generated
    Renew(init::RenewArguments),
    /// Register new nodes, and generate their certificates and configurations
    AddNode(membership::AddArguments),
    /// Create the inventory of a running cluster, or add what it lacks
    UpdateInventory,
    /// Generate the credentials of proxies
    AddProxy(proxy::AddProxyArguments),
    /// Issue, change, revoke and list named credentials, which can be limited to buckets
    #[command(subcommand)]
    Credential(credentials::CredentialCommand),
    /// Move leadership away from nodes, before maintenance
    Drain(membership::ModeArguments),
    /// Move all replicas away from nodes, and remove the nodes from the cluster
    Decommission(membership::ModeArguments),
    /// Undo a drain, or cancel a decommission
    Resume(membership::ModeArguments),
    /// Print each node's replicas and load, and the changes in progress
    Plan(placement::PlanArguments),
    /// Print the buckets and keys with the most requests
    Top(top::TopArguments),
    /// Print or change the settings of repair, balancing and retention
    Configure(configure::ConfigureArguments),
    /// List, create, renew and release the holds that keep the bytes of backups from being collected
    #[command(subcommand)]
    Holds(holds::HoldCommand),
    /// Turn on the behavior of a new release, once every node runs it. This cannot be undone
    Upgrade(upgrade::UpgradeArguments),
    /// Split a shard at a key
    Split(objects::ObjectName),
    /// Compare the replicas of each shard at one log index
    Verify(verify::VerifyArguments),
    /// Give shards that have lost their quorum for good a new one, from the most advanced survivor
    Recover(recover::RecoverArguments),
    /// Move the cluster to a later range of versions and IDs. This cannot be undone
    AdvanceEpoch(epochs::AdvanceArguments),
    /// Write the records of a stopped node's disk as an export that may be outdated
    Salvage(backup::SalvageArguments),
    /// Let shards serve without the down nodes that they wait for
    Waive(waive::WaiveArguments),
}

fn main() -> ExitCode {
    signals::emulate_default_stop_signals();
    let arguments = match Arguments::try_parse() {
        // The message quotes arguments.
        Err(error) if error.use_stderr() => {
            output::print_notice(output::escape_lines(&error.to_string()));
            return ExitCode::from(error.exit_code() as u8);
        }
        result => result.unwrap_or_else(|error| error.exit()),
    };
    let is_json = arguments.client.json;
    let result = match arguments.command {
        // A node creates its own threads and runtime.
        Command::Node(node) => node::run_node(&node),
        Command::Proxy(proxy) => proxy::run_proxy(proxy, &arguments.client),
        command => run_on_main_thread(run_command(command, &arguments.client)),
    };
    result.map_or_else(|error| failure::report_failure(&error, is_json), |()| ExitCode::SUCCESS)
}

fn print_completions(shell: clap_complete::Shell) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Arguments::command(), "zonemeta", &mut script);
    output::print_text(&String::from_utf8(script)?)
}

fn run_on_main_thread(task: impl Future<Output = Result<()>>) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let _cache = zonemeta_memory::ThreadCache::enable_cache();
    let result = runtime.block_on(task);
    // A pending DNS lookup must not delay the exit.
    runtime.shutdown_background();
    result
}

async fn run_command(command: Command, client: &ClientArguments) -> Result<()> {
    let session = Session::connect(client);
    match command {
        Command::Node(_) | Command::Proxy(_) => unreachable!("main runs a server without a runtime"),
        Command::Admin(AdminCommand::AddProxy(arguments)) => proxy::add_proxy(&arguments, client.json),
        Command::Completions { shell } => print_completions(shell),
        Command::Dev(arguments) => dev::run_cluster(&arguments).await,
        Command::Bucket(command) => buckets::run_bucket_command(&session.await?, command).await,
        Command::Object(command) => objects::run_object_command(&session.await?, command).await,
        Command::List(arguments) => listing::list_objects(&session.await?, arguments).await,
        Command::Versions(arguments) => listing::list_versions(&session.await?, arguments).await,
        Command::Scan(command) => scan::run_scan_command(&session.await?, command).await,
        Command::Changes(arguments) => changes::print_changes(&session.await?, arguments).await,
        Command::Upload(command) => uploads::run_upload_command(&session.await?, command).await,
        Command::Garbage(command) => garbage::run_garbage_command(&session.await?, command).await,
        Command::Call { operation } => call::call_operation(&session.await?, &operation).await,
        Command::Backup(arguments) => backup::run_backup(&session.await?, arguments).await,
        Command::Restore(arguments) => backup::run_restore(&session.await?, arguments).await,
        Command::Export(arguments) => backup::export_objects(&session.await?, arguments).await,
        Command::Import(arguments) => backup::import_objects(&session.await?, arguments).await,
        Command::Status(arguments) => status::print_status(&session.await?, &arguments).await,
        Command::Admin(AdminCommand::Init(arguments)) => init::initialize_cluster(&arguments, client.json),
        Command::Admin(AdminCommand::Bootstrap) => bootstrap::run_bootstrap(client).await,
        Command::Admin(AdminCommand::Renew(arguments)) => init::renew_certificates(&arguments, client.json),
        Command::Admin(AdminCommand::AddNode(arguments)) => {
            membership::add_nodes(&Session::connect(&arguments.select_inventory(client)).await?, &arguments)
                .await
        }
        Command::Admin(AdminCommand::UpdateInventory) => inventory::run_update(&session.await?).await,
        Command::Admin(AdminCommand::Drain(arguments)) => {
            membership::set_node_mode(&session.await?, &arguments, NodeMode::Drained).await
        }
        Command::Admin(AdminCommand::Decommission(arguments)) => {
            membership::set_node_mode(&session.await?, &arguments, NodeMode::Decommissioning).await
        }
        Command::Admin(AdminCommand::Resume(arguments)) => {
            membership::set_node_mode(&session.await?, &arguments, NodeMode::Active).await
        }
        Command::Admin(AdminCommand::Plan(arguments)) => {
            placement::print_plan(&session.await?, &arguments).await
        }
        Command::Admin(AdminCommand::Top(arguments)) => {
            top::print_hot_keys(&session.await?, &arguments).await
        }
        Command::Admin(AdminCommand::Configure(arguments)) => {
            configure::configure_cluster(&session.await?, &arguments).await
        }
        Command::Admin(AdminCommand::Upgrade(arguments)) => {
            upgrade::upgrade_cluster(&session.await?, &arguments).await
        }
        Command::Admin(AdminCommand::Credential(command)) => {
            credentials::run_credential_command(&session.await?, command).await
        }
        Command::Admin(AdminCommand::Holds(command)) => {
            holds::run_hold_command(&session.await?, command).await
        }
        Command::Admin(AdminCommand::Split(name)) => placement::split_shard(&session.await?, name).await,
        Command::Admin(AdminCommand::Recover(arguments)) => {
            recover::recover_shards(&session.await?, &arguments).await
        }
        Command::Admin(AdminCommand::AdvanceEpoch(arguments)) => {
            epochs::run_advance(&session.await?, &arguments).await
        }
        Command::Admin(AdminCommand::Salvage(arguments)) => backup::salvage_objects(&arguments, client.json),
        Command::Admin(AdminCommand::Waive(arguments)) => {
            waive::waive_nodes(&session.await?, &arguments).await
        }
        Command::Admin(AdminCommand::Verify(arguments)) => {
            verify::verify_shards(&session.await?, &arguments).await
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accept_client_options_before_and_after_subcommand() {
        Arguments::command().debug_assert();
        for line in [
            "zonemeta --json --endpoint a:1,b:2 bucket list",
            "zonemeta bucket list --endpoint a:1,b:2 --json",
        ] {
            let arguments = Arguments::try_parse_from(line.split(' ')).unwrap();
            assert!(arguments.client.json);
            assert_eq!(arguments.client.endpoints, ["a:1", "b:2"]);
        }
    }
}
