"""One run on a local cluster: load with faults, reopening, read-back and the check of the history."""

import argparse
import asyncio
import signal
from collections.abc import Callable

import disk_damage
from backup_workload import BackupOptions
from check_memory import check_peak_memory, check_released_memory
from churn_faults import MIN_NODE_COUNT, summarize_churn
from client import Client, ClientConfig, RunError
from clock_faults import ClockFaultInjector
from cluster import Cluster
from history import Json, Violation
from load_run import check_recorded_calls, create_buckets, read_back, read_back_model, run_load_processes

SPLIT_INTERVAL_S = 2
RESTORE_PORT_OFFSET = 900
EVICTION_INTERVAL_S = 0.5


async def evict_tables(cluster: Cluster, is_stopped: Callable[[], bool]) -> None:
    """`memory_mib` does not limit the page cache, which would otherwise serve every read."""
    while not is_stopped():
        for node in list(cluster.nodes):
            await asyncio.to_thread(disk_damage.evict_tables, node.data_directory)
        await asyncio.sleep(EVICTION_INTERVAL_S)


async def apply_faults(injector: ClockFaultInjector, options: argparse.Namespace) -> None:
    try:
        await asyncio.sleep(3)
        slice_index, slice_count = options.slice
        names = options.faults or list(injector.list_scenarios())[slice_index::slice_count]
        await injector.run_schedule(options.duration_s, names * options.repeat)
        await injector.run_scenario("reopen_cluster", injector.reopen_cluster)
        await injector.run_scenario("replace_initial_nodes", injector.replace_initial_nodes)
        if len(injector.cluster.nodes) >= MIN_NODE_COUNT:
            await injector.run_scenario("replace_zone", injector.replace_zone)
    except RunError as error:
        injector.violations.append(Violation("recovery", str(error)))


async def run_faults(cluster: Cluster, options: argparse.Namespace, seed: int) -> tuple[list[Violation], Json]:
    """Returns the violations and the statistics of one run on a started cluster."""
    async with cluster.run_proxy() as proxy_address:
        config = ClientConfig(cluster.get_http_addresses(), proxy_address=proxy_address)
        return await record_and_check(cluster, config, options, seed)


async def record_and_check(
    cluster: Cluster, config: ClientConfig, options: argparse.Namespace, seed: int
) -> tuple[list[Violation], Json]:
    directory = cluster.directory
    client = Client(config, directory / "main.jsonl", str(seed))
    injector = ClockFaultInjector(cluster, client, seed)
    statistics: Json = {"faults": injector.events}
    try:
        await create_buckets(client)
        await injector.probes.find_candidates()
        inventory_path = directory / "cluster" / "inventory.toml"
        backup_options = BackupOptions(cluster.binary, inventory_path, options.base_port + RESTORE_PORT_OFFSET)
        async with run_load_processes(config, directory, seed, options.rate, backup_options) as is_stopped:
            splits = asyncio.create_task(injector.probes.split_shards(SPLIT_INTERVAL_S, is_stopped))
            evictions = asyncio.create_task(evict_tables(cluster, lambda: is_stopped() or not options.memory_mib))
            memory = asyncio.create_task(check_peak_memory(cluster, options.memory_mib, is_stopped, statistics))
            await apply_faults(injector, options)
        await asyncio.gather(splits, evictions)
        injector.violations += await memory
        running_addresses = [node.http_address for node in cluster.nodes if await node.is_ready()]
        injector.violations += await check_released_memory([config.proxy_address, *running_addresses])
        statistics["churn"] = summarize_churn(injector.events)
        injector.stop_nodes(cluster.nodes, signal.SIGKILL)
        injector.revive_nodes(cluster.nodes, signal.SIGKILL)
        await injector.wait_for_recovery()
        await read_back(client, directory)
        await read_back_model(config, cluster.get_command_line(), directory)
        await injector.wait_for_recovery()
        statistics["shard_count"] = len((await client.retry_until_definitive("get_status", {})).response["shards"])
    except RunError as error:
        return [*injector.violations, Violation("recovery", str(error))], statistics
    finally:
        client.close()
        cluster.stop()
    return injector.violations + check_recorded_calls(directory, injector.outages, statistics), statistics
