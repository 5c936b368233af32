"""Expected failures of the clients. docs/known-issues.md describes them."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

import zonemeta

FAILOVER_LIMIT_S = 10
PAGE = {"changes": [], "cursor": "next", "resolved_time": "2026-01-01T00:00:00Z"}

pytestmark = pytest.mark.xfail(reason="known issue", raises=TimeoutError)


def test_leave_hung_server_behind_load_balancer():
    class LoadBalancer(BaseHTTPRequestHandler):
        """Routes the first read to a server that hangs, and every other connection to a healthy one."""

        def do_GET(self):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(PAGE).encode())

        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            if first_read.acquire(blocking=False):
                has_ended.wait()
            else:
                self.do_GET()

    first_read, has_ended = threading.Lock(), threading.Event()
    with ThreadingHTTPServer(("127.0.0.1", 0), LoadBalancer) as server, ThreadPoolExecutor() as executor:
        executor.submit(server.serve_forever)
        try:
            with zonemeta.Client([f"127.0.0.1:{server.server_port}"]) as client:
                read = executor.submit(client.read_changes, "partition", wait_ms=60_000)
                assert read.result(FAILOVER_LIMIT_S).cursor == "next"
        finally:
            has_ended.set()
            server.shutdown()
