"""Resolves a host within a timeout, which `socket.getaddrinfo` lacks.

A lookup takes 5 s or more when the first name server is in a lost zone, which is longer than an attempt.
"""

import contextlib

# `getaddrinfo` would import this on first use. A child that is forked meanwhile inherits the module's lock, and hangs.
import encodings.idna  # noqa: F401
import ipaddress
import math
import os
import socket
import threading
import time
from concurrent.futures import Future
from typing import Any

# A host and a port. IPv6 has two more fields.
SocketAddress = tuple[Any, ...]
# An entry of the result of `socket.getaddrinfo`.
Address = tuple[socket.AddressFamily, socket.SocketKind, int, str, Any]
# A host that has resolved before waits at most this long for its current addresses.
MAX_REFRESH_WAIT_S = 0.1
# An address that was demoted this long ago may replace one that serves only some requests.
MIN_DEMOTION_AGE_S = 30
# An address is left after the host has rejected every attempt for this long.
MAX_REJECTION_TIME_S = 2


def count_common_prefix_bits(left: SocketAddress, right: SocketAddress) -> int:
    left_ip, right_ip = ipaddress.ip_address(left[0]), ipaddress.ip_address(right[0])
    if left_ip.version != right_ip.version:
        return 0
    return left_ip.max_prefixlen - (int(left_ip) ^ int(right_ip)).bit_length()


class Resolver:
    """Callers share the lookup in progress, so a silent name server does not accumulate threads."""

    def __init__(self, host: str, port: int) -> None:
        self._host, self._port = host, port
        self._is_numeric = False
        with contextlib.suppress(ValueError):
            self._is_numeric = bool(ipaddress.ip_address(host))
        # With the PID that started it, because a child does not inherit its thread.
        self._lookup: tuple[int, Future[list[Address]]] | None = None
        # The result of the latest successful lookup.
        self._addresses: list[Address] = []
        # When each address last failed. The dictionary is replaced, never changed, so that threads need no lock.
        self._demoted_at: dict[SocketAddress, float] = {}
        # When each address last served a request. It too is replaced, except to update an entry.
        self._served_at: dict[SocketAddress, float] = {}
        # When each address was last left after rejections, or after a slow failure while it served other requests.
        self._left_at: dict[SocketAddress, float] = {}
        # The first rejection since the host last served a request, or since rejections last changed its address.
        self._rejected_since = math.inf

    def record_service(self, address: SocketAddress, now: float) -> None:
        self._rejected_since = math.inf
        if address not in (times := self._served_at):
            current = [entry[-1] for entry in self._addresses]
            self._served_at = {other: times[other] for other in current if other in times} | {address: now}
        else:
            times[address] = now

    def record_unresponsive(self, address: SocketAddress, sent_at: float) -> None:
        """An address that has served other requests since `sent_at` only waits for a shard, which another may reach."""
        if self._served_at.get(address, -math.inf) <= sent_at:
            self.demote_address(address)
        else:
            self._leave_address(address, sent_at)

    def record_rejection(self, address: SocketAddress, sent_at: float) -> None:
        """A proxy that is cut off rejects at once if waiting calls fill it. So does a busy one: neither is demoted."""
        self._rejected_since = min(self._rejected_since, sent_at)
        if sent_at - self._rejected_since >= MAX_REJECTION_TIME_S:
            self._rejected_since = math.inf
            self._leave_address(address, sent_at)

    def _leave_address(self, address: SocketAddress, sent_at: float) -> None:
        # Attempts that overlap change the address once.
        if max((times := self._left_at).values(), default=-math.inf) <= sent_at:
            current, now = [entry[-1] for entry in self._addresses], time.monotonic()
            self._left_at = {other: times[other] for other in current if other in times} | {address: now}
            # Restarts leave all other addresses demoted, although they have long recovered.
            if not self.is_left(address):
                demotions = self._demoted_at.items()
                self._demoted_at = {other: since for other, since in demotions if now - since < MIN_DEMOTION_AGE_S}

    def demote_address(self, address: SocketAddress) -> None:
        """Makes `address` the last choice. Otherwise a hung first address would hide all others of the host."""
        current = [entry[-1] for entry in self._addresses]
        times = {other: demoted_at for other, demoted_at in self._demoted_at.items() if other in current}
        times[address] = time.monotonic()
        # One address always remains in use, so that its connections are reused.
        if current and all(other in times for other in current):
            del times[min(current, key=times.__getitem__)]
        self._demoted_at = times if current else {}

    def is_demoted(self, address: SocketAddress) -> bool:
        """False if a lookup has since removed all better addresses."""
        times = self._demoted_at
        return address in times and any(entry[-1] not in times for entry in self._addresses)

    def is_left(self, address: SocketAddress) -> bool:
        """Whether `address` is the latest that was left, and another that is not demoted can replace it."""
        times = self._left_at
        is_latest = address in times and times[address] == max(times.values())
        return is_latest and any(
            entry[-1] != address and entry[-1] not in self._demoted_at for entry in self._addresses
        )

    def sort_addresses(self, addresses: list[Address]) -> list[Address]:
        demoted_at, now = self._demoted_at, time.monotonic()
        failures = [address for address, since in demoted_at.items() if now - since < MIN_DEMOTION_AGE_S]
        # Two failures may be those of a zone, whose addresses tend to share a prefix. Each would cost an attempt.
        if len(failures) > 1:
            latest = max(failures, key=demoted_at.__getitem__)
            addresses = sorted(addresses, key=lambda entry: count_common_prefix_bits(entry[-1], latest))
        criteria = (demoted_at, self._left_at)
        return sorted(addresses, key=lambda entry: [times.get(entry[-1], -math.inf) for times in criteria])

    def prefetch_addresses(self) -> None:
        if not self._is_numeric and not self._addresses:
            self._start_lookup()

    def resolve_host(self, timeout_s: float) -> list[Address]:
        if self._is_numeric:
            return self._fetch_addresses()
        wait_s = min(timeout_s / 4, MAX_REFRESH_WAIT_S) if self._addresses else timeout_s
        try:
            return self._start_lookup().result(wait_s)
        except OSError as error:
            if self._addresses:
                return self._addresses
            if isinstance(error, TimeoutError):
                raise TimeoutError(f"resolving {self._host} timed out") from None
            raise

    def _start_lookup(self) -> Future[list[Address]]:
        lookup = self._lookup
        if lookup is None or lookup[0] != os.getpid() or lookup[1].done():
            lookup = self._lookup = (os.getpid(), Future())
            try:
                # Unlike the threads of an executor, a daemon does not delay the interpreter's exit.
                threading.Thread(target=self._run_lookup, args=(lookup[1],), daemon=True).start()
            except RuntimeError:
                # No thread can start during the interpreter's exit, or at the limit of the process.
                self._run_lookup(lookup[1])
        return lookup[1]

    def _fetch_addresses(self) -> list[Address]:
        return list(socket.getaddrinfo(self._host, self._port, type=socket.SOCK_STREAM))

    def _run_lookup(self, future: Future[list[Address]]) -> None:
        try:
            addresses = self._addresses = self._fetch_addresses()
        except (OSError, UnicodeError) as error:
            future.set_exception(error)
        else:
            future.set_result(addresses)
