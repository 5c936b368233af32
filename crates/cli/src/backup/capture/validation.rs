//! The checks of a restore, which a process runs before it reports success.

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use zonemeta_backup::{Backup, FileRecord, Generation};

use super::{BackupJob, MAX_FOREIGN_SHARE_COUNT};
use crate::backup::floors::SourceArguments;
use crate::backup::format::HoldRecord;
use crate::backup::repeat_request;
use crate::backup::restorability::HoldChecker;

const CONCURRENT_FILE_COUNT: usize = 8;
/// Each process verifies its own files. This bounds what it also reads of the others.
const MAX_FOREIGN_BYTES: u64 = 256 << 20;
const MAX_FOREIGN_FILE_COUNT: usize = 1024;

impl BackupJob {
    /// Reads all manifests, or only those of this process, and fails if one is damaged.
    pub(super) async fn read_intact_generation(
        &self,
        number: u64,
        has_all_shares: bool,
    ) -> Result<Generation> {
        let generation =
            self.location.read_generation(number, |index| has_all_shares || self.owns_share(index)).await?;
        let generation = generation.context("the backup's plan was deleted")?;
        generation.damage.clone().map_or(Ok(generation), |damage| Err(damage.into()))
    }

    /// Verifies the checksums of `own_files`, and of the first files of the other shares of the generation `number`.
    pub(super) async fn verify_files(&self, number: u64, own_files: Vec<FileRecord>) -> Result<()> {
        let is_selected = |index| !self.owns_share(index) && index < MAX_FOREIGN_SHARE_COUNT;
        let generation = self.location.read_generation(number, is_selected).await?;
        let manifests = generation.iter().flat_map(|generation| &generation.manifests);
        let mut foreign_bytes = 0;
        let foreign_files = manifests
            .flat_map(|manifest| manifest.iter_files())
            .take(MAX_FOREIGN_FILE_COUNT)
            .take_while(|file| {
                foreign_bytes += file.size_bytes;
                foreign_bytes <= MAX_FOREIGN_BYTES
            });
        self.verify_checksums(own_files.iter().chain(foreign_files)).await
    }

    pub(super) async fn verify_checksums(&self, files: impl Iterator<Item = &FileRecord>) -> Result<()> {
        let reads = stream::iter(files).map(|file| self.location.read_data_file(file));
        reads.buffer_unordered(CONCURRENT_FILE_COUNT).map_ok(drop).try_collect().await
    }

    /// Returns the stored generation `number`, after checking the identity, the manifests and the hold.
    pub(super) async fn validate_generation(&self, number: u64, has_all_shares: bool) -> Result<Backup> {
        self.location.keep_identity(&self.identity).await?;
        let backup = Backup { generations: vec![self.read_intact_generation(number, has_all_shares).await?] };
        let plan = &backup.generations[0].plan;
        if backup.generations[0].is_complete() || self.arguments.processes.process_count == 1 {
            let restorable_until = backup.select_interval(None, None)?.restorable_until;
            let record = HoldRecord { hold_id: plan.hold_id, name: plan.hold_name.clone(), restorable_until };
            let checker =
                HoldChecker { session: self.session.clone(), arguments: SourceArguments::default() };
            repeat_request(self.timeout, async || checker.check_backup(&self.identity, &record).await)
                .await?;
        }
        Ok(backup)
    }
}
