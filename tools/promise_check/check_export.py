"""Checks that an export and an import reproduce every version of a bucket."""

from cluster import Cluster
from history import Json
from model_workload import ModelWorkload


async def check_export(cluster: Cluster, workload: ModelWorkload, bucket: str) -> None:
    """Imports the export of `bucket` under another name, and compares the two listings."""
    path, restored_bucket = cluster.directory / f"{bucket}.export", f"{bucket}-restored"
    results = [await cluster.run_command("export", str(path), "--bucket", bucket)]
    if path.exists():
        path.write_text(path.read_text().replace(f'"{bucket}"', f'"{restored_bucket}"'))
        results.append(await cluster.run_command("import", str(path)))

    async def list_versions(name: str) -> list[Json]:
        return await workload.list_entries("list_versions", {"bucket": name, "include_content": True}, "versions")

    if any(status for status, _ in results) or await list_versions(bucket) != await list_versions(restored_bucket):
        workload.report_violation("export", f"{restored_bucket} differs from {bucket}; the commands returned {results}")
