//! Crashes at every file system operation of append, rotation, recycling, release and recovery.

use super::*;

#[derive(Default)]
struct Model {
    /// Acknowledged, or returned by a recovery.
    batches: Vec<Vec<Bytes>>,
    /// Failed appends of the next sequence.
    attempts: Vec<Vec<Bytes>>,
    retained_sequence: u64,
}

impl Model {
    /// Recovers and checks the log, then appends until it has `batch_count` batches or an operation fails.
    fn run_process(&mut self, fs: &MemoryFileSystem, batch_count: usize) -> StorageResult<()> {
        let (mut log, records) = open_log(fs)?;
        if log.get_position().sequence > self.batches.len() as u64 {
            let batch = self.attempts.drain(..).find(|batch| records.ends_with(batch));
            self.batches.push(batch.expect("an unacknowledged batch equals one of its attempts"));
        }
        assert_eq!(log.get_position().sequence, self.batches.len() as u64);
        assert_suffix(&records, &self.batches, self.retained_sequence);
        while self.batches.len() < batch_count {
            let sequence = self.batches.len() as u64 + 1;
            // The first release frees more segments than are kept for recycling.
            if sequence >= 30 && sequence.is_multiple_of(5) {
                self.retained_sequence = sequence - sequence % 3;
                log.release_before(self.retained_sequence)?;
            }
            let batch = generate_batch(sequence, self.attempts.len() as u64);
            self.attempts.push(batch.clone());
            log.append(&batch)?;
            self.attempts.clear();
            self.batches.push(batch);
        }
        Ok(())
    }

    /// Returns whether the process crashed.
    fn run_until_crash(&mut self, fs: &MemoryFileSystem, operation_count: u64, batch_count: usize) -> bool {
        fs.fail_after(Some(operation_count));
        let result = self.run_process(fs, batch_count);
        fs.fail_after(None);
        assert!(matches!(result, Ok(()) | Err(zonemeta_storage::StorageError::Io(_))), "{result:?}");
        result.is_err()
    }
}

#[test]
fn preserve_batches_after_crash_at_every_operation() {
    for seed in 0..4 {
        for operation_count in 0.. {
            let (fs, mut model) = (MemoryFileSystem::new(seed << 32 | operation_count), Model::default());
            if !model.run_until_crash(&fs, operation_count, 45) {
                assert!(operation_count > 150, "only {operation_count} operations ran");
                break;
            }
            // What a recovery returns from unsynced data must survive a later power loss.
            if seed % 2 == 0 {
                model.run_process(&fs, 0).unwrap();
            }
            fs.simulate_power_loss();
            model.run_process(&fs, 50).unwrap();
            fs.simulate_power_loss();
            model.run_process(&fs, 0).unwrap();
        }
    }
}

#[test]
fn preserve_batches_after_repeated_crashes_during_recovery_and_append() {
    for seed in 0..20 {
        let (fs, mut model) = (MemoryFileSystem::new(seed), Model::default());
        let mut random = SmallRng::seed_from_u64(seed);
        while model.run_until_crash(&fs, random.random_range(0..fs.list_files().len() as u64 + 14), 80) {
            if random.random() {
                fs.simulate_power_loss();
            }
        }
        model.run_process(&fs, 0).unwrap();
        assert_eq!(model.batches.len(), 80);
    }
}
