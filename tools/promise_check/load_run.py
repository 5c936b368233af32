"""The stages that every run shares, whoever applies its faults: load, read-back and check."""

import asyncio
import contextlib
import dataclasses
import importlib.util
import multiprocessing
import pickle
from collections import Counter
from collections.abc import AsyncIterator, Callable, Iterable
from pathlib import Path

from backup_workload import BackupOptions
from check_export import check_export
from check_garbage import check_garbage
from check_outcomes import group_writes
from check_responses import check_responses
from checker import check_history
from client import Client, ClientConfig, RunError
from command_line import CommandLine
from feature_run import (
    DIRECTORY_NAME,
    check_feature_calls,
    list_bucket_requests,
    read_back_features,
    run_feature_process,
)
from history import PROXY_ID, Call, Json, Outage, Violation, read_calls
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


async def create_buckets(client: Client) -> None:
    requests: list[Json] = [{"bucket": name, "stripe_count": count} for name, count in STRIPE_COUNTS.items()]
    for name, is_versioned in MODEL_BUCKETS.items():
        requests.append({"bucket": name, "versioning": is_versioned, "stripe_count": MODEL_STRIPE_COUNT})
    await send_all(client, "create_bucket", requests + list_bucket_requests())


@contextlib.asynccontextmanager
async def run_load_processes(
    config: ClientConfig, directory: Path, seed: int, rate: int, backup_options: BackupOptions
) -> AsyncIterator[Callable[[], bool]]:
    """Runs the load, recorded in `directory`, until the block ends. Yields a function that tells whether it has."""
    config = dataclasses.replace(config, uses_streams=importlib.util.find_spec("grpc_reflection") is not None)
    if not config.uses_streams:
        print("sending no call over StreamCalls: that requires the package grpcio-reflection")
    context = multiprocessing.get_context("spawn")
    stop_event = context.Event()
    processes = [
        context.Process(
            target=run_load_process,
            args=(config, directory / f"load{index}.jsonl", seed, rate // LOAD_PROCESS_COUNT, stop_event),
            daemon=True,
        )
        for index in range(LOAD_PROCESS_COUNT)
    ]
    (directory / "model").mkdir()
    arguments = (config, directory / "model", seed, stop_event)
    processes.append(context.Process(target=run_model_process, args=arguments, daemon=True))
    feature_arguments = (config, directory / DIRECTORY_NAME, seed, backup_options, stop_event)
    processes.append(context.Process(target=run_feature_process, args=feature_arguments, daemon=True))
    for process in processes:
        process.start()
    try:
        yield stop_event.is_set
    finally:
        stop_event.set()
        for process in processes:
            await asyncio.to_thread(process.join)
    if any(process.exitcode for process in processes):
        raise RunError("a load process failed, so the history is incomplete")


async def read_back(client: Client, directory: Path) -> None:
    """Looks up every request ID, gets every key and lists every bucket."""
    client.history_file.flush()
    requests = [write.attempts[0].request for write in group_writes(read_calls(directory.glob("*.jsonl")))]
    await send_all(client, "get_outcome", ({"request_id": r["request_id"]} for r in requests))
    keys = sorted({(request["bucket"], request["key"]) for request in requests})
    await send_all(client, "get_object", ({"bucket": bucket, "key": key} for bucket, key in keys))
    for bucket in sorted({bucket for bucket, _ in keys} - set(MODEL_BUCKETS)):
        await list_bucket(client, bucket)


async def read_back_model(config: ClientConfig, command_line: CommandLine, directory: Path) -> None:
    """Reads back and exports the keys of the reference model, and adds any violation to its record."""
    record_path = directory / "model" / "record.pickle"
    client = Client(config, directory / "model" / "main.jsonl", "model", is_compacting=False)
    workload = ModelWorkload(client, pickle.loads(record_path.read_bytes()))
    await workload.read_back()
    for bucket in MODEL_BUCKETS:
        await check_export(command_line, directory, workload, bucket)
    client.close()
    record_path.write_bytes(pickle.dumps(workload.record))
    await read_back_features(config, directory / DIRECTORY_NAME)


def count_results(calls: list[Call]) -> dict[str, int]:
    results = Counter(f"{c.operation} {c.status} {c.get_error_code()}".strip() for c in calls)
    return dict(sorted(results.items()))


def check_model_calls(directory: Path, outages: list[Outage], statistics: Json) -> list[Violation]:
    record = pickle.loads((directory / "record.pickle").read_bytes())
    calls = read_calls(directory.glob("*.jsonl"))
    for call in calls:
        if "entries" in call.response:
            call.response["entries"] = [e for e in call.response["entries"] if not e["key"].endswith(PROBE_SUFFIX)]
    statistics |= {
        "model_call_count": len(calls),
        "blob_count": len(record.blobs),
        "model_results": count_results(calls),
    }
    return [*record.violations, *check_responses(calls, outages), *check_garbage(calls, record.blobs)]


def check_recorded_calls(directory: Path, outages: list[Outage], statistics: Json) -> list[Violation]:
    """Checks the calls in `directory` after both read-backs, and adds their counts to `statistics`."""
    violations = check_model_calls(directory / "model", outages, statistics)
    violations += check_feature_calls(directory / DIRECTORY_NAME, outages, statistics)
    calls = read_calls(directory.glob("*.jsonl"))
    statistics["streamed_call_count"] = sum(call.is_streamed for call in calls)
    statistics |= {"call_count": len(calls), "results": count_results(calls)}
    statistics["proxy_call_count"] = sum(call.node_id == PROXY_ID for call in calls)
    return violations + check_history(calls, outages)
