"""`AsyncClient` on real clusters."""

import asyncio
import contextlib
import itertools
import random
import signal

import pytest

import zonemeta
from conftest import TIMEOUT_S
from zonemeta import AsyncClient, Get, Location, OutcomeUnknown, PartReference, Put, RetryLater

LOCATIONS = [Location(volume_id=4, blob_id="a1b2", length=0), Location(volume_id=2**53 - 1, blob_id="00", offset=7)]
CONTENT = {"size": 5, "checksum": "00ff", "locations": LOCATIONS}


async def check_operations(client: AsyncClient, reference: zonemeta.Client) -> None:
    assert await client.create_bucket("asyncio", versioning=True, change_retention_s=600) is None
    keys = [f"猫{index:03}" for index in range(600)]
    puts = await asyncio.gather(*(client.put_object("asyncio", key, **CONTENT, metadata={"key": key}) for key in keys))
    records = await asyncio.gather(*(client.get_object("asyncio", key) for key in keys))
    assert [record.version for record in records] == [written.version for written in puts]
    assert (records[0].locations, records[0].metadata) == (LOCATIONS, {"key": keys[0]})
    assert records == reference.batch_get_objects(Get("asyncio", key) for key in keys)
    assert await client.get_outcome(puts[0].request_id) == reference.get_outcome(puts[0].request_id)
    pages = [page async for page in client.paginate_objects("asyncio", max_keys=250)]
    assert [entry.key for page in pages for entry in page.objects] == keys
    [partition] = await client.list_partitions("asyncio", max_count=1)
    assert (await anext(client.follow_changes(partition))).key in keys

    await client.relocate_object("asyncio", keys[0], if_revision=records[0].revision, locations=LOCATIONS[:1])
    revised = await client.update_metadata("asyncio", keys[0], set={"tag": "new"}, remove=["key"])
    record = reference.get_object("asyncio", keys[0])
    assert (record.revision, record.locations, record.metadata) == (revised.revision, LOCATIONS[:1], {"tag": "new"})
    marker = await client.delete_object("asyncio", keys[0])
    record = await client.get_object("asyncio", keys[0], include_delete_marker=True)
    assert record == reference.get_object("asyncio", keys[0], include_delete_marker=True)
    assert (await client.delete_object("asyncio", keys[0], version=marker.version)).is_marker_deleted

    upload_id = (await client.create_upload("asyncio", "parts")).upload_id
    await client.put_part("asyncio", "parts", upload_id, 1, **CONTENT)
    parts = [PartReference(1, "00ff")]
    written = await client.complete_upload("asyncio", "parts", upload_id, parts=parts, checksum="01")
    assert reference.get_object("asyncio", "parts").version == written.version
    await client.abort_upload("asyncio", "parts", (await client.create_upload("asyncio", "parts")).upload_id)

    puts = [Put("asyncio", key, 5, "00", LOCATIONS, if_absent=True) for key in ("new", keys[1])]
    assert [*map(type, await client.batch_put_objects(puts))] == [zonemeta.Written, zonemeta.PreconditionFailed]
    assert await client.batch_put_objects([]) == []
    with pytest.raises(zonemeta.NoSuchKey):
        await client.get_object("asyncio", "absent")
    for name, value in [
        ("checksum", "xy"),
        ("size", -1),
        ("locations", [None]),
        ("locations", LOCATIONS * 15_000),
        ("metadata", {"name": "x" * (5 << 20)}),
    ]:
        with pytest.raises(zonemeta.Error, match="^invalid_argument"):
            await client.put_object("asyncio", "invalid", **{**CONTENT, name: value})
    with pytest.raises(zonemeta.Error, match="^invalid_argument.*remove"):
        await client.update_metadata("asyncio", keys[1], remove="key")


def test_return_the_results_of_the_synchronous_client(cluster):
    async def run_client():
        async with AsyncClient(cluster.http_addresses, timeout_s=TIMEOUT_S) as client:
            await check_operations(client, reference)
        with pytest.raises(zonemeta.Error, match="closed"):
            await client.get_status()

    with zonemeta.Client(cluster.http_addresses, timeout_s=TIMEOUT_S) as reference:
        asyncio.run(run_client())


class Workload:
    """Writes through one list of endpoints, and checks each answer."""

    def __init__(self, prefix: str, client: AsyncClient, short_client: AsyncClient) -> None:
        self.prefix, self.client, self.short_client = prefix, client, short_client
        self.versions: dict[str, list[int]] = {f"{prefix}/chain/{index}": [] for index in range(16)}
        self.errors: dict[str, zonemeta.Error] = {}
        self.is_running = True

    async def append_versions(self, key: str) -> None:
        """A write that applies twice fails its condition."""
        versions = self.versions[key]
        while self.is_running:
            condition = {"if_version": versions[-1]} if versions else {"if_absent": True}
            versions.append((await self.client.put_object("photos", key, **CONTENT, **condition)).version)
            assert (await self.client.get_object("photos", key)).version == versions[-1]

    async def put_with_short_timeout(self, worker_index: int) -> None:
        keys = (f"{self.prefix}/short/{worker_index}/{index}" for index in itertools.count())
        while self.is_running:
            try:
                written = await self.short_client.put_object("photos", key := next(keys), **CONTENT)
                self.versions[key] = [written.version]
            except (RetryLater, OutcomeUnknown) as error:
                self.errors[key] = error

    async def wait_for_progress(self) -> None:
        counts = {key: len(versions) for key, versions in self.versions.items() if "/chain/" in key}
        while any(len(self.versions[key]) < count + 3 for key, count in counts.items()):
            await asyncio.sleep(0.01)

    async def check_stored_versions(self) -> None:
        for key, error in self.errors.items():
            if (
                isinstance(error, OutcomeUnknown)
                and (outcome := await self.client.get_outcome(error.request_id)).version
            ):
                self.versions[key] = [outcome.version]
        stored: dict[str, list[int]] = {}
        async for page in self.client.paginate_versions("photos", prefix=f"{self.prefix}/"):
            for entry in page.versions:
                stored.setdefault(entry.key, []).insert(0, entry.version)
        assert stored == self.versions


async def run_fault(cluster, fault: signal.Signals) -> None:
    def send_signal(number: signal.Signals) -> None:
        cluster.nodes[0].send_signal(number)
        cluster.proxies[0].send_signal(number)

    async with contextlib.AsyncExitStack() as cleanup, asyncio.timeout(TIMEOUT_S):
        workloads = []
        for name, endpoints in (("nodes", cluster.node_addresses), ("proxies", cluster.proxy_addresses)):
            options = {"credentials": cluster.credentials, "attempt_timeout_s": 1}
            clients = [AsyncClient(endpoints, timeout_s=timeout_s, **options) for timeout_s in (TIMEOUT_S, 0.3)]
            workloads.append(Workload(f"{fault.name}/{name}", *[await cleanup.enter_async_context(c) for c in clients]))
        async with asyncio.TaskGroup() as tasks:
            for workload in workloads:
                for index, key in enumerate(list(workload.versions)):
                    tasks.create_task(workload.append_versions(key))
                    tasks.create_task(workload.put_with_short_timeout(index))
            await asyncio.gather(*(workload.wait_for_progress() for workload in workloads))
            send_signal(fault)
            await asyncio.gather(*(workload.wait_for_progress() for workload in workloads))
            for workload in workloads:
                workload.is_running = False
        # The paused processes now execute the requests in their sockets.
        send_signal(signal.SIGCONT)
        for workload in workloads:
            await workload.check_stored_versions()


def test_store_exactly_the_acknowledged_writes_through_a_pause_and_a_kill(tls_cluster, monkeypatch):
    monkeypatch.setattr(random, "shuffle", lambda endpoints: None)
    asyncio.run(run_fault(tls_cluster, signal.SIGSTOP))
    asyncio.run(run_fault(tls_cluster, signal.SIGKILL))
