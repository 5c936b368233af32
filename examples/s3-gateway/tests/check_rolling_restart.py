"""A rolling restart of two proxies fails no put. Pass this file to pytest: a busy machine can miss its timeout of 5 s."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from s3_fixtures import run_gateway
from test_s3_proxies import Proxies

WRITER_COUNT, DURATION_S = 32, 14


def test_fail_no_put_in_a_rolling_restart_of_the_proxies(cluster, tmp_path):
    def put_objects(writer_index):
        while time.monotonic() < deadline:
            s3.put_object(Bucket=bucket, Key=f"key{writer_index}", Body=b"a")
            time.sleep(0.05)

    with contextlib.ExitStack() as cleanup:
        proxies = Proxies(cleanup)
        for index in range(2):
            proxies.start_proxy(index, cluster.addresses)
        gateway = cleanup.enter_context(run_gateway(proxies, tmp_path, timeout_ms=5000))
        bucket, s3 = gateway.create_bucket(), gateway.create_client(attempt_count=1, max_pool_connections=WRITER_COUNT)
        deadline = time.monotonic() + DURATION_S
        results = cleanup.enter_context(ThreadPoolExecutor(WRITER_COUNT)).map(put_objects, range(WRITER_COUNT))
        for index, delay_s in enumerate([2, 5]):
            time.sleep(delay_s)
            proxies.start_proxy(index, cluster.addresses)
        assert len(list(results)) == WRITER_COUNT
