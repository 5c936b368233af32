//! The named credentials. A row is never removed, so a copy follows all changes by their versions.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use zonemeta_protocol::limits::validate_range;
use zonemeta_protocol::{
    CONTROLLER_COUNTS_PER_ERA, Credential, CredentialChanges, CredentialRequest, CredentialResponse, Error,
    ErrorCode, Feature, Grant, MAX_CREDENTIAL_COUNT, paging, validate_credential_name,
};
use zonemeta_replication::MachineContext;

use crate::machine::ControlMachine;
use crate::rows;

const MAX_PAGE_CREDENTIAL_COUNT: usize = 128;

#[derive(Default)]
pub(crate) struct Credentials {
    by_version: BTreeMap<u64, Credential>,
    /// By name.
    versions: BTreeMap<String, u64>,
    /// By bucket name, the credentials that may be bound to its next bucket.
    waiting_names: BTreeMap<String, BTreeSet<String>>,
}

impl Credentials {
    pub fn insert_credential(&mut self, credential: Credential) {
        if let Some(previous_version) = self.versions.insert(credential.name.clone(), credential.version) {
            self.by_version.remove(&previous_version);
        }
        for (bucket, binding) in credential.grant.iter().flat_map(|grant| &grant.bindings) {
            if binding.min_next_id.is_some() {
                self.waiting_names.entry(bucket.clone()).or_default().insert(credential.name.clone());
            }
        }
        self.by_version.insert(credential.version, credential);
    }

    fn find_credential(&self, name: &str) -> Option<&Credential> {
        self.versions.get(name).map(|version| &self.by_version[version])
    }

    fn list_changes(&self, era: u64, after_version: u64) -> CredentialChanges {
        let mut changes =
            self.by_version.range((Excluded(after_version), Unbounded)).map(|(_, credential)| credential);
        let credentials =
            paging::take_page(&mut changes, MAX_PAGE_CREDENTIAL_COUNT).into_iter().cloned().collect();
        CredentialChanges { era, credentials, is_last_page: changes.next().is_none(), has_bindings: true }
    }
}

impl ControlMachine {
    pub(crate) fn evaluate_credential_request(
        &mut self,
        context: &MachineContext<'_>,
        request: &CredentialRequest,
    ) -> Result<CredentialResponse, Error> {
        let cluster_version = self.cluster_version.max(context.cluster_version);
        Feature::NamedCredentials.check_enabled(cluster_version, "a named credential")?;
        if !Feature::NamedCredentials.is_enabled(context.cluster_version) {
            return Err(Error::new(ErrorCode::RetryLater, "the node has yet to store the cluster version"));
        }
        let name = match request {
            CredentialRequest::ListChanges { after_version } => {
                let changes = self.credentials.list_changes(self.catalog.counters.get_era(), *after_version);
                return Ok(CredentialResponse::Changes(changes));
            }
            CredentialRequest::Get { name }
            | CredentialRequest::Put { name, .. }
            | CredentialRequest::Revoke { name } => name,
        };
        validate_credential_name(name)?;
        let current = self.credentials.find_credential(name);
        let active_version = current.filter(|current| current.grant.is_some()).map(|current| current.version);
        match request {
            CredentialRequest::Put { last_version: 0, grant, .. } if current.is_none() => {
                grant.validate()?;
                let count = self.credentials.versions.len() + 1;
                validate_range("the number of credentials", count, 1, MAX_CREDENTIAL_COUNT)?;
                self.store_credential(name, Some(self.catalog.bind_grant(grant, None, true)));
            }
            CredentialRequest::Put { last_version, grant, rebinds_names, .. }
                if active_version == Some(*last_version) =>
            {
                grant.validate()?;
                let previous = current.and_then(|current| current.grant.as_ref());
                self.store_credential(name, Some(self.catalog.bind_grant(grant, previous, *rebinds_names)));
            }
            CredentialRequest::Revoke { .. } if active_version.is_some() => self.store_credential(name, None),
            _ => {}
        }
        Ok(CredentialResponse::Credential(self.credentials.find_credential(name).cloned()))
    }

    /// Call once the catalog is loaded. An earlier leader may have run 0.4.0, or have committed only a bucket's creation.
    pub(crate) fn complete_all_bindings(&mut self) {
        self.complete_bindings(Vec::from_iter(self.credentials.versions.keys().cloned()));
    }

    /// Call after the creation of `bucket`.
    pub(crate) fn bind_new_bucket(&mut self, bucket: &str) {
        let names = self.credentials.waiting_names.remove(bucket);
        self.complete_bindings(names.unwrap_or_default());
    }

    fn complete_bindings(&mut self, names: impl IntoIterator<Item = String>) {
        for name in names {
            let Some(Credential { version, grant: Some(grant), .. }) =
                self.credentials.find_credential(&name)
            else {
                continue;
            };
            match self.catalog.complete_bindings(grant) {
                // See `CredentialChanges::has_bindings`.
                Some(bound) if grant.bindings.is_empty() => {
                    self.write_credential(Credential { name, version: *version, grant: Some(bound) })
                }
                Some(bound) => self.store_credential(&name, Some(bound)),
                None => {}
            }
        }
    }

    fn store_credential(&mut self, name: &str, grant: Option<Grant>) {
        let last_version = self.credentials.by_version.last_key_value().map_or(0, |(&version, _)| version);
        // A recovery can lose changes, whose delayed successors must match no later version.
        let version = last_version.max(self.catalog.counters.get_era() * CONTROLLER_COUNTS_PER_ERA) + 1;
        self.write_credential(Credential { name: name.to_owned(), version, grant });
    }

    fn write_credential(&mut self, credential: Credential) {
        self.write_row(rows::encode_credential(&credential));
        self.credentials.insert_credential(credential);
    }
}
