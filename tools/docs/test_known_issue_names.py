"""Checks that docs/known-issues.md and the tests of known issues name each other."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[2]
LAST_CELL = re.compile(r"\|([^|\n]*)\|$", re.MULTILINE)


def list_documented_names():
    cells = LAST_CELL.findall((ROOT / "docs/known-issues.md").read_text())
    return [name for cell in cells for name in re.findall(r"`(\w+)`", cell)]


def list_test_names():
    rust_source = "".join(path.read_text() for path in (ROOT / "crates").rglob("*.rs"))
    python_source = "".join(path.read_text() for path in (ROOT / "tools/known_issues").glob("test_known_*.py"))
    return [
        *re.findall(r"#\[(?:tokio::)?test\b.*\n(?:\s*#.*\n)*\s*(?:async )?fn (\w+)", rust_source),
        *re.findall(r'(?:def test_|"\w+/)(\w+)', python_source),
    ]


def test_name_only_existing_tests():
    documented_names, test_names = list_documented_names(), list_test_names()
    assert documented_names
    assert [name for name in documented_names if not any(name in test_name for test_name in test_names)] == []


def test_document_every_known_issue_test():
    documented_names = list_documented_names()
    test_names = [name for name in list_test_names() if name.startswith("known_issue_")]
    assert test_names
    assert [test_name for test_name in test_names if not any(name in test_name for name in documented_names)] == []
