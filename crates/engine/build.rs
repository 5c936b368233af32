//! Compiles `src/paced_environment.cc` against the headers of the RocksDB that is linked.

fn main() {
    let source = "src/paced_environment.cc";
    let rocksdb_directory =
        std::env::var("DEP_ROCKSDB_CARGO_MANIFEST_DIR").expect("librocksdb-sys exports its directory");
    println!("cargo::rerun-if-changed={source}");
    cc::Build::new()
        .cpp(true)
        .std("c++20")
        .define("NDEBUG", "1")
        .flag(format!("-isystem{rocksdb_directory}/rocksdb/include"))
        .file(source)
        .compile("paced_environment");
}
