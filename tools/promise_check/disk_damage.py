"""Changes to the data directory of a node that is not running."""

import random
import shutil
from pathlib import Path

FLIPS_PER_FILE = 8


def empty_directory(directory: Path) -> None:
    shutil.rmtree(directory)
    directory.mkdir()


def restore_directory(directory: Path, backup_directory: Path) -> None:
    shutil.rmtree(directory)
    backup_directory.rename(directory)


def flip_bytes(directory: Path, pattern: str, generator: random.Random) -> list[str]:
    """Damages one nonempty file that matches `pattern`; returns the changed positions.

    Only nonzero bytes change, because padding and preallocated space hold no data.
    """
    paths = [path for path in sorted(directory.glob(pattern)) if path.is_file()]
    paths = [path for path in paths if path.stat().st_size]
    if not paths:
        return []
    path = generator.choice(paths)
    content = path.read_bytes()
    candidates = (generator.randrange(len(content)) for _ in range(10_000))
    offsets = [offset for offset in candidates if content[offset]][:FLIPS_PER_FILE]
    with path.open("r+b") as file:
        for offset in offsets:
            file.seek(offset)
            file.write(bytes([content[offset] ^ 1 << generator.randrange(8)]))
    return [f"{path.relative_to(directory)}@{offset}" for offset in offsets]
