"""Checks that an export and an import reproduce every version of a bucket."""

from pathlib import Path

from command_line import CommandLine
from history import Json
from model_workload import ModelWorkload


async def check_export(command_line: CommandLine, directory: Path, workload: ModelWorkload, bucket: str) -> None:
    """Imports the export of `bucket` under another name, and compares the two listings."""
    path, restored_bucket = directory / f"{bucket}.export", f"{bucket}-restored"
    results = [await command_line.run_command("export", str(path), "--bucket", bucket)]
    if path.exists():
        path.write_text(path.read_text().replace(f'"{bucket}"', f'"{restored_bucket}"'))
        results.append(await command_line.run_command("import", str(path)))

    async def list_versions(name: str) -> list[Json]:
        return await workload.client.list_entries(
            "list_versions", {"bucket": name, "include_content": True}, "versions"
        )

    if any(status for status, _ in results) or await list_versions(bucket) != await list_versions(restored_bucket):
        workload.report_violation("export", f"{restored_bucket} differs from {bucket}; the commands returned {results}")
