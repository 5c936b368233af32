"""One run: load with faults, reopening, read-back and the check of the history."""

import argparse
import asyncio
import multiprocessing
import pickle
import signal
from collections import Counter
from collections.abc import Iterable

from check_export import check_export
from check_garbage import check_garbage
from check_outcomes import group_writes
from check_responses import check_responses
from checker import check_history
from client import Client, RunError
from cluster import Cluster
from history import Call, Json, Violation, read_calls
from membership_faults import MembershipFaultInjector
from model_workload import MODEL_BUCKETS, MODEL_STRIPE_COUNT, ModelWorkload, run_model_process
from shard_probes import PROBE_SUFFIX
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
    for bucket in sorted({bucket for bucket, _ in keys} - set(MODEL_BUCKETS)):
        await list_bucket(client, bucket)


async def check_model(injector: MembershipFaultInjector, statistics: Json) -> list[Violation]:
    """Reads back the keys of the reference model, and checks its calls."""
    directory = injector.cluster.directory / "model"
    record = pickle.loads((directory / "record.pickle").read_bytes())
    client = Client(injector.client.addresses, directory / "main.jsonl", "model", is_compacting=False)
    workload = ModelWorkload(client, record)
    await workload.read_back()
    for bucket in MODEL_BUCKETS:
        await check_export(injector.cluster, workload, bucket)
    client.close()
    calls = read_calls(directory.glob("*.jsonl"))
    for call in calls:
        if "entries" in call.response:
            call.response["entries"] = [e for e in call.response["entries"] if not e["key"].endswith(PROBE_SUFFIX)]
    statistics |= {
        "model_call_count": len(calls),
        "blob_count": len(record.blobs),
        "model_results": count_results(calls),
    }
    return [*record.violations, *check_responses(calls, injector.outages), *check_garbage(calls, record.blobs)]


def count_results(calls: list[Call]) -> dict[str, int]:
    results = Counter(f"{c.operation} {c.status} {c.get_error_code()}".strip() for c in calls)
    return dict(sorted(results.items()))


async def run_load(injector: MembershipFaultInjector, options: argparse.Namespace, seed: int) -> None:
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
    (directory / "model").mkdir()
    arguments = (addresses, directory / "model", seed, stop_event)
    processes.append(context.Process(target=run_model_process, args=arguments, daemon=True))
    for process in processes:
        process.start()
    splits = asyncio.create_task(injector.probes.split_shards(stop_event.is_set))
    try:
        await asyncio.sleep(3)
        slice_index, slice_count = options.slice
        names = options.faults or list(injector.list_scenarios())[slice_index::slice_count]
        await injector.run_schedule(options.duration_s, names)
        await injector.run_scenario("reopen_cluster", injector.reopen_cluster)
        await injector.run_scenario("replace_initial_nodes", injector.replace_initial_nodes)
    except RunError as error:
        injector.violations.append(Violation("recovery", str(error)))
    finally:
        stop_event.set()
        await splits
        for process in processes:
            await asyncio.to_thread(process.join)
    if any(process.exitcode for process in processes):
        raise RunError("a load process failed, so the history is incomplete")


async def run_faults(cluster: Cluster, options: argparse.Namespace, seed: int) -> tuple[list[Violation], Json]:
    """Returns the violations and the statistics of one run on a started cluster."""
    client = Client(cluster.get_http_addresses(), cluster.directory / "main.jsonl", str(seed))
    injector = MembershipFaultInjector(cluster, client, seed)
    violations = injector.violations
    statistics: Json = {"faults": injector.events}
    try:
        buckets = ({"bucket": name, "stripe_count": n} for name, n in STRIPE_COUNTS.items())
        await send_all(client, "create_bucket", buckets)
        options_by_name = {
            name: {"versioning": flag, "stripe_count": MODEL_STRIPE_COUNT} for name, flag in MODEL_BUCKETS.items()
        }
        await send_all(client, "create_bucket", ({"bucket": name} | each for name, each in options_by_name.items()))
        await injector.probes.find_candidates()
        await run_load(injector, options, seed)
        injector.stop_nodes(cluster.nodes, signal.SIGKILL)
        injector.revive_nodes(cluster.nodes, signal.SIGKILL)
        await injector.wait_for_recovery()
        await read_back(cluster, client)
        violations += await check_model(injector, statistics)
        await injector.wait_for_recovery()
        statistics["shard_count"] = len((await client.retry_until_definitive("get_status", {})).response["shards"])
    except RunError as error:
        return [*violations, Violation("recovery", str(error))], statistics
    finally:
        client.close()
        cluster.stop()
    calls = read_calls(cluster.directory.glob("*.jsonl"))
    statistics |= {"call_count": len(calls), "results": count_results(calls)}
    return violations + check_history(calls, injector.outages), statistics
