"""Changes the versioning, the quota and the lifecycle rules of short-lived buckets during writes."""

import asyncio
import time
from collections.abc import Awaitable, Callable

from check_feed import CLOCK_TOLERANCE_MS
from check_responses import QUOTA_BUCKET_PREFIX
from client import Client, RunError
from feature_workload import FeatureRecord, list_partitions
from history import Call, Json, Violation, get_time_ms, parse_time_ms
from workload import build_delete, build_put

MAX_OBJECT_COUNT = 20
QUOTA_DELAY_S = 5
EXPIRY_AGE_S = 3
EXPIRY_TIMEOUT_S = 180
# `modified_at` has whole milliseconds, from another process's reading of the clock.
AGE_TOLERANCE_S = 0.01


class SettingsWorkload:
    def __init__(self, client: Client, record: FeatureRecord) -> None:
        self.client = client
        self.random = client.random
        self.record = record

    def report_violation(self, promise: str, message: str, *calls: Call) -> None:
        self.record.violations.append(Violation(promise, message, list(calls)))

    async def create_bucket(self, prefix: str, **settings: object) -> str:
        bucket = prefix + self.random.randbytes(6).hex()
        request = {"bucket": bucket, "stripe_count": self.random.choice((1, 4, 16)), **settings}
        await self.client.retry_until_definitive("create_bucket", request)
        return bucket

    async def update_bucket(self, bucket: str, **settings: object) -> Call:
        return await self.client.retry_until_definitive("update_bucket", {"bucket": bucket, **settings})

    async def put_object(self, bucket: str, key: str) -> Call:
        """The returned call starts with the first attempt."""
        start_s, request = time.monotonic(), build_put(self.random, bucket, key, 1) | {"size": 1}
        call = await self.client.retry_until_definitive("put_object", request)
        call.start_s = start_s
        return call

    async def turn_on_versioning(self) -> None:
        bucket = await self.create_bucket("versioning-")

        async def update_later() -> Call:
            await asyncio.sleep(self.random.random())
            return await self.update_bucket(bucket, versioning=True)

        update = asyncio.create_task(update_later())

        async def write_key(key: str) -> None:
            puts = [await self.put_object(bucket, key)]
            while not update.done() or puts[-1].start_s < update.result().end_s + 0.3:
                await asyncio.sleep(0.05)
                puts.append(await self.put_object(bucket, key))
            entries = await self.client.list_entries("list_versions", {"bucket": bucket, "prefix": key}, "versions")
            actual = [entry["version"] for entry in entries]
            required_count = 1 + sum(put.start_s > update.result().end_s for put in puts[1:])
            expected = [put.response["version"] for put in reversed(puts)][: max(len(actual), required_count)]
            if actual != expected:
                message = f"key {key} has versions {actual}; expected {expected}"
                self.report_violation("update_bucket", message, update.result())

        await asyncio.gather(*map(write_key, "abcd"))
        self.record.counts["versioning_updates"] += 1

    async def exceed_quota(self, has_faults: bool) -> None:
        """Faults can delay a rejection, but never cause one."""
        bucket = await self.create_bucket(QUOTA_BUCKET_PREFIX, quota={"max_objects": MAX_OBJECT_COUNT})
        puts: list[Call] = []
        while len(puts) <= MAX_OBJECT_COUNT or puts[-1].start_s < puts[MAX_OBJECT_COUNT - 1].end_s + QUOTA_DELAY_S:
            puts.append(await self.put_object(bucket, str(len(puts))))
            if puts[-1].status != 200:
                break
            await asyncio.sleep(0.05)
        if puts[-1].status == 200:
            if not has_faults:
                self.report_violation("quotas", f"a put succeeded {QUOTA_DELAY_S} s after the limit", puts[-1])
            return
        rejected, key = puts[-1], puts[-1].request["key"]
        usage = await self.client.retry_until_definitive("get_usage", {"bucket": bucket})
        if not MAX_OBJECT_COUNT <= usage.response["object_count"] == len(puts) - 1:
            self.report_violation("quotas", f"put {len(puts)} was rejected", rejected, usage)
        calls = [await self.put_object(bucket, "0")]
        calls.append(await self.client.retry_until_definitive("delete_object", build_delete(bucket, "0")))
        await self.update_bucket(bucket, quota={"max_objects": len(puts) + 10})
        calls.append(await self.put_object(bucket, key))
        if any(call.status != 200 for call in calls):
            self.report_violation("quotas", "an overwrite, a delete or a put below a raised limit failed", *calls)
        self.record.counts["quota_rejections"] += 1

    async def is_present(self, put: Call, age_start_s: float) -> bool:
        """Reports the version of `put` if it is gone before EXPIRY_AGE_S from `age_start_s`."""
        request = {name: put.request[name] for name in ("bucket", "key")} | {"version": put.response["version"]}
        call = await self.client.retry_until_definitive("get_object", request)
        if call.status != 200 and call.end_s < age_start_s + EXPIRY_AGE_S - AGE_TOLERANCE_S:
            self.report_violation("lifecycle", "a version expired early", put, call)
        if call.status == 200 and parse_time_ms(call.response["modified_at"]) > get_time_ms() + CLOCK_TOLERANCE_MS:
            self.report_violation("lifecycle", "modified_at is in the future", put, call)
            return False
        return call.status == 200

    async def expire_key(self, bucket: str, key: str, is_versioned: bool) -> list[Call]:
        """Replaces the record at about the time of its expiry, and waits until the rule has removed what it can."""
        puts = [await self.put_object(bucket, key)]
        await asyncio.sleep(EXPIRY_AGE_S + self.random.uniform(0, 3))
        puts.append(await self.put_object(bucket, key))
        while await self.is_present(puts[0 if is_versioned else 1], puts[1].start_s):
            if time.monotonic() > puts[1].end_s + EXPIRY_TIMEOUT_S:
                raise RunError(f"{key} of {bucket} has not expired after {EXPIRY_TIMEOUT_S} s")
            await asyncio.sleep(0.5)
        if is_versioned:
            await self.is_present(puts[1], float("inf"))
        return puts

    async def read_expiries(self, bucket: str, end_time: str) -> list[Json] | None:
        """Returns the deletes in the feed, or None after a gap."""
        request: Json = {"partition": (await list_partitions(self.client, bucket, 1))[0], "wait_ms": 100}
        changes: list[Json] = []
        start_s = time.monotonic()
        while (call := await self.client.retry_until_definitive("read_changes", request)).status == 200:
            changes += [change for change in call.response["changes"] if change["type"] != "put"]
            if parse_time_ms(call.response["resolved_time"]) > parse_time_ms(end_time):
                return changes
            request = request | {"cursor": call.response["cursor"]}
        self.record.gaps.append((start_s, call.end_s, Violation("change_feed", "a new cursor expired", [call])))
        return None

    async def expire_records(self) -> None:
        is_versioned = self.random.random() < 0.5
        age = {"noncurrent_after_s" if is_versioned else "expire_after_s": EXPIRY_AGE_S}
        rules = [{"prefix": prefix, **age} for prefix in ("due/", "paused/")]
        start_s = time.monotonic()
        settings = {"versioning": is_versioned, "lifecycle_rules": rules, "change_retention_s": 3600}
        bucket = await self.create_bucket("lifecycle-", **settings)
        paused_puts = [await self.put_object(bucket, "paused/key") for _ in range(2)]
        await self.update_bucket(bucket, lifecycle_rules=[rules[0], rules[1] | {"is_paused": True}])
        paused_put = paused_puts[0 if is_versioned else 1]
        was_present = await self.is_present(paused_put, paused_puts[1].start_s)
        keys = [f"due/{index}" for index in range(8)]
        histories = await asyncio.gather(*(self.expire_key(bucket, key, is_versioned) for key in keys))
        if was_present:
            await self.is_present(paused_put, float("inf"))
        end_time = (await self.client.retry_until_definitive("list_garbage_holds", {})).response["current_time"]
        if (changes := await self.read_expiries(bucket, end_time)) is not None:
            for key, puts in zip(keys, histories, strict=True):
                versions = [put.response["version"] for put in puts]
                actual = [each.get("replaced_version", each["version"]) for each in changes if each["key"] == key]
                if actual not in ([versions[:1]] if is_versioned else [versions[1:], versions]):
                    violation = Violation("lifecycle", f"the feed has expiries of {actual} for {versions}", puts)
                    self.record.gaps.append((start_s, time.monotonic(), violation))
        self.record.counts["expired_keys"] += len(keys)

    async def generate_load(self, is_stopped: Callable[[], bool]) -> None:
        async def repeat_scenario(scenario: Callable[[], Awaitable[None]]) -> None:
            while not is_stopped():
                await scenario()
                await asyncio.sleep(self.random.uniform(0, 6))

        scenarios = (self.turn_on_versioning, lambda: self.exceed_quota(has_faults=True), self.expire_records)
        await asyncio.gather(*map(repeat_scenario, scenarios))
