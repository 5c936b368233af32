"""Keeps one peer for each address of an endpoint. It resolves in a thread, because `getaddrinfo` has no timeout.

A lookup takes 5 s or more when the first name server is in a lost zone, which is longer than an attempt.
"""

import contextlib

# `getaddrinfo` would import this on first use. A child that is forked meanwhile inherits the module's lock, and hangs.
import encodings.idna  # noqa: F401
import ipaddress
import math
import os
import random
import socket
import threading
import time
from dataclasses import dataclass, field
from urllib.parse import urlsplit

# An IP address and a port.
Address = tuple[str, int]
# A dial repeats an older lookup, because another cluster may have taken over a former address.
MAX_DIAL_LOOKUP_AGE_S = 2
# If the host has resolved before, dials wait for a lookup until this long after its start.
MAX_REFRESH_WAIT_S = 0.1


@dataclass
class Lookup:
    started_at: float
    # A child does not inherit the thread.
    pid: int
    has_ended: threading.Event = field(default_factory=threading.Event)
    failure_reason: str = "timed out"


@dataclass(eq=False)
class Peer:
    """One address of an endpoint, with the state that `EndpointSelector` keeps about it."""

    resolver: "Resolver"
    # None until the first lookup succeeds.
    address: Address | None = None
    served_at: float = -math.inf
    # When it was last unresponsive, or None if it has served a request since.
    unresponsive_at: float | None = None
    # Whether its latest health check has failed or is unanswered.
    is_suspect: bool = False
    # When `Failover.monitor_peer` last started a check, and when it last found a healthy replacement.
    checked_at: float = -math.inf
    replaced_at: float = -math.inf

    def __str__(self) -> str:
        endpoint, address = self.resolver.endpoint, self.address
        return endpoint if address is None or self.resolver.is_numeric else f"{endpoint} at {address[0]}"

    def is_removed(self) -> bool:
        return self not in self.resolver.peers

    def resolve_address(self, timeout_s: float) -> Address:
        """Precedes each dial, and blocks for up to `timeout_s`. Raises `OSError` if the host lacks this address."""
        lookup, wait_s = self.start_dial_lookup(timeout_s)
        if lookup is not None:
            lookup.has_ended.wait(wait_s)
        return self.get_dial_address(lookup)

    def start_dial_lookup(self, timeout_s: float) -> tuple[Lookup | None, float]:
        """Returns the lookup that a dial waits for, and the timeout of that wait."""
        is_resolved = self.address is not None
        lookup = self.resolver.refresh_peers(MAX_DIAL_LOOKUP_AGE_S if is_resolved else 0)
        if lookup is None or not is_resolved:
            return lookup, timeout_s
        return lookup, min(timeout_s / 4, lookup.started_at + MAX_REFRESH_WAIT_S - time.monotonic())

    def get_dial_address(self, lookup: Lookup | None) -> Address:
        host = self.resolver.host
        if self.address is None and lookup is not None:
            raise OSError(f"resolving {host} failed: {lookup.failure_reason}")
        if self.address is None or self.is_removed():
            raise OSError(f"{host} no longer has this address")
        return self.address


class Resolver:
    """Callers share the lookup in progress, so a silent name server does not accumulate threads."""

    def __init__(self, endpoint: str, has_tls: bool) -> None:
        url = urlsplit(f"//{endpoint}")
        if not url.hostname or not endpoint.isprintable():
            raise ValueError(f"endpoint is {endpoint!r}; expected HOST:PORT")
        self.endpoint, self.host, self._port = endpoint, url.hostname, url.port or (443 if has_tls else 80)
        self.is_numeric = False
        with contextlib.suppress(ValueError):
            self.is_numeric = bool(ipaddress.ip_address(self.host))
        # Never empty. The list is replaced, never changed, so that threads need no lock.
        self.peers = [Peer(self, (self.host, self._port) if self.is_numeric else None)]
        self._lookup: Lookup | None = None

    def refresh_peers(self, max_age_s: float) -> Lookup | None:
        """Starts a lookup unless one is in progress or younger than `max_age_s`. Returns the latest one."""
        if self.is_numeric:
            return None
        lookup, now, pid = self._lookup, time.monotonic(), os.getpid()
        if lookup is None or lookup.pid != pid or (lookup.has_ended.is_set() and now - lookup.started_at >= max_age_s):
            lookup = self._lookup = Lookup(now, pid)
            try:
                # Unlike the threads of an executor, a daemon does not delay the interpreter's exit.
                threading.Thread(target=self._run_lookup, args=(lookup,), daemon=True).start()
            except RuntimeError:
                # No thread can start during the interpreter's exit, or at the limit of the process.
                self._run_lookup(lookup)
        return lookup

    def _run_lookup(self, lookup: Lookup) -> None:
        """A failure keeps the peers."""
        try:
            self._replace_peers(self._fetch_addresses())
        except (OSError, UnicodeError) as error:
            lookup.failure_reason = str(error)
        finally:
            lookup.has_ended.set()

    def _fetch_addresses(self) -> list[Address]:
        """In a random order, like endpoints. The preferred IP version comes first, as the other may have no route."""
        if not (entries := list(socket.getaddrinfo(self.host, self._port, type=socket.SOCK_STREAM))):
            raise OSError("the host has no address")
        preferred_family, flags = entries[0][0], socket.NI_NUMERICHOST | socket.NI_NUMERICSERV
        random.shuffle(entries)
        entries.sort(key=lambda entry: entry[0] != preferred_family)
        # Unlike the first field of a socket address, the result has the scope of an IPv6 address.
        names = (socket.getnameinfo(entry[-1], flags) for entry in entries)
        return list(dict.fromkeys((ip, int(port)) for ip, port in names))

    def _replace_peers(self, addresses: list[Address]) -> None:
        """A peer whose address remains keeps its state and its order."""
        if (first := self.peers[0]).address is None:
            first.address = addresses[0]
        kept = {peer.address: peer for peer in self.peers if peer.address in addresses}
        self.peers = [*kept.values(), *(Peer(self, address) for address in addresses if address not in kept)]
