"""The Rust client dials a node's former address, which is silent, and the name then resolves to the current one."""

import contextlib
import os
import socket
import subprocess

import pytest

from conftest import PROGRAM_DIRECTORY, TIMEOUT_S, find_free_ports

CURRENT_IP, FORMER_IP = "127.0.0.1", "127.0.3.1"
# A name is resolved every 2 s. Without the change of its address, a silent dial lasts 15 s.
DIAL_END_TIMEOUT_S = 10

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="namespaces need root")


def build_hosts(third_ip):
    return f"{CURRENT_IP} node-1.test node-2.test\n{third_ip} node-3.test\n"


def test_end_the_dial_of_a_former_address(tmp_path):
    def start_process(hosts_name, *arguments):
        mount = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"', tmp_path / hosts_name]
        process = cleanup.enter_context(subprocess.Popen([*mount, PROGRAM_DIRECTORY / "zonemeta", *arguments]))
        cleanup.callback(process.kill)
        return process

    port, directory = find_free_ports(), tmp_path / "cluster"
    addresses = [f"node-{index + 1}.test:{port + 2 * index}" for index in range(3)]
    members = [f"{zone}={address}" for zone, address in zip("abc", addresses, strict=True)]
    options = [f"--endpoint={addresses[0]}", f"--credentials={directory}/administrator", f"--timeout={TIMEOUT_S}s"]
    (tmp_path / "hosts").write_text(build_hosts(CURRENT_IP))
    (tmp_path / "stale-hosts").write_text(build_hosts(FORMER_IP))
    with contextlib.ExitStack() as cleanup:
        listener = cleanup.enter_context(socket.create_server((FORMER_IP, port + 4)))
        listener.settimeout(TIMEOUT_S)
        assert start_process("hosts", "admin", "init", "--output-dir", directory, *members).wait() == 0
        for path in directory.glob("node-*/node.toml"):
            path.write_text(
                "worker_count = 1\nshards_per_node = 2\n"
                + path.read_text().replace("0.0.0.0", CURRENT_IP).replace("[::]", CURRENT_IP)
            )
            start_process("hosts", "node", "--config", path)
        assert start_process("hosts", *options[1:], "admin", "bootstrap").wait() == 0
        command = start_process("stale-hosts", *options, "admin", "verify")
        connection = cleanup.enter_context(listener.accept()[0])
        with open(tmp_path / "stale-hosts", "r+") as hosts:
            hosts.write(build_hosts(CURRENT_IP))
        connection.settimeout(DIAL_END_TIMEOUT_S)
        with contextlib.suppress(ConnectionResetError):
            while connection.recv(4096):
                pass
        assert command.wait(TIMEOUT_S) == 0
