//! A process's copy of the named credentials. It is read before a caller has a name, because the controller may be down by then.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use arc_swap::ArcSwap;
use tokio::sync::{Notify, watch};
use zonemeta_client::{Client, Options};
use zonemeta_protocol::{
    ControlRequest, ControlResponse, Credential, CredentialChanges, CredentialRequest, CredentialResponse,
    Error, ErrorCode, Grant, MonotonicTime, Output, Reply,
};
use zonemeta_transport::read_monotonic_clock;

const SYNC_INTERVAL: Duration = Duration::from_secs(2);
/// Limits the reads that connections with unknown names cause.
const MIN_SYNC_INTERVAL: Duration = Duration::from_millis(100);
/// The nodes without a named caller together send the controller at most 20 reads per second.
const PREFETCH_INTERVAL_PER_NODE: Duration = Duration::from_millis(50);
const SYNC_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Default)]
struct Snapshot {
    era: u64,
    has_bindings: bool,
    version: u64,
    /// By name. `None` for a revoked credential.
    grants: Arc<HashMap<String, Option<Arc<Grant>>>>,
    /// `grants` has every change that was committed before this time.
    synced_at: Option<MonotonicTime>,
}

impl Snapshot {
    /// `requested_at` precedes the request for `changes`. Returns whether the copy is complete.
    fn apply_changes(&mut self, changes: CredentialChanges, requested_at: MonotonicTime) -> bool {
        if (changes.era, changes.has_bindings) != (self.era, self.has_bindings) && self.version > 0 {
            *self = Snapshot::default();
            return false;
        }
        (self.era, self.has_bindings) = (changes.era, changes.has_bindings);
        for Credential { name, version, grant } in changes.credentials {
            Arc::make_mut(&mut self.grants).insert(name, grant.map(Arc::new));
            self.version = version;
        }
        if changes.is_last_page {
            self.synced_at = Some(requested_at);
        }
        changes.is_last_page
    }

    fn find_grant(&self, name: &str, now: MonotonicTime) -> Result<&Arc<Grant>, Error> {
        let is_recent =
            |timeout_s| self.synced_at.is_some_and(|time| now - time < Duration::from_secs(timeout_s));
        let deny =
            |reason| Err(Error::new(ErrorCode::PermissionDenied, format!("credential {name:?} {reason}")));
        match self.grants.get(name) {
            Some(Some(grant)) if is_recent(grant.revocation_timeout_s) => Ok(grant),
            Some(None) => deny("is revoked"),
            None if is_recent(2 * SYNC_INTERVAL.as_secs()) => deny("is not registered in this cluster"),
            _ => Err(Error::new(
                ErrorCode::RetryLater,
                format!("this server cannot ask the controller whether credential {name:?} is revoked"),
            )),
        }
    }
}

#[derive(Default)]
pub struct CredentialDirectory {
    snapshot: ArcSwap<Snapshot>,
    sync_request: Notify,
    /// Whether a read has ended since a caller had a name. The copy is then read every [`SYNC_INTERVAL`].
    is_following: AtomicBool,
    /// The start of the latest read that has ended, with or without success.
    attempted_at: watch::Sender<MonotonicTime>,
    /// Notified after each change of `snapshot` that has a revocation.
    revocations: watch::Sender<()>,
}

impl CredentialDirectory {
    /// Never returns. No caller may be able to exhaust the limits of `client`.
    pub async fn follow_controller(&self, client: Client) {
        self.prefetch_credentials(&client).await;
        let mut has_failed = false;
        loop {
            let started_at = read_monotonic_clock();
            match (self.sync_snapshot(&client).await, has_failed) {
                (Err(error), false) => {
                    has_failed = true;
                    tracing::warn!(
                        error = error.message,
                        "cannot read the named credentials from the controller"
                    );
                }
                (Ok(()), true) => {
                    has_failed = false;
                    tracing::info!("the named credentials are current again");
                }
                _ => {}
            }
            self.is_following.store(true, Ordering::Release);
            self.attempted_at.send_replace(started_at);
            let interval = if has_failed { SYNC_INTERVAL / 4 } else { SYNC_INTERVAL };
            tokio::time::sleep(MIN_SYNC_INTERVAL).await;
            let remaining_time = interval.saturating_sub(read_monotonic_clock() - started_at);
            _ = tokio::time::timeout(remaining_time, self.sync_request.notified()).await;
        }
    }

    /// Returns once a caller has a name. Until then the reads are rarer in a large cluster, and no failure is logged: the
    /// cluster may have no credentials, or a version without them.
    async fn prefetch_credentials(&self, client: &Client) {
        let read_periodically = async {
            loop {
                _ = self.sync_snapshot(client).await;
                let node_count = client.get_map().map_or(0, |map| map.nodes.len() as u32);
                tokio::time::sleep(SYNC_INTERVAL.max(PREFETCH_INTERVAL_PER_NODE * node_count)).await;
            }
        };
        tokio::select! {
            () = self.sync_request.notified() => {}
            () = read_periodically => {}
        }
    }

    async fn sync_snapshot(&self, client: &Client) -> Result<(), Error> {
        loop {
            let mut snapshot = Snapshot::clone(&self.snapshot.load());
            let request = CredentialRequest::ListChanges { after_version: snapshot.version };
            let requested_at = read_monotonic_clock();
            let response =
                call_controller(client, request.into(), Options::with_timeout(SYNC_TIMEOUT)).await?;
            let ControlResponse::Credential(CredentialResponse::Changes(changes)) = response else {
                return Err(build_reply_error());
            };
            let has_revocation = changes.credentials.iter().any(|credential| credential.grant.is_none());
            let has_changes = !changes.credentials.is_empty();
            let is_complete = snapshot.apply_changes(changes, requested_at);
            let credential_count = snapshot.grants.len();
            self.snapshot.store(Arc::new(snapshot));
            if is_complete && has_changes {
                tracing::info!(credential_count, "copied changes of the named credentials");
            }
            if has_revocation {
                self.revocations.send_replace(());
            }
            if is_complete {
                return Ok(());
            }
        }
    }

    /// Waits for a new read unless the copy can decide on `name`, so that a credential works as soon as it is issued.
    /// The first callers always wait, because a prefetched copy can be older than [`SYNC_INTERVAL`].
    pub(super) async fn prepare_credential(&self, name: &str) {
        let now = read_monotonic_clock();
        let is_first = !self.is_following.load(Ordering::Acquire);
        if is_first || !self.is_revoked(name) && self.find_grant(name).is_err() {
            let mut attempted_at = self.attempted_at.subscribe();
            self.sync_request.notify_one();
            _ = tokio::time::timeout(SYNC_TIMEOUT, attempted_at.wait_for(|&time| time >= now)).await;
        }
    }

    pub(super) fn find_grant(&self, name: &str) -> Result<Arc<Grant>, Error> {
        self.snapshot.load().find_grant(name, read_monotonic_clock()).cloned()
    }

    pub(super) fn is_revoked(&self, name: &str) -> bool {
        matches!(self.snapshot.load().grants.get(name), Some(None))
    }

    pub(super) async fn wait_for_revocation(&self, name: &str) {
        _ = self.revocations.subscribe().wait_for(|()| self.is_revoked(name)).await;
    }
}

pub(super) async fn call_controller(
    client: &Client,
    request: ControlRequest,
    options: Options,
) -> Result<ControlResponse, Error> {
    if let Output::Reply(reply) = client.execute(request.into(), options).await?
        && let Reply::Control(response) = *reply
    {
        return Ok(*response);
    }
    Err(build_reply_error())
}

pub(super) fn build_reply_error() -> Error {
    Error::new(ErrorCode::RetryLater, "the controller sent a reply of an unexpected type")
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Waker};

    use zonemeta_protocol::CredentialRole;

    use super::*;

    fn build_changes(era: u64, version: u64, name: &str, is_revoked: bool) -> CredentialChanges {
        let (role, buckets) = (CredentialRole::ReadOnly, vec!["photos".to_owned()]);
        let grant = (!is_revoked).then_some(Grant {
            role,
            has_all_buckets: false,
            buckets,
            revocation_timeout_s: 10,
            bindings: Default::default(),
        });
        CredentialChanges {
            era,
            credentials: vec![Credential { name: name.into(), version, grant }],
            is_last_page: true,
            has_bindings: true,
        }
    }

    fn find_error(snapshot: &Snapshot, name: &str, time_ms: u64) -> Option<ErrorCode> {
        snapshot.find_grant(name, MonotonicTime(time_ms * 1_000_000)).err().map(|error| error.code)
    }

    #[test]
    fn serve_a_credential_only_within_its_timeout_after_a_complete_read() {
        let mut snapshot = Snapshot::default();
        assert_eq!(find_error(&snapshot, "web", 0), Some(ErrorCode::RetryLater));
        let first_page = CredentialChanges { is_last_page: false, ..build_changes(0, 1, "web", false) };
        assert!(!snapshot.apply_changes(first_page, MonotonicTime(0)));
        assert_eq!(find_error(&snapshot, "web", 0), Some(ErrorCode::RetryLater));
        assert!(snapshot.apply_changes(build_changes(0, 2, "old", true), MonotonicTime(0)));
        assert_eq!(find_error(&snapshot, "web", 9_999), None);
        assert_eq!(find_error(&snapshot, "web", 10_000), Some(ErrorCode::RetryLater));
        assert_eq!(find_error(&snapshot, "unknown", 0), Some(ErrorCode::PermissionDenied));
        assert_eq!(find_error(&snapshot, "unknown", 10_000), Some(ErrorCode::RetryLater));
        assert_eq!(find_error(&snapshot, "old", 10_000), Some(ErrorCode::PermissionDenied));
    }

    /// The controller never answers, and the prefetched copy has the credential.
    #[tokio::test]
    async fn delay_every_caller_until_a_read_has_followed_the_prefetch() {
        let controller = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoints = vec![controller.local_addr().unwrap().to_string()];
        let client = Client::new(zonemeta_client::ClientConfig::new(endpoints)).unwrap();
        let (directory, mut snapshot) = (CredentialDirectory::default(), Snapshot::default());
        snapshot.apply_changes(build_changes(0, 1, "web", false), read_monotonic_clock());
        directory.snapshot.store(Arc::new(snapshot));
        let mut follower = pin!(directory.follow_controller(client));
        let mut context = Context::from_waker(Waker::noop());
        for caller_index in 0..2 {
            let preparation = pin!(directory.prepare_credential("web")).poll(&mut context);
            assert!(preparation.is_pending(), "caller_index={caller_index}");
            assert!(follower.as_mut().poll(&mut context).is_pending());
        }
    }

    #[test]
    fn discard_a_copy_without_bindings_once_the_controller_has_them() {
        let (mut snapshot, changes) = (Snapshot::default(), build_changes(0, 7, "web", false));
        assert!(
            snapshot.apply_changes(
                CredentialChanges { has_bindings: false, ..changes.clone() },
                MonotonicTime(0)
            )
        );
        assert!(
            !snapshot
                .apply_changes(CredentialChanges { credentials: Vec::new(), ..changes }, MonotonicTime(0))
        );
        assert_eq!(snapshot.version, 0);
    }

    #[test]
    fn discard_the_copy_after_a_recovery_of_the_controller() {
        let mut snapshot = Snapshot::default();
        assert!(snapshot.apply_changes(build_changes(0, 7, "lost", false), MonotonicTime(0)));
        assert!(!snapshot.apply_changes(build_changes(1, 9, "web", false), MonotonicTime(0)));
        assert_eq!((snapshot.version, find_error(&snapshot, "lost", 0)), (0, Some(ErrorCode::RetryLater)));
        assert!(snapshot.apply_changes(build_changes(1, 9, "web", false), MonotonicTime(0)));
        assert_eq!(find_error(&snapshot, "lost", 0), Some(ErrorCode::PermissionDenied));
        assert_eq!(find_error(&snapshot, "web", 0), None);
    }
}
