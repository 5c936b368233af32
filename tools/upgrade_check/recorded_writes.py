"""Writes through every node and the proxy, and compares each answer and the final state with a model."""

import json
import os
import random
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from tls_cluster import (
    NODE_IDS,
    PROXY_HTTP_ADDRESS,
    Json,
    TlsCluster,
    get_http_address,
    require_condition,
    wait_until,
)

VERSIONED_BUCKET = "versioned"
KEY_COUNT = 24
THREAD_COUNT = 4
RETRYABLE_CODES = ("retry_later", "outcome_unknown", "connection")


def generate_request_id(bucket: str, key: str) -> str:
    """Returns a UUID of version 7, with the object's name."""
    value = int(time.time() * 1000) << 80 | 7 << 76 | random.getrandbits(12) << 64 | 2 << 62 | random.getrandbits(62)
    return f"{uuid.UUID(int=value)}:{bucket}/{key}"


class KeyModel:
    def __init__(self, bucket: str, key: str) -> None:
        self.name = {"bucket": bucket, "key": key}
        self.lock = threading.Lock()
        self.versions: list[int] = []
        self.locations: list[Json] | None = None


class RecordedWrites:
    def __init__(self, cluster: TlsCluster, buckets: list[str]) -> None:
        self.cluster = cluster
        self.addresses = [*map(get_http_address, NODE_IDS), PROXY_HTTP_ADDRESS]
        self.models = [KeyModel(bucket, f"key-{index:02}") for bucket in buckets for index in range(KEY_COUNT)]

    def call_operation(self, operation: str, request: Json) -> Json:
        """Repeats the request at random addresses until its answer is definitive."""
        responses: list[Json] = []

        def has_definitive_response() -> bool:
            status, text = self.cluster.send_request(random.choice(self.addresses), f"/v1/{operation}", request)
            responses.append(json.loads(text) if status else {"error": {"code": "connection"}})
            return responses[-1].get("error", {}).get("code") not in RETRYABLE_CODES

        wait_until(f"{operation} of {request} has a definitive answer", has_definitive_response)
        return responses[-1]

    def check_key(self, model: KeyModel) -> None:
        response = self.call_operation("get_object", model.name)
        if model.locations is None:
            is_expected = response.get("error", {}).get("code") == "no_such_key"
        else:
            is_expected = (response.get("version"), response.get("locations")) == (model.versions[-1], model.locations)
        require_condition(is_expected, f"get_object returned {response}; expected {vars(model)}")

    def change_key(self, model: KeyModel) -> None:
        """Reads the key, and then replaces or deletes it on the condition that it is unchanged."""
        with model.lock:
            self.check_key(model)
            request: Json = {**model.name, "request_id": generate_request_id(**model.name)}
            request |= {"if_absent": True} if model.locations is None else {"if_version": model.versions[-1]}
            if model.locations is not None and random.random() < 0.2:
                locations, response = None, self.call_operation("delete_object", request)
            else:
                locations = [{"volume_id": 1, "blob_id": os.urandom(8).hex()}]
                request |= {"size": 1, "checksum": "00", "locations": locations}
                response = self.call_operation("put_object", request)
            is_newer = response.get("version", 0) > max(model.versions, default=0)
            require_condition(is_newer, f"{request} returned {response}; expected a version above {model.versions}")
            model.versions.append(response["version"])
            model.locations = locations

    def change_all_keys(self) -> None:
        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            list(executor.map(self.change_key, self.models))

    def change_keys_until(self, is_stopped: threading.Event) -> None:
        while not is_stopped.wait(0.05):
            self.change_key(random.choice(self.models))

    def check_all_keys(self) -> None:
        """Also requires every acknowledged version of the versioned bucket, and no other."""
        for model in self.models:
            self.check_key(model)
            if model.name["bucket"] == VERSIONED_BUCKET:
                request = {"bucket": VERSIONED_BUCKET, "prefix": model.name["key"]}
                entries = self.call_operation("list_versions", request)["versions"]
                versions = sorted(entry["version"] for entry in entries if entry["key"] == model.name["key"])
                require_condition(versions == model.versions, f"list_versions has {versions}; expected {vars(model)}")
