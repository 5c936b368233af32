"""The package beside the stubs that protoc generates, which are the package `zonemeta.v1`."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

import zonemeta


@pytest.mark.parametrize("are_stubs_first", [True, False])
def test_import_the_client_and_the_stubs(are_stubs_first: bool, tmp_path: Path) -> None:
    # protoc writes no `__init__.py`.
    (tmp_path / "zonemeta" / "v1").mkdir(parents=True)
    (tmp_path / "zonemeta" / "v1" / "metadata_pb2.py").write_text("NAME = 'stub'\n")
    directories = [str(Path(zonemeta.__file__).parents[1])]
    directories.insert(0 if are_stubs_first else 1, str(tmp_path))
    script = "import zonemeta.v1.metadata_pb2 as stub, zonemeta; print(stub.NAME, zonemeta.Client.__name__)"
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(directories)}
    assert subprocess.check_output([sys.executable, "-c", script], env=environment, text=True) == "stub Client\n"
