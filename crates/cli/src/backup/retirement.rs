//! Records `admin holds retire-source` in the source's inventory. The restored cluster then collects bytes that the source's
//! backups and exports name, so neither the source nor a third cluster may rely on their holds.

use std::fs;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use zonemeta_protocol::{ClusterId, ERA_SHIFT};
use zonemeta_provisioning::{Inventory, LockedInventory};

use super::floors::Source;
use crate::output::print_notice;
use crate::session::Session;

/// Has the form of the last possible `recovery` hold, whose release counts as that of all earlier holds.
pub const RETIREMENT_HOLD_ID: u64 = (1 << 53) - (1 << ERA_SHIFT);
const LIST_EXTENSION: &str = "sources.jsonl";

/// Returns the file with one [`Source`] per line, or `None` if the session has no inventory of its cluster. It is separate
/// from the inventory, because earlier releases refuse an unknown field there.
async fn find_list_path(session: &Session) -> Result<Option<PathBuf>> {
    let path = &session.inventory_path;
    let is_own = is_inventory_of(path, session.fetch_cluster_id().await?);
    Ok(is_own.then(|| path.with_extension(LIST_EXTENSION)))
}

/// Returns `sources`, and every cluster that one of them was restored from in turn. The records of all name the same bytes.
fn add_indirect_sources(mut sources: Vec<Source>) -> Result<Vec<Source>> {
    let mut index = 0;
    while let Some(source) = sources.get(index) {
        let path = find_inventory_path(source).map(|path| path.with_extension(LIST_EXTENSION));
        for earlier in path.as_deref().map(read_sources).transpose()?.unwrap_or_default() {
            if !sources.contains(&earlier) {
                sources.push(earlier);
            }
        }
        index += 1;
    }
    Ok(sources)
}

fn find_inventory_path(source: &Source) -> Option<&Path> {
    source.inventory.as_deref().map(Path::new).filter(|path| is_inventory_of(path, source.cluster_id))
}

fn is_inventory_of(path: &Path, cluster_id: ClusterId) -> bool {
    Inventory::load(path).is_ok_and(|inventory| inventory.cluster_id == cluster_id)
}

/// Skips a line that a crash has torn.
fn read_sources(path: &Path) -> Result<Vec<Source>> {
    let text = match fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
        result => result.with_context(|| format!("cannot read {path:?}"))?,
    };
    Ok(text.lines().filter_map(|line| serde_json::from_str(line).ok()).collect())
}

/// Lets [`record_retirement`] find the inventories of `source` and of its own sources.
pub async fn record_source(session: &Session, source: &Source) -> Result<()> {
    let Some(path) = find_list_path(session).await? else { return Ok(()) };
    let append_lines = || {
        let listed_sources = read_sources(&path)?;
        for source in add_indirect_sources(vec![source.clone()])?
            .iter()
            .filter(|source| !listed_sources.contains(source))
        {
            let mut file = fs::File::options().append(true).create(true).open(&path)?;
            file.write_all(format!("\n{}\n", serde_json::to_string(source)?).as_bytes())?;
            file.sync_all()?;
        }
        anyhow::Ok(())
    };
    // A read-only directory must not prevent a restore. `record_retirement` reports the consequence.
    if let Err(error) = append_lines() {
        print_notice(format_args!("Cannot record the source's inventory in {path:?}: {error:#}"));
    }
    Ok(())
}

/// Call before the release of the restores' holds. An inventory that is lost or read-only is reported, and blocks nothing.
pub async fn record_retirement(session: &Session) -> Result<()> {
    let mut sources =
        find_list_path(session).await?.as_deref().map(read_sources).transpose()?.unwrap_or_default();
    // This cluster can be the source of its source.
    let cluster_id = session.fetch_cluster_id().await?;
    sources.retain(|source| source.cluster_id != cluster_id);
    let update_inventory = |source: &Source| {
        LockedInventory::open(find_inventory_path(source).context("the file is missing")?)?.update(|next| {
            next.released_hold_ids.insert(RETIREMENT_HOLD_ID);
            Ok(())
        })
    };
    let mut is_recorded = !sources.is_empty();
    for source in &sources {
        if let Err(error) = update_inventory(source) {
            print_notice(format_args!(
                "Cannot update the inventory of cluster {}: {error:#}",
                source.cluster_id
            ));
            is_recorded = false;
        } else {
            print_notice(format_args!("The inventory of cluster {} lists it as retired.", source.cluster_id));
        }
    }
    if !is_recorded {
        print_notice(
            "The source's inventory does not record this, so restore none of its backups or exports again.",
        );
    }
    Ok(())
}
