//! Tests of real node processes on loopback sockets.

mod bad_input;
mod cluster;
mod configuration;
mod connections;
mod fuzzing;
mod lifecycle;
mod overload;
mod roles;
mod tls;

/// Each node of a test cluster is this executable, running only this function.
#[test]
#[ignore = "the entry point of the node processes that the other tests start"]
fn run_node_process() {
    let Some(path) = std::env::var_os(cluster::CONFIG_VARIABLE) else { return };
    tracing_subscriber::fmt().with_writer(std::io::stderr).with_ansi(false).init();
    zonemeta_server::run_node(zonemeta_server::NodeConfig::load(path.as_ref()).unwrap()).unwrap();
}
