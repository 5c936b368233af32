"""Changes to the files of a node. Only `evict_tables` may run while the node does."""

import contextlib
import os
import random
import shutil
import struct
import zlib
from pathlib import Path

LOG_PATTERN = "disk-*/log/*"
TABLE_PATTERN = "disk-*/engine/*.table"
MANIFEST_PATTERN = "disk-*/engine/manifest"
FLIPS_PER_FILE = 8
BLOCK_BYTES = 4096


def empty_directory(directory: Path) -> None:
    shutil.rmtree(directory)
    directory.mkdir()


def restore_directory(directory: Path, backup_directory: Path) -> None:
    shutil.rmtree(directory)
    backup_directory.rename(directory)


def flip_bit(path: Path, offset: int) -> None:
    with path.open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


def flip_bytes(path: Path, generator: random.Random) -> None:
    """Only nonzero bytes change, because padding and preallocated space hold no data."""
    content = path.read_bytes()
    candidates = (generator.randrange(len(content)) for _ in range(10_000))
    for offset in [offset for offset in candidates if content[offset]][:FLIPS_PER_FILE]:
        flip_bit(path, offset)


def damage_file(directory: Path, pattern: str, action: str, generator: random.Random) -> str | None:
    """Applies `action` to one nonempty file that matches `pattern`; returns its path, if there is one."""
    paths = [path for path in sorted(directory.glob(pattern)) if path.stat().st_size]
    if not paths:
        return None
    path = generator.choice(paths)
    if action == "flip":
        flip_bytes(path, generator)
    elif action == "truncate":
        os.truncate(path, generator.randrange(path.stat().st_size))
    else:
        path.unlink()
    return str(path.relative_to(directory))


def read_log_files(directory: Path) -> dict[int, bytes]:
    """Returns the contents by inode number, which survives the renaming of a reused segment."""
    contents = {}
    for path in directory.glob(LOG_PATTERN):
        try:
            contents[path.stat().st_ino] = path.read_bytes()
        except FileNotFoundError:
            continue
    return contents


def flip_recent_log_bit(directory: Path, earlier_contents: dict[int, bytes]) -> str | None:
    """Damages the median block among those written since `earlier_contents` was read.

    Intact batches follow that block, so the damage is distinguishable from a torn tail.
    """
    changed_blocks = []
    for path in sorted(directory.glob(LOG_PATTERN)):
        content, earlier = path.read_bytes(), earlier_contents.get(path.stat().st_ino, b"")
        for offset in range(0, len(content) - BLOCK_BYTES, BLOCK_BYTES):
            block = content[offset : offset + BLOCK_BYTES]
            if any(block[:64]) and block != earlier[offset : offset + BLOCK_BYTES]:
                changed_blocks.append((path, offset + 10))
    if not changed_blocks:
        return None
    path, offset = changed_blocks[len(changed_blocks) // 2]
    flip_bit(path, offset)
    return f"{path.relative_to(directory)}@{offset}"


def flip_last_log_batch(directory: Path) -> str:
    """Damages the batch with the highest sequence number, which then looks like a torn tail."""
    blocks = []
    for path in directory.glob(LOG_PATTERN):
        content = path.read_bytes()
        for offset in range(0, len(content) - BLOCK_BYTES + 1, BLOCK_BYTES):
            checksum, _, used_size, sequence = struct.unpack_from("<IHHQ", content, offset)
            if used_size and checksum == zlib.crc32(content[offset + 4 : offset + used_size]):
                blocks.append((sequence, path, offset))
    _, path, offset = max(blocks)
    flip_bit(path, offset)
    return f"{path.relative_to(directory)}@{offset}"


def evict_tables(directory: Path) -> None:
    """Drops the tables from the page cache. The node and the faults may remove any file meanwhile."""
    with contextlib.suppress(FileNotFoundError):
        for path in directory.glob(TABLE_PATTERN):
            with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
