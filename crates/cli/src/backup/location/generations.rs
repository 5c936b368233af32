//! Creates, reads and deletes the generations of a location.

use std::io::ErrorKind;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, future, stream};
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use zonemeta_backup::{
    Backup, Generation, Plan, describe_damage, format_generation_directory, format_plan_name,
};

use super::{Identity, Location, separate_damage};

const CONCURRENT_REQUEST_COUNT: usize = 32;
const DATA_DIRECTORIES: [&str; 2] = ["scan", "changes"];
/// Exists once each of several shares has a manifest. Its content is never read.
const START_MARKER_NAME: &str = "started.json";

#[derive(Serialize, Deserialize)]
pub(super) struct PlanDocument {
    #[serde(flatten)]
    plan: Plan,
    /// Release 0.4.0 omits it.
    pub identity: Option<Identity>,
}

impl Location {
    /// Does nothing if another process has created one.
    pub async fn create_plan(&self, number: u64, plan: Plan, identity: &Identity) -> Result<()> {
        let document = PlanDocument { plan, identity: Some(identity.clone()) };
        self.create_document(&format_plan_name(number), &document).await.map(drop)
    }

    /// Call once every share of the generation `number` has a manifest. A share without one then counts as damaged.
    pub async fn create_start_marker(&self, number: u64) -> Result<()> {
        let name = format!("{}/{START_MARKER_NAME}", format_generation_directory(number));
        self.create_document(&name, &()).await.map(drop)
    }

    pub(super) async fn read_plan(&self, number: u64) -> Result<Option<PlanDocument>> {
        self.read_document(&format_plan_name(number)).await
    }

    pub async fn has_plan(&self, number: u64) -> Result<bool> {
        Ok(self.read_optional_file(&format_plan_name(number)).await?.is_some())
    }

    /// In ascending order.
    pub(super) async fn list_generation_numbers(&self) -> Result<Vec<u64>> {
        let mut numbers =
            Vec::from_iter(self.list_names("").await?.iter().filter_map(|name| name.parse().ok()));
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// Reads the manifests of the shares whose index `is_selected`. The others appear to have no progress.
    pub async fn read_generation(
        &self,
        number: u64,
        is_selected: impl Fn(usize) -> bool,
    ) -> Result<Option<Generation>> {
        // The plan precedes every other file, and a manifest precedes the data files, so the listing must come first.
        let names = self.list_names(&format_generation_directory(number)).await?;
        let build_damaged =
            |damage| Generation { damage: Some(damage), ..Generation::new(number, Plan::default()) };
        let mut generation = match separate_damage(self.read_plan(number).await)? {
            Ok(Some(document)) => Generation::new(number, document.plan),
            Ok(None) if names.is_empty() => return Ok(None),
            Ok(None) => {
                return Ok(Some(build_damaged(describe_damage(&format_plan_name(number), "it is missing"))));
            }
            Err(damage) => return Ok(Some(build_damaged(damage))),
        };
        let manifests = generation.manifests.iter_mut().enumerate().filter(|(index, _)| is_selected(*index));
        let reads = stream::iter(manifests).map(|(_, manifest)| self.load_manifest(manifest));
        let damages: Vec<_> = reads.buffered(CONCURRENT_REQUEST_COUNT).try_collect().await?;
        let has_lost_manifests = damages.len() == generation.manifests.len()
            && generation.manifests.iter().all(|manifest| !manifest.is_started())
            && names.iter().any(|name| DATA_DIRECTORIES.contains(&&name[..]));
        let expects_manifests = has_lost_manifests || names.iter().any(|name| name == START_MARKER_NAME);
        generation.damage = damages.into_iter().flatten().next().or_else(|| {
            let mut manifests = generation.manifests.iter().enumerate();
            let (_, manifest) = manifests.find(|(index, manifest)| {
                expects_manifests && is_selected(*index) && !manifest.is_started()
            })?;
            Some(describe_damage(&manifest.name, "it is missing"))
        });
        Ok(Some(generation))
    }

    pub async fn read_backup(&self) -> Result<Backup> {
        self.read_shares(|_| true).await
    }

    /// Like [`Self::read_generation`], for all generations.
    pub async fn read_shares(&self, is_selected: impl Fn(usize) -> bool) -> Result<Backup> {
        // A generation is continued only by what its manifests held before the next plan, so the later one is read first.
        let mut generations = Vec::new();
        for number in self.list_generation_numbers().await?.into_iter().rev() {
            generations.extend(self.read_generation(number, &is_selected).await?);
        }
        generations.reverse();
        Ok(Backup { generations })
    }

    /// Deletes the manifests first, so that none names a deleted file, and the plan last, so that a rerun continues.
    pub async fn delete_generation(&self, generation: &Generation) -> Result<()> {
        let (directory, plan) =
            (format_generation_directory(generation.number), format_plan_name(generation.number));
        let result = async {
            let copies =
                Vec::from_iter(generation.manifests.iter().map(|manifest| Ok(Path::from(&*manifest.name))));
            self.delete_files(stream::iter(copies).boxed()).await?;
            for name in ["progress"].into_iter().chain(DATA_DIRECTORIES) {
                self.delete_directory(&format!("{directory}/{name}")).await?;
            }
            self.delete_files(stream::once(future::ok(plan.into())).boxed()).await?;
            self.delete_directory(&directory).await
        };
        result.await.with_context(|| format!("cannot delete the expired files in {directory}"))
    }

    pub async fn delete_scan(&self, number: u64) -> Result<()> {
        let directory = format!("{}/scan", format_generation_directory(number));
        self.delete_directory(&directory)
            .await
            .with_context(|| format!("cannot delete the expired files in {directory}"))
    }

    async fn delete_directory(&self, directory: &str) -> Result<()> {
        let Some(root) = &self.directory else {
            let objects = self.store.list(Some(&directory.into()));
            return self.delete_files(objects.map_ok(|object| object.location).boxed()).await;
        };
        // `object_store` lists no file of an unfinished write.
        match tokio::fs::remove_dir_all(root.join(directory)).await {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => Ok(result?),
        }
    }
}
