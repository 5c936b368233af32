//! Who is at the other end of a connection, and what each role may do.

use std::fmt;

use zonemeta_protocol::{
    Access, ClusterId, CredentialRole, Error, ErrorCode, MAX_CREDENTIAL_NAME_BYTES, NodeId, Operation,
    RequestBody, validate_credential_name,
};

/// A DNS name in every certificate of a node or a proxy, and in no other. Dialers verify it in place of the host name.
pub const NODE_SERVER_NAME: &str = "node.zonemeta.invalid";
/// Ends each DNS name that states an [`Identity`].
pub const IDENTITY_SUFFIX: &str = ".zonemeta.invalid";

pub type CredentialName = arrayvec::ArrayString<MAX_CREDENTIAL_NAME_BYTES>;

/// Returns the DNS name that restricts a certificate to one cluster. Release 0.3.0 ignores it.
pub fn format_cluster_name(cluster_id: ClusterId) -> String {
    format!("cluster-{cluster_id}{IDENTITY_SUFFIX}")
}

/// Returns `None` for a name of another kind.
pub(crate) fn parse_cluster_name(dns_name: &str) -> Option<Result<ClusterId, String>> {
    let id = dns_name.strip_suffix(IDENTITY_SUFFIX)?.strip_prefix("cluster-")?.parse().map(ClusterId);
    Some(id.map_err(|_| format!("the certificate has the name {dns_name:?}; expected a decimal cluster ID")))
}

/// Each role may do everything that the roles before it may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Role {
    /// Permits nothing. The certificate states a name, whose role only the controller knows.
    Named,
    ReadOnly,
    ReadWrite,
    Administrator,
    /// May also send peer frames.
    Node,
}

impl From<CredentialRole> for Role {
    fn from(role: CredentialRole) -> Role {
        match role {
            CredentialRole::ReadOnly => Role::ReadOnly,
            CredentialRole::ReadWrite => Role::ReadWrite,
            CredentialRole::Administrator => Role::Administrator,
        }
    }
}

impl Role {
    /// Without TLS a node listens only on loopback, and every caller is an administrator.
    pub fn from_identity(identity: Option<Identity>) -> Role {
        identity.map_or(Role::Administrator, Identity::get_role)
    }

    pub fn as_str(self) -> &'static str {
        match self {
            Role::Named => "named",
            Role::ReadOnly => "read-only",
            Role::ReadWrite => "read-write",
            Role::Administrator => "administrator",
            Role::Node => "node",
        }
    }

    /// Fails with [`ErrorCode::PermissionDenied`]. The message names `holder` as what has this role.
    pub fn authorize_operation(self, holder: &str, operation: &Operation) -> Result<(), Error> {
        self.authorize_access(holder, operation.get_access())
    }

    /// Fails with [`ErrorCode::PermissionDenied`].
    pub fn authorize_request(self, body: &RequestBody) -> Result<(), Error> {
        self.authorize_access("certificate", body.get_access())
    }

    fn authorize_access(self, holder: &str, access: Access) -> Result<(), Error> {
        let required_role = match access {
            Access::Read => Role::ReadOnly,
            Access::Write => Role::ReadWrite,
            Access::Inspect | Access::Administer => Role::Administrator,
            Access::Coordinate => Role::Node,
        };
        if self >= required_role {
            return Ok(());
        }
        let message = format!("the {holder}'s role is {self}; this request requires {required_role}");
        Err(Error::new(ErrorCode::PermissionDenied, message))
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.as_str())
    }
}

/// What a certificate states, as one DNS name: `node-7.zonemeta.invalid`, `read-only.zonemeta.invalid`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Identity {
    ReadOnly,
    ReadWrite,
    Administrator,
    Node(NodeId),
    /// Serves callers. Each has the lower of its own role and this one.
    Proxy(Role),
    /// Release 0.3.0 finds no identity in `credential-NAME.zonemeta.invalid`, and refuses the certificate.
    Named(CredentialName),
}

impl Identity {
    pub const CLIENTS: [Identity; 3] = [Identity::Administrator, Identity::ReadWrite, Identity::ReadOnly];

    pub fn get_role(self) -> Role {
        match self {
            Identity::ReadOnly => Role::ReadOnly,
            Identity::ReadWrite => Role::ReadWrite,
            Identity::Administrator => Role::Administrator,
            Identity::Node(_) => Role::Node,
            Identity::Proxy(role) => role,
            Identity::Named(_) => Role::Named,
        }
    }

    pub fn is_server(self) -> bool {
        matches!(self, Identity::Node(_) | Identity::Proxy(_))
    }

    pub fn from_credential_name(name: &str) -> Result<Identity, Error> {
        validate_credential_name(name)?;
        Ok(Identity::Named(name.try_into().expect("a valid name has at most MAX_CREDENTIAL_NAME_BYTES")))
    }

    pub fn to_dns_name(self) -> String {
        format!("{self}{IDENTITY_SUFFIX}")
    }

    pub(crate) fn from_dns_name(dns_name: &str) -> Option<Identity> {
        Identity::from_label(dns_name.strip_suffix(IDENTITY_SUFFIX)?)
    }

    /// The inverse of `to_string`.
    pub fn from_label(label: &str) -> Option<Identity> {
        let find_client =
            |role| Identity::CLIENTS.into_iter().find(|client| client.get_role().as_str() == role);
        match label.split_once('-') {
            Some(("node", node_id)) => node_id.parse().ok().map(|node_id| Identity::Node(NodeId(node_id))),
            Some(("proxy", role)) => find_client(role).map(|client| Identity::Proxy(client.get_role())),
            Some(("credential", name)) => Identity::from_credential_name(name).ok(),
            _ => find_client(label),
        }
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Identity::Node(node_id) => write!(formatter, "node-{node_id}"),
            Identity::Proxy(role) => write!(formatter, "proxy-{role}"),
            Identity::Named(name) => write!(formatter, "credential-{name}"),
            _ => self.get_role().fmt(formatter),
        }
    }
}
