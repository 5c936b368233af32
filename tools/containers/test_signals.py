"""A command as a container's PID 1, for which the kernel discards each signal that has no handler."""

import os
import signal
import subprocess
from pathlib import Path

import pytest

import zonemeta
from conftest import PROGRAM_DIRECTORY, TIMEOUT_S

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="namespaces need root")


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_stop_command_that_runs_as_pid_1(cluster, signal_number):
    bucket = f"signal-{signal_number.value}"
    with zonemeta.Client(cluster.http_addresses, timeout_s=TIMEOUT_S) as client:
        client.create_bucket(bucket, change_retention_s=3600)
        client.put_object(bucket, "key", size=1, checksum="00", locations=[])
    command = ["unshare", "--pid", "--fork", "--kill-child", PROGRAM_DIRECTORY / "zonemeta", "changes", bucket]
    command += ["--follow", "--endpoint", cluster.addresses[0], f"--timeout={TIMEOUT_S}s"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            assert b"key" in process.stdout.readline()
            os.kill(int(Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text()), signal_number)
            assert process.wait(20) == 128 + signal_number
        finally:
            process.kill()
