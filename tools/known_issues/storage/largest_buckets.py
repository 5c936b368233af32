"""Fills the catalog with buckets whose names, rules and keys have the largest sizes, until the controller refuses one.

The cluster then splits shards, loses each of two zones in turn, recovers and takes a backup. No node may exceed
--memory-mib, which a cgroup enforces if this process can create one. docs/design/memory.md counts the mapped pages
of the program toward that limit, but this script does so only with --count-program-pages.
"""

import argparse
import contextlib
import itertools
import os
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import Cluster, build_put, require, run_main, wait_until

RULE_COUNT, RULE_TEXT_BYTES, KEY_BYTES, NAME_BYTES, METADATA_BYTES = 100, 8192, 1024, 63, 8000
MAX_STRIPE_COUNT, MAX_RETENTION_S, TIMEOUT_S = 1024, 366 * 86400, 300


@contextlib.contextmanager
def create_cgroup(node_id: int, memory_mib: int) -> Iterator[list[str]]:
    """Yields the prefix of a command that runs in the cgroup, or none if the limit cannot be set."""
    paths = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
    parent = f"/sys/fs/cgroup/memory{paths['memory']}" if "memory" in paths else "/sys/fs/cgroup"
    cgroup = Path(parent) / f"zonemeta-buckets-{os.getpid()}-{node_id}"
    with contextlib.ExitStack() as stack:
        try:
            cgroup.mkdir()
            stack.callback(cgroup.rmdir)
            (cgroup / ("memory.limit_in_bytes" if "memory" in paths else "memory.max")).write_text(
                str(memory_mib << 20)
            )
            prefix = ["sh", "-c", 'echo $$ > "$0/cgroup.procs" && exec "$@"', str(cgroup)]
        except OSError as error:
            print(f"node {node_id} runs without a cgroup: {error}")
            prefix = []
        yield prefix


class LimitedCluster(Cluster):
    def __init__(self, prefixes: dict[int, list[str]], memory_mib: int) -> None:
        super().__init__(memory_mib=memory_mib)
        self.prefixes, self.peak_mib, self.started_at = prefixes, 0, time.monotonic()
        self.peak_resident_mib = 0

    def start_node(self, node_id: int) -> None:
        super().start_node(node_id, self.prefixes[node_id])

    def record_phase(self, name: str) -> None:
        for node_id, process in self.processes.items():
            assert process.poll() is None, f"node {node_id} exited with {process.returncode} by phase {name!r}"
        resident_mibs = {node_id: self.read_memory_mib(node_id) for node_id in sorted(self.processes)}
        peak_mibs = [mib - self.read_memory_mib(node_id, "RssFile") for node_id, mib in resident_mibs.items()]
        self.peak_mib = max(self.peak_mib, *peak_mibs)
        self.peak_resident_mib = max(self.peak_resident_mib, *resident_mibs.values())
        peaks = f"peak {peak_mibs} MiB, and {max(resident_mibs.values())} with the program"
        print(f"{name}: {time.monotonic() - self.started_at:.1f} s, {peaks}", flush=True)
        self.started_at = time.monotonic()

    def is_repaired(self) -> bool:
        status = self.call_until_decided(0, "get_status")
        return all(node["is_live"] for node in status["nodes"]) and all(
            shard["leader"] and len(shard["voters"]) == 3 and not shard.get("repair_bytes")
            for shard in status["shards"]
        )

    def call_until_decided(self, index: int, operation: str, **fields: object) -> dict:
        deadline = time.monotonic() + TIMEOUT_S
        while time.monotonic() < deadline:
            status, body = self.call(sorted(self.processes)[index % len(self.processes)], operation, **fields)
            if 0 < status < 500 and status != 429:
                return body
            time.sleep(0.1)
        raise AssertionError(f"{operation} still returns {body}")


def format_bucket(index: int) -> str:
    return f"{index}-".ljust(NAME_BYTES, "b")


def format_prefix(bucket_index: int, rule_index: int) -> str:
    return f"{bucket_index}/{rule_index}/".ljust(RULE_TEXT_BYTES // RULE_COUNT, "p")


def format_key(bucket_index: int, key_index: int) -> str:
    return f"{format_prefix(bucket_index, key_index % RULE_COUNT)}{key_index}/".ljust(KEY_BYTES, "k")


def create_bucket(cluster: LimitedCluster, index: int, stripe_count: int) -> bool:
    """Returns False if the catalog is full."""
    ages = {"expire_after_s": 86400, "noncurrent_after_s": 86400, "abort_uploads_after_s": 86400}
    response = cluster.call_until_decided(
        index,
        "create_bucket",
        bucket=format_bucket(index),
        stripe_count=MAX_STRIPE_COUNT if index == 0 else stripe_count,
        versioning=True,
        change_retention_s=MAX_RETENTION_S,
        quota={"max_objects": 1 << 40, "max_bytes": 1 << 50},
        lifecycle_rules=[{"prefix": format_prefix(index, rule_index), **ages} for rule_index in range(RULE_COUNT)],
    )
    error = response.get("error", {"code": "bucket_exists"})
    assert error["code"] == "bucket_exists" or "raise memory_mib" in error["message"], error
    return error["code"] == "bucket_exists"


def check_largest_buckets(arguments: argparse.Namespace, cluster: LimitedCluster, pool: ThreadPoolExecutor) -> int:
    """Returns the number of buckets."""
    cluster.start_nodes()
    bucket_indexes = []
    for start in itertools.count(0, 64):
        indexes = range(start, start + 64)
        results = list(pool.map(lambda index: create_bucket(cluster, index, arguments.stripe_count), indexes))
        bucket_indexes += itertools.compress(indexes, results)
        if not all(results):
            break
        assert len(bucket_indexes) * RULE_TEXT_BYTES < arguments.memory_mib << 20, "no bucket is refused"
    require(0 in bucket_indexes, "the first bucket was refused")
    cluster.record_phase(f"create {len(bucket_indexes)} buckets")
    keys = [(0, key_index) for key_index in range(arguments.key_count)] + [(index, 0) for index in bucket_indexes[1:]]

    def put_record(key: tuple[int, int], size: int) -> None:
        put = build_put(format_bucket(key[0]), format_key(*key), size, METADATA_BYTES)
        response = cluster.call_until_decided(sum(key), "put_object", **put)
        assert "version" in response, response

    def get_size(key: tuple[int, int]) -> int | None:
        fields = {"bucket": format_bucket(key[0]), "key": format_key(*key)}
        return cluster.call_until_decided(sum(key), "get_object", **fields).get("size")

    list(pool.map(put_record, keys, itertools.repeat(0)))
    cluster.record_phase(f"put {len(keys)} records")
    for key in keys[:: len(keys) // arguments.split_count]:
        response = cluster.call_until_decided(0, "split_shard", bucket=format_bucket(key[0]), key=format_key(*key))
        assert "shard_id" in response, response
    cluster.record_phase("split")
    for node_id in (1, 2):
        cluster.kill_node(node_id)
        list(pool.map(put_record, keys[:: len(keys) // 200], itertools.repeat(node_id)))
        cluster.record_phase(f"lose node {node_id} until 200 puts succeed")
        list(pool.map(put_record, keys, itertools.repeat(node_id)))
        cluster.start_node(node_id)
        assert wait_until(lambda node_id=node_id: cluster.is_ready(node_id), TIMEOUT_S), f"node {node_id} is not ready"
        assert wait_until(cluster.is_repaired, TIMEOUT_S), cluster.run_command("status")
        cluster.record_phase(f"put all records and recover node {node_id}")
    for command in (["backup"], ["restore", "--dry-run"]):
        exit_status, output = cluster.run_command(*command, f"{cluster.directory}/backup", timeout_s=TIMEOUT_S)
        assert exit_status == 0, output
    assert set(pool.map(get_size, keys)) == {2}
    cluster.record_phase("back up and read all records")
    return len(bucket_indexes)


def check_memory(_is_control: bool) -> tuple[bool, str]:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--memory-mib", type=int, default=256)
    parser.add_argument("--stripe-count", type=int, default=16, help="of all buckets but the first, which has 1,024")
    parser.add_argument("--key-count", type=int, default=5000, help="of the first bucket; the others have one key")
    parser.add_argument("--split-count", type=int, default=16)
    parser.add_argument("--count-program-pages", action="store_true")
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        prefixes = {node_id: stack.enter_context(create_cgroup(node_id, arguments.memory_mib)) for node_id in (1, 2, 3)}
        cluster = stack.enter_context(LimitedCluster(prefixes, arguments.memory_mib))
        try:
            bucket_count = check_largest_buckets(arguments, cluster, stack.enter_context(ThreadPoolExecutor(8)))
        except AssertionError as error:
            return False, str(error)
        peak_mib = cluster.peak_resident_mib if arguments.count_program_pages else cluster.peak_mib
        summary = f"with {bucket_count} buckets, the peak is {peak_mib} of {arguments.memory_mib} MiB"
        return peak_mib <= arguments.memory_mib, summary


run_main(check_memory)
