"""Probes of mutual TLS, roles and certificate renewal."""

import asyncio
import base64
import dataclasses
import itertools
import json
import re
import signal
import ssl
import subprocess
import tempfile
import time
from functools import partial
from pathlib import Path
from typing import cast

from client import create_tls_context, encode_request, exchange_bytes, generate_request_id, open_connection
from cluster import Cluster, is_node_ready, wait_until
from command_line import CommandLine
from history import Json
from probe import Assertions, Prober

# Each role includes those before it.
ROLES = ("read-only", "read-write", "administrator")
BUCKET = {"bucket": "roles"}
TARGET = BUCKET | {"key": "k"}
CONTENT: Json = {"size": 1, "checksum": "00", "locations": []}
PERMISSION_DENIED_EXIT_STATUS = 7
TENANT = "credential-tenant"
TENANT_TARGET = {"bucket": "tenant", "key": "k"}
REVOCATION_TIMEOUT_S = 10
SECRET_KEY = "s" * 40
# Finds the key in any encoding that maps each byte by itself.
SECRET_KEY_PATTERN = re.compile(rb"(.)\1{39}", re.DOTALL)


def list_operations() -> dict[str, dict[str, Json]]:
    """Returns a valid request of each operation, by the lowest role that may call it."""
    upload = TARGET | {"upload_id": 1}
    listings = ("get_bucket", "list_objects", "list_versions", "list_uploads", "list_garbage", "get_usage")
    return {
        "read-only": {
            **{name: {} for name in ("list_buckets", "get_status", "get_placement", "list_garbage_holds")},
            "list_partitions": BUCKET | {"max_count": 1},
            **dict.fromkeys(listings, BUCKET),
            **dict.fromkeys(("get_object", "locate_key"), TARGET),
            "list_parts": upload,
            "batch_get_objects": {"requests": [TARGET]},
        },
        "read-write": {
            "put_object": TARGET | CONTENT,
            "batch_put_objects": {"requests": [TARGET | CONTENT]},
            "delete_object": TARGET,
            "batch_delete_objects": {"requests": [TARGET]},
            "get_outcome": {"request_id": generate_request_id("roles", "k")},
            "relocate_object": TARGET | {"if_revision": 1, "locations": []},
            "update_metadata": TARGET | {"set": {"m": "1"}, "if_revision": 1},
            "create_upload": TARGET,
            "put_part": upload | CONTENT | {"part_number": 1},
            "complete_upload": upload | {"parts": [{"part_number": 1, "checksum": "00"}], "checksum": "00"},
            "abort_upload": upload,
            "acknowledge_garbage": BUCKET | {"garbage_ids": []},
        },
        "administrator": {
            "create_bucket": BUCKET,
            "update_bucket": BUCKET | {"change_retention_s": 60},
            "split_shard": TARGET,
            "import_object": TARGET | CONTENT | {"version": 1, "modified_at": "2020-01-01T00:00:00Z"},
            "delete_bucket": BUCKET,
        },
    }


class SecurityProber(Assertions):
    """`directory` has the credentials of each role, as `admin init` writes them."""

    def __init__(self, http_addresses: list[str], directory: Path, command_line: CommandLine) -> None:
        super().__init__()
        self.http_addresses = http_addresses
        self.next_addresses = itertools.cycle(http_addresses)
        self.directory = directory
        self.command_line = command_line
        self.contexts = {role: create_tls_context(directory / role, directory / role) for role in ROLES}

    async def send_request(self, role: str, operation: str, request: Json, address: str = "") -> Json:
        data = encode_request(f"/v1/{operation}", json.dumps(request).encode())
        return (await exchange_bytes(address or next(self.next_addresses), data, tls=self.contexts[role]))[1]

    async def get_error_code(self, role: str, operation: str, request: Json) -> str:
        """Returns the code of the call or of a batch's first result, and an empty string for a success."""
        body = await self.send_request(role, operation, request)
        return str(body.get("transport_error") or body.get("results", [body])[0].get("error", {}).get("code", ""))

    async def expect_code(self, role: str, operation: str, request: Json, *codes: str) -> None:
        code = await self.get_error_code(role, operation, request)
        self.expect_equal(f"{operation} as {role}", code, code if code in codes else codes)

    async def probe_roles(self) -> None:
        """The bucket stays empty and the request ID unfenced, so no denied request was executed."""
        operations = list_operations()
        await self.expect_code("administrator", "create_bucket", BUCKET, "")
        for role, required_role in itertools.combinations(ROLES, 2):
            for operation, request in operations[required_role].items():
                await self.expect_code(role, operation, request, "permission_denied")
        for role, command in (("read-only", "put roles k --size 1 --checksum 00"), ("read-write", "admin verify")):
            command_line = dataclasses.replace(self.command_line, credentials_directory=self.directory / role)
            exit_status, output = await command_line.run_command(*command.split())
            self.expect_equal(f"{command} as {role}: {output}", exit_status, PERMISSION_DENIED_EXIT_STATUS)
        await self.expect_code("administrator", "delete_bucket", BUCKET, "")
        await self.expect_code("administrator", "create_bucket", BUCKET, "")
        await self.expect_code(
            "read-write", "put_object", TARGET | CONTENT | operations["read-write"]["get_outcome"], ""
        )
        executed_codes = ("", "precondition_failed", "no_such_upload", "bucket_exists", "bucket_not_empty")
        for required_role, role in itertools.combinations_with_replacement(ROLES, 2):
            for operation, request in list_operations()[required_role].items():
                await self.expect_code(role, operation, request, *executed_codes)

    async def probe_refused_connections(self) -> None:
        administrator = self.directory / "administrator"
        tls_1_2 = create_tls_context(administrator, administrator)
        tls_1_2.maximum_version = ssl.TLSVersion.TLSv1_2
        with tempfile.TemporaryDirectory() as other:
            hosts = ("a=127.0.0.1:7400", "b=127.0.0.1:7404", "c=127.0.0.1:7408")
            await self.command_line.run_command("admin", "init", "--output-dir", other, *hosts)
            other_ca = create_tls_context(administrator, Path(other) / "administrator")
        contexts = {
            "plain HTTP": None,
            "no certificate": create_tls_context(administrator, None),
            "another cluster's certificate": other_ca,
            "TLS 1.2": tls_1_2,
        }
        for (name, context), address in itertools.product(contexts.items(), self.http_addresses):
            self.expect_equal(f"{address} serves a client with {name}", await is_node_ready(address, context), False)
        for address in self.http_addresses:
            self.expect_equal(f"{address} is ready", await is_node_ready(address, self.contexts["read-only"]), True)

    async def probe_access_control(self) -> None:
        await self.probe_refused_connections()
        await self.probe_roles()

    async def fetch_certificate(self) -> bytes:
        _, writer = await open_connection(self.http_addresses[0], self.contexts["read-only"])
        certificate = writer.get_extra_info("ssl_object").getpeercert(binary_form=True)
        writer.transport.abort()
        return bytes(certificate)

    async def probe_renewal(self) -> None:
        """The nodes must read their files from `directory`."""
        path, original = self.directory / "node-1" / "certificate.pem", await self.fetch_certificate()
        valid_text = path.read_text()
        path.write_text("not a certificate")
        await asyncio.sleep(2.5)
        self.expect_equal("certificate after an invalid file", await self.fetch_certificate(), original)
        path.write_text(valid_text)
        exit_status, output = await self.command_line.run_command("admin", "renew", str(self.directory))
        self.expect_equal(f"admin renew: {output}", exit_status, 0)

        async def is_renewed() -> bool:
            return await self.fetch_certificate() != original

        await wait_until(is_renewed, 30, "node 1 presents its renewed certificate")
        await self.expect_code("read-only", "list_buckets", {}, "")

    async def change_credential(self, *arguments: str) -> None:
        exit_status, output = await self.command_line.run_command("admin", "credential", *arguments)
        self.expect_equal(f"admin credential {arguments}: {output}", exit_status, 0)

    async def probe_tenant_limits(self) -> None:
        """A tenant can neither use the bucket of `list_operations`, nor learn its name or a key."""
        options = ("--output-dir", str(self.directory), "--role", "read-write", "--bucket", "tenant")
        await self.change_credential("issue", "tenant", *options)
        self.contexts[TENANT] = create_tls_context(self.directory / TENANT, self.directory / TENANT)
        await self.expect_code("administrator", "create_bucket", {"bucket": "tenant", "stripe_count": 1024}, "")
        await self.expect_code("administrator", "split_shard", BUCKET | {"key": SECRET_KEY}, "")
        await self.expect_code(TENANT, "put_object", TENANT_TARGET | CONTENT, "")
        requests = {name: request for requests in list_operations().values() for name, request in requests.items()}
        buckets = (await self.send_request(TENANT, "list_buckets", requests.pop("list_buckets")))["buckets"]
        self.expect_equal("buckets of a tenant", [bucket["name"] for bucket in buckets], ["tenant"])
        for operation, request in requests.items():
            await self.expect_code(TENANT, operation, request, "permission_denied")
        for scope in (BUCKET, {}):
            listing = await self.send_request("administrator", "list_partitions", scope | {"max_count": 1})
            for operation in ("scan_objects", "read_changes", "list_garbage"):
                await self.expect_code(TENANT, operation, {"partition": listing["partitions"][0]}, "permission_denied")
        # A thread's map gets the split only from a request to that range.
        for _ in self.http_addresses * 8:
            await self.expect_code(TENANT, "list_objects", {"bucket": "tenant"}, "")
        for _ in self.http_addresses:
            listing = await self.send_request(TENANT, "list_partitions", {"bucket": "tenant", "max_count": 1000})
            contents = (base64.urlsafe_b64decode(partition + "==") for partition in listing["partitions"])
            leaks = [content for content in contents if SECRET_KEY_PATTERN.search(content)]
            self.expect_equal("partitions with a key of another bucket", leaks, [])

    async def probe_revocation(self, cluster: Cluster, processes: list[subprocess.Popen[bytes]]) -> None:
        """One node is paused from before the revocation until its timeout has passed, and another restarts after it."""
        # The start of each get of the tenant, and whether it was served.
        gets: list[tuple[float, bool]] = []

        async def send_gets(address: str) -> None:
            while True:
                start_s = time.monotonic()
                gets.append(
                    (start_s, "version" in await self.send_request(TENANT, "get_object", TENANT_TARGET, address))
                )
                await asyncio.sleep(0.05)

        senders = [asyncio.create_task(send_gets(address)) for address in self.http_addresses]
        await asyncio.sleep(1)
        self.expect_equal("gets served before the revocation", {is_served for _, is_served in gets}, {True})
        processes[0].send_signal(signal.SIGSTOP)
        await self.change_credential("revoke", "tenant")
        deadline_s = time.monotonic() + REVOCATION_TIMEOUT_S
        await asyncio.sleep(REVOCATION_TIMEOUT_S)
        queued_gets = [self.send_request(TENANT, "get_object", TENANT_TARGET, self.http_addresses[0]) for _ in range(4)]
        asyncio.get_running_loop().call_later(0.5, processes[0].send_signal, signal.SIGCONT)
        gets += [(deadline_s, "version" in body) for body in await asyncio.gather(*queued_gets)]
        processes[1].kill()
        processes[1].wait()
        cluster.spawn_process(cast(list[str], processes[1].args), "tls-node-2.log")
        for address in self.http_addresses:
            await wait_until(partial(is_node_ready, address, self.contexts["read-only"]), 90, f"{address} is ready")
        for sender in senders:
            sender.cancel()
        late_results = {is_served for start_s, is_served in gets if start_s >= deadline_s}
        self.expect_equal("gets served after the revocation timeout", late_results, {False})
        for _ in self.http_addresses:
            await self.expect_code(TENANT, "get_object", TENANT_TARGET, "permission_denied")


async def probe_local_security(prober: Prober) -> None:
    """Replaces the cluster with one from `admin init`, on the same ports."""
    cluster = prober.cluster
    nodes, directory = cluster.nodes, cluster.directory / "tls"
    command_line = cluster.get_command_line()
    cluster.stop()
    hosts = (f"{node.zone}={node.address}" for node in nodes)
    await command_line.run_command("admin", "init", "--output-dir", str(directory), *hosts)
    prober.expect_equal("modes of the keys", {p.stat().st_mode & 0o777 for p in directory.glob("*/*key*")}, {0o600})
    processes = []
    for node in nodes:
        path = directory / f"node-{node.id}" / "node.toml"
        path.write_text(f"worker_count = 2\n{path.read_text()}")
        command = [str(cluster.binary), "node", "--config", str(path)]
        processes.append(cluster.spawn_process(command, f"tls-node-{node.id}.log"))
    command_line.credentials_directory = directory / "administrator"
    prober.expect_equal("exit status of admin bootstrap", (await command_line.run_command("admin", "bootstrap"))[0], 0)
    security = SecurityProber([node.http_address for node in nodes], directory, command_line)
    for node in nodes:
        is_ready = partial(is_node_ready, node.http_address, security.contexts["read-only"])
        await wait_until(is_ready, 90, f"node {node.id} is ready with TLS")
    await security.probe_access_control()
    await security.probe_renewal()
    await security.probe_tenant_limits()
    await security.probe_revocation(cluster, processes)
    prober.violations += security.violations
    prober.probe_count += security.probe_count
