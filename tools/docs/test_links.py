"""Checks the relative links of all Markdown files, and that the indexes are complete."""

import re
from functools import cache
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
DIRECTORY_NAMES = ["crates", "deploy", "docs", "examples", "journal", "python", "tools", "workloads"]
RELATIVE_LINK = re.compile(r"\]\(([^():#\s]*)(?:#([^()\s]+))?\)")
CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.DOTALL | re.MULTILINE)
HEADING = re.compile(r"^#+ (.+)$", re.MULTILINE)


@cache
def read_prose(path):
    return CODE_BLOCK.sub("", path.read_text())


def list_links(path):
    """Returns the target and the fragment of each relative link."""
    links = RELATIVE_LINK.findall(read_prose(path))
    return [((path.parent / target).resolve() if target else path, fragment) for target, fragment in links]


def list_fragments(path):
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in HEADING.findall(read_prose(path))]


def test_link_only_to_existing_files_and_headings():
    paths = [*ROOT.glob("*.md"), *(path for name in DIRECTORY_NAMES for path in (ROOT / name).rglob("*.md"))]
    broken_links = [
        f"{path.relative_to(ROOT)}: {target}#{fragment}"
        for path in paths
        for target, fragment in list_links(path)
        if not target.exists() or (fragment and target.suffix == ".md" and fragment not in list_fragments(target))
    ]
    assert ROOT / "docs/guarantees.md" in paths
    assert broken_links == []


@pytest.mark.parametrize(("index", "pattern"), [("docs/README.md", "**/*.md"), ("journal/README.md", "*.md")])
def test_list_every_page_in_its_index(index, pattern):
    index_path = ROOT / index
    listed_paths = {target for target, _ in list_links(index_path)} | {index_path}
    assert sorted(set(index_path.parent.glob(pattern)) - listed_paths) == []
