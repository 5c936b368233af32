"""Runs one client in a loop, and records a Unix time for each success: the start of a put, or the arrival of a change."""

import asyncio
import contextlib
import subprocess
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path

import zonemeta

PUT_INTERVAL_S = 0.1
# Leaves the client's default timeout in effect.
NO_CANCELLATION_S = 600
WAIT_MS = 60_000


@dataclass
class ClientLoop:
    client_name: str
    # `put` or `poll`.
    action: str
    route: str
    credentials: Path
    cancel_after_s: float
    success_times: list[float] = field(default_factory=list)
    # The seconds from the fault to the next success.
    delay_s: float | None = None

    def __str__(self):
        cancellation = "default timeout" if self.cancel_after_s == NO_CANCELLATION_S else "cancelled"
        return f"{self.client_name} {self.action}, {self.route}, {self.credentials.name}, {cancellation}"


@dataclass
class LoopRunner:
    program_directory: Path
    go_program: Path
    # The IP addresses of each route. Every client starts at the first.
    routes: dict[str, list[str]]
    port: int
    key: str
    partition: str
    cleanup: contextlib.ExitStack

    def start_loop(self, loop):
        run_loop = getattr(self, f"run_{loop.client_name}")
        threading.Thread(target=run_loop, args=(loop,), daemon=True).start()

    def list_endpoints(self, loop, is_http):
        return [f"{ip}:{self.port + is_http}" for ip in self.routes[loop.route]]

    def iterate_output(self, command):
        process = subprocess.Popen(["setpriv", "--pdeathsig=KILL", *map(str, command)], stdout=subprocess.PIPE)
        self.cleanup.callback(process.kill)
        return process.stdout

    def run_rust(self, loop):
        endpoints = ",".join(self.list_endpoints(loop, is_http=False))
        arguments = [endpoints, loop.credentials, "photos", self.key, loop.cancel_after_s]
        for line in self.iterate_output([self.program_directory / "examples/put_repeatedly", *arguments]):
            loop.success_times.append(float(line))

    def run_go(self, loop):
        endpoints = ",".join(self.list_endpoints(loop, is_http=True))
        key = self.key if loop.action == "put" else self.partition
        command = [self.go_program, loop.action, endpoints, loop.credentials, "photos", key, loop.cancel_after_s]
        for line in self.iterate_output(command):
            loop.success_times.append(float(line))

    def run_command(self, loop):
        """Each put is a new process, which SIGKILL cancels."""
        endpoints = ",".join(self.list_endpoints(loop, is_http=False))
        command = [self.program_directory / "zonemeta", "--endpoint", endpoints, "--credentials", loop.credentials]
        if loop.action == "poll":
            for _ in self.iterate_output([*command, "changes", "events", "--follow"]):
                loop.success_times.append(time.time())
            return
        command += ["put", "photos", self.key, "--size=1", "--checksum=00"]
        # Finished loops leave the processors to the others.
        while loop.delay_s is None:
            start_time = time.time()
            with contextlib.suppress(subprocess.SubprocessError):
                subprocess.run(command, capture_output=True, timeout=loop.cancel_after_s, check=True)
                loop.success_times.append(start_time)
            time.sleep(PUT_INTERVAL_S)

    def run_python(self, loop):
        """A thread cannot be cancelled, so the client's own timeout ends its calls."""
        options = {} if loop.cancel_after_s == NO_CANCELLATION_S else {"timeout_s": loop.cancel_after_s}
        client = zonemeta.Client(self.list_endpoints(loop, is_http=True), credentials=loop.credentials, **options)
        cursor = None
        while loop.delay_s is None:
            start_time = time.time()
            with contextlib.suppress(zonemeta.RetryLater, zonemeta.OutcomeUnknown):
                if loop.action == "poll":
                    page = client.read_changes(self.partition, cursor=cursor, wait_ms=WAIT_MS)
                    cursor = page.cursor
                    loop.success_times.extend(time.time() for _ in page.changes)
                elif loop.client_name == "python":
                    client.put_object("photos", self.key, size=1, checksum="00", locations=[])
                    loop.success_times.append(start_time)
                else:
                    [result] = client.stream_requests([zonemeta.Put("photos", self.key, 1, "00", [])])
                    loop.success_times.extend([start_time] * isinstance(result, zonemeta.Written))
            time.sleep(PUT_INTERVAL_S)

    run_python_stream = run_python

    def run_asyncio(self, loop):
        async def repeat_calls():
            client = zonemeta.AsyncClient(self.list_endpoints(loop, is_http=True), credentials=loop.credentials)
            cursor = None
            while True:
                start_time = time.time()
                with contextlib.suppress(zonemeta.RetryLater, zonemeta.OutcomeUnknown, TimeoutError):
                    async with asyncio.timeout(loop.cancel_after_s):
                        if loop.action == "poll":
                            page = await client.read_changes(self.partition, cursor=cursor, wait_ms=WAIT_MS)
                            cursor = page.cursor
                            loop.success_times.extend(time.time() for _ in page.changes)
                        elif loop.client_name == "asyncio":
                            await client.put_object("photos", self.key, size=1, checksum="00", locations=[])
                            loop.success_times.append(start_time)
                        else:
                            [result] = await client.batch_put_objects([zonemeta.Put("photos", self.key, 1, "00", [])])
                            loop.success_times.extend([start_time] * isinstance(result, zonemeta.Written))
                await asyncio.sleep(PUT_INTERVAL_S)

        asyncio.run(repeat_calls())

    run_asyncio_batch = run_asyncio
