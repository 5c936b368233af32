"""Builds the Go module, and runs its tests and its example on a cluster with TLS."""

import json
import os
import signal
import subprocess
from pathlib import Path

import pytest
from google.protobuf.descriptor_pb2 import FileDescriptorSet

from conftest import TIMEOUT_S, TlsCluster, wait_until

ROOT_DIRECTORY = Path(__file__).parents[2]
WORKER_COUNT = 8


@pytest.fixture(scope="module", autouse=True)
def build_module() -> None:
    subprocess.run([ROOT_DIRECTORY / "go/build"], check=True)


def test_embed_the_current_schema(tmp_path: Path) -> None:
    command = ["protoc", "--proto_path=proto", f"--descriptor_set_out={tmp_path}/set", "zonemeta/v1/metadata.proto"]
    subprocess.run(command, cwd=ROOT_DIRECTORY, check=True)
    source = (ROOT_DIRECTORY / "go/v1/metadata.pb.go").read_text()
    literal = source.partition("_rawDesc = []byte{")[2].partition("}")[0]
    embedded = bytes.fromhex(literal.replace("0x", "").replace(",", ""))
    [expected] = FileDescriptorSet.FromString((tmp_path / "set").read_bytes()).file
    is_current = expected.FromString(embedded) == expected
    assert is_current, "go/v1 differs from metadata.proto; run go/generate"


def test_pass_the_go_tests(tls_cluster: TlsCluster) -> None:
    environment = {
        "ZONEMETA_TEST_NODES": " ".join(tls_cluster.node_addresses),
        "ZONEMETA_TEST_PROXIES": " ".join(tls_cluster.proxy_addresses),
        "ZONEMETA_TEST_CREDENTIALS": str(tls_cluster.credentials),
        "ZONEMETA_TEST_TARGET_PIDS": f"{tls_cluster.nodes[0].pid} {tls_cluster.proxies[0].pid}",
    }
    command = [ROOT_DIRECTORY / "target/go/test", "-test.v", f"-test.timeout={2 * TIMEOUT_S}s"]
    result = subprocess.run(command, env=environment, stdout=subprocess.PIPE, text=True, check=False)
    print(result.stdout)
    assert result.returncode == 0 and "SKIP: " not in result.stdout


def test_upload_without_failure_while_zone_hangs(tls_cluster: TlsCluster, tmp_path: Path) -> None:
    command = [ROOT_DIRECTORY / "target/go/upload", "-endpoints", tls_cluster.proxy_addresses[0], "-blob-dir", tmp_path]
    command += ["-credentials", tls_cluster.credentials, "-workers", str(WORKER_COUNT)]
    with subprocess.Popen([*command, "-duration", "5s", "-timeout", "60s"], stdout=subprocess.PIPE) as upload:
        wait_until(lambda: upload.poll() is not None or len(os.listdir(tmp_path)) >= 10 * WORKER_COUNT)
        tls_cluster.nodes[0].send_signal(signal.SIGSTOP)
        started_count = len(os.listdir(tmp_path))
        summary = json.loads(upload.communicate(timeout=TIMEOUT_S)[0])
    assert summary["failure_count"] == 0
    assert summary["success_count"] == len(os.listdir(tmp_path)) > started_count
