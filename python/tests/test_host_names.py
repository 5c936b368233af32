"""Every transport through one name with several addresses, against real proxies with TLS."""

import asyncio
import contextlib
import os
import random
import signal
import socket
import subprocess
import types
import uuid

import pytest

import zonemeta
from conftest import PROGRAM_DIRECTORY, TIMEOUT_S, TlsCluster, find_free_ports, wait_until

IPV4, IPV6 = "127.0.0.1", "::1"
ATTEMPT_TIMEOUT_S = 1


def is_listening(ip, port):
    with contextlib.suppress(OSError), socket.create_connection((ip, port), TIMEOUT_S):
        return True
    return False


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    with contextlib.ExitStack() as cleanup:
        cluster = TlsCluster(tmp_path_factory.mktemp("cluster"), cleanup)
        cluster.run_command("admin", "add-proxy", "--output-dir", cluster.directory, "localhost")
        yield cluster


class Host:
    """`localhost`, whose addresses are `ips` in that order."""

    def __init__(self, cluster, cleanup):
        self.cluster, self.cleanup, self.port, self.ips = cluster, cleanup, find_free_ports(), []

    def start_proxy(self, ip, certified_host="localhost"):
        host, node_port = f"[{ip}]" if ":" in ip else ip, int(self.cluster.node_addresses[0].split(":")[1]) - 1
        command = [
            *(PROGRAM_DIRECTORY / "zonemeta", "proxy", f"--endpoint={IPV4}:{node_port}", "--threads=1"),
            f"--credentials={self.cluster.directory}/proxy-read-write@{certified_host}",
            *(f"--listen-address={host}:{self.port + 1}", f"--http-address={host}:{self.port}"),
        ]
        process = self.cleanup.enter_context(subprocess.Popen(command))
        self.cleanup.callback(process.kill)
        wait_until(lambda: is_listening(ip, self.port))
        return process

    def start_hung_listener(self, ip):
        family = socket.AF_INET6 if ":" in ip else socket.AF_INET
        listener = self.cleanup.enter_context(socket.create_server((ip, self.port), family=family))
        listener.settimeout(TIMEOUT_S)
        return listener


@pytest.fixture
def host(shared_cluster, monkeypatch):
    look_up_ip = socket.getaddrinfo

    def look_up_host(name, *arguments, **options):
        ips = host.ips if name == "localhost" else [name]
        return [entry for ip in ips for entry in look_up_ip(ip, *arguments, **options)]

    monkeypatch.setattr(socket, "getaddrinfo", look_up_host)
    monkeypatch.setattr(random, "shuffle", lambda entries: None)
    with contextlib.ExitStack() as cleanup:
        yield (host := Host(shared_cluster, cleanup))


@pytest.fixture(params=["http", "stream", "asyncio"])
def open_client(request, host):
    """The result has `put_object`, which checks that a put applies once, and `get_connected_ips`."""

    def open_client(timeout_s=TIMEOUT_S):
        endpoints, credentials = [f"localhost:{host.port}"], host.cluster.credentials
        options = {"credentials": credentials, "timeout_s": timeout_s, "attempt_timeout_s": ATTEMPT_TIMEOUT_S}
        if request.param == "asyncio":
            runner, client = host.cleanup.enter_context(asyncio.Runner()), zonemeta.AsyncClient(endpoints, **options)
            host.cleanup.callback(lambda: runner.run(client.close()))
        else:
            client = host.cleanup.enter_context(zonemeta.Client(endpoints, **options))

        def put_object():
            key = uuid.uuid4().hex
            if request.param == "stream":
                [result] = client.stream_requests([zonemeta.Put("photos", key, 0, "00", [])])
                if isinstance(result, zonemeta.Error):
                    raise result
            else:
                result = client.put_object("photos", key, size=0, checksum="00", locations=[])
                result = runner.run(result) if request.param == "asyncio" else result
            with zonemeta.Client(host.cluster.node_addresses, credentials=credentials, timeout_s=TIMEOUT_S) as reader:
                pages = reader.paginate_versions("photos", prefix=key)
                assert [entry.version for page in pages for entry in page.versions] == [result.version]

        def get_connected_ips():
            if request.param == "stream":
                return [peer.address[0] for peer in client._grpc_transport._channels]
            peers = client._streams._streams if request.param == "asyncio" else client._failover._pools
            return [peer.address[0] for peer in peers]

        return types.SimpleNamespace(put_object=put_object, get_connected_ips=get_connected_ips)

    return open_client


def test_pass_the_hung_first_addresses_of_a_name(host, open_client):
    host.ips = ["127.0.0.2", "127.0.0.3", IPV4]
    listeners = [host.start_hung_listener(ip) for ip in host.ips[:2]]
    host.start_proxy(IPV4)
    open_client().put_object()
    for listener in listeners:
        listener.accept()[0].close()


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL])
def test_follow_the_replacement_of_the_only_address(host, open_client, signal_number):
    host.ips, client = ["127.0.0.2"], open_client()
    old_proxy = host.start_proxy("127.0.0.2")
    host.start_proxy(IPV4)
    client.put_object()
    assert client.get_connected_ips() == ["127.0.0.2"]
    old_proxy.send_signal(signal_number)
    # A signal takes effect asynchronously.
    os.waitid(os.P_PID, old_proxy.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    host.ips = [IPV4]
    client.put_object()
    assert client.get_connected_ips() == [IPV4]


@pytest.mark.parametrize("ips", [[IPV6, IPV4], [IPV4, IPV6]], ids=["ipv6_first", "ipv4_first"])
@pytest.mark.parametrize("is_hung", [False, True], ids=["refused", "hung"])
def test_reach_localhost_at_its_second_ip_version(host, open_client, ips, is_hung):
    try:
        socket.create_server((IPV6, 0), family=socket.AF_INET6).close()
    except OSError:
        pytest.skip("needs ::1")
    host.ips, client = ips, open_client()
    if is_hung:
        host.start_hung_listener(ips[0])
    host.start_proxy(ips[1])
    client.put_object()
    assert client.get_connected_ips() == ips


def test_refuse_a_certificate_that_has_the_address_but_not_the_name(host, open_client):
    host.ips = [IPV4]
    host.start_proxy(IPV4, certified_host=IPV4)
    with pytest.raises(zonemeta.RetryLater):
        open_client(timeout_s=2).put_object()
    endpoints, credentials = [f"{IPV4}:{host.port}"], host.cluster.credentials
    with zonemeta.Client(endpoints, credentials=credentials, timeout_s=TIMEOUT_S) as client:
        client.get_bucket("photos")
