//! Runs the same seeded operations on the engine, with its threads and real files, and on RocksDB.

use std::sync::Arc;

use rand::RngExt;
use zonemeta_engine::rocks::RocksEngine;
use zonemeta_engine::{EngineOptions, TieredEngine};
use zonemeta_storage::{Engine, OsFileSystem};

use crate::support::{Traffic, list_rows, run_seeds};

#[test]
fn match_rocksdb_across_flushes_snapshots_and_restarts() {
    run_seeds(6, |random| {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let traffic = Traffic::generate(random);
        for _ in 0..3 {
            let options = EngineOptions::create_miniature(random.random());
            let engine = TieredEngine::open(Arc::new(OsFileSystem), directories[0].path(), options).unwrap();
            let engines: [Arc<dyn Engine>; 2] = [
                Arc::new(engine.start_threads(&Arc::default(), 2).unwrap()),
                Arc::new(RocksEngine::open(directories[1].path(), &Default::default()).unwrap()),
            ];
            let mut snapshots = engines.clone().map(Engine::create_snapshot);
            for _ in 0..1_000 {
                traffic.compare_readers(&*engines[0], &*engines[1], random);
                traffic.compare_readers(&*snapshots[0], &*snapshots[1], random);
                let batches = [(); 2].map(|()| traffic.generate_batch(random));
                engines.iter().for_each(|engine| engine.write(&batches).unwrap());
                match random.random_range(0..200) {
                    0 => engines.iter().for_each(|engine| engine.flush().unwrap()),
                    1 => snapshots = engines.clone().map(Engine::create_snapshot),
                    _ => {}
                }
            }
            engines.iter().for_each(|engine| engine.flush().unwrap());
            assert_eq!(list_rows(&*engines[0]).unwrap(), list_rows(&*engines[1]).unwrap());
        }
    });
}
