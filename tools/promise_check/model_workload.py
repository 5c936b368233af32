"""Load on versions, relocation, uploads and garbage, compared with the reference model.

A key gets rounds of up to three concurrent writes. Each write is repeated until its result is
definitive, and some order of the round must explain the results and the reads that follow.
"""

import asyncio
import json
import math
import pickle
import random
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from multiprocessing.synchronize import Event
from pathlib import Path

from check_garbage import Blob
from client import Client, ClientConfig, generate_request_id
from history import Json, Violation
from object_model import CONTENT_FIELDS, KeyState, Result, contains_fields, list_next_states

MODEL_BUCKETS = {"model-plain": False, "model-versioned": True}
MODEL_STRIPE_COUNT = 3
CONCURRENT_KEY_COUNT = 24
ROUNDS_PER_KEY = 25
VOLUME_COUNT = 8


@dataclass
class ModelRecord:
    states: dict[tuple[str, str], KeyState] = field(default_factory=dict)
    blobs: dict[str, Blob] = field(default_factory=dict)
    violations: list[Violation] = field(default_factory=list)


def generate_model_key(generator: random.Random) -> str:
    """All keys have one length, so a key as a prefix selects only itself."""
    return generator.randbytes(6).hex()


class ModelWorkload:
    def __init__(self, client: Client, record: ModelRecord) -> None:
        self.client = client
        self.random = client.random
        self.record = record

    def report_violation(self, promise: str, message: str) -> None:
        self.record.violations.append(Violation(promise, message))

    def build_content(self) -> Json:
        blob_ids = [self.random.randbytes(8).hex() for _ in range(2)]
        volume_id = self.random.randint(1, VOLUME_COUNT)
        locations = [{"volume_id": volume_id, "blob_id": blob_id, "offset": 0, "length": 7} for blob_id in blob_ids]
        return {"size": self.random.randrange(2**40), "checksum": blob_ids[0], "locations": locations}

    def build_write(self, state: KeyState, is_alone: bool) -> tuple[str, Json]:
        choose = self.random.choice
        content = self.build_content()
        if is_alone and state.list_locations() and self.random.random() < 0.5:
            content["locations"].append(choose(state.list_locations()))
        latest_version, if_revision = max(state.versions, default=1), (state.get_record() or {}).get("revision", 1)
        condition = choose(({}, {}, {}, {"if_version": latest_version}, {"if_revision": if_revision}))
        version = choose([*state.versions, *state.versions, 1])
        selector = choose(({}, {"version": version}))
        revision = (state.get_record(selector.get("version")) or {}).get("revision", 1)
        writes = [
            ("put_object", content | {"metadata": {"m": "1"}} | choose((condition, condition, {"if_absent": True}))),
            ("delete_object", choose((condition, {"version": version}))),
            ("relocate_object", {"if_revision": revision, "locations": content["locations"]} | selector),
        ] * 2
        name, other_name = self.random.sample("mno", 2)
        writes.append(("update_metadata", {"set": {name: content["checksum"]}, "remove": [other_name]} | condition))
        if self.random.random() < 0.5:
            writes.append(("delete_object", selector | {"if_latest_version": latest_version}))
        if len(state.uploads) < 2:
            writes.append(("create_upload", {}))
        for upload_id, parts in state.uploads.items():
            upload = {"upload_id": upload_id}
            writes += [("put_part", upload | content | {"part_number": self.random.randint(1, 3)})] * 3
            if numbers := sorted(parts)[self.random.randrange(2) :]:
                named = [{"part_number": number, "checksum": parts[number]["checksum"]} for number in numbers]
                completion = upload | {"parts": named, "checksum": content["checksum"]} | condition
                writes += [("complete_upload", completion)] * 2 + [("abort_upload", upload)]
        return choose(writes)

    async def resolve_write(self, operation: str, request: Json) -> Result:
        """Races a first attempt with a duplicate or a lookup; all must agree with a final replay."""
        request = request | {"request_id": generate_request_id(request["bucket"], request["key"])}
        write = (operation, request | {"timeout_ms": self.random.choice((1, 5, 300, 2000, 2000))})
        lookup = ("get_outcome", {"request_id": request["request_id"]})
        racers = self.random.choices(([], [write], [lookup]), (8, 1, 1))[0]
        calls = await asyncio.gather(*(self.client.send_request(*each) for each in [write, *racers]))
        final = calls[0]
        if not final.is_definitive() or racers:
            final = await self.client.retry_until_definitive(operation, request)
        for call in filter(lambda call: call.is_definitive(), calls):
            if call.operation == "get_outcome":
                is_equal = call.response.get("outcome") == ("committed" if final.status == 200 else "not_committed")
            else:
                is_equal = call.response == final.response or "" != call.get_error_code() == final.get_error_code()
            if not is_equal:
                self.record.violations.append(Violation("outcomes", "a replay has another result", [call, final]))
        if final.get_error_code() == "request_aborted" and lookup not in racers:
            self.record.violations.append(Violation("outcomes", "request_aborted without a lookup", [final]))
        return Result(operation, request, final.response)

    async def read_key(self, bucket: str, key: str) -> tuple[list[Json], dict[int, list[Json]]]:
        listing = {"bucket": bucket, "prefix": key, "max_keys": self.random.choice((2, 1000, 1000))}
        versions = await self.client.list_entries("list_versions", listing | {"include_content": True}, "versions")
        uploads = {}
        for upload in await self.client.list_entries("list_uploads", listing, "uploads"):
            request = {"bucket": bucket, "key": key, "upload_id": upload["upload_id"]}
            uploads[upload["upload_id"]] = await self.client.list_entries("list_parts", request, "parts")
        return versions, uploads

    async def check_get(self, bucket: str, key: str, state: KeyState) -> None:
        selector = self.random.choice([{}, *({"version": version} for version in state.versions)])
        call = await self.client.retry_until_definitive("get_object", {"bucket": bucket, "key": key} | selector)
        record = state.get_record(selector.get("version"))
        expected = record and {name: record[name] for name in ("version", "revision", *CONTENT_FIELDS)}
        if not (contains_fields(call.response, expected) if expected else call.get_error_code() == "no_such_key"):
            self.record.violations.append(Violation("object_model", f"expected {expected}", [call]))

    async def run_round(self, bucket: str, key: str) -> bool:
        """Returns False if no state of the model explains the round."""
        state, start_s = self.record.states[bucket, key], time.monotonic()
        state.changes = []
        count = self.random.choice((1, 1, 2, 3))
        writes = [self.build_write(state, count == 1) for _ in range(count)]
        target = {"bucket": bucket, "key": key}
        results = await asyncio.gather(*(self.resolve_write(name, body | target) for name, body in writes))
        listings = await self.read_key(bucket, key)
        next_state = next((s for s in list_next_states(state, results) if s.matches_listings(*listings)), None)
        if not next_state:
            self.report_violation("object_model", f"no order of {results} leads from {state} to {listings}")
            return False
        self.record.states[bucket, key] = next_state
        written = [each for r in results if "error" not in r.response for each in r.request.get("locations", [])]
        referenced = next_state.list_locations()
        for location in state.list_locations() + written:
            self.record.blobs[location["blob_id"]] = Blob(key, math.inf if location in referenced else start_s)
        await self.check_get(bucket, key, next_state)
        return True

    async def write_keys(self, is_stopped: Callable[[], bool]) -> None:
        while not is_stopped():
            bucket, key = self.random.choice(list(MODEL_BUCKETS)), generate_model_key(self.random)
            self.record.states[bucket, key] = KeyState(MODEL_BUCKETS[bucket])
            for _ in range(ROUNDS_PER_KEY):
                await asyncio.sleep(0.1)
                if is_stopped() or not await self.run_round(bucket, key):
                    break

    async def collect_garbage(self, bucket: str, is_stopped: Callable[[], bool], scope: Json | None = None) -> None:
        """Acknowledges only half of each listing, so that entries outlast faults and splits. `scope` replaces `bucket`."""
        while not is_stopped():
            await asyncio.sleep(1)
            request = (scope or {"bucket": bucket}) | {"min_age_ms": self.random.choice((0, 1500)), "max_entries": 100}
            entries = await self.client.list_entries("list_garbage", request, "entries")
            if ids := [entry["garbage_id"] for entry in entries if self.random.random() < 0.5][:1000]:
                await self.client.retry_until_definitive("acknowledge_garbage", {"bucket": bucket, "garbage_ids": ids})

    async def compare_states(self) -> None:
        remaining = iter(self.record.states.items())

        async def compare_remaining() -> None:
            for (bucket, key), state in remaining:
                listings = await self.read_key(bucket, key)
                if not state.matches_listings(*listings):
                    self.report_violation("object_model", f"key {key} ended as {json.dumps(listings)}, not {state}")

        await asyncio.gather(*(compare_remaining() for _ in range(CONCURRENT_KEY_COUNT)))

    async def read_back(self) -> None:
        """Compares every key with its final state, and lists all remaining garbage."""
        await self.compare_states()
        for bucket in MODEL_BUCKETS:
            await self.client.list_entries("list_garbage", {"bucket": bucket, "min_age_ms": 0}, "entries")


def run_model_process(config: ClientConfig, directory: Path, seed: int, stop_event: Event) -> None:
    """Writes its calls and its pickled `ModelRecord` into `directory`."""

    async def run_workload() -> None:
        client = Client(config, directory / "load.jsonl", f"{seed}-model", is_compacting=False)
        workload = ModelWorkload(client, ModelRecord())
        writers = (workload.write_keys(stop_event.is_set) for _ in range(CONCURRENT_KEY_COUNT))
        await asyncio.gather(*writers, *(workload.collect_garbage(b, stop_event.is_set) for b in MODEL_BUCKETS))
        client.close()
        (directory / "record.pickle").write_bytes(pickle.dumps(workload.record))

    asyncio.run(run_workload())
