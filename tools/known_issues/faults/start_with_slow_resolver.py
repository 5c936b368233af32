"""A command that starts while the first name server is silent needs two lookups in a row, and must not time out.

--control gives the resolver a timeout of 1 s in place of 30 s, which stands for the default of 5 s on a busy machine.
"""

import contextlib
import socket
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from netcluster import BINARY, LIBC, PORT, SetupError, run, run_main

SILENT_SERVER, LIVE_SERVER = "127.0.0.2", "127.0.0.3"
KEY_COUNT = 24
CLONE_NEWNET, CLONE_NEWNS = 0x40000000, 0x20000


def answer_queries(server):
    """Every name has the address 127.0.0.1, and no IPv6 address."""
    while True:
        query, client = server.recvfrom(512)
        end = query.index(0, 12) + 5
        count = int(query[end - 3] == 1)
        header = query[:2] + b"\x81\x80\0\1\0" + bytes([count]) + b"\0\0\0\0"
        server.sendto(header + query[12:end] + count * b"\xc0\x0c\0\1\0\1\0\0\0\x3c\0\4\x7f\0\0\1", client)


def main(is_control):
    # The script gets its own namespaces, so that the mount and the ports are private.
    if LIBC.unshare(CLONE_NEWNET | CLONE_NEWNS):
        raise SetupError("cannot create namespaces; run as root")
    run("mount --make-rprivate /")
    run("ip link set lo up")
    servers = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(2)]
    for server, address in zip(servers, [SILENT_SERVER, LIVE_SERVER], strict=True):
        server.bind((address, 53))
    threading.Thread(target=answer_queries, args=(servers[1],), daemon=True).start()
    with tempfile.TemporaryDirectory(prefix="zonemeta-") as directory, contextlib.ExitStack() as cleanup:
        resolver_file = Path(directory, "resolv.conf")
        resolver_file.write_text(f"nameserver {LIVE_SERVER}\n")
        run(f"mount --bind {resolver_file} /etc/resolv.conf")
        addresses = [f"db{index}.test:{PORT + 2 * index}" for index in range(6)]
        members = " ".join(f"{zone}={address}" for zone, address in zip("abcabc", addresses, strict=True))
        run(f"{BINARY} admin init --output-dir {directory}/cluster {members}")
        for node in range(1, 7):
            path = Path(directory, f"cluster/node-{node}/node.toml")
            path.write_text("worker_count = 1\nshards_per_node = 4\nmemory_mib = 256\n" + path.read_text())
            command = f"setpriv --pdeathsig KILL {BINARY} node --config {path}".split()
            cleanup.callback(cleanup.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL)).kill)
        program = f"{BINARY} --endpoint {addresses[0]} --credentials {directory}/cluster/administrator"
        run(f"{program} admin bootstrap")
        deadline = time.monotonic() + 60
        while subprocess.run(f"{program} bucket create photos --stripe-count 64".split(), check=False).returncode:
            if time.monotonic() > deadline:
                raise SetupError("the cluster did not start")
            time.sleep(0.3)
        commands = [f"{program} put photos k{index} --size 1 --checksum 01" for index in range(KEY_COUNT)]
        for command in commands:
            run(f"{command} --timeout 60s")
        options = f"options timeout:{1 if is_control else 30}\n"
        resolver_file.write_text(f"nameserver {SILENT_SERVER}\nnameserver {LIVE_SERVER}\n{options}")
        puts = [subprocess.Popen(f"{command} --timeout 25s".split(), stdout=subprocess.DEVNULL) for command in commands]
        failure_count = sum(put.wait() != 0 for put in puts)
        return failure_count == 0, f"{failure_count} of {KEY_COUNT} commands failed"


run_main(main)
