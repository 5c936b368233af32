//! Named credentials.

use zonemeta_protocol::*;

use crate::harness::*;

fn build_grant(bucket: &str) -> Grant {
    let buckets = vec![bucket.to_owned()];
    Grant {
        role: CredentialRole::ReadWrite,
        has_all_buckets: false,
        buckets,
        revocation_timeout_s: 10,
        bindings: Default::default(),
    }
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
            rebinds_names: true,
        }) {
            CredentialResponse::Credential(Some(credential)) => credential,
            response => panic!("response is {response:?}; expected a credential"),
        }
    }

    fn get_credential(&mut self, name: &str) -> Credential {
        match self.call_credentials(CredentialRequest::Get { name: name.into() }) {
            CredentialResponse::Credential(Some(credential)) => credential,
            response => panic!("response is {response:?}; expected a credential"),
        }
    }

    /// Returns the buckets of the name `uploads` that the credential covers.
    fn list_bound_ids(&mut self, name: &str) -> Vec<BucketId> {
        let binding = self.get_credential(name).grant.unwrap().bindings.remove("uploads").unwrap();
        let entry = self.fetch_entry(ControlRequest::GetBucket { name: "uploads".into() });
        entry.iter_bucket_ids().filter(|&bucket_id| binding.contains_id(&entry, bucket_id)).collect()
    }

    /// Recovers the controller with the credentials of an inventory.
    fn recover_with_credentials(&mut self, credentials: &[Credential]) {
        let (epoch, mut builder) = (RecoveryEpoch(3), zonemeta_storage::WriteBatchBuilder::default());
        zonemeta_controller::write_later_credentials(&*self.engine, credentials.iter(), epoch, &mut builder)
            .unwrap();
        self.engine.write(&[builder.take_batch()]).unwrap();
        crate::reconciliation::recover_controller(self, epoch);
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
    assert_eq!(
        Grant { bindings: Default::default(), ..updated.grant.clone().unwrap() },
        build_grant("second")
    );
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

#[test]
fn grant_a_later_bucket_of_a_name_only_when_the_name_is_granted_again() {
    let mut controller = Controller::new(3);
    controller.put_credential("first", 0, "uploads");
    let first_id = controller.create_bucket("uploads", 1);
    assert_eq!(controller.get_credential("first").grant.unwrap().bindings["uploads"].min_next_id, None);
    controller.run_deletion("uploads", first_id, true);
    controller.put_credential("second", 0, "uploads");
    controller.change_leader(3);
    let second_id = controller.create_bucket("uploads", 2);
    assert_eq!(controller.list_bound_ids("second"), [second_id]);

    for (rebinds_names, expected) in [(false, vec![first_id]), (true, vec![first_id, second_id])] {
        let (name, last_version) = ("first".into(), controller.get_credential("first").version);
        let grant = Grant { role: CredentialRole::ReadOnly, ..build_grant("uploads") };
        controller.call_credentials(CredentialRequest::Put { name, last_version, grant, rebinds_names });
        assert_eq!(controller.list_bound_ids("first"), expected);
    }
}

#[test]
fn bind_a_grant_of_the_previous_release_to_the_existing_buckets() {
    let mut controller = Controller::new(3);
    let first_id = controller.create_bucket("uploads", 1);
    controller.recover_with_credentials(&[Credential {
        name: "web".into(),
        version: 1,
        grant: Some(build_grant("uploads")),
    }]);
    let expected = BucketBinding { bucket_ids: vec![first_id], min_next_id: None };
    assert_eq!(*controller.get_credential("web").grant.unwrap().bindings["uploads"], expected);
}

#[test]
fn take_only_the_later_credentials_of_an_inventory_at_a_recovery() {
    let [mut lost, mut survivor] = [(); 2].map(|()| Controller::new(3));
    let [(outdated, narrowed), _] = [&mut lost, &mut survivor].map(|controller| {
        let outdated = controller.put_credential("changed", 0, "first");
        controller.put_credential("changed", outdated.version, "second");
        controller.put_credential("revoked", 0, "first");
        (outdated, controller.put_credential("narrowed", 0, "first"))
    });
    lost.call_credentials(CredentialRequest::Revoke { name: "revoked".into() });
    let narrowed = lost.put_credential("narrowed", narrowed.version, "second");
    survivor.recover_with_credentials(&[
        outdated,
        narrowed,
        lost.get_credential("revoked"),
        lost.put_credential("new", 0, "second"),
    ]);
    // The name of a lost credential is not issued again.
    survivor.put_credential("new", 0, "first");
    let credentials = survivor.list_credential_changes(0).credentials;
    let grants = credentials
        .iter()
        .map(|credential| (&*credential.name, credential.grant.as_ref().map(|grant| &*grant.buckets[0])));
    let expected = [
        ("changed", Some("second")),
        ("narrowed", Some("second")),
        ("revoked", None),
        ("new", Some("second")),
    ];
    assert_eq!(Vec::from_iter(grants), expected);
}
