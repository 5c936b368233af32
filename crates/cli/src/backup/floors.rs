//! Keeps the versions of a restored bucket above all that its source has assigned.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use zonemeta_client::Options;
use zonemeta_protocol::{ClusterId, Error, RecoveryEpoch};
use zonemeta_provisioning::Inventory;

use crate::catalog::list_entries;
use crate::epochs::{advance_epoch, fetch_epoch, wait_for_shards};
use crate::output::print_notice;
use crate::session::Session;

/// Without `--source-inventory`, an import allows for this many epochs that the source has taken since the export.
const ASSUMED_EPOCH_COUNT: u8 = 7;

#[derive(Clone, Default, clap::Args)]
pub struct SourceArguments {
    /// The latest inventory.toml of the source cluster, with its recovery epoch and its released garbage holds
    #[arg(long, value_name = "FILE")]
    source_inventory: Option<PathBuf>,
    /// State that the source cluster has since taken at most seven recovery epochs, and has not released the garbage hold
    #[arg(long, conflicts_with = "source_inventory")]
    pub without_source_inventory: bool,
}

/// The cluster that an export was read from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Source {
    #[serde(with = "zonemeta_server::quoted_id")]
    pub cluster_id: ClusterId,
    /// Where the export found that cluster's inventory.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub inventory: Option<String>,
}

impl Source {
    pub fn new(cluster_id: ClusterId) -> Source {
        Source { cluster_id, inventory: None }
    }

    pub async fn fetch(session: &Session) -> Result<Source> {
        let path = std::path::absolute(&session.inventory_path)?;
        let mut source = Source::new(session.fetch_cluster_id().await?);
        source.inventory = source.find_inventory(&path).and(path.to_str().map(str::to_owned));
        Ok(source)
    }

    /// Returns `None` unless `path` is an inventory of this cluster.
    fn find_inventory(&self, path: &Path) -> Option<Inventory> {
        let inventory = path.is_file().then(|| Inventory::load(path))?.ok()?;
        (inventory.cluster_id == self.cluster_id).then_some(inventory)
    }

    /// Returns this cluster with the path of `--source-inventory`, if that is set.
    pub fn apply_arguments(&self, arguments: &SourceArguments) -> Result<Source> {
        let path = arguments.source_inventory.as_deref().map(std::path::absolute).transpose()?;
        let inventory = path.and_then(|path| path.to_str().map(str::to_owned));
        Ok(Source { inventory: inventory.or(self.inventory.clone()), ..*self })
    }

    /// Reads every inventory of this cluster that the command knows.
    pub fn load_inventories(&self, session: &Session, arguments: &SourceArguments) -> Result<Vec<Inventory>> {
        let named = arguments.source_inventory.as_deref().map(Inventory::load).transpose()?;
        let paths = self.inventory.iter().map(Path::new).chain([&*session.inventory_path]);
        let named = named.filter(|inventory| inventory.cluster_id == self.cluster_id);
        Ok(paths.filter_map(|path| self.find_inventory(path)).chain(named).collect())
    }
}

/// Returns the `version_floor` of an export: the first version after the cluster's epoch.
pub async fn fetch_export_floor(session: &Session, options: Options) -> Result<u64> {
    let epoch = match fetch_epoch(&session.client).await? {
        Some(epoch) => epoch,
        None => {
            let entries = list_entries(&session.client, options).await?;
            RecoveryEpoch::find_latest(&crate::recover::fetch_map(session).await?, &entries)
        }
    };
    Ok(epoch.get_versions().end() + 1)
}

/// Chooses the floors of an import's buckets, and moves the target to the epochs that its lines need.
pub struct ImportFloors {
    session: Session,
    source_inventory: Option<Inventory>,
    /// Whether zonemeta has written the file.
    has_header: bool,
    source: Option<Source>,
    /// The target is known to accept floors and revisions up to this one, or to have no epochs.
    accepted_floor: u64,
    /// Whether the operator has stated that [`ASSUMED_EPOCH_COUNT`] covers the source.
    is_assumption_accepted: bool,
}

impl ImportFloors {
    pub fn new(session: &Session, arguments: &SourceArguments) -> Result<ImportFloors> {
        Ok(ImportFloors {
            session: session.clone(),
            source_inventory: arguments.source_inventory.as_deref().map(Inventory::load).transpose()?,
            has_header: false,
            source: None,
            accepted_floor: RecoveryEpoch::default().get_max_floor(),
            is_assumption_accepted: arguments.without_source_inventory,
        })
    }

    pub fn record_header(&mut self, source: Option<&Source>) -> Result<()> {
        if let (Some(inventory), Some(source)) = (&self.source_inventory, source) {
            ensure!(
                inventory.cluster_id == source.cluster_id,
                "--source-inventory is for cluster {}; expected cluster {}, which the file was exported from",
                inventory.cluster_id,
                source.cluster_id
            );
        }
        (self.has_header, self.source) = (true, source.cloned());
        Ok(())
    }

    /// Returns the floor for a new bucket whose line has `file_floor`. The target accepts it.
    pub async fn prepare_floor(&mut self, file_floor: u64) -> Result<u64> {
        let source_epoch = self.find_source_epoch(file_floor).await?;
        let floor = source_epoch.map_or(0, |epoch| epoch.get_versions().end() + 1).max(file_floor);
        self.accept_floor("the version_floor above the source's versions", floor).await?;
        Ok(floor)
    }

    /// Whether every bucket of the target assigns versions above `floor`, a result of [`ImportFloors::prepare_floor`].
    pub fn is_floor_passed(&self, floor: u64) -> bool {
        self.accepted_floor < u64::MAX
            && floor <= *RecoveryEpoch::from_version(self.accepted_floor).get_versions().start()
    }

    /// Whether [`ImportFloors::prepare_revision`] must precede the import of `revision`. One wrong number in a file
    /// without a header must not use up the cluster's epochs, so the shard refuses it.
    pub fn needs_later_epoch(&self, revision: u64) -> bool {
        self.compute_revision_floor(revision) > self.accepted_floor && self.has_header
    }

    pub async fn prepare_revision(&mut self, revision: u64) -> Result<()> {
        self.accept_floor("revision", self.compute_revision_floor(revision)).await
    }

    /// An export of 0.3.0 names no source, and its `version_floor` ignores the epoch. Only its revisions show that.
    fn compute_revision_floor(&self, revision: u64) -> u64 {
        if self.source.is_some() || !self.is_assumption_accepted {
            return revision;
        }
        let assumed_epoch =
            RecoveryEpoch(RecoveryEpoch::from_version(revision).0.saturating_add(ASSUMED_EPOCH_COUNT));
        assumed_epoch.get_versions().end() + 1
    }

    /// Returns the latest epoch that the source can have reached by now, unless `file_floor` covers it.
    pub async fn find_source_epoch(&mut self, file_floor: u64) -> Result<Option<RecoveryEpoch>> {
        let named_epoch = self.source_inventory.as_ref().map(|inventory| inventory.epoch);
        if !self.has_header {
            return Ok(named_epoch);
        }
        let export_epoch = RecoveryEpoch::from_version(file_floor.saturating_sub(1));
        let mut recorded_epoch = None;
        if let Some(source) = &self.source {
            if let Some(epoch) = named_epoch {
                ensure!(
                    epoch >= export_epoch,
                    "--source-inventory has epoch {epoch} and the source has reached {export_epoch}; expected the latest inventory"
                );
            }
            // In the source itself, a new bucket is above every earlier one of its name.
            if named_epoch.is_some() || source.cluster_id == self.session.fetch_cluster_id().await? {
                return Ok(named_epoch);
            }
            // That file may be an old copy by now, so it can only raise the floor.
            recorded_epoch = source
                .inventory
                .as_ref()
                .and_then(|path| Some(source.find_inventory(Path::new(path))?.epoch));
        }
        let assumed_epoch = RecoveryEpoch(export_epoch.0.saturating_add(ASSUMED_EPOCH_COUNT));
        if named_epoch.is_none() && !self.is_assumption_accepted {
            let path = self.source.as_ref().and_then(|source| source.inventory.as_ref());
            let hint = path.map(|path| format!(" (it was at {path:?})")).unwrap_or_default();
            let message = format!(
                "--source-inventory is required, so that new versions exceed those of the source cluster, and no record \
                 names collected bytes; expected its latest inventory{hint}. If that file is lost, and that cluster has \
                 neither passed recovery epoch {assumed_epoch} nor released the garbage hold, pass --without-source-inventory"
            );
            return Err(Error::invalid_argument(message).into());
        }
        Ok(named_epoch.max(recorded_epoch).max(Some(assumed_epoch)))
    }

    async fn accept_floor(&mut self, parameter: &str, floor: u64) -> Result<()> {
        if floor <= self.accepted_floor {
            return Ok(());
        }
        let Some(mut epoch) = fetch_epoch(&self.session.client).await? else {
            self.accepted_floor = u64::MAX;
            return Ok(());
        };
        let min_epoch = RecoveryEpoch::from_floor(parameter, floor)?;
        if epoch < min_epoch {
            epoch = advance_epoch(&self.session, min_epoch).await?;
            print_notice(format_args!("The cluster has moved to recovery epoch {epoch}."));
        }
        wait_for_shards(&self.session, min_epoch).await?;
        self.accepted_floor = min_epoch.get_max_floor();
        Ok(())
    }
}
