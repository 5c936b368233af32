"""A rolling update of deploy/kubernetes/proxy.yaml stops every proxy whose address the DNS cache still has.

The script performs the steps of the Deployment controller on real proxies, each with its own address: with three replicas,
the default strategy has maxSurge=1 and maxUnavailable=0. It reads `minReadySeconds`, a `preStop` sleep and `clusterIP` from the
manifest. A hosts file stands in for a DNS cache of 30 s, as in tools/containers. With --control, the name is not cached.
"""

import ctypes
import itertools
import re
import subprocess
import threading
import time
import urllib.request
from pathlib import Path

from local_cluster import BINARY, Cluster, SetupError, require, run_main, wait_until

PROXY_NAME = "proxy.zonemeta.svc.cluster.local"
PORT = 7300
CLONE_NEWNS = 0x20000
DNS_CACHE_S = 30
# Scheduling and the start of a container whose image the host has.
POD_START_S = 2
MAX_OUTAGE_S = 10


def find_number(pattern, text):
    match = re.search(pattern, text, re.DOTALL)
    return int(match[1]) if match else 0


def is_ready(address):
    try:
        return urllib.request.urlopen(f"http://{address}:{PORT + 2}/health", timeout=2).status == 200
    except OSError:
        return False


def measure_rollout(cluster, is_control):
    manifest = (Path(__file__).parents[3] / "deploy/kubernetes/proxy.yaml").read_text()
    min_ready_s = find_number(r"minReadySeconds: *(\d+)", manifest)
    pre_stop_s = find_number(r"preStop:.{0,80}?sleep\D{0,40}(\d+)", manifest)
    probe_period_s = find_number(r"readinessProbe:.*?periodSeconds: *(\d+)", manifest) or 10
    cache_s = DNS_CACHE_S if "clusterIP: None" in manifest and not is_control else 0.1

    cluster.start_nodes()
    cluster.create_bucket("photos")
    hosts_path = Path(cluster.directory) / "hosts"
    hosts_path.write_text("")
    require(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "cannot create a mount namespace; run as root")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["mount", "--bind", hosts_path, "/etc/hosts"], check=True)
    proxies, ready_addresses, is_finished = {}, [], threading.Event()

    def start_proxy(address):
        endpoints = ",".join(f"127.0.0.1:{cluster.get_port(node_id)}" for node_id in cluster.node_ids)
        options = [
            f"--{name}-address={address}:{PORT + index}" for index, name in enumerate(["listen", "http", "health"])
        ]
        proxies[address] = cluster.processes[address] = subprocess.Popen(
            [BINARY, "proxy", "--threads=1", "--endpoint", endpoints, *options], stderr=subprocess.DEVNULL
        )
        require(wait_until(lambda: is_ready(address), 30, probe_period_s), f"the proxy at {address} is not ready")
        ready_addresses.append(address)

    def refresh_cache():
        with open(hosts_path, "r+") as hosts:
            while not is_finished.is_set():
                # One write of a constant length, so that no lookup finds an empty file.
                hosts.seek(0)
                hosts.write("".join(f"{address} {PROXY_NAME}\n" for address in list(ready_addresses)).ljust(1000, "\n"))
                hosts.flush()
                is_finished.wait(cache_s)

    success_times, errors = [], []

    def send_puts():
        command = [
            BINARY,
            "put",
            "photos",
            "cat",
            "--size=1",
            "--checksum=9f86",
            "--location=4:a1b2",
            f"--endpoint={PROXY_NAME}:{PORT}",
        ]
        while not is_finished.wait(0.1):
            result = subprocess.run(command, capture_output=True, text=True, check=False)
            errors.append(result.stderr.strip()) if result.returncode else success_times.append(time.monotonic())

    old_addresses = [f"127.0.1.{index}" for index in (1, 2, 3)]
    for address in old_addresses:
        start_proxy(address)
    threads = [threading.Thread(target=function, daemon=True) for function in (refresh_cache, send_puts)]
    for thread in threads:
        thread.start()
    time.sleep(2)
    if not success_times or errors:
        raise SetupError(f"expected only successful puts before the update; got {errors}")

    started_at = time.monotonic()
    for index, address in enumerate(old_addresses):
        time.sleep(POD_START_S)
        start_proxy(f"127.0.2.{index + 1}")
        time.sleep(min_ready_s)
        ready_addresses.remove(address)
        threading.Timer(pre_stop_s, proxies[address].terminate).start()
    statuses = [proxies[address].wait(pre_stop_s + 30) for address in old_addresses]
    update_s = time.monotonic() - started_at
    time.sleep(DNS_CACHE_S)
    is_finished.set()
    threads[1].join()
    times = [*success_times, time.monotonic()]
    outage_s = max(later - earlier for earlier, later in itertools.pairwise(times))
    print(f"exit statuses of the old proxies: {statuses}; errors: {errors[:1]}")
    return outage_s < MAX_OUTAGE_S and not errors, (
        f"the update took {update_s:.1f} s with at least 3 ready proxies throughout; the longest time without a successful put was "
        f"{outage_s:.1f} s, and {len(errors)} of {len(errors) + len(success_times)} puts failed"
    )


def check_rollout(is_control):
    with Cluster() as cluster:
        return measure_rollout(cluster, is_control)


run_main(check_rollout)
