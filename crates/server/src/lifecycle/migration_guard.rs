//! Refuses to migrate a data directory while its cluster still runs at the old version, because there is no way back.

use anyhow::bail;
use futures_util::{StreamExt, stream};
use zonemeta_node::find_unmigrated_map;
use zonemeta_protocol::{Hello, MIN_WIRE_VERSION, NodeInfo};
use zonemeta_storage::OsFileSystem;
use zonemeta_transport::{DialOptions, TlsContext, TransportError, dial};

use crate::NodeConfig;
use crate::lifecycle::process::build_runtime;

const MAX_CONCURRENT_DIALS: usize = 256;

/// Writes nothing. It cannot see an unreachable node, whose connections are refused later.
pub(crate) fn verify_cluster_is_stopped(config: &NodeConfig, tls: Option<&TlsContext>) -> anyhow::Result<()> {
    let Some(map) = find_unmigrated_map(&OsFileSystem, &config.data_directory) else { return Ok(()) };
    let options = DialOptions { tls: tls.cloned(), ..DialOptions::default() };
    let hello = Hello::new(Some(map.cluster_id), None);
    let find_old_node = async |node: &NodeInfo| {
        let address =
            &config.nodes.iter().find(|configured| configured.id == node.id).unwrap_or(node).address;
        let is_old = match dial(address, &hello, &options).await {
            Ok(connection) => connection.remote_hello.is_unmigrated_member(),
            Err(error) => matches!(error, TransportError::WireVersion(_)),
        };
        is_old.then_some(node.id)
    };
    let dials = stream::iter(&map.nodes).map(find_old_node).buffer_unordered(MAX_CONCURRENT_DIALS);
    if let Some(node_id) = build_runtime()?.block_on(dials.collect::<Vec<_>>()).into_iter().flatten().min() {
        bail!(
            "node {node_id} runs below cluster version {MIN_WIRE_VERSION}, which a rolling upgrade requires; \
             data_directory is unchanged. Either stop all nodes before you start this release, or install release 0.3.0 \
             and run `zonemeta admin upgrade` first"
        );
    }
    Ok(())
}
