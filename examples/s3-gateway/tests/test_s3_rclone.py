"""rclone copies and verifies 10,000 files while a zone is killed. `pytest -s` prints the durations."""

import os
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from s3_fixtures import ACCESS_KEY_ID, AWS_ENVIRONMENT, IMMEDIATE_COLLECTION, SECRET_ACCESS_KEY, run_gateway, wait_until

pytest_plugins = ["s3_fixtures"]

FILE_COUNT = 10_000
CHANGED_FILE_COUNT = 200
# Detects a hang on a busy machine. It is not a performance target.
RCLONE_TIMEOUT_S = 1200


def run_rclone(gateway, *arguments):
    """Returns the log of a successful run."""
    remote = {
        "TYPE": "s3",
        "PROVIDER": "Other",
        "ENV_AUTH": "false",
        "ENDPOINT": gateway.url,
        "REGION": "us-east-1",
        "ACCESS_KEY_ID": ACCESS_KEY_ID,
        "SECRET_ACCESS_KEY": SECRET_ACCESS_KEY,
    }
    environment = {f"RCLONE_CONFIG_GATEWAY_{name}": value for name, value in remote.items()}
    environment |= {**AWS_ENVIRONMENT, "PATH": os.environ["PATH"], "HOME": str(gateway.directory)}
    # With `--retries 1`, rclone retries requests but never repeats the whole command.
    command = ["rclone", "--config", os.devnull, "--retries", "1", "--transfers", "32", "--checkers", "32", *arguments]
    start_time = time.monotonic()
    result = subprocess.run(
        command, env=environment, capture_output=True, text=True, timeout=RCLONE_TIMEOUT_S, check=False
    )
    assert result.returncode == 0, result.stderr[-4000:]
    print(f"rclone {arguments[0]} {list(arguments[3:])}: {time.monotonic() - start_time:.1f} s")
    return result.stderr


def check_files(gateway, source, destination, expected_count, *options):
    log = run_rclone(gateway, "check", source, destination, *options)
    assert ": 0 differences found" in log and f": {expected_count} matching files" in log, log
    assert "could not be checked" not in log, log


def test_sync_and_check_while_zone_is_killed(private_cluster, tmp_path):
    generator, source = random.Random(1), tmp_path / "source"
    paths = [source / f"directory {index % 7}" / f"file+{index}é" for index in range(FILE_COUNT)]
    for path in paths:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(generator.randbytes(generator.randrange(4096)))

    with run_gateway(private_cluster, tmp_path / "gateway", *IMMEDIATE_COLLECTION) as gateway:
        destination = f"gateway:{gateway.create_bucket()}"
        with ThreadPoolExecutor(1) as pool:
            sync = pool.submit(run_rclone, gateway, "sync", source, destination)
            wait_until(lambda: sync.done() or len(gateway.list_blobs()) >= FILE_COUNT // 10)
            private_cluster.kill_zone("a")
            blob_count = len(gateway.list_blobs())
            sync.result()
        assert blob_count < FILE_COUNT, "the sync ended before the zone was killed"
        print(f"killed zone a at {blob_count} blobs; {gateway.count_outcome_lookups()} unknown outcomes")
        check_files(gateway, source, destination, FILE_COUNT)

        for _ in range(CHANGED_FILE_COUNT):
            paths.pop().unlink()
        for path in paths[:CHANGED_FILE_COUNT]:
            path.write_bytes(generator.randbytes(5000))
        run_rclone(gateway, "sync", source, destination)
        wait_until(lambda: len(gateway.list_blobs()) <= len(paths))
        check_files(gateway, source, destination, len(paths), "--download")
