//! What a program of an earlier release may not do, because it would omit a part of the work without an error.

use crate::{
    CatalogEntry, ClusterChange, ControlRequest, ControlResponse, CredentialRequest, Error, Feature,
    Operation, Output, PlacementRequest, RecoveryEpoch, Reply, RequestBody, ShardRequest,
};

/// An import without the source's inventory allows for this epoch in an export of 0.3.0, which records none.
const MAX_UNRECORDED_EPOCH: RecoveryEpoch = RecoveryEpoch(7);

/// The program at the other end of a client's connection.
#[derive(Clone, Copy, Debug)]
pub struct CallerRelease {
    pub wire_version: u32,
    /// Only a certificate shows that.
    pub is_proxy: bool,
}

impl CallerRelease {
    /// `find_epoch` returns [`RecoveryEpoch::find_published`].
    pub fn check_request(
        self,
        cluster_version: u32,
        body: &RequestBody,
        find_epoch: impl FnOnce() -> Option<RecoveryEpoch>,
    ) -> Result<(), Error> {
        if self.is_proxy
            && self.wire_version < cluster_version
            && Feature::CurrentProxies.is_enabled(cluster_version)
        {
            return Err(Error::invalid_argument(format!(
                "the proxy has wire version {}; expected cluster version {cluster_version}. Upgrade the proxy",
                self.wire_version
            )));
        }
        match body {
            RequestBody::Shard(_, request) => self.check_shard_request(request, find_epoch),
            RequestBody::Relay(_, request) => self.check_shard_request(request, find_epoch),
            _ => Ok(()),
        }
    }

    pub fn check_operation(
        self,
        operation: &Operation,
        find_epoch: impl FnOnce() -> Option<RecoveryEpoch>,
    ) -> Result<(), Error> {
        let Operation::CallShard { request, .. } = operation else { return Ok(()) };
        self.check_shard_request(request, find_epoch)
    }

    fn check_shard_request(
        self,
        request: &ShardRequest,
        find_epoch: impl FnOnce() -> Option<RecoveryEpoch>,
    ) -> Result<(), Error> {
        let ShardRequest::Control(request) = request else { return Ok(()) };
        if let ControlRequest::Credential(request) = request
            && matches!(**request, CredentialRequest::Put { .. } | CredentialRequest::Revoke { .. })
            && !Feature::RecordedCredentials.is_enabled(self.wire_version)
        {
            return Err(Error::invalid_argument(format!(
                "the program has wire version {}, and records no change of a credential in the inventory, so `admin recover` \
                 could undo it; nothing has changed, so repeat the command with the cluster's release",
                self.wire_version
            )));
        }
        // An export of 0.3.0 starts with this request.
        if matches!(request, ControlRequest::ListBuckets { .. })
            && !Feature::RecoveryEpochs.is_enabled(self.wire_version)
            && let Some(epoch) = find_epoch().filter(|&epoch| epoch > MAX_UNRECORDED_EPOCH)
        {
            return Err(Error::invalid_argument(format!(
                "the cluster is in recovery epoch {epoch}, and an export of release 0.3.0 supports up to \
                 {MAX_UNRECORDED_EPOCH}; upgrade this program to list buckets"
            )));
        }
        // An earlier `admin upgrade` lacks the checks and the later steps of the new version.
        if let ControlRequest::Placement(request) = request
            && let PlacementRequest::ChangeClusterOnce { change: ClusterChange::SetVersion(version), .. } =
                **request
            && version > self.wire_version
        {
            return Err(Error::invalid_argument(format!(
                "the program has wire version {}; raising the cluster version to {version} requires that release's command line",
                self.wire_version
            )));
        }
        Ok(())
    }
}

/// Describes why wire version 6 must not get `reply`, if it must not.
///
/// An export of 0.3.0 takes a change of `versioning` for a new bucket, and ends that bucket early. Its lookups look like those
/// of any client.
pub(crate) fn find_version_6_refusal(reply: &Reply) -> Option<String> {
    fn find_name(entry: &CatalogEntry) -> Option<&str> {
        (entry.updates.is_versioning_added && entry.current.is_some()).then_some(&entry.name)
    }
    let name = match reply {
        Reply::CachedBucket(Some(entry)) => find_name(entry),
        Reply::Control(response) if let ControlResponse::Entry(entry) = &**response => find_name(entry),
        Reply::Executed(result) if let Ok(Output::Bucket(bucket)) = &**result => {
            bucket.is_versioning_added.then_some(&*bucket.name)
        }
        _ => None,
    }?;
    Some(format!(
        "bucket {name:?} got versioning after its creation, which release 0.3.0 does not support; upgrade this program"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::{Positional, decode, decode_message, encode_message, is_tagged};
    use crate::{BucketId, BucketInfo, BucketLayout, Rejection, Response, ShardId, Timestamp};

    #[test]
    fn refuse_earlier_proxies_from_cluster_version_8() {
        for (wire_version, is_proxy, cluster_version, is_accepted) in [
            (6, true, 7, true),
            (6, true, 8, false),
            (7, true, 8, false),
            (8, true, 8, true),
            (6, false, 8, true),
        ] {
            let caller = CallerRelease { wire_version, is_proxy };
            let result = caller.check_request(cluster_version, &RequestBody::Ping, || None);
            assert_eq!(result.is_ok(), is_accepted, "{caller:?} at cluster_version {cluster_version}");
        }
    }

    /// Returns whether a node and a proxy accept `request` from wire versions 6, 7 and 8.
    fn check_control_request(request: ControlRequest, epoch: u8) -> [bool; 3] {
        let request = ShardRequest::Control(request);
        let body = RequestBody::Shard(ShardId::CONTROLLER, request.clone());
        let operation = Operation::CallShard { shard_id: ShardId::CONTROLLER, request: Box::new(request) };
        [6, 7, 8].map(|wire_version| {
            let (caller, find_epoch) =
                (CallerRelease { wire_version, is_proxy: false }, || Some(RecoveryEpoch(epoch)));
            let is_accepted = caller.check_request(6, &body, find_epoch).is_ok();
            assert_eq!(caller.check_operation(&operation, find_epoch).is_ok(), is_accepted);
            is_accepted
        })
    }

    #[test]
    fn refuse_upgrade_beyond_the_version_of_the_command_line() {
        let change = ClusterChange::SetVersion(8);
        let request = PlacementRequest::ChangeClusterOnce { change_count: 0, token: 1, change };
        assert_eq!(
            check_control_request(ControlRequest::Placement(Box::new(request)), 0),
            [false, false, true]
        );
    }

    #[test]
    fn refuse_a_change_of_a_credential_by_an_earlier_release() {
        let revocation = CredentialRequest::Revoke { name: "web".into() };
        assert_eq!(check_control_request(revocation.into(), 0), [false, false, true]);
        assert_eq!(
            check_control_request(CredentialRequest::ListChanges { after_version: 0 }.into(), 0),
            [true; 3]
        );
    }

    #[test]
    fn refuse_the_bucket_list_of_version_6_beyond_epoch_7() {
        let request = ControlRequest::ListBuckets { start_after: String::new() };
        assert_eq!(check_control_request(request.clone(), 7), [true; 3]);
        assert_eq!(check_control_request(request, 8), [false, true, true]);
    }

    #[test]
    fn hide_bucket_with_added_versioning_only_from_version_6() {
        for is_versioning_added in [false, true] {
            let info = BucketInfo::new(BucketLayout::new(BucketId(1), 1), Timestamp(0), 1);
            let mut entry = CatalogEntry { current: Some(info), ..CatalogEntry::default() };
            entry.updates.is_versioning_added = is_versioning_added;
            let control_reply = Reply::Control(Box::new(ControlResponse::Entry(entry.clone())));
            for reply in [control_reply, Reply::CachedBucket(Some(Box::new(entry)))] {
                let response = Response::new(1, Ok(reply));
                let converted: Response = decode(&encode_message(&Positional(&response))).unwrap();
                assert_eq!(
                    matches!(converted.result, Err(Rejection::InvalidArgument(_))),
                    is_versioning_added
                );
                assert_eq!(decode_message(&encode_message(&response)), Ok(response));
            }
        }
    }

    #[test]
    fn send_no_request_for_settings_to_a_proxy_of_version_6() {
        let get_entry = ControlRequest::GetBucket { name: "a".into() }.into();
        for operation in [Operation::GetBucket { bucket: "a".into() }, Operation::ListBuckets, get_entry] {
            let encoded = encode_message(&crate::EncodedOperation::new(&operation));
            assert!(is_tagged(decode(&encoded).unwrap()), "{operation:?}");
        }
    }
}
