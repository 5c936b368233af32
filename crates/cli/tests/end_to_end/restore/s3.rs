//! A backup on SeaweedFS, a real S3 server, which `scripts/dependencies.sh` installs.

use std::process::Command;

use super::*;
use crate::process::{PortRange, build_command, run_command};

const ACCESS_KEY: &str = "test-access-key";
const SECRET_KEY: &str = "test-secret-key";

struct S3Server {
    _process: ChildGuard,
    endpoint: String,
    _ports: PortRange,
}

impl S3Server {
    /// Returns once it has the bucket `backups`.
    fn start(directory: &Path) -> S3Server {
        let ports = PortRange::reserve();
        let identity = json!({"name": "test", "credentials": [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}], "actions": ["Admin"]});
        std::fs::write(directory.join("s3.json"), json!({"identities": [identity]}).to_string()).unwrap();
        let mut command = build_command("weed");
        command.args("server -s3 -s3.config=s3.json -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.volumeSizeLimitMB=64".split(' '));
        command.args(["-master.telemetry=false", "-s3.port.iceberg=0"]);
        for (service, index) in ["s3", "master", "volume", "filer"].into_iter().zip(0..) {
            let port = ports.base_port + 2 * index;
            command.args([format!("-{service}.port={port}"), format!("-{service}.port.grpc={}", port + 1)]);
        }
        let process = command.current_dir(directory).stdout(Stdio::null()).stderr(Stdio::null()).spawn();
        let process = ChildGuard(
            process.expect("weed must be on PATH; see install_s3_server in scripts/dependencies.sh"),
        );
        let endpoint = format!("http://127.0.0.1:{}", ports.base_port);
        wait_until(|| {
            let mut command = build_command("curl");
            command.args([
                "--fail",
                "--noproxy",
                "*",
                "--request",
                "PUT",
                "--aws-sigv4",
                "aws:amz:us-east-1:s3",
                "--user",
            ]);
            let output = run_command(
                command.arg(format!("{ACCESS_KEY}:{SECRET_KEY}")).arg(format!("{endpoint}/backups")),
            );
            if output.exit_code == Some(0) { Ok(()) } else { Err(output.stderr) }
        });
        S3Server { _process: process, endpoint, _ports: ports }
    }

    fn build_command(&self, cluster: &DevCluster, line: &str) -> Command {
        build_s3_command(&self.endpoint, cluster, line)
    }
}

pub(super) fn build_s3_command(endpoint: &str, cluster: &DevCluster, line: &str) -> Command {
    let mut command = cluster.build_client_command(PROGRAM);
    for (name, _) in std::env::vars().filter(|(name, _)| name.starts_with("AWS_")) {
        command.env_remove(name);
    }
    command.env("AWS_ENDPOINT_URL", endpoint).env("NO_PROXY", "127.0.0.1");
    command
        .env("AWS_ACCESS_KEY_ID", ACCESS_KEY)
        .env("AWS_SECRET_ACCESS_KEY", SECRET_KEY)
        .args(line.split(' '));
    command
}

#[test]
fn back_up_to_an_s3_server_and_restore_from_it() {
    let directory = tempfile::tempdir().unwrap();
    let (source, target, server) =
        (DevCluster::start(3), DevCluster::start(3), S3Server::start(directory.path()));
    let (client, location) = (source.connect_http(0), "s3://backups/nightly/photos");
    run_line(&source, "bucket create photos").expect_success();
    (0..200).for_each(|number| _ = put_volume(&client, "photos", &format!("key-{number}"), number));
    let spawn_process = |index| {
        let line = format!("backup {location} --process-count 3 --process-index {index}");
        ChildGuard(server.build_command(&source, &line).stdout(Stdio::null()).spawn().unwrap())
    };
    for mut process in [0, 1, 2].map(spawn_process) {
        assert!(process.0.wait().unwrap().success());
    }
    client.delete_object("photos", "key-0", json!({})).expect_version();
    put_volume(&client, "photos", "key-1", 1000);
    run_command(&mut server.build_command(&source, &format!("backup {location}"))).expect_success();
    run_command(
        server.build_command(&target, &format!("restore {location}")).env("AWS_SECRET_ACCESS_KEY", "wrong"),
    )
    .expect_failure(1, "cannot read backup.json");
    run_command(
        &mut server.build_command(&target, &format!("restore {location} --without-source-inventory")),
    )
    .expect_success();
    assert_eq!(read_contents(&target), read_contents(&source));
}
