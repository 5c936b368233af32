//! Decides what the caller of a frontend may do, on every interface.
//!
//! A caller with a named credential sends only whole operations, also to a node, so its limits are enforced here alone.

mod directory;
mod limited_operation;

use std::fmt;
use std::net::IpAddr;
use std::sync::Arc;

use zonemeta_protocol::{AuditEntry, Error, ErrorCode, Grant, Operation, Scope};
use zonemeta_transport::{CredentialName, Identity, Role};

pub use self::directory::CredentialDirectory;
use crate::failure::truncate_text;

/// Has room for a credential with all its buckets.
const MAX_AUDIT_ARGUMENT_BYTES: usize = 8 << 10;

/// Displays as the name in its certificate.
#[derive(Clone)]
pub struct Caller {
    /// `None` without TLS.
    identity: Option<Identity>,
    /// `None` if the caller is this process.
    pub(crate) address: Option<IpAddr>,
    /// The highest role that the server passes on. Only a proxy's denies anything.
    max_role: Role,
    credential: Option<(CredentialName, Arc<CredentialDirectory>)>,
}

/// How an authorized operation must be executed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Execution {
    Direct,
    /// With [`Caller::execute_limited_operation`].
    Limited,
}

impl Caller {
    /// For a process whose own certificate the servers check.
    pub const LOCAL: Caller =
        Caller { identity: None, address: None, max_role: Role::Node, credential: None };

    /// `max_role` is that of this process. The nodes enforce it only on the requests that an operation gets to send.
    pub async fn from_identity(
        identity: Option<Identity>,
        address: IpAddr,
        max_role: Role,
        directory: &Arc<CredentialDirectory>,
    ) -> Caller {
        let mut caller = Caller { identity, address: Some(address), max_role, credential: None };
        if let Some(Identity::Named(name)) = identity {
            directory.prepare_credential(&name).await;
            caller.credential = Some((name, directory.clone()));
        }
        caller
    }

    /// The callers of one address and this role share their limits.
    pub(crate) fn get_certificate_role(&self) -> Role {
        Role::from_identity(self.identity)
    }

    /// Returns `None` for a certificate that states a role. Fails with `retry_later` if this process cannot rule out a
    /// revocation.
    #[inline]
    pub fn find_grant(&self) -> Result<Option<Arc<Grant>>, Error> {
        self.credential.as_ref().map(|(name, directory)| directory.find_grant(name)).transpose()
    }

    /// Whether this process knows that the caller's credential is revoked, which is final.
    pub fn is_revoked(&self) -> bool {
        self.credential.as_ref().is_some_and(|(name, directory)| directory.is_revoked(name))
    }

    /// Returns once [`Caller::is_revoked`] is true.
    pub async fn wait_for_revocation(&self) {
        match &self.credential {
            Some((name, directory)) => directory.wait_for_revocation(name).await,
            None => std::future::pending().await,
        }
    }

    /// Also writes the audit log, and may replace `operation` by an [`Operation::Bound`].
    #[inline]
    pub fn authorize_operation(&self, operation: &mut Operation) -> Result<Execution, Error> {
        let execution = match self.find_grant()? {
            None => self
                .authorize_role("certificate", self.get_certificate_role(), operation)
                .map(|()| Execution::Direct)?,
            Some(grant) => self.authorize_scope(&grant, operation)?,
        };
        if let Some(address) = self.address
            && let Some(entry) = operation.build_audit_entry()
        {
            write_audit_line(self, address, entry);
        }
        Ok(execution)
    }

    /// `holder` is what gives the caller `role`.
    fn authorize_role(&self, holder: &str, role: Role, operation: &Operation) -> Result<(), Error> {
        let (holder, role) = if self.max_role < role { ("proxy", self.max_role) } else { (holder, role) };
        role.authorize_operation(holder, operation)
    }

    fn authorize_scope(&self, grant: &Grant, operation: &mut Operation) -> Result<Execution, Error> {
        self.authorize_role("credential", grant.role.into(), operation)?;
        if grant.has_all_buckets {
            // It can wait for a minute, during which the credential may be revoked.
            let is_waiting = matches!(operation, Operation::ReadChanges(_));
            return Ok(if is_waiting { Execution::Limited } else { Execution::Direct });
        }
        let scope = operation.find_scope()?;
        let (bucket, execution) = match &scope {
            Scope::Bucket(name) => (*name, Execution::Direct),
            Scope::PartitionName(name) => (name.as_str(), Execution::Direct),
            Scope::Partition(bucket) => (bucket.name.as_str(), Execution::Limited),
            Scope::GarbageIds(name) => (*name, Execution::Limited),
            Scope::BucketList => return Ok(Execution::Limited),
            Scope::Cluster => {
                return Err(self.build_cluster_denial(&format!("this {}", operation.get_name())));
            }
        };
        self.authorize_bucket(grant, bucket)?;
        if execution == Execution::Direct
            && let Some(binding) = grant.bindings.get(bucket).cloned()
        {
            *operation = Operation::Bound {
                binding,
                operation: Box::new(std::mem::replace(operation, Operation::Ping)),
            };
        }
        Ok(execution)
    }

    fn authorize_bucket(&self, grant: &Grant, bucket: &str) -> Result<(), Error> {
        if grant.contains_bucket(bucket) {
            return Ok(());
        }
        let message = format!("bucket is {:?}; expected one of the buckets of {self}", truncate_text(bucket));
        Err(Error::new(ErrorCode::PermissionDenied, message))
    }

    /// For an HTTP path that describes the whole cluster, such as that of the metrics.
    pub fn authorize_cluster_path(&self, path: &str) -> Result<(), Error> {
        match self.find_grant()? {
            Some(grant) if !grant.has_all_buckets => {
                Err(self.build_cluster_denial(&format!("path {:?}", truncate_text(path))))
            }
            _ => Ok(()),
        }
    }

    fn build_cluster_denial(&self, subject: &str) -> Error {
        let message = format!("{self} is limited to buckets; {subject} requires access to all buckets");
        Error::new(ErrorCode::PermissionDenied, message)
    }
}

impl fmt::Display for Caller {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.identity {
            Some(identity) => identity.fmt(formatter),
            None => formatter.write_str("anonymous"),
        }
    }
}

/// Call after the request is authorized, and before it is executed.
#[cold]
pub fn write_audit_line(caller: &dyn fmt::Display, address: IpAddr, entry: AuditEntry) {
    let AuditEntry { action, mut arguments } = entry;
    arguments.truncate(arguments.floor_char_boundary(MAX_AUDIT_ARGUMENT_BYTES));
    let address = address.to_canonical();
    tracing::info!(target: "audit", %caller, %address, %action, %arguments, "administrative request");
}
