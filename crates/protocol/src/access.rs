//! The authorization table: the access that each request needs, which also tells whether it is a read. Operations and
//! mutations have theirs in their own tables.

use crate::{
    BucketCommand, ControlRequest, EpochRequest, Operation, PlacementRequest, RequestBody, ShardRequest,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    Read,
    Write,
    /// A read for administrators.
    Inspect,
    Administer,
    /// A change that only a node may request.
    Coordinate,
}

impl Access {
    #[inline]
    fn is_read(self) -> bool {
        matches!(self, Access::Read | Access::Inspect)
    }
}

impl Operation {
    /// Whether the operation changes nothing, so that its result may be discarded.
    pub fn is_read(&self) -> bool {
        self.get_access().is_read()
    }
}

impl RequestBody {
    #[inline]
    pub fn get_access(&self) -> Access {
        match self {
            // A proxy authorizes the decoded operation, and a node refuses it.
            RequestBody::Execute(_)
            | RequestBody::Ping
            | RequestBody::GetMap { .. }
            | RequestBody::GetShards { .. }
            | RequestBody::GetCachedBucket { .. }
            | RequestBody::ListCachedBuckets { .. }
            | RequestBody::QueryCatalog(_)
            | RequestBody::GetReplicas { .. } => Access::Read,
            RequestBody::InspectReplica { .. }
            | RequestBody::ListVersionedBuckets(_)
            | RequestBody::GetRecoveryState
            | RequestBody::GetHotKeys { .. }
            | RequestBody::GetOutageId { .. }
            | RequestBody::GetClusterVersion => Access::Inspect,
            RequestBody::RecoverReplica(_)
            | RequestBody::RecoverReplicaWithDeletions(..)
            | RequestBody::RecoverOldRows(_)
            | RequestBody::StageCatalogEntries { .. }
            | RequestBody::StoreRecoveryFence(_)
            | RequestBody::AnnounceNodes(_)
            | RequestBody::Bootstrap(_)
            | RequestBody::Retired
            | RequestBody::WaiveOutage { .. } => Access::Administer,
            RequestBody::SyncMap(_)
            | RequestBody::GetDigests
            | RequestBody::ExchangeRegistry(_)
            | RequestBody::AnnounceCatalogVersion(_) => Access::Coordinate,
            RequestBody::Shard(_, request) => request.get_access(),
            RequestBody::Relay(_, request) => request.get_access(),
        }
    }

    /// Also true for an operation that is still encoded.
    pub fn is_mutation(&self) -> bool {
        matches!(self, RequestBody::Execute(_)) || !self.get_access().is_read()
    }
}

impl ShardRequest {
    #[inline]
    pub(crate) fn get_access(&self) -> Access {
        match self {
            ShardRequest::Get { .. } | ShardRequest::Scan(_) | ShardRequest::Query { .. } => Access::Read,
            ShardRequest::BulkScan(_) => Access::Read,
            ShardRequest::ReadChangeLog(_) => Access::Read,
            ShardRequest::GetOutcome { .. } | ShardRequest::AcknowledgeGarbage { .. } => Access::Write,
            ShardRequest::Bucket(request) => match request.command {
                BucketCommand::GetSettings | BucketCommand::GetUsage { .. } => Access::Read,
                _ if self.is_quota_check() => Access::Coordinate,
                _ => Access::Administer,
            },
            ShardRequest::SetBucketState { .. } | ShardRequest::StartVerification => Access::Administer,
            // The controller allocates the IDs of children, and expects to be the only source of changes.
            ShardRequest::Reconfigure(_)
            | ShardRequest::SetRetention(_)
            | ShardRequest::Reconcile(_)
            | ShardRequest::EnterEpoch { .. } => Access::Coordinate,
            ShardRequest::Write(write) => write.mutation.get_access(),
            ShardRequest::Control(request) => request.get_access(),
        }
    }

    /// Whether the request is part of a quota check, which must not be shed with the flood of writes that it ends.
    #[inline]
    pub fn is_quota_check(&self) -> bool {
        use BucketCommand::{GetQuotaUsage, StartQuotaCheck, StoreQuotaVerdict};
        matches!(self, ShardRequest::Bucket(request)
            if matches!(request.command, StartQuotaCheck | GetQuotaUsage { .. } | StoreQuotaVerdict(_)))
    }

    /// Whether the request can change replicated state.
    #[inline]
    pub fn is_mutation(&self) -> bool {
        !self.get_access().is_read()
    }
}

impl ControlRequest {
    /// Whether nodes send the request for themselves, so that its rate does not depend on the clients.
    pub fn is_node_traffic(&self) -> bool {
        match self {
            ControlRequest::SyncCatalog(_) => true,
            ControlRequest::Credential(request) => {
                matches!(**request, crate::CredentialRequest::ListChanges { .. })
            }
            _ => self.get_access() == Access::Coordinate,
        }
    }

    pub(crate) fn get_access(&self) -> Access {
        match self {
            ControlRequest::GetBucket { .. }
            | ControlRequest::ListBuckets { .. }
            | ControlRequest::ListChanges { .. } => Access::Read,
            ControlRequest::SyncCatalog(_) => Access::Inspect,
            ControlRequest::FenceRequest { .. } => Access::Write,
            ControlRequest::Epoch(EpochRequest::Get) => Access::Read,
            ControlRequest::Epoch(EpochRequest::Advance(_)) => Access::Administer,
            ControlRequest::Epoch(EpochRequest::Report { .. }) => Access::Coordinate,
            ControlRequest::ReportReconciliation { .. }
            | ControlRequest::ReportRetention { .. }
            | ControlRequest::ReportDamage { .. }
            | ControlRequest::ReportCatalogLimit { .. } => Access::Coordinate,
            ControlRequest::CreateBucket { .. }
            | ControlRequest::BeginBucketUpdate { .. }
            | ControlRequest::FinishBucketUpdate { .. }
            | ControlRequest::BeginDeletion { .. }
            | ControlRequest::DecideDeletion { .. }
            | ControlRequest::FinishDeletion { .. }
            | ControlRequest::Retired
            | ControlRequest::PurgeBucket { .. } => Access::Administer,
            ControlRequest::Hold(request) => request.get_access(),
            ControlRequest::Credential(request) => request.get_access(),
            ControlRequest::Placement(request) => match **request {
                PlacementRequest::GetStatus { change: None }
                | PlacementRequest::GetChangeCount
                | PlacementRequest::ListRemovedAddresses
                | PlacementRequest::ListArbiterNeeds => Access::Read,
                PlacementRequest::GetStatus { change: Some(_) } => Access::Inspect,
                PlacementRequest::Retired
                | PlacementRequest::ChangeClusterOnce { .. }
                | PlacementRequest::SplitShard { .. } => Access::Administer,
                PlacementRequest::Report(_) | PlacementRequest::ReportArbiters { .. } => Access::Coordinate,
            },
        }
    }
}
