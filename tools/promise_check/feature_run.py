"""The load, the read-back and the check of feeds, scans, usage, settings, backups and uncached reads."""

import asyncio
import contextlib
import pickle
from collections.abc import Iterator
from multiprocessing.synchronize import Event
from pathlib import Path

from backup_workload import BackupOptions, BackupWorkload
from check_feed import check_feed, check_restore
from check_garbage import check_garbage, check_holds
from check_responses import check_responses
from client import Client, ClientConfig
from cold_workload import COLD_BUCKET, DIRECTORY_COUNT, ColdDirectory
from feature_workload import FEATURE_BUCKETS, FeatureRecord, FeatureWorkload
from history import Json, Outage, Violation, iterate_calls, read_calls
from settings_workload import SettingsWorkload

DIRECTORY_NAME = "features"
RECORD_FILE_NAME = "record.pickle"
# The scenario moves a node to a small disk up to this long before it fills it, and back this long afterward.
SMALL_DISK_MARGIN_S = 60


def list_bucket_requests() -> list[Json]:
    settings = {"stripe_count": 3, "change_retention_s": 86400}
    requests = [{"bucket": name, "versioning": flag, **settings} for name, flag in FEATURE_BUCKETS.items()]
    return [*requests, {"bucket": COLD_BUCKET, "stripe_count": 16, "stripe_depth": 1}]


@contextlib.contextmanager
def open_clients(config: ClientConfig, directory: Path, stage: str, seed: int) -> Iterator[list[Client]]:
    """Yields the clients of the reference model, of the bulk jobs and of the cold records."""
    names = (f"{role}-{stage}" for role in ("model", "bulk", "cold"))
    clients = [Client(config, directory / f"{name}.jsonl", f"{seed}-{name}", name.startswith("cold")) for name in names]
    try:
        yield clients
    finally:
        for client in clients:
            client.close()


def run_feature_process(
    config: ClientConfig, directory: Path, seed: int, backup_options: BackupOptions, stop_event: Event
) -> None:
    async def run_workloads() -> None:
        record, is_stopped = FeatureRecord(), stop_event.is_set
        cold_directories = [ColdDirectory(f"{index}/") for index in range(DIRECTORY_COUNT)]
        with open_clients(config, directory, "load", seed) as (client, bulk_client, cold_client):
            backups = BackupWorkload(bulk_client, record, backup_options, directory / "backup")
            await asyncio.gather(
                FeatureWorkload(client, bulk_client, record).generate_load(is_stopped),
                SettingsWorkload(bulk_client, record).generate_load(is_stopped),
                backups.generate_load(is_stopped),
                *(each.generate_load(cold_client, is_stopped) for each in cold_directories),
            )
        (directory / RECORD_FILE_NAME).write_bytes(pickle.dumps((record, cold_directories)))

    directory.mkdir()
    asyncio.run(run_workloads())


async def read_back_features(config: ClientConfig, directory: Path) -> None:
    record_path = directory / RECORD_FILE_NAME
    record, cold_directories = pickle.loads(record_path.read_bytes())
    with open_clients(config, directory, "final", 0) as (client, bulk_client, cold_client):
        await FeatureWorkload(client, bulk_client, record).read_back()
        await SettingsWorkload(bulk_client, record).exceed_quota(has_faults=False)
        for each in cold_directories:
            await each.read_back(cold_client)
            record.violations += each.violations
    record_path.write_bytes(pickle.dumps(record))


def check_feature_calls(directory: Path, outages: list[Outage], statistics: Json) -> list[Violation]:
    record: FeatureRecord = pickle.loads((directory / RECORD_FILE_NAME).read_bytes())
    calls, full_disks = read_calls(directory.glob("model-*.jsonl")), [each for each in outages if each.is_disk_full]
    violations = [*record.violations, *check_responses(iterate_calls(directory.glob("*.jsonl")), outages)]
    violations += [*check_garbage(calls, record.blobs), *check_holds(calls, record.blobs, record.holds)]
    violations += check_feed(record.finished_reads, record.changes)
    for restore in record.restores:
        violations += check_restore(restore, record.changes)
    for start_s, end_s, violation in record.gaps:
        if not any(
            o.start_s - SMALL_DISK_MARGIN_S < end_s and start_s < o.end_s + SMALL_DISK_MARGIN_S for o in full_disks
        ):
            violations.append(violation)
    statistics["feature_call_count"] = sum(1 for _ in iterate_calls(directory.glob("*.jsonl")))
    statistics["features"] = {
        **record.counts,
        "changes": sum(map(len, record.changes.values())),
        "consumed_changes": sum(len(changes) for read in record.finished_reads for changes in read.changes.values()),
        "restores_elsewhere": len(record.restores),
        "restored_versions": sum(len(restore.entries) for restore in record.restores),
        "gaps": len(record.gaps),
    }
    return violations
