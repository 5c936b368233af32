"""Performs the steps of a rolling update of deploy/kubernetes/proxy.yaml on real proxies, in virtual time.

With the default strategy, the Deployment controller deletes one old pod whenever a new one is available. Each put resolves
the name through a hosts file with the oldest result that a DNS cache may have.
"""

import contextlib
import os
import subprocess
import urllib.request

import pytest
from test_manifests import DNS_CACHE_S, PROXY_NAME, load_manifest

import zonemeta
from conftest import PROGRAM_DIRECTORY, TIMEOUT_S, find_free_ports, wait_until

# Scheduling and the start of a container whose image the host has.
POD_START_S = 2

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="namespaces need root")


def list_events(old_ips):
    """Returns tuples of a time in seconds, an action and the pod's IP address, in order."""
    deployment = load_manifest("proxy", "Deployment")["spec"]
    assert "strategy" not in deployment and deployment["replicas"] == len(old_ips)
    [container] = deployment["template"]["spec"]["containers"]
    sleep_s = container.get("lifecycle", {}).get("preStop", {}).get("sleep", {}).get("seconds", 0)
    events, time_s = [], 0
    for index, ip in enumerate(old_ips):
        events.append((time_s := time_s + POD_START_S, "start", f"127.0.2.{index + 1}"))
        time_s += deployment.get("minReadySeconds", 0)
        events += [(time_s, "delete", ip), (time_s + sleep_s, "stop", ip)]
    return sorted(events, key=lambda event: event[0])


def test_fail_no_put_during_a_rolling_update_behind_a_dns_cache(cluster, tmp_path):
    def is_ready(ip):
        with contextlib.suppress(OSError):
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            return opener.open(f"http://{ip}:{port + 1}/health", timeout=TIMEOUT_S).status == 200

    def start_proxy(ip):
        command = [PROGRAM_DIRECTORY / "zonemeta", "proxy", "--threads=1", f"--endpoint={','.join(cluster.addresses)}"]
        command += [f"--listen-address={ip}:{port}", f"--http-address={ip}:{port + 1}"]
        proxies[ip] = cleanup.enter_context(subprocess.Popen(command))
        cleanup.callback(proxies[ip].kill)
        wait_until(lambda: is_ready(ip))

    def put_object(time_s):
        cached_ips = set(old_ips)
        for event_time_s, action, ip in events:
            if event_time_s <= time_s - DNS_CACHE_S and action != "stop":
                cached_ips ^= {ip}
        (tmp_path / "hosts").write_text("".join(f"{ip} {PROXY_NAME}\n" for ip in cached_ips))
        command = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"', tmp_path / "hosts"]
        command += [PROGRAM_DIRECTORY / "zonemeta", f"--endpoint={PROXY_NAME}:{port}", "--timeout=30s"]
        subprocess.run([*command, "put", "rollout", "key", "--size=1", "--checksum=00"], check=True)

    old_ips, port, proxies = ["127.0.1.1", "127.0.1.2", "127.0.1.3"], find_free_ports(), {}
    events = list_events(old_ips)
    with contextlib.ExitStack() as cleanup:
        cleanup.enter_context(zonemeta.Client(cluster.http_addresses, timeout_s=TIMEOUT_S)).create_bucket("rollout")
        for ip in old_ips:
            start_proxy(ip)
        for time_s, action, ip in events:
            if action == "start":
                start_proxy(ip)
            elif action == "stop":
                proxies[ip].terminate()
                put_object(time_s)
                assert proxies[ip].wait(TIMEOUT_S) == 0
            put_object(time_s)
