"""TLS connections and forks, against a mock node."""

import contextlib
import ctypes
import os
import socket
import ssl
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from conftest import PROGRAM_DIRECTORY, TIMEOUT_S
from zonemeta import fork_guard
from zonemeta.connection_pool import ConnectError, ConnectionPool
from zonemeta.resolver import Resolver
from zonemeta.transport import load_credentials

BODY_END = b"$"


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("credentials")
    members = ["a=127.0.0.1:7000", "b=127.0.0.1:7002", "c=127.0.0.1:7004"]
    subprocess.run([PROGRAM_DIRECTORY / "zonemeta", "admin", "init", "--output-dir", directory, *members], check=True)
    return directory


@pytest.fixture
def listener():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(TIMEOUT_S)
        yield listener


@pytest.fixture
def pool(directory, listener, monkeypatch):
    monkeypatch.setattr(fork_guard, "WAIT_TIMEOUT_S", TIMEOUT_S)
    monkeypatch.setattr(fork_guard, "EXIT_TIMEOUT_S", TIMEOUT_S)
    [peer] = Resolver(f"127.0.0.1:{listener.getsockname()[1]}", has_tls=True).peers
    return ConnectionPool(peer, load_credentials(directory / "read-write"), 0)


def echo_body(directory, listener):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(directory / "node-1/certificate.pem", directory / "node-1/key.pem")
    with context.wrap_socket(listener.accept()[0], server_side=True) as connection:
        request = bytearray()
        while not request.endswith(BODY_END) and (chunk := connection.recv(1 << 16)):
            request += chunk
        body = request.partition(b"\r\n\r\n")[2]
        connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body))


def evaluate_in_child(condition):
    if (pid := os.fork()) == 0:
        os._exit(0 if condition() else 1)
    return os.waitpid(pid, 0)[1] == 0


def test_exchange_bodies_that_exceed_the_socket_buffers(directory, listener, pool):
    body = os.urandom(8 << 20).hex().encode() + BODY_END
    with ThreadPoolExecutor() as executor:
        executor.submit(echo_body, directory, listener)
        assert pool.post_request("/", body, TIMEOUT_S).body == body


def test_time_out_in_a_silent_handshake(pool):
    with pytest.raises(ConnectError, match="timed out"):
        pool.post_request("/", BODY_END, 0.1)


@pytest.mark.parametrize("method_name", ["do_handshake", "send", "recv"])
def test_finish_openssl_call_of_another_thread_before_a_fork(directory, listener, pool, monkeypatch, method_name):
    method, has_started, has_finished = getattr(ssl.SSLSocket, method_name), threading.Event(), threading.Event()

    def delay_first_call(connection, *arguments):
        if not connection.server_side and not has_started.is_set():
            has_started.set()
            time.sleep(0.5)
            has_finished.set()
        return method(connection, *arguments)

    monkeypatch.setattr(ssl.SSLSocket, method_name, delay_first_call)
    with ThreadPoolExecutor() as executor:
        executor.submit(echo_body, directory, listener)
        response = executor.submit(pool.post_request, "/", BODY_END, TIMEOUT_S)
        assert has_started.wait(TIMEOUT_S)
        assert evaluate_in_child(has_finished.is_set)
        assert response.result().body == BODY_END


def test_fork_while_another_thread_waits_for_the_network(listener, pool):
    with ThreadPoolExecutor() as executor:
        response = executor.submit(pool.post_request, "/", BODY_END, TIMEOUT_S)
        with listener.accept()[0] as connection:
            assert connection.recv(1)
            assert evaluate_in_child(lambda: fork_guard.call_openssl(lambda: True))
            assert not response.done()


@pytest.mark.skipif(sys.platform != "linux", reason="needs /proc")
def test_finish_destructors_of_a_calling_thread_before_a_fork(pool):
    libc, key, delay_us = ctypes.CDLL(None), ctypes.c_uint(), 500_000
    # The destructor is `usleep`, and its argument the key's value.
    assert libc.pthread_key_create(ctypes.byref(key), libc.usleep) == 0

    def send_request():
        libc.pthread_setspecific(key, ctypes.c_void_p(delay_us))
        with contextlib.suppress(ConnectError):
            pool.post_request("/", BODY_END, 1)

    thread = threading.Thread(target=send_request)
    thread.start()
    thread.join()
    assert evaluate_in_child(lambda: True)
    assert not os.access(f"/proc/self/task/{thread.native_id}", os.F_OK)
