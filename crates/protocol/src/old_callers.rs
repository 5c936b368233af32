//! What a program of an earlier release may not do, because it would omit a part of the work without an error.

use crate::{
    CatalogEntry, ClusterChange, ControlRequest, ControlResponse, Error, Feature, Operation, Output,
    PlacementRequest, Reply, RequestBody, ShardRequest,
};

/// The program at the other end of a client's connection.
#[derive(Clone, Copy, Debug)]
pub struct CallerRelease {
    pub wire_version: u32,
    /// Only a certificate shows that.
    pub is_proxy: bool,
}

impl CallerRelease {
    pub fn check_request(self, cluster_version: u32, body: &RequestBody) -> Result<(), Error> {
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
            RequestBody::Shard(_, request) => self.check_shard_request(request),
            RequestBody::Relay(_, request) => self.check_shard_request(request),
            _ => Ok(()),
        }
    }

    pub fn check_operation(self, operation: &Operation) -> Result<(), Error> {
        let Operation::CallShard { request, .. } = operation else { return Ok(()) };
        self.check_shard_request(request)
    }

    /// An earlier `admin upgrade` lacks the checks and the later steps of the new version.
    fn check_shard_request(self, request: &ShardRequest) -> Result<(), Error> {
        if let ShardRequest::Control(ControlRequest::Placement(request)) = request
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
            let result = caller.check_request(cluster_version, &RequestBody::Ping);
            assert_eq!(result.is_ok(), is_accepted, "{caller:?} at cluster_version {cluster_version}");
        }
    }

    #[test]
    fn refuse_upgrade_beyond_the_version_of_the_command_line() {
        let change = ClusterChange::SetVersion(8);
        let request = PlacementRequest::ChangeClusterOnce { change_count: 0, token: 1, change };
        let request = ShardRequest::Control(ControlRequest::Placement(Box::new(request)));
        let body = RequestBody::Shard(ShardId::CONTROLLER, request.clone());
        let operation = Operation::CallShard { shard_id: ShardId::CONTROLLER, request: Box::new(request) };
        for wire_version in 6..=8 {
            let caller = CallerRelease { wire_version, is_proxy: false };
            let results = [caller.check_request(6, &body), caller.check_operation(&operation)];
            assert_eq!(results.map(|result| result.is_ok()), [wire_version == 8; 2]);
        }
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
