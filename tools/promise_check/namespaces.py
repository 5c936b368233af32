"""Packet filters and mounts, confined to network and mount namespaces that this process creates."""

import ctypes
import functools
import shutil
import subprocess
from pathlib import Path

CLONE_NEWNS = 0x0002_0000
CLONE_NEWNET = 0x4000_0000
# A node runs under this group ID plus its node ID, which identifies its sockets to the packet filter.
BASE_GROUP_ID = 100_000


@functools.cache
def enter_namespaces() -> bool:
    """Returns False without root or `nft`. The first call must precede the start of any thread."""
    if not (shutil.which("nft") and shutil.which("ip")) or ctypes.CDLL(None).unshare(CLONE_NEWNS | CLONE_NEWNET):
        return False
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    # Otherwise a filter sees packets of up to 64 KiB, which no link between zones carries.
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500", "gso_max_segs", "1"], check=True)
    return True


def run_in_namespaces(*command: str) -> None:
    if not enter_namespaces():
        raise PermissionError(f"{command} requires private namespaces, which require root, nft and ip")
    subprocess.run(command, check=True)


def get_group_id(node_id: int) -> int | None:
    return BASE_GROUP_ID + node_id if enter_namespaces() else None


def set_packet_filters(statements: dict[int, str], native_ports: dict[int, int]) -> None:
    """Replaces all rules. Each nftables statement applies to the native traffic of its node ID, in both directions."""
    all_ports = ", ".join(map(str, native_ports.values()))
    commands = [
        "flush ruleset",
        "add table inet faults",
        "add chain inet faults output { type filter hook output priority 0; }",
    ]
    for node_id, statement in statements.items():
        port, chain = native_ports[node_id], f"node{node_id}"
        commands += [f"add chain inet faults {chain}", f"add rule inet faults {chain} {statement}"]
        rules = [f"meta skgid {get_group_id(node_id)} th dport {{ {all_ports} }} ct mark set {node_id}"]
        rules += [f"{match} jump {chain}" for match in (f"ct mark {node_id}", f"th sport {port}", f"th dport {port}")]
        commands += [f"add rule inet faults output {rule}" for rule in rules]
    run_in_namespaces("nft", "\n".join(commands))


def move_to_tmpfs(directory: Path, free_bytes: int) -> None:
    """Replaces `directory` by a file system with the same files and `free_bytes` of free space."""
    original_directory = directory.rename(directory.with_name("moving"))
    size_bytes = free_bytes + sum(path.stat().st_size for path in original_directory.rglob("*"))
    directory.mkdir()
    run_in_namespaces("mount", "-t", "tmpfs", "-o", f"size={size_bytes}", "tmpfs", str(directory))
    shutil.copytree(original_directory, directory, dirs_exist_ok=True)
    shutil.rmtree(original_directory)


def move_from_tmpfs(directory: Path) -> None:
    """Reverts `move_to_tmpfs`, and keeps the current files."""
    copy_directory = directory.with_name("moving")
    shutil.copytree(directory, copy_directory)
    run_in_namespaces("umount", str(directory))
    copy_directory.rename(directory)
