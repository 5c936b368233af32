//! The named credentials. A row is never removed, so a copy follows all changes by their versions.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use zonemeta_protocol::limits::validate_range;
use zonemeta_protocol::{
    CONTROLLER_COUNTS_PER_ERA, Credential, CredentialChanges, CredentialRequest, CredentialResponse, Error,
    ErrorCode, Feature, Grant, MAX_CREDENTIAL_COUNT, validate_credential_name,
};
use zonemeta_replication::MachineContext;

use crate::machine::ControlMachine;
use crate::rows;

/// Such a page has under 1 MiB.
const MAX_PAGE_CREDENTIAL_COUNT: usize = 128;

#[derive(Default)]
pub(crate) struct Credentials {
    by_version: BTreeMap<u64, Credential>,
    /// By name.
    versions: BTreeMap<String, u64>,
}

impl Credentials {
    pub fn insert_credential(&mut self, credential: Credential) {
        if let Some(previous_version) = self.versions.insert(credential.name.clone(), credential.version) {
            self.by_version.remove(&previous_version);
        }
        self.by_version.insert(credential.version, credential);
    }

    fn find_credential(&self, name: &str) -> Option<&Credential> {
        self.versions.get(name).map(|version| &self.by_version[version])
    }

    fn list_changes(&self, era: u64, after_version: u64) -> CredentialChanges {
        let mut changes = self.by_version.range((Excluded(after_version), Unbounded));
        let page = changes.by_ref().take(MAX_PAGE_CREDENTIAL_COUNT);
        let credentials = page.map(|(_, credential)| credential.clone()).collect();
        CredentialChanges { era, credentials, is_last_page: changes.next().is_none() }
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
                self.store_credential(name, Some(grant.clone()));
            }
            CredentialRequest::Put { last_version, grant, .. } if active_version == Some(*last_version) => {
                grant.validate()?;
                self.store_credential(name, Some(grant.clone()));
            }
            CredentialRequest::Revoke { .. } if active_version.is_some() => self.store_credential(name, None),
            _ => {}
        }
        Ok(CredentialResponse::Credential(self.credentials.find_credential(name).cloned()))
    }

    fn store_credential(&mut self, name: &str, grant: Option<Grant>) {
        let last_version = self.credentials.by_version.last_key_value().map_or(0, |(&version, _)| version);
        // A recovery can lose changes, whose delayed successors must match no later version.
        let version = last_version.max(self.catalog.counters.get_era() * CONTROLLER_COUNTS_PER_ERA) + 1;
        let credential = Credential { name: name.to_owned(), version, grant };
        self.write_row(rows::encode_credential(&credential));
        self.credentials.insert_credential(credential);
    }
}
