//! Named credentials.

use zonemeta_protocol::*;

use crate::harness::*;

fn build_grant(bucket: &str) -> Grant {
    let buckets = vec![bucket.to_owned()];
    Grant { role: CredentialRole::ReadWrite, has_all_buckets: false, buckets, revocation_timeout_s: 10 }
}

impl Controller {
    fn call_credentials(&mut self, request: CredentialRequest) -> CredentialResponse {
        match self.execute_request(request.into()) {
            Ok(ControlResponse::Credential(response)) => response,
            result => panic!("result is {result:?}; expected a CredentialResponse"),
        }
    }

    fn put_credential(&mut self, name: &str, last_version: u64, bucket: &str) -> Credential {
        match self.call_credentials(CredentialRequest::Put {
            name: name.into(),
            last_version,
            grant: build_grant(bucket),
        }) {
            CredentialResponse::Credential(Some(credential)) => credential,
            response => panic!("response is {response:?}; expected a credential"),
        }
    }

    fn list_credential_changes(&mut self, after_version: u64) -> CredentialChanges {
        match self.call_credentials(CredentialRequest::ListChanges { after_version }) {
            CredentialResponse::Changes(changes) => changes,
            response => panic!("response is {response:?}; expected changes"),
        }
    }
}

#[test]
fn undo_no_update_or_revocation_with_a_delayed_duplicate() {
    let mut controller = Controller::new(3);
    let issued = controller.put_credential("web", 0, "first");
    let updated = controller.put_credential("web", issued.version, "second");
    assert_eq!(updated.grant, Some(build_grant("second")));
    for last_version in [0, issued.version] {
        assert_eq!(controller.put_credential("web", last_version, "first"), updated);
    }
    controller.call_credentials(CredentialRequest::Revoke { name: "web".into() });
    controller.change_leader(3);
    for last_version in 0..=updated.version + 1 {
        assert_eq!(controller.put_credential("web", last_version, "first").grant, None);
    }
}

#[test]
fn list_a_revocation_after_every_earlier_change() {
    let mut controller = Controller::new(3);
    (0..200).for_each(|index| _ = controller.put_credential(&format!("web-{index}"), 0, "photos"));
    let first_page = controller.list_credential_changes(0);
    assert!(!first_page.is_last_page);
    controller.change_leader(3);
    controller.call_credentials(CredentialRequest::Revoke { name: "web-0".into() });
    let last_page = controller.list_credential_changes(first_page.credentials.last().unwrap().version);
    assert!(last_page.is_last_page);
    assert_eq!(first_page.credentials.len() + last_page.credentials.len(), 201);
    assert_eq!(
        last_page.credentials.last(),
        Some(&Credential { name: "web-0".into(), version: 201, grant: None })
    );
}
