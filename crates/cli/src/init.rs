//! `zonemeta admin init` and `zonemeta admin renew`.

use std::net::Ipv6Addr;
use std::path::PathBuf;

use anyhow::Result;
use zonemeta_provisioning::{GeneratedCluster, HostSpec, generate_cluster};

use crate::dev::DEFAULT_PORT;
use crate::output::{format_table_with_header, print_json, print_line, quote_shell_word};

#[derive(clap::Args)]
pub struct InitArguments {
    /// Where to write the generated files
    #[arg(long, value_name = "DIR")]
    output_dir: PathBuf,
    /// One per node, in exactly three zones. PORT defaults to 7400, and HTTPS uses PORT + 1
    #[arg(value_name = "ZONE=HOST[:PORT]", value_parser = parse_host, required = true)]
    hosts: Vec<HostSpec>,
}

#[derive(clap::Args)]
pub struct RenewArguments {
    /// The output directory of `zonemeta admin init`
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// Leave DIR as it is, and write a copy with a new CA and new keys
    #[arg(long, value_name = "NEW_DIR")]
    new_ca: Option<PathBuf>,
}

pub fn initialize_cluster(arguments: &InitArguments, is_json: bool) -> Result<()> {
    let cluster = generate_cluster(&arguments.hosts, &arguments.output_dir)?;
    if is_json {
        let GeneratedCluster { node_configs, client_directories } = cluster;
        return print_json(
            &serde_json::json!({ "node_configs": node_configs, "client_directories": client_directories }),
        );
    }
    let rows = arguments.hosts.iter().zip(&cluster.node_configs).map(|(host, config_path)| {
        [host.zone.clone(), host.format_address(), config_path.display().to_string()]
    });
    let credentials: Vec<_> = cluster.client_directories.iter().map(|path| path.to_string_lossy()).collect();
    print_line(format_args!(
        "{}\n\nClient credentials: {}\n\n\
         Copy the directory of each configuration to its host, and run there:\n\n  \
         zonemeta node --config node.toml\n\nThen create the cluster, and check it:\n\n  \
         zonemeta --credentials {administrator} admin bootstrap\n  \
         zonemeta --endpoint {} --credentials {administrator} status",
        format_table_with_header(["ZONE", "ADDRESS", "CONFIGURATION"], rows),
        credentials.join(", "),
        quote_shell_word(&arguments.hosts[0].format_address()),
        administrator = quote_shell_word(&credentials[0]),
    ))
}

pub fn renew_certificates(arguments: &RenewArguments, is_json: bool) -> Result<()> {
    let (certificate_count, next_step) = match &arguments.new_ca {
        None => {
            (zonemeta_provisioning::renew_certificates(&arguments.directory)?, "Copy them to their hosts")
        }
        Some(output_directory) => (
            zonemeta_provisioning::replace_authority(&arguments.directory, output_directory)?,
            "Append the new ca.pem to every existing one before you install them",
        ),
    };
    if is_json {
        return print_json(&serde_json::json!({ "certificate_count": certificate_count }));
    }
    print_line(format_args!(
        "Renewed {certificate_count} certificates. {next_step}; nodes reload them without a restart."
    ))
}

pub fn parse_host(text: &str) -> Result<HostSpec, String> {
    let (zone, address) = text.split_once('=').ok_or("expected ZONE=HOST[:PORT]")?;
    if address.parse::<Ipv6Addr>().is_ok() {
        return Err(format!("expected an IPv6 address in brackets: {zone}=[{address}]"));
    }
    let (host, port) = match address.rsplit_once(':').filter(|_| !address.ends_with(']')) {
        None => (address, DEFAULT_PORT),
        Some((host, port)) => match port.parse() {
            Ok(port) if (1..u16::MAX).contains(&port) => (host, port),
            _ => return Err(format!("PORT is {port:?}; expected 1 to {}", u16::MAX - 1)),
        },
    };
    Ok(HostSpec {
        host: host.trim_matches(['[', ']']).to_owned(),
        zone: zone.to_owned(),
        port,
        http_port: port + 1,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_hosts_with_optional_port() {
        for (text, expected) in [
            ("a=db1.example", "db1.example:7400"),
            ("a=192.0.2.1:9000", "192.0.2.1:9000"),
            ("a=[2001:db8::1]", "[2001:db8::1]:7400"),
            ("a=[2001:db8::1]:9000", "[2001:db8::1]:9000"),
        ] {
            assert_eq!(parse_host(text).unwrap().format_address(), expected);
        }
        for text in ["db1.example", "a=db1.example:65535", "a=db1.example:", "a=2001:db8::1"] {
            assert!(parse_host(text).is_err(), "{text}");
        }
    }
}
