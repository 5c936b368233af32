//! Records which objects the disks of `--disk-dir` hold, so that later runs skip their preload.

use std::io::ErrorKind;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::Run;
use crate::schedule::Schedule;

const STORED_OBJECTS_FILE: &str = "objects.json";

#[derive(Serialize, Deserialize)]
struct StoredObjects {
    run_count: usize,
    preload: Preload,
    /// By group, the indexes of the objects that were created and not expired.
    object_indexes: Vec<Range<u64>>,
}

/// Determines the preloaded keys.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Preload {
    seed: u64,
    node_count: usize,
    /// The name, key template, bucket count and object count of each group.
    groups: Vec<(String, String, usize, u64)>,
}

impl Run<'_> {
    fn describe_preload(&self) -> Preload {
        let groups = self.datasets.iter().map(|dataset| {
            let (name, key_template) = (dataset.group.name.clone(), dataset.group.key_template.clone());
            (name, key_template, dataset.bucket_names.len(), dataset.preload_count)
        });
        Preload { seed: self.plan.workload.seed, node_count: self.plan.node_count, groups: groups.collect() }
    }

    /// Continues after the objects of the earlier runs on the same disks, if there were any.
    pub(super) fn load_stored_objects(&mut self, disk_directory: &Path) -> Result<()> {
        let path = disk_directory.join(STORED_OBJECTS_FILE);
        let stored: StoredObjects = match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            result => serde_json::from_slice(&result?).with_context(|| format!("cannot parse {path:?}"))?,
        };
        let preload = self.describe_preload();
        ensure!(stored.preload == preload, "--disk-dir holds {:?}; expected {preload:?}", stored.preload);
        for (dataset, indexes) in self.datasets.iter_mut().zip(stored.object_indexes) {
            dataset.initial_indexes = indexes;
        }
        (self.run_index, self.probe_keys.run_index) = (stored.run_count, stored.run_count);
        Ok(())
    }

    /// Includes the whole schedule in advance, so that the file covers every key of an interrupted run.
    pub(super) fn save_stored_objects(&self, disk_directory: &Path) -> Result<()> {
        let schedule = Schedule::new(&self.plan.workload, &self.datasets, self.plan.node_count);
        let stored = StoredObjects {
            run_count: self.run_index + 1,
            preload: self.describe_preload(),
            object_indexes: schedule.compute_final_indexes(),
        };
        let path = disk_directory.join(STORED_OBJECTS_FILE);
        std::fs::write(&path, serde_json::to_vec(&stored)?).with_context(|| format!("cannot write {path:?}"))
    }
}
