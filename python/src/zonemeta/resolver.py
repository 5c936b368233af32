"""Resolves a host within a timeout, which `socket.getaddrinfo` lacks."""

import contextlib
import ipaddress
import os
import socket
import threading
from concurrent.futures import Future
from typing import Any

# An entry of the result of `socket.getaddrinfo`.
Address = tuple[socket.AddressFamily, socket.SocketKind, int, str, Any]


class Resolver:
    """Callers share the lookup in progress, so a silent name server does not accumulate threads."""

    def __init__(self, host: str, port: int) -> None:
        self._host, self._port = host, port
        self._is_numeric = False
        with contextlib.suppress(ValueError):
            self._is_numeric = bool(ipaddress.ip_address(host))
        # With the PID that started it, because a child does not inherit its thread.
        self._lookup: tuple[int, Future[list[Address]]] | None = None

    def resolve_host(self, timeout_s: float) -> list[Address]:
        if self._is_numeric:
            return self._fetch_addresses()
        lookup = self._lookup
        if lookup is None or lookup[0] != os.getpid() or lookup[1].done():
            lookup = self._lookup = (os.getpid(), Future())
            try:
                # Unlike the threads of an executor, a daemon does not delay the interpreter's exit.
                threading.Thread(target=self._run_lookup, args=(lookup[1],), daemon=True).start()
            except RuntimeError:
                # No thread can start during the interpreter's exit, or at the limit of the process.
                self._run_lookup(lookup[1])
        try:
            return lookup[1].result(timeout_s)
        except TimeoutError:
            raise TimeoutError(f"resolving {self._host} timed out") from None

    def _fetch_addresses(self) -> list[Address]:
        return list(socket.getaddrinfo(self._host, self._port, type=socket.SOCK_STREAM))

    def _run_lookup(self, future: Future[list[Address]]) -> None:
        try:
            addresses = self._fetch_addresses()
        except (OSError, UnicodeError) as error:
            future.set_exception(error)
        else:
            future.set_result(addresses)
