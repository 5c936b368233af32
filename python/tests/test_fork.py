"""One client in several processes, against a real cluster."""

import multiprocessing
import os
import socket
import threading
import time
import uuid

import pytest

import zonemeta
from conftest import TIMEOUT_S
from zonemeta.connection_pool import ConnectionPool


def put_and_get(client, bucket, prefix):
    for size in range(100):
        key = f"{prefix}-{size}"
        version = client.put_object(bucket, key, size=size, checksum="00", locations=[]).version
        record = client.get_object(bucket, key)
        assert (record.key, record.size, record.version) == (key, size, version)


def test_give_each_process_its_own_responses(cluster):
    client, bucket = zonemeta.Client(cluster.http_addresses[:1], timeout_s=TIMEOUT_S), f"bucket-{uuid.uuid4()}"
    client.create_bucket(bucket)
    context = multiprocessing.get_context("fork")
    children = [context.Process(target=put_and_get, args=(client, bucket, index), daemon=True) for index in range(4)]
    for child in children:
        child.start()
    put_and_get(client, bucket, "parent")
    for child in children:
        child.join(TIMEOUT_S)
    assert [child.exitcode for child in children] == [0] * len(children)


def test_node_repeats_the_call_id_of_an_error(cluster):
    response = ConnectionPool(cluster.http_addresses[0], None, 0).post_request("/v1/get_object", b"{}", TIMEOUT_S)
    assert response.status == 400 and response.call_id is not None


def test_finish_health_checks_before_a_fork(monkeypatch):
    check_finished = threading.Event()

    def check_health(_pool, _timeout_s):
        time.sleep(0.5)
        check_finished.set()

    monkeypatch.setattr(ConnectionPool, "check_health", check_health)
    with socket.create_server(("127.0.0.1", 0)) as silent_server, pytest.raises(zonemeta.RetryLater):
        zonemeta.Client(2 * [f"127.0.0.1:{silent_server.getsockname()[1]}"], timeout_s=0.02).get_object("photos", "key")
    if (pid := os.fork()) == 0:
        os._exit(0 if check_finished.is_set() else 1)
    assert os.waitpid(pid, 0)[1] == 0
