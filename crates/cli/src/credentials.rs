//! `zonemeta admin credential`.

use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, bail};
use zonemeta_client::{Client, Options};
use zonemeta_http::DEFAULT_TIMEOUT_MS;
use zonemeta_protocol::{
    ControlResponse, Credential, CredentialRequest, CredentialResponse, CredentialRole, Error, ErrorCode,
    Feature, Grant, MIN_REVOCATION_TIMEOUT_S, validate_credential_name,
};
use zonemeta_provisioning::{INVENTORY_FILE_NAME, Inventory, LockedInventory, NodeGenerator};
use zonemeta_transport::Role;

use crate::catalog::call_controller;
use crate::output::{format_table_with_header, print_json, print_line, quote_shell_word};
use crate::session::Session;

#[derive(clap::Subcommand)]
pub enum CredentialCommand {
    /// Register a named credential, and generate its key and certificate
    #[command(group(clap::ArgGroup::new("scope").args(["buckets", "all_buckets"]).required(true)))]
    Issue {
        /// Up to 48 lowercase letters, digits and hyphens. A name is never used again
        name: String,
        /// The output directory of `zonemeta admin init`
        #[arg(long, value_name = "DIR")]
        output_dir: PathBuf,
        #[command(flatten)]
        grant: GrantArguments,
    },
    /// Change what a credential may do. Its certificate stays valid, and an omitted option keeps its value
    Update {
        name: String,
        #[command(flatten)]
        grant: GrantArguments,
    },
    /// Refuse a credential on every node and proxy, also on open connections. This cannot be undone
    Revoke { name: String },
    /// List the named credentials
    List,
}

#[derive(clap::Args)]
pub struct GrantArguments {
    /// read-only, read-write, or administrator with --all-buckets [default for a new credential: read-only]
    #[arg(long, value_parser = parse_role)]
    role: Option<CredentialRole>,
    /// A bucket that the credential may use. Repeat it, or separate names by commas. An update replaces the list, and
    /// also grants a bucket that was created again
    #[arg(long = "bucket", value_name = "BUCKET", value_delimiter = ',')]
    buckets: Vec<String>,
    /// Give the role for the whole cluster
    #[arg(long, conflicts_with = "buckets")]
    all_buckets: bool,
    /// How long a node or proxy that cannot reach the controller still serves the credential [default for a new
    /// credential: 10]
    #[arg(long, value_name = "SECONDS")]
    revocation_timeout_s: Option<u64>,
}

impl GrantArguments {
    fn apply_to(self, mut grant: Grant) -> Result<Grant, Error> {
        grant.role = self.role.unwrap_or(grant.role);
        grant.revocation_timeout_s = self.revocation_timeout_s.unwrap_or(grant.revocation_timeout_s);
        if self.all_buckets || !self.buckets.is_empty() {
            (grant.has_all_buckets, grant.buckets) = (self.all_buckets, self.buckets);
            grant.buckets.sort();
            grant.buckets.dedup();
        }
        grant.bindings.clear();
        grant.validate().map(|()| grant)
    }
}

fn parse_role(text: &str) -> Result<CredentialRole, &'static str> {
    serde_json::from_value(text.into()).map_err(|_| "expected read-only, read-write or administrator")
}

pub async fn run_credential_command(session: &Session, command: CredentialCommand) -> Result<()> {
    let cluster_version = session.client.get_placement(None).await?.cluster_version;
    Feature::NamedCredentials.check_enabled(cluster_version, "`admin credential`")?;
    match command {
        CredentialCommand::Issue { name, output_dir, grant } => {
            let defaults = Grant {
                role: CredentialRole::ReadOnly,
                has_all_buckets: false,
                buckets: Vec::new(),
                revocation_timeout_s: MIN_REVOCATION_TIMEOUT_S,
                bindings: Default::default(),
            };
            let grant = grant.apply_to(defaults)?;
            validate_credential_name(&name)?;
            let mut generator = NodeGenerator::open(&output_dir, true)?;
            let Some(tls) = &session.tls else {
                bail!(Error::invalid_argument(
                    "--credentials is missing; a named credential requires a cluster with TLS"
                ));
            };
            if let Some(cluster_id) = tls.get_cluster_id() {
                generator = generator.bind_cluster(cluster_id)?;
            }
            let (mut inventory_session, path) = (session.clone(), output_dir.join(INVENTORY_FILE_NAME));
            if !session.is_inventory_named && !session.inventory_path.exists() {
                inventory_session.inventory_path = path;
            }
            let inventory = require_inventory(&inventory_session).await?;
            let credential = put_credential(session, &name, 0, grant, true).await?;
            record_credential(Ok(inventory), &credential)?;
            let directory = generator.write_credential(&name).with_context(|| {
                format!("credential {name:?} is registered, but has no certificate yet; repeat the command")
            })?;
            if session.is_json {
                return print_json(&serde_json::json!({ "credential": credential, "directory": directory }));
            }
            let directory = directory.to_string_lossy();
            print_line(format_args!(
                "{}\n\nCopy the directory to the client, and use it there:\n\n  zonemeta --credentials {} bucket list",
                format_credentials(&[credential]),
                quote_shell_word(&directory)
            ))
        }
        CredentialCommand::Update { name, grant } => {
            let inventory = require_inventory(session).await?;
            let current =
                request_credential(session, &name, CredentialRequest::Get { name: name.clone() }).await?;
            let rebinds_names = !grant.buckets.is_empty();
            let grant = grant.apply_to(current.grant.ok_or_else(|| build_revoked_error(&name))?)?;
            let credential = put_credential(session, &name, current.version, grant, rebinds_names).await?;
            record_credential(Ok(inventory), &credential)?;
            print_credential(session, credential)
        }
        CredentialCommand::Revoke { name } => {
            let request = CredentialRequest::Revoke { name: name.clone() };
            let credential = request_credential(session, &name, request).await?;
            // No problem with the inventory may delay a revocation.
            record_credential(require_inventory(session).await, &credential)?;
            print_credential(session, credential)
        }
        CredentialCommand::List => {
            let credentials = list_credentials(&session.client, build_options(session)).await?;
            if session.is_json {
                return print_json(&serde_json::json!({ "credentials": credentials }));
            }
            print_line(format_credentials(&credentials))
        }
    }
}

/// `admin recover` can lose a change that the inventory lacks.
async fn require_inventory(session: &Session) -> Result<LockedInventory> {
    let message = format!(
        "{:?} is not this cluster's inventory, which must record every change of a credential; set --inventory",
        session.inventory_path
    );
    session.wait_for_optional_inventory().await?.ok_or_else(|| Error::invalid_argument(message).into())
}

/// The code of a cause could state that nothing has changed, so the error has only its text.
fn record_credential(inventory: Result<LockedInventory>, credential: &Credential) -> Result<()> {
    let merge_credential = |next: &mut Inventory| {
        next.merge_credentials([credential.clone()]);
        Ok(())
    };
    inventory.and_then(|mut inventory| inventory.update(merge_credential)).map_err(|error| {
        anyhow!(
            "credential {:?} has changed, but `admin recover` can undo that until the command is repeated: {error:#}",
            credential.name
        )
    })
}

/// Returns what the inventory must have of the credentials, by name.
pub async fn list_recorded_credentials(client: &Client) -> Result<Vec<Credential>> {
    if !Feature::RecordedCredentials.is_enabled(client.get_placement(None).await?.cluster_version) {
        return Ok(Vec::new());
    }
    list_credentials(client, Options::default()).await
}

fn build_revoked_error(name: &str) -> Error {
    Error::new(
        ErrorCode::PreconditionFailed,
        format!("credential {name:?} is revoked; issue one with a new name"),
    )
}

async fn put_credential(
    session: &Session,
    name: &str,
    last_version: u64,
    grant: Grant,
    rebinds_names: bool,
) -> Result<Credential> {
    let request =
        CredentialRequest::Put { name: name.to_owned(), last_version, grant: grant.clone(), rebinds_names };
    let credential = request_credential(session, name, request).await?;
    let stored = credential.grant.clone().ok_or_else(|| build_revoked_error(name))?;
    if (Grant { bindings: Default::default(), ..stored }) != grant {
        let message = format!(
            "credential {name:?} exists with other settings; see `admin credential list`, and change it with `admin credential update`"
        );
        bail!(Error::new(ErrorCode::PreconditionFailed, message));
    }
    Ok(credential)
}

fn build_options(session: &Session) -> Options {
    Options::with_timeout(session.timeout.unwrap_or(std::time::Duration::from_millis(DEFAULT_TIMEOUT_MS)))
}

async fn send_request(
    client: &Client,
    options: Options,
    request: CredentialRequest,
) -> Result<CredentialResponse> {
    match call_controller(client, options, request.into()).await? {
        ControlResponse::Credential(response) => Ok(response),
        _ => bail!("the controller's reply is not a CredentialResponse"),
    }
}

async fn request_credential(session: &Session, name: &str, request: CredentialRequest) -> Result<Credential> {
    match send_request(&session.client, build_options(session), request).await? {
        CredentialResponse::Credential(Some(credential)) => Ok(credential),
        _ => bail!(Error::invalid_argument(format!(
            "the credential name is {name:?}; expected one that `admin credential list` prints"
        ))),
    }
}

/// Returns them by name.
async fn list_credentials(client: &Client, options: Options) -> Result<Vec<Credential>> {
    let (mut credentials, mut after_version) = (std::collections::BTreeMap::new(), 0);
    loop {
        let request = CredentialRequest::ListChanges { after_version };
        let CredentialResponse::Changes(changes) = send_request(client, options, request).await? else {
            bail!("the controller sent a malformed reply to ListChanges");
        };
        for credential in changes.credentials {
            after_version = credential.version;
            credentials.insert(credential.name.clone(), credential);
        }
        if changes.is_last_page {
            return Ok(credentials.into_values().collect());
        }
    }
}

fn print_credential(session: &Session, credential: Credential) -> Result<()> {
    if session.is_json {
        return print_json(&serde_json::json!({ "credential": credential }));
    }
    print_line(format_credentials(&[credential]))
}

fn format_credentials(credentials: &[Credential]) -> String {
    let rows = credentials.iter().map(|Credential { name, grant, .. }| match grant {
        None => [name.clone(), "revoked".to_owned(), "-".to_owned(), "-".to_owned()],
        Some(grant) => [
            name.clone(),
            Role::from(grant.role).to_string(),
            format!("{} s", grant.revocation_timeout_s),
            if grant.has_all_buckets { "(all)".to_owned() } else { grant.buckets.join(",") },
        ],
    });
    format_table_with_header(["NAME", "ROLE", "REVOCATION TIMEOUT", "BUCKETS"], rows)
}
