"""One client in several processes, against a real cluster."""

import multiprocessing
import os
import subprocess
import sys
import uuid

import zonemeta
from conftest import TIMEOUT_S
from zonemeta.connection_pool import ConnectionPool
from zonemeta.resolver import Resolver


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
    [peer] = Resolver(cluster.http_addresses[0], has_tls=False).peers
    response = ConnectionPool(peer, None, 0).post_request("/v1/get_object", b"{}", TIMEOUT_S)
    assert response.status == 400 and response.call_id is not None


def test_import_no_module_during_a_call(cluster):
    """A child would inherit the lock of a module that another thread is importing."""
    program = f"""
import sys, zonemeta
client, modules = zonemeta.Client({cluster.http_addresses[:1]}, timeout_s={TIMEOUT_S}), set(sys.modules)
client.create_bucket("first-call")
client.put_object("first-call", "key", size=0, checksum="00", locations=[])
client.get_object("first-call", "key")
assert set(sys.modules) == modules, set(sys.modules) - modules
"""
    subprocess.run([sys.executable, "-c", program], env={**os.environ, "PYTHONPATH": ":".join(sys.path)}, check=True)
