//! The files with which many processes choose the one that completes a generation, without reading each other's manifests.

use std::collections::BTreeSet;

use anyhow::Result;
use zonemeta_backup::{format_generation_directory, format_manifest_name};

use super::{Location, separate_damage};

impl Location {
    /// Records that the stored manifests of `indexes` have complete scans. Returns the number of such shares.
    pub async fn record_scanned_shares(
        &self,
        number: u64,
        indexes: impl Iterator<Item = usize>,
    ) -> Result<usize> {
        let directory = format!("{}/scanned", format_generation_directory(number));
        for index in indexes {
            self.create_document(&format!("{directory}/{index}.json"), &()).await?;
        }
        Ok(self.list_names(&directory).await?.len())
    }

    /// Returns false if another process has claimed the generation. A repetition of that process gets true again.
    pub async fn claim_completion(&self, number: u64, process_index: usize) -> Result<bool> {
        let name = format!("{}/completion.json", format_generation_directory(number));
        self.create_document(&name, &process_index).await?;
        let stored_index = separate_damage(self.read_document::<usize>(&name).await)?.ok().flatten();
        Ok(stored_index.is_none_or(|index| index == process_index))
    }

    /// Returns the indexes below `share_count` whose manifest has no copy.
    pub async fn list_unstarted_shares(&self, number: u64, share_count: usize) -> Result<Vec<usize>> {
        let directory = format_generation_directory(number);
        let names = BTreeSet::from_iter(
            self.list_names(&directory).await?.iter().map(|name| format!("{directory}/{name}")),
        );
        Ok((0..share_count).filter(|&index| !names.contains(&format_manifest_name(number, index))).collect())
    }
}
