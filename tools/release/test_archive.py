"""Checks the archive that scripts/release builds."""

import posixpath
import re
import subprocess
import tarfile
from pathlib import Path

from conftest import PROGRAM_DIRECTORY

ROOT = Path(__file__).parents[2]
RELATIVE_LINK = re.compile(r"\]\(([^():#\s]+)[#)]")


def test_include_the_target_of_every_relative_link():
    output = subprocess.check_output([ROOT / "scripts/release", PROGRAM_DIRECTORY], text=True)
    with tarfile.open(ROOT / output.splitlines()[-1]) as archive:
        names = archive.getnames()
        targets = {
            posixpath.normpath(posixpath.join(posixpath.dirname(name), link))
            for name in names
            if name.endswith(".md")
            for link in RELATIVE_LINK.findall(archive.extractfile(name).read().decode())
        }
    assert any(target.endswith("/docs/operations/runbook.md") for target in targets)
    assert sorted(targets.difference(names)) == []
