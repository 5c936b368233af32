"""Reads and conditional writes of records that are rarely used, so that a small cache lacks them."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field

from client import Client
from history import Json, Violation, compact_record
from object_model import contains_fields
from workload import build_delete, build_put

COLD_BUCKET = "cold"
DIRECTORY_COUNT = 6
KEYS_PER_DIRECTORY = 5000
BATCH_SIZE = 250
SUMMARY_FIELDS = ("key", "version", "size", "checksum")


@dataclass
class ColdDirectory:
    """Keys that only one sequential writer uses, so that each response is known in advance."""

    prefix: str
    records: dict[str, Json] = field(default_factory=dict)
    violations: list[Violation] = field(default_factory=list)

    def format_key(self, index: int) -> str:
        return f"{self.prefix}{index:05}"

    def add_record(self, request: Json, response: Json) -> None:
        record = compact_record(request | response)
        self.records[request["key"]] = {name: record[name] for name in (*SUMMARY_FIELDS, "content_digest")}

    async def load_records(self, client: Client) -> None:
        for start in range(0, KEYS_PER_DIRECTORY, BATCH_SIZE):
            keys = map(self.format_key, range(start, start + BATCH_SIZE))
            requests = [build_put(client.random, COLD_BUCKET, key) for key in keys]
            while requests:
                call = await client.retry_until_definitive("batch_put_objects", {"requests": requests})
                for request, result in zip(requests, call.response["results"], strict=True):
                    if "error" not in result:
                        self.add_record(request, result)
                requests = [request for request in requests if request["key"] not in self.records]
                await asyncio.sleep(0.05)

    async def check_get(self, client: Client, key: str) -> None:
        call = await client.retry_until_definitive("get_object", {"bucket": COLD_BUCKET, "key": key})
        expected = self.records.get(key)
        if not (contains_fields(call.response, expected) if expected else call.status == 404):
            self.violations.append(Violation("cold_reads", f"expected {expected}", [call]))

    async def check_listing(self, client: Client, start_index: int, max_keys: int) -> None:
        request = {"bucket": COLD_BUCKET, "prefix": self.prefix, "start_after": self.format_key(start_index)}
        call = await client.retry_until_definitive("list_objects", request | {"max_keys": max_keys})
        actual = [[entry[name] for name in SUMMARY_FIELDS] for entry in call.response["objects"]]
        keys = [key for key in map(self.format_key, range(start_index + 1, KEYS_PER_DIRECTORY)) if key in self.records]
        keys = keys[: len(actual)] if "next_continuation_token" in call.response else keys
        if actual != [[self.records[key][name] for name in SUMMARY_FIELDS] for key in keys]:
            self.violations.append(Violation("cold_reads", f"expected the records of {keys}", [call]))

    async def check_write(self, client: Client, key: str) -> None:
        """A quarter of the conditions are false."""
        record, is_true = self.records.get(key), client.random.random() < 0.75
        conditions: list[Json] = [{"if_absent": True}, {"if_version": record["version"] if record else 1}]
        condition = conditions[is_true == bool(record)]
        operation, request = "put_object", build_put(client.random, COLD_BUCKET, key)
        if "if_version" in condition and client.random.random() < 0.3:
            operation, request = "delete_object", build_delete(COLD_BUCKET, key)
        call = await client.retry_until_definitive(operation, request | condition)
        if call.status != (200 if is_true else 412):
            self.violations.append(Violation("cold_reads", f"the condition is {is_true} for {record}", [call]))
        if call.status == 200:
            self.records.pop(key, None)
            if operation == "put_object":
                self.add_record(request, call.response)

    async def generate_load(self, client: Client, is_stopped: Callable[[], bool]) -> None:
        await self.load_records(client)
        while not is_stopped():
            await asyncio.sleep(0.02)
            index, choice = client.random.randrange(KEYS_PER_DIRECTORY), client.random.random()
            if choice < 0.6:
                await self.check_get(client, self.format_key(index))
            elif choice < 0.9:
                await self.check_write(client, self.format_key(index))
            else:
                await self.check_listing(client, index, client.random.choice((1, 10, 100)))

    async def read_back(self, client: Client) -> None:
        request = {"bucket": COLD_BUCKET, "prefix": self.prefix, "include_content": True}
        entries = list(map(compact_record, await client.list_entries("list_versions", request, "versions")))
        if [entry["key"] for entry in entries] != sorted(self.records) or not all(
            contains_fields(entry, self.records[entry["key"]]) for entry in entries
        ):
            self.violations.append(Violation("cold_reads", f"the final records of {self.prefix} differ"))
