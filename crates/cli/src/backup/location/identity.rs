//! Which backup a location has. Each plan repeats that, because an expiry by age deletes [`IDENTITY_NAME`] first.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use zonemeta_protocol::Error;

use super::{Location, separate_damage};
use crate::backup::floors::Source;

pub const IDENTITY_NAME: &str = "backup.json";

/// The content of [`IDENTITY_NAME`].
#[derive(Clone, Serialize, Deserialize)]
pub struct Identity {
    pub backup_id: String,
    pub source: Source,
}

impl Location {
    pub async fn read_identity(&self) -> Result<Option<Identity>> {
        let result = separate_damage(self.read_document(IDENTITY_NAME).await)?;
        if !matches!(result, Ok(Some(_))) {
            for number in self.list_generation_numbers().await?.into_iter().rev() {
                if let Ok(Some(document)) = separate_damage(self.read_plan(number).await)?
                    && document.identity.is_some()
                {
                    return Ok(document.identity);
                }
            }
        }
        Ok(result?)
    }

    /// Returns the identity of the backup of `source`, after creating one in an empty location.
    pub async fn claim_identity(&self, source: Source) -> Result<Identity> {
        let (names, cluster_id) = (self.list_names("").await?, source.cluster_id);
        let identity = match (self.read_identity().await?, names.iter().find(|name| *name != "lost+found")) {
            (Some(identity), _) => identity,
            (None, Some(name)) => {
                let message = format!(
                    "LOCATION has {name:?} and no {IDENTITY_NAME}; expected a backup, or an empty location"
                );
                return Err(Error::invalid_argument(message).into());
            }
            (None, None) => {
                let backup_id = format!("{:016x}", rand::random::<u64>());
                self.create_document(IDENTITY_NAME, &Identity { backup_id, source }).await?;
                let identity = self.read_identity().await?;
                identity.with_context(|| format!("another process is still creating {IDENTITY_NAME}"))?
            }
        };
        if identity.source.cluster_id != cluster_id {
            let message = format!(
                "LOCATION has a backup of cluster {}; expected one of {cluster_id}",
                identity.source.cluster_id
            );
            return Err(Error::invalid_argument(message).into());
        }
        Ok(identity)
    }

    /// Creates [`IDENTITY_NAME`] again if it was deleted, and fails if the location now has another backup.
    pub async fn keep_identity(&self, identity: &Identity) -> Result<()> {
        if self.read_optional_file(IDENTITY_NAME).await?.is_none() {
            self.create_document(IDENTITY_NAME, identity).await?;
        }
        let stored = self.read_identity().await?.with_context(|| format!("{IDENTITY_NAME} was deleted"))?;
        if stored.backup_id != identity.backup_id {
            let message =
                format!("LOCATION now has backup {}; expected {}", stored.backup_id, identity.backup_id);
            return Err(Error::invalid_argument(message).into());
        }
        Ok(())
    }

    /// Call after [`Self::keep_identity`]. Plans and manifests rely on the refusal of a second creation.
    pub async fn check_conditional_puts(&self, identity: &Identity) -> Result<()> {
        if self.directory.is_none() && self.create_document(IDENTITY_NAME, identity).await? {
            let message = format!(
                "the S3 server replaced {IDENTITY_NAME} despite `If-None-Match: *`; expected a server that enforces it"
            );
            return Err(Error::invalid_argument(message).into());
        }
        Ok(())
    }
}
