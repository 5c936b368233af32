//! The manifests of one share.
//!
//! Each is created once, as `GENERATION/progress/I/SEQUENCE.json`, and is deleted only after a higher one exists. A
//! *checkpoint* copies the latest to `GENERATION/manifest-I.json`. That copy shows the loss of the others, and is the only
//! manifest that release 0.4.0 reads and writes. Any request may replace it with an older one.

use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use zonemeta_backup::{Manifest, describe_damage, encode_document};
use zonemeta_protocol::Error;

use super::{Location, separate_damage};

/// Predecessors only take space, so their deletion must not delay the next manifest for long.
const DELETE_TIMEOUT: Duration = Duration::from_secs(1);

fn format_progress_directory(manifest: &Manifest) -> String {
    manifest.name.trim_end_matches(".json").replace("manifest-", "progress/")
}

fn format_sequence_name(manifest: &Manifest, sequence: u64) -> String {
    format!("{}/{sequence:012}.json", format_progress_directory(manifest))
}

impl Location {
    /// Returns false if its sequence number exists.
    pub async fn create_manifest(&self, manifest: &Manifest) -> Result<bool> {
        self.create_document(&format_sequence_name(manifest, manifest.sequence), manifest).await
    }

    /// Returns the sequence numbers from `min_sequence` on, in ascending order. That bounds the listing of a destination
    /// that denies deletes.
    async fn list_sequences(&self, share: &Manifest, min_sequence: u64) -> Result<Vec<u64>> {
        let directory = format_progress_directory(share);
        let names = if self.directory.is_some() {
            self.list_names(&directory).await?
        } else {
            let offset = format_sequence_name(share, min_sequence.saturating_sub(1)).into();
            let objects = self.store.list_with_offset(Some(&Path::from(&*directory)), &offset);
            let names = objects.map_ok(|object| object.location.filename().unwrap_or_default().to_owned());
            names.try_collect().await.with_context(|| format!("cannot list {directory}"))?
        };
        let sequences = names.iter().filter_map(|name| name.strip_suffix(".json")?.parse().ok());
        let mut sequences = Vec::from_iter(sequences.filter(|&sequence| sequence >= min_sequence));
        sequences.sort_unstable();
        Ok(sequences)
    }

    /// Returns the manifest with the highest sequence number of the share of `share`, unless that is below `min_sequence`.
    pub async fn read_latest_manifest(
        &self,
        share: &Manifest,
        min_sequence: u64,
    ) -> Result<Option<Manifest>> {
        let mut missing_sequence = None;
        while let Some(sequence) = self.list_sequences(share, min_sequence).await?.pop() {
            let name = format_sequence_name(share, sequence);
            match self.read_optional_file(&name).await? {
                Some(bytes) => {
                    let manifest = share.decode_update(&name, &bytes)?;
                    if manifest.sequence != sequence {
                        return Err(
                            describe_damage(&name, format!("its sequence is {}", manifest.sequence)).into()
                        );
                    }
                    return Ok(Some(manifest));
                }
                None if missing_sequence == Some(sequence) => {
                    return Err(describe_damage(&name, "it is missing").into());
                }
                // A successor has replaced it.
                None => missing_sequence = Some(sequence),
            }
        }
        Ok(None)
    }

    /// Replaces `manifest`, which has no progress, with the stored one. Returns the damage that may hide later progress.
    pub(super) async fn load_manifest(&self, manifest: &mut Manifest) -> Result<Option<Error>> {
        let bytes = self.read_optional_file(&manifest.name).await?;
        let copy = bytes.map(|bytes| anyhow::Ok(manifest.decode_update(&manifest.name, &bytes)?)).transpose();
        let (copy, copy_damage) =
            separate_damage(copy)?.map_or_else(|damage| (None, Some(damage)), |copy| (copy, None));
        let min_sequence = copy.as_ref().map_or(0, |copy| copy.sequence);
        let damage = match separate_damage(self.read_latest_manifest(manifest, min_sequence).await)? {
            Ok(Some(latest)) => {
                *manifest = latest;
                if let Some(copy) = copy.filter(|copy| copy.sequence == 0) {
                    manifest.merge_unsequenced(copy);
                }
                return Ok(None);
            }
            Ok(None) if min_sequence > 0 => Some(describe_damage(
                &format_sequence_name(manifest, min_sequence),
                "it is missing, and has no successor",
            )),
            Ok(None) => copy_damage,
            Err(damage) => Some(damage),
        };
        if let Some(copy) = copy {
            *manifest = copy;
        }
        Ok(damage)
    }

    /// Copies the stored `manifest`, and deletes its predecessors from `min_sequence` on. Returns false if it has a successor.
    pub async fn write_checkpoint(&self, manifest: &Manifest, min_sequence: u64) -> Result<bool> {
        let mut sequences = self.list_sequences(manifest, min_sequence).await?;
        if sequences.last() > Some(&manifest.sequence) {
            return Ok(false);
        }
        self.write_file(&manifest.name, encode_document(manifest).into()).await?;
        sequences.retain(|&sequence| sequence < manifest.sequence);
        let paths = Vec::from_iter(
            sequences.into_iter().map(|sequence| Ok(format_sequence_name(manifest, sequence).into())),
        );
        // The deletion of the generation removes what remains, and reports a failure.
        let _ = tokio::time::timeout(DELETE_TIMEOUT, self.delete_files(stream::iter(paths).boxed())).await;
        Ok(true)
    }
}
