//! Has its own process, because it lowers `RLIMIT_NOFILE`.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use zonemeta_storage::{FileSystem, OsFileSystem};

#[test]
fn read_and_write_with_more_readers_than_descriptors() {
    setrlimit(Resource::Nofile, Rlimit { current: Some(128), ..getrlimit(Resource::Nofile) }).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let create_reader = |index: u8| {
        let path = directory.path().join(index.to_string());
        OsFileSystem.open_file(&path).unwrap().write_at(0, &[0, index]).unwrap();
        (index, OsFileSystem.open_reader(&path).unwrap())
    };
    for (index, reader) in &Vec::from_iter((0..=255).map(create_reader)) {
        let mut buffer = [0];
        reader.read_at(1, &mut buffer).unwrap();
        assert_eq!((buffer, reader.get_length().unwrap()), ([*index], 2));
    }
}
