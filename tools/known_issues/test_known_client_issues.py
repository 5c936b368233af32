"""Expected failures of the clients and the command line. docs/known-issues.md describes them."""

import asyncio
import contextlib
import os
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from api_calls import require_success

import zonemeta
from conftest import PROGRAM_DIRECTORY

ROOT_DIRECTORY = Path(__file__).parents[2]
FAILOVER_LIMIT_S = 10
PUT = zonemeta.Put("photos", "key", 1, "00", [])

pytestmark = pytest.mark.xfail(reason="known issue", strict=False)
requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="namespaces need root")


async def put_object(client):
    await client.put_object("photos", "key", size=1, checksum="00", locations=[])


def find_connected_process_id(cluster):
    lines = subprocess.check_output(["ss", "-Htn", "state", "established"], text=True).splitlines()
    [node] = [node for node in cluster.nodes if any(line.split()[3] == node["http_address"] for line in lines)]
    return node["pid"]


def test_fail_over_although_asyncio_callers_cancel(private_cluster):
    async def run_calls():
        async with zonemeta.AsyncClient(private_cluster.http_addresses) as client:
            require_success(private_cluster, "create_bucket", bucket="photos")
            await put_object(client)
            process_id = find_connected_process_id(private_cluster)
            os.kill(process_id, signal.SIGSTOP)
            try:
                for _ in range(4):
                    with contextlib.suppress(TimeoutError):
                        return await asyncio.wait_for(put_object(client), 1)
                    await asyncio.sleep(2)
                pytest.fail(f"no put succeeded within {FAILOVER_LIMIT_S} s")
            finally:
                os.kill(process_id, signal.SIGCONT)

    asyncio.run(run_calls())


def test_fail_over_while_default_executor_is_busy(private_cluster):
    async def run_calls():
        async with zonemeta.AsyncClient(private_cluster.http_addresses) as client:
            require_success(private_cluster, "create_bucket", bucket="photos")
            await put_object(client)
            process_id = find_connected_process_id(private_cluster)
            loop = asyncio.get_running_loop()
            loop.set_default_executor(ThreadPoolExecutor(1))
            loop.run_in_executor(None, time.sleep, FAILOVER_LIMIT_S + 2)
            os.kill(process_id, signal.SIGKILL)
            await put_object(client)

    asyncio.run(run_calls())


def test_keep_timeout_after_cancelled_feed_reads(private_cluster):
    async def run_calls():
        async with zonemeta.AsyncClient(private_cluster.http_addresses) as client:
            [partition] = await client.list_partitions("photos", max_count=1)
            for _ in range(12):
                reads = [asyncio.wait_for(client.read_changes(partition, wait_ms=30_000), 0.5) for _ in range(32)]
                await asyncio.gather(*reads, return_exceptions=True)
            await asyncio.wait_for(client.batch_put_objects([PUT]), 11)

    require_success(private_cluster, "create_bucket", bucket="photos", stripe_count=1, change_retention_s=3600)
    asyncio.run(run_calls())


def test_stream_requests_beside_many_hung_endpoints(private_cluster):
    def put_through_stream(endpoints):
        with zonemeta.Client(endpoints) as client:
            return next(iter(client.stream_requests([PUT])))

    require_success(private_cluster, "create_bucket", bucket="photos")
    with contextlib.ExitStack() as cleanup, ThreadPoolExecutor(24) as executor:
        listeners = [cleanup.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(9)]
        endpoints = [f"127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]
        results = list(executor.map(put_through_stream, [endpoints + private_cluster.http_addresses[:1]] * 24))
    assert [result for result in results if isinstance(result, zonemeta.Error)] == []


@requires_root
@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_stop_command_that_runs_as_pid_1(private_cluster, signal_number):
    require_success(private_cluster, "create_bucket", bucket="events", change_retention_s=3600)
    command = ["unshare", "--pid", "--fork", "--kill-child", PROGRAM_DIRECTORY / "zonemeta", "changes", "events"]
    with subprocess.Popen([*command, "--follow", "--endpoint", private_cluster.addresses[0]]) as process:
        try:
            time.sleep(2)
            os.kill(int(Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text()), signal_number)
            process.wait(5)
        finally:
            process.kill()


@pytest.fixture(scope="module")
def run_go_test(tmp_path_factory):
    """Runs a test of go/known_issues_test.go, in which `proxy.zonemeta.test` has two addresses."""
    directory = tmp_path_factory.mktemp("go")
    subprocess.run([ROOT_DIRECTORY / "go/build"], env=os.environ | {"OUTPUT_DIRECTORY": str(directory)}, check=True)
    (directory / "hosts").write_text("127.0.2.1 proxy.zonemeta.test\n127.0.2.2 proxy.zonemeta.test\n")
    setup = 'ip link set lo up && mount --bind hosts /etc/hosts && exec ./test -test.run "$0"'
    command = ["unshare", "--net", "--mount", "env", "ZONEMETA_TEST_KNOWN_ISSUES=1", "sh", "-c", setup]
    return lambda name: subprocess.run([*command, f"TestKnownIssue{name}"], cwd=directory, check=False).returncode


@requires_root
def test_go_client_fails_over_although_callers_cancel(run_go_test):
    assert run_go_test("FailOverAlthoughCallersCancel") == 0


@requires_root
def test_go_client_fails_over_within_one_host_name(run_go_test):
    assert run_go_test("FailOverWithinOneHostName") == 0


@requires_root
def test_go_client_applies_the_timeout_of_a_batch(run_go_test):
    assert run_go_test("ApplyTheTimeoutOfABatch") == 0
