//! What the audit log says of a request. Every request with [`Access::Administer`] has a line, unless it is excluded here.

use std::fmt::Debug;

use crate::{
    Access, ControlRequest, CredentialRequest, EpochRequest, HoldRequest, Operation, PlacementRequest,
    RequestBody, ShardRequest,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AuditEntry {
    pub action: &'static str,
    pub arguments: String,
}

fn build_entry(action: &'static str, arguments: impl Debug) -> Option<AuditEntry> {
    Some(AuditEntry { action, arguments: format!("{arguments:?}") })
}

impl Operation {
    #[inline]
    pub fn build_audit_entry(&self) -> Option<AuditEntry> {
        match self {
            Operation::CallShard { request, .. } => request.build_audit_entry(),
            Operation::CallNode { body, .. } => body.build_audit_entry(),
            Operation::GarbageHold(request) => request.build_audit_entry(),
            // An import is a write of data, and a verification changes nothing.
            Operation::Write { .. } | Operation::WriteToBucket { .. } | Operation::VerifyShard { .. } => None,
            _ if self.get_access() == Access::Administer => build_entry(self.get_name(), self),
            _ => None,
        }
    }
}

impl RequestBody {
    #[inline]
    pub fn build_audit_entry(&self) -> Option<AuditEntry> {
        match self {
            RequestBody::Shard(_, request) => request.build_audit_entry(),
            RequestBody::Relay(_, request) => request.build_audit_entry(),
            _ if self.get_access() != Access::Administer => None,
            // These can hold the cluster's secret, or the whole catalog.
            RequestBody::Bootstrap(_) => build_entry("bootstrap", ()),
            RequestBody::RecoverReplica(_)
            | RequestBody::RecoverReplicaWithDeletions(..)
            | RequestBody::RecoverOldRows(_) => build_entry("recover_replica", ()),
            // A step of a recovery, whose fence and order have lines.
            RequestBody::StageCatalogEntries { .. } => None,
            RequestBody::WaiveOutage { .. } => build_entry("waive_outage", self),
            _ => build_entry("call_node", self),
        }
    }
}

impl ShardRequest {
    #[inline]
    fn build_audit_entry(&self) -> Option<AuditEntry> {
        match self {
            ShardRequest::Control(request) => request.build_audit_entry(),
            ShardRequest::Write(_) | ShardRequest::StartVerification => None,
            // Each shard's step of an update or a deletion, whose start has a line.
            ShardRequest::SetBucketState { .. } | ShardRequest::Bucket(_) => None,
            _ if self.get_access() == Access::Administer => build_entry("call_shard", self),
            _ => None,
        }
    }
}

impl HoldRequest {
    fn build_audit_entry(&self) -> Option<AuditEntry> {
        match self {
            HoldRequest::List | HoldRequest::Renew { .. } => None,
            _ => build_entry(self.get_name(), self),
        }
    }
}

impl ControlRequest {
    fn build_audit_entry(&self) -> Option<AuditEntry> {
        use ControlRequest::*;
        match self {
            Hold(request) => request.build_audit_entry(),
            _ if self.get_access() != Access::Administer => None,
            DecideDeletion { .. } | FinishDeletion { .. } | FinishBucketUpdate { .. } => None,
            CreateBucket { .. } => build_entry("create_bucket", self),
            BeginBucketUpdate { .. } => build_entry("update_bucket", self),
            BeginDeletion { .. } => build_entry("delete_bucket", self),
            Epoch(EpochRequest::Advance(epoch)) => build_entry("advance_epoch", epoch),
            Credential(request) => match **request {
                CredentialRequest::Put { last_version: 0, .. } => build_entry("issue_credential", request),
                CredentialRequest::Revoke { .. } => build_entry("revoke_credential", request),
                _ => build_entry("update_credential", request),
            },
            Placement(request) => match &**request {
                PlacementRequest::ChangeClusterOnce { change, .. } => build_entry("change_cluster", change),
                PlacementRequest::SplitShard { .. } => build_entry("split_shard", request),
                _ => build_entry("call_controller", request),
            },
            _ => build_entry("call_controller", self),
        }
    }
}
