"""Fails the zone whose node or proxy every client uses, and prints how long each client takes to succeed again.

Usage, as root: `check_failover.py kill|pause|isolate GO_PROGRAM`. Exits with 1 if one takes over 10 s.
"""

import contextlib
import itertools
import os
import random
import signal
import subprocess
import sys
import time
import traceback
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).parents[2]
sys.path[:0] = [str(ROOT_DIRECTORY / "python/src"), str(ROOT_DIRECTORY / "tools/known_issues/faults")]

from client_loops import NO_CANCELLATION_S, ClientLoop, LoopRunner
from netcluster import BINARY, PORT, Cluster, get_address, run

FAILOVER_LIMIT_S = 10
CANCEL_AFTER_S = 0.5
# Detects a hang on a busy machine. It is not a performance target.
SETUP_TIMEOUT_S = 120
# Index 0 of each is in zone a.
NODES, PROXIES = [1, 2, 3], [101, 102, 103]
PUT_CLIENT_NAMES = ["rust", "command", "python", "python_stream", "asyncio", "asyncio_batch", "go"]


def wait_until(condition, timeout_s):
    deadline = time.monotonic() + timeout_s
    while not condition() and time.monotonic() < deadline:
        time.sleep(0.05)
    return condition()


def start_proxy(cluster, host):
    address = get_address(host)
    run(f"{BINARY} admin add-proxy --output-dir {cluster.directory} {address}")
    cluster.add_host(host)
    command = (
        f"{cluster.enter(host)} setpriv --pdeathsig KILL {BINARY} proxy --endpoint {cluster.get_endpoints()} --threads 1 "
        f"--listen-address {address}:{PORT} --http-address {address}:{PORT + 1} "
        f"--credentials {cluster.directory}/proxy-read-write@{address}"
    )
    cluster.processes[host] = subprocess.Popen(command.split(), stderr=subprocess.DEVNULL)


def call_node(cluster, node, operation, **fields):
    code, body = cluster.call(node, operation, timeout_ms=SETUP_TIMEOUT_S * 1000, **fields)
    assert code == "ok", body
    return body


def find_key_led_by_first_node(cluster):
    """The fault then takes the key's leader too, so the clients that route by themselves must also fail over."""
    deadline = time.monotonic() + SETUP_TIMEOUT_S
    for key in (f"key-{index}" for index in itertools.count()):
        shard_id = call_node(cluster, 1, "locate_key", bucket="photos", key=key)["shard_id"]
        if any(shard["id"] == shard_id and shard["leader"] == 1 for shard in cluster.get_shards(1) or []):
            return key
        assert time.monotonic() < deadline, "node 1 leads no shard of the bucket"


def list_loops(directory):
    loops = []
    for route, name in itertools.product(["nodes", "proxies"], ["read-write", "credential-web"]):
        credentials = Path(directory, name)
        for client_name, cancel_after_s in itertools.product(PUT_CLIENT_NAMES, [NO_CANCELLATION_S, CANCEL_AFTER_S]):
            loops.append(ClientLoop(client_name, "put", route, credentials, cancel_after_s))
        for client_name in ["command", "python", "asyncio", "go"]:
            loops.append(ClientLoop(client_name, "poll", route, credentials, NO_CANCELLATION_S))
        for client_name in ["asyncio", "go"]:
            loops.append(ClientLoop(client_name, "poll", route, credentials, CANCEL_AFTER_S))
    return loops


def inject_fault(cluster, fault):
    hosts, other_hosts = [NODES[0], PROXIES[0]], NODES[1:] + PROXIES[1:]
    if fault == "kill":
        cluster.kill(*hosts)
    elif fault == "pause":
        cluster.send_signal(signal.SIGSTOP, *hosts)
        for host in hosts:
            os.waitid(os.P_PID, cluster.processes[host].pid, os.WSTOPPED | os.WNOWAIT)
    else:
        pairs = itertools.product(hosts, other_hosts)
        cluster.set_rules([(*ends, "drop") for pair in pairs for ends in (pair, reversed(pair))])


def measure_delays(cluster, cleanup, fault, go_program):
    """Returns the loops, with `delay_s` set for each that has succeeded again in time."""
    for host in PROXIES:
        start_proxy(cluster, host)
    call_node(cluster, 1, "create_bucket", bucket="photos")
    call_node(cluster, 1, "create_bucket", bucket="events", stripe_count=1, change_retention_s=3600)
    run(
        f"{BINARY} --endpoint {cluster.get_endpoints()} --credentials {cluster.directory}/administrator "
        f"--timeout {SETUP_TIMEOUT_S}s admin credential issue web --output-dir {cluster.directory} "
        "--role read-write --bucket photos --bucket events --revocation-timeout-s 3600"
    )
    assert wait_until(lambda: all(cluster.send(host, "GET", "/health")[0] == 200 for host in PROXIES), SETUP_TIMEOUT_S)
    [partition] = call_node(cluster, 1, "list_partitions", bucket="events", max_count=1)["partitions"]
    routes = {"nodes": [*map(get_address, NODES)], "proxies": [*map(get_address, PROXIES)]}
    key = find_key_led_by_first_node(cluster)
    runner = LoopRunner(Path(BINARY).parent, go_program, routes, PORT, key, partition, cleanup)
    loops = list_loops(cluster.directory)

    def put_event():
        call_node(cluster, 2, "put_object", bucket="events", key="key", size=1, checksum="00", locations=[])

    put_event()
    for loop in loops:
        runner.start_loop(loop)
        assert wait_until(lambda loop=loop: loop.success_times, SETUP_TIMEOUT_S), f"{loop} fails without a fault"
    inject_fault(cluster, fault)
    fault_time = time.time()
    put_event()

    def update_delays():
        for loop in loops:
            if loop.delay_s is None and loop.success_times[-1] > fault_time:
                loop.delay_s = time.time() - fault_time
        return all(loop.delay_s is not None for loop in loops)

    wait_until(update_delays, fault_time + FAILOVER_LIMIT_S - time.time())
    return loops


def main():
    fault, go_program = sys.argv[1:]
    # The Python clients then start at their first endpoint.
    random.shuffle = lambda values: None
    with Cluster(len(NODES)) as cluster, contextlib.ExitStack() as cleanup:
        loops = measure_delays(cluster, cleanup, fault, Path(go_program))
    for loop in loops:
        print(f"{fault}: {loop}: {'FAILED' if loop.delay_s is None else f'{loop.delay_s:.1f} s'}")
    return int(any(loop.delay_s is None for loop in loops))


if __name__ == "__main__":
    try:
        exit_status = main()
    except Exception:  # noqa: BLE001
        traceback.print_exc()
        exit_status = 2
    sys.stdout.flush()
    # The loops never end, and a regular exit would wait for their threads.
    os._exit(exit_status)
