"""One run: load with faults, reopening, read-back and the check of the history."""

import argparse
import asyncio
import multiprocessing
from collections import Counter
from collections.abc import Iterable

from check_outcomes import group_writes
from checker import check_history
from client import Client, RunError
from cluster import Cluster
from faults import FaultInjector
from history import Json, Violation, read_calls
from workload import STRIPE_COUNTS, run_load_process

LOAD_PROCESS_COUNT = 2


async def send_all(client: Client, operation: str, requests: Iterable[Json]) -> None:
    remaining = iter(requests)

    async def send_remaining() -> None:
        for request in remaining:
            await client.retry_until_definitive(operation, request)

    await asyncio.gather(*(send_remaining() for _ in range(48)))


async def list_bucket(client: Client, bucket: str) -> None:
    request = {"bucket": bucket}
    while True:
        call = await client.retry_until_definitive("list_objects", request, listing_id=bucket)
        if not (token := call.response.get("next_continuation_token")):
            return
        request = {"bucket": bucket, "continuation_token": token}


async def read_back(cluster: Cluster, client: Client) -> None:
    """Looks up every request ID, gets every key and lists every bucket."""
    client.history_file.flush()
    writes = group_writes(read_calls(cluster.directory.glob("*.jsonl")))
    requests = [write.attempts[0].request for write in writes]
    await send_all(client, "get_outcome", ({"request_id": r["request_id"]} for r in requests))
    keys = sorted({(request["bucket"], request["key"]) for request in requests})
    await send_all(client, "get_object", ({"bucket": bucket, "key": key} for bucket, key in keys))
    for bucket in sorted({bucket for bucket, _ in keys}):
        await list_bucket(client, bucket)


async def run_load(injector: FaultInjector, options: argparse.Namespace, seed: int) -> None:
    context = multiprocessing.get_context("spawn")
    stop_event = context.Event()
    addresses, directory = injector.client.addresses, injector.cluster.directory
    rate = options.rate // LOAD_PROCESS_COUNT
    processes = [
        context.Process(
            target=run_load_process,
            args=(addresses, directory / f"load{index}.jsonl", seed, rate, stop_event),
            daemon=True,
        )
        for index in range(LOAD_PROCESS_COUNT)
    ]
    for process in processes:
        process.start()
    try:
        await asyncio.sleep(3)
        await injector.run_schedule(options.duration_s, options.faults)
    except RunError as error:
        injector.violations.append(Violation("recovery", str(error)))
    finally:
        stop_event.set()
        for process in processes:
            await asyncio.to_thread(process.join)
    if any(process.exitcode for process in processes):
        raise RunError("a load process failed, so the history is incomplete")


async def run_faults(cluster: Cluster, options: argparse.Namespace, seed: int) -> tuple[list[Violation], Json]:
    """Returns the violations and the statistics of one run on a started cluster."""
    client = Client(cluster.get_http_addresses(), cluster.directory / "main.jsonl", str(seed))
    injector = FaultInjector(cluster, client, seed)
    violations = injector.violations
    statistics: Json = {"faults": injector.events}
    try:
        buckets = ({"bucket": name, "stripe_count": n} for name, n in STRIPE_COUNTS.items())
        await send_all(client, "create_bucket", buckets)
        await injector.find_probe_keys()
        await run_load(injector, options, seed)
        if surviving_ids := cluster.stop():
            violations.append(Violation("shutdown", f"nodes {surviving_ids} outlived SIGTERM"))
        await cluster.start()
        await injector.wait_for_recovery()
        await read_back(cluster, client)
        await injector.wait_for_recovery()
    except RunError as error:
        return [*violations, Violation("recovery", str(error))], statistics
    finally:
        client.close()
        cluster.stop()
    calls = read_calls(cluster.directory.glob("*.jsonl"))
    results = Counter(f"{c.operation} {c.status} {c.get_error_code()}".strip() for c in calls)
    statistics |= {"call_count": len(calls), "results": dict(sorted(results.items()))}
    return violations + check_history(calls, injector.outages), statistics
