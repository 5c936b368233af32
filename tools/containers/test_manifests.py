"""Follows docs/operations/containers.md with the manifests of deploy/kubernetes, on real processes."""

import os
import shutil
import signal
import string
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest
import yaml
from pod_runner import Pod, PodNetwork

from conftest import PROGRAM_DIRECTORY, wait_until

MANIFEST_DIRECTORY = Path(__file__).parents[2] / "deploy/kubernetes"
ZONES = {1: "a", 2: "b", 3: "c"}
HOST_NAMES = {node_id: f"node-{node_id}-0.nodes.zonemeta.svc.cluster.local" for node_id in ZONES}
PROXY_NAME = "proxy.zonemeta.svc.cluster.local"
DNS_CACHE_S = 30
PROXY_STOP_S = 3.5


def load_manifest(name: str, kind: str, node_id: int = 1) -> dict[str, Any]:
    endpoints = ",".join(f"{host_name}:7400" for host_name in HOST_NAMES.values())
    template = string.Template((MANIFEST_DIRECTORY / f"{name}.yaml").read_text())
    text = template.substitute(IMAGE="zonemeta", ENDPOINTS=endpoints, NODE_ID=node_id, ZONE=ZONES[node_id])
    return next(manifest for manifest in yaml.safe_load_all(text) if manifest["kind"] == kind)


def test_publish_the_name_of_a_node_that_is_not_ready():
    service, node = load_manifest("cluster", "Service"), load_manifest("node", "StatefulSet")
    assert service["spec"]["publishNotReadyAddresses"]
    assert service["spec"]["selector"].items() <= node["spec"]["template"]["metadata"]["labels"].items()
    assert service["metadata"]["name"] == node["spec"]["serviceName"]


def test_keep_a_deleted_proxy_serving_until_dns_caches_have_expired():
    pod = load_manifest("proxy", "Deployment")["spec"]["template"]["spec"]
    sleep_s = pod["containers"][0]["lifecycle"]["preStop"]["sleep"]["seconds"]
    assert DNS_CACHE_S < sleep_s < pod["terminationGracePeriodSeconds"] - PROXY_STOP_S


@pytest.fixture
def network(tmp_path):
    with ExitStack() as cleanup:
        yield PodNetwork(tmp_path, cleanup)


@pytest.mark.skipif(os.geteuid() != 0, reason="namespaces need root")
def test_keep_the_boot_marker_only_across_the_restart_of_a_container(network: PodNetwork, tmp_path: Path):
    directory, admin_command = tmp_path / "cluster", [PROGRAM_DIRECTORY / "zonemeta", "admin"]
    members = [f"{zone}={HOST_NAMES[node_id]}" for node_id, zone in ZONES.items()]
    subprocess.run([*admin_command, "init", "--output-dir", directory, *members], check=True)
    subprocess.run([*admin_command, "add-proxy", "--output-dir", directory, PROXY_NAME], check=True)
    secrets = {path.name: path for path in directory.iterdir()}
    secrets["proxy"] = directory / f"proxy-read-write@{PROXY_NAME}"

    def create_node_pod(node_id: int) -> Pod:
        spec = load_manifest("node", "StatefulSet", node_id)["spec"]
        (volume := tmp_path / f"volume-{node_id}").mkdir(exist_ok=True)
        claims = {spec["volumeClaimTemplates"][0]["metadata"]["name"]: volume}
        return Pod(network, HOST_NAMES[node_id], spec["template"]["spec"], secrets | claims)

    def wait_until_ready(pod: Pod) -> None:
        def is_ready() -> bool:
            assert pod.run_probe("livenessProbe") == 200, pod.read_log()
            return pod.run_probe("readinessProbe") == 200

        wait_until(is_ready)

    def restart_container(pod: Pod) -> bool:
        """Returns whether the node has found its boot marker."""
        pod.start_container()
        wait_until_ready(pod)
        return '"has_boot_marker":true' in pod.read_log()

    nodes = [create_node_pod(node_id) for node_id in ZONES]
    proxy = Pod(network, PROXY_NAME, load_manifest("proxy", "Deployment")["spec"]["template"]["spec"], secrets)
    for pod in [*nodes, proxy]:
        pod.start_container()
        assert (pod.run_probe("livenessProbe"), pod.run_probe("readinessProbe")) == (200, 503)
        assert [pod.fetch_status(path, "health") for path in ("/", "/metrics", "/v1/get_status")] == [404] * 3
        assert pod.fetch_status("/health", "https") == 0

    admin = Pod(network, "admin", load_manifest("admin", "Pod")["spec"], secrets)
    os.chown(shutil.copy(directory / "inventory.toml", admin.volumes["temporary"]), 7400, 7400)
    admin.run_command("zonemeta", "admin", "bootstrap")
    for pod in [*nodes, proxy]:
        wait_until_ready(pod)
    admin.run_command("zonemeta", "--timeout=60s", "bucket", "create", "photos")
    proxy_command = ["zonemeta", "--timeout=60s", f"--endpoint={PROXY_NAME}:7400"]
    admin.run_command(*proxy_command, "put", "photos", "cat", "--size=1", "--checksum=9f86", "--location=4:a1b2")

    nodes[0].stop_container(signal.SIGKILL)
    assert restart_container(nodes[0])
    # A reboot also erases the volume. The node must not depend on that.
    nodes[0].stop_container(signal.SIGKILL)
    nodes[0].change_boot_id()
    assert not restart_container(nodes[0])
    # The new pod has another address. With the same boot ID, only its volume decides.
    assert nodes[0].stop_container(signal.SIGTERM) == 0
    network.freeze_hosts(nodes[2].hosts_path)
    moved_pod = create_node_pod(1)
    shutil.copy(nodes[0].directory / "boot_id", moved_pod.directory)
    moved_pod.start_container()
    # Node 2 has the new address within 4 s, and node 3 does not.
    for _ in range(16):
        time.sleep(0.5)
        assert moved_pod.run_probe("readinessProbe") == 503
    network.update_hosts(nodes[2].hosts_path)
    wait_until_ready(moved_pod)
    assert '"has_boot_marker":true' not in moved_pod.read_log()

    nodes[1].stop_container(signal.SIGKILL)
    admin.run_command(*proxy_command, "put", "photos", "dog", "--size=1", "--checksum=9f86", "--location=4:a1b3")
    restart_container(nodes[1])
    admin.run_command("zonemeta", "admin", "verify")
    assert "9f86" in admin.run_command(*proxy_command, "get", "photos", "cat")
    assert proxy.stop_container(signal.SIGTERM) == 0
