//! Named credentials. A certificate states only the name. The controller stores what the name may do, and every node and
//! proxy that serves such a caller keeps a copy.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::codec::deserialize_truncated;
use crate::limits::{validate_bucket_name, validate_range};
use crate::{Access, BucketId, CatalogEntry, ControlRequest, Error, Operation, Partition, PartitionBucket};

/// With its prefix, the name is one DNS label.
pub const MAX_CREDENTIAL_NAME_BYTES: usize = 48;
pub const MAX_CREDENTIAL_BUCKET_COUNT: usize = 100;
/// Includes revoked credentials, because a name is never used again.
pub const MAX_CREDENTIAL_COUNT: usize = 65_536;
/// Also the default.
pub const MIN_REVOCATION_TIMEOUT_S: u64 = 10;
const MAX_REVOCATION_TIMEOUT_S: u64 = 7 * 86_400;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum CredentialRole {
    ReadOnly,
    ReadWrite,
    Administrator,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub role: CredentialRole,
    /// Whether the role applies without a limit, to the whole cluster. `buckets` is then empty.
    pub has_all_buckets: bool,
    #[serde(deserialize_with = "deserialize_truncated::<MAX_CREDENTIAL_BUCKET_COUNT, _, _>")]
    pub buckets: Vec<String>,
    /// A process serves the credential for this long after the start of its last successful read from the controller.
    pub revocation_timeout_s: u64,
    /// For each of `buckets`. Only the controller sets it. One of 0.4.0 sets none, and a name then includes all its buckets.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub bindings: BTreeMap<String, Arc<BucketBinding>>,
}

/// Which buckets of one name a grant covers. A deleted bucket's name can pass to another tenant.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct BucketBinding {
    /// Ascending.
    pub bucket_ids: Vec<BucketId>,
    /// Set while the name has had no bucket since the grant. The first one with at least this ID is covered too.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_next_id: Option<BucketId>,
}

impl BucketBinding {
    /// Returns the bucket of `entry` that `min_next_id` selects.
    pub fn find_next_id(&self, entry: &CatalogEntry) -> Option<BucketId> {
        let min_id = self.min_next_id?;
        entry.iter_bucket_ids().find(|&bucket_id| bucket_id >= min_id)
    }

    /// `entry` is that of the binding's name, and has `bucket_id`.
    pub fn contains_id(&self, entry: &CatalogEntry, bucket_id: BucketId) -> bool {
        self.bucket_ids.contains(&bucket_id) || self.find_next_id(entry) == Some(bucket_id)
    }
}

impl Grant {
    pub fn validate(&self) -> Result<(), Error> {
        let (min_count, max_count) =
            if self.has_all_buckets { (0, 0) } else { (1, MAX_CREDENTIAL_BUCKET_COUNT) };
        validate_range("the number of buckets", self.buckets.len(), min_count, max_count)?;
        self.buckets.iter().try_for_each(|name| validate_bucket_name(name))?;
        if self.role == CredentialRole::Administrator && !self.has_all_buckets {
            return Err(Error::invalid_argument(
                "role is administrator; expected read-only or read-write for a credential that is limited to buckets",
            ));
        }
        let timeout_s = self.revocation_timeout_s;
        validate_range("revocation_timeout_s", timeout_s, MIN_REVOCATION_TIMEOUT_S, MAX_REVOCATION_TIMEOUT_S)
    }

    pub fn contains_bucket(&self, name: &str) -> bool {
        self.has_all_buckets || self.buckets.iter().any(|bucket| bucket == name)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credential {
    pub name: String,
    /// Of its last change. Increases with every change to any credential.
    pub version: u64,
    /// `None` once it is revoked, which is final.
    pub grant: Option<Grant>,
}

impl Credential {
    /// Whether this state of a credential follows `other`. A revocation is final, whatever a recovery has lost.
    pub fn is_later_than(&self, other: &Credential) -> bool {
        (self.grant.is_none(), self.version) > (other.grant.is_none(), other.version)
    }
}

pub fn validate_credential_name(name: &str) -> Result<(), Error> {
    validate_range("credential name length in bytes", name.len(), 1, MAX_CREDENTIAL_NAME_BYTES)?;
    if name.trim_matches('-') != name
        || !name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-'))
    {
        return Err(Error::invalid_argument(format!(
            "the credential name is {name:?}; expected lowercase ASCII letters, digits and inner hyphens"
        )));
    }
    Ok(())
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CredentialRequest {
    /// Returns `Credential`.
    Get { name: String },
    /// Returns `Credential`, as it is afterwards. Has no effect on a revoked credential, or unless `last_version` is
    /// current (0 for a new name), so a delayed duplicate undoes no later change.
    /// A name that the credential has already keeps its [`BucketBinding`], unless `rebinds_names` adds its present bucket.
    Put {
        name: String,
        last_version: u64,
        grant: Grant,
        #[serde(default)]
        rebinds_names: bool,
    },
    /// Returns `Credential`. Has no effect on an unknown name.
    Revoke { name: String },
    /// Returns `Changes`.
    ListChanges { after_version: u64 },
}

impl CredentialRequest {
    pub(crate) fn get_access(&self) -> Access {
        match self {
            // A proxy of any role needs the changes.
            CredentialRequest::Get { .. } | CredentialRequest::ListChanges { .. } => Access::Read,
            CredentialRequest::Put { .. } | CredentialRequest::Revoke { .. } => Access::Administer,
        }
    }
}

impl From<CredentialRequest> for ControlRequest {
    fn from(request: CredentialRequest) -> ControlRequest {
        ControlRequest::Credential(Box::new(request))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CredentialResponse {
    Credential(Option<Credential>),
    Changes(CredentialChanges),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CredentialChanges {
    /// The controller's. A recovery can lose changes, so a copy from another era must start again.
    pub era: u64,
    /// By version.
    pub credentials: Vec<Credential>,
    pub is_last_page: bool,
    /// False from a controller of 0.4.0. Its grants get their bindings without a new version, so a copy must start again too.
    #[serde(default)]
    pub has_bindings: bool,
}

/// What an operation can reach, for a credential that is limited to buckets.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Scope<'a> {
    /// The client finds every position from this name.
    Bucket(&'a str),
    /// Like `Bucket`, for the name in a partition.
    PartitionName(String),
    /// The caller supplies the bucket ID, which must be checked against the name.
    Partition(PartitionBucket),
    /// Likewise, in each garbage ID.
    GarbageIds(&'a str),
    /// The result must be limited to the credential's buckets.
    BucketList,
    /// Denied.
    Cluster,
}

impl Operation {
    /// An operation that this list omits is denied to every limited credential. Its target is no substitute: the operation may
    /// reach other buckets through a token, an ID or its result.
    pub fn find_scope(&self) -> Result<Scope<'_>, Error> {
        use Operation::*;
        let decode_bucket = |partition: &str| Partition::decode(partition).map(|partition| partition.bucket);
        let scope = match self {
            GetObject { .. }
            | GetVersion { .. }
            | GetRecordOrMarker { .. }
            | GetOutcome { .. }
            | PutObject(_)
            | DeleteObject(_)
            | Write { .. }
            | WriteToBucket { .. }
            | ListObjects(_)
            | ListVersions(_)
            | ListUploads(_)
            | ListParts(_)
            | ListGarbage(_)
            | ListPartitions { .. }
            | ListFeedPartitions { .. }
            | GetBucket { .. }
            | GetUsage { .. }
            | LocateKey { .. } => self.get_target().get_bucket().map(Scope::Bucket),
            AcknowledgeGarbage { bucket, .. } => Some(Scope::GarbageIds(bucket)),
            ListPartitionGarbage(request) => {
                decode_bucket(&request.partition)?.map(|bucket| Scope::PartitionName(bucket.name))
            }
            ScanObjects(request) => decode_bucket(&request.partition)?.map(Scope::Partition),
            // A backup's hold adds the changes of other buckets.
            ReadChanges(request) if request.hold_id.is_none() => {
                decode_bucket(&request.partition)?.map(Scope::Partition)
            }
            ListBuckets | ListBucketPage(_) => Some(Scope::BucketList),
            _ => None,
        };
        Ok(scope.unwrap_or(Scope::Cluster))
    }
}
