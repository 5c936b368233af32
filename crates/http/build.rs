//! Generates the gRPC messages and client, and the descriptors for reflection.

use std::path::PathBuf;

const PROTO_DIRECTORY: &str = "../../proto";

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed={PROTO_DIRECTORY}");
    let mut compiler = protox::Compiler::new([PROTO_DIRECTORY])?;
    compiler.include_imports(true).open_file("zonemeta/v1/metadata.proto")?;
    let output_directory = PathBuf::from(std::env::var("OUT_DIR")?);
    std::fs::write(output_directory.join("descriptors.bin"), compiler.encode_file_descriptor_set())?;
    let builder = tonic_prost_build::configure().build_server(false).build_transport(false).btree_map(".");
    Ok(builder.compile_fds(compiler.file_descriptor_set())?)
}
