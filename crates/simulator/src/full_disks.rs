//! A last phase of some runs: puts fill small disks, all nodes restart, and deletes free the space again.
//! No node may meet an I/O error.

use zonemeta_protocol::{
    Condition, DeleteObject, ErrorCode, GarbageEntry, Location, ObjectContent, Operation, PutObject,
};

use crate::process::StopKind;
use crate::time::{Nanos, SECOND};
use crate::world::{CheckResult, World};

const BUCKET: &str = "filler";
/// What each disk has free at the start of the phase.
const FREE_SIZES_BYTES: [u64; 2] = [3 << 20, 6 << 20];
const PUT_BYTES: usize = 16 << 10;
const MAX_KEY_COUNT: usize = 10_000;
const RECLAIM_TIMEOUT: Nanos = 20 * SECOND;

impl World {
    pub fn run_full_disk_phase(&mut self) -> CheckResult {
        if !self.random.draw_bool(0.03) {
            return Ok(());
        }
        self.faults.add_count("final_full_disks", 1);
        let free_bytes = self.random.choose_item(&FREE_SIZES_BYTES);
        self.scenario.small_disk_bytes = Some(free_bytes);
        self.restart_all_nodes()?;
        for (node, machine) in self.machines.iter().enumerate() {
            machine.disk.fs.set_capacity(self.measure_used_bytes(node)? + free_bytes);
        }
        let creation = self.generate_bucket_creation(BUCKET);
        let _exists = self.execute_operation(creation)?;
        let mut key_count = 0;
        while self.try_large_put(key_count)? {
            key_count += 1;
            if key_count == MAX_KEY_COUNT {
                return Err(format!("{key_count} puts did not fill a disk"));
            }
        }
        self.restart_all_nodes()?;
        for key in (0..key_count).step_by(2).map(|index| index.to_string()) {
            self.fetch_output(Operation::GetObject { bucket: BUCKET.into(), key: key.clone() })?;
            let delete =
                DeleteObject { bucket: BUCKET.into(), key, condition: Condition::None, request_id: None };
            self.wait_for_space(|world| world.try_write(Operation::DeleteObject(delete.clone())))?;
        }
        (0..key_count / 4).try_for_each(|index| self.wait_for_space(|world| world.try_large_put(2 * index)))
    }

    /// Returns locations that do not compress, with about `size_bytes` in all.
    pub fn generate_large_locations(&mut self, size_bytes: usize) -> Vec<Location> {
        let generate_location = |_| {
            let blob_id: Vec<u8> = (0..8).flat_map(|_| self.random.draw_seed().to_le_bytes()).collect();
            Location { blob_id: blob_id[..].into(), ..Location::default() }
        };
        (0..size_bytes / 64).map(generate_location).collect()
    }

    fn restart_all_nodes(&mut self) -> CheckResult {
        (0..self.machines.len()).for_each(|node| self.kill_process(node, StopKind::Crash, self.get_time()));
        self.wait_for_recovery()
    }

    fn try_large_put(&mut self, key_index: usize) -> Result<bool, String> {
        let content =
            ObjectContent { locations: self.generate_large_locations(PUT_BYTES), ..Default::default() };
        let (bucket, key) = (BUCKET.into(), key_index.to_string());
        self.try_write(Operation::PutObject(PutObject {
            bucket,
            key,
            content,
            condition: Condition::None,
            request_id: None,
        }))
    }

    /// Returns whether the disks had room.
    fn try_write(&mut self, write: Operation) -> Result<bool, String> {
        match self.execute_operation(write)? {
            Err(error) if error.code != ErrorCode::InsufficientStorage => {
                Err(format!("a write to small disks returned {error}"))
            }
            result => Ok(result.is_ok()),
        }
    }

    pub fn acknowledge_entries(&mut self, bucket: &str, entries: Vec<GarbageEntry>) -> CheckResult {
        let garbage_ids: Vec<_> = entries.into_iter().map(|entry| entry.garbage_id).collect();
        if !garbage_ids.is_empty() {
            self.fetch_output(Operation::AcknowledgeGarbage { bucket: bucket.into(), garbage_ids })?;
        }
        Ok(())
    }

    /// Repeats `try_write` until it succeeds, and acknowledges the garbage meanwhile.
    fn wait_for_space(&mut self, try_write: impl Fn(&mut World) -> Result<bool, String>) -> CheckResult {
        let deadline = self.get_time() + RECLAIM_TIMEOUT;
        while !try_write(self)? {
            if self.get_time() > deadline {
                return Err("deletes and garbage acknowledgements freed no disk space".into());
            }
            let entries = self.fetch_garbage(BUCKET)?;
            self.acknowledge_entries(BUCKET, entries)?;
            self.run_until(self.get_time() + SECOND, |_| false)?;
        }
        Ok(())
    }
}
