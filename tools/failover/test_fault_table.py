"""One table of faults for all clients. Needs root, and `cargo build --release --bins --example put_repeatedly`."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from conftest import PROGRAM_DIRECTORY

ROOT_DIRECTORY = Path(__file__).parents[2]

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="namespaces need root")


@pytest.fixture(scope="module")
def go_program():
    subprocess.run([ROOT_DIRECTORY / "go/build"], check=True)
    return ROOT_DIRECTORY / "target/go/test"


@pytest.mark.parametrize("fault", ["kill", "pause", "isolate"])
def test_every_client_succeeds_again_within_ten_seconds(go_program, fault):
    command = [sys.executable, Path(__file__).with_name("check_failover.py"), fault, go_program]
    subprocess.run(command, env=os.environ | {"ZONEMETA_BIN_DIR": str(PROGRAM_DIRECTORY)}, check=True)
